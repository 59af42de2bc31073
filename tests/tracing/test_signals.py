"""A signal from outside never reaches the program, and each of its own does."""

import os
import signal
import time

import pytest

from tests.namespaces.harness import read_status, wait_until
from tideover.tracing.tracer import Killed

RECORD_SIGNALS = """
    numbers = []
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGUSR1, signal.SIGRTMIN):
        signal.signal(number, lambda number, _: numbers.append(number))
"""
BLOCK_SIGNAL = "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])"
TERMINATE_SELF = "os.kill(os.getpid(), signal.SIGTERM)"


def test_no_outside_signal_ends_or_stops_a_process(driver):
    """OPS-26, OPS-27 and EXEC-32: the node's signal ended a child, such as a compressor."""
    driver.start_expressions("child = subprocess.Popen('cat', stdin=-1, stdout=-1, text=True)")
    for number in sorted(signal.valid_signals() - {signal.SIGKILL}, reverse=True):
        driver.send_outside_signal(number)
        driver.wait_until_blocked(2)
    assert driver.evaluate("child.communicate('data')[0], child.returncode") == ["data", 0]


def test_signals_during_the_start_of_processes_are_dropped(driver):
    pid = driver.start_program("process_churn")
    for _ in range(3):
        wait_until(lambda: (driver.send_outside_signal(signal.SIGTERM), driver.has_line())[1])
        assert driver.read_value() == "round"
    driver.write_line()
    assert driver.wait_for_exit(pid) == 0


def test_handler_runs_only_for_the_programs_own_signal(driver):
    """OPS-28: a handler for the node's SIGTERM changed the program's output."""
    driver.start_expressions(RECORD_SIGNALS)
    for number in (signal.SIGTERM, signal.SIGINT, signal.SIGUSR1, signal.SIGRTMIN):
        driver.send_outside_signal(number)
    assert driver.evaluate("numbers") == []
    driver.evaluate("os.system(f'kill -TERM {os.getpid()}')")
    driver.evaluate("signal.raise_signal(signal.SIGUSR1)")
    driver.send_outside_signal(signal.SIGTERM)
    assert driver.evaluate("numbers") == [signal.SIGTERM, signal.SIGUSR1]


def test_blocked_outside_signal_is_neither_pending_nor_accepted(driver):
    pid = driver.start_expressions(BLOCK_SIGNAL)
    driver.send_outside_signal(signal.SIGTERM)
    assert driver.evaluate("list(signal.sigpending())") == []
    assert driver.evaluate("signal.sigtimedwait([signal.SIGTERM], 0)") is None
    driver.evaluate(TERMINATE_SELF)
    assert driver.evaluate("list(signal.sigpending())") == [signal.SIGTERM]
    assert driver.evaluate("signal.sigwaitinfo([signal.SIGTERM]).si_pid") == pid


def test_sigwait_goes_on_after_an_outside_signal(driver):
    pid = driver.start_expressions(BLOCK_SIGNAL)
    driver.write_line("signal.sigwaitinfo([signal.SIGTERM]).si_pid")
    driver.wait_until_blocked(1)
    driver.send_outside_signal(signal.SIGTERM)
    (process,) = driver.list_ranks()
    wait_until(lambda: int(read_status(process.pid)["ShdPnd"], 16) == 0)
    sender_pid = driver.start("sh", "-c", f"kill -TERM {pid}")
    assert driver.read_value() == sender_pid


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("has_own_signal", [False, True])
def test_own_signal_that_merges_into_an_outside_one_is_delivered_once(
    driver, has_own_signal, is_restored
):
    driver.start_expressions(f"{RECORD_SIGNALS}\n    {BLOCK_SIGNAL}")
    driver.send_outside_signal(signal.SIGTERM)
    if has_own_signal:
        driver.evaluate(TERMINATE_SELF)
    if is_restored:
        driver.restore()
    driver.evaluate("list(signal.pthread_sigmask(signal.SIG_SETMASK, []))")
    driver.send_outside_signal(signal.SIGTERM)
    assert driver.evaluate("numbers") == [signal.SIGTERM] * has_own_signal


def test_signal_to_the_own_process_group_reaches_only_that_rank(driver):
    """OPS-31: it reached the agent, which took it for a notice."""
    driver.start_expressions()
    assert driver.wait_for_exit(driver.start("sh", "-c", "kill -TERM 0")) == -signal.SIGTERM
    assert driver.evaluate("os.kill(1, signal.SIGTERM), os.kill(1, signal.SIGKILL)") == [None] * 2
    assert len(driver.call("get_events")) == 1


