"""The engine as interpreted code calls it: buffers, references, the GIL and exceptions.

An operation holds a reference to its buffers until it is released. So an exception may abandon a
wait, and the program may drop a request. A function that returns False or 0 has set an exception.
"""

from tideover.native.cpython import (
    PY_BUFFER_SIZE,
    ObjectHeader,
    Py_DecRef,
    PyBuffer,
    PyBuffer_Release,
    PyBytes_AsString,
    PyBytes_FromStringAndSize,
    PyEval_RestoreThread,
    PyEval_SaveThread,
    PyList_GetItem,
    PyLong_AsLongLong,
    PyLong_FromLongLong,
    PyObject_GetBuffer,
    PyObject_Vectorcall,
    PyThread_get_thread_ident,
    PyTuple_GetItem,
    PyTuple_New,
    PyTuple_SetItem,
    create_reference,
)
from tideover.native.functions import allocate_on_stack, exported, fence_memory, native
from tideover.native.libc import free
from tideover.native.methods import get_none, is_none
from tideover.native.structures import Int64Array, ObjectArray, PyObject
from tideover.transport.engine.matching import cancel_receive
from tideover.transport.engine.messaging import (
    disconnect_link,
    flush_sends,
    start_receive,
    start_send,
)
from tideover.transport.engine.operations import find_operation, pop_operation, release_operation
from tideover.transport.engine.packing import RunTable, copy_runs
from tideover.transport.engine.rings import CELL_COUNT
from tideover.transport.engine.schedules import (
    begin_call,
    create_collective,
    finish_combination,
    get_operand,
    release_collective,
    run_collective,
    set_block,
    set_buffers,
)
from tideover.transport.engine.sockets import unwatch_descriptor
from tideover.transport.engine.state import (
    ANY_SIZE,
    BLOCKED_EVENT,
    COLLECTIVE,
    COMBINATION_EVENT,
    HEADER_SIZE,
    RECEIVE,
    SEND,
    UNUSED,
    Collective,
    Communicator,
    Engine,
    Header,
    Link,
    Operation,
    Peer,
    Plan,
    Ring,
)
from tideover.transport.engine.waiting import (
    advance_collectives,
    begin_wait,
    continue_wait,
    poll_links,
    sleep_until_event,
)
from tideover.transport.messages import BETWEEN_STEPS

# The handle with which `Engine.serve_events` is told of a call from another thread.
FOREIGN_THREAD = -1


@native
def _call_endpoint(engine: Engine, handle: int) -> bool:
    arguments = ObjectArray(allocate_on_stack(8))
    arguments[0] = PyLong_FromLongLong(handle)
    result = PyObject_Vectorcall(engine.serve_events, arguments, 1, 0)
    Py_DecRef(arguments[0])
    Py_DecRef(result)
    return bool(result)


@native
def is_owning_thread(engine: Engine) -> bool:
    return PyThread_get_thread_ident() == engine.thread_id


@exported
def check_thread(engine: Engine) -> bool:
    return is_owning_thread(engine) or _call_endpoint(engine, FOREIGN_THREAD)


@exported
def serve_events(engine: Engine, handle: int) -> bool:
    """`handle` is the awaited operation, if any. The call can release every operation."""
    while engine.combining:
        collective = engine.combining
        engine.combining = collective.next_ready
        if not _combine_operands(engine, collective):
            return False
    engine.events &= ~COMBINATION_EVENT
    if engine.events and not _call_endpoint(engine, handle):
        return False
    while engine.finished_sends.first:
        _release(engine, pop_operation(engine.finished_sends))
    return True


@native
def _combine_operands(engine: Engine, collective: Collective) -> bool:
    """Call the first item of the collective's owner with copies of both operands."""
    left, right = get_operand(collective, 1), get_operand(collective, 2)
    arguments = ObjectArray(allocate_on_stack(16))
    arguments[0] = PyBytes_FromStringAndSize(left.address, left.size)
    arguments[1] = PyBytes_FromStringAndSize(right.address, right.size)
    result, handle = 0, collective.operation.handle
    if arguments[0] and arguments[1]:
        combine = PyTuple_GetItem(collective.operation.owner, 0)
        result = PyObject_Vectorcall(combine, arguments, 2, 0)
    Py_DecRef(arguments[0])
    Py_DecRef(arguments[1])
    buffer = PyBuffer(allocate_on_stack(PY_BUFFER_SIZE))
    is_valid = bool(result) and _view_buffer(result, buffer)
    if is_valid and find_operation(engine, handle):
        finish_combination(engine, collective, buffer.address, buffer.size)
    Py_DecRef(result)
    return is_valid


