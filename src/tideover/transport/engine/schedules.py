"""Executes the plan of a collective call, as far as it can without blocking.

A plan is a list of instructions on the call's blocks (see `transport.plans`). A message with
several blocks holds them back to back, after their sizes if sizes vary.
"""

from tideover.native.functions import copy_bytes, native
from tideover.native.heap import allocate, free
from tideover.native.structures import Int64Array, get_size
from tideover.transport.engine.float_sums import add_floats, has_nan
from tideover.transport.engine.messaging import start_limited_send, start_receive
from tideover.transport.engine.operations import (
    append_operation,
    create_operation,
    pop_operation,
    release_operation,
    report_error,
)
from tideover.transport.engine.reductions import combine_buffers
from tideover.transport.engine.rings import wake_peers
from tideover.transport.engine.state import (
    ANY_SIZE,
    COLLECTIVE,
    RECEIVE,
    RECENT_CALL_COUNT,
    TRUNCATION_ERROR,
    UNEXPECTED_MESSAGE,
    Block,
    Blocks,
    Collective,
    Communicator,
    Engine,
    Header,
    Instruction,
    Operation,
    Plan,
    Queue,
)

# SEND_BLOCKS and RECEIVE_BLOCKS start a message. AWAIT_MESSAGES waits for all that are started.
# The blocks of COPY_BLOCK are the target and the source, and those of COMBINE_BLOCKS the result,
# the left operand and the right one. CHECK_SUMS stops the plan if one of its blocks has a NaN.
SEND_BLOCKS, RECEIVE_BLOCKS, AWAIT_MESSAGES, COPY_BLOCK, COMBINE_BLOCKS, CHECK_SUMS = range(6)

# The algorithms that `transport.plans` has a plan for.
BROADCAST, GATHER, SCATTER, ALLGATHER, ALLTOALL = range(5)
REDUCE, ALLREDUCE, REDUCE_SCATTER, SCAN, EXCLUSIVE_SCAN = range(5, 10)

# The size class of calls whose blocks have different sizes.
VECTOR_CLASS = 64

_COLLECTIVE_SIZE = get_size(Collective)
_BLOCK_SIZE = get_size(Block)


@native
def pack_call(code: int, element_type: int, operation: int, peer: int) -> int:
    """Return the first word of a `messages.SIGNATURE`."""
    return code | (element_type & 0xFF) << 8 | (operation & 0xFF) << 16 | peer << 32


@native
def classify_size(size: int) -> int:
    """Return the number of bits of `size`. Calls of one class have the same plan."""
    size_class = 0
    while size >> size_class:
        size_class += 1
    return size_class


@native
def begin_call(communicator: Communicator, call: int, call_size: int) -> Header:
    """Number a collective call. Return its header, valid for the next calls."""
    engine = communicator.engine
    header = engine.recent_calls[engine.recent_call_count % RECENT_CALL_COUNT]
    engine.recent_call_count += 1
    header.context, call_count = communicator.context + 1, communicator.call_count
    communicator.call_count += 1
    header.tag, header.call, header.call_size = call_count & 0x7FFFFFFF, call, call_size
    return header


@native
def create_collective(engine: Engine, header: Header, plan: Plan) -> Collective:
    """The caller sets the buffers or the blocks, and then calls `run_collective`."""
    block_count = plan.input_count + plan.output_count + plan.scratch_count
    collective = Collective(allocate(_COLLECTIVE_SIZE + block_count * _BLOCK_SIZE))
    collective.operation = create_operation(engine, COLLECTIVE, 0, header)
    collective.operation.collective = collective
    collective.plan, collective.blocks = plan, Blocks(collective + _COLLECTIVE_SIZE)
    collective.instruction_index = collective.segment_offset = collective.pending_count = 0
    collective.scratch = collective.reduction = collective.size = 0
    collective.finished.first = collective.retained.first = Operation(0)
    collective.is_waiting = False
    if plan.template_index < 0:
        for index in range(block_count):
            set_block(collective.blocks[index], 0, 0, False)
    return collective


@native
def set_block(block: Block, address: int, size: int, is_fixed: bool) -> None:
    block.address, block.size, block.is_fixed = address, size, is_fixed


