"""The native loop that waits for the client's records, calls their handlers and replies."""

from errno import EINTR

from tideover.compiled.calls.prepared_transfers import Transfers, call_with_integer, settle_offer
from tideover.compiled.calls.protocol import (
    COMMAND_RETURN,
    COMMANDS_OFFSET,
    OPCODE_YIELD,
    QUEUE_END_WORD,
    RECORD_WAITS,
)
from tideover.native.cpython import (
    Py_DecRef,
    PyByteArray_AsString,
    PyByteArray_Resize,
    PyByteArray_Size,
    PyBytes_FromStringAndSize,
    PyDict_GetItem,
    PyErr_CheckSignals,
    PyEval_RestoreThread,
    PyEval_SaveThread,
    PyLong_AsLongLong,
    PyLong_FromLongLong,
    PyObject_Vectorcall,
    create_reference,
)
from tideover.native.functions import allocate_on_stack, copy_bytes, exported, native
from tideover.native.libc import EPOLL_DATA_OFFSET, EPOLL_EVENT_SIZE, epoll_wait, get_errno, write
from tideover.native.methods import is_none
from tideover.native.structures import Int32Array, Int64Array, ObjectArray, PyObject, Structure
from tideover.transport.engine.state import Word

# The result of a function if the model's process has ended, or if an exception is set.
FAILED = -1
# While the model computes, deferred calls and the rank's other work wait for a timer. It backs
# off, since each wake-up takes the model's core.
_MIN_IDLE_MILLISECONDS, _MAX_IDLE_MILLISECONDS = 5, 50
_EVENTS_SIZE = 2 * EPOLL_EVENT_SIZE


class Record(Structure):
    """The first words of a record. `size` includes the flag `RECORD_WAITS`."""

    opcode: int
    size: int


class RecordLoop(Structure):
    """The objects are the attributes of `Channel` with the same names.

    Attributes:
        memory: The channel's address in this process.
        position: The offset of the next record.
        queue_start: The offset of the first record after a reply.
        reply_count: The replies so far.
    """

    memory: int
    position: int
    queue_start: int
    reply_count: int
    epoll_descriptor: int
    process_descriptor: int
    reply_descriptor: int
    transfers: Transfers
    commands: PyObject
    handlers: PyObject
    key_sizes: PyObject
    prepared_calls: PyObject
    serve_idle: PyObject


@native
def _get_queue_end(loop: RecordLoop) -> Word:
    return Word(loop.memory + 8 * QUEUE_END_WORD)


@exported
def send_reply(loop: RecordLoop, last_kind: int) -> None:
    """Let the model execute the pending commands, and then one without arguments."""
    size, commands = PyByteArray_Size(loop.commands), loop.memory + COMMANDS_OFFSET
    copy_bytes(commands, PyByteArray_AsString(loop.commands), size)
    PyByteArray_Resize(loop.commands, 0)
    Int64Array(commands + size)[0] = last_kind
    _get_queue_end(loop).value = loop.position = loop.queue_start
    loop.reply_count += 1
    write(loop.reply_descriptor, commands, 1)


@exported
def wait_for_records(loop: RecordLoop) -> int:
    """Return 0 once the model waits, or has deferred a call for some time. Or return `FAILED`."""
    events, timeout = allocate_on_stack(_EVENTS_SIZE), _MIN_IDLE_MILLISECONDS
    while PyErr_CheckSignals() == 0:
        if _get_queue_end(loop).value != loop.position:
            return 0
        thread_state = PyEval_SaveThread()
        count = epoll_wait(loop.epoll_descriptor, events, 2, timeout)
        PyEval_RestoreThread(thread_state)
        if _get_queue_end(loop).value != loop.position:
            continue
        if count < 0 and get_errno() != EINTR:  # The channel is closed.
            return FAILED
        for index in range(count):
            descriptor = Int32Array(events + index * EPOLL_EVENT_SIZE + EPOLL_DATA_OFFSET)[0]
            if descriptor == loop.process_descriptor:
                return FAILED
        if count == 0:
            result = PyObject_Vectorcall(loop.serve_idle, ObjectArray(0), 0, 0)
            if not result:
                return FAILED
            Py_DecRef(result)
            timeout = min(timeout + timeout // 4, _MAX_IDLE_MILLISECONDS)
    return FAILED


@native
def _find_handler(loop: RecordLoop, record: Record) -> PyObject:
    """Return a new reference, since the handler may clear `prepared_calls`."""
    opcode = PyLong_FromLongLong(record.opcode)
    handler, key_size = 0, PyDict_GetItem(loop.key_sizes, opcode)
    if key_size:
        key = PyBytes_FromStringAndSize(record, PyLong_AsLongLong(key_size))
        handler = PyDict_GetItem(loop.prepared_calls, key)
        Py_DecRef(key)
    if not handler:
        handler = PyDict_GetItem(loop.handlers, opcode)
    Py_DecRef(opcode)
    return create_reference(handler)


@exported
def serve_records(loop: RecordLoop) -> int:
    """Return the first word of a record for which the model waits, or `FAILED`.

    If that record's handler returns anything but None, the model continues instead.
    """
    while wait_for_records(loop) != FAILED:
        offset = loop.position
        record = Record(loop.memory + offset)
        opcode, size = record.opcode, record.size
        loop.position = offset + (size & ~RECORD_WAITS)
        settle_offer(loop.transfers)
        if opcode == 2 * OPCODE_YIELD:
            return opcode
        handler = _find_handler(loop, record)
        result = call_with_integer(handler, offset) if handler else 0
        Py_DecRef(handler)
        if not result:
            break
        is_caller_needed = is_none(result)
        Py_DecRef(result)
        if size & RECORD_WAITS:
            if is_caller_needed:
                return opcode
            send_reply(loop, COMMAND_RETURN)
    return FAILED


@exported
def serve_until_yield(loop: RecordLoop) -> int:
    """Return 0 once the model has yielded, or `FAILED`."""
    while True:
        opcode = serve_records(loop)
        if opcode == FAILED or opcode == 2 * OPCODE_YIELD:
            return opcode
        send_reply(loop, COMMAND_RETURN)


@exported
def run_nested(loop: RecordLoop, last_kind: int) -> int:
    """Reply and `serve_until_yield`. The records of the current call stay intact."""
    queue_start, loop.queue_start = loop.queue_start, loop.position
    send_reply(loop, last_kind)
    result = serve_until_yield(loop)
    loop.position, loop.queue_start = loop.queue_start, queue_start
    return result
