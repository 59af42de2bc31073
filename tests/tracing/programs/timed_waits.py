"""Each child waits for the milliseconds in the first argument, and prints how its call ended."""

import ctypes
import errno
import select
import signal
import socket
import struct
import sys
import time

from calls import EPOLL_WAIT, Call, call_kernel, print_value, read_line, start_case

TIMEOUT_MS = int(sys.argv[1])
SECONDS, MILLISECONDS = divmod(TIMEOUT_MS, 1000)


def create_timespec():
    return (ctypes.c_long * 2)(SECONDS, MILLISECONDS * 10**6)


def wait_for_events():
    with select.epoll() as poller:
        return call_kernel(EPOLL_WAIT, poller.fileno(), (ctypes.c_char * 16)(), 1, TIMEOUT_MS)


def wait_for_semaphore():
    identifier = call_kernel(Call.SEMGET, 0, 1, 0o600)
    return call_kernel(
        Call.SEMTIMEDOP, identifier, struct.pack("Hhh", 0, -1, 0), 1, create_timespec()
    )


def wait_for_data():
    reader, _writer = socket.socketpair()
    timeout = struct.pack("qq", SECONDS, MILLISECONDS * 1000)
    reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, timeout)
    return call_kernel(Call.READ, reader.fileno(), (ctypes.c_char * 1)(), 1)


def measure_wait(function, expected_result):
    start = time.monotonic()
    result = function()
    if result != expected_result:
        return f"result {result}"
    # A socket's timeout is rounded to the kernel's ticks.
    return "timeout" if time.monotonic() - start >= TIMEOUT_MS / 1000 - 0.02 else "early"


SIGNAL_SET = struct.pack("Q", 1 << signal.SIGUSR2 - 1)
CASES = {
    "epoll_wait": (wait_for_events, 0),
    "poll": (lambda: call_kernel(Call.POLL, None, 0, TIMEOUT_MS), 0),
    "pselect": (lambda: call_kernel(Call.PSELECT6, 0, None, None, None, create_timespec()), 0),
    "nanosleep": (lambda: call_kernel(Call.NANOSLEEP, create_timespec()), 0),
    "clock_nanosleep": (
        lambda: call_kernel(Call.CLOCK_NANOSLEEP, 1, 0, create_timespec(), create_timespec()),
        0,
    ),
    "futex": (
        lambda: call_kernel(Call.FUTEX, (ctypes.c_int * 1)(), 128, 0, create_timespec()),
        -errno.ETIMEDOUT,
    ),
    "sigtimedwait": (
        lambda: call_kernel(Call.RT_SIGTIMEDWAIT, SIGNAL_SET, 0, create_timespec(), 8),
        -errno.EAGAIN,
    ),
    "semtimedop": (wait_for_semaphore, -errno.EAGAIN),
    "read": (wait_for_data, -errno.EAGAIN),
}
if Call.POLL < 0:
    del CASES["poll"]

signal.signal(signal.SIGUSR1, lambda *_: None)
pids = [
    start_case(name, lambda name=name: measure_wait(*CASES[name])) for name in sys.argv[2:] or CASES
]
print_value("started")
while command := read_line():
    for pid in pids:
        call_kernel(Call.KILL, pid, int(command))
