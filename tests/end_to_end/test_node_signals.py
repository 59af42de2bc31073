"""SIGTERM to every process of a node, as at a shutdown, does not change a program's result."""

import os
import signal
from types import SimpleNamespace

import pytest

from tests.harness.commands import list_process_tree, poll_until, require_precondition, send_signal
from tideover.rank import recent_children
from tideover.rank.shared_words import create_shared_words

WAIT_FOR_GATE = """
if step == 10:
    print("gated", file=sys.stderr)
    while os.path.exists("gate"):
        time.sleep(0.05)
"""
HANDLER_SETUP = """
import signal
numbers = []
signal.signal(signal.SIGTERM, handler := lambda number, _: numbers.append(number))
assert signal.getsignal(signal.SIGTERM) is signal.signal(signal.SIGTERM, handler) is handler
"""


def list_gated_processes(job, launcher):
    """Wait for the line `gated`. Return the agent of rank 0, followed by its descendants."""
    is_waiting = poll_until(lambda: "gated" in launcher.stderr)
    require_precondition(is_waiting, "the program waits")
    node = next(item for item in job.wait_for_step(5).nodes if 0 in item.ranks)
    return job.list_node_processes(node)


def assert_survives_node_signal(job, *options):
    """The program prints `gated` in step 10, and stays there while the file `gate` exists."""
    expected = job.run_reference()
    (gate_path := job.directory / "gate").touch()
    launcher = job.start_model(*options)
    send_signal(list_gated_processes(job, launcher), signal.SIGTERM)
    gate_path.unlink()
    job.assert_output(launcher, expected)


@pytest.mark.parametrize("function", ["os.system", "ctypes.CDLL(None).system"])
def test_child_that_ends_by_sigterm_to_its_node_is_started_again(job, function):
    command = "echo gated >&2; while [ -e gate ]; do sleep 0.1; done; echo 1 > %b/result"
    job.write_program(
        setup="import ctypes",
        step=f'if step == 10 and not comm.rank: {function}(b"{command}" % bytes(output_directory))',
        step_count=40,
    )
    assert_survives_node_signal(job)


def test_own_handler_does_not_get_the_signal_of_the_node(job):
    job.write_program(
        setup=HANDLER_SETUP + 'os.system("true")',
        step=WAIT_FOR_GATE + 'state["u"] += len(numbers)',
    )
    assert_survives_node_signal(job)
    assert job.read_summary()["rollback_count"] == 0


def test_step_that_ignores_the_signal_for_a_time_does_not_roll_back(job):
    job.write_program(
        setup="import signal",
        step=f"old = signal.signal(15, signal.SIG_IGN){WAIT_FOR_GATE}signal.signal(15, old)",
    )
    assert_survives_node_signal(job)
    assert job.read_summary()["rollback_count"] == 0


def test_own_handler_gets_the_signal_of_the_program(job):
    step = 'if step == 3: signal.raise_signal(signal.SIGTERM)\nstate["u"] += len(numbers)'
    job.write_program(setup=HANDLER_SETUP, step=step, step_count=10)
    expected = job.run_reference()
    job.assert_output(job.start_model(), expected)


def test_handler_of_event_loop_does_not_get_the_signal_of_the_node(job):
    job.write_program(
        setup="""
        import asyncio, signal
        loop, numbers = asyncio.new_event_loop(), []
        loop.add_signal_handler(signal.SIGTERM, numbers.append, 1)
        """,
        step=WAIT_FOR_GATE
        + 'loop.run_until_complete(asyncio.sleep(0.001))\nstate["u"] += len(numbers)',
        step_count=40,
    )
    assert_survives_node_signal(job)


def test_child_of_rank_with_native_handler_can_be_terminated(job):
    job.write_program(
        setup="import faulthandler, multiprocessing\nfaulthandler.register(15, chain=True)",
        end="""
        (child := multiprocessing.get_context("fork").Process(target=time.sleep, args=[30])).start()
        child.terminate()
        child.join()
        assert child.exitcode == -15
        """,
        step_count=4,
    )
    launcher = job.start_model("--spares", 0)
    assert launcher.wait() == 0, launcher.describe_result()


def test_native_handler_gets_the_signal_of_the_program(job):
    job.write_program(
        setup="import ctypes\nlibc = ctypes.CDLL(None)\nlibc.signal(15, libc.srand)",
        step='if step in (3, 5): libc["raise"](15); state["u"] += libc.rand()',
        step_count=10,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model(), expected)


