"""A faulty program ends in an error that names the cause, never in a stall or a wrong result."""

import shutil
import signal
import textwrap

import numpy as np
import pytest

from tests.harness import gated_jobs as gated
from tests.harness.mounts import create_disk_prefix, require_mount_namespaces
from tideover.protocol import history

PREAMBLE = """
import ctypes, gate, os, sys, time
import numpy as np
import tideover
job = tideover.init()
comm, rank = job.comm, job.comm.rank
state = {"u": np.zeros(3), "total": 0}
"""
TEMPLATE = """
def advance(state, step):
    state["total"] += comm.allreduce(step)
    %s
job.run(advance, state, 10)
print("total", state["total"])
"""
# The body of a step, and what the error must contain.
FAULTY_STEPS = {
    "exception": (
        "if (step, rank) == (4, 1): 1 / 0",
        ["rank 1 failed in step 4", "Traceback", 'model.py", line', "ZeroDivisionError"],
    ),
    "exit": ("if (step, rank) == (4, 1): sys.exit(3)", ["rank 1", "step 4", "sys.exit(3)"]),
    "mismatched collectives": (
        "if step == 4: comm.allgather(1) if rank else comm.barrier()",
        ["step 4", "Allgather", "Barrier"],
    ),
    "deadlock": ("if step == 4: comm.recv(source=1 - rank)", ["deadlock", "rank 0", "rank 1"]),
}
FAULTY_PROGRAMS = {
    "exception in set-up": ("import absent_module", ["in set-up", "absent_module"]),
    "exit after job.run": (
        "job.run(lambda state, step: None, state, 2); sys.exit(3 * rank)",
        ["rank 1", "exited with code 3"],
    ),
    "deadlock beside an idle pool": (
        "import multiprocessing; pool = multiprocessing.Pool(2); pool.map(abs, [1, 2]); "
        "job.run(lambda state, step: step == 4 and comm.recv(source=1 - rank), state, 10)",
        ["deadlock", "rank 0", "rank 1"],
    ),
    "until differs between ranks": (
        "job.run(lambda state, step: state.update(total=step), state, "
        "until=lambda state: state['total'] > 3 + rank)",
        ["until"],
    ),
    "until differs, with communication": (
        "job.run(lambda state, step: state.update(total=comm.allreduce(step)), state, "
        "until=lambda state: state['total'] > 6 + 10 * rank)",
        ["same step"],
    ),
    **{name: (TEMPLATE % step, texts) for name, (step, texts) in FAULTY_STEPS.items()},
}


def write_program(job, source):
    (job.directory / "model.py").write_text(PREAMBLE + textwrap.dedent(source))
    return "model.py"


def assert_failure(job, expected_texts):
    assert job.launcher.wait() == 1
    message = job.launcher.stderr.partition("the job 'job' failed: ")[2]
    for text in expected_texts:
        assert text in message
    assert job.read_summary()["state"] == "failed"
    job.check_history()


@pytest.mark.parametrize("name", FAULTY_PROGRAMS)
def test_faulty_program_fails_once(job, name):
    source, expected_texts = FAULTY_PROGRAMS[name]
    job.start("--spares", 0, "--failure-timeout", "3s", write_program(job, source))
    assert_failure(job, expected_texts)
    assert len(job.read_events(history.InstanceStarted)) == 2


@pytest.mark.parametrize(
    ("statement", "diagnosis"),
    [("ctypes.string_at(0)", "Segmentation fault"), ("time.sleep(1000)", "made no progress")],
)
def test_rank_that_always_crashes_or_hangs_is_diagnosed(job, statement, diagnosis):
    program = write_program(job, TEMPLATE % f"if (step, rank) == (4, 1): {statement}")
    job.start("--spares", 0, "--step-timeout", "3s", program)
    assert_failure(job, ["3 attempts", diagnosis, "step 4"])
    if "string_at" in statement:
        assert 'model.py", line 11 in advance' in job.launcher.stderr


@pytest.mark.parametrize("statement", ["ctypes.string_at(0)", "time.sleep(1000)"])
def test_one_crash_or_hang_is_survived(job, statement):
    condition = "(step, rank) == (4, 1) and gate.is_first_visit(rank)"
    program = write_program(job, TEMPLATE % f"if {condition}: {statement}")
    job.start("--spares", 0, "--step-timeout", "3s", program)
    assert job.finish()["rollback_count"] >= 1
    assert job.launcher.stdout == "total 90\n" * 2