@native
def _view_buffer(value: PyObject, buffer: PyBuffer) -> bool:
    """`value` is None, bytes or a contiguous memoryview, so its memory lasts as long as it does."""
    if is_none(value):
        buffer.address, buffer.size = 0, ANY_SIZE
        return True
    if PyObject_GetBuffer(value, buffer, 0) < 0:
        return False
    PyBuffer_Release(buffer)
    return True


@native
def _release(engine: Engine, operation: Operation) -> None:
    owner = operation.owner
    if operation.kind == COLLECTIVE:
        release_collective(engine, operation.collective)
    release_operation(engine, operation)
    Py_DecRef(owner)


@exported
def close_operation(engine: Engine, handle: int) -> None:
    """Release a receive or a collective that is complete. A send is released by itself."""
    operation = find_operation(engine, handle)
    if operation and operation.kind != SEND:
        engine.open_count -= 1
        _release(engine, operation)


@native
def _continue_wait(engine: Engine, operation: Operation) -> bool:
    """Release the GIL unless the wait is short."""
    is_done = continue_wait(engine, operation, False)
    if not is_done and not engine.events:
        thread_state = PyEval_SaveThread()
        is_done = continue_wait(engine, operation, True)
        PyEval_RestoreThread(thread_state)
    return is_done


@exported
def wait_for_operation(engine: Engine, handle: int) -> bool:
    """Return when the operation is complete, or a rollback has released it."""
    if not check_thread(engine):
        return False
    begin_wait(engine)
    while serve_events(engine, handle):
        operation = find_operation(engine, handle)
        if not operation or operation.is_complete:
            return True
        _continue_wait(engine, operation)
    return False


@exported
def wait_for_progress(engine: Engine) -> bool:
    """Return once bytes have moved, or the endpoint has reported the call as blocked."""
    begin_wait(engine)
    engine.is_draining = True
    while check_thread(engine):
        is_done = _continue_wait(engine, Operation(0))
        is_done |= bool(engine.events & (BLOCKED_EVENT | COMBINATION_EVENT))
        if not serve_events(engine, 0):
            break
        if is_done:
            return True
    return False


@exported
def poll_engine(engine: Engine) -> bool:
    """Move the bytes that can move without blocking, and return whether any did."""
    if not check_thread(engine):
        return False
    has_moved = poll_links(engine, True) or bool(engine.combining)
    return serve_events(engine, 0) and has_moved


@exported
def sleep_engine(engine: Engine, milliseconds: int) -> bool:
    """Wait for one event of any kind, and return whether bytes moved. -1 is no timeout.

    The caller serves the events.
    """
    thread_state = PyEval_SaveThread()
    has_moved = sleep_until_event(engine, milliseconds)
    PyEval_RestoreThread(thread_state)
    return has_moved


@exported
def is_pending(engine: Engine, handle: int) -> bool:
    operation = find_operation(engine, handle)
    return bool(operation) and not operation.is_complete


@exported
def is_open(engine: Engine, handle: int) -> bool:
    """Return whether this is a receive or a collective that is not closed."""
    operation = find_operation(engine, handle)
    return bool(operation) and operation.kind != SEND


@native
def fill_header(engine: Engine, header: Header, context: int, tag: int, size: int) -> Header:
    header.step, header.context, header.tag, header.size = engine.step, context, tag, size
    header.call = header.call_size = 0
    return header


@native
def send_buffer(
    engine: Engine, destination: int, header: Header, address: int, owner: PyObject
) -> int:
    """Return the handle of the queued send, or 0. The caller serves the events."""
    send = start_send(engine, destination, header, address, 0)
    if send:
        send.owner = create_reference(owner)
    handle = send.handle if send else 0
    flush_sends(engine, destination)
    return handle if is_pending(engine, handle) else 0


@native
def receive_buffer(
    engine: Engine, source: int, header: Header, address: int, owner: PyObject
) -> int:
    """Return the handle of a receive of at most `header.size` bytes."""
    receive = start_receive(engine, source, header, address, header.size, Collective(0))
    receive.owner = create_reference(owner)
    engine.open_count += 1
    return receive.handle


