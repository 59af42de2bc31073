"""A faulty program ends in an error that names the cause, never in a stall or a wrong result."""

import re
import signal
import textwrap

import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import read_files
from tideover.protocol import history

PREAMBLE = """
import ctypes, os, sys, time
import numpy as np
import tideover
job = tideover.init()
comm, rank = job.comm, job.comm.rank
state = {"u": np.zeros(3), "total": 0}
"""
TEMPLATE = """
scratch = np.zeros(3)
def advance(state, step):
    global scratch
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
    "directory that a resume finds": (
        "os.mkdir('.')",
        ["FileExistsError", "step 0 run again in every spare", "tempfile"],
    ),
    "unsupported value": (
        "state['seen'] = [iter([])]",
        ["after step 0", "state['seen'][0]", "builtins.list_iterator"],
    ),
    "scratch outside the state": (
        "state['u'], scratch = scratch, state['u']",
        ["step 0", "`scratch`"],
    ),
    "message across a boundary": (
        "if step - rank == 4: comm.recv(source=0) if rank else comm.send(1, dest=1)",
        ["step 4"],
    ),
    "unreceived message": (
        "if (step, rank) == (4, 0): comm.send(1, dest=1)",
        ["message", "step 4"],
    ),
    "mismatched collectives": (
        "if step == 4: comm.allgather(1) if rank else comm.barrier()",
        ["step 4", "allgather", "arrier"],
    ),
    "deadlock": ("if step == 4: comm.recv(source=1 - rank)", ["deadlock", "rank 0", "rank 1"]),
    "open file": (
        "flags = os.O_CREAT | os.O_WRONLY; "
        "step == 1 and os.open(job.output_directory / f'open_{rank}.txt', flags)",
        ["open_", ".txt"],
    ),
    "output path in the state": (
        "state['frames'] = str(job.output_directory / 'frames')",
        ["the state holds a path below job.output_directory"],
    ),
    "output path in a message": (
        "comm.bcast(bytes(job.output_directory))",
        ["a message in set-up or step 0 holds a path below job.output_directory"],
    ),
    "open log renamed": (
        "path = job.output_directory / f'{rank}.log'; step == 0 and (scratch := open(path, 'a')); "
        "step == 5 and path.rename(path.with_suffix('.old'))",
        [".log' was renamed", "while it was open"],
    ),
    "one path on two ranks": (
        "(job.output_directory / 'same.txt').write_text(str(rank))",
        ["'same.txt' is written by rank 0 and rank 1"],
    ),
    "one log on two ranks": (
        "with open(job.output_directory / 'same.log', 'a') as log: print(step, file=log)",
        ["'same.log' is written by rank 0 and rank 1"],
    ),
    "merge in the last step": (
        "(job.output_directory / f'part_{rank}').touch(); "
        "(step, rank) == (9, 0) and list(job.output_directory.glob('part_*'))",
        ["searched job.output_directory for 'part_*' and did not find 'part_1'"],
    ),
    "merge of files that no checkpoint sees": (
        "path = job.output_directory / f'part_{step}_{rank}'; path.touch(); comm.barrier(); "
        "rank or list(path.parent.glob(f'part_{step}_*')); comm.barrier(); path.unlink()",
        ["rank 0 searched job.output_directory for 'part_", "of rank 1"],
    ),
    "native lookup of another rank's file": (
        "import ctypes; (job.output_directory / f'part_{rank}').touch(); "
        "rank or ctypes.CDLL(None).open(bytes(job.output_directory / 'part_1'), os.O_RDONLY)",
        ["rank 0 searched job.output_directory for 'part_1'"],
    ),
    "file of another rank": (
        "(job.output_directory / f'own_{rank}').touch(); comm.barrier(); "
        "(job.output_directory / 'own_0').read_text()",
        ["in step 0", "FileNotFoundError", "a rank sees only its own output files"],
    ),
}
FAULTY_PROGRAMS = {
    "no job.run": ("", ["without calling job.run"]),
    "exception in set-up": ("import absent_module", ["in set-up", "absent_module"]),
    "open file outside the output directory": (
        "log = open('run.log', 'w'); job.run(lambda state, step: None, state, 2)",
        ["in set-up", "'run.log' is open for writing outside job.output_directory"],
    ),
    "steps append to a file that set-up creates outside the output directory": (
        "open('energy.csv', 'w').close(); "
        "job.run(lambda state, step: open('energy.csv', 'a').close(), state, 2)",
        ["in step 0", "set-up creates 'energy.csv' outside job.output_directory"],
    ),
    "exit after job.run": (
        "job.run(lambda state, step: None, state, 2); sys.exit(3 * rank)",
        ["rank 1", "after job.run", "sys.exit(3)"],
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
    (job.directory / "gate.py").write_bytes((gated.PROGRAMS / "gate.py").read_bytes())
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
    assert 'model.py", line 13 in advance' in job.launcher.stderr


@pytest.mark.parametrize("statement", ["ctypes.string_at(0)", "time.sleep(1000)"])
def test_one_crash_or_hang_is_survived(job, statement):
    condition = "(step, rank) == (4, 1) and not os.path.exists('marker')"
    program = write_program(job, TEMPLATE % f"if {condition}: os.mkdir('marker'); {statement}")
    job.start("--spares", 0, "--step-timeout", "3s", program)
    assert job.finish()["rollback_count"] >= 1
    assert job.launcher.stdout == "total 90\n" * 2


def test_bare_except_does_not_hide_a_rollback(job):
    source = """
    import io
    from gate import run_until_gate
    sys.stdout = io.TextIOWrapper(sys.stdout.detach())  # Block-buffered.
    def advance(state, step):
        if rank == 1:
            print(step)
        if rank == 1 and step > 5 and os.path.exists("block"):
            os.rename("block", "blocked")
            time.sleep(1000)
        try:
            state["total"] += comm.allreduce(step)
        except:
            state["total"] = -1000
            open("caught", "w").close()
    run_until_gate(job, advance, state)
    (job.output_directory / str(rank)).write_text(str(state["total"]))
    """
    gated.start_gated(job, 2, 1, *gated.FREQUENT_CHECKPOINTS, write_program(job, source))
    lost = gated.find_node(gated.wait_for_progress(job), 1)
    (job.directory / "block").touch()
    job.wait_for_status(lambda _: (job.directory / "blocked").exists())

    gated.kill(lost)
    gated.wait_for_progress(job, lost)
    gated.open_gate(job)

    job.finish()
    expected = str(2 * sum(range(gated.read_step_count(job)))).encode()
    assert read_files(job.output_path) == {"0": expected, "1": expected}
    assert (job.directory / "caught").exists()
    assert job.launcher.stdout.split() == list(map(str, range(gated.read_step_count(job))))


def test_setup_that_cannot_be_replayed_is_relaunched(job):
    source = """
    from gate import run_until_gate
    if not os.path.exists("mesh"):
        comm.barrier()
        os.makedirs("mesh", exist_ok=True)
    def advance(state, step):
        state["total"] += comm.allreduce(step)
    run_until_gate(job, advance, state)
    print(state["total"])
    """
    gated.start_gated(job, 2, 1, *gated.FREQUENT_CHECKPOINTS, write_program(job, source))
    lost = gated.find_node(gated.wait_for_progress(job), 1)

    gated.kill(lost)
    gated.wait_for_progress(job, lost)
    gated.open_gate(job)

    assert job.finish()["relaunch_count"] == 1
    assert "could not replay" in job.launcher.stderr
    assert job.launcher.stdout.split() == [str(2 * sum(range(gated.read_step_count(job))))] * 2


@pytest.mark.parametrize("fault", ["loss", "crash"])
def test_program_edited_while_it_runs_is_never_mixed_in(job, fault):
    source = """
    from gate import run_until_gate
    def advance(state, step):
        state["total"] += comm.allreduce(1)
        if rank == 1 and os.path.exists("crash"):
            os.remove("crash")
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
        (job.directory / "crash").touch()
    assert job.launcher.wait() == 1
    # A spare that starts during the edit finds it in set-up, after its agent has hashed the script.
    message = job.launcher.stderr.partition("the job 'job' failed: ")[2]
    assert re.search(r"script: expected|^'model.py', which the set-up of .* has changed", message)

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
    increment = comm.bcast(int(np.loadtxt("increment.txt")) if rank == 0 else None)
    def advance(state, step):
        state["total"] += comm.allreduce(increment)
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
    gated.start_gated(job, 2, 1, "--spares", 0, *arguments)
    assert_failure(job, ["'increment.txt', which the set-up of rank 0 reads, has changed"])

    path.write_text("1")
    gated.open_gate(job)
    gated.start_gated(job, 2, 1, "--spares", 0, *arguments)
    job.finish()
    assert job.launcher.stdout.split() == [str(2 * gated.read_step_count(job))] * 2


