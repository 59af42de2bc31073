"""KB-34: only a POSIX timer that is armed, and that sends a signal, can end a deadlock."""

import ctypes
import os
import struct
import time

import pytest

from tideover.support.libc import Call, call_kernel
from tideover.tracing.alarms import Alarms

SIGEV_SIGNAL, SIGEV_NONE = 0, 1


@pytest.mark.parametrize(
    ("clock", "notification", "value", "is_absolute", "is_armed"),
    [
        (time.CLOCK_MONOTONIC, SIGEV_SIGNAL, (0, 0, 10**6, 0), False, True),
        (time.CLOCK_MONOTONIC, SIGEV_SIGNAL, (0, 0, 0, 1), False, False),
        (time.CLOCK_MONOTONIC, SIGEV_SIGNAL, (1, 0, 0, 1), False, True),
        (time.CLOCK_MONOTONIC, SIGEV_SIGNAL, (1, 0, 0, 0), False, False),
        (time.CLOCK_MONOTONIC, SIGEV_NONE, (0, 0, 10**6, 0), False, False),
        (time.CLOCK_REALTIME, SIGEV_SIGNAL, (0, 0, 0, 1), True, True),
        (time.CLOCK_PROCESS_CPUTIME_ID, SIGEV_SIGNAL, (0, 0, 0, 1), False, True),
    ],
    ids=["pending", "expired", "periodic", "disarmed", "silent", "absolute", "cpu"],
)
def test_posix_timer_is_armed_until_it_expires_or_is_deleted(
    clock, notification, value, is_absolute, is_armed
):
    alarms, pid, identifier = Alarms(), os.getpid(), ctypes.create_string_buffer(4)
    call_kernel(Call.TIMER_CREATE, clock, struct.pack("8xii48x", 14, notification), identifier)
    (number,) = struct.unpack("i", identifier)
    try:
        assert not alarms.is_armed(pid)
        alarms.record_posix_value(pid, number, struct.pack("4q", *value), is_absolute)
        assert alarms.is_armed(pid) == is_armed
    finally:
        call_kernel(Call.TIMER_DELETE, number)
    assert not alarms.is_armed(pid)
