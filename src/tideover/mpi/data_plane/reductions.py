"""Prepares reductions, and combines their blocks with a kernel or with the user's function."""

# A test for membership in a tuple would be a loop.
# ruff: noqa: SIM109

from errno import ENOMEM

from tideover.mpi.data_plane.buffers import (
    COPIES,
    READS,
    WRITES,
    check_buffer,
    copy_items,
    copy_stagings,
    load_integer,
    stage_buffer,
)
from tideover.mpi.data_plane.cache import (
    check_pointer,
    find_communicator,
    find_datatype,
    find_plan,
    find_reduction,
    set_error,
)
from tideover.mpi.data_plane.client import Call, Status
from tideover.mpi.data_plane.collectives import (
    add_collective,
    check_root,
    is_between_groups,
    prepare_absence,
)
from tideover.mpi.data_plane.constants import (
    BETWEEN_GROUPS,
    COMMUTATIVE_ORDER,
    COUNT_ERROR,
    IN_PLACE,
    INTERCOMMUNICATOR_ERROR,
    RANK_ORDER,
    ROOT,
    SUM_ORDER,
    TREE_ORDER,
    VECTOR_FORM,
)
from tideover.mpi.data_plane.kernels import (
    COMPLEX64,
    COMPLEX128,
    FLOAT32,
    FLOAT64,
    SUM,
    combine_elements,
)
from tideover.mpi.data_plane.requests import (
    create_request,
    finish_request,
    get_request,
    set_buffer,
)
from tideover.mpi.data_plane.state import (
    Communicator,
    Plane,
    Reduction,
    Request,
    Route,
)
from tideover.mpi.data_plane.usage_checks import report_alias
from tideover.native import libc
from tideover.native.functions import copy_bytes, native
from tideover.native.heap import allocate
from tideover.native.structures import get_size
from tideover.transport.engine.operations import release_operation
from tideover.transport.engine.reductions import has_kernel
from tideover.transport.engine.schedules import (
    ALLREDUCE,
    CHECK_SUMS,
    EXCLUSIVE_SCAN,
    REDUCE,
    REDUCE_SCATTER,
    SCAN,
    classify_size,
    create_collective,
    get_operand,
    pack_call,
    release_collective,
    run_collective,
    set_block,
    set_buffers,
)
from tideover.transport.engine.state import Collective, Engine, Plan
from tideover.transport.messages import PROC_NULL

_REDUCTION_SIZE = get_size(Reduction)
_ALIGNMENT = 64


@native
def _get_part_count(call: Call, route: Route, rank: int) -> int:
    """Return the items that `rank` gets."""
    if route.receive_form == VECTOR_FORM:
        return load_integer(call.arguments[2], rank, route.is_large)
    return call.arguments[2]


@native
def _count_inputs(plane: Plane, call: Call, route: Route, rank_count: int) -> int:
    if route.variant != REDUCE_SCATTER:
        return call.arguments[2]
    total_count = 0
    for rank in range(rank_count):
        count = _get_part_count(call, route, rank)
        if count < 0:
            set_error(plane, COUNT_ERROR, count)
        total_count += count
    return total_count


@native
def prepare_reduction(plane: Plane, call: Call, route: Route) -> Request:
    """(input, output, count or counts, datatype, operation, [root], communicator, ...)"""
    arguments, algorithm = call.arguments, route.variant
    communicator = find_communicator(plane, arguments[6 if algorithm == REDUCE else 5])
    root = arguments[5] if algorithm == REDUCE else -1
    if algorithm == REDUCE:
        check_root(plane, communicator, root)
        if root == PROC_NULL and not plane.error:
            return prepare_absence(plane, communicator, route)
    datatype = find_datatype(plane, arguments[3])
    reduction = find_reduction(plane, call, arguments[4], datatype)
    is_inter = bool(communicator) and is_between_groups(call, communicator)
    if is_inter and algorithm >= SCAN:
        set_error(plane, INTERCOMMUNICATOR_ERROR, 0)
    if route.receive_form == VECTOR_FORM:
        check_pointer(plane, call, 2)
    if plane.error:
        return Request(0)
    rank, source, target = communicator.local_rank, arguments[0], arguments[1]
    input_count = _count_inputs(plane, call, route, communicator.local_size)
    is_root = root == (ROOT if is_inter else rank)
    output_count = _get_part_count(call, route, rank)
    if (algorithm == REDUCE and not is_root) or (algorithm == EXCLUSIVE_SCAN and not rank):
        output_count = 0
    if source == IN_PLACE and (algorithm != REDUCE or is_root) and not is_inter:
        source = target
    size = input_count * datatype.size
    if root == ROOT:
        input_count = 0
    check_buffer(plane, source, input_count, datatype)
    check_buffer(plane, target, output_count, datatype)
    if arguments[0] == target and input_count and (algorithm != REDUCE or is_root) and not is_inter:
        report_alias(plane, call, target)
    if plane.error:
        return Request(0)
    request = create_request(plane, communicator)
    set_buffer(request, 0, 0, datatype)
    request.datatype_handle = arguments[3]
    copy_bytes(request.reduction, reduction, _REDUCTION_SIZE)
    if is_inter:
        collective = _add_remote_reduction(plane, request, route, size, root)
    else:
        collective = _add_reduction(plane, request, route, size, root)
    # Only the plans of ALLREDUCE have read each input block before they write its output block.
    needs_copy = source == target and (algorithm != ALLREDUCE or _may_be_repeated(collective.plan))
    use = READS | COPIES if needs_copy else READS
    source = stage_buffer(request, source, input_count, datatype, use)
    target = stage_buffer(request, target, output_count, datatype, WRITES)
    if algorithm == REDUCE_SCATTER and not is_inter:
        _assign_parts(call, route, request, source, target)
    else:
        set_buffers(collective, source, target, size, max(datatype.element_size, 1))
    if algorithm == REDUCE_SCATTER and is_inter:
        offset, last = (
            _count_inputs(plane, call, route, rank) * datatype.size,
            1 + collective.plan.scratch_count,
        )
        size, blocks = output_count * datatype.size, collective.blocks
        set_block(blocks[last], blocks[last - 1].address + offset, size, True)
        set_block(blocks[1], target, size, True)
    return request


