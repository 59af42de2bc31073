"""Collects the instructions of a plan, and encodes them for the engine."""

import ctypes
from array import array
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from tideover.native.heap import allocate
from tideover.native.structures import Int32Array, get_size
from tideover.transport.engine.schedules import (
    AWAIT_MESSAGES,
    CHECK_SUMS,
    COMBINE_BLOCKS,
    COPY_BLOCK,
    RECEIVE_BLOCKS,
    SEND_BLOCKS,
)
from tideover.transport.engine.state import Instruction, Instructions, Plan


class Step(NamedTuple):
    kind: int
    peers: Sequence[int] = ()
    blocks: Sequence[int] = ()


class PlanDescription(NamedTuple):
    """The fields of `engine.state.Plan`. The peers of `steps` are world ranks."""

    steps: list[Step]
    input_count: int
    output_count: int
    scratch_count: int
    template_index: int
    segment_size: int


class PlanBuilder:
    """Blocks are indices: the inputs from 0, then `outputs`, then scratch blocks.

    Attributes:
        template_index: The block whose size each scratch block has, if sizes are equal.
        segment_size: See `engine.state.Plan`.
    """

    def __init__(self, input_count: int, output_count: int, template_index: int = 0) -> None:
        self.outputs = range(input_count, input_count + output_count)
        self.template_index = template_index
        self.segment_size = 0
        self.steps: list[Step] = []
        self._block_count = self.outputs.stop
        self._has_open_messages = False

    def add_scratch(self, count: int) -> range:
        self._block_count += count
        return range(self._block_count - count, self._block_count)

    def send(self, peers: Iterable[int], blocks: Sequence[int]) -> None:
        """Send one message to each peer. Messages between two ranks arrive in order."""
        if (peers := list(peers)) and len(blocks):
            self.steps.append(Step(SEND_BLOCKS, peers, blocks))
            self._has_open_messages = True

    def receive(self, peer: int, blocks: Sequence[int]) -> None:
        if len(blocks):
            self.steps.append(Step(RECEIVE_BLOCKS, [peer], blocks))
            self._has_open_messages = True

    def await_messages(self) -> None:
        if self._has_open_messages:
            self.steps.append(Step(AWAIT_MESSAGES))
        self._has_open_messages = False

    def copy(self, target: int, source: int) -> None:
        self.steps.append(Step(COPY_BLOCK, (), [target, source]))

    def combine(self, left: int, right: int, *, may_reuse_left: bool) -> int:
        """Return the block of the result."""
        is_reused = may_reuse_left and left >= self.outputs.stop
        result = left if is_reused else self.add_scratch(1)[0]
        self.combine_into(result, left, right)
        return result

    def combine_into(self, result: int, left: int, right: int) -> None:
        self.steps.append(Step(COMBINE_BLOCKS, (), [result, left, right]))

    def check_sums(self) -> None:
        self.await_messages()
        self.steps.append(Step(CHECK_SUMS, (), self.outputs))

    def move(self, target: int, source: int) -> None:
        """Like `copy`, for a `source` that is not used again."""
        last_step = self.steps[-1] if self.steps else Step(AWAIT_MESSAGES)
        if last_step.kind == COMBINE_BLOCKS and last_step.blocks[0] == source:
            self.steps[-1] = last_step._replace(blocks=[target, *last_step.blocks[1:]])
        else:
            self.copy(target, source)

    def describe(self, members: Sequence[int], has_equal_sizes: bool) -> PlanDescription:
        self.await_messages()
        return PlanDescription(
            [
                Step(step.kind, [members[peer] for peer in step.peers], list(step.blocks))
                for step in self.steps
            ],
            self.outputs.start,
            len(self.outputs),
            self._block_count - self.outputs.stop,
            self.template_index if has_equal_sizes else -1,
            self.segment_size,
        )


def encode_plan(description: PlanDescription, plan: Plan) -> None:
    """Fill `plan`. Its `indices` come from the selected heap."""
    steps = description.steps
    indices = array("i", [item for step in steps for item in (*step.peers, *step.blocks)])
    instructions_size = len(steps) * get_size(Instruction)
    plan.indices = memory = Int32Array(allocate(instructions_size + 4 * len(indices)))
    plan.instruction_count, plan.instructions = len(steps), Instructions(memory)
    address = memory + instructions_size
    ctypes.memmove(address, indices.tobytes(), 4 * len(indices))
    for index, step in enumerate(steps):
        instruction = Instructions(memory)[index]
        instruction.kind = step.kind
        instruction.peer_count, instruction.peers = len(step.peers), Int32Array(address)
        address += 4 * len(step.peers)
        instruction.block_count, instruction.blocks = len(step.blocks), Int32Array(address)
        address += 4 * len(step.blocks)
    plan.input_count, plan.output_count = description.input_count, description.output_count
    plan.scratch_count, plan.template_index = description.scratch_count, description.template_index
    plan.segment_size = description.segment_size
