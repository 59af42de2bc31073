"""No stop by the tracer shortens a transfer, fails a wait, or starts a timeout again."""

import errno
import signal
import socket
import time

import pytest

from tests.namespaces.harness import wait_until
from tideover.errors import RetryError
from tideover.support.libc import Call

TRANSFER_NAMES = ("write", "writev", "send", "sendmsg", "sendfile", "recv", "recvmsg")
WAIT_NAMES = (
    *("epoll_wait", "nanosleep", "clock_nanosleep", "futex", "sigtimedwait", "semtimedop"),
    *("read", "pselect"),
    *(["poll"] if Call.POLL >= 0 else []),
)
LONG_TIMEOUT_SECONDS = 10_000


def send_ignored_signal(driver):
    driver.write_line(f"signal {int(signal.SIGWINCH)}")
    assert driver.read_value() == "done"


DISTURBANCES = {
    "freeze": lambda driver: driver.freeze_and_thaw(),
    "outside_signal": lambda driver: driver.send_outside_signal(signal.SIGTERM),
    "outside_continue": lambda driver: driver.send_outside_signal(signal.SIGCONT),
    "ignored_signal": send_ignored_signal,
    "restore": lambda driver: driver.restore(),
}


def read_cases(driver, count):
    return dict(driver.read_value() for _ in range(count))


def advance_transfers(driver):
    driver.write_line("step")
    assert driver.read_value() == "done"
    driver.wait_until_blocked(len(TRANSFER_NAMES) + 1)


@pytest.mark.parametrize("disturbance", DISTURBANCES)
def test_blocked_transfer_returns_its_whole_count(driver, disturbance):
    driver.start_program("blocking_transfers")
    for _ in range(3):
        advance_transfers(driver)
        DISTURBANCES[disturbance](driver)
    driver.write_line("finish")
    expected = dict.fromkeys((*TRANSFER_NAMES, "received"), True)
    assert read_cases(driver, len(expected)) == expected


def test_handled_signal_still_shortens_a_continued_transfer(driver):
    driver.start_program("blocking_transfers", "handler")
    advance_transfers(driver)
    driver.freeze_and_thaw()
    advance_transfers(driver)
    driver.write_line(f"signal {int(signal.SIGUSR1)}")
    values = [driver.read_value() for _ in range(len(TRANSFER_NAMES) + 1)]
    values.remove("done")
    assert dict(values) == dict.fromkeys(TRANSFER_NAMES, False)


@pytest.mark.parametrize("disturbance", ["freeze", "outside_signal"])
def test_long_copy_returns_its_whole_count(driver, disturbance):
    driver.start_program("long_copies")
    for _ in range(4):
        wait_until(lambda: (DISTURBANCES[disturbance](driver), driver.has_line())[1])
        assert driver.read_value() == "round"
    driver.write_line()
    while (short_names := driver.read_value()) == "round":
        pass
    assert short_names == []


@pytest.mark.parametrize("disturbance", ["freeze", "outside_signal"])
def test_timeout_ends_although_stops_keep_coming(driver, disturbance):
    driver.start_program("timed_waits", 900)
    values = []
    while len(values) <= len(WAIT_NAMES):
        wait_until(lambda: (DISTURBANCES[disturbance](driver), driver.has_line())[1])
        values.append(driver.read_value())
    values.remove("started")
    assert dict(values) == dict.fromkeys(WAIT_NAMES, "timeout")


def start_long_waits(driver, names):
    driver.start_program("timed_waits", LONG_TIMEOUT_SECONDS * 1000, *names)
    assert driver.read_value() == "started"
    driver.wait_until_blocked(len(names) + 1)


def test_restored_wait_keeps_its_deadline(driver):
    names = [name for name in WAIT_NAMES if name != "pselect"]  # The kernel updates its timeout.
    start_long_waits(driver, names)
    driver.freeze_and_thaw()
    driver.restore(elapsed_seconds=LONG_TIMEOUT_SECONDS // 2)
    driver.wait_until_blocked(len(names) + 1)
    assert not driver.has_line()
    driver.restore(elapsed_seconds=LONG_TIMEOUT_SECONDS // 2)
    assert read_cases(driver, len(names)) == dict.fromkeys(names, "timeout")


def test_deadline_of_an_observed_wait_counts_from_its_start(driver):
    names = ["epoll_wait", "sigtimedwait", "semtimedop"]
    start_long_waits(driver, names)
    latest_deadline_ns = time.monotonic_ns() + LONG_TIMEOUT_SECONDS * 10**9
    contexts = driver.freeze_and_thaw()
    waits = [threads[pid].wait for pid, threads in contexts.items()][1:]
    assert [wait.deadline_ns <= latest_deadline_ns for wait in waits] == [True] * len(names)


@pytest.mark.parametrize("disturbance", ["freeze", "restore"])
def test_handled_signal_still_interrupts_a_continued_wait(driver, disturbance):
    start_long_waits(driver, WAIT_NAMES)
    DISTURBANCES[disturbance](driver)
    driver.wait_until_blocked(len(WAIT_NAMES) + 1)
    driver.write_line(int(signal.SIGUSR1))
    assert read_cases(driver, len(WAIT_NAMES)) == dict.fromkeys(WAIT_NAMES, "result -4")


@pytest.mark.parametrize("call", ["Call.READ, os.pipe()[0], bytes(1), 1", "Call.PPOLL"])
def test_signal_that_arrives_during_a_freeze_interrupts_a_call(driver, call):
    """The kernel restarts these calls after a stop, but not after a handler."""
    pid = driver.start_expressions("signal.signal(signal.SIGUSR1, lambda *_: None)")
    driver.write_line(f"print_value('waiting') or call_kernel({call})")
    assert driver.read_value() == "waiting"
    driver.wait_until_blocked(1)
    driver.call("freeze")
    arguments = int(Call.TKILL), pid, int(signal.SIGUSR1)
    driver.call("evaluate", f"self._processes[{pid}].leader.run_system_call{arguments}")
    driver.call("thaw")
    assert driver.read_value() == -errno.EINTR


def test_capture_waits_for_a_connect_call_even_if_resets_are_permitted(driver):
    """A restore would make it fail with EISCONN. The listener's full queue keeps it blocked."""
    with socket.create_server(("127.0.0.1", 0), backlog=0) as server:
        address = server.getsockname()
        with socket.create_connection(address):
            driver.start_expressions("import socket")
            driver.write_line(f"bool(socket.create_connection({address}))")
            driver.wait_until_in_call(Call.CONNECT)
            driver.call("evaluate", "setattr(self._context, 'permits_connection_reset', True)")
            driver.call("freeze")
            with pytest.raises(RetryError, match="a TCP connection that is being opened"):
                driver.call("capture")
