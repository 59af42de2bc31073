"""Replacements for the C library's clocks, which reveal the output that depends on the time.

Each microsecond counts as one more second, so timestamps and durations differ at any precision.
"""

# mypy: disable-error-code="empty-body"

from tideover.native.functions import allocate_on_stack, callback, external, native
from tideover.native.libc import clock_gettime
from tideover.native.structures import Int32, Int64Array

_CLOCK_REALTIME = 0
_OFFSET_SECONDS = 400 * 86_400
_PERIOD_SECONDS = 1 << 30
_MAX_RESIDENT_INDEX = 4  # Of `ru_maxrss` in `struct rusage`.


@external
def getrusage(who: int, usage: Int64Array) -> Int32: ...


@native
def distort_seconds(seconds: int, microseconds: int) -> int:
    return seconds + _OFFSET_SECONDS + (seconds * 1_000_000 + microseconds) % _PERIOD_SECONDS


@callback
def replace_clock_gettime(clock: int, time: Int64Array) -> Int32:
    result = clock_gettime(clock, time)
    time[0] = distort_seconds(time[0], time[1] // 1000)
    return result


@callback
def replace_gettimeofday(time: Int64Array, zone: int) -> Int32:
    result = clock_gettime(_CLOCK_REALTIME, time)
    time[1] //= 1000
    time[0] = distort_seconds(time[0], time[1])
    return result


@callback
def replace_time(target: Int64Array) -> int:
    time = Int64Array(allocate_on_stack(16))
    clock_gettime(_CLOCK_REALTIME, time)
    seconds = distort_seconds(time[0], time[1] // 1000)
    if target:
        target[0] = seconds
    return seconds


@callback
def replace_getrusage(who: int, usage: Int64Array) -> Int32:
    result = getrusage(who, usage)
    usage[0] = distort_seconds(usage[0], usage[1])
    usage[_MAX_RESIDENT_INDEX] *= 10
    return result
