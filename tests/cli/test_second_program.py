"""Several programs in one job, on a rank count that does not fill the last node."""

import pytest

from tests.harness.commands import PYTHON, TIDEOVER

PROGRAM = """
import os, sys
import gate
from mpi4py import MPI
comm, total = MPI.COMM_WORLD, 0.0
for step in range(4):
    total += comm.allreduce(comm.rank + step)
    total += comm.sendrecv(0.1 * comm.rank, (comm.rank + 1) % comm.size)
    gate.pass_gate(comm)
with open(f"result_{comm.rank}", "w") as file:
    print(comm.size, comm.Get_attr(MPI.APPNUM), os.environ.get("ROLE"), sys.argv[1:], file=file)
    print(total, file=file)
"""


def test_programs_on_a_prime_rank_count_match_mpiexec_through_faults(job, sandbox_job):
    (job.directory / "ice").mkdir()
    for name in ("ocean.py", "ice/ice.py"):
        (job.directory / name).write_text(PROGRAM)
    command = ("-n", 2, "-env", "ROLE", "ocean", PYTHON, "ocean.py", "a", ":")
    command += ("-np", 2, "-wdir", "ice", "-env", "ROLE", "ice", PYTHON, "ice.py", ":")
    command += ("-n", 1, PYTHON, "ocean.py", "b")
    reference_directory = job.copy_launch_directory()
    sandbox_job.start(2, 3, *command)
    sandbox_job.advance_to_gate(0)
    assert sorted(node.ranks for node in job.query_status().nodes) == [(), (0, 1, 2), (3, 4)]
    sandbox_job.commit()
    sandbox_job.advance_to_gate(1)
    sandbox_job.kill(4)
    sandbox_job.advance_to_gate(2)
    sandbox_job.reclaim(3)
    sandbox_job.advance_to_gate(3)
    sandbox_job.stop_and_resume()
    sandbox_job.finish()

    job.run_mpiexec(*command[1:], directory=reference_directory)
    paths = reference_directory.rglob("result_*")
    expected = {str(path.relative_to(reference_directory)): path.read_bytes() for path in paths}
    assert expected["ice/result_2"].startswith(b"5 1 ice []")
    assert job.read_output() == expected


@pytest.mark.usefixtures("kernel_support")
def test_job_with_a_partly_filled_node_is_exported_and_imported(job):
    job.write_program(step_count=4)
    expected = job.run_reference(rank_count=3)
    job.assert_output(job.start_model("-n3", "--nodes=2", "--spares", 0), expected)
    job.run_command("export", "--format", "npz", "--output", "exported")
    assert len(list((job.directory / "exported").glob("rank-*.npz"))) == 3

    job.write_program(step_count=6)
    expected = job.run_reference(rank_count=3)
    options = ("--job", "next", "--restart-from", "job", "--state-only", "--spares", 0)
    launcher = job.start_model("-n3", "--nodes=2", *options)
    assert launcher.wait() == 0, launcher.stderr
    assert {
        name: (job.store_path / "next/output" / name).read_bytes() for name in expected
    } == expected


@pytest.mark.parametrize(
    ("words", "message"),
    [
        (("-n", "0", "true"), "-n needs an integer"),
        (("-n", "2"), "':' needs a program"),
        (("-env", "NAME"), "-env after ':' needs a value"),
        (("--spares", "1", "true"), "--spares cannot follow ':'"),
        (("-wdir", "absent", "true"), "-wdir absent is not a directory"),
        (("./absent",), "./absent was not found"),
    ],
)
def test_invalid_further_command_is_refused(run_command, words, message):
    result = run_command("run", "true", ":", *words)
    assert result.returncode == 1
    assert message in result.stderr


@pytest.mark.usefixtures("kernel_support")
def test_colon_that_separates_no_programs_reaches_the_program(job):
    job.write_program(setup='assert sys.argv[2:] == ["--range=1:2", ":"]', step_count=2)
    process = job.start_process(TIDEOVER, "run", "model.py", 0, "--range=1:2", ":")
    assert process.wait() == 0, process.describe_result()
