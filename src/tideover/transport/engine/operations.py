"""Creates, queues, completes and releases operations."""

from tideover.native.functions import copy_bytes, native
from tideover.native.heap import allocate, allocate_permanently, free
from tideover.native.structures import get_size
from tideover.transport.engine.state import (
    ERROR_EVENT,
    SEND,
    UNLIMITED_WINDOW,
    UNUSED,
    Collective,
    Engine,
    Header,
    Link,
    Operation,
    Operations,
    Peer,
    Queue,
)

_OPERATION_SIZE = get_size(Operation)
_PEER_SIZE = get_size(Peer)


@native
def append_operation(queue: Queue, operation: Operation) -> None:
    operation.next = Operation(0)
    if queue.first:
        queue.last.next = operation
    else:
        queue.first = operation
    queue.last = operation


@native
def pop_operation(queue: Queue) -> Operation:
    """Remove and return the first operation, or return 0."""
    operation = queue.first
    if operation:
        queue.first = operation.next
    return operation


@native
def remove_operation(queue: Queue, operation: Operation) -> bool:
    """Return whether `queue` had `operation`."""
    previous, current = Operation(0), queue.first
    while current and current != operation:
        previous, current = current, current.next
    if not current:
        return False
    if previous:
        previous.next = operation.next
    else:
        queue.first = operation.next
    if queue.last == operation:
        queue.last = previous
    return True


@native
def copy_header(target: Header, source: Header) -> None:
    """Copy every field but the stamp."""
    target.tag, target.context = source.tag, source.context
    target.size, target.call, target.call_size = source.size, source.call, source.call_size


@native
def create_operation(engine: Engine, kind: int, peer_rank: int, header: Header) -> Operation:
    operation = engine.unused_operation
    if operation:
        engine.unused_operation = operation.next
    else:
        operation = _add_operation(engine)
    engine.serial += 1
    operation.kind, operation.peer_rank = kind, peer_rank
    operation.is_complete = operation.owns_memory = operation.is_detached = False
    operation.address = operation.offset = operation.multicast_id = operation.position = 0
    operation.order = engine.serial
    operation.link, operation.partner = Link(0), Operation(0)
    operation.parent = operation.collective = Collective(0)
    copy_header(operation.header, header)
    return operation


@native
def _add_operation(engine: Engine) -> Operation:
    count = engine.operation_count
    if count & (count - 1) == 0:  # The table doubles at each power of two.
        table = Operations(allocate(16 * count + 8))
        copy_bytes(table, engine.operations, 8 * count)
        free(engine.operations)
        engine.operations = table
    operation = engine.operations[count] = Operation(allocate_permanently(_OPERATION_SIZE))
    engine.operation_count = count + 1
    return operation


@native
def release_operation(engine: Engine, operation: Operation) -> None:
    """`operation` is in no queue."""
    if operation.owns_memory:
        free(operation.address)
    operation.kind = UNUSED
    operation.next = engine.unused_operation
    engine.unused_operation = operation


@native
def complete_operation(engine: Engine, operation: Operation) -> None:
    """Mark a send or a receive that is in no queue as complete."""
    operation.is_complete = True
    collective = operation.parent
    if collective:
        append_operation(collective.finished, operation)
        collective.pending_count -= 1
        if collective.is_waiting and not collective.pending_count:
            collective.is_waiting = False
            collective.next_ready = engine.ready
            engine.ready = collective
    elif operation.kind == SEND:
        append_operation(engine.finished_sends, operation)


@native
def get_peer(engine: Engine, rank: int) -> Peer:
    peer = engine.peers[rank]
    if not peer:
        peer = engine.peers[rank] = Peer(allocate_permanently(_PEER_SIZE))
        peer.rank, peer.next = rank, engine.first_peer
        engine.first_peer = peer
        window = UNLIMITED_WINDOW if rank == engine.rank else engine.initial_window
        peer.flow.window = peer.flow.granted_window = window
    return peer


@native
def activate_peer(engine: Engine, peer: Peer) -> None:
    if not peer.is_active:
        peer.is_active, peer.next_active = True, engine.first_active_peer
        engine.first_active_peer = peer


@native
def report_error(
    engine: Engine, kind: int, source: int, message: Header, expected: Header, capacity: int
) -> None:
    """`capacity` becomes the size of the reported receive."""
    if not engine.events & ERROR_EVENT:
        engine.events |= ERROR_EVENT
        error = engine.error
        error.kind, error.source = kind, source
        copy_header(error.message, message)
        copy_header(error.expected, expected)
        error.expected.size = capacity
