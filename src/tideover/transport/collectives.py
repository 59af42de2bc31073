"""Runs the collective calls of one communicator on the engine, or takes them from a log."""

import copy
import functools
import pickle
from collections.abc import Callable, Hashable, Sequence
from typing import Any, NamedTuple

import numpy as np

from tideover.native.structures import Int32Array, Int64Array
from tideover.transport.endpoint import Endpoint
from tideover.transport.engine import bindings
from tideover.transport.engine.schedules import (
    OBJECT_CLASS,
    VECTOR_CLASS,
    classify_size,
    count_calls,
    get_plan_key,
)
from tideover.transport.engine.state import RECENT_CALL_COUNT, Communicator, Header, Plan
from tideover.transport.layouts import StagingBuffer
from tideover.transport.members import Members
from tideover.transport.messages import NO_SIGNATURE, Payload
from tideover.transport.pending import PendingCall
from tideover.transport.plans.builder import PlanBuilder
from tideover.transport.plans.selection import select_plan
from tideover.transport.plans.topology import Topology

Combine = Callable[[bytes, bytes], Payload]
Epilogue = Callable[[tuple[Any, ...]], object]


class Reduction(NamedTuple):
    """How to combine two buffers.

    Attributes:
        kernel: The engine's code for the combination, or 0 if it calls `combine`.
        item_size: 0 if `combine` needs the whole buffers.
    """

    combine: Combine | None = None
    kernel: int = 0
    item_size: int = 1


_NO_REDUCTION = Reduction()


@functools.lru_cache(maxsize=64)
def _create_topology(members: Members, rank: int, group_size: int) -> Topology:
    return Topology(members, rank, group_size)


@functools.lru_cache(maxsize=256)
def _create_plan(
    topology: Topology, members: Members, algorithm: int, size_class: int, root: int, radix: int
) -> Plan:
    """Cached, since a program may create an equal communicator in every step."""
    builder = select_plan(topology, algorithm, size_class, root, radix)
    return builder.build(members, has_equal_sizes=size_class < VECTOR_CLASS)


def get_collectives(endpoint: Endpoint, members: Members, context: int) -> "Collectives":
    """Return the one object of the even `context`, so that its calls have one numbering."""
    collectives = endpoint.communicators.get(context)
    if collectives is None:
        collectives = endpoint.communicators[context] = Collectives(endpoint, members, context)
    endpoint.step_objects.append(collectives)
    return collectives


