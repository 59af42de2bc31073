"""The collective methods of a communicator: argument handling around the algorithms.

Every method has the same shape: check the arguments, `begin`, run the algorithm unless the call is
replayed, and `finish`, which records or replays the result.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any

import numpy as np

from tideover.errors import ProgramError
from tideover.rank.mpi.barriers import join_announcements
from tideover.rank.mpi.buffers import (
    check_element_types,
    is_in_place,
    parse_blocks,
    parse_buffer,
    parse_equal_blocks,
    parse_typed_blocks,
    parse_vector_blocks,
)
from tideover.rank.mpi.datatypes import BYTE, DATATYPES_BY_TYPECHAR, Datatype
from tideover.rank.mpi.operations import LOR, SUM, Op, decode_operand, encode_object, reduce_objects
from tideover.rank.mpi.point_to_point import PointToPoint
from tideover.transport.collectives import Collectives
from tideover.transport.engine.schedules import (
    ALLGATHER,
    ALLREDUCE,
    ALLTOALL,
    BROADCAST,
    EXCLUSIVE_SCAN,
    GATHER,
    REDUCE,
    REDUCE_SCATTER,
    SCAN,
    SCATTER,
    VECTOR_CLASS,
)
from tideover.transport.engine.state import Plan
from tideover.transport.layouts import StagingBuffer, allocate_buffer
from tideover.transport.messages import (
    VECTOR_ELEMENT_TYPES,
    OperationCode,
    Payload,
    convert_to_integer,
    create_signature,
)

BlockParser = Callable[[Any, int, bool], tuple[list[memoryview], Datatype]]
ObjectOperation = Op | Callable[[Any, Any], Any]

_NO_BLOCKS: tuple[list[memoryview], Datatype] = [], BYTE
_BARRIER_SIGNATURE = create_signature("Barrier")
_FLAG_REDUCTION = LOR.create_reduction(DATATYPES_BY_TYPECHAR["?"])


def synchronize(collectives: Collectives, signature: bytes, flag: bool = False) -> bool:
    """Wait for all ranks, and return whether any has set `flag`."""
    buffer = memoryview(bytearray((flag,)))
    if collectives.begin(signature):
        collectives.run_uniform(ALLREDUCE, buffer, buffer, 1, 0, _FLAG_REDUCTION)
    collectives.finish_buffers((buffer,))
    return bool(buffer[0])


class CollectiveCalls(PointToPoint):
    def Barrier(self) -> None:
        endpoint = self._endpoint
        exchange = endpoint.barrier_exchange
        if exchange is None or self.size != endpoint.size:
            self._synchronize_flag(False)
            return
        own, announcements = exchange.create_announcement(), []
        if self._synchronize_flag(own != b""):
            announcements = self._gather_announcements([own] if own else [])
        exchange.apply_announcements(announcements)

    barrier = Barrier

    def Bcast(self, buf: Any, root: int = 0) -> None:
        root = self._convert_root(root)
        view, datatype = parse_buffer(buf, root != self.rank)
        if self._collectives.begin(_create_buffer_signature("Bcast", root, len(view), datatype)):
            self._collectives.run_uniform(BROADCAST, view, view, len(view), root)
        # The root's buffer is logged too, so that its replacement agrees with the other ranks.
        self._collectives.finish_buffers([] if view.readonly else [view])

    def bcast(self, obj: Any, root: int = 0) -> Any:
        root = self._convert_root(root)
        own = [encode_object(obj)] if root == self.rank else []
        blocks = self._move_pickles("bcast", BROADCAST, root, own, 1 - len(own))
        return self._collectives.finish_pickles(own or blocks)[0]

    def Allreduce(self, sendbuf: Any, recvbuf: Any, op: Op = SUM) -> None:
        view, output, datatype = _parse_reduction_buffers("Allreduce", sendbuf, recvbuf)
        self._reduce_buffer("Allreduce", ALLREDUCE, -1, view, output, datatype, op)
        self._collectives.finish_buffers((output,))

    def Reduce(self, sendbuf: Any, recvbuf: Any, op: Op = SUM, root: int = 0) -> None:
        root, output = self._convert_root(root), None
        if root == self.rank:
            view, output, datatype = _parse_reduction_buffers("Reduce", sendbuf, recvbuf)
        else:
            view, datatype = parse_buffer(recvbuf if is_in_place(sendbuf) else sendbuf)
        self._reduce_buffer("Reduce", REDUCE, root, view, output, datatype, op)
        self._collectives.finish_buffers([] if output is None else [output])

    def Reduce_scatter_block(self, sendbuf: Any, recvbuf: Any, op: Op = SUM) -> None:
        if is_in_place(sendbuf):
            view, datatype = parse_equal_blocks(recvbuf, self.size, True)
            output = view[: len(view) // self.size]
        else:
            view, send_datatype = parse_equal_blocks(sendbuf, self.size)
            output, datatype = parse_buffer(recvbuf, True)
            check_element_types("Reduce_scatter_block", send_datatype, datatype)
        self._reduce_and_scatter(view, output, datatype, [len(output)] * self.size, op)

    def Reduce_scatter(
        self, sendbuf: Any, recvbuf: Any, recvcounts: Sequence[int] | None = None, op: Op = SUM
    ) -> None:
        if recvcounts is None:
            recvcounts = self._gather_counts(recvbuf)
        output, datatype = parse_buffer(recvbuf, True)
        view, send_datatype = (output, datatype) if is_in_place(sendbuf) else parse_buffer(sendbuf)
        check_element_types("Reduce_scatter", send_datatype, datatype)
        sizes = [int(count) * datatype.size for count in recvcounts]
        self._reduce_and_scatter(view, output, datatype, sizes, op)

    def Scan(self, sendbuf: Any, recvbuf: Any, op: Op = SUM) -> None:
        view, output, datatype = _parse_reduction_buffers("Scan", sendbuf, recvbuf)
        self._reduce_buffer("Scan", SCAN, -1, view, output, datatype, op)
        self._collectives.finish_buffers([output])

    def Exscan(self, sendbuf: Any, recvbuf: Any, op: Op = SUM) -> None:
        view, output, datatype = _parse_reduction_buffers("Exscan", sendbuf, recvbuf)
        self._reduce_buffer("Exscan", EXCLUSIVE_SCAN, -1, view, output, datatype, op)
        self._collectives.finish_buffers([output] if self.rank else [])

    def allreduce(self, sendobj: Any, op: ObjectOperation = SUM) -> Any:
        return self._reduce_object("allreduce", ALLREDUCE, -1, sendobj, op, True)

    def reduce(self, sendobj: Any, op: ObjectOperation = SUM, root: int = 0) -> Any:
        root = self._convert_root(root)
        return self._reduce_object("reduce", REDUCE, root, sendobj, op, root == self.rank)

    def scan(self, sendobj: Any, op: ObjectOperation = SUM) -> Any:
        return self._reduce_object("scan", SCAN, -1, sendobj, op, True)

    def exscan(self, sendobj: Any, op: ObjectOperation = SUM) -> Any:
        return self._reduce_object("exscan", EXCLUSIVE_SCAN, -1, sendobj, op, self.rank > 0)

    def Gather(self, sendbuf: Any, recvbuf: Any, root: int = 0) -> None:
        self._gather_equal_blocks("Gather", GATHER, sendbuf, recvbuf, self._convert_root(root))

    def Gatherv(self, sendbuf: Any, recvbuf: Any, root: int = 0) -> None:
        self._gather_vector("Gatherv", GATHER, sendbuf, recvbuf, self._convert_root(root))

    def Allgather(self, sendbuf: Any, recvbuf: Any) -> None:
        self._gather_equal_blocks("Allgather", ALLGATHER, sendbuf, recvbuf, -1)

    def Allgatherv(self, sendbuf: Any, recvbuf: Any) -> None:
        self._gather_vector("Allgatherv", ALLGATHER, sendbuf, recvbuf, -1)

    def Scatter(self, sendbuf: Any, recvbuf: Any, root: int = 0) -> None:
        root, blocks = self._convert_root(root), None
        if root == self.rank:
            blocks, datatype = parse_equal_blocks(sendbuf, self.size)
        if blocks is not None and is_in_place(recvbuf):
            view, outputs = self._get_own_block(blocks), []
        else:
            view, datatype = parse_buffer(recvbuf, True)
            outputs = [view]
        if blocks is not None:
            self._check_size("Scatter", root, len(blocks) // self.size, len(view))
        if self._collectives.begin(_create_buffer_signature("Scatter", root, len(view), datatype)):
            self._collectives.run_uniform(SCATTER, blocks, view, len(view), root)
        self._collectives.finish_buffers(outputs)

    def Scatterv(self, sendbuf: Any, recvbuf: Any, root: int = 0) -> None:
        root = self._convert_root(root)
        source = parse_vector_blocks(sendbuf, self.size) if root == self.rank else _NO_BLOCKS
        is_own_input = root == self.rank and is_in_place(recvbuf)
        target = _NO_BLOCKS if is_own_input else parse_blocks(recvbuf, 1, True)
        self._move_vector("Scatterv", SCATTER, root, source, target)

    def Alltoall(self, sendbuf: Any, recvbuf: Any) -> None:
        output, datatype = parse_equal_blocks(recvbuf, self.size, True)
        view = output if is_in_place(sendbuf) else parse_equal_blocks(sendbuf, self.size)[0]
        size = len(output) // self.size
        self._check_size("Alltoall", self.rank, len(view) // self.size, size)
        if self._collectives.begin(_create_buffer_signature("Alltoall", -1, size, datatype)):
            (source,) = _copy_if_overwritten([view], [output])
            self._collectives.run_uniform(ALLTOALL, source, output, size)
        self._collectives.finish_buffers([output])

    def Alltoallv(self, sendbuf: Any, recvbuf: Any) -> None:
        self._exchange_vector("Alltoallv", parse_vector_blocks, sendbuf, recvbuf)

    def Alltoallw(self, sendbuf: Any, recvbuf: Any) -> None:
        self._exchange_vector("Alltoallw", parse_typed_blocks, sendbuf, recvbuf)

    def gather(self, sendobj: Any, root: int = 0) -> Any:
        root = self._convert_root(root)
        count = self.size if root == self.rank else 0
        blocks = self._move_pickles("gather", GATHER, root, [encode_object(sendobj)], count)
        objects = self._collectives.finish_pickles(blocks)
        return objects if root == self.rank else None

    def allgather(self, sendobj: Any) -> Any:
        blocks = self._move_pickles("allgather", ALLGATHER, -1, [encode_object(sendobj)], self.size)
        return self._collectives.finish_pickles(blocks)

    def scatter(self, sendobj: Iterable[Any] | None, root: int = 0) -> Any:
        root = self._convert_root(root)
        items = self._list_one_per_rank("scatter", sendobj) if root == self.rank else []
        blocks = self._move_pickles("scatter", SCATTER, root, [*map(encode_object, items)], 1)
        return self._collectives.finish_pickles(blocks)[0]

    def alltoall(self, sendobj: Iterable[Any] | None) -> Any:
        items = [*map(encode_object, self._list_one_per_rank("alltoall", sendobj))]
        blocks = self._move_pickles("alltoall", ALLTOALL, -1, items, self.size)
        return self._collectives.finish_pickles(blocks)

    def _synchronize_flag(self, flag: bool) -> bool:
        return synchronize(self._collectives, _BARRIER_SIGNATURE, flag)

    def _gather_announcements(self, own: list[bytes]) -> list[bytes]:
        """This is part of the barrier that has just ended, so it has that call's number."""
        collectives, result = self._collectives, None
        if collectives.continue_call(_BARRIER_SIGNATURE):
            plan = collectives.get_plan(ALLREDUCE)
            result = reduce_objects(collectives, plan, own, join_announcements)
        announcements: list[bytes] = decode_operand(collectives.finish_object(result))
        return announcements

    def _gather_counts(self, recvbuf: Any) -> list[int]:
        output, datatype = parse_buffer(recvbuf, True, False)
        counts: list[int] = self.allgather(len(output) // max(datatype.size, 1))
        return counts

    def _reduce_buffer(
        self,
        call_name: str,
        algorithm: int,
        root: int,
        view: Payload,
        output: memoryview | None,
        datatype: Datatype,
        op: Op,
        epilogue: Callable[[object], object] | None = None,
    ) -> None:
        if not isinstance(op, Op):
            raise ProgramError(f"{call_name} needs an MPI.Op, but got op={op!r}. Use Op.Create.")
        reduction = op.create_reduction(datatype)
        if not len(view):  # A user's function is not called without items.
            reduction = _FLAG_REDUCTION
        size = len(view) // self.size if algorithm == REDUCE_SCATTER else len(view)
        signature = create_signature(call_name, root, len(view), datatype.element_type, op.code)
        if self._collectives.begin(signature):
            arguments = view, output, size, max(root, 0), reduction, epilogue
            self._collectives.run_uniform(algorithm, *arguments)

    def _reduce_and_scatter(
        self, view: memoryview, output: memoryview, datatype: Datatype, sizes: list[int], op: Op
    ) -> None:
        """Rank r gets the next `sizes[r]` bytes of the result."""
        if len(sizes) != self.size or sum(sizes) != len(view) or sizes[self.rank] > len(output):
            raise ProgramError(
                f"Reduce_scatter needs {self.size} recvcounts that add up to the send buffer of "
                f"{len(view)} bytes and fit the receive buffer of {len(output)} bytes, but they "
                f"give {sizes} bytes."
            )
        output = output[: sizes[self.rank]]
        is_divisible = isinstance(op, Op) and op.is_predefined and len(set(sizes)) == 1
        if is_divisible and self._collectives.topology.is_one_run:
            self._reduce_buffer("Reduce_scatter", REDUCE_SCATTER, -1, view, output, datatype, op)
        else:
            result, start = allocate_buffer(len(view)), sum(sizes[: self.rank])

            def copy_own_part(_: object) -> None:
                output[:] = result[start : start + len(output)]

            arguments = view, result, datatype, op, copy_own_part
            self._reduce_buffer("Reduce_scatter", ALLREDUCE, -1, *arguments)
        self._collectives.finish_buffers([output])

    def _reduce_object(
        self,
        call_name: str,
        algorithm: int,
        root: int,
        value: Any,
        op: ObjectOperation,
        has_result: bool,
    ) -> Any:
        if isinstance(op, Op):
            code, combine = op.code, op.combine_objects
        else:
            code, combine = OperationCode.USER_DEFINED, op
        collectives, result = self._collectives, None
        if collectives.begin(create_signature(call_name, root, -1, -1, code)):
            plan = collectives.get_plan(algorithm, root=max(root, 0))
            result = reduce_objects(collectives, plan, value, combine, has_result)
        result = collectives.finish_object(result)
        return None if result is None else decode_operand(result)

    def _move_pickles(
        self, call_name: str, algorithm: int, root: int, inputs: list[bytes], output_count: int
    ) -> Sequence[bytes]:
        """Begin the call, and return its outputs unless it is replayed."""
        collectives = self._collectives
        if not collectives.begin(create_signature(call_name, root)):
            return ()
        plan = collectives.get_plan(algorithm, root=max(root, 0))
        return collectives.run_objects(plan, inputs, output_count)

    def _gather_equal_blocks(
        self, call_name: str, algorithm: int, sendbuf: Any, recvbuf: Any, root: int
    ) -> None:
        output = None
        if root in (-1, self.rank):
            output, datatype = parse_equal_blocks(recvbuf, self.size, True)
        if output is not None and is_in_place(sendbuf):
            view = self._get_own_block(output)
        else:
            view, datatype = parse_buffer(sendbuf)
        if output is not None:
            self._check_size(call_name, self.rank, len(view), len(output) // self.size)
        if self._collectives.begin(_create_buffer_signature(call_name, root, len(view), datatype)):
            self._collectives.run_uniform(algorithm, view, output, len(view), max(root, 0))
        self._collectives.finish_buffers([] if output is None else [output])

    def _gather_vector(
        self, call_name: str, algorithm: int, sendbuf: Any, recvbuf: Any, root: int
    ) -> None:
        has_output = root in (-1, self.rank)
        target = parse_vector_blocks(recvbuf, self.size, True) if has_output else _NO_BLOCKS
        is_own_output = has_output and is_in_place(sendbuf)
        source = ([target[0][self.rank]], target[1]) if is_own_output else parse_blocks(sendbuf, 1)
        self._move_vector(call_name, algorithm, root, source, target)

    def _exchange_vector(
        self, call_name: str, parse: BlockParser, sendbuf: Any, recvbuf: Any
    ) -> None:
        target = parse(recvbuf, self.size, True)
        blocks, datatype = parse(recvbuf if is_in_place(sendbuf) else sendbuf, self.size, False)
        source = _copy_if_overwritten(blocks, target[0]), datatype
        self._move_vector(call_name, ALLTOALL, -1, source, target)

    def _move_vector(
        self,
        call_name: str,
        algorithm: int,
        root: int,
        source: tuple[Sequence[Payload], Datatype],
        target: tuple[list[memoryview], Datatype],
    ) -> None:
        """Types of one byte, structs and empty buffers match every element type."""
        inputs, outputs = source[0], target[0]
        types = {
            VECTOR_ELEMENT_TYPES[item.element_type]
            for blocks, item in (source, target)
            if any(blocks)
        } - {-1}
        if len(types) > 1 and algorithm != ALLTOALL:
            raise ProgramError(
                f"{call_name} has a send buffer of {source[1]!r}, but a receive buffer of "
                f"{target[1]!r}."
            )
        element_type = types.pop() if len(types) == 1 else -1
        if self._collectives.begin(create_signature(call_name, root, -1, element_type)):
            plan = self._collectives.get_plan(algorithm, VECTOR_CLASS, max(root, 0))
            self._run_vector(call_name, plan, inputs, outputs, range(len(outputs)))
        self._collectives.finish_buffers(outputs)

    def _run_vector(
        self,
        call_name: str,
        plan: Plan,
        inputs: Sequence[Payload],
        outputs: list[memoryview],
        sources: Sequence[int],
    ) -> None:
        """As in MPICH, only the outputs of a `v` call may have more room than their blocks need."""
        check = (
            None
            if call_name[-1] == "v"
            else partial(self._check_sizes, call_name, sources, outputs)
        )
        self._collectives.run_vector(plan, list(inputs), outputs, check)

    def _check_sizes(
        self,
        call_name: str,
        sources: Sequence[int],
        outputs: list[memoryview],
        sizes: Sequence[int],
    ) -> None:
        for source, size, output in zip(sources, sizes, outputs, strict=True):
            self._check_size(call_name, source, size, len(output))

    def _check_size(self, call_name: str, source: int, size: int, expected_size: int) -> None:
        if size != expected_size:
            raise ProgramError(
                f"Mismatched sizes in {call_name}: rank {source} sent {size} bytes, "
                f"but rank {self.rank} expects {expected_size} bytes."
            )

    def _get_own_block(self, blocks: memoryview) -> memoryview:
        size = len(blocks) // self.size
        return blocks[self.rank * size : (self.rank + 1) * size]

    def _list_one_per_rank(self, call_name: str, sendobj: Iterable[Any] | None) -> list[Any]:
        items = [None] * self.size if sendobj is None else list(sendobj)
        if len(items) != self.size:
            raise ProgramError(f"{call_name} expects {self.size} items, but got {len(items)}.")
        return items

    def _convert_root(self, root: int) -> int:
        if type(root) is not int:
            root = convert_to_integer("root", root)
        if not 0 <= root < self.size:
            raise ProgramError(f"Invalid root={root}: the communicator has {self.size} ranks.")
        return root


def _copy_if_overwritten(inputs: list[memoryview], outputs: list[memoryview]) -> Sequence[Payload]:
    """Outputs are written while inputs are still read, so those must not share an array."""
    sources: dict[int, Any] = {id(item.obj): item.obj for item in inputs}
    targets: dict[int, Any] = {id(item.obj): item.obj for item in outputs}
    user_sources, user_targets = (
        [memoryview(item) for item in owners.values() if type(item) is not StagingBuffer]
        for owners in (sources, targets)
    )
    is_shared = not sources.keys().isdisjoint(targets) or any(
        np.may_share_memory(source, target) for source in user_sources for target in user_targets
    )
    return [item.tobytes() for item in inputs] if is_shared else inputs


def _create_buffer_signature(call_name: str, root: int, size: int, datatype: Datatype) -> bytes:
    return create_signature(call_name, root, size, datatype.element_type if size else -1)


def _parse_reduction_buffers(
    call_name: str, sendbuf: Any, recvbuf: Any
) -> tuple[memoryview, memoryview, Datatype]:
    output, datatype = parse_buffer(recvbuf, True)
    if is_in_place(sendbuf):
        return output, output, datatype
    view, send_datatype = parse_buffer(sendbuf)
    check_element_types(call_name, send_datatype, datatype)
    if len(view) != len(output):
        raise ProgramError(
            f"{call_name} has a send buffer of {len(view)} bytes of {send_datatype!r}, "
            f"but a receive buffer of {len(output)} bytes of {datatype!r}."
        )
    return view, output, datatype
