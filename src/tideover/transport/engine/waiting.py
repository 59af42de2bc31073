"""Waits for operations: spins, then yields the core, then sleeps. See journal/transport.md."""

from errno import EINTR

from tideover.native.functions import (
    allocate_on_stack,
    fence_memory,
    native,
    pause_processor,
)
from tideover.native.libc import (
    EPOLL_DATA_OFFSET,
    EPOLL_EVENT_SIZE,
    epoll_wait,
    eventfd_read,
    get_errno,
    get_nanoseconds,
    sched_yield,
)
from tideover.native.structures import Int64Array
from tideover.transport.engine.messaging import (
    drain_rings,
    poll_active_peers,
    send_acknowledgements,
)
from tideover.transport.engine.rings import AWAITS_MESSAGES, AWAITS_SPACE, AWAKE, wake_peers
from tideover.transport.engine.schedules import run_ready_collectives
from tideover.transport.engine.sockets import (
    CONTROL_KEY,
    DOORBELL_KEY,
    read_socket,
    watch_for_space,
)
from tideover.transport.engine.state import (
    BLOCKED_EVENT,
    CONTROL_EVENT,
    SIGNAL_EVENT,
    Engine,
    Link,
    Operation,
    PollingPolicy,
)

# All times are in nanoseconds.
# A wait that is idle for this long reads every link. So a send never waits for its receive.
DRAIN_DELAY = 50_000
# A wait starts without yields: each one could give a whole time slice to another process.
SPIN_TIME = 100_000
# A spin without a result may have delayed a peer on this core, so the next waits do not spin.
MAX_SKIPPED_SPIN_COUNT = 64
# A yield that lasts longer gave the core to a busy thread.
CONTENDED_YIELD_TIME = 500_000
# After this many such yields, with few others between them, the rank sleeps instead of yielding
# for a multiple of their duration. A single one is usually an agent's short task.
CONTENDED_YIELD_LIMIT = 3
_UNCONTENDED_YIELD_LIMIT = 64
_SUSPENSION_FACTOR = 16
MAX_SUSPENSION_TIME = 250_000_000
SPIN, YIELD, SLEEP = range(3)

_MAX_EVENT_COUNT = 32
_EVENTS_SIZE = _MAX_EVENT_COUNT * EPOLL_EVENT_SIZE


@native
def begin_idle_period(policy: PollingPolicy, now: int) -> None:
    if policy.spin_end_time:
        policy.spin_backoff //= 2
    if policy.remaining_skip_count:
        policy.remaining_skip_count -= 1
    else:
        policy.spin_end_time = now + SPIN_TIME


@native
def choose_pause(policy: PollingPolicy, now: int) -> int:
    if now < policy.spin_end_time:
        return SPIN
    if policy.spin_end_time:
        policy.spin_end_time = 0
        policy.remaining_skip_count = policy.spin_backoff
        policy.spin_backoff = min(2 * policy.spin_backoff + 1, MAX_SKIPPED_SPIN_COUNT)
    return SLEEP if now < policy.resume_time else YIELD


@native
def record_yield(policy: PollingPolicy, start_time: int, end_time: int) -> None:
    if end_time - start_time <= CONTENDED_YIELD_TIME:
        policy.uncontended_count += 1
        return
    if policy.uncontended_count > _UNCONTENDED_YIELD_LIMIT:
        policy.contended_count = policy.contended_time = 0
    policy.uncontended_count = 0
    policy.contended_count += 1
    policy.contended_time += end_time - start_time
    if policy.contended_count >= CONTENDED_YIELD_LIMIT:
        suspension = min(_SUSPENSION_FACTOR * policy.contended_time, MAX_SUSPENSION_TIME)
        policy.resume_time, policy.contended_time = end_time + suspension, 0


@native
def poll_links(engine: Engine, reads_all_links: bool) -> bool:
    """Move the bytes that can move without blocking. Return whether any operation advanced."""
    has_moved = poll_active_peers(engine)
    if reads_all_links or engine.wildcard_receives.first:
        has_moved |= drain_rings(engine)
        if not has_moved:
            has_moved = _poll_descriptors(engine, 0)
    has_moved |= bool(engine.ready)
    _finish_poll(engine)
    return has_moved