@pytest.mark.parametrize("fault", ["loss", "crash"])
def test_program_edited_while_it_runs_is_never_mixed_in(job, fault):
    source = """
    from gate import run_until_gate
    def advance(state, step):
        state["total"] += comm.allreduce(1)
        if rank == 1 and gate.is_open(0) and not gate.is_released() and gate.is_first_visit(rank):
            os.abort()
    run_until_gate(job, advance, state)
    print(state["total"])
    """
    arguments = [*gated.FREQUENT_CHECKPOINTS, write_program(job, source)]
    gated.start_gated(job, 2, 1, *arguments)
    status = gated.wait_for_progress(job)

    write_program(job, source.replace("allreduce(1)", "allreduce(2)"))
    if fault == "loss":
        gated.kill(gated.find_node(status, 1))
    else:
        job.gates.open_count = 1
    # A node that starts after the edit refuses the script. A rank that restarts has its image.
    if fault == "crash":
        job.wait_until(lambda: "rolled back" in job.launcher.stderr, "the rollback")
        gated.wait_for_progress(job, spare_count=0)
        job.run_command("stop")
    assert job.launcher.wait() == (130 if fault == "crash" else 1)
    assert ("script: expected" in job.launcher.stderr) == (fault == "loss")

    assert gated.start_gated(job, 2, 1, *arguments).wait() == 1
    assert "different program" in job.launcher.stderr
    write_program(job, source)
    gated.start_gated(job, 2, 1, *arguments)
    gated.wait_for_progress(job)
    gated.open_gate(job)
    job.finish()
    assert job.launcher.stdout.split() == [str(2 * gated.read_step_count(job))] * 2
    assert min(entry.step for entry in job.read_events(history.Loaded)) >= status.committed_step


def test_parameter_file_edited_while_it_runs_is_never_mixed_in(job):
    source = """
    from gate import run_until_gate
    increment = lambda: comm.bcast(int(np.loadtxt("increment.txt")) if rank == 0 else None)
    def advance(state, step):
        state["total"] += comm.allreduce(increment())
    run_until_gate(job, advance, state)
    print(state["total"])
    """
    path = job.directory / "increment.txt"
    path.write_text("1")
    arguments = [*gated.FREQUENT_CHECKPOINTS, write_program(job, source)]
    gated.start_gated(job, 2, 1, "--spares", 0, *arguments)
    status = gated.wait_for_progress(job, spare_count=0)

    path.write_text("2")
    gated.kill(node := gated.find_node(status, 0))
    gated.wait_for_progress(job, node, spare_count=0)  # The replacement gets the original content.
    job.launcher.process.send_signal(signal.SIGINT)
    assert job.launcher.wait() not in (0, 1)
    gated.open_gate(job)
    gated.start_gated(job, 2, 1, "--spares", 0, *arguments)
    job.finish()
    assert job.launcher.stdout.split() == [str(2 * gated.read_step_count(job))] * 2


def test_state_that_does_not_fit_is_refused_with_the_numbers(job):
    require_mount_namespaces()
    source = 'job.run(lambda state, step: time.sleep(0.1), {"u": np.ones(10**7)}, 10**6)'
    directory = job.root / "node"
    job.start(
        *("--spares", 0, "--cache-memory", "1MB", "--cache-directory", directory / "disk"),
        *(*gated.FREQUENT_CHECKPOINTS, write_program(job, source)),
        prefix=create_disk_prefix(directory, "60m"),
    )
    assert_failure(job, ["does not fit", "MB", "--cache-memory"])


@pytest.mark.parametrize("is_replaced", [True, False], ids=["replaced", "edited"])
def test_changed_large_input_is_never_mixed_in(job, is_replaced):
    """The file is too large for a copy in the store. The change is to a few unread values."""
    path, values = job.directory / "wind.bin", np.ones(3_000_000)
    values.tofile(path)
    step = """
    if step == 10: gate.pass_gate(comm)
    state["u"] += np.fromfile("wind.bin", count=1, offset=8 * 100_000 * step)
    """
    job.write_program(step=step, step_count=20)
    expected = job.run_reference()
    launcher = job.start_model("--spares", 0, *gated.FREQUENT_CHECKPOINTS)
    job.wait_for_status(lambda status: job.gates.arrivals and status.committed_step)

    shutil.copy2(path, job.root / "original")
    values[1_500_000:1_510_000] = 2
    if is_replaced:
        path.unlink()
    values.tofile(path)
    job.assert_output_or_error(launcher, expected, "wind.bin")

    (job.root / "original").replace(path)
    job.assert_output(job.start_model("--spares", 0), expected)