@exported
def send_payload(
    engine: Engine, destination: int, context: int, tag: int, signature: PyObject, payload: PyObject
) -> int:
    """Return 0 if `payload` is reusable, else the handle to wait for."""
    buffer = PyBuffer(allocate_on_stack(PY_BUFFER_SIZE))
    if not check_thread(engine) or not _view_buffer(payload, buffer):
        return 0
    header = fill_header(engine, Header(allocate_on_stack(HEADER_SIZE)), context, tag, buffer.size)
    words = Int64Array(PyBytes_AsString(signature))
    header.call, header.call_size = words[0], words[1]
    handle = send_buffer(engine, destination, header, buffer.address, payload)
    serve_events(engine, 0)
    return handle


@exported
def receive_payload(engine: Engine, source: int, context: int, tag: int, target: PyObject) -> int:
    """Return the handle of a receive into `target`, or of any size if that is None."""
    buffer = PyBuffer(allocate_on_stack(PY_BUFFER_SIZE))
    if not check_thread(engine) or not _view_buffer(target, buffer):
        return 0
    header = fill_header(engine, Header(allocate_on_stack(HEADER_SIZE)), context, tag, buffer.size)
    handle = receive_buffer(engine, source, header, buffer.address, target)
    serve_events(engine, 0)
    return handle


@exported
def finish_operation(engine: Engine, handle: int) -> PyObject:
    """Wait and close. For a receive, return its source, tag, size, and payload or None."""
    if not wait_for_operation(engine, handle):
        return 0
    operation = find_operation(engine, handle)
    if not operation or operation.kind != RECEIVE:
        close_operation(engine, handle)
        return get_none()
    size = operation.header.size
    is_dynamic = operation.capacity == ANY_SIZE
    payload = PyBytes_FromStringAndSize(operation.address, size) if is_dynamic else get_none()
    if not payload:
        return 0
    result = PyTuple_New(4)
    PyTuple_SetItem(result, 0, PyLong_FromLongLong(operation.peer_rank))
    PyTuple_SetItem(result, 1, PyLong_FromLongLong(operation.header.tag))
    PyTuple_SetItem(result, 2, PyLong_FromLongLong(size))
    PyTuple_SetItem(result, 3, payload)
    close_operation(engine, handle)
    return result


@exported
def withdraw_receive(engine: Engine, handle: int) -> bool:
    """Close a receive unless a message has matched it. Return whether it is closed."""
    receive = find_operation(engine, handle)
    is_withdrawn = bool(receive) and receive.kind == RECEIVE and cancel_receive(engine, receive)
    if is_withdrawn:
        close_operation(engine, handle)
    return is_withdrawn


@exported
def number_call(communicator: Communicator, signature: PyObject) -> Header:
    """Begin a collective call."""
    if not check_thread(communicator.engine):
        return Header(0)
    words = Int64Array(PyBytes_AsString(signature))
    return begin_call(communicator, words[0], words[1])


@native
def launch_collective(engine: Engine, collective: Collective, owner: PyObject) -> int:
    """Take the reference `owner`, and return the handle. The caller serves the events."""
    collective.operation.owner = owner
    engine.open_count += 1
    run_collective(engine, collective)
    return collective.operation.handle


@exported
def start_uniform_collective(
    engine: Engine, header: Header, owner: PyObject, size: int, item_size: int, reduction: int
) -> int:
    """`owner` is (combine, plan, input buffer, output buffer). Return the handle."""
    source, target = (
        PyBuffer(allocate_on_stack(PY_BUFFER_SIZE)),
        PyBuffer(allocate_on_stack(PY_BUFFER_SIZE)),
    )
    if not _view_buffer(PyTuple_GetItem(owner, 2), source):
        return 0
    if not _view_buffer(PyTuple_GetItem(owner, 3), target):
        return 0
    collective = create_collective(
        engine, header, Plan(PyLong_AsLongLong(PyTuple_GetItem(owner, 1)))
    )
    collective.reduction = reduction
    set_buffers(collective, source.address, target.address, size, item_size)
    return launch_collective(engine, collective, create_reference(owner))


@exported
def start_variable_collective(engine: Engine, header: Header, owner: PyObject) -> int:
    """`owner` is (combine, plan, input list, output list). An omitted output is not fixed."""
    plan = Plan(PyLong_AsLongLong(PyTuple_GetItem(owner, 1)))
    collective = create_collective(engine, header, plan)
    buffer = PyBuffer(allocate_on_stack(PY_BUFFER_SIZE))
    for side in range(2):
        items = PyTuple_GetItem(owner, 2 + side)
        count = min(ObjectHeader(items).item_count, plan.output_count if side else plan.input_count)
        for index in range(count):
            if not _view_buffer(PyList_GetItem(items, index), buffer):
                _release(engine, collective.operation)
                return 0
            block = collective.blocks[side * plan.input_count + index]
            set_block(block, buffer.address, buffer.size, True)
    return launch_collective(engine, collective, create_reference(owner))


