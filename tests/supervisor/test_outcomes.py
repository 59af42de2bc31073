"""How a job in sandboxes ends when its program fails, and what the program can see."""

import os

import pytest

from tests.harness.builds import build_program
from tests.harness.commands import read_files
from tests.harness.driver import TOKEN

pytestmark = pytest.mark.usefixtures("kernel_support")
PROLOGUE = "import os, pathlib, socket, time\nfrom mpi4py import MPI\ncomm = MPI.COMM_WORLD\n"


def run_program(job, source, *options):
    (job.directory / "model.py").write_text(PROLOGUE + source)
    layout = ["--nodes", 2, "--spares", 0, "--failure-timeout", "30s"]
    launcher = job.start(*layout, *options, "model.py")
    return launcher.wait(), launcher.stdout, launcher.stderr


@pytest.mark.parametrize(
    ("statement", "expected_text"),
    [
        ("comm.Abort(7)", "MPI_Abort"),
        ("os._exit(3)", "the program exited with code 3"),
        ("os._exit(0)", "the program exited without MPI_Finalize"),
    ],
)
def test_failure_names_the_rank_and_keeps_the_files(job, statement, expected_text):
    source = f"""
pathlib.Path(f"dump-{{comm.rank}}").write_text("evidence")
comm.Barrier()
if comm.rank == 1:
    print("no line end", end="", flush=True)
    {statement}
comm.Barrier()
"""
    exit_code, _, stderr = run_program(job, source)
    assert exit_code == 1
    assert "rank 1 failed in step" in stderr
    assert expected_text in stderr
    assert "no line end" in stderr
    files = read_files(job.output_path) | read_files(job.output_path.with_name("failures"))
    dumps = {os.path.basename(name) for name, data in files.items() if data == b"evidence"}
    assert dumps == {"dump-0", "dump-1"}


def test_program_that_can_never_be_saved_is_stopped(job):
    source = """
listener = socket.create_server(("127.0.0.1", 0))
connection = socket.create_connection(listener.getsockname())
while True:
    comm.Barrier()
    time.sleep(0.01)
"""
    exit_code, _, stderr = run_program(job, source, "--max-loss", "10s")
    assert exit_code == 1
    assert "could not be saved for 5s, half of --max-loss" in stderr


def test_ranks_see_neither_the_store_nor_a_credential(job):
    job.environment |= {"AWS_SECRET_ACCESS_KEY": "hidden-key", "SERVICE_PASSWORD": "passed-on"}
    job.store_location = job.store_path = job.directory / "store"
    source = """
if comm.rank == 1:
    print(os.path.exists("store"), dict(os.environ))
"""
    exit_code, stdout, stderr = run_program(job, source, "-x", "SERVICE_PASSWORD")
    assert exit_code == 0, stderr
    assert stdout.startswith("False {")
    assert "passed-on" in stdout
    assert TOKEN not in stdout
    assert "hidden-key" not in stdout


def test_diagnosis_quotes_the_cause_above_a_fortran_backtrace(job):
    (source_path := job.root / "model.f90").write_text("""
        do index = 1, 100
            write (0, *) "earlier warning"
        end do
        open (10, file="absent.nml", status="old")
        end
    """)
    launcher = job.start("-n", 1, "--spares", 0, build_program(job.root, source_path))
    assert launcher.wait() == 1
    message = job.read_status().message
    assert "Cannot open file 'absent.nml'" in message
    assert message.count("earlier warning") < 20
