"""KB-41: a process that the program has stopped by a signal is saved, and stays stopped."""

import os
import signal

import psutil
import pytest

from tests.namespaces.harness import wait_until

# A child with a second thread. It is in a process group of its own, so SIGTSTP stops it.
ECHO_CHILD = """
    source = '''
    import signal, sys, threading, time
    signal.signal(signal.SIGUSR1, lambda *_: print("handled", flush=True))
    threading.Thread(target=time.sleep, args=[1e6], daemon=True).start()
    print("ready", flush=True)
    for line in sys.stdin:
        print(line, end="", flush=True)
    '''
    import sys
    streams = {"stdin": -1, "stdout": -1, "text": True}
    child = subprocess.Popen([sys.executable, "-c", source], process_group=0, **streams)
    child.stdout.readline()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])

    def wait_for_stop(options):
        result = os.waitid(os.P_PID, child.pid, os.WSTOPPED | options)
        return result and result.si_status
"""


def wait_for_stopped_child(driver):
    wait_until(lambda: driver.list_ranks()[1].status() == psutil.STATUS_TRACING_STOP)


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGTSTP])
@pytest.mark.parametrize("is_reported", [False, True])
def test_stopped_child_keeps_its_wait_status_and_pending_signals(driver, number, is_reported):
    driver.start_expressions(ECHO_CHILD)
    driver.evaluate(f"os.kill(child.pid, {int(number)})")
    assert driver.evaluate(f"wait_for_stop({0 if is_reported else 'os.WNOWAIT'})") == number
    driver.evaluate("bool(signal.sigwait([signal.SIGCHLD]))")
    driver.evaluate("os.kill(child.pid, signal.SIGSTOP), os.kill(child.pid, signal.SIGUSR1)")
    driver.evaluate("child.stdin.write('line\\n'), child.stdin.flush()")

    for _ in range(2):
        driver.freeze_and_thaw()  # Unlike `restore`, this does not repeat a refused attempt.
        driver.restore()
        wait_for_stopped_child(driver)
    assert driver.evaluate("signal.SIGCHLD in signal.sigpending()") is False
    assert driver.evaluate("wait_for_stop(os.WNOHANG)") == (None if is_reported else number)
    assert driver.evaluate("__import__('select').select([child.stdout], [], [], 0)[0]") == []
    driver.evaluate("os.kill(child.pid, signal.SIGCONT)")
    assert driver.evaluate("child.communicate()[0]") == "handled\nline\n"
    assert driver.call("get_events") == []


@pytest.mark.parametrize("is_reported", [False, True])
def test_continued_child_keeps_its_wait_status_and_gets_no_signal(driver, is_reported):
    handler = 'signal.signal(signal.SIGCONT, lambda *_: os.write(1, b"continued" + bytes([10])))'
    driver.start_expressions(
        ECHO_CHILD.replace("threading, time", f"threading, time, os; {handler}")
    )
    driver.evaluate("os.kill(child.pid, signal.SIGSTOP), wait_for_stop(0)")
    driver.evaluate("bool(signal.sigwait([signal.SIGCHLD]))")
    # Unlike `kill`, this cannot run the handler in the second thread.
    driver.evaluate("__import__('ctypes').CDLL(None).tgkill(child.pid, child.pid, signal.SIGCONT)")
    driver.evaluate("bool(signal.sigwait([signal.SIGCHLD]))")
    # If the stop came just before the child's read, Python runs the handler only after that read.
    driver.evaluate("child.stdin.write('first\\n'), child.stdin.flush()")
    lines = driver.evaluate("sorted(child.stdout.readline() for _ in range(2))")
    assert lines == ["continued\n", "first\n"]
    wait_expression = "os.waitpid(child.pid, os.WCONTINUED | os.WUNTRACED | os.WNOHANG)[1]"
    if is_reported:
        assert os.WIFCONTINUED(driver.evaluate(wait_expression))

    for _ in range(2):
        driver.restore()
    assert driver.evaluate("signal.SIGCHLD in signal.sigpending()") is False
    assert os.WIFCONTINUED(driver.evaluate(wait_expression)) != is_reported
    assert driver.evaluate("child.communicate('line')[0]") == "line"
    assert driver.call("get_events") == []


def test_stopped_child_continues_after_a_capture_without_a_restore(driver):
    driver.start_expressions(ECHO_CHILD)
    driver.evaluate("os.kill(child.pid, signal.SIGSTOP), wait_for_stop(os.WNOWAIT)")
    for _ in range(2):
        driver.call("freeze")
        driver.call("capture")
        driver.call("thaw")
        wait_for_stopped_child(driver)
    assert driver.evaluate("wait_for_stop(os.WNOHANG)") == signal.SIGSTOP
    driver.evaluate("os.kill(child.pid, signal.SIGCONT)")
    assert driver.evaluate("child.communicate('line')[0]") == "line"


def test_child_that_is_stopped_and_continued_at_any_moment_survives_restores(driver):
    """The child spends most of its time in the vDSO, and counts in shared memory."""
    driver.start_expressions("""
        import mmap
        counter, errors, is_done = memoryview(mmap.mmap(-1, 8)).cast("q"), [], threading.Event()
        if not (pid := os.fork()):
            while True:
                counter[0] += min(time.monotonic() for _ in range(20)) > 0

        def stop_and_continue():
            while not is_done.is_set():
                os.kill(pid, signal.SIGSTOP)
                os.waitpid(pid, os.WUNTRACED)
                count = counter[0]
                time.sleep(0.001)
                if counter[0] != count:
                    errors.append(count)
                os.kill(pid, signal.SIGCONT)
                while counter[0] == count:
                    pass

        (thread := threading.Thread(target=stop_and_continue)).start()
    """)
    for _ in range(10):
        count = driver.evaluate("counter[0]")
        wait_until(lambda count=count: driver.evaluate("counter[0]") > count)
        driver.restore()
    assert driver.evaluate("is_done.set(), thread.join(), errors") == [None, None, []]
