"""The open files of a job that starts from another job's checkpoint."""

import gzip
import re

import pytest

from tests.harness.commands import TIDEOVER
from tests.harness.operations import require_success
from tests.harness.releases import install_release


def start_job(job, *options, job_name="job", program):
    return job.start_process(
        TIDEOVER,
        "run",
        "--store",
        job.store_location,
        "--job",
        job_name,
        "--spares",
        0,
        *options,
        *program,
    )


def assert_success_or_error(command, pattern):
    """Return whether `command` exits with 0. Otherwise standard error must match `pattern`."""
    if command.wait() == 0:
        return True
    assert re.search(pattern, command.stderr), command.describe_result()
    return False


@pytest.mark.parametrize(
    ("name_expression", "mode"),
    [
        pytest.param("time.time_ns()", "w", id="timestamp"),
        pytest.param("time.time_ns()", "a", id="timestamp_append"),
        pytest.param("sys.argv[2]", "w", id="name_from_argument"),
        pytest.param("0", "w", id="control"),
    ],
)
def test_extension_keeps_rows_of_open_output_file(job, name_expression, mode):
    job.write_program(
        setup=f"""
        if comm.rank == 0:
            table = open(output_directory / f"run-{{{name_expression}}}.csv", "{mode}")
        """,
        step="""
        if comm.rank == 0:
            print(step, file=table)
        """,
        step_count="int(sys.argv[2])",
    )
    require_success(
        start_job(job, job_name="source", program=("model.py", 0, 20)), "the command succeeds"
    )
    launcher = start_job(job, "--restart-from", "source", program=("model.py", 0, 40))
    assert launcher.wait() == 0, launcher.describe_result()
    tables = [data for name, data in job.read_output().items() if name.endswith(".csv")]
    assert set(map(int, b"".join(tables).split())) == set(range(40))


@pytest.mark.parametrize(
    ("setup", "expression"),
    [
        pytest.param("forcing = open(sys.argv[3])", "float(forcing.readline())", id="open_stream"),
        pytest.param("forcing = np.loadtxt(sys.argv[3])", "float(forcing[step])", id="control"),
    ],
)
def test_extension_reads_its_own_input(job, setup, expression):
    for name, value in (("original.txt", 1), ("corrected.txt", 2)):
        (job.directory / name).write_text(f"{value}\n" * 50)
    job.write_program(
        setup=setup,
        step=f'state["forcing"] = {expression}',
        end='(output_directory / f"last_{comm.rank}.txt").write_text(str(state["forcing"]))',
        step_count="int(sys.argv[2])",
    )
    program = ("model.py", 0, 20, "original.txt")
    require_success(start_job(job, job_name="source", program=program), "the command succeeds")
    program = ("model.py", 0, 40, "corrected.txt")
    launcher = start_job(job, "--restart-from", "source", program=program)
    if assert_success_or_error(launcher, r"(original|corrected)\.txt"):
        assert job.read_output()["last_0.txt"] == b"2.0", "the steps have read original.txt"


@pytest.mark.parametrize("is_changed", [False, True])
@pytest.mark.parametrize(
    ("setup", "expression"),
    [
        ("file = open('forcing', 'rb')", "file.read(8)"),
        ("descriptor = os.open('forcing', os.O_RDONLY)", "os.read(descriptor, 8)"),
        ("import gzip; file = gzip.open('forcing')", "file.read(8)"),
    ],
)
def test_extension_continues_a_binary_input_only_after_the_same_bytes(
    job, setup, expression, is_changed
):
    def write_forcing(header):
        data = header + b"".join(b"%8d" % index for index in range(50))
        path = job.directory / "forcing"
        path.write_bytes(gzip.compress(data, mtime=0) if "gzip" in setup else data)

    write_forcing(b"")
    step = f"(output_directory / 'last').write_bytes({expression})"
    job.write_program(setup=setup, step=step, step_count="int(sys.argv[2])")
    require_success(start_job(job, job_name="source", program=("model.py", 0, 20)), "it succeeds")
    write_forcing(b"   " * is_changed)
    launcher = start_job(job, "--restart-from", "source", program=("model.py", 0, 40))
    assert assert_success_or_error(launcher, "cannot continue 'forcing'") != is_changed
    assert is_changed or int(job.read_output()["last"]) == 39


def test_extension_of_a_released_job_refuses_another_open_input(job):
    for name in ("a.txt", "b.txt"):
        (job.directory / name).write_text("1\n" * 50)
    job.write_program(
        setup="file = open(sys.argv[3])", step="file.readline()", step_count="int(sys.argv[2])"
    )
    options = (
        "--store",
        job.store_location,
        "--job",
        "source",
        "--spares",
        0,
        "model.py",
        0,
        20,
        "a.txt",
    )
    require_success(job.start_process(install_release("6543837"), "run", *options), "it ends")
    launcher = start_job(job, "--restart-from", "source", program=("model.py", 0, 40, "b.txt"))
    assert not assert_success_or_error(launcher, r"set-up now opens 'b\.txt'")


@pytest.mark.parametrize(
    "source_setup",
    [
        "",
        "(output_directory / f'table-{comm.rank}0.csv').write_text('closed')",
        "grid = open(output_directory / f'grid-{comm.rank}.bin', 'w')",
    ],
)
def test_extension_refuses_open_output_file_that_source_lacks(job, source_setup):
    job.write_program(setup=source_setup, step_count=5)
    require_success(start_job(job, job_name="source", program=("model.py", 0)), "the source ends")
    setup = 'table = open(output_directory / f"table-{comm.rank}.csv", "w")'
    job.write_program(setup=setup, step="print(step, file=table)", step_count=10)
    launcher = start_job(job, "--restart-from", "source", program=("model.py", 0))
    assert not assert_success_or_error(launcher, r"keeps the output file 'table-.\.csv' open")


@pytest.mark.parametrize(
    ("text", "is_accepted"),
    [("1007\n" * 50, False), ("7\n" * 60, True)],
    ids=["edited", "appended"],
)
def test_extension_checks_text_before_input_position(job, text, is_accepted):
    path = job.directory / "forcing.txt"
    path.write_text("7\n" * 50)
    job.write_program(
        setup='forcing = open("forcing.txt")',
        step='state["u"] += float(forcing.readline())',
        step_count="int(sys.argv[2])",
    )
    require_success(
        start_job(job, job_name="source", program=("model.py", 0, 4)), "the source ends"
    )
    path.write_text(text)
    launcher = start_job(job, "--restart-from", "source", program=("model.py", 0, 8))
    assert assert_success_or_error(launcher, "the data before it has changed") == is_accepted