@native
def set_buffers(
    collective: Collective, input_address: int, output_address: int, size: int, item_size: int
) -> None:
    """Give the blocks equal sizes. No slice of a segment splits an item."""
    collective.input_address, collective.output_address = input_address, output_address
    collective.size, collective.item_size = size, item_size
    _assign_blocks(collective)


@native
def _get_segment_size(collective: Collective) -> int:
    segment_size = collective.plan.segment_size
    return segment_size - segment_size % collective.item_size


@native
def _assign_blocks(collective: Collective) -> None:
    plan, blocks = collective.plan, collective.blocks
    start, block_size = collective.segment_offset, collective.size
    end = start + block_size * max(plan.input_count, plan.output_count)
    if plan.segment_size:
        end = min(start + _get_segment_size(collective), collective.size)
        block_size = end - start
        if plan.input_count > 1:
            row_size = plan.input_count * collective.item_size
            block_size = (block_size + row_size - 1) // row_size * collective.item_size
    for index in range(max(plan.input_count, plan.output_count)):
        offset = min(start + index * block_size, end)
        size = min(block_size, end - offset)
        if index < plan.input_count:
            set_block(blocks[index], collective.input_address + offset, size, True)
        if index < plan.output_count:
            address = collective.output_address + offset
            set_block(blocks[plan.input_count + index], address, size, True)
    if plan.scratch_count and not collective.scratch:  # The first segment is the largest.
        collective.scratch = allocate(plan.scratch_count * block_size)
    first, size = plan.input_count + plan.output_count, blocks[plan.template_index].size
    for index in range(plan.scratch_count):
        set_block(blocks[first + index], collective.scratch + index * size, size, True)


@native
def rewind_collective(engine: Engine, collective: Collective) -> None:
    """Let a collective that is new or complete run from its start."""
    while collective.retained.first:
        release_operation(engine, pop_operation(collective.retained))
    collective.operation.is_complete, collective.instruction_index = False, 0
    if collective.segment_offset:
        collective.segment_offset = 0
        _assign_blocks(collective)


@native
def release_collective(engine: Engine, collective: Collective) -> None:
    """Release all but `collective.operation`."""
    while collective.retained.first:
        release_operation(engine, pop_operation(collective.retained))
    free(collective.scratch)
    free(collective)


@native
def run_ready_collectives(engine: Engine) -> None:
    while engine.ready:
        collective = engine.ready
        engine.ready = collective.next_ready
        run_collective(engine, collective)


@native
def run_collective(engine: Engine, collective: Collective) -> None:
    plan = collective.plan
    while True:
        while collective.instruction_index < plan.instruction_count:
            if not _execute(engine, collective, plan.instructions[collective.instruction_index]):
                return
            collective.instruction_index += 1
        if not plan.segment_size:
            break
        collective.segment_offset += _get_segment_size(collective)
        if collective.segment_offset >= collective.size:
            break
        collective.instruction_index = 0
        _assign_blocks(collective)
    collective.operation.is_complete = True


@native
def _execute(engine: Engine, collective: Collective, instruction: Instruction) -> bool:
    """Return False if the collective must wait."""
    kind, blocks, indices = instruction.kind, collective.blocks, instruction.blocks
    if kind == SEND_BLOCKS:
        _send_blocks(engine, collective, instruction)
    elif kind == RECEIVE_BLOCKS:
        size = _measure_adjacent_blocks(collective, instruction)
        address, header = blocks[indices[0]].address, collective.operation.header
        collective.pending_count += 1
        receive = start_receive(engine, instruction.peers[0], header, address, size, collective)
        receive.instruction = instruction
    elif kind == AWAIT_MESSAGES:
        wake_peers(engine)
        collective.is_waiting = collective.pending_count > 0
        if collective.is_waiting:
            return False
        while collective.finished.first:
            _finish_message(engine, collective, pop_operation(collective.finished))
    elif kind == COPY_BLOCK:
        source = blocks[indices[1]]
        _store_block(
            engine, collective, blocks[indices[0]], source.address, source.size, engine.rank
        )
    elif kind == CHECK_SUMS:
        for position in range(instruction.block_count):
            block = blocks[indices[position]]
            if has_nan(-collective.reduction, block.address, block.size):
                collective.next_ready, engine.combining = engine.combining, collective
                return False
    elif collective.reduction < 0:
        result, left, right = blocks[indices[0]], blocks[indices[1]], blocks[indices[2]]
        add_floats(-collective.reduction, result.address, left.address, right.address, left.size)
    elif collective.reduction:
        element_type, operation = (
            collective.reduction >> 8 & 0xFF,
            collective.reduction >> 16 & 0xFF,
        )
        result, left, right = blocks[indices[0]], blocks[indices[1]], blocks[indices[2]]
        combine_buffers(
            element_type, operation, result.address, left.address, right.address, left.size
        )
    else:
        collective.next_ready, engine.combining = engine.combining, collective
        return False
    return True


