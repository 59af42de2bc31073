"""Reads the arguments of a fast path, and makes its result."""

from tideover.native.cpython import (
    ObjectHeader,
    Py_DecRef,
    PyErr_Clear,
    PyList_GetItem,
    PyLong_AsLongLong,
    PyLong_FromLongLong,
    PyObject_GetAttr,
    PyObject_SetAttr,
    PyTuple_GetItem,
    PyType_GenericAlloc,
    get_type,
)
from tideover.native.functions import allocate_on_stack, get_static_memory, native
from tideover.native.methods import DECLINED, StaticMemory, get_none
from tideover.native.structures import (
    Int32,
    Int32Array,
    Int64Array,
    PyObject,
    Structure,
    UInt8,
    get_size,
)
from tideover.transport.engine.bindings import (
    close_operation,
    is_owning_thread,
    serve_events,
    wait_for_operation,
)
from tideover.transport.engine.reductions import (
    INT32,
    INT64,
)
from tideover.transport.engine.schedules import (
    set_block,
)
from tideover.transport.engine.sockets import STAGING_SIZE
from tideover.transport.engine.state import (
    Block,
    Blocks,
    Communicator,
)

# Is no valid rank, tag, count or handle.
INVALID = -(1 << 40)
_CONTIGUOUS_FLAGS, _WRITEABLE_FLAG = 0x3, 0x400
_BIG_ENDIAN = ord(">")
TYPE_NUMBER_COUNT = 24


class Constants(Structure):
    """`element_types` has the element type of each of NumPy's type numbers, or -1."""

    array_type: PyObject
    int_type: PyObject
    list_type: PyObject
    tuple_type: PyObject
    datatype_type: PyObject
    op_type: PyObject
    request_type: PyObject
    in_place: PyObject
    minus_one: PyObject
    native_name: PyObject
    comm_name: PyObject
    operation_name: PyObject
    element_types: Int32Array
    vector_element_types: Int32Array


class ArrayDescription(Structure):
    """`PyArray_Descr` of NumPy 2."""

    reference_count: int
    type: PyObject
    scalar_type: PyObject
    kind: UInt8
    character: UInt8
    byte_order: UInt8
    unused: UInt8
    type_number: Int32
    flags: int
    item_size: int


class ArrayObject(Structure):
    """`PyArrayObject`."""

    reference_count: int
    type: PyObject
    address: int
    axis_count: Int32
    shape: Int64Array
    strides: Int64Array
    base: PyObject
    description: ArrayDescription
    flags: Int32


class Buffer(Structure):
    """`extent` is the size of the whole array, and `size` that of the specified items."""

    array: PyObject
    address: int
    extent: int
    size: int
    item_size: int
    element_type: int


BUFFER_SIZE = get_size(Buffer)
MAX_VECTOR_COUNT = STAGING_SIZE // get_size(Block) // 2


@native
def get_constants() -> Constants:
    return Constants(StaticMemory(get_static_memory()).constants)


@native
def read_integer(value: PyObject) -> int:
    """Return `INVALID` unless `value` is an `int`. One that overflows has no valid use either."""
    if get_type(value) != get_constants().int_type:
        return INVALID
    result = PyLong_AsLongLong(value)
    if result == -1 and value != get_constants().minus_one:  # CPython has only one such object.
        PyErr_Clear()
        return INVALID
    return result


@native
def read_native(value: PyObject) -> int:
    """Return the attribute `_native`, which is an integer, or 0 if there is none."""
    attribute = PyObject_GetAttr(value, get_constants().native_name)
    if not attribute:
        PyErr_Clear()
        return 0
    result = PyLong_AsLongLong(attribute)
    Py_DecRef(attribute)
    return result


@native
def get_communicator(comm: PyObject) -> Communicator:
    """Return 0 unless a fast path may run."""
    communicator = Communicator(read_native(comm))
    if (
        communicator
        and communicator.engine.allows_fast_calls
        and is_owning_thread(communicator.engine)
    ):
        return communicator
    return Communicator(0)


@native
def count_items(sequence: PyObject) -> int:
    """Return -1 unless `sequence` is a list or a tuple."""
    constants, kind = get_constants(), get_type(sequence)
    is_sequence = kind == constants.list_type or kind == constants.tuple_type
    return ObjectHeader(sequence).item_count if is_sequence else -1


@native
def get_item(sequence: PyObject, index: int) -> PyObject:
    if get_type(sequence) == get_constants().list_type:
        return PyList_GetItem(sequence, index)
    return PyTuple_GetItem(sequence, index)


