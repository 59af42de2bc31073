"""The parts of a wait: it spins, yields the core, then sleeps. See journal/transport.md."""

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
)
from tideover.native.structures import Int64Array
from tideover.transport.engine.messaging import (
    drain_rings,
    poll_active_peers,
    send_acknowledgements,
)
from tideover.transport.engine.rings import (
    AWAITS_MESSAGES,
    AWAITS_SPACE,
    AWAKE,
    has_unread_slot,
    wake_peers,
)
from tideover.transport.engine.schedules import run_ready_collectives
from tideover.transport.engine.sockets import (
    CONTROL_KEY,
    DOORBELL_KEY,
    read_socket,
    watch_for_space,
)
from tideover.transport.engine.state import (
    CONTROL_EVENT,
    Engine,
    Link,
    PollingPolicy,
)

# All times are in nanoseconds.
# A wait that is idle for this long reads every link, so that only its window limits a sender.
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

_RING_SPIN_COUNT = 32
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
def spin_on_rings(engine: Engine) -> None:
    """Wait briefly for a slot that a posted receive awaits. A whole poll takes far longer."""
    for _ in range(_RING_SPIN_COUNT):
        peer = engine.first_active_peer
        while peer:
            link = peer.receive_link
            if not link or not link.ring or link.sends.first or has_unread_slot(link.ring):
                return
            peer = peer.next_active
        pause_processor()
        if engine.wildcard_receives.first or not engine.first_active_peer:
            return


@native
def poll_links(engine: Engine, reads_all_links: bool) -> bool:
    """Move the bytes that can move without blocking. Return whether any operation advanced."""
    has_moved = poll_active_peers(engine)
    if reads_all_links or engine.wildcard_receives.first:
        has_moved |= drain_rings(engine)
        if not has_moved and engine.socket_links:
            has_moved = _poll_descriptors(engine)
    has_moved |= bool(engine.ready)
    _finish_poll(engine)
    return has_moved


@native
def _finish_poll(engine: Engine) -> None:
    send_acknowledgements(engine)
    run_ready_collectives(engine)
    wake_peers(engine)


@native
def _poll_descriptors(engine: Engine) -> bool:
    events, has_moved = allocate_on_stack(_EVENTS_SIZE), False
    count = epoll_wait(engine.epoll_descriptor, events, _MAX_EVENT_COUNT, 0)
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
def prepare_sleep(engine: Engine) -> bool:
    """Let every later event make the epoll set readable. Return whether bytes moved."""
    engine.sleep_flag.value = AWAITS_SPACE if _watch_full_links(engine) else AWAITS_MESSAGES
    fence_memory()
    has_moved = poll_active_peers(engine)
    return drain_rings(engine) or has_moved


@native
def finish_sleep(engine: Engine, has_moved: bool) -> bool:
    """Read the epoll set, and undo `prepare_sleep`. Return whether bytes moved, or had."""
    has_moved |= _poll_descriptors(engine)
    engine.sleep_flag.value = AWAKE
    link = engine.socket_links
    while link:
        watch_for_space(engine, link, False)
        link = link.next
    has_moved |= drain_rings(engine)
    has_moved |= poll_links(engine, False)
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
