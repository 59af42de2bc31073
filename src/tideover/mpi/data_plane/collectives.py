"""Prepares the collectives that move blocks. The arguments are those of MPI's C binding."""

# A test for membership in a tuple would be a loop.
# ruff: noqa: SIM109

from tideover.mpi.data_plane.buffers import (
    COPIES,
    READS,
    WRITES,
    check_buffer,
    find_buffer_datatype,
    get_message_type,
    load_integer,
    stage_buffer,
)
from tideover.mpi.data_plane.cache import (
    check_pointer,
    find_communicator,
    find_datatype,
    find_plan,
    set_error,
)
from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.constants import (
    BETWEEN_GROUPS,
    ELEMENT_ERROR,
    EQUAL_FORM,
    IN_PLACE,
    NEIGHBOR_EXCHANGE,
    NO_ALGORITHM,
    ROOT,
    ROOT_ERROR,
    SIZE_ERROR,
    TOPOLOGY_ERROR,
    TREE_ORDER,
    TYPED_FORM,
    VECTOR_FORM,
)
from tideover.mpi.data_plane.requests import create_request
from tideover.mpi.data_plane.state import Communicator, Datatype, Plane, Request, Route
from tideover.mpi.data_plane.usage_checks import report_alias
from tideover.native.functions import allocate_on_stack, clear_bytes, copy_bytes, native
from tideover.native.structures import Int32Array, Structure, get_size
from tideover.transport.engine.matching import is_same_element
from tideover.transport.engine.reductions import LOR, UINT8
from tideover.transport.engine.schedules import (
    ALLREDUCE,
    ALLTOALL,
    BROADCAST,
    GATHER,
    SCATTER,
    VECTOR_CLASS,
    begin_call,
    classify_size,
    create_collective,
    pack_call,
    set_block,
    set_buffers,
)
from tideover.transport.engine.state import Collective, Plan
from tideover.transport.messages import CALL_CODES, PROC_NULL

_BARRIER_CODE = CALL_CODES["Barrier"]


class _Side(Structure):
    """The blocks that a call sends or receives. `count` or `datatype` is 0 if it has an array."""

    form: int
    block_count: int
    address: int
    count: int
    counts: int
    displacements: int
    datatype: Datatype
    datatypes: Int32Array


_SIDE_SIZE = get_size(_Side)


@native
def is_between_groups(call: Call, communicator: Communicator) -> bool:
    """A handler's collective on an intercommunicator treats both groups as one."""
    return communicator.peer_count != communicator.transport.size and call.key >= 0


@native
def check_root(plane: Plane, communicator: Communicator, root: int) -> None:
    if communicator and not 0 <= root < communicator.peer_count:
        is_inter = communicator.peer_count != communicator.transport.size
        if not is_inter or (root != ROOT and root != PROC_NULL):
            set_error(plane, ROOT_ERROR, root)


@native
def add_collective(plane: Plane, request: Request, plan: Plan, call: int, size: int) -> Collective:
    """`call` and `size` are the signature, which must be equal on all ranks."""
    header = begin_call(request.communicator.transport, call, size)
    request.collective = collective = create_collective(plane.engine, header, plan)
    collective.operation.address = request
    return collective


@native
def prepare_barrier(plane: Plane, communicator: Communicator) -> Request:
    request = create_request(plane, communicator)
    plan = find_plan(plane, communicator, ALLREDUCE, TREE_ORDER, 0, 0)
    collective = add_collective(plane, request, plan, pack_call(_BARRIER_CODE, -1, -1, -1), 0)
    collective.reduction = pack_call(0, UINT8, LOR, 0)
    set_buffers(collective, 0, 0, 0, 1)
    return request


@native
def prepare_absence(plane: Plane, communicator: Communicator, route: Route) -> Request:
    """A rank that passes MPI_PROC_NULL as the root only counts the call."""
    request = create_request(plane, communicator)
    plan = find_plan(plane, communicator, NO_ALGORITHM, TREE_ORDER, VECTOR_CLASS, 0)
    add_collective(plane, request, plan, pack_call(route.call_code, -1, -1, -1), -1)
    return request


@native
def prepare_broadcast(plane: Plane, call: Call, route: Route) -> Request:
    """(buffer, count, datatype, root, communicator, ...)"""
    arguments = call.arguments
    count, root, communicator = arguments[1], arguments[3], find_communicator(plane, arguments[4])
    check_root(plane, communicator, root)
    if root == PROC_NULL and not plane.error:
        return prepare_absence(plane, communicator, route)
    datatype = find_buffer_datatype(plane, arguments[0], count, get_message_type(call, 1))
    if plane.error:
        return Request(0)
    request, size = create_request(plane, communicator), count * datatype.size
    is_inter = is_between_groups(call, communicator)
    use = READS if root == (ROOT if is_inter else communicator.transport.rank) else WRITES
    address = stage_buffer(request, arguments[0], count, datatype, use)
    algorithm = BROADCAST + BETWEEN_GROUPS * is_inter
    plan = find_plan(plane, communicator, algorithm, TREE_ORDER, classify_size(size), root)
    signature = pack_call(route.call_code, -1, -1, -1 if is_inter else root)
    collective = add_collective(plane, request, plan, signature, size)
    set_buffers(collective, address, address, size, 1)
    return request