def test_native_handler_does_not_get_the_signal_of_the_node(job):
    job.write_program(
        setup="""
        import ctypes, signal
        libc = ctypes.CDLL(None)
        libc.signal(signal.SIGTERM, libc.srand)
        """,
        step=WAIT_FOR_GATE + 'state["u"] += libc.rand()',
        step_count=40,
    )
    assert_survives_node_signal(job)


def test_forked_child_keeps_the_native_handler(job):
    job.write_program(
        setup="import ctypes\nlibc = ctypes.CDLL(None)\nlibc.signal(15, libc._exit)",
        end="""
        if not (pid := os.fork()):
            libc["raise"](15)
        assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 15
        """,
        step_count=4,
    )
    launcher = job.start_model("--spares", 0)
    assert launcher.wait() == 0, launcher.describe_result()


def test_native_handler_of_the_running_step_does_not_get_the_signal_of_the_node(job):
    job.write_program(
        setup="import ctypes\nlibc = ctypes.CDLL(None)",
        step="libc.signal(15, libc.srand)" + WAIT_FOR_GATE + 'state["u"] += libc.rand()',
        step_count=40,
    )
    assert_survives_node_signal(job)


@pytest.mark.parametrize("options", [(), ("--checkpoint-interval", "1ms")], ids=["auto", "1ms"])
def test_native_handler_that_the_step_removes_again_does_not_change_the_result(job, options):
    """After a checkpoint at step 10, a digest of the changed state is due before any capture."""
    if options:
        job.step_seconds = 0.2
    job.write_program(
        setup="import ctypes\nlibc = ctypes.CDLL(None)",
        step="libc.sigaction(15, None, action := ctypes.create_string_buffer(256))\n"
        f"libc.signal(15, libc.srand){WAIT_FOR_GATE}libc.sigaction(15, action, None)\n"
        'state["u"] += libc.rand()',
        step_count=40,
    )
    assert_survives_node_signal(job, *options)


def test_ranks_that_end_by_sigterm_to_their_nodes_do_not_fail_the_job(job):
    """Three nodes in turn get the signal in the same step. None of them coordinates."""
    command = "echo $PPID > pid_{comm.rank}; while [ -e gate ]; do sleep 0.1; done"
    job.write_program(step=f'if step == 10 and comm.rank: os.system(f"{command}")', step_count=20)
    expected = job.run_reference()
    (gate_path := job.directory / "gate").touch()
    first_agent = job.start_model_agent()
    require_precondition(job.wait_for_status(lambda item: item.nodes), "a coordinator")
    for _ in range(3):
        agent = job.start_model_agent()

        def has_child(agent=agent):
            pids = {path.read_text().strip() for path in job.directory.glob("pid_*")}
            return any(str(item.pid) in pids for item in list_process_tree(agent.process))

        assert poll_until(has_child), first_agent.describe_result()
        failure_count = first_agent.stderr.count("signal 15")
        send_signal(list_process_tree(agent.process), signal.SIGTERM)
        assert poll_until(lambda count=failure_count: first_agent.stderr.count("signal 15") > count)
        send_signal(list_process_tree(agent.process), signal.SIGKILL)
    gate_path.unlink()
    job.start_model_agent()
    job.assert_output(first_agent, expected)


def test_own_handler_does_not_run_in_a_replica(job):
    """Each replica sends itself the signal before it is isolated."""
    job.write_program(
        setup="""
        import signal
        signal.signal(15, lambda *_: (output_directory / "emergency").touch())
        rank_pid = os.getpid()

        def signal_replica():
            if fork_pids:  # The intermediate process has added its id.
                open("signalled", "w").close()
                os.kill(os.getpid(), 15)
                sum(1 for _ in range(10))  # The interpreter calls the handler in a loop.
            fork_pids.append(os.getpid())

        fork_pids = []
        os.register_at_fork(after_in_child=signal_replica)
        """,
        step_count=20,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model("--spares", 0), expected)
    require_precondition((job.directory / "signalled").exists(), "a replica exists")


