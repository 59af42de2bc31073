"""The fast paths of collective calls."""

from tideover.native.cpython import (
    Py_DecRef,
    PyBool_FromLong,
    PyDict_GetItem,
    PyLong_AsLongLong,
    PyLong_FromLongLong,
    PyObject_GetAttr,
    PyTuple_New,
    PyTuple_SetItem,
    create_reference,
    get_type,
)
from tideover.native.functions import allocate_on_stack, method, native
from tideover.native.methods import DECLINED
from tideover.native.structures import (
    Int64Array,
    PyObject,
)
from tideover.rank.mpi.fast_calls.arguments import (
    BUFFER_SIZE,
    INVALID,
    MAX_VECTOR_COUNT,
    Buffer,
    complete_handle,
    create_request,
    finish_call,
    get_communicator,
    get_constants,
    parse_buffer,
    parse_vector,
    read_integer,
    read_native,
)
from tideover.transport.engine.bindings import (
    launch_collective,
)
from tideover.transport.engine.reductions import (
    BOOL,
    KERNEL_ITEM_SIZE,
    LOR,
    has_kernel,
)
from tideover.transport.engine.schedules import (
    ALLGATHER,
    ALLREDUCE,
    ALLTOALL,
    BROADCAST,
    GATHER,
    REDUCE,
    REDUCE_SCATTER,
    SCAN,
    SCATTER,
    VECTOR_CLASS,
    begin_call,
    classify_size,
    create_collective,
    get_plan_key,
    pack_call,
    set_block,
    set_buffers,
)
from tideover.transport.engine.state import (
    Blocks,
    Communicator,
    Plan,
)
from tideover.transport.engine.waiting import advance_collectives
from tideover.transport.messages import CALL_CODES

_BARRIER, _BCAST, _REDUCE, _ALLREDUCE, _REDUCE_SCATTER, _SCAN = map(
    CALL_CODES.__getitem__, ("Barrier", "Bcast", "Reduce", "Allreduce", "Reduce_scatter", "Scan")
)
_GATHER, _SCATTER, _ALLGATHER, _ALLTOALL = map(
    CALL_CODES.__getitem__, ("Gather", "Scatter", "Allgather", "Alltoall")
)
_GATHERV, _SCATTERV, _ALLGATHERV, _ALLTOALLV = map(
    CALL_CODES.__getitem__, ("Gatherv", "Scatterv", "Allgatherv", "Alltoallv")
)


@native
def _find_plan(communicator: Communicator, algorithm: int, size_class: int, root: int) -> PyObject:
    key = PyLong_FromLongLong(get_plan_key(algorithm, size_class, root))
    plan = PyDict_GetItem(communicator.plans, key)
    Py_DecRef(key)
    return plan


@native
def _create_owner(plan: PyObject, source: Buffer, target: Buffer) -> PyObject:
    owner = PyTuple_New(3)
    PyTuple_SetItem(owner, 0, create_reference(plan))
    PyTuple_SetItem(owner, 1, create_reference(source.array))
    PyTuple_SetItem(owner, 2, create_reference(target.array))
    return owner


@native
def _start_uniform(
    communicator: Communicator,
    algorithm: int,
    code: int,
    root: int,
    operation: int,
    source: Buffer,
    target: Buffer,
) -> int:
    """Return the handle or `INVALID`. `root` and `operation` are -1 if they do not apply."""
    size = source.size
    plan = _find_plan(communicator, algorithm, classify_size(size), max(root, 0))
    if not plan or not size or target.size != size or target.element_type != source.element_type:
        return INVALID
    call = pack_call(code, source.element_type, operation, root)
    call_size = size * communicator.size if algorithm == REDUCE_SCATTER else size
    header = begin_call(communicator, call, call_size)
    collective = create_collective(communicator.engine, header, Plan(PyLong_AsLongLong(plan)))
    collective.reduction = call
    item_size = KERNEL_ITEM_SIZE if operation >= 0 else 1
    set_buffers(collective, source.address, target.address, size, item_size)
    return launch_collective(communicator.engine, collective, _create_owner(plan, source, target))


@native
def _read_root(communicator: Communicator, root: PyObject) -> int:
    rank = read_integer(root)
    return rank if communicator and 0 <= rank < communicator.size else INVALID


@native
def _start_reduction(
    communicator: Communicator,
    algorithm: int,
    code: int,
    root: int,
    sendbuf: PyObject,
    recvbuf: PyObject,
    op: PyObject,
) -> int:
    source, target = (
        Buffer(allocate_on_stack(BUFFER_SIZE)),
        Buffer(allocate_on_stack(BUFFER_SIZE)),
    )
    constants = get_constants()
    if not communicator or root == INVALID or get_type(op) != constants.op_type:
        return INVALID
    has_output = root < 0 or root == communicator.rank
    if has_output and not parse_buffer(recvbuf, True, 1, target):
        return INVALID
    block_count = communicator.size if algorithm == REDUCE_SCATTER else 1
    if sendbuf == constants.in_place and has_output and algorithm != REDUCE_SCATTER:
        source = target
    elif not parse_buffer(sendbuf, False, block_count, source):
        return INVALID
    operation = read_native(op)
    if not has_kernel(source.element_type, operation):
        return INVALID
    target = target if has_output else source
    return _start_uniform(communicator, algorithm, code, root, operation, source, target)


