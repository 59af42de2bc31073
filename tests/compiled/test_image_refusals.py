"""What a process image cannot hold stops the job at its start, and names the cause."""

import subprocess
import sys
from functools import partial

import pytest
from typer.testing import CliRunner

from tests.compiled import builds
from tideover.cli.main import app
from tideover.compiled.calls import protocol
from tideover.compiled.image import format as image_format
from tideover.compiled.image import requirements
from tideover.compiled.image.format import RestoreRefusedError
from tideover.errors import ConfigurationError


@pytest.fixture(scope="module")
def executable(tmp_path_factory):
    return builds.build_unmodified(tmp_path_factory.mktemp("obstacles"), "obstacles.c", "-pthread")


def run_to_failure(job, *arguments):
    launcher = job.start("--spares", 0, *builds.write_inputs(job, {"settings": "1"}), *arguments)
    assert launcher.wait() == 1
    return launcher.stderr


@pytest.mark.parametrize(
    ("obstacle", "expected"),
    [
        ("thread", "has 2 threads in an MPI call"),
        ("pipe", "keeps pipe:"),
        ("timer", "has a POSIX timer"),
        ("mapping", "has a shared mapping"),
        ("exit", "rank 1 failed in step 0: the model exited with code 0 without MPI_Finalize"),
        ("abort", "rank 1 failed in step 0: the model exited with code 5"),
        ("omitted-input", "the model looks for 'optional' and does not find"),
        ("parent", "the model writes '../result', which is outside its working directory"),
        ("missed", "exited with code 2. It did not find 'grid'."),
        ("directory", "rank 1 uses the file 'run/', which this rank has written"),
        ("rounding", "under different rounding or flush-to-zero modes"),
        ("move", "rank 0 lists the directory '.' and misses 'part_1'"),
        ("count", "lists the directory 'parts' and misses 'parts/"),
        ("child-test", "rank 1 uses the file 'weights', which this rank has written"),
        ("probed", "rank 1 uses the file 'weights', which this rank has written"),
        ("changed-input", "rank 1 uses the file 'settings', which this rank has written"),
    ],
)
def test_obstacle(job, executable, obstacle, expected):
    (job.directory / "optional").touch()

    assert expected in run_to_failure(job, "--exec", executable, obstacle, job.directory / "log")


def test_standard_input_is_a_file_and_never_a_pipe(job, executable):
    (job.directory / "text").write_text("AB")
    command = [sys.executable, "-m", "tideover", "run", "--nodes", "1", "--input", "."]
    command += ["--spares", "0", "--fresh", "--exec", executable, "stdin"]
    run = partial(
        subprocess.run, command, cwd=job.directory, env=job.environment, capture_output=True
    )

    with open(job.directory / "text") as file:
        assert run(stdin=file).stdout.split() == [b"65", b"66"]
    assert b"standard input, which is a pipe" in run(input=b"AB").stderr


def test_model_without_a_boundary(job, executable):
    text = run_to_failure(job, "--max-loss", "2s", "--exec", executable, "pending")

    assert "has run for 1s, half of --max-loss, without a step boundary" in text
    assert "--restart-marker" in text


def test_obstacle_that_stays(job, executable):
    text = run_to_failure(job, "--max-loss", "8s", "--exec", executable, "late-pipe")

    assert "keeps pipe:" in text
    assert "in every collective for 2s" in text


def test_threadprivate_data(job):
    executable = builds.build_unmodified(job.directory, "obstacles.c", "-fopenmp")

    assert "model has threadprivate" in run_to_failure(job, "--exec", executable, "none")


def test_static_mpi_library(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "main.c").write_text('char text[] = "Fatal error in %s: "; int main(void) {}')
    subprocess.run(["cc", "main.c", "-o", "model"], check=True)

    error = CliRunner().invoke(app, ["run", "--exec", "model"]).exception

    assert isinstance(error, ConfigurationError)
    assert "linked statically" in str(error)
    assert "--restart-marker" in str(error)


def test_library_is_found_by_content(tmp_path):
    original, moved = tmp_path / "a" / "libm.so", tmp_path / "b" / "libm.so"
    for path in (original, moved):
        path.parent.mkdir()
        path.write_text("code")
    root = tmp_path / "run"
    reference = requirements.create_reference(original, root, has_code=True)
    original.unlink()

    with pytest.raises(RestoreRefusedError, match="is missing"):
        requirements.locate_file(reference, root, {})
    (tmp_path / "other").write_text("CODE")
    (tmp_path / "other").rename(original)
    with pytest.raises(RestoreRefusedError, match=r"has changed\. The checkpoint is intact"):
        requirements.locate_file(reference, root, {})
    assert requirements.locate_file(reference, root, {"libm.so": moved}) == bytes(moved)


def test_other_cpu_type():
    with pytest.raises(RestoreRefusedError, match=r"CPU differs in avx1024\."):
        requirements.check_instruction_sets((*requirements.list_instruction_sets(), "avx1024"))


def test_later_format_version():
    section = bytearray(image_format.encode_index(image_format.ImageIndex(None, run_seconds=3)))
    assert image_format.decode_section(memoryview(section))[0].run_seconds == 3
    section[-9] += 1

    with pytest.raises(RestoreRefusedError, match="this release reads version 1"):
        image_format.decode_section(memoryview(section))


def test_image_version_covers_the_client_protocol():
    """An image holds the client's code. Raise IMAGE_VERSION, or keep serving the old protocol."""
    assert (protocol.PROTOCOL_VERSION, image_format.IMAGE_VERSION) == (1, 1)