def test_signal_during_the_fork_of_a_replica_does_not_roll_back(job):
    """The first rank that forks signals its parent and itself, while the intermediate exists."""
    job.write_program(
        setup="""
        def signal_node():
            if os.getpid() == rank_pid and not comm.rank and not os.path.exists("signalled"):
                os.mkdir("signalled")
                os.kill(os.getppid(), 15)
                os.kill(rank_pid, 15)

        rank_pid = os.getpid()
        os.register_at_fork(after_in_parent=signal_node)
        """,
        step_count=20,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model("--spares", 0), expected)
    require_precondition((job.directory / "signalled").exists(), "a replica exists")
    assert job.read_summary()["rollback_count"] == 0


def test_thread_in_sigwait_does_not_hang_the_job(job):
    job.write_program(
        setup="""
        import signal, threading
        signal.pthread_sigmask(signal.SIG_BLOCK, [15])
        threading.Thread(target=signal.sigwait, args=([15],), daemon=True).start()
        """,
        step=WAIT_FOR_GATE,
        step_count=40,
    )
    assert_survives_node_signal(job, "--notice", "600s")


@pytest.mark.xfail(reason="OPS-26: no process checks for the signal after the exit", strict=False)
def test_process_that_outlives_its_rank_is_started_again(job):
    """The process prints `gated` once its rank has been reaped."""
    script = (
        "exec > result; echo first; while [ -e /proc/$1 ]; do sleep 0.1; done; echo gated >&2; "
        "while [ -e $0 ]; do sleep 0.1; done; echo second"
    )
    job.write_program(
        setup="import subprocess",
        end=f"""
        command = ["sh", "-c", {script!r}, os.path.abspath("gate"), str(os.getpid())]
        if not comm.rank:
            subprocess.Popen(command, cwd=output_directory)
        """,
        step_count=20,
    )
    (gate_path := job.directory / "gate").touch()
    launcher = job.start_model()
    send_signal(list_gated_processes(job, launcher), signal.SIGTERM)
    gate_path.unlink()
    assert launcher.wait() == 0, launcher.describe_result()
    assert job.read_output()["result"] == b"first\nsecond\n"


GATED_COMMAND = (
    "echo gated >&2; while [ -e gate ]; do sleep 0.1; done; echo 1 > {output_directory}/a"
)


@pytest.mark.xfail(reason="OPS-27: only the handler of SIGTERM ends the rank", strict=False)
@pytest.mark.parametrize("ending", ["child.wait()", "assert not child.wait()"])
@pytest.mark.parametrize("phase", ["step", "end"])
def test_child_of_rank_that_ignores_the_signal_is_started_again(job, phase, ending):
    """The next capture, the exit or the program's error follows the child's end."""
    code = f"""
        if not comm.rank and {"step == 10" if phase == "step" else True}:
            command = f"read line; {GATED_COMMAND}"
            child = subprocess.Popen(command, shell=True, stdin=subprocess.PIPE)
            old = signal.signal(15, signal.SIG_IGN)
            child.stdin.close()
            {ending}
            signal.signal(15, old)
        """
    job.write_program(setup="import signal, subprocess", step_count=20, **{phase: code})
    assert_survives_node_signal(job)


def assert_daemon_survives_node_signal(job, start_daemon):
    """`start_daemon` leaves an orphan that answers each request on `remote`."""
    job.write_program(
        setup="import socket, subprocess\nconnection, remote = socket.socketpair()\n"
        f"{start_daemon}\nremote.close()",
        step=WAIT_FOR_GATE
        + """
    try:
        connection.send(b"\\n")
        (output_directory / f"reply_{comm.rank}").write_bytes(connection.recv(1))
    except ConnectionError:
        pass
""",
        step_count=20,
    )
    assert_survives_node_signal(job)


@pytest.mark.xfail(reason="OPS-27: an orphan does not count as a child", strict=False)
def test_background_process_from_setup_is_started_again(job):
    command = "exec 3<&0; (while read line <&3; do printf 1; done) &"
    start_daemon = f"subprocess.run({command!r}, shell=True, stdin=remote, stdout=remote)"
    assert_daemon_survives_node_signal(job, start_daemon)


@pytest.mark.xfail(reason="OPS-27: an orphan does not count as a child", strict=False)
def test_daemon_without_exec_is_started_again(job):
    start_daemon = """
if not (pid := os.fork()):
    if not os.fork():
        connection.close()
        try:
            while remote.recv(1):
                remote.send(b"1")
        finally:
            os._exit(0)
    os._exit(0)
os.waitpid(pid, 0)"""
    assert_daemon_survives_node_signal(job, start_daemon)


