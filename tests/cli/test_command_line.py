"""The forms of `mpiexec`'s command line, and the options of earlier releases."""

import pytest

from tests.harness.commands import PYTHON
from tideover.cli.layout import resolve_layout
from tideover.cli.removed import REMOVED_CHECKS, REMOVED_FLAGS, REMOVED_OPTIONS
from tideover.errors import ConfigurationError

PROGRAM = """
import os
from mpi4py import MPI
comm = MPI.COMM_WORLD
open(f"result_{comm.rank}", "w").write(f"{comm.allreduce(1)} {os.environ.get('API_TOKEN')}")
"""


@pytest.mark.parametrize(
    ("given", "expected"),
    [
        ((0, 0, 0), (2, 2, 1)),
        ((0, 3, 0), (3, 3, 1)),
        ((0, 0, 4), (8, 2, 4)),
        ((1, 0, 0), (1, 1, 1)),
        ((7, 2, 0), (7, 2, 4)),
        ((5081, 0, 48), (5081, 106, 48)),
        ((8, 0, 0), (8, 1, 8)),
        ((8, 4, 0), (8, 4, 2)),
        ((8, 0, 1), (8, 8, 1)),
        ((1000, 0, 0), (1000, 4, 250)),
    ],
)
def test_layout_is_derived_from_the_given_counts(given, expected):
    assert resolve_layout(*given) == expected


@pytest.mark.parametrize("given", [(8, 2, 2), (2, 3, 0), (4, 3, 2), (0, 1, 251)])
def test_contradictory_layout_is_refused(given):
    with pytest.raises(ConfigurationError, match="--ranks-per-node"):
        resolve_layout(*given)


@pytest.mark.usefixtures("kernel_support")
@pytest.mark.parametrize(
    "arguments",
    [
        ("-n", 4, PYTHON, "model.py"),
        ("-np", 4, "-ppn", 2, "model.py"),
        ("--ranks-per-node=2", "--takeover=live", "--exec", PYTHON, "model.py"),
        ("-n", 4, "-m", "model"),
    ],
    ids=["command", "script", "released", "module"],
)
def test_each_form_starts_the_ranks(job, arguments):
    (job.directory / "model.py").write_text(PROGRAM)
    job.start("--spares", 0, "-x", "API_TOKEN=a=b", *arguments)
    job.finish()
    assert job.read_output() == {f"result_{rank}": b"4 a=b" for rank in range(4)}
    assert "API_TOKEN=VALUE" in job.read_status().resume_command


@pytest.mark.usefixtures("kernel_support")
def test_commands_on_a_finished_job(job):
    (job.directory / "model.py").write_text(PROGRAM)
    launcher = job.start("--spares", 0, "model.py")
    job.finish()
    assert f"output: {job.output_path}" in launcher.stderr
    job.run_command("clean")
    assert job.run_command("checkpoints").split()[:2] == ["STEP", "SIZE"]
    assert job.read_output() == {"result_0": b"2 None", "result_1": b"2 None"}


@pytest.mark.usefixtures("kernel_support")
def test_job_without_files_names_no_output_directory(job):
    for _ in range(2):
        launcher = job.start("--spares", 0, "true")
        assert launcher.wait() == 0
        assert "finished" in launcher.stderr
        assert str(job.output_path) not in launcher.stderr


@pytest.mark.parametrize(
    "option",
    [
        *((name,) if name in REMOVED_FLAGS else (name, "x") for name in REMOVED_OPTIONS),
        ("--ignore-check", REMOVED_CHECKS[0]),
    ],
    ids=lambda option: option[0],
)
def test_removed_option_names_its_upgrade_step(run_command, tmp_path, option):
    result = run_command("run", "=".join(option), "model.py")
    assert result.returncode in (1, 2)
    assert all(text in result.stderr for text in (option[0], "was removed: omit it", "`migrate`"))
    assert not (tmp_path / "tideover-store").exists()


def test_include_directory_names_its_upgrade_step(run_command):
    result = run_command("include-directory")
    assert (result.returncode, result.stdout) == (1, "")
    assert "runs unchanged" in result.stderr


@pytest.mark.usefixtures("kernel_support")
@pytest.mark.parametrize(
    "names",
    [
        ("PMI_RANK", "PMI_SIZE", "MPI_LOCALRANKID", "MPI_LOCALNRANKS"),
        [f"OMPI_COMM_WORLD_{name}" for name in ("RANK", "SIZE", "LOCAL_RANK", "LOCAL_SIZE")],
    ],
    ids=["MPICH", "Open MPI"],
)
def test_wrapper_script_gets_the_variables_of_mpiexec(job, names):
    script = "echo " + " ".join(f"${name}" for name in names)
    launcher = job.start("-n3", "--nodes=2", "--spares", 0, "sh", "-c", script, PMI_RANK="7")
    assert launcher.wait() == 0, launcher.stderr
    assert sorted(launcher.stdout.splitlines()) == ["0 3 0 2", "1 3 1 2", "2 3 0 1"]


@pytest.mark.usefixtures("kernel_support")
@pytest.mark.parametrize(("option", "exit_code"), [("-Sn 256", 0), ("-n 256", 0), ("-n 8", 1)])
def test_low_descriptor_limit_works_or_names_its_remedy(job, option, exit_code):
    (job.directory / "model.py").write_text(PROGRAM)
    launcher = job.start("--spares", 0, "sh", "-c", f"ulimit {option}; exec {PYTHON} model.py")
    assert launcher.wait() == exit_code, launcher.stderr
    assert ("`ulimit -Sn`" in launcher.stderr) == bool(exit_code)


@pytest.mark.usefixtures("kernel_support")
def test_finished_job_is_refused_after_an_edit_of_a_file_that_it_read(job):
    def run():
        launcher = job.start("-n", 1, "--spares", 0, "sh", "-c", "cat in.nml > result")
        return launcher.wait(), launcher.stderr

    settings_path, notes_path = job.directory / "in.nml", job.directory / "notes"
    settings_path.write_text("amp=2")
    notes_path.write_text("unread")
    assert run()[0] == 0
    settings_path.write_text("amp=2")
    notes_path.write_text("edited")
    assert run()[0] == 0
    for text in ("amp=3", "amp=2.5"):
        settings_path.write_text(text)
        exit_code, messages = run()
        assert (exit_code, str(settings_path) in messages) == (1, True)
    assert job.read_output() == {"result": b"amp=2"}


@pytest.mark.usefixtures("kernel_support")
def test_genv_sets_a_variable_for_all_programs(job):
    (job.directory / "model.py").write_text(PROGRAM)
    command = ("model.py", ":", "model.py", ":", "-env", "API_TOKEN", "own", "model.py")
    job.start("--spares", 0, "-genv", "API_TOKEN", "-a=b", "-n", 1, *command)
    job.finish()
    assert job.read_output() == {"result_0": b"3 -a=b", "result_1": b"3 -a=b", "result_2": b"3 own"}
    assert "-genv API_TOKEN VALUE" in job.read_status().resume_command
