"""Each class of system calls has its effect, and a refusal names the call."""

import errno
import mmap
import struct
from itertools import product

import pytest

from tests.namespaces.harness import wait_until
from tideover.errors import RetryError
from tideover.sandbox import allowlist, seccomp
from tideover.support.libc import Call
from tideover.tracing.arch import AUDIT_ARCHITECTURE, Registers
from tideover.tracing.tracer import Refused

REFUSED_CALLS = {
    (Call.INOTIFY_INIT1, 0): "called inotify_init1 for an inotify instance",
    (Call.SIGNALFD4, -1, bytes(8), 8, 0): "called signalfd4 for a signalfd",
    (Call.MQ_OPEN, b"queue", 0o102, 0o600, 0): "called mq_open for a POSIX message queue",
    (Call.IO_SETUP, 1, 0): "called io_setup for an asynchronous I/O context",
    (Call.PTRACE, 0): "called ptrace for a ptrace attachment",
    (Call.PRCTL, 22, 1): "called prctl for a seccomp filter",
    (Call.FCNTL, 0, 1024, 0): "called fcntl for a lease",
    (Call.CLONE, 0x411): "called clone for a task that shares only some",
    (Call.CLONE, 0x800011): "called clone for a task that shares only some",
    (Call.UNSHARE, 0x400): "called unshare for a thread with its own descriptors",
    (
        Call.SEMOP,
        0,
        struct.pack("HhHHhH", 0, 1, 0, 0, 1, 0x1000),
        2,
    ): "called semop for a semaphore",
}
FAILING_CALLS = {
    (Call.CLONE3, 0, 0): errno.ENOSYS,
    (Call.IO_URING_SETUP, 1, 0): errno.ENOSYS,
    (Call.USERFAULTFD, 1): errno.ENOSYS,
    (Call.PKEY_ALLOC, 0, 0): errno.ENOSYS,
    (999,): errno.ENOSYS,
    (0x40000000 + Call.GETPID,): errno.ENOSYS,
    (Call.UNSHARE, 0x10000000): errno.EPERM,
    (Call.CHROOT, b"/"): errno.EPERM,
    (Call.PRCTL, 65, 1): errno.EINVAL,
    (Call.SOCKET, 40, 1, 0): errno.EAFNOSUPPORT,
}
FAST_CALLS = (
    "read write readv writev sendto recvfrom sendmsg recvmsg futex poll ppoll sched_yield"
    " munmap madvise brk close lseek pwrite64 clock_gettime epoll_wait nanosleep getpid"
)


def run_filter(program, number, arguments=(), architecture=AUDIT_ARCHITECTURE):
    """Interpret the classic BPF `program`."""
    data = struct.pack("IIQ6Q", number, architecture, 0, *arguments, *[0] * (6 - len(arguments)))
    instructions, index, value = list(struct.iter_unpack("HBBI", program)), 0, 0
    while True:
        code, if_true, if_false, operand = instructions[index]
        conditions = {0x15: value == operand, 0x35: value >= operand, 0x45: value & operand}
        index += 1
        if code == 0x06:
            return operand
        if code == 0x20:
            (value,) = struct.unpack_from("I", data, operand)
        elif code == 0x54:
            value &= operand
        else:
            index += operand if code == 0x05 else if_true if conditions[code] else if_false


def format_call(call):
    return f"call_kernel{(int(call[0]), *call[1:])}"


def test_refused_call_is_named_and_never_made(driver):
    driver.enter()
    expected = {}
    for call, text in REFUSED_CALLS.items():
        expected[driver.start_program("expressions", format_call(call))] = text
    wait_until(lambda: len(driver.call("get_events")) == len(expected))
    events = driver.call("get_events")
    assert {type(event) for event in events} == {Refused}
    assert {e.pid: e.description[: len(expected[e.pid])] for e in events} == expected
    assert driver.read_available() == b""
    with pytest.raises(RetryError):
        driver.call("freeze")


def test_absent_and_privileged_calls_fail(driver):
    driver.enter().start_expressions()
    assert {call: -driver.evaluate(format_call(call)) for call in FAILING_CALLS} == FAILING_CALLS
    assert driver.call("get_events") == []


@pytest.mark.parametrize("is_restored", [False, True])
def test_calls_of_the_fast_path_are_not_reported(is_restored):
    program = allowlist.create_filter(is_restored, 1)
    calls = [(Call[name.upper()], ()) for name in FAST_CALLS.split()]
    calls += product((Call.EPOLL_WAIT, Call.EPOLL_PWAIT), [(3, 0, 1, 999), (3, 0, 1, 2**64 - 1)])
    actions = {run_filter(program, *call) for call in calls if call[0] >= 0}
    actions.add(run_filter(program, Call.MMAP, (0, 4096, 3, mmap.MAP_ANONYMOUS)))
    if not is_restored:
        actions.add(run_filter(program, Call.OPENAT))
    assert actions == {seccomp.ALLOW}


def test_filter_finds_the_rule_of_each_number():
    rules = {number: seccomp.Rule(seccomp.FAIL + number % 7) for number in range(3, 500, 2)}
    program = seccomp.compile_filter(rules, seccomp.Rule(seccomp.ALLOW), seccomp.TRACE)
    for number in (*range(510), 0xFFFFFFFF):
        assert run_filter(program, number) == rules.get(number, (seccomp.ALLOW,))[0]
    assert run_filter(program, 3, architecture=0x40000003) == seccomp.TRACE


def test_32_bit_call_is_refused():
    action = run_filter(allowlist.create_filter(False, 1), Call.READ, architecture=0x40000003)
    description = allowlist.describe_refusal(
        0, Registers._make([0] * len(Registers._fields)), action - seccomp.TRACE
    )
    assert description.startswith("made a 32-bit system call")
