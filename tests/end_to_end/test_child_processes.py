"""A rank discards the notice and Ctrl-C, but its child processes can be terminated."""

import os
import signal

from tests.end_to_end.harness import wait_until

TERMINATING_PROGRAM = """
import atexit, multiprocessing, os, signal, subprocess, time
import tideover

def signal_own_process():
    os.kill(os.getpid(), signal.SIGTERM)
    os.kill(os.getpid(), signal.SIGINT)

class SignalsAtFinalization:
    def __del__(self, kill=os.kill, pid=os.getpid()):
        kill(pid, 15)

def advance(state, step):
    signal_own_process()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        child = subprocess.Popen(["sleep", "600"])
        child.send_signal(signal_number)
        state["codes"].append(child.wait())
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(600,))
    child.start()
    child.terminate()
    child.join()
    state["codes"].append(child.exitcode)

tideover.finalized_last = SignalsAtFinalization()
atexit.register(signal_own_process)
state = {"codes": []}
tideover.init().run(advance, state, 2)
print(state["codes"])
"""
WAITING_PROGRAM = """
import subprocess
import tideover

def advance(state, step):
    if step == 1:
        script = "touch started; until [ -e released ]; do sleep 0.01; done"
        print("child exited with", subprocess.call(["sh", "-c", script]), flush=True)

tideover.init().run(advance, {}, 2)
"""


def test_children_are_terminated_and_the_rank_is_not(job):
    (job.directory / "model.py").write_text(TERMINATING_PROGRAM)
    agent = job.start_agent("--nodes", 1, "model.py")

    assert agent.wait() == 0
    assert agent.stdout == f"{[-15, -2, -15] * 2}\n"
    assert "signal" not in agent.stderr
    assert "Exception ignored in audit hook" not in agent.stderr


def test_ctrl_c_in_the_terminal_of_an_agent_does_not_reach_children(job):
    (job.directory / "model.py").write_text(WAITING_PROGRAM)
    agent = job.start_agent("--nodes", 1, "model.py")
    wait_until((job.directory / "started").exists, "the child process")

    os.killpg(agent.process.pid, signal.SIGINT)
    (job.directory / "released").touch()

    agent.wait()
    assert agent.stdout == "child exited with 0\n"
