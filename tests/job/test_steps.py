"""`job.run` names the steps, and a checkpoint has no effect on the program."""

import contextlib
import textwrap

import psutil
import pytest

from tests.harness import gated_jobs as gated
from tests.harness import model
from tests.harness.commands import PYTHON
from tideover import load_checkpoint

LAYOUT = ["--nodes", 2, "--checkpoint-interval", "0.2s", "--failure-timeout", "30s"]
ACTIVE_STATE = """
import signal
signals = []
signal.signal(signal.SIGCHLD, lambda *_: signals.append("SIGCHLD"))
os.register_at_fork(before=lambda: signals.append("fork"))
log = open(output_directory / f"log_{comm.rank}", "w")

class Solver:
    def __init__(self):
        self.field, self.call_count = np.zeros(5000), 0
    def state_dict(self):
        self.call_count += 1
        self.field += np.random.random() + comm.rank
        print("saved")
        return {"field": self.field}
    def load_state_dict(self, values):
        self.field = values["field"]

state["solver"], state["function"] = Solver(), lambda: None
np.random.seed(1)
"""
ACTIVE_STEP = """
solver = state["solver"]
size = os.path.getsize(log.name)
print(solver.call_count, solver.field[0], np.random.random(), signals, size, file=log)
state["u"].resize(4)  # It fails while anything else refers to the array.
"""


def test_checkpoints_run_state_dict_without_effect(job, kernel_support):
    job.write_program(ACTIVE_STATE, ACTIVE_STEP + model.WAIT_FOR_GATE, "log.close()")
    expected = job.run_reference()
    launcher = job.start_model(*LAYOUT)
    status = job.wait_for_step(5, "committed_step")
    job.kill_nodes([node for node in status.nodes if 0 in node.ranks])
    job.assert_output(launcher, expected)
    assert "saved" not in launcher.stdout


SLOW_STATE = """
import threading
def spin():
    while True:
        sum(range(1000))
threading.Thread(target=spin, daemon=True).start()

class Slow:
    is_slow = True
    def state_dict(self):
        time.sleep(3 * self.is_slow)
        return {"rank": comm.rank}
    def load_state_dict(self, values):
        pass

state["slow"], log = Slow(), open(output_directory / f"log_{comm.rank}", "w")
"""


def count_model_processes(job, node):
    count = 0
    for process in job.list_node_processes(node):
        with contextlib.suppress(psutil.Error):
            count += any(word.endswith("model.py") for word in process.cmdline()[1:2])
    return count


def test_reclaim_while_the_state_is_encoded(job, kernel_support):
    step = "print(step, file=log); Slow.is_slow = not gate.is_released()"
    job.write_program(SLOW_STATE, step + model.WAIT_FOR_GATE, "log.close()", 100)
    expected = job.run_reference()
    launcher = job.start_model(*LAYOUT, "--notice", "5s")
    status = job.wait_for_step(1)
    node = gated.find_node(status, 0)
    job.wait_until(lambda: count_model_processes(job, node) > 1, "the copy of the rank")
    gated.reclaim(job, node)
    job.assert_output(launcher, expected)
    assert load_checkpoint(job.store_path, "job").states[1]["slow"] == {"rank": 1}


def test_collectives_are_no_steps(job, kernel_support):
    barriers = "for _ in range(500): MPI.COMM_WORLD.Barrier()\n"
    job.write_program(barriers, "comm.Barrier()", barriers, step_count=7)
    path = job.directory / "model.py"
    path.write_text(f"from mpi4py import MPI\n{barriers}{path.read_text()}")
    job.start_model(*LAYOUT)
    job.finish()
    assert job.read_status().step == 7


def test_message_may_arrive_in_a_later_step(job, kernel_support):
    step = """
    comm.send(step, 1 - comm.rank)
    if step >= 3:
        state["u"] *= 1 + 1e-3 * comm.recv()
    """
    end = "for _ in range(3): comm.recv()"
    job.write_program("", textwrap.dedent(step) + model.WAIT_FOR_GATE, end)
    expected = job.run_reference()
    launcher = job.start_model(*LAYOUT)
    status = job.wait_for_step(5, "committed_step")
    job.kill_nodes([node for node in status.nodes if 1 in node.ranks])
    job.assert_output(launcher, expected)


def test_max_step_count_ends_the_run(job, kernel_support):
    job.write_program(step="print(step)")
    job.start_model("--nodes", 1, TIDEOVER_MAX_STEP_COUNT="3")
    job.finish()
    assert job.launcher.stdout.split() == ["0", "1", "2"]


def run_unprotected(job, source, **variables):
    (job.directory / "model.py").write_text(textwrap.dedent(source))
    process = job.start_process(PYTHON, "model.py", **variables)
    process.wait()
    return process


def test_program_runs_without_an_mpi_library(job):
    source = """
    import numpy as np, os, tideover
    job = tideover.init()
    from mpi4py import MPI
    state = {"u": np.arange(3.0)}

    def advance(state, step):
        job.comm.Sendrecv(state["u"][:1] + 1, 0, recvbuf=state["u"][:1], source=0)
        state["sum"] = job.comm.Create_cart([1]).allreduce(state["u"].sum())

    job.run(advance, state, 4)
    print(state["sum"], "tideover" in MPI.Get_library_version().lower(), os.listdir())
    """
    process = run_unprotected(job, source, MPI4PY_LIBMPI="/nonexistent/libmpi.so")
    assert process.returncode == 0, process.stderr
    assert process.stdout.startswith("7.0 True")


@pytest.mark.parametrize(
    ("step", "message"),
    [
        ("job.discard(u); u[1:] = 0", "item [0] of the float64 array of shape (9000,)"),
        ("job.discard(u); u += 1", "computed from its old value"),
        ("job.discard(u[::2])", "needs a contiguous, writeable array"),
        ("return dict(state, u=u + 1)", "advance returned a new state"),
        ("job.run(advance, state, 1)", "job.run was called twice"),
    ],
)
def test_misuse_is_named(job, step, message):
    source = f"""
    import tideover
    job = tideover.init()
    def advance(state, step):
        u = state["u"]
        {step}
    job.run(advance, {{"u": job.create_array(9000)}}, 3)
    """
    process = run_unprotected(job, source)
    assert process.returncode == 1 and message in process.stderr, process.stderr
