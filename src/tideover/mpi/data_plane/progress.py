"""Moves bytes, and lets a thread wait without the mutex.

A thread spins only while no other one is active in the engine. One sleeping thread watches the
epoll set, and the others wait for a condition. Whoever may have changed what they wait for, or
what the epoll set must watch, calls `notify_sleepers` before it releases the mutex.
"""

# mypy: disable-error-code="empty-body"

from select import POLLIN

from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.constants import (
    BLOCKED_REQUEST,
    CONNECTION_REPORT,
    FAILURE_REQUEST,
    LOST_LINK_REPORT,
)
from tideover.mpi.data_plane.control import (
    ask_supervisor,
    close_link,
    handle_notices,
    send_report,
    withdraw_blocked_report,
)
from tideover.mpi.data_plane.reductions import combine_blocks
from tideover.mpi.data_plane.replay import replay_records
from tideover.mpi.data_plane.requests import finish_orphans_lazily, release_acknowledgements
from tideover.mpi.data_plane.stalls import TICK_MILLISECONDS, request_retries, serve_stalls
from tideover.mpi.data_plane.state import Plane, Route, Waiter
from tideover.mpi.data_plane.window_targets import serve_windows
from tideover.native import heap, libc
from tideover.native.functions import allocate_on_stack, external, native
from tideover.native.structures import Int32Array, Structure, get_size
from tideover.support.call_numbers import Call as SystemCall
from tideover.transport.engine.rings import wake_peers
from tideover.transport.engine.state import CONNECTION_EVENT, ERROR_EVENT, LOST_LINK_EVENT
from tideover.transport.engine.waiting import (
    DRAIN_DELAY,
    SLEEP,
    SPIN,
    YIELD,
    begin_idle_period,
    choose_pause,
    finish_sleep,
    poll_links,
    prepare_sleep,
    record_yield,
    spin_on_rings,
)

# A call that does not wait moves at most this many slots, or socket reads, on each link.
_MAX_POLL_COUNT = 64
_POLL_ENTRIES_SIZE = 16
_WAITER_SIZE = get_size(Waiter)
_GETTID = int(SystemCall.GETTID)


class Wait(Structure):
    """One thread's wait.

    Attributes:
        idle_start_time: When it last moved a byte, or 0.
        is_draining: It reads every link, not only those with a posted receive.
        is_expected: It is never reported as blocked.
        waiter: Has the thread's id from its first sleep until `end_wait`.
    """

    idle_start_time: int
    is_draining: bool
    is_expected: bool
    waiter: Waiter


@external
def syscall(number: int) -> int: ...


@native
def get_thread_id() -> int:
    """The C library has `gettid` only from version 2.30 on."""
    return syscall(_GETTID)


@native
def _register_waiter(plane: Plane, wait: Wait) -> None:
    waiter = plane.first_waiter
    while waiter.tid:
        if not waiter.next:
            waiter.next = Waiter(heap.allocate_zeros(_WAITER_SIZE))
        waiter = waiter.next
    waiter.tid, wait.waiter = get_thread_id(), waiter


@native
def end_wait(wait: Wait) -> None:
    if wait.waiter:
        wait.waiter.tid = 0


@native
def serve_events(plane: Plane) -> bool:
    """Do what the transport has asked for. Return whether a request may have advanced."""
    engine = plane.engine
    has_advanced = bool(engine.combining)
    if has_advanced:
        combine_blocks(plane)
    wake_peers(engine)
    if plane.handled_notice_count < plane.notice_count:
        has_advanced |= handle_notices(plane)
    events, engine.events = engine.events, 0
    if events & ERROR_EVENT:
        ask_supervisor(plane, FAILURE_REQUEST, 0)
    link = engine.socket_links
    while link and events & (CONNECTION_EVENT | LOST_LINK_EVENT):
        if link.needs_connection and link.sends.first:
            link.needs_connection = False
            send_report(plane, CONNECTION_REPORT, link.peer.rank)
        elif link.is_lost and link.descriptor >= 0:
            close_link(engine, link)
            send_report(plane, LOST_LINK_REPORT, link.peer.rank)
        link = link.next
    return has_advanced