class Collectives:
    """Each call is `begin`, then a `run_` method unless it is replayed, then a `finish_` method.

    Attributes:
        communicator: What the engine knows of the communicator.
    """

    def __init__(self, endpoint: Endpoint, members: Members, context: int) -> None:
        self._endpoint = endpoint
        self._engine = endpoint.engine
        self._members = members
        self._rank = members.index(endpoint.rank)
        self._context = context + 1
        self._signature = NO_SIGNATURE
        self._header = Header(0)
        self._plans: dict[Hashable, Plan] = {}
        self._pending_call: PendingCall | None = None
        self.communicator = communicator = Communicator.create()
        communicator.engine, communicator.context = endpoint.engine, context
        communicator.rank, communicator.size, communicator.plans = (
            self._rank,
            len(members),
            self._plans,
        )
        communicator.flag = Int64Array.create(1)
        if isinstance(members, range):
            communicator.first_member, communicator.stride = members.start, members.step
        else:
            communicator.members = Int32Array.wrap(np.array(members, np.int32))

    @functools.cached_property
    def topology(self) -> Topology:
        return _create_topology(self._members, self._rank, self._endpoint.group_size)

    def discard_plans(self) -> None:
        self._plans.clear()

    def create_nonblocking(self, call: PendingCall) -> "Collectives":
        """Return an object whose one call only starts, and leaves the rest to `call`."""
        collectives = copy.copy(self)
        collectives._pending_call = call
        return collectives

    def identify_next_call(self) -> tuple[int, int, int]:
        """Return a value that all ranks share, and that no other call in the job has."""
        return self._context, self._endpoint.step, count_calls(self.communicator)

    def begin(self, signature: bytes) -> bool:
        """Number the call within its step. Return whether it runs live instead of from a log."""
        self._signature = signature
        self._header = bindings.number_call(self.communicator, signature)
        if self._endpoint.note_call is not None:
            self._endpoint.note_call("collective", (self._context, self._members[0], 0))
        return not self._endpoint.is_replaying

    def continue_call(self, signature: bytes) -> bool:
        """Like `begin`, for further messages of the newest call."""
        self._signature = signature
        index = (self._engine.recent_call_count - 1) % RECENT_CALL_COUNT
        self._header = self._engine.recent_calls[index]
        return not self._endpoint.is_replaying

    def run_uniform(
        self,
        algorithm: int,
        source: Payload | None,
        target: memoryview | None,
        size: int,
        root: int = 0,
        reduction: Reduction = _NO_REDUCTION,
        epilogue: Epilogue | None = None,
    ) -> None:
        """Every block of `source` and `target` has `size` bytes."""
        combine, kernel, item_size = reduction
        plan = self.get_plan(algorithm, classify_size(size) if item_size else 0, root)
        owner = combine, plan, source, target
        handle = bindings.start_uniform_collective(
            self._engine, self._header, owner, size, item_size, kernel
        )
        self._complete(handle, 0, epilogue)

    def run_vector(
        self, plan: Plan, inputs: list[Any], outputs: list[Any], check_sizes: Epilogue | None
    ) -> None:
        """An output may be larger than its block. `check_sizes` gets the sizes of the blocks."""
        owner = None, plan, inputs, outputs
        handle = bindings.start_variable_collective(self._engine, self._header, owner)
        self._complete(handle, len(outputs) if check_sizes else 0, check_sizes)

    def run_objects(
        self, plan: Plan, inputs: list[Any], output_count: int, combine: Combine | None = None
    ) -> Sequence[bytes]:
        """Return the first `output_count` outputs, which have any sizes."""
        owner: object = combine, plan, inputs, []
        handle = bindings.start_variable_collective(self._engine, self._header, owner)
        outputs: Sequence[bytes] = bindings.finish_collective(self._engine, handle, output_count)
        return outputs

    def get_plan(self, algorithm: int, size_class: int = OBJECT_CLASS, root: int = 0) -> Plan:
        key = get_plan_key(algorithm, size_class, root)
        if (plan := self._plans.get(key)) is None:
            arguments = algorithm, size_class, root, self._endpoint.radix
            plan = self._plans[key] = _create_plan(self.topology, self._members, *arguments)
        return plan

    def get_custom_plan(self, create_builder: Callable[..., PlanBuilder], *arguments: Any) -> Plan:
        """Return the plan of `create_builder(*arguments)`, for blocks of any sizes."""
        if (plan := self._plans.get(arguments)) is None:
            plan = create_builder(*arguments).build(self._members, has_equal_sizes=False)
            self._plans[arguments] = plan
        return plan

    def _complete(self, handle: int, size_count: int, epilogue: Epilogue | None) -> None:
        if (call := self._pending_call) is None:
            self._wait(handle, size_count, epilogue)
        else:
            call.handles.append(handle)
            call.epilogues.append(functools.partial(self._wait, handle, size_count, epilogue))
            bindings.push_collective(self._engine)

    def _wait(self, handle: int, size_count: int, epilogue: Epilogue | None) -> None:
        sizes = bindings.finish_collective(self._engine, handle, size_count)
        if epilogue is not None:
            epilogue(sizes)

    def finish_buffers(self, outputs: Sequence[memoryview]) -> None:
        """Record `outputs` as the result of the call, or fill them from the log."""
        if (call := self._pending_call) is not None:
            self._pending_call = None
            call.epilogues.append(functools.partial(self.finish_buffers, outputs))
            return
        if self._endpoint.log is not None:
            self._endpoint.log.transfer_buffers(self._signature, self._context, outputs=outputs)
        previous_owner = None
        for output in outputs:
            # Adjacent blocks may be parts of one staging buffer.
            owner: object = output.obj
            if type(owner) is StagingBuffer and owner is not previous_owner:
                previous_owner = owner
                owner.unpack()

    def finish_object(self, result: Any) -> Any:
        """Record and return `result`, or return the logged one. Pickling must not change it."""
        if self._endpoint.log is not None:
            return self._endpoint.log.transfer_object(self._signature, self._context, result)
        return result

    def finish_pickles(self, pickles: Sequence[bytes]) -> list[Any]:
        """Return the objects. Their bytes are logged, since pickling again could reorder a set."""
        return [pickle.loads(item) for item in self.finish_object(pickles)]