@native
def _may_be_repeated(plan: Plan) -> bool:
    count = plan.instruction_count
    return count > 0 and plan.instructions[count - 1].kind == CHECK_SUMS


@native
def _get_number_size(element: int) -> int:
    """Return the `number_size` of `float_sums`, or 0 for any other element."""
    if element == FLOAT64 or element == COMPLEX128:
        return 8
    return 4 if element == FLOAT32 or element == COMPLEX64 else 0


@native
def _add_remote_reduction(
    plane: Plane, request: Request, route: Route, size: int, root: int
) -> Collective:
    order = COMMUTATIVE_ORDER if request.reduction.is_commutative else RANK_ORDER
    plan = find_plan(plane, request.communicator, route.variant + BETWEEN_GROUPS, order, 0, root)
    signature = pack_call(route.call_code, -1, request.reduction.code, -1)
    return add_collective(plane, request, plan, signature, size)


@native
def _add_reduction(
    plane: Plane, request: Request, route: Route, size: int, root: int
) -> Collective:
    datatype, code, algorithm = request.datatype, request.reduction.code, route.variant
    order = COMMUTATIVE_ORDER if request.reduction.is_commutative else RANK_ORDER
    if plane.uses_tree_order or (code and datatype.has_exact_operations):
        order = TREE_ORDER
    number_size = _get_number_size(datatype.element) if code == SUM and order != TREE_ORDER else 0
    if number_size and algorithm == ALLREDUCE:
        order = SUM_ORDER
    # Class 0 has no segments, which would split the items that a user's operation gets.
    size_class = classify_size(size) if code or algorithm == REDUCE_SCATTER else 0
    is_block_scatter = algorithm == REDUCE_SCATTER and route.receive_form != VECTOR_FORM
    if is_block_scatter and route.is_immediate and size:  # MPICH counts its items, not its bytes.
        size_class = classify_size(size // datatype.size)
    plan = find_plan(plane, request.communicator, algorithm, order, size_class, max(root, 0))
    signature = pack_call(route.call_code, -1, code, root)
    collective = add_collective(plane, request, plan, signature, size)
    collective.reduction = -number_size
    if order == TREE_ORDER and has_kernel(datatype.numpy_element, code):
        collective.reduction = pack_call(0, datatype.numpy_element, code, 0)
    return collective


@native
def _assign_parts(call: Call, route: Route, request: Request, source: int, target: int) -> None:
    """Set the blocks of a reduce-scatter. Each scratch block has the size of this rank's part."""
    collective, item_size = request.collective, request.datatype.size
    blocks, plan = collective.blocks, collective.plan
    for rank in range(plan.input_count):
        size = _get_part_count(call, route, rank) * item_size
        set_block(blocks[rank], source, size, True)
        source += size
    size = blocks[request.communicator.transport.rank].size
    set_block(blocks[plan.input_count], target, size, True)
    collective.scratch = allocate(plan.scratch_count * size)
    for index in range(plan.scratch_count):
        set_block(
            blocks[plan.input_count + 1 + index], collective.scratch + index * size, size, True
        )


@native
def _continue_collective(engine: Engine, collective: Collective) -> None:
    collective.instruction_index += 1
    run_collective(engine, collective)


@native
def _repeat_sum(plane: Plane, request: Request) -> None:
    """Start an Allreduce again, with MPICH's order of NaNs. It keeps its tag."""
    engine, first = plane.engine, request.collective
    size_class = classify_size(first.size)
    plan = find_plan(plane, request.communicator, ALLREDUCE, COMMUTATIVE_ORDER, size_class, 0)
    request.collective = second = create_collective(engine, first.operation.header, plan)
    second.operation.address, second.reduction = request, first.reduction
    set_buffers(second, first.input_address, first.output_address, first.size, first.item_size)
    release_operation(engine, first.operation)
    release_collective(engine, first)
    run_collective(engine, second)


@native
def combine_blocks(plane: Plane) -> None:
    """Continue each collective of `Engine.combining`, or mark it for a callback."""
    engine = plane.engine
    while engine.combining:
        collective = engine.combining
        engine.combining, request = collective.next_ready, Request(collective.operation.address)
        if collective.reduction < 0:  # The transport adds these itself, but has found a NaN.
            _repeat_sum(plane, request)
            continue
        result, left = get_operand(collective, 0), get_operand(collective, 1)
        if request.reduction.code:
            element, right = request.datatype.element, get_operand(collective, 2)
            combine_elements(
                plane,
                element,
                request.reduction.code,
                result.address,
                left.address,
                right.address,
                left.size,
            )
        elif left.size:
            request.needs_callback = True
            plane.callback_count += 1
            continue
        _continue_collective(engine, collective)


@native
def _set_callback(call: Call, reduction: Reduction, left: int, right: int, count: int) -> None:
    values = call.callback_arguments
    call.callback, values.first = reduction.adapter, reduction.function
    values.second, values.third, values.fourth = left, right, count


@native
def begin_callback(plane: Plane, call: Call) -> None:
    """Let `call` run the user's operation of a request. An image has the operands' memory."""
    index = 0
    while not (plane.requests[index].is_used and plane.requests[index].needs_callback):
        index += 1
    request = plane.requests[index]
    request.needs_callback, request.is_in_callback = False, True
    plane.callback_count -= 1
    datatype = request.datatype
    left, right = get_operand(request.collective, 1), get_operand(request.collective, 2)
    count = left.size // datatype.size
    last_offset = (count - 1) * datatype.extent
    start, stop = datatype.lower_bound, datatype.upper_bound
    if 0 <= start < datatype.extent:  # The function may copy the padding of the items.
        start, stop = 0, max(stop, datatype.extent)
    start, stop = start + min(last_offset, 0) & -_ALIGNMENT, stop + max(last_offset, 0)
    span = stop - start + _ALIGNMENT - 1 & -_ALIGNMENT
    call.combining_request, call.operands = request.handle, libc.calloc(2, span)
    if not call.operands:
        libc.abort_with_error(plane.failure_message, ENOMEM)
    origin = call.operands - start
    copy_items(datatype, origin, left.address, left.size, False)
    copy_items(datatype, origin + span, right.address, left.size, False)
    _set_callback(call, request.reduction, origin, origin + span, count)
    call.callback_arguments.fifth = request.datatype_handle


@native
def finish_callback(plane: Plane, call: Call) -> None:
    request = get_request(plane, call.combining_request)
    result, size = get_operand(request.collective, 0), get_operand(request.collective, 1).size
    copy_items(request.datatype, call.callback_arguments.third, result.address, size, True)
    libc.free(call.operands)
    call.combining_request, request.is_in_callback = 0, False
    _continue_collective(plane.engine, request.collective)


@native
def reduce_locally(plane: Plane, call: Call) -> bool:
    """(input, output, count, datatype, operation). Return whether `call` has a callback to run."""
    arguments = call.arguments
    count, datatype = arguments[2], find_datatype(plane, arguments[3])
    reduction = find_reduction(plane, call, arguments[4], datatype)
    check_buffer(plane, arguments[0], count, datatype)
    check_buffer(plane, arguments[1], count, datatype)
    if count and arguments[0] == arguments[1]:
        report_alias(plane, call, arguments[0])
    if plane.error or not count:
        return False
    if not reduction.code:
        _set_callback(call, reduction, arguments[0], arguments[1], count)
        call.callback_arguments.fifth = arguments[3]
        return True
    request = create_request(plane, Communicator(0))
    left = stage_buffer(request, arguments[0], count, datatype, READS)
    right = stage_buffer(request, arguments[1], count, datatype, READS | WRITES)
    copy_stagings(request, READS)
    combine_elements(
        plane, datatype.element, reduction.code, right, left, right, count * datatype.size
    )
    finish_request(plane, request, Status(0))
    return False