@pytest.mark.parametrize(
    "merge",
    [
        "len(list(job.output_directory.glob('part_*')))",
        "os.system(f'cat {job.output_directory}/part_*')",
        "(job.output_directory / 'part_1').exists()",
    ],
)
def test_merge_in_a_step_stops_the_job_long_before_its_end(job, merge):
    source = """
    from gate import run_until_gate
    def advance(state, step):
        if step == 1:
            (job.output_directory / f"part_{rank}").touch()
        if (step, rank) == (2, 0):
            state["total"] = %s
    run_until_gate(job, advance, state)
    """
    gated.start_gated(job, 2, 1, *gated.FREQUENT_CHECKPOINTS, write_program(job, source % merge))
    assert_failure(job, ["rank 0 searched job.output_directory for", "part_1' of rank 1"])


@pytest.mark.parametrize(
    "merge",
    [
        "len(list(job.output_directory.glob('part_*')))",
        "os.system(f'cat {job.output_directory}/part_*')",
    ],
)
def test_merge_that_missed_a_file_is_an_error_after_its_node_is_lost(job, merge):
    source = """
    from gate import run_until_gate
    def advance(state, step):
        if (step, rank) == (1, 0) or (step and os.path.exists("gate")):
            (job.output_directory / f"part_{rank}").touch()
        if (step, rank) == (2, 0):
            state["total"] = %s
    run_until_gate(job, advance, state)
    """
    gated.start_gated(job, 2, 1, *gated.FREQUENT_CHECKPOINTS, write_program(job, source % merge))
    node = gated.find_node(gated.wait_for_progress(job), 0)
    gated.kill(node)
    gated.wait_for_progress(job, node)
    gated.open_gate(job)
    assert_failure(job, ["rank 0 searched job.output_directory for", "part_1' of rank 1"])


def test_state_that_does_not_fit_is_refused_with_the_numbers(job):
    # The pages are never touched, so the array takes no memory.
    source = """
    import mmap, shutil
    size = shutil.disk_usage(job.output_directory).total
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | 0x4000)  # MAP_NORESERVE
    job.run(lambda state, step: None, {"u": np.frombuffer(memory, np.uint8)}, 5)
    """
    job.start("--spares", 0, "--cache-memory", "1MB", write_program(job, source))
    assert_failure(job, ["does not fit", "1 MB of memory", "--cache-memory"])
