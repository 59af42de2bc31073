"""The fast paths of sends, receives and waits."""

from tideover.native.cpython import (
    Py_DecRef,
    PyBool_FromLong,
    PyErr_Clear,
    PyObject_GetAttr,
    PyObject_SetAttr,
    get_type,
)
from tideover.native.functions import allocate_on_stack, get_static_memory, method, native
from tideover.native.methods import DECLINED, StaticMemory, is_none
from tideover.native.structures import (
    PyObject,
    Structure,
    get_size,
)
from tideover.rank.mpi.fast_calls.arguments import (
    BUFFER_SIZE,
    INVALID,
    Buffer,
    complete_handle,
    count_items,
    create_request,
    finish_call,
    get_communicator,
    get_constants,
    get_item,
    parse_buffer,
    read_integer,
)
from tideover.transport.engine.bindings import (
    fill_header,
    receive_buffer,
    send_buffer,
)
from tideover.transport.engine.state import (
    HEADER_SIZE,
    Communicator,
    Header,
)
from tideover.transport.messages import ANY_SOURCE, ANY_TAG, PROC_NULL, TAG_UPPER_BOUND


@native
def _translate_peer(communicator: Communicator, peer: PyObject, tag: int, is_source: bool) -> int:
    """Return a world rank, `PROC_NULL`, `ANY_SOURCE`, or `INVALID` also for an invalid `tag`."""
    rank = read_integer(peer)
    if not (ANY_TAG if is_source else 0) <= tag <= TAG_UPPER_BOUND:
        return INVALID
    if not 0 <= rank < communicator.size:
        return rank if rank == PROC_NULL or (rank == ANY_SOURCE and is_source) else INVALID
    if communicator.members:
        return communicator.members[rank]
    return communicator.first_member + communicator.stride * rank


class Transfer(Structure):
    """The checked arguments of a send or a receive."""

    peer_rank: int
    tag: int
    address: int
    size: int
    array: PyObject


_TRANSFER_SIZE = get_size(Transfer)


@native
def _parse_transfer(
    communicator: Communicator,
    specification: PyObject,
    peer: PyObject,
    tag: PyObject,
    is_receive: bool,
    transfer: Transfer,
) -> bool:
    if not communicator:
        return False
    buffer = Buffer(allocate_on_stack(BUFFER_SIZE))
    transfer.tag = read_integer(tag)
    transfer.peer_rank = _translate_peer(communicator, peer, transfer.tag, is_receive)
    if transfer.peer_rank == PROC_NULL:
        return True
    if transfer.peer_rank == INVALID or not parse_buffer(specification, is_receive, 1, buffer):
        return False
    transfer.address, transfer.size, transfer.array = buffer.address, buffer.size, buffer.array
    return True


@native
def _start_transfer(communicator: Communicator, transfer: Transfer, is_receive: bool) -> int:
    """Return the handle, or 0 if there is nothing to wait for."""
    if transfer.peer_rank == PROC_NULL:
        return 0
    engine, header = communicator.engine, Header(allocate_on_stack(HEADER_SIZE))
    fill_header(engine, header, communicator.context, transfer.tag, transfer.size)
    if is_receive:
        return receive_buffer(engine, transfer.peer_rank, header, transfer.address, transfer.array)
    return send_buffer(engine, transfer.peer_rank, header, transfer.address, transfer.array)


@method
def Send(comm: PyObject, buf: PyObject, dest: PyObject, tag: PyObject) -> PyObject:
    communicator, send = get_communicator(comm), Transfer(allocate_on_stack(_TRANSFER_SIZE))
    if not _parse_transfer(communicator, buf, dest, tag, False, send):
        return DECLINED
    return finish_call(communicator, _start_transfer(communicator, send, False))


@method
def Isend(comm: PyObject, buf: PyObject, dest: PyObject, tag: PyObject) -> PyObject:
    communicator, send = get_communicator(comm), Transfer(allocate_on_stack(_TRANSFER_SIZE))
    if not _parse_transfer(communicator, buf, dest, tag, False, send):
        return DECLINED
    return create_request(comm, communicator, _start_transfer(communicator, send, False))


@method
def Recv(
    comm: PyObject, buf: PyObject, source: PyObject, tag: PyObject, status: PyObject
) -> PyObject:
    communicator, receive = get_communicator(comm), Transfer(allocate_on_stack(_TRANSFER_SIZE))
    if not is_none(status) or not _parse_transfer(communicator, buf, source, tag, True, receive):
        return DECLINED
    return finish_call(communicator, _start_transfer(communicator, receive, True))


@method
def Irecv(comm: PyObject, buf: PyObject, source: PyObject, tag: PyObject) -> PyObject:
    communicator, receive = get_communicator(comm), Transfer(allocate_on_stack(_TRANSFER_SIZE))
    if not _parse_transfer(communicator, buf, source, tag, True, receive):
        return DECLINED
    return create_request(comm, communicator, _start_transfer(communicator, receive, True))


@method
def Sendrecv(
    comm: PyObject,
    sendbuf: PyObject,
    dest: PyObject,
    sendtag: PyObject,
    recvbuf: PyObject,
    source: PyObject,
    recvtag: PyObject,
    status: PyObject,
) -> PyObject:
    communicator = get_communicator(comm)
    send = Transfer(allocate_on_stack(_TRANSFER_SIZE))
    receive = Transfer(allocate_on_stack(_TRANSFER_SIZE))
    if not is_none(status) or not _parse_transfer(
        communicator, sendbuf, dest, sendtag, False, send
    ):
        return DECLINED
    if not _parse_transfer(communicator, recvbuf, source, recvtag, True, receive):
        return DECLINED
    send_handle = _start_transfer(communicator, send, False)
    if not complete_handle(communicator, _start_transfer(communicator, receive, True)):
        return 0
    return finish_call(communicator, send_handle)


@native
def _wait_for_request(request: PyObject) -> int:
    """Return 1, 0 with an exception set, or `INVALID` if the request needs the general method."""
    constants = get_constants()
    if get_type(request) != constants.request_type:
        return INVALID
    comm = PyObject_GetAttr(request, constants.comm_name)
    operation = PyObject_GetAttr(request, constants.operation_name)
    if not comm or not operation:
        PyErr_Clear()
        handle, communicator = INVALID, Communicator(0)
    elif is_none(operation):
        handle, communicator = 0, Communicator(0)
    else:
        communicator = get_communicator(comm)
        handle = read_integer(operation) if communicator else INVALID
    result = INVALID if handle == INVALID else 1
    if result == 1:
        none = StaticMemory(get_static_memory()).none
        PyObject_SetAttr(request, constants.comm_name, none)
        if handle:
            PyObject_SetAttr(request, constants.operation_name, none)
            result = 1 if complete_handle(communicator, handle) else 0
    Py_DecRef(comm)
    Py_DecRef(operation)
    return result


@method
def Wait(request: PyObject, status: PyObject) -> PyObject:
    result = _wait_for_request(request) if is_none(status) else INVALID
    if result == INVALID:
        return DECLINED
    return PyBool_FromLong(1) if result else 0


@method
def Waitall(request_class: PyObject, requests: PyObject, statuses: PyObject) -> PyObject:
    """The requests before one that is declined are complete, which the general method accepts."""
    if not is_none(statuses) or count_items(requests) < 0:
        return DECLINED
    index = 0
    while index < count_items(requests):
        result = _wait_for_request(get_item(requests, index))
        if result != 1:
            return DECLINED if result else 0
        index += 1
    return PyBool_FromLong(1)