@native
def advance_collectives(engine: Engine) -> None:
    """Move what a nonblocking collective can move at its start."""
    while poll_links(engine, False):
        pass


@native
def _finish_poll(engine: Engine) -> None:
    send_acknowledgements(engine)
    run_ready_collectives(engine)
    wake_peers(engine)


@native
def _poll_descriptors(engine: Engine, milliseconds: int) -> bool:
    events, has_moved = allocate_on_stack(_EVENTS_SIZE), False
    count = epoll_wait(engine.epoll_descriptor, events, _MAX_EVENT_COUNT, milliseconds)
    if count < 0 and get_errno() == EINTR:
        engine.events |= SIGNAL_EVENT
    for index in range(count):
        key = Int64Array(events + index * EPOLL_EVENT_SIZE + EPOLL_DATA_OFFSET)[0]
        if key == CONTROL_KEY:
            engine.events |= CONTROL_EVENT
        elif key == DOORBELL_KEY:
            eventfd_read(engine.doorbell, allocate_on_stack(8))
        else:
            has_moved |= read_socket(engine, Link(key))
    return has_moved


@native
def sleep_until_event(engine: Engine, milliseconds: int) -> bool:
    """Wait for one event of any kind, and return whether bytes moved. -1 is no timeout."""
    has_moved = prepare_sleep(engine)
    return finish_sleep(engine, 0 if has_moved or engine.events else milliseconds, has_moved)


@native
def prepare_sleep(engine: Engine) -> bool:
    """Let every later event make the epoll set readable. Return whether bytes moved."""
    engine.sleep_flag.value = AWAITS_SPACE if _watch_full_links(engine) else AWAITS_MESSAGES
    fence_memory()
    has_moved = poll_active_peers(engine)
    return drain_rings(engine) or has_moved


@native
def finish_sleep(engine: Engine, milliseconds: int, has_moved: bool) -> bool:
    """Wait for the epoll set, and undo `prepare_sleep`. Return whether bytes moved, or had."""
    has_moved |= _poll_descriptors(engine, milliseconds)
    engine.sleep_flag.value = AWAKE
    link = engine.socket_links
    while link:
        watch_for_space(engine, link, False)
        link = link.next
    has_moved |= drain_rings(engine)
    has_moved |= poll_links(engine, False)
    if has_moved:
        engine.idle_start_time = 0
    return has_moved


@native
def _watch_full_links(engine: Engine) -> bool:
    """Let each socket with queued sends end a sleep. Return whether a ring has queued sends."""
    has_full_ring, peer = False, engine.first_active_peer
    while peer:
        link = peer.send_link
        if link and link.sends.first:
            has_full_ring |= bool(link.ring)
            watch_for_space(engine, link, True)
        peer = peer.next_active
    return has_full_ring


@native
def begin_wait(engine: Engine) -> None:
    engine.idle_start_time, engine.is_draining = 0, False


@native
def continue_wait(engine: Engine, operation: Operation, may_block: bool) -> bool:
    """Return True once `operation` is complete, or once bytes have moved if it is 0.

    Return False if there is an event. Without `may_block`, also return False instead of giving up
    the core, and after a short time.
    """
    end_time, policy = 0, engine.policy
    while not engine.events:
        has_moved = poll_links(engine, engine.is_draining)
        if operation.is_complete if operation else has_moved:
            return True
        now = get_nanoseconds()
        if not end_time:
            end_time = now + SPIN_TIME
        if not may_block and now > end_time:
            break
        if has_moved:
            engine.idle_start_time = 0
            continue
        if not engine.idle_start_time:
            engine.idle_start_time = now
            begin_idle_period(policy, now)
        idle_time = now - engine.idle_start_time
        engine.is_draining |= idle_time >= DRAIN_DELAY
        pause = choose_pause(policy, now) if idle_time < engine.poll_time else SLEEP
        if pause == SPIN:
            pause_processor()
        elif not may_block:
            break
        elif pause == YIELD:
            sched_yield()
            record_yield(policy, now, get_nanoseconds())
        elif idle_time >= engine.blocked_time:
            engine.events |= BLOCKED_EVENT
        else:
            has_moved = sleep_until_event(
                engine, (engine.blocked_time - idle_time) // 1_000_000 + 1
            )
            if operation.is_complete if operation else has_moved:
                return True
    return False