@native
def _finish_poll(plane: Plane, has_moved: bool) -> bool:
    has_moved |= serve_events(plane)
    if plane.replay:
        has_moved |= replay_records(plane)
    has_moved |= serve_windows(plane)
    if has_moved:
        withdraw_blocked_report(plane)
    if plane.handled_wake_count != plane.wake_count:
        plane.handled_wake_count, has_moved = plane.wake_count, True
    if has_moved:
        release_acknowledgements(plane.engine)
        finish_orphans_lazily(plane)
        notify_sleepers(plane)
    return has_moved


@native
def poll_once(plane: Plane, reads_all_links: bool) -> bool:
    """Return whether any request, or the limit, may have changed."""
    return _finish_poll(plane, poll_links(plane.engine, reads_all_links))


@native
def poll_briefly(plane: Plane, reads_all_links: bool) -> bool:
    for count in range(_MAX_POLL_COUNT):
        if not poll_once(plane, reads_all_links):
            return count > 0
    return True


@native
def notify_sleepers(plane: Plane) -> None:
    _interrupt_sleeper(plane)
    if plane.waiter_count:
        libc.pthread_cond_broadcast(plane.condition)


@native
def _interrupt_sleeper(plane: Plane) -> None:
    if plane.has_sleeper and not plane.is_interrupted:
        plane.is_interrupted = True
        libc.eventfd_write(plane.interrupt, 1)


@native
def advance_wait(plane: Plane, call: Call, route: Route, wait: Wait) -> None:
    """Return once something may have changed, or the rank is parked."""
    engine, policy = plane.engine, plane.engine.policy
    while True:
        has_moved = serve_stalls(plane, call, Route(0) if wait.is_expected else route)
        has_moved |= poll_links(engine, wait.is_draining)
        if _finish_poll(plane, has_moved) or plane.client.is_parked:
            break
        now = libc.get_nanoseconds()
        if not wait.idle_start_time:
            wait.idle_start_time = now
            begin_idle_period(policy, now)
        idle_time = now - wait.idle_start_time
        wait.is_draining |= idle_time >= DRAIN_DELAY
        active_count = plane.client.entered_count - plane.waiter_count - int(plane.has_sleeper)
        may_poll = idle_time < engine.poll_time and active_count <= 1
        pause = choose_pause(policy, now) if may_poll else SLEEP
        if pause == SLEEP and not wait.waiter:
            _register_waiter(plane, wait)
        if pause == SPIN and not plane.is_oversubscribed:
            spin_on_rings(engine)
        elif pause == SPIN or pause == YIELD:  # noqa: SIM109
            libc.sched_yield()
            record_yield(policy, now, libc.get_nanoseconds())
        elif plane.has_sleeper:
            _interrupt_sleeper(plane)
            plane.waiter_count += 1
            libc.pthread_cond_wait(plane.condition, plane.mutex)
            plane.waiter_count -= 1
            return
        else:
            is_reported = wait.is_expected or plane.is_blocked or engine.is_extending
            if idle_time >= engine.blocked_time and not is_reported:
                plane.is_blocked = is_reported = True
                request_retries(engine)
                ask_supervisor(plane, BLOCKED_REQUEST, call)
            milliseconds = -1 if is_reported else (engine.blocked_time - idle_time) // 1_000_000 + 1
            if _sleep(plane, TICK_MILLISECONDS if engine.waiting_count else milliseconds):
                wait.idle_start_time = 0
            return
    wait.idle_start_time = 0


@native
def _sleep(plane: Plane, milliseconds: int) -> bool:
    """The supervisor rings the doorbell after it parks the rank or changes the limit."""
    engine = plane.engine
    has_moved = prepare_sleep(engine)
    has_event = engine.events != 0 or plane.handled_wake_count != plane.wake_count
    if not (has_moved or has_event or engine.probes.first or plane.client.is_parked):
        entries = Int32Array(allocate_on_stack(_POLL_ENTRIES_SIZE))
        entries[0], entries[2] = engine.epoll_descriptor, plane.interrupt
        entries[1] = entries[3] = POLLIN
        plane.has_sleeper = True
        libc.pthread_mutex_unlock(plane.mutex)
        libc.poll(entries, 2, milliseconds)
        libc.pthread_mutex_lock(plane.mutex)
        if plane.is_interrupted:
            libc.eventfd_read(plane.interrupt, allocate_on_stack(8))
        plane.has_sleeper = plane.is_interrupted = False
    return _finish_poll(plane, finish_sleep(engine, has_moved))