@method
def Allreduce(comm: PyObject, sendbuf: PyObject, recvbuf: PyObject, op: PyObject) -> PyObject:
    communicator = get_communicator(comm)
    handle = _start_reduction(communicator, ALLREDUCE, _ALLREDUCE, -1, sendbuf, recvbuf, op)
    return finish_call(communicator, handle)


@method
def Iallreduce(comm: PyObject, sendbuf: PyObject, recvbuf: PyObject, op: PyObject) -> PyObject:
    communicator = get_communicator(comm)
    handle = _start_reduction(communicator, ALLREDUCE, _ALLREDUCE, -1, sendbuf, recvbuf, op)
    if handle == INVALID:
        return DECLINED
    advance_collectives(communicator.engine)
    return create_request(comm, communicator, handle)


@method
def Reduce(
    comm: PyObject, sendbuf: PyObject, recvbuf: PyObject, op: PyObject, root: PyObject
) -> PyObject:
    communicator = get_communicator(comm)
    rank = _read_root(communicator, root)
    handle = _start_reduction(communicator, REDUCE, _REDUCE, rank, sendbuf, recvbuf, op)
    return finish_call(communicator, handle)


@method
def Reduce_scatter_block(
    comm: PyObject, sendbuf: PyObject, recvbuf: PyObject, op: PyObject
) -> PyObject:
    communicator, code = get_communicator(comm), _REDUCE_SCATTER
    handle = _start_reduction(communicator, REDUCE_SCATTER, code, -1, sendbuf, recvbuf, op)
    return finish_call(communicator, handle)


@method
def Scan(comm: PyObject, sendbuf: PyObject, recvbuf: PyObject, op: PyObject) -> PyObject:
    communicator = get_communicator(comm)
    handle = _start_reduction(communicator, SCAN, _SCAN, -1, sendbuf, recvbuf, op)
    return finish_call(communicator, handle)


@method
def synchronize_flag(comm: PyObject, flag: PyObject) -> PyObject:
    communicator = get_communicator(comm)
    plan = _find_plan(communicator, ALLREDUCE, 1, 0) if communicator else 0
    if not plan:
        return DECLINED
    buffer = Buffer(allocate_on_stack(BUFFER_SIZE))
    buffer.array = PyObject_GetAttr(comm, get_constants().native_name)  # It owns the flag.
    owner, address = _create_owner(plan, buffer, buffer), communicator.flag
    Int64Array(address)[0] = PyLong_AsLongLong(flag)
    header = begin_call(communicator, pack_call(_BARRIER, -1, -1, -1), -1)
    collective = create_collective(communicator.engine, header, Plan(PyLong_AsLongLong(plan)))
    collective.reduction = pack_call(0, BOOL, LOR, 0)
    set_buffers(collective, address, address, 1, 1)
    is_done = complete_handle(
        communicator, launch_collective(communicator.engine, collective, owner)
    )
    result = PyBool_FromLong(Int64Array(address)[0]) if is_done else 0
    Py_DecRef(buffer.array)
    return result


@method
def Bcast(comm: PyObject, buf: PyObject, root: PyObject) -> PyObject:
    communicator, buffer = get_communicator(comm), Buffer(allocate_on_stack(BUFFER_SIZE))
    rank = _read_root(communicator, root)
    if rank == INVALID or not parse_buffer(buf, rank != communicator.rank, 1, buffer):
        return DECLINED
    handle = _start_uniform(communicator, BROADCAST, _BCAST, rank, -1, buffer, buffer)
    return finish_call(communicator, handle)


@native
def _count_blocks(communicator: Communicator, algorithm: int, root: int, is_output: bool) -> int:
    """Return how many blocks the send or the receive buffer has on this rank."""
    is_root = root < 0 or root == communicator.rank
    if algorithm == ALLTOALL or is_output != (algorithm == SCATTER):
        return communicator.size if is_root else 0
    return 1


