"""The rules that depend on a process's threads, on the caller's address and on the architecture."""

import errno
import fcntl
import socket

from tests.namespaces.harness import wait_until
from tests.namespaces.test_allowlist import run_filter
from tideover.sandbox import allowlist, seccomp
from tideover.sandbox.thread_filter import create_thread_filter
from tideover.support.address_space import RUNTIME_DESCRIPTION_MARK
from tideover.support.libc import Call


def test_program_cannot_mark_a_descriptor_as_the_runtimes(driver):
    """An image would omit the descriptor."""
    driver.enter().start_expressions("import fcntl")
    assert driver.evaluate(f"fcntl.fcntl(0, {fcntl.F_SETSIG}, 40)") == 0
    driver.write_line(f"fcntl.fcntl(0, {fcntl.F_SETSIG}, {RUNTIME_DESCRIPTION_MARK})")
    wait_until(lambda: driver.call("get_events") or driver.has_line())
    (event,) = driver.call("get_events")
    assert "F_SETSIG with signal 32" in event.description


def test_process_that_locks_its_future_mappings_is_captured(driver):
    """RANK-210: the runtime's mappings counted against the program's limit."""
    driver.enter().start_expressions("""
        hard_limit = resource.getrlimit(resource.RLIMIT_MEMLOCK)[1] % (1 << 64)
        resource.setrlimit(resource.RLIMIT_MEMLOCK, (min(hard_limit, 8 << 20),) * 2)
    """)
    for flags, expected in ((2, 0), (2 | 4, 0), (2 | 1 << 8, -errno.EINVAL)):  # 2 is MCL_FUTURE.
        assert driver.evaluate(f"call_kernel(Call.MLOCKALL, {flags})") == expected
    driver.restore()
    assert driver.evaluate("1 + 1") == 2


def test_relative_sleeps_are_reported_where_registers_do_not_show_an_interruption(monkeypatch):
    """KB-13: on AArch64 the deadline counted from the first stop, which could double a sleep."""
    monkeypatch.setattr(allowlist, "REPORTS_INTERRUPTIONS", False)
    program = allowlist.create_filter(True, 1)
    relative_calls = [
        (Call.NANOSLEEP, ()),
        (Call.CLOCK_NANOSLEEP, (1, 0)),
        (Call.FUTEX, (8, 128, 0, 8)),
    ]
    other_calls = [
        (Call.CLOCK_NANOSLEEP, (1, 1)),
        (Call.CLOCK_GETTIME, (1, 8)),
        (Call.FUTEX, (8, 128, 0, 0)),
        (Call.FUTEX, (8, 137, 0, 8)),
    ]
    assert {run_filter(program, *call) for call in relative_calls} == {seccomp.TRACE}
    assert {run_filter(program, *call) for call in other_calls} == {seccomp.ALLOW}


def test_thread_filter_does_not_report_the_calls_of_openmp_and_the_engine():
    program = create_thread_filter().encode(0)[len(seccomp.encode_header(b"", 0)) :]
    calls = [(call, ()) for call in (Call.FUTEX, Call.SCHED_YIELD, Call.PPOLL, Call.EPOLL_PWAIT)]
    calls += [(call, (3, 8, 8, socket.MSG_DONTWAIT)) for call in (Call.SENDTO, Call.RECVFROM)]
    calls += [(Call.SENDMSG, (3, 8, socket.MSG_DONTWAIT))]
    assert {run_filter(program, *call) for call in calls} == {seccomp.ALLOW}