@native
def _parse_array(value: PyObject, is_output: bool, buffer: Buffer) -> bool:
    array = ArrayObject(value)
    if array.type != get_constants().array_type or not array.flags & _CONTIGUOUS_FLAGS:
        return False
    description = array.description
    is_known = 0 <= description.type_number < TYPE_NUMBER_COUNT
    if not is_known or description.byte_order == _BIG_ENDIAN:
        return False
    buffer.array, buffer.address, size = value, array.address, description.item_size
    for axis in range(array.axis_count):
        size *= array.shape[axis]
    buffer.size, buffer.extent, buffer.item_size = size, size, description.item_size
    buffer.element_type = get_constants().element_types[description.type_number]
    return buffer.element_type >= 0 and (not is_output or array.flags & _WRITEABLE_FLAG != 0)


@native
def _parse_head_and_tail(specification: PyObject, is_output: bool, buffer: Buffer) -> int:
    """Read the array and the datatype of a list. Return the number of items between, or -1."""
    count = count_items(specification)
    if count < 1 or not _parse_array(get_item(specification, 0), is_output, buffer):
        return -1
    last = get_item(specification, count - 1)
    if get_type(last) != get_constants().datatype_type:
        return count - 1
    code = read_native(last)
    buffer.item_size, buffer.element_type = code >> 8, code & 0xFF
    return count - 2 if buffer.item_size else -1


@native
def parse_buffer(
    specification: PyObject, is_output: bool, block_count: int, buffer: Buffer
) -> bool:
    """Accept `array` and `[array, count, datatype]`. The size is that of each of equal blocks."""
    if _parse_array(specification, is_output, buffer):
        if block_count == 1:
            return True
        middle_count = 0
    else:
        middle_count = _parse_head_and_tail(specification, is_output, buffer)
    if middle_count == 0:
        buffer.size = buffer.extent // block_count
        return buffer.extent % (buffer.item_size * block_count) == 0
    if middle_count != 1:
        return False
    count = read_integer(get_item(specification, 1))
    buffer.size = count * buffer.item_size
    return 0 <= count <= buffer.extent // (buffer.item_size * block_count)


@native
def _read_entry(values: PyObject, index: int, count: int) -> int:
    """Return an item of a list or an array of `count` integers, or `INVALID`."""
    if count_items(values) == count:
        return read_integer(get_item(values, index))
    buffer = Buffer(allocate_on_stack(BUFFER_SIZE))
    is_vector = _parse_array(values, False, buffer) and ArrayObject(values).axis_count == 1
    if is_vector and buffer.size == count * buffer.item_size:
        if buffer.element_type == INT64:
            return Int64Array(buffer.address)[index]
        if buffer.element_type == INT32:
            return Int32Array(buffer.address)[index]
    return INVALID


@native
def parse_vector(
    specification: PyObject, is_output: bool, count: int, buffer: Buffer, blocks: Blocks
) -> bool:
    """Accept `[array, counts, displacements, datatype]`, whose last two items are optional."""
    middle_count = _parse_head_and_tail(specification, is_output, buffer)
    if not 1 <= middle_count <= 2 or count > MAX_VECTOR_COUNT:
        return False
    counts = get_item(specification, 1)
    displacements = get_item(specification, 2) if middle_count == 2 else 0
    is_pair = get_type(counts) == get_constants().tuple_type and count_items(counts) == 2
    if is_pair and not displacements:
        counts, displacements = get_item(counts, 0), get_item(counts, 1)
    first, capacity = 0, buffer.extent // buffer.item_size
    for index in range(count):
        if displacements:
            first = _read_entry(displacements, index, count)
        item_count = _read_entry(counts, index, count)
        if not (0 <= first <= capacity and 0 <= item_count <= capacity - first):
            return False
        address = buffer.address + first * buffer.item_size
        set_block(blocks[index], address, item_count * buffer.item_size, True)
        first += item_count
    return True


@native
def complete_handle(communicator: Communicator, handle: int) -> bool:
    engine = communicator.engine  # The communicator may be freed meanwhile.
    if not wait_for_operation(engine, handle):
        return False
    close_operation(engine, handle)
    return True


@native
def finish_call(communicator: Communicator, handle: int) -> PyObject:
    if handle == INVALID:
        return DECLINED
    return get_none() if complete_handle(communicator, handle) else 0


@native
def create_request(comm: PyObject, communicator: Communicator, handle: int) -> PyObject:
    constants = get_constants()
    if not serve_events(communicator.engine, 0):
        return 0
    request = PyType_GenericAlloc(constants.request_type, 0)
    operation = PyLong_FromLongLong(handle) if handle else get_none()
    if request:
        PyObject_SetAttr(request, constants.comm_name, comm)
        PyObject_SetAttr(request, constants.operation_name, operation)
    Py_DecRef(operation)
    return request
