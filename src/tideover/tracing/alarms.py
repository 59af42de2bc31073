"""Whether the timers of alarm(2), ITIMER_REAL and timer_create(2) are armed. procfs omits that."""

import contextlib
import errno
import math
import re
import struct
import time

from tideover.support import procfs
from tideover.support.libc import Call, read_memory
from tideover.tracing.arch import Registers
from tideover.tracing.tracee import ExitHandler

ALARM_CALLS = (Call.ALARM, Call.SETITIMER)
_TIMER_VALUE = struct.Struct("4q")  # struct itimerval: the interval and the remaining time.
_MICROSECONDS_PER_SECOND = 10**6
_TIMER_ABSTIME = 1
_SIGNALLING_TIMER = re.compile(rb"ID: (\d+)\n.*\nnotify: (?!none).*\nClockID: (-?\d+)")
# A relative time on these clocks passes like `time.monotonic`.
_ELAPSED_CLOCKS = (time.CLOCK_REALTIME, time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME)


class Alarms:
    """No child inherits a timer. An exec deletes only the POSIX timers, and reuses no id."""

    def __init__(self) -> None:
        self._expiry_times: dict[int, float] = {}  # By pid.
        self._posix_expiry_times: dict[int, dict[int, float]] = {}  # By pid and timer id.

    def is_armed(self, pid: int) -> bool:
        """Return whether a timer of `pid` may send a signal. Raise `OSError` if it has ended."""
        now, expiry_times = time.monotonic(), self._posix_expiry_times.get(pid, {})
        text = procfs.read_file(f"/proc/{pid}/timers") if expiry_times else b""
        return self._expiry_times.get(pid, -math.inf) > now or any(
            expiry_times[int(identifier)] > now or int(clock) not in _ELAPSED_CLOCKS
            for identifier, clock in _SIGNALLING_TIMER.findall(text)
            if int(identifier) in expiry_times
        )

    def begin_posix_call(self, pid: int, tid: int, registers: Registers) -> ExitHandler | None:
        """Thread `tid` is at the entry of `timer_settime`, which may overwrite its input."""
        identifier, flags = map(registers.get_int_argument, (0, 1))
        try:
            value = read_memory(tid, registers.arguments[2], _TIMER_VALUE.size)
        except OSError:  # The call itself fails then.
            return None

        def record_result(registers: Registers) -> int:
            if registers.result in (0, -errno.EFAULT):  # The latter is about the old value.
                self.record_posix_value(pid, identifier, value, bool(flags & _TIMER_ABSTIME))
            return registers.result

        return record_result

    def record_posix_value(
        self, pid: int, identifier: int, value: bytes, is_absolute: bool = False
    ) -> None:
        """`value` is the timer's new `struct itimerspec`. An absolute time counts as armed."""
        fields, expiry_times = (
            _TIMER_VALUE.unpack(value),
            self._posix_expiry_times.setdefault(pid, {}),
        )
        if not any(fields[2:]):
            expiry_times.pop(identifier, None)
        elif is_absolute or any(fields[:2]):
            expiry_times[identifier] = math.inf
        else:
            expiry_times[identifier] = time.monotonic() + fields[2] + fields[3] / 1e9

    def record_call(self, pid: int, tid: int, registers: Registers) -> None:
        """Thread `tid` is at the entry of `alarm`, or of `setitimer` for ITIMER_REAL."""
        if registers.call_number == Call.ALARM:
            self.record_value(pid, _TIMER_VALUE.pack(0, 0, registers.arguments[0] & 0xFFFFFFFF, 0))
        elif address := registers.arguments[1]:
            with contextlib.suppress(OSError):  # The call itself fails then.
                self.record_value(pid, read_memory(tid, address, _TIMER_VALUE.size))
        else:
            self._expiry_times.pop(pid, None)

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
        self._posix_expiry_times.pop(pid, None)