@native
def _count_parameters(form: int) -> int:
    return 4 if form >= VECTOR_FORM else 3


@native
def _parse_side(
    plane: Plane, call: Call, route: Route, side: _Side, first_index: int, block_count: int
) -> None:
    """Check the parameters from `first_index` on. `side.form` is set."""
    arguments, type_index = call.arguments, first_index + _count_parameters(side.form) - 1
    side.address, side.block_count = arguments[first_index], block_count
    if side.form == TYPED_FORM:
        side.datatypes = Int32Array(arguments[type_index])
    else:
        side.datatype = find_datatype(plane, arguments[type_index])
    if side.form < VECTOR_FORM:
        side.count = arguments[first_index + 1]
        check_buffer(plane, side.address, side.count if block_count else 0, side.datatype)
        return
    side.counts, side.displacements = arguments[first_index + 1], arguments[first_index + 2]
    for index in range(first_index + 1, type_index + 1 if block_count else 0):
        check_pointer(plane, call, index)
    for index in range(0 if plane.error else block_count):
        count = _get_count(side, route, index)
        if count:
            datatype = _get_datatype(plane, side, index)
            if datatype:
                check_buffer(plane, _get_address(side, route, datatype, index), count, datatype)


@native
def _get_count(side: _Side, route: Route, index: int) -> int:
    return load_integer(side.counts, index, route.is_large) if side.counts else side.count


@native
def _get_datatype(plane: Plane, side: _Side, index: int) -> Datatype:
    return find_datatype(plane, side.datatypes[index]) if side.datatypes else side.datatype


@native
def _get_address(side: _Side, route: Route, datatype: Datatype, index: int) -> int:
    if side.form < VECTOR_FORM:
        return side.address + (
            index * side.count * datatype.extent if side.form == EQUAL_FORM else 0
        )
    displacement = load_integer(side.displacements, index, route.has_large_displacements)
    return side.address + displacement * (1 if side.datatypes else datatype.extent)


@native
def _select_block(side: _Side, whole: _Side, route: Route, index: int) -> None:
    """Make `side` the block `index` of `whole`, which has one datatype."""
    side.block_count, side.datatype = 1, whole.datatype
    side.address = _get_address(whole, route, whole.datatype, index)
    side.count = _get_count(whole, route, index)


@native
def prepare_movement(plane: Plane, call: Call, route: Route) -> Request:
    """(send side, receive side, [root], communicator, ...)"""
    arguments, algorithm = call.arguments, route.variant
    inputs, outputs = _Side(allocate_on_stack(_SIDE_SIZE)), _Side(allocate_on_stack(_SIDE_SIZE))
    clear_bytes(inputs, _SIDE_SIZE)
    clear_bytes(outputs, _SIDE_SIZE)
    inputs.form, outputs.form = route.send_form, route.receive_form
    output_index = _count_parameters(inputs.form)
    index, root = output_index + _count_parameters(outputs.form), -1
    is_rooted = algorithm == GATHER or algorithm == SCATTER
    communicator = find_communicator(plane, arguments[index + 1 if is_rooted else index])
    if is_rooted:
        root = arguments[index]
        check_root(plane, communicator, root)
    if communicator and algorithm == NEIGHBOR_EXCHANGE and communicator.source_count < 0:
        set_error(plane, TOPOLOGY_ERROR, communicator.handle)
    if plane.error:
        return Request(0)
    if is_rooted and root == PROC_NULL:
        return prepare_absence(plane, communicator, route)
    rank, size = communicator.transport.rank, communicator.transport.size
    input_use, output_use, is_inter = READS, WRITES, is_between_groups(call, communicator)
    if is_inter:
        size, is_scatter = communicator.peer_count, algorithm == SCATTER
        if not is_rooted or is_scatter == (root == ROOT):
            _parse_side(
                plane, call, route, inputs, 0, size if is_scatter or algorithm == ALLTOALL else 1
            )
        if not is_rooted or is_scatter != (root == ROOT):
            _parse_side(plane, call, route, outputs, output_index, 1 if is_scatter else size)
        algorithm += BETWEEN_GROUPS
    elif algorithm == NEIGHBOR_EXCHANGE:
        _parse_side(plane, call, route, inputs, 0, communicator.destination_count)
        _parse_side(plane, call, route, outputs, output_index, communicator.source_count)
    elif algorithm == SCATTER:
        if rank == root:
            _parse_side(plane, call, route, inputs, 0, size)
        if rank != root or arguments[output_index] != IN_PLACE:
            _parse_side(plane, call, route, outputs, output_index, 1)
        elif not plane.error:
            _select_block(outputs, inputs, route, rank)
            output_use = 0
    else:
        has_outputs = rank == root or not is_rooted
        if has_outputs:
            _parse_side(plane, call, route, outputs, output_index, size)
        if not has_outputs or arguments[0] != IN_PLACE:
            _parse_side(plane, call, route, inputs, 0, size if algorithm == ALLTOALL else 1)
        elif algorithm == ALLTOALL:
            copy_bytes(inputs, outputs, _SIDE_SIZE)
            input_use |= COPIES
        elif not plane.error:
            _select_block(inputs, outputs, route, rank)
    if not plane.error and algorithm < NEIGHBOR_EXCHANGE:
        _check_alias(plane, call, route, inputs, outputs, rank)
    is_vector = max(inputs.form, outputs.form) >= VECTOR_FORM or algorithm >= NEIGHBOR_EXCHANGE
    block_size = -1 if is_vector or plane.error else _measure_block(plane, inputs, outputs)
    has_type = is_vector and not is_inter and not plane.error
    element_type = _find_element_type(plane, route, inputs, outputs, rank) if has_type else -1
    if plane.error:
        return Request(0)
    request = create_request(plane, communicator)
    size_class = VECTOR_CLASS if is_vector else classify_size(block_size)
    plan = find_plan(plane, communicator, algorithm, TREE_ORDER, size_class, root)
    signature = pack_call(route.call_code, element_type, -1, -1 if is_inter else root)
    collective = add_collective(plane, request, plan, signature, block_size)
    if is_vector:
        _stage_blocks(plane, request, route, inputs, 0, input_use)
        _stage_blocks(plane, request, route, outputs, plan.input_count, output_use)
    else:
        source = _stage_side(request, inputs, input_use)
        set_buffers(collective, source, _stage_side(request, outputs, output_use), block_size, 1)
    return request


