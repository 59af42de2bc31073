"""The handlers of blocking and nonblocking collectives.

`tideover.rank.mpi` sees packed bytes. A handler prepares one of its calls, and lists the results to
store, so the same handler serves both forms.
"""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate
from typing import Any, NamedTuple

from tideover.compiled.calls.channel import Bytes
from tideover.compiled.calls.library import describe_unsupported
from tideover.compiled.calls.memory import Buffer, compute_size
from tideover.compiled.calls.protocol import ADDRESS_IN_PLACE
from tideover.compiled.calls.reductions import (
    Algorithms,
    Operation,
    combine_scattered_parts,
    create_combine,
    has_same_order,
    is_float_extremum,
    reduce_extremum,
    run_locally,
    run_with_messages,
)
from tideover.compiled.calls.routines import BLOCKING_NAMES
from tideover.compiled.calls.session import PendingRequest, Session
from tideover.errors import ProgramError
from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.api import IN_PLACE, Comm, Datatype, Op
from tideover.rank.mpi.datatypes import BYTE, DATATYPE_NULL

Part = tuple[int, Datatype, int]  # A count, a datatype and a displacement in bytes.
Store = Callable[[], None]
_ORDERED_SCATTER = "MPI_Reduce_scatter with an operation that is not commutative"


class Call(NamedTuple):
    """A method of `comm`, unless `name` is empty, and what to do after it."""

    comm: Comm
    name: str
    arguments: tuple[Any, ...]
    store: Store | None = None


class Vector(NamedTuple):
    """The packed parts of a buffer, and their specification for a `v` call."""

    specification: list[Any]
    store: Store