@exported
def finish_collective(engine: Engine, handle: int, count: int) -> PyObject:
    """Wait and close. Return the size of each of `count` outputs, or its bytes unless fixed."""
    if not wait_for_operation(engine, handle):
        return 0
    operation = find_operation(engine, handle)
    results = PyTuple_New(count if operation else 0)
    for index in range(count if operation else 0):
        block = operation.collective.blocks[operation.collective.plan.input_count + index]
        if block.is_fixed:
            result = PyLong_FromLongLong(block.size)
        else:
            result = PyBytes_FromStringAndSize(block.address, block.size)
        if not result:
            Py_DecRef(results)
            return 0
        PyTuple_SetItem(results, index, result)
    close_operation(engine, handle)
    return results


@exported
def push_collective(engine: Engine) -> None:
    advance_collectives(engine)
    serve_events(engine, 0)


@exported
def copy_packed(
    table: RunTable, memory: PyObject, origin: int, packed: PyObject, size: int, is_packing: bool
) -> None:
    """Copy the first `size` bytes of `packed`, whose runs count from byte `origin` of `memory`."""
    buffer = PyBuffer(allocate_on_stack(PY_BUFFER_SIZE))
    if _view_buffer(memory, buffer):
        origin += buffer.address
        if _view_buffer(packed, buffer):
            copy_runs(table, origin, buffer.address, buffer.address + size, is_packing)


@exported
def order_memory() -> None:
    """Order every earlier load and store of this thread before every later one."""
    fence_memory()


@native
def _has_message_before(engine: Engine, step: int) -> bool:
    peer = engine.first_peer if engine.unexpected_count else Peer(0)
    while peer:
        if peer.unexpected.first and peer.unexpected.first.header.step < step:
            return True
        peer = peer.next
    return False


@exported
def enter_step(engine: Engine, step: int) -> bool:
    """Return whether a message of an earlier step has not been received."""
    engine.step, engine.recent_call_count = step, 0
    engine.step_serial += 1
    return _has_message_before(engine, step)


@exported
def leave_step(engine: Engine) -> bool:
    """End the step, unless it has left an operation or a message. Return whether it has ended."""
    if (
        engine.open_count
        or find_queued_send(engine)
        or _has_message_before(engine, engine.step + 1)
    ):
        return False
    engine.step = BETWEEN_STEPS
    return True


@exported
def find_queued_send(engine: Engine) -> int:
    """Return the handle of the last send in any link's queue, or 0."""
    peer = engine.first_active_peer
    while peer:
        if peer.send_link and peer.send_link.sends.first:
            return peer.send_link.sends.last.handle
        peer = peer.next_active
    return 0


@native
def _free_links(engine: Engine, first_link: Link) -> None:
    link = first_link
    while link:
        next_link = link.next
        disconnect_link(engine, link)
        free(link)
        link = next_link


@exported
def reset_engine(engine: Engine) -> None:
    """Release every operation, link and peer."""
    _free_links(engine, engine.ring_links)
    _free_links(engine, engine.socket_links)
    engine.ring_links = engine.socket_links = Link(0)
    if engine.doorbell >= 0:
        unwatch_descriptor(engine, engine.doorbell)
    while engine.first_peer:
        peer = engine.first_peer
        engine.first_peer, engine.peers[peer.rank] = peer.next, Peer(0)
        free(peer)
    engine.first_active_peer, engine.first_wakeup, engine.doorbell = Peer(0), Ring(0), -1
    engine.wildcard_receives.first = engine.finished_sends.first = Operation(0)
    engine.acknowledgements.first = Operation(0)
    engine.ready = engine.combining = Collective(0)
    engine.unexpected_count = engine.open_count = engine.events = 0
    engine.pool.used_count = engine.pool.cursor = 0
    for index in range(CELL_COUNT):
        engine.pool.cells[index].reference_count = engine.pool.cells[index].multicast_id = 0
    for is_collective in (True, False):  # A collective releases the operations that it retains.
        for index in range(engine.operation_count):
            operation = engine.operations[index]
            if operation.kind != UNUSED and (operation.kind == COLLECTIVE) == is_collective:
                _release(engine, operation)
    enter_step(engine, BETWEEN_STEPS)
