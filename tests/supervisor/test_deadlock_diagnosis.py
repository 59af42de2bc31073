"""Each program waits in MPI for longer than a diagnosis takes, goes on, and then deadlocks."""

import subprocess

import pytest

from tests.supervisor.test_cuts import add_program, read_tail

PREAMBLE = """
import fcntl, os, signal, threading
from gate import pass_gate
from mpi4py import MPI
world = MPI.COMM_WORLD
"""
PROGRAMS = {
    # Only rank 0 of the file has a thread that serves windows.
    "thread beside an open file": """
file = MPI.File.Open(world, "data", MPI.MODE_CREATE | MPI.MODE_RDWR)
if world.rank:
    threading.Thread(target=world.recv, kwargs={"tag": 1}).start()
    pass_gate()
    world.send(None, 0)
else:
    world.recv()
""",
    "handler without a timer": """
signal.signal(signal.SIGALRM, print)
signal.alarm(10**6)
signal.setitimer(signal.ITIMER_REAL, 0)
threading.Thread(target=threading.Event().wait, daemon=True).start()
pass_gate()
""",
    "POSIX timer that is not armed": """
import ctypes
library, timer = ctypes.CDLL("librt.so.1"), ctypes.c_void_p()
assert not library.timer_create(1, None, ctypes.byref(timer))
for seconds in (10**6, 0):
    assert not library.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 0, seconds, 0), None)
threading.Thread(target=threading.Event().wait, daemon=True).start()
pass_gate()
""",
    "generalized request": """
if world.rank:
    request = MPI.Grequest.Start(lambda status: None, lambda: None, lambda is_complete: None)
    alias = MPI.Grequest(request)
    threading.Thread(target=lambda: (pass_gate(), alias.Complete())).start()
    request.Wait()
    world.send(None, 0)
else:
    world.recv()
""",
}
DEADLOCK = """
print("done", flush=True)
world.recv(tag=2)
"""


@pytest.mark.parametrize("name", PROGRAMS)
def test_only_the_real_deadlock_is_diagnosed(sandbox_job, name):
    add_program(sandbox_job, PREAMBLE + PROGRAMS[name] + DEADLOCK)
    job = sandbox_job.job
    sandbox_job.start(2, 1, "--failure-timeout", "5s", "--checkpoint-interval", "1s", "model.py")
    sandbox_job.advance_to_gate(0)
    sandbox_job.commit()
    job.wait_until(lambda: read_tail(job).newest_commit.cut_number > 12, "commits during the wait")
    sandbox_job.gates.release()
    assert job.launcher.wait() == 1
    assert job.launcher.stdout == "done\n" * 2
    assert "deadlock: no rank can continue" in job.launcher.stderr


ALARMS = {
    "alarm": "signal.alarm(10**6)",
    "POSIX timer": (
        "import ctypes; library, timer = ctypes.CDLL('librt.so.1'), ctypes.c_void_p(); "
        "library.timer_create(1, None, ctypes.byref(timer)); "
        "library.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 10**6, 0), None)"
    ),
}


@pytest.mark.parametrize("kind", ALARMS)
@pytest.mark.parametrize("is_restored", [False, True])
def test_wait_for_a_child_that_only_an_alarm_ends_is_no_deadlock(sandbox_job, is_restored, kind):
    source = f"""
if not (pid := os.fork()):
    {ALARMS[kind]}
    os.read(os.pipe()[0], 1)
threading.Thread(target=lambda: (os.waitpid(pid, 0), world.send(None, 0))).start()
pass_gate()
world.recv()
"""
    add_program(sandbox_job, PREAMBLE + source)
    job = sandbox_job.job
    sandbox_job.start(1, 1, "--failure-timeout", "3s", "--max-loss", "1h", "model.py")
    sandbox_job.advance_to_gate(0)
    if is_restored:
        sandbox_job.commit()
        sandbox_job.kill(0)
    sandbox_job.gates.release()
    with pytest.raises(subprocess.TimeoutExpired):  # A diagnosis takes 2 failure timeouts.
        job.launcher.process.wait(12)


LOCK_PROGRAM = """
import mpi4py
mpi4py.rc.thread_level = "funneled"
{preamble}
first, second = (os.open(name, os.O_RDWR | os.O_CREAT) for name in ("first", "second"))
if world.rank == 0:
    fcntl.flock(first, fcntl.LOCK_EX)
    threading.Thread(target=lambda: (pass_gate(), fcntl.flock(first, fcntl.LOCK_UN))).start()
    fcntl.flock(second, fcntl.LOCK_EX)
world.Barrier()
if world.rank == 1:
    fcntl.flock(first, fcntl.LOCK_EX)
world.Barrier()
print("done", flush=True)
if world.rank == 1:
    fcntl.flock(second, fcntl.LOCK_EX)
{final_wait}
"""


@pytest.mark.parametrize("final_wait", ["world.Barrier()", "fcntl.flock(first, fcntl.LOCK_EX)"])
def test_wait_for_a_lock_is_a_deadlock_only_if_no_thread_can_release_it(sandbox_job, final_wait):
    add_program(sandbox_job, LOCK_PROGRAM.format(preamble=PREAMBLE, final_wait=final_wait))
    job = sandbox_job.job
    sandbox_job.start(2, 1, "--failure-timeout", "3s", "--max-loss", "1h", "model.py")
    sandbox_job.advance_to_gate(0)
    with pytest.raises(subprocess.TimeoutExpired):
        job.launcher.process.wait(10)
    sandbox_job.gates.release()
    assert job.launcher.wait() == 1
    assert job.launcher.stdout == "done\n" * 2
    assert "deadlock: no rank can continue" in job.launcher.stderr
    assert f"rank 1: waiting for a lock on '{job.directory}/second'" in job.launcher.stderr


def test_cycle_of_open_file_locks_is_named_and_gets_no_error(sandbox_job):
    source = """
import struct
descriptor = os.open("data", os.O_RDWR | os.O_CREAT)
for start in (world.rank, 1 - world.rank):
    world.Barrier()
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqq", fcntl.F_WRLCK, 0, start, 1, 0))
"""
    add_program(sandbox_job, PREAMBLE + source)
    sandbox_job.start(2, 1, "--failure-timeout", "3s", "model.py")
    launcher = sandbox_job.job.launcher
    assert launcher.wait() == 1
    assert "rank 0: waiting for a lock on" in launcher.stderr


def test_unread_message_of_a_rank_that_waits_for_a_lock_is_no_stalled_link(sandbox_job):
    source = """
import time
descriptor = os.open("data", os.O_RDWR | os.O_CREAT)
if world.rank == 0:
    fcntl.flock(descriptor, fcntl.LOCK_EX)
world.Barrier()
if world.rank == 1:
    os.mkdir("left_mpi")
    fcntl.flock(descriptor, fcntl.LOCK_EX)
while not os.path.exists("left_mpi"):
    time.sleep(0.01)
world.Barrier()
"""
    add_program(sandbox_job, PREAMBLE + source)
    sandbox_job.start(2, 1, "--failure-timeout", "3s", "model.py")
    launcher = sandbox_job.job.launcher
    assert launcher.wait() == 1
    assert "deadlock: no rank can continue" in launcher.stderr
    assert "rank 1: waiting for a lock on" in launcher.stderr
