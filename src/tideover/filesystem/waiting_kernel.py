"""The file server's native wait, which avoids the wake-ups of halted CPUs in a burst of calls.

Such a wake-up takes several times as long as a request. So the server waits on the core of a
thread that makes many calls alone, and otherwise spins. See journal/native-file-calls.md.
"""

import select

from tideover.native import libc
from tideover.native.functions import allocate_on_stack, call_system, clear_bytes, native
from tideover.native.structures import Int16, Int32, Int64Array, Structure
from tideover.support.call_numbers import Call

MASK_BYTES = 1024
MAX_CPU_COUNT = 8 * MASK_BYTES
# A wait is short if it ends within a spin, and its event was not ready at once.
_READY_NS, _SPIN_NS = 3_000, 200_000
# A vain spin may delay a rank, which that many short waits must have made up for.
_MIN_SHORT_WAIT_COUNT = 12
# After a spin has delayed another thread, none starts for this multiple of that delay.
_BACKOFF_FACTOR, _MAX_BACKOFF_NS = 20, 10**9
_DELAYED_CALL_NS = 30_000  # A call that follows a spin this soon has probably waited for its end.
# The server follows a thread from the first of these counts of calls. An event lowers the count.
_MIN_STREAK_COUNT, _MAX_STREAK_COUNT, _EVENT_PENALTY_COUNT = 32, 64, 8
_MAX_STREAK_GAP_NS = 2_000_000
_GET_AFFINITY, _SET_AFFINITY = int(Call.SCHED_GETAFFINITY), int(Call.SCHED_SETAFFINITY)
_POLLIN = select.POLLIN


class Waiter(Structure):
    """It starts with the `struct pollfd` of the device, and that of the loop's other events.

    Attributes:
        spin_start_ns: No wait spins before this time.
        bound_tids: The thread that is bound to each of `cpu_count` CPUs, or 0.
        streak_count: The consecutive reads and writes of `streak_tid`.
        own_mask: While `is_following`, the server's own affinity.
    """

    device_descriptor: Int32
    device_events: Int16
    device_result: Int16
    epoll_descriptor: Int32
    epoll_events: Int16
    epoll_result: Int16
    short_wait_count: int
    spin_start_ns: int
    bound_tids: Int64Array
    cpu_count: int
    streak_tid: int
    streak_count: int
    is_following: int
    own_mask: int


@native
def wait_for_events(waiter: Waiter, timeout_ms: int) -> int:
    """Return the result of poll(2). Call `stop_following` before other code can start a thread."""
    waiter.device_events = waiter.epoll_events = _POLLIN
    if not timeout_ms:
        return libc.poll(waiter, 2, 0)
    if waiter.streak_count >= _MIN_STREAK_COUNT and not waiter.is_following:
        _follow_thread(waiter)
    start_ns, count, spin_end_ns = libc.get_nanoseconds(), 0, 0
    may_spin = waiter.short_wait_count >= _MIN_SHORT_WAIT_COUNT and start_ns >= waiter.spin_start_ns
    if may_spin and not waiter.is_following:
        count = _spin_for_events(waiter, start_ns)
        spin_end_ns = 0 if count else libc.get_nanoseconds()
    if not count:
        count = libc.poll(waiter, 2, timeout_ms)
    end_ns = libc.get_nanoseconds()
    if end_ns - spin_end_ns < _DELAYED_CALL_NS:
        waiter.spin_start_ns = max(waiter.spin_start_ns, end_ns + _BACKOFF_FACTOR * _SPIN_NS)
    if end_ns - start_ns >= _SPIN_NS:
        waiter.short_wait_count = max(0, waiter.short_wait_count - _MIN_SHORT_WAIT_COUNT)
    elif end_ns - start_ns > _READY_NS:
        waiter.short_wait_count = min(waiter.short_wait_count + 1, 3 * _MIN_SHORT_WAIT_COUNT)
    if end_ns - start_ns > _MAX_STREAK_GAP_NS:
        record_call(waiter, 0)
    elif waiter.epoll_result:
        waiter.streak_count = max(0, waiter.streak_count - _EVENT_PENALTY_COUNT)
    return count


@native
def _spin_for_events(waiter: Waiter, start_ns: int) -> int:
    count, now_ns = int(libc.poll(waiter, 2, 0)), start_ns
    while not count and now_ns < start_ns + _SPIN_NS:
        libc.sched_yield()
        last_ns, now_ns = now_ns, libc.get_nanoseconds()
        if now_ns - last_ns > _SPIN_NS:
            backoff_ns = min(_BACKOFF_FACTOR * (now_ns - last_ns), _MAX_BACKOFF_NS)
            waiter.spin_start_ns = now_ns + backoff_ns
        count = libc.poll(waiter, 2, 0)
    return count


@native
def record_call(waiter: Waiter, tid: int) -> None:
    """`tid` is 0 for a call that is no read or write."""
    if tid != waiter.streak_tid or not tid:
        waiter.streak_tid, waiter.streak_count = tid, 0
        stop_following(waiter)
    waiter.streak_count = min(waiter.streak_count + 1, _MAX_STREAK_COUNT)


@native
def _follow_thread(waiter: Waiter) -> None:
    cpu = 0
    while cpu < waiter.cpu_count and waiter.bound_tids[cpu] != waiter.streak_tid:
        cpu += 1
    if (
        cpu == waiter.cpu_count
        or call_system(_GET_AFFINITY, 0, MASK_BYTES, waiter.own_mask, 0, 0, 0) < 0
    ):
        waiter.streak_count = 0
        return
    mask = Int64Array(allocate_on_stack(MASK_BYTES))
    clear_bytes(mask, MASK_BYTES)
    mask[cpu // 64] = 1 << cpu % 64
    waiter.is_following = call_system(_SET_AFFINITY, 0, MASK_BYTES, mask, 0, 0, 0) == 0


@native
def stop_following(waiter: Waiter) -> None:
    if waiter.is_following:
        call_system(_SET_AFFINITY, 0, MASK_BYTES, waiter.own_mask, 0, 0, 0)
        waiter.is_following = 0