class CollectiveCalls:
    """`prepare_NAME` takes the arguments of MPI_NAME."""

    def __init__(self, session: Session) -> None:
        self._session, self._memory, self._channel = session, session.memory, session.channel
        self._is_blocking = True
        for name, blocking_name in BLOCKING_NAMES.items():
            prepare = getattr(self, f"prepare_{blocking_name}")
            setattr(self, blocking_name, partial(self._run, prepare))
            setattr(self, name, partial(self._start, prepare))

    def _run(self, prepare: Callable[..., Call], *arguments: Any) -> None:
        self._is_blocking = True
        comm, name, call_arguments, store = prepare(*arguments)
        if name:
            self._channel.flush()
            getattr(comm, name)(*call_arguments)
        if store is not None:
            store()
        if comm.size == self._session.world.size:
            self._session.collective_comm = comm

    def _start(self, prepare: Callable[..., Call], *arguments: Any) -> None:
        self._is_blocking = False
        comm, name, call_arguments, store = prepare(*arguments[:-1])
        self._channel.flush()
        request = getattr(comm, f"I{name.lower()}")(*call_arguments)
        blocks, self._channel.scratch = self._channel.scratch, []
        finish = None if store is None else lambda status: store()
        self._session.add_request(arguments[-1], PendingRequest(request, blocks, finish))

    def _create_output(self, buffer: Buffer, count: int, datatype: Datatype) -> tuple[Bytes, Store]:
        block = self._channel.allocate(compute_size(count, datatype))
        return block.data, partial(self._memory.transfer, buffer, count, datatype, block.address)

    def _load_input(self, buffer: Buffer, count: int, datatype: Datatype) -> Any:
        if buffer[0] == ADDRESS_IN_PLACE:
            return IN_PLACE
        return self._memory.load(buffer, count, datatype).data

    def _load_vector(self, buffer: Buffer, parts: Sequence[Part]) -> Vector:
        """An output is loaded too, since a sender may fill less than its part."""
        sizes = [compute_size(count, datatype) for count, datatype, _ in parts]
        block, starts = self._channel.allocate(sum(sizes)), [0, *accumulate(sizes)][:-1]

        def transfer(is_load: bool = False) -> None:
            for (count, datatype, displacement), start in zip(parts, starts, strict=True):
                address = block.address + start
                self._memory.transfer(buffer, count, datatype, address, displacement, None, is_load)

        transfer(is_load=True)
        return Vector([block.data, sizes, starts, BYTE], transfer)

    def _read_parts(
        self, length: int, counts: int, displacements: int, types: Datatype | int, code: str = "i"
    ) -> list[Part]:
        """Read the arrays at these addresses. With one datatype, displacements count extents."""
        session, arrays = self._session, [(counts, length, "i"), (displacements, length, code)]
        if isinstance(types, Datatype):
            values = self._memory.read_arrays(*arrays)
            return [
                (count, types, first * types.extent) for count, first in zip(*values, strict=True)
            ]
        arrays.append((types, length, session.get_handle_code(session.binding)))
        table = session.tables.objects["type"]
        return [
            (count, table.get(handle, DATATYPE_NULL), displacement)
            for count, displacement, handle in zip(*self._memory.read_arrays(*arrays), strict=True)
        ]

    def prepare_Barrier(self, comm: Comm) -> Call:
        return Call(comm, "Barrier", ())

    def prepare_Bcast(
        self, buffer: Buffer, count: int, datatype: Datatype, root: int, comm: Comm
    ) -> Call:
        if root == comm.rank:
            return Call(comm, "Bcast", (self._load_input(buffer, count, datatype), root))
        data, store = self._create_output(buffer, count, datatype)
        return Call(comm, "Bcast", (data, root), store)

    def prepare_Gather(self, *arguments: Any) -> Call:
        *buffers, root, comm = arguments
        return self._prepare_gather(buffers, root, comm)

    def prepare_Allgather(self, *arguments: Any) -> Call:
        return self._prepare_gather(arguments[:-1], None, arguments[-1])

    prepare_Gatherv, prepare_Allgatherv = prepare_Gather, prepare_Allgather

    def _prepare_gather(self, buffers: Sequence[Any], root: int | None, comm: Comm) -> Call:
        data, output, store = self._load_input(*buffers[:3]), None, None
        is_vector = len(buffers) == 7
        if root in (None, comm.rank):
            output, store = self._prepare_blocks(buffers[3:], comm.size, data is IN_PLACE)
        name = ("Allgather" if root is None else "Gather") + "v" * is_vector
        return Call(comm, name, (data, output) if root is None else (data, output, root), store)

    def prepare_Scatter(self, *arguments: Any) -> Call:
        *source, buffer, count, datatype, root, comm = arguments
        data = self._prepare_blocks(source, comm.size)[0] if root == comm.rank else None
        name = "Scatterv" if len(source) == 4 else "Scatter"
        if buffer[0] == ADDRESS_IN_PLACE:
            return Call(comm, name, (data, IN_PLACE, root))
        if name == "Scatter":
            output, store = self._create_output(buffer, count, datatype)
        else:
            (output, *_), store = self._load_vector(buffer, [(count, datatype, 0)])
        return Call(comm, name, (data, output, root), store)

    prepare_Scatterv = prepare_Scatter

    def prepare_Alltoall(self, *arguments: Any) -> Call:
        source, target, comm = _split_exchange(arguments)
        is_in_place = source[0][0] == ADDRESS_IN_PLACE
        data = self._prepare_blocks(target if is_in_place else source, comm.size)[0]
        output, store = self._prepare_blocks(target, comm.size, is_input=False)
        return Call(comm, "Alltoallv" if len(source) == 4 else "Alltoall", (data, output), store)

    prepare_Alltoallv = prepare_Alltoallw = prepare_Alltoall

    def _prepare_blocks(
        self, arguments: Sequence[Any], length: int, is_input: bool = True
    ) -> tuple[Any, Store]:
        """`arguments` are a buffer, and a count and a type, or counts, displacements and types."""
        buffer, *layout = arguments
        if len(layout) == 3:
            return self._load_vector(buffer, self._read_parts(length, *layout))
        count, datatype = layout[0] * length, layout[1]
        if not is_input:
            return self._create_output(buffer, count, datatype)
        (data, *_), store = self._load_vector(buffer, [(count, datatype, 0)])
        return data, store

    def prepare_Neighbor_allgather(self, *arguments: Any) -> Call:
        data, target, comm = self._load_input(*arguments[:3]), arguments[3:-1], arguments[-1]
        output, store = self._load_neighbor_blocks(target, _get_topology(comm).indegree)
        return Call(comm, "Neighbor_allgatherv", (data, output), store)

    prepare_Neighbor_allgatherv = prepare_Neighbor_allgather

    def prepare_Neighbor_alltoall(self, *arguments: Any) -> Call:
        source, target, comm = _split_exchange(arguments)
        data = self._load_neighbor_blocks(source, _get_topology(comm).outdegree).specification
        output, store = self._load_neighbor_blocks(target, _get_topology(comm).indegree)
        return Call(comm, "Neighbor_alltoallv", (data, output), store)

    prepare_Neighbor_alltoallv = prepare_Neighbor_alltoallw = prepare_Neighbor_alltoall

    def _load_neighbor_blocks(self, arguments: Sequence[Any], length: int) -> Vector:
        if len(arguments) == 3:
            buffer, count, datatype = arguments
            parts = [(count, datatype, index * count * datatype.extent) for index in range(length)]
        else:
            buffer, counts, displacements, types = arguments
            code = "i" if isinstance(types, Datatype) else "q"
            parts = self._read_parts(length, counts, displacements, types, code)
        return self._load_vector(buffer, parts)

    def prepare_Allreduce(self, *arguments: Any) -> Call:
        return self._prepare_reduction("Allreduce", *arguments)

    def prepare_Scan(self, *arguments: Any) -> Call:
        return self._prepare_reduction("Scan", *arguments)

    def prepare_Exscan(self, *arguments: Any) -> Call:
        return self._prepare_reduction("Exscan", *arguments)

    def prepare_Reduce(self, *arguments: Any) -> Call:
        source, target, count, datatype, op, root, comm = arguments
        if not 0 <= root < comm.size:
            raise ProgramError(f"Invalid root={root}: the communicator has {comm.size} ranks.")
        return self._prepare_reduction("Reduce", source, target, count, datatype, op, comm, root)

    def prepare_Reduce_scatter(
        self, source: Buffer, target: Buffer, counts: int, datatype: Datatype, op: Op, comm: Comm
    ) -> Call:
        values = self._memory.read_integers(counts, comm.size)
        size = sum(values) * datatype.size
        return self._prepare_scattered_reduction(source, target, values, size, datatype, op, comm)

    def prepare_Reduce_scatter_block(
        self, source: Buffer, target: Buffer, count: int, datatype: Datatype, op: Op, comm: Comm
    ) -> Call:
        # For the nonblocking call, MPICH 4 and 5 compare the item count with their limit in bytes.
        size = count * comm.size * (datatype.size if self._is_blocking else 1)
        counts = [count] * comm.size
        return self._prepare_scattered_reduction(source, target, counts, size, datatype, op, comm)

    def _prepare_scattered_reduction(
        self,
        source: Buffer,
        target: Buffer,
        counts: Sequence[int],
        total_size: int,
        datatype: Datatype,
        op: Operation,
        comm: Comm,
    ) -> Call:
        """Each rank gets its part of every operand, and combines those in MPICH's order."""
        if not op.is_commutative:
            raise ProgramError(f"The model calls {describe_unsupported([_ORDERED_SCATTER])}")
        if source[0] == ADDRESS_IN_PLACE:
            source = (target[0], max(source[1], 0), target[2])
        value, rank = self._memory.read(source, sum(counts), datatype).data, comm.rank
        sizes = [count * datatype.size for count in counts]
        parts = self._channel.allocate(sizes[rank] * comm.size).data
        output = self._channel.allocate(sizes[rank])
        combine = create_combine(self._session, op, datatype)

        def store() -> None:
            if sizes[rank]:
                rows = parts.reshape(comm.size, -1)
                output.data[:] = combine_scattered_parts(combine, rows, rank, total_size)
                self._memory.transfer(target, counts[rank], datatype, output.address)

        starts = [0, *accumulate(sizes)][:-1]
        part_starts = [index * sizes[rank] for index in range(comm.size)]
        operands = (
            [value, sizes, starts, BYTE],
            [parts, [sizes[rank]] * comm.size, part_starts, BYTE],
        )
        return Call(comm, "Alltoallv", operands, store)

    def _prepare_reduction(
        self,
        name: str,
        source: Buffer,
        target: Buffer,
        count: int,
        datatype: Datatype,
        op: Operation,
        comm: Comm,
        root: int = 0,
    ) -> Call:
        if source[0] == ADDRESS_IN_PLACE:
            source = (target[0], max(source[1], 0), target[2])
        value, rank = self._memory.read(source, count, datatype).data, comm.rank
        if not len(value):
            return Call(comm, "Barrier", ())
        output = self._channel.allocate(len(value))
        has_result = rank == root if name == "Reduce" else rank > 0 or name != "Exscan"

        def store(result: Bytes | None = None) -> None:
            if result is not None:
                output.data[:] = result
            if has_result:
                self._memory.transfer(target, count, datatype, output.address)

        operands: tuple[Any, ...] = (
            [value, datatype],
            [output.data, datatype],
            op,
            *[root] * (name == "Reduce"),
        )
        if has_same_order(name, datatype, op, comm.size, root):
            return Call(comm, name, operands, store)
        session = self._session
        if not self._is_blocking:
            values = self._channel.allocate(len(value) * comm.size).data.reshape(comm.size, -1)
            start_steps = getattr(Algorithms(session, op, datatype, comm.size, root), name)
            all_steps = [start_steps(*item) for item in enumerate(values)]
            return Call(
                comm, "Allgather", (value, values), lambda: store(run_locally(all_steps, rank))
            )
        if name == "Allreduce" and is_float_extremum(op, datatype):
            arrays = (item.view(datatype.dtype) for item in (value, output.data))
            reduce_extremum(session, op, datatype, comm, *arrays)
            return Call(comm, "", (), store)
        steps = getattr(Algorithms(session, op, datatype, comm.size, root), name)(rank, value)
        return Call(comm, "", (), partial(store, run_with_messages(session, steps, comm)))

    def Reduce_local(
        self, source: Buffer, target: Buffer, count: int, datatype: Datatype, op: Operation
    ) -> None:
        left, right = (self._memory.read(item, count, datatype) for item in (source, target))
        if len(left.data):
            right.data[:] = create_combine(self._session, op, datatype)(left.data, right.data)
            self._memory.transfer(target, count, datatype, right.address)


def _split_exchange(arguments: Sequence[Any]) -> tuple[Sequence[Any], Sequence[Any], Comm]:
    """Return the arguments of the send side and of the receive side, and the communicator."""
    middle = len(arguments) // 2
    return arguments[:middle], arguments[middle:-1], arguments[-1]


def _get_topology(comm: Comm) -> Any:
    if not isinstance(comm, mpi.Topocomm):
        raise ProgramError("The communicator has no topology.")
    return comm
