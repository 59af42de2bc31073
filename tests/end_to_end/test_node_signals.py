"""SIGTERM to every process of a node, as at a shutdown, does not change a program's result."""

import os
import signal
import sys
from textwrap import dedent

import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import send_signal

# Each waits in step 10, and makes the result depend on any signal that it or its child gets.
WAIT = f"{sys.executable} -m gate 0"
DAEMON_STEP = """
wait(step)
try:
    connection.send(b"\\n")
    (output_directory / f"reply_{comm.rank}").write_bytes(connection.recv(1))
except ConnectionError:
    pass
"""
PROGRAMS = {
    "children": (
        "",
        f"""
        if step == 10:
            os.system(f"({WAIT}; echo 1 > {{output_directory}}/a{{comm.rank}}) &")
            libc.system(b"{WAIT} && echo 1 > %b/b%d" % (bytes(output_directory), comm.rank))
        """,
    ),
    "python_handler": (
        "signal.signal(15, lambda number, _: numbers.append(number))",
        "wait(step)",
    ),
    "event_loop": (
        "loop = asyncio.new_event_loop()\nloop.add_signal_handler(15, numbers.append, 1)",
        "wait(step)\nloop.run_until_complete(asyncio.sleep(0.001))",
    ),
    "native_handler_in_a_message (OPS-28)": (
        "",
        """
        libc.sigaction(15, None, action := ctypes.create_string_buffer(256))
        libc.signal(15, libc.srand)
        wait(step)
        libc.sigaction(15, action, None)
        state["u"] += comm.allreduce(libc.rand())
        """,
    ),
    "sigwait": (
        """
        signal.pthread_sigmask(signal.SIG_BLOCK, [15])
        threading.Thread(target=lambda: numbers.append(signal.sigwait([15])), daemon=True).start()
        """,
        "wait(step)",
    ),
    "child_of_rank_that_ignores_it (OPS-27)": (
        "",
        f"""
        if step == 10:
            command = f"read line; {WAIT} && echo 1 > {{output_directory}}/a{{comm.rank}}"
            child = subprocess.Popen(command, shell=True, stdin=subprocess.PIPE)
            old = signal.signal(15, signal.SIG_IGN)
            child.stdin.close()
            assert not child.wait()
            signal.signal(15, old)
        """,
    ),
    "child_of_rank_that_ignores_sigchld (OPS-27)": (
        "signal.signal(signal.SIGCHLD, signal.SIG_IGN)",
        f'if step == 10: os.system(f"{WAIT} && echo 1 > {{output_directory}}/a{{comm.rank}}")',
    ),
    "orphan_from_setup (OPS-27)": (
        """
        connection, remote = socket.socketpair()
        command = "exec 3<&0; (while read line <&3; do printf 1; done) &"
        subprocess.run(command, shell=True, stdin=remote, stdout=remote)
        remote.close()
        """,
        DAEMON_STEP,
    ),
    "daemon_without_exec (OPS-27)": (
        """
        connection, remote = socket.socketpair()
        if not (pid := os.fork()):
            if not os.fork():
                connection.close()
                while remote.recv(1):
                    remote.send(b"1")
            os._exit(0)
        os.waitpid(pid, 0)
        remote.close()
        """,
        DAEMON_STEP,
    ),
}
SETUP = """
import asyncio, ctypes, signal, socket, subprocess, threading
libc, numbers = ctypes.CDLL(None), []
wait = lambda step: step == 10 and gate.pass_gate()
"""


def signal_node(job, rank=0):
    """Signal the children before the agent, once the program waits. Return after the takeover."""
    job.wait_until(lambda: job.gates.arrivals, "the gate")
    status = job.wait_for_status(
        lambda item: item.state in gated.ACTIVE_STATES and len(item.nodes) == 3
    )
    node = gated.find_node(status, rank)
    send_signal(reversed(job.list_node_processes(node)[1:]), signal.SIGTERM)
    gated.reclaim(job, node)


@pytest.mark.parametrize("name", PROGRAMS)
def test_signal_to_all_processes_of_a_node_reaches_none_of_the_program(job, name):
    setup, step = map(dedent, PROGRAMS[name])
    job.write_program(SETUP + setup, step + '\nstate["u"] += len(numbers)', step_count=20)
    expected = job.run_reference()
    launcher = job.start_model(*gated.LONG_FAILURE_TIMEOUT)
    signal_node(job)
    job.assert_output(launcher, expected)
    assert job.read_summary()["rollback_count"] == 0