def test_program_stops_and_continues_its_child(driver):
    driver.start_expressions("child = subprocess.Popen('cat', stdin=-1, stdout=-1, text=True)")
    driver.evaluate("child.send_signal(signal.SIGSTOP)")
    assert driver.evaluate("os.WSTOPSIG(os.waitpid(child.pid, os.WUNTRACED)[1])") == signal.SIGSTOP
    driver.evaluate("child.send_signal(signal.SIGCONT)")
    assert driver.evaluate("child.communicate('data')[0]") == "data"
    assert driver.call("get_events") == []


def test_outside_sigkill_is_reported(driver):
    pid = driver.start_expressions()
    driver.call("freeze")
    driver.send_outside_signal(signal.SIGKILL)
    driver.call("thaw")
    assert driver.wait_for_exit(pid) == -signal.SIGKILL


def test_outside_sigkill_of_a_child_is_reported(driver):
    """The program would go on without the child, and a checkpoint would keep that."""
    driver.start_expressions("child = subprocess.Popen(['sleep', 'infinity'])")
    pid = driver.evaluate("child.pid")
    driver.list_ranks()[1].kill()
    assert driver.evaluate("child.wait()") == -signal.SIGKILL
    assert driver.call("get_events") == [Killed(pid)]


def test_programs_own_sigkill_is_not_reported(driver):
    driver.start_expressions("""
        def start(script):
            return subprocess.Popen(["sh", "-c", script], start_new_session=True, stdout=-1)

        def run_killed(kill):
            kill((child := start("exec sleep infinity")).pid)
            return child.wait()

        parent = start("setpriv --pdeathsig KILL sh -c 'echo; exec sleep infinity' & wait")
        parent.stdout.readline()
    """)
    driver.restore()
    for kill in (
        "os.kill(pid, 9)",
        "os.killpg(pid, 9)",
        "call_kernel(Call.TKILL, pid, 9)",
        "call_kernel(Call.TGKILL, pid, pid, 9)",
        "call_kernel(Call.PIDFD_SEND_SIGNAL, call_kernel(Call.PIDFD_OPEN, pid), 9)",
    ):
        assert driver.evaluate(f"run_killed(lambda pid: {kill})") == -signal.SIGKILL
    script = (
        "for i in 1 2 3; do (for j in 1 2 3 4 5; do sleep 9 & done) & done; sleep 0; kill -KILL 0"
    )
    assert driver.evaluate(f"start({script!r}).wait()") == -signal.SIGKILL
    driver.evaluate("parent.terminate(), parent.wait()")
    wait_until(lambda: len(driver.list_ranks()) == 1)
    assert driver.call("get_events") == []


def test_outside_sigcont_of_a_child_that_the_program_has_stopped_is_reported(driver):
    """The kernel has continued the child before the tracer sees the signal."""
    driver.start_expressions("child = subprocess.Popen(['sleep', 'infinity'])")
    driver.evaluate("child.send_signal(signal.SIGSTOP), os.waitpid(child.pid, os.WUNTRACED)")
    driver.send_outside_signal(signal.SIGCONT)
    driver.wait_until_blocked(2)
    (event,) = driver.call("get_events")
    assert (type(event), event.pid) == (Killed, driver.evaluate("child.pid"))


def test_burst_of_outside_signals_interrupts_no_thread(driver):
    """A thread that left a stop took the signal that had woken another one."""
    driver.start_expressions("""
        wrong_results, events, data = [], ctypes.create_string_buffer(16), bytes(1 << 17)

        def repeat_call(expected, *arguments):
            while True:
                if (result := call_kernel(*arguments)) != expected:
                    wrong_results.append(result)

        def drain_pipe():
            while os.read(reader, 1 << 16):
                time.sleep(0.001)

        reader, writer = os.pipe()
        calls = [(0, EPOLL_WAIT, call_kernel(Call.EPOLL_CREATE1, 0), events, 1, 3)] * 3
        for call in (*calls, (len(data), Call.WRITE, writer, data, len(data))):
            threading.Thread(target=repeat_call, args=call).start()
        threading.Thread(target=drain_pipe).start()
    """)
    (process,) = driver.list_ranks()
    for index in range(4000):
        os.kill(process.pid, signal.SIGTERM)
        sum(range(index % 50 * 200))  # The second signal falls on each part of the first's stop.
        os.kill(process.pid, signal.SIGUSR1)
        time.sleep(0.0003)
    assert driver.evaluate("wrong_results") == []
