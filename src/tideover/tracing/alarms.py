"""The timers of alarm(2) and of ITIMER_REAL, which procfs does not show."""

import contextlib
import math
import struct
import time

from tideover.support.libc import Call, read_memory
from tideover.tracing.arch import Registers

ALARM_CALLS = (Call.ALARM, Call.SETITIMER)
_TIMER_VALUE = struct.Struct("4q")  # struct itimerval: the interval and the remaining time.
_MICROSECONDS_PER_SECOND = 10**6


class Alarms:
    """A timer outlasts an exec, and a child does not inherit it."""

    def __init__(self) -> None:
        self._expiry_times: dict[int, float] = {}  # By pid.

    def is_armed(self, pid: int) -> bool:
        """Return whether the timer of `pid` will send a signal."""
        return self._expiry_times.get(pid, -math.inf) > time.monotonic()

    def record_call(self, pid: int, tid: int, registers: Registers) -> None:
        """Thread `tid` is at the entry of `alarm`, or of `setitimer` for ITIMER_REAL."""
        if registers.call_number == Call.ALARM:
            self.record_value(pid, _TIMER_VALUE.pack(0, 0, registers.arguments[0] & 0xFFFFFFFF, 0))
        elif address := registers.arguments[1]:
            with contextlib.suppress(OSError):  # The call itself fails then.
                self.record_value(pid, read_memory(tid, address, _TIMER_VALUE.size))
        else:
            self.forget_process(pid)

    def record_value(self, pid: int, value: bytes) -> None:
        """`value` is the `struct itimerval` that the timer gets, unless it is invalid."""
        fields = _TIMER_VALUE.unpack(value)
        if min(fields) < 0 or max(fields[1::2]) >= _MICROSECONDS_PER_SECOND:
            return
        seconds = fields[2] + fields[3] / _MICROSECONDS_PER_SECOND
        is_periodic = seconds > 0 and any(fields[:2])
        self._expiry_times[pid] = math.inf if is_periodic else time.monotonic() + seconds

    def forget_process(self, pid: int) -> None:
        self._expiry_times.pop(pid, None)
