"""The commands that read a stored job give a result or a refusal for a job in sandboxes."""

import pytest

from tests.harness.commands import TIDEOVER
from tests.harness.operations import require_success

PROGRAM = """
from mpi4py import MPI
MPI.COMM_WORLD.Barrier()
open(f"result_{MPI.COMM_WORLD.rank}", "w").write("done")
"""


@pytest.mark.usefixtures("kernel_support")
def test_commands_on_a_finished_job(job):
    (job.directory / "model.py").write_text(PROGRAM)
    require_success(job.start_model("--sandbox", "--spares", 0), "the job finishes")

    for name in ("check", "clean", "checkpoints"):
        command = job.try_command(name)
        assert command.returncode == 0, command.describe_result()
    heading, row = command.stdout.splitlines()
    assert (heading.split(), row.split()[0]) == (["STEP", "SIZE"], "1")
    assert job.read_output() == {"result_0": b"done", "result_1": b"done"}
    import_options = ("--store", job.store_location, "--restart-from", "job")
    for command in (
        job.try_command("export"),
        job.try_command("export", "--key", "u"),
        job.start_process(TIDEOVER, "run", *import_options, "--exec", "true"),
    ):
        assert command.wait() == 1
        assert "ran with --sandbox" in command.stderr


def test_verify_is_refused(job):
    command = job.start_process(TIDEOVER, "verify", "--sandbox", "model.py")
    assert command.wait() == 1
    assert "verify does not support --sandbox" in command.stderr
