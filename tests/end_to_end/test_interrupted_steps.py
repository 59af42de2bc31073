"""A rollback interrupts a survivor in a communication call, and leaves nothing of that step."""

from textwrap import dedent

import pytest

from tests.harness.commands import poll_until, require_precondition

# In step 20, `wait_for_loss` keeps the last rank from sending until the test has killed its node.
GATE_SETUP = """
print("process of rank", comm.rank, file=sys.stderr)

def wait_for_loss(step):
    if step == 20:
        print("gate of rank", comm.rank, file=sys.stderr)
    while step == 20 and comm.rank == comm.size - 1 and os.access({gate!r}, os.X_OK):
        time.sleep(0.02)
"""
HISTORY_SETUP = """
import netCDF4
FIELD_NAMES = ("temp", "salt")
history_path = output_directory / "history.nc"
if comm.rank == 0:
    with netCDF4.Dataset(history_path, "w") as new_file:
        new_file.createDimension("time", None)
        new_file.createDimension("x", 8)
        for field_name in FIELD_NAMES:
            new_file.createVariable(field_name, "f8", ("time", "x"))
"""


def run_with_interruption(job, setup, step, rank_count=2):
    """Assert mpiexec's output after one rollback. Return the launcher's standard error."""
    gate = job.root / "gate"
    gate.touch(0o600)
    job.write_program(GATE_SETUP.format(gate=str(gate)) + dedent(setup), step, step_count=30)
    expected, job.step_seconds = job.run_reference(rank_count), 0.01
    gate.chmod(0o700)
    options = ("--nodes", rank_count, "--checkpoint-interval", "5m", "--takeover", "copy")
    launcher = job.start_model(*options)
    require_precondition(
        poll_until(lambda: launcher.stderr.count("gate of") >= rank_count),
        "all ranks reach the gate",
    )
    status = job.wait_for_step(1, "committed_step")
    job.kill_nodes([node for node in status.nodes if rank_count - 1 in node.ranks])
    gate.chmod(0o600)
    job.assert_output(launcher, expected)
    summary = job.read_summary()
    assert (summary["rollback_count"], summary["relaunch_count"]) == (1, 0)
    return launcher.stderr


def test_rollback_while_netcdf_file_is_open_in_attribute(job):
    setup = """
class HistoryWriter:
    def write_record(self, u, step):
        if comm.rank == 0:
            self.file = netCDF4.Dataset(history_path, "a")
            index = len(self.file.dimensions["time"])
        for name in FIELD_NAMES:
            if name == "salt":
                wait_for_loss(step)
            parts = comm.gather(u)
            if comm.rank == 0:
                self.file[name][index] = np.concatenate(parts)
        if comm.rank == 0:
            self.file.close()

writer = HistoryWriter()
"""
    step = """
    if step % 5 == 0:
        writer.write_record(state["u"], step)
    """
    run_with_interruption(job, HISTORY_SETUP + setup, step)


def test_rollback_while_netcdf_file_is_open_in_local_variable(job):
    """A reference cycle keeps the file open. `gc.disable` makes that independent of timing."""
    step = """
    if step % 5 == 0:
        if comm.rank == 0:
            file = netCDF4.Dataset(history_path, "a")
        wait_for_loss(step)
        parts = comm.gather(state["u"])
        if comm.rank == 0:
            file["temp"][step // 5] = np.concatenate(parts)
            file.close()
    """
    run_with_interruption(job, HISTORY_SETUP + "import gc\ngc.disable()", step)


def test_rollback_while_pyplot_figure_is_open(job):
    """Only the step function imports the library."""
    step = """
    if step in (20, 25):
        if comm.rank == 1:
            wait_for_loss(step)
            comm.send(state["u"], dest=0)
        else:
            import matplotlib.pyplot as plt
            plt.switch_backend("Agg")
            plt.plot(state["u"])
            wait_for_loss(step)
            plt.plot(comm.recv(source=1))
            plt.savefig(output_directory / f"section_{step}.png")
            plt.close()
    """
    run_with_interruption(job, "", step)


def test_rollback_while_lock_is_held(job):
    step = """
    assert lock.acquire(blocking=False)
    wait_for_loss(step)
    comm.Barrier()
    lock.release()
    """
    run_with_interruption(job, "from threading import Lock\nlock = Lock()", step)


def test_rollback_while_descriptor_holds_file_lock(job):
    step = """
    descriptor = os.open(output_directory / f"{step}_{comm.rank}", os.O_WRONLY | os.O_CREAT)
    os.lockf(descriptor, os.F_TLOCK, 0)
    wait_for_loss(step)
    os.write(descriptor, b"%d" % comm.allreduce(step))
    os.close(descriptor)
    """
    assert run_with_interruption(job, "", step).count("process of rank 0") > 1


@pytest.mark.parametrize("call", ["send(None, 1)", "Send(np.zeros(4), 1)"])
def test_send_in_finally_block_does_not_stop_rollback(job, call):
    """The send must not return, since its receiver may not have been interrupted yet."""
    step = f"""
    try:
        wait_for_loss(step)
        comm.Barrier()
    finally:
        if sys.exc_info()[0] and comm.rank == 0:
            print("before the send", file=sys.stderr)
            comm.{call}
            print("after the send", file=sys.stderr)
    """
    text = run_with_interruption(job, "", step, rank_count=3)
    assert "before the send" in text
    assert "after the send" not in text


def test_step_that_retries_after_any_exception_gets_new_process(job):
    step = """
    while True:
        try:
            if "has_waited" not in locals():
                has_waited = wait_for_loss(step)
            comm.Barrier()
            break
        except:
            time.sleep(0.1)
    """
    run_with_interruption(job, "", step)
