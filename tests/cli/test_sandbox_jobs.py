"""The commands that read a stored job give a result or a refusal for a job in sandboxes."""

import pytest

from tests.sandbox.harness import TIDEOVER
from tests.sandbox.jobs import require_success

PROGRAM = """
from mpi4py import MPI
MPI.COMM_WORLD.Barrier()
open(f"result_{MPI.COMM_WORLD.rank}", "w").write("done")
"""


@pytest.mark.usefixtures("kernel_support")
def test_commands_on_a_finished_job(sandbox):
    (sandbox.current_directory / "model.py").write_text(PROGRAM)
    require_success(sandbox.start_launcher("--sandbox", "--spares", 0), "the job finishes")

    for name in ("check", "clean", "checkpoints"):
        command = sandbox.run_tideover(name)
        assert command.returncode == 0, command.describe_result()
    heading, row = command.stdout_path.read_text().splitlines()
    assert (heading.split(), row.split()[0]) == (["STEP", "SIZE"], "1")
    assert sandbox.read_output() == {"result_0": b"done", "result_1": b"done"}
    import_options = ("--store", sandbox.store, "--restart-from", "job")
    for command in (
        sandbox.run_tideover("export"),
        sandbox.run_tideover("export", "--key", "u"),
        sandbox.start_command(TIDEOVER, "run", *import_options, "--exec", "true"),
    ):
        assert command.wait_for_exit() == 1
        assert "ran with --sandbox" in command.stderr_path.read_text()


def test_verify_is_refused(sandbox):
    command = sandbox.start_command(TIDEOVER, "verify", "--sandbox", "model.py")
    assert command.wait_for_exit() == 1
    assert "verify does not support --sandbox" in command.stderr_path.read_text()