@pytest.mark.xfail(reason="OPS-27: the kernel does not count a child that it reaps", strict=False)
def test_child_of_rank_that_ignores_sigchld_is_started_again(job):
    job.write_program(
        setup="import signal\nsignal.signal(signal.SIGCHLD, signal.SIG_IGN)",
        step=f'if step == 10 and not comm.rank: os.system(f"{GATED_COMMAND}")',
        step_count=20,
    )
    assert_survives_node_signal(job)


def test_capture_after_a_notice_waits_for_the_signal_of_the_node(monkeypatch):
    """A handler that runs during the wait must still see the child."""
    waits, children = [], recent_children.RecentChildren()
    clock = SimpleNamespace(
        monotonic=lambda: 1.0,
        sleep=lambda seconds: waits.append((seconds, children.has_children())),
    )
    monkeypatch.setattr(recent_children, "time", clock)
    words, descriptor = create_shared_words(1)
    os.close(descriptor)
    children.start_rank(words)
    os.system("true")
    children.forget_children()
    assert not waits
    os.system("true")
    words.notice_time[0] = 10**9
    children.forget_children()
    assert waits == [(0.5, True)]


def test_rank_does_not_sleep_after_its_globals_are_deleted(job):
    """A daemon thread would run meanwhile, and fail with `NameError`."""
    job.write_program(
        setup="import threading, weakref",
        end="""
        def record_sleep(seconds, sleep=time.sleep):
            if threading.current_thread() is threading.main_thread():
                os.makedirs("slept", exist_ok=True)
            sleep(seconds)

        os.system("true")
        __reference = weakref.ref(sentinel := set(), lambda _: setattr(time, "sleep", record_sleep))
        """,
        step_count=4,
    )
    launcher = job.start_model("--spares", 0)
    assert launcher.wait() == 0, launcher.describe_result()
    assert not (job.directory / "slept").exists()


def test_rank_that_ignores_the_signal_with_its_children_does_not_roll_back(job):
    job.write_program(
        setup="import signal\nsignal.signal(15, signal.SIG_IGN)",
        step=WAIT_FOR_GATE + 'os.system("true")',
        step_count=60,
    )
    assert_survives_node_signal(job)
    assert job.read_summary()["rollback_count"] == 0


@pytest.mark.parametrize(
    ("handler", "start_helper"),
    [
        ("signal.SIG_IGN", "child = subprocess.Popen(['sleep', '60'])"),
        ("lambda *_: None", "os.system('sleep 60 &')"),
        pytest.param(
            "lambda *_: None",
            "child = subprocess.Popen(['sleep', '60'])",
            marks=pytest.mark.xfail(reason="OPS-31: the signal counts as a notice", strict=False),
        ),
    ],
    ids=["ignored", "orphan", "child"],
)
def test_program_that_signals_its_process_group_finishes(job, handler, start_helper):
    job.write_program(
        setup=f"import signal, subprocess\n{start_helper}",
        end=f"signal.signal(15, {handler})\ncomm.Barrier()\nos.killpg(0, 15)",
        step_count=4,
    )
    launcher = job.start_model()

    def has_killed_rank():
        return "killed by signal 15" in launcher.stderr

    assert poll_until(lambda: launcher.has_exited() or has_killed_rank())
    assert not has_killed_rank()
    assert launcher.wait() == 0, launcher.describe_result()


def test_rank_with_a_child_and_no_free_descriptor_reports_its_error(job):
    job.write_program(
        setup="import resource\nresource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))",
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


@pytest.mark.xfail(reason="OPS-28: a peer stores the digest of a changed state", strict=False)
def test_native_handler_that_changes_a_message_does_not_fail_the_job(job):
    job.step_seconds = 0.2
    job.write_program(
        setup="import ctypes\nlibc = ctypes.CDLL(None)",
        step="libc.sigaction(15, None, action := ctypes.create_string_buffer(256))\n"
        f"libc.signal(15, libc.srand){WAIT_FOR_GATE}libc.sigaction(15, action, None)\n"
        'state["u"] += comm.allreduce(libc.rand())',
        step_count=30,
    )
    assert_survives_node_signal(job, "--checkpoint-interval", "1ms")