@native
def _move_blocks(
    comm: PyObject, algorithm: int, code: int, root: PyObject, sendbuf: PyObject, recvbuf: PyObject
) -> PyObject:
    """`root` is 0 for a call that has none."""
    source, target = (
        Buffer(allocate_on_stack(BUFFER_SIZE)),
        Buffer(allocate_on_stack(BUFFER_SIZE)),
    )
    communicator = get_communicator(comm)
    rank = _read_root(communicator, root) if root else -1
    if not communicator or rank == INVALID:
        return DECLINED
    input_count = _count_blocks(communicator, algorithm, rank, False)
    output_count = _count_blocks(communicator, algorithm, rank, True)
    if input_count and not parse_buffer(sendbuf, False, input_count, source):
        return DECLINED
    if output_count and not parse_buffer(recvbuf, True, output_count, target):
        return DECLINED
    source, target = source if input_count else target, target if output_count else source
    if algorithm == ALLTOALL and _is_overlapping(source, target):
        return DECLINED
    handle = _start_uniform(communicator, algorithm, code, rank, -1, source, target)
    return finish_call(communicator, handle)


@native
def _is_overlapping(source: Buffer, target: Buffer) -> bool:
    source_end, target_end = source.address + source.extent, target.address + target.extent
    return source.address < target_end and target.address < source_end


@native
def _move_vector(
    comm: PyObject, algorithm: int, code: int, root: PyObject, sendbuf: PyObject, recvbuf: PyObject
) -> PyObject:
    source, target = (
        Buffer(allocate_on_stack(BUFFER_SIZE)),
        Buffer(allocate_on_stack(BUFFER_SIZE)),
    )
    communicator = get_communicator(comm)
    rank = _read_root(communicator, root) if root else -1
    if not communicator or rank == INVALID:
        return DECLINED
    plan_object = _find_plan(communicator, algorithm, VECTOR_CLASS, max(rank, 0))
    if not plan_object:
        return DECLINED
    engine, plan = communicator.engine, Plan(PyLong_AsLongLong(plan_object))
    blocks = Blocks(engine.staging)
    for is_output in (False, True):
        specification, buffer = (recvbuf, target) if is_output else (sendbuf, source)
        count = plan.output_count if is_output else plan.input_count
        first = blocks[plan.input_count if is_output else 0]
        if algorithm != ALLTOALL and is_output == (algorithm == SCATTER):
            if plan.input_count > MAX_VECTOR_COUNT:
                return DECLINED
            if not parse_buffer(specification, is_output, 1, buffer):
                return DECLINED
            set_block(first, buffer.address, buffer.size, True)
        elif count and not parse_vector(specification, is_output, count, buffer, Blocks(first)):
            return DECLINED
    source, target = source if plan.input_count else target, target if plan.output_count else source
    if algorithm == ALLTOALL and _is_overlapping(source, target):
        return DECLINED
    if source.element_type != target.element_type:
        return DECLINED
    element_type = -1
    for index in range(plan.input_count + plan.output_count):
        if blocks[index].size:
            element_type = get_constants().vector_element_types[source.element_type]
    header = begin_call(communicator, pack_call(code, element_type, -1, rank), -1)
    collective = create_collective(engine, header, plan)
    for index in range(plan.input_count + plan.output_count):
        set_block(collective.blocks[index], blocks[index].address, blocks[index].size, True)
    owner = _create_owner(plan_object, source, target)
    return finish_call(communicator, launch_collective(engine, collective, owner))


@method
def Gather(comm: PyObject, sendbuf: PyObject, recvbuf: PyObject, root: PyObject) -> PyObject:
    return _move_blocks(comm, GATHER, _GATHER, root, sendbuf, recvbuf)


@method
def Scatter(comm: PyObject, sendbuf: PyObject, recvbuf: PyObject, root: PyObject) -> PyObject:
    return _move_blocks(comm, SCATTER, _SCATTER, root, sendbuf, recvbuf)


@method
def Allgather(comm: PyObject, sendbuf: PyObject, recvbuf: PyObject) -> PyObject:
    return _move_blocks(comm, ALLGATHER, _ALLGATHER, 0, sendbuf, recvbuf)


@method
def Alltoall(comm: PyObject, sendbuf: PyObject, recvbuf: PyObject) -> PyObject:
    return _move_blocks(comm, ALLTOALL, _ALLTOALL, 0, sendbuf, recvbuf)


@method
def Gatherv(comm: PyObject, sendbuf: PyObject, recvbuf: PyObject, root: PyObject) -> PyObject:
    return _move_vector(comm, GATHER, _GATHERV, root, sendbuf, recvbuf)


@method
def Scatterv(comm: PyObject, sendbuf: PyObject, recvbuf: PyObject, root: PyObject) -> PyObject:
    return _move_vector(comm, SCATTER, _SCATTERV, root, sendbuf, recvbuf)


@method
def Allgatherv(comm: PyObject, sendbuf: PyObject, recvbuf: PyObject) -> PyObject:
    return _move_vector(comm, ALLGATHER, _ALLGATHERV, 0, sendbuf, recvbuf)


@method
def Alltoallv(comm: PyObject, sendbuf: PyObject, recvbuf: PyObject) -> PyObject:
    return _move_vector(comm, ALLTOALL, _ALLTOALLV, 0, sendbuf, recvbuf)