def test_process_that_outlives_its_rank_is_protected(job):
    """OPS-26. The process waits at the gate once its rank has been reaped."""
    script = f"exec > result; echo first; while [ -e /proc/$0 ]; do sleep 0.1; done; {WAIT}; echo 2"
    end = f'subprocess.Popen(["sh", "-c", {script!r}, str(os.getpid())], cwd=output_directory)'
    job.write_program(SETUP, end=f"if comm.rank == 0: {end}", step_count=20)
    launcher = job.start_model(*gated.LONG_FAILURE_TIMEOUT)
    signal_node(job)
    job.gates.release()
    assert launcher.wait() == 0, launcher.describe_result()
    assert job.read_output()["result"] == b"first\n2\n"


def test_signals_to_three_nodes_in_one_step_do_not_fail_the_job(job):
    """None of them coordinates, and each is killed right after its signal."""
    job.write_program(step=f'if step == 10 and comm.rank: os.system("{WAIT}")', step_count=20)
    expected = job.run_reference()
    first_agent = job.start_model_agent()
    job.wait_for_status(lambda item: item.nodes, "a coordinator")
    for _ in range(3):
        agent = job.start_model_agent()
        job.wait_until(
            lambda agent=agent: any(r.children() for r in gated.list_rank_processes(job, agent)),
            "the rank's child",
        )
        send_signal(agent.list_processes(), signal.SIGTERM)
        agent.kill()
    job.start_model_agent()
    job.assert_output(first_agent, expected)


@pytest.mark.parametrize(
    ("handler", "start_helper"),
    [
        ("signal.SIG_IGN", "child = subprocess.Popen(['sleep', '600'])"),
        ("lambda *_: None", "os.system('sleep 600 &')"),
        ("lambda *_: None", "child = subprocess.Popen(['sleep', '600'])"),
    ],
    ids=["ignored", "orphan", "child (OPS-31)"],
)
def test_program_that_signals_its_process_group_finishes(job, handler, start_helper):
    job.write_program(
        setup=f"import signal, subprocess\n{start_helper}",
        end=f"signal.signal(15, {handler})\ncomm.Barrier()\nos.killpg(0, 15)",
        step_count=4,
    )
    job.start_model("--spares", 0)
    assert job.finish()["rollback_count"] == 0


def test_worker_ends_with_its_killed_rank(job):
    """OPS-30."""
    step = """
    if step == 10 and not comm.rank and gate.is_first_visit(0):
        subprocess.Popen(["sleep", "600"])
        gate.pass_gate()
    """
    job.write_program("import subprocess", step, step_count=20)
    expected = job.run_reference()
    launcher = job.start_model("--spares", 0, "--checkpoint-interval", "5m")
    job.wait_until(lambda: job.gates.arrivals, "the worker")
    (rank,) = gated.list_rank_processes(job, gated.find_node(job.wait_for_step(5), 0))
    (worker,) = rank.children()
    rank.kill()
    job.assert_output(launcher, expected)
    assert not worker.is_running()


def test_rank_with_a_child_and_no_free_descriptor_reports_its_error(job):
    job.write_program(
        setup="""
        from resource import RLIMIT_NOFILE, getrlimit, setrlimit
        setrlimit(RLIMIT_NOFILE, (256, getrlimit(RLIMIT_NOFILE)[1]))
        """,
        step="""
        if step == 2 and not comm.rank:
            os.system("true")
            for _ in range(256):
                os.open(os.devnull, os.O_RDONLY)
        """,
        step_count=4,
    )
    launcher = job.start_model("--spares", 0)
    assert launcher.wait() == 1
    assert "rank 0 failed in step 2" in launcher.stderr


def test_children_can_be_terminated(job):
    step = """
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        child = subprocess.Popen(["sleep", "600"])
        child.send_signal(signal_number)
        print(child.wait())
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(600,))
    child.start()
    child.terminate()
    child.join()
    print(child.exitcode)
    """
    job.write_program("import multiprocessing, signal, subprocess", step, step_count=2)
    agent = job.start_model_agent("--nodes", 1)
    assert agent.wait() == 0
    assert agent.stdout.split() == ["-15", "-2", "-15"] * 2
    assert "signal" not in agent.stderr


def test_ctrl_c_in_the_terminal_of_an_agent_does_not_reach_children(job):
    job.write_program(step=f'if step == 1: print(os.system("{WAIT}"))', step_count=2)
    agent = job.start_model_agent("--nodes", 1)
    job.wait_until(lambda: job.gates.arrivals, "the child")
    os.killpg(agent.pid, signal.SIGINT)
    assert agent.wait() == 75
    job.gates.release()
    agent = job.start_model_agent("--nodes", 1, "--run-id", "second")
    assert agent.wait() == 0, agent.describe_result()
    assert agent.stdout == "0\n"