@native
def get_operand(collective: Collective, position: int) -> Block:
    """Return a block of the current instruction."""
    instruction = collective.plan.instructions[collective.instruction_index]
    return collective.blocks[instruction.blocks[position]]


@native
def _allocate_in(engine: Engine, queue: Queue, header: Header, size: int) -> int:
    """Return memory that lasts until the operations of `queue` are released."""
    holder = create_operation(engine, UNEXPECTED_MESSAGE, 0, header)
    holder.address, holder.owns_memory = allocate(size), True
    append_operation(queue, holder)
    return holder.address


@native
def _measure_adjacent_blocks(collective: Collective, instruction: Instruction) -> int:
    """Return the total size if a message can be read or written in place, else `ANY_SIZE`."""
    first = collective.blocks[instruction.blocks[0]]
    if not first.is_fixed or (instruction.block_count > 1 and collective.plan.template_index < 0):
        return ANY_SIZE
    size = first.size
    for position in range(1, instruction.block_count):
        block = collective.blocks[instruction.blocks[position]]
        if block.address != first.address + size:
            return ANY_SIZE
        size += block.size
    return size


@native
def _send_blocks(engine: Engine, collective: Collective, instruction: Instruction) -> None:
    first, header = collective.blocks[instruction.blocks[0]], collective.operation.header
    address, header.size = first.address, first.size
    if instruction.block_count > 1:
        header.size = _measure_adjacent_blocks(collective, instruction)
        if header.size == ANY_SIZE:
            address = _pack_blocks(engine, collective, instruction)
    engine.serial += 1
    multicast_id = engine.serial if instruction.peer_count > 1 else 0
    for position in range(instruction.peer_count):
        send = start_limited_send(
            engine, instruction.peers[position], header, address, multicast_id
        )
        if send:
            send.parent = collective
            collective.pending_count += 1


@native
def _pack_blocks(engine: Engine, collective: Collective, instruction: Instruction) -> int:
    """Return the address of the message, and set the size in the collective's header."""
    count = instruction.block_count
    size = offset = 8 * count if collective.plan.template_index < 0 else 0
    for position in range(count):
        size += collective.blocks[instruction.blocks[position]].size
    collective.operation.header.size = size
    address = _allocate_in(engine, collective.finished, collective.operation.header, size)
    for position in range(count):
        block = collective.blocks[instruction.blocks[position]]
        if collective.plan.template_index < 0:
            Int64Array(address)[position] = block.size
        copy_bytes(address + offset, block.address, block.size)
        offset += block.size
    return address


@native
def _finish_message(engine: Engine, collective: Collective, message: Operation) -> None:
    is_retained = False
    if message.kind == RECEIVE:
        instruction, address, size = message.instruction, message.address, message.header.size
        has_sizes = instruction.block_count > 1 and collective.plan.template_index < 0
        address += 8 * instruction.block_count if has_sizes else 0
        is_in_place = instruction.block_count > 1 and not message.owns_memory
        for position in range(0 if is_in_place else instruction.block_count):
            block = collective.blocks[instruction.blocks[position]]
            if instruction.block_count > 1:
                size = Int64Array(message.address)[position] if has_sizes else block.size
            _store_block(engine, collective, block, address, size, message.peer_rank)
            is_retained |= not block.is_fixed
            address += size
    if is_retained:
        append_operation(collective.retained, message)
    else:
        release_operation(engine, message)


@native
def _store_block(
    engine: Engine, collective: Collective, block: Block, address: int, size: int, source: int
) -> None:
    if not block.is_fixed:
        block.address = address
    elif size > block.size:
        header = collective.operation.header
        header.size = size
        report_error(engine, TRUNCATION_ERROR, source, header, header, block.size)
        return
    elif block.address != address:
        copy_bytes(block.address, address, size)
    block.size = size