@native
def _check_alias(
    plane: Plane, call: Call, route: Route, inputs: _Side, outputs: _Side, rank: int
) -> None:
    """Detect, as MPICH does, a rank whose own block is in place without MPI_IN_PLACE."""
    if inputs.datatype != outputs.datatype or not (inputs.block_count and outputs.block_count):
        return
    if call.arguments[0] == IN_PLACE or call.arguments[_count_parameters(inputs.form)] == IN_PLACE:
        return
    if route.variant == ALLTOALL:
        is_alias = inputs.address == outputs.address and inputs.count == outputs.count
        is_alias &= inputs.counts == outputs.counts and inputs.datatypes == outputs.datatypes
        is_alias &= inputs.displacements == outputs.displacements
    else:
        datatype = inputs.datatype
        source = _get_address(inputs, route, datatype, rank)
        is_alias = source == _get_address(outputs, route, datatype, rank)
        is_alias &= datatype.extent == datatype.size and _get_count(outputs, route, rank) != 0
    if is_alias and _get_count(inputs, route, rank):
        report_alias(plane, call, inputs.address)


@native
def _get_element_type(route: Route, side: _Side) -> int:
    """Return -1 unless the side has data, all of which are numbers of one type and over 1 byte."""
    if side.datatype and side.datatype.element_size > 1:
        for index in range(side.block_count):
            if _get_count(side, route, index):
                return side.datatype.numpy_element
    return -1


@native
def _measure_own_block(route: Route, side: _Side, rank: int) -> int:
    return _get_count(side, route, rank) * side.datatype.size


@native
def _find_element_type(plane: Plane, route: Route, inputs: _Side, outputs: _Side, rank: int) -> int:
    """Return the type for the signature of a call whose ranks cannot compare their sizes."""
    if route.variant == ALLTOALL or route.variant == NEIGHBOR_EXCHANGE:
        return -1  # Each pair of ranks may have other types.
    sent_type, received_type = _get_element_type(route, inputs), _get_element_type(route, outputs)
    if not is_same_element(sent_type, received_type) and (
        _measure_own_block(route, inputs, rank) != _measure_own_block(route, outputs, rank)
    ):
        set_error(plane, ELEMENT_ERROR, 0)
    return max(sent_type, received_type)


@native
def _measure_block(plane: Plane, inputs: _Side, outputs: _Side) -> int:
    """Return the bytes of each block of a call whose blocks are all equal."""
    side = inputs if inputs.block_count else outputs
    size = side.count * side.datatype.size
    if outputs.block_count and outputs.count * outputs.datatype.size != size:
        set_error(plane, SIZE_ERROR, size)
    return size


@native
def _stage_side(request: Request, side: _Side, use: int) -> int:
    if not side.block_count:
        return 0
    return stage_buffer(request, side.address, side.block_count * side.count, side.datatype, use)


@native
def _stage_blocks(
    plane: Plane, request: Request, route: Route, side: _Side, first_block: int, use: int
) -> None:
    has_sources = route.variant == NEIGHBOR_EXCHANGE and use == WRITES
    for index in range(side.block_count):
        count, address, size = _get_count(side, route, index), 0, 0
        if count and not (has_sources and request.communicator.sources[index] == PROC_NULL):
            datatype = _get_datatype(plane, side, index)
            address, size = _get_address(side, route, datatype, index), count * datatype.size
            # A block keeps its content beyond a shorter message.
            address = stage_buffer(request, address, count, datatype, use | READS)
        set_block(request.collective.blocks[first_block + index], address, size, True)
