"""Reductions that combine their operands in the order of MPICH's pinned algorithms.

The front end has another order for most rank counts, and one result for all ranks. MPICH's ranks
each put their own operand second, so their results differ if a "commutative" operation is not so
bit for bit. Each algorithm here is one rank's generator. It yields (destination, source, value),
and gets the source's value.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Generator, Sequence
from typing import Any

import numpy as np

from tideover.compiled.calls.channel import Bytes
from tideover.compiled.calls.session import Session
from tideover.compiled.calls.tables import UserOperation, mark_as_saved
from tideover.errors import ProgramError
from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.api import PROC_NULL, Datatype, Op

Operation = Op | UserOperation
Combine = Callable[
    [Bytes, Bytes], Bytes
]  # Takes MPI's `invec` and `inoutvec`, and changes neither.
Steps = Generator[tuple[int, int, Bytes], Bytes, Bytes | None]
_PAIRWISE_SIZE = 1 << 19


class Algorithms:
    def __init__(
        self, session: Session, op: Operation, datatype: Datatype, size: int, root: int
    ) -> None:
        self._combine, self._is_commutative = (
            create_combine(session, op, datatype),
            op.is_commutative,
        )
        self._size, self._root = size, root

    def _merge(self, own: Bytes, other: Bytes, is_other_left: bool) -> Bytes:
        if is_other_left or self._is_commutative:
            return self._combine(other, own)
        return self._combine(own, other)

    def Allreduce(self, rank: int, value: Bytes) -> Steps:
        """Recursive doubling. The first ranks pair up, so that a power of two remains."""
        count = 1 << self._size.bit_length() - 1
        pair_count = self._size - count
        if is_paired := rank < 2 * pair_count:
            if rank % 2 == 0:
                return (yield rank + 1, rank + 1, value)
            value = self._combine((yield PROC_NULL, rank - 1, value), value)
        index = rank // 2 if is_paired else rank - pair_count
        for bit in range(count.bit_length() - 1):
            peer = index ^ 1 << bit
            peer = 2 * peer + 1 if peer < pair_count else peer + pair_count
            value = self._merge(value, (yield peer, peer, value), peer < rank)
        if is_paired:
            yield rank - 1, PROC_NULL, value
        return value

    def Reduce(self, rank: int, value: Bytes) -> Steps:
        """A binomial tree."""
        size, root = self._size, self._root
        top = root if self._is_commutative else 0
        index = (rank - top) % size
        for bit in range((size - 1).bit_length()):
            peer = ((index ^ 1 << bit) + top) % size
            if index & 1 << bit:
                yield peer, PROC_NULL, value
                break
            if index | 1 << bit < size:
                value = self._merge(value, (yield PROC_NULL, peer, value), False)
        if rank == top != root:
            yield root, PROC_NULL, value
        elif rank == root != top:
            value = yield PROC_NULL, top, value
        return value if rank == root else None

    def Scan(self, rank: int, value: Bytes, is_inclusive: bool = True) -> Steps:
        """Recursive doubling."""
        result = value if is_inclusive else None
        for bit in range((self._size - 1).bit_length()):
            if (peer := rank ^ 1 << bit) < self._size:
                other = yield peer, peer, value
                value = self._merge(value, other, peer < rank)
                if peer < rank:
                    result = other if result is None else self._combine(other, result)
        return result

    def Exscan(self, rank: int, value: Bytes) -> Steps:
        return self.Scan(rank, value, is_inclusive=False)


def combine_scattered_parts(combine: Combine, parts: Bytes, rank: int, total_size: int) -> Bytes:
    """Return the result of `rank` in a commutative Reduce_scatter. `parts` has a row per rank.

    MPICH chooses by the size alone, whatever the layout: pairwise exchange, or recursive halving.
    """
    size, value = len(parts), parts[rank]
    if total_size >= _PAIRWISE_SIZE:
        for distance in range(1, size):
            value = combine(parts[rank - distance], value)
        result: Bytes = value
        return result
    pair_count = size - (1 << size.bit_length() - 1)
    values = [combine(parts[2 * index], parts[2 * index + 1]) for index in range(pair_count)]
    values += list(parts[2 * pair_count :])
    index = rank // 2 if rank < 2 * pair_count else rank - pair_count
    while half := len(values) // 2:
        low, high = values[:half], values[half:]
        values = list(map(combine, low, high) if index & half else map(combine, high, low))
    return values[0]


def has_same_order(name: str, datatype: Datatype, op: Operation, size: int, root: int) -> bool:
    """Return whether the call of `tideover.rank.mpi` gives MPICH's bits."""
    if isinstance(op, UserOperation) or op is mpi.MAXLOC or op is mpi.MINLOC:
        return False
    if datatype.kind not in "fc":
        return datatype.is_dense
    if op is not mpi.SUM or not datatype.is_dense:
        return False
    if name == "Allreduce":  # The trees are equal if the size is a difference of powers of two.
        return (size + (size & -size)).bit_count() == 1
    return name == "Reduce" and root == 0


def is_float_extremum(op: Operation, datatype: Datatype) -> bool:
    return (op is mpi.MAX or op is mpi.MIN) and datatype.kind == "f"


def reduce_extremum(
    session: Session, op: Any, datatype: Datatype, comm: mpi.Comm, values: Any, results: Any
) -> None:
    """An Allreduce of arrays. The order matters only if a result is zero or NaN."""
    comm.Allreduce(values, results, op)
    if not (abs(results[0]) if len(results) == 1 else np.abs(results).min()) > 0:
        steps = Algorithms(session, op, datatype, comm.size, 0).Allreduce(
            comm.rank, values.view(np.uint8)
        )
        results.view(np.uint8)[:] = run_with_messages(session, steps, comm)


def run_with_messages(session: Session, steps: Steps, comm: mpi.Comm) -> Bytes | None:
    """The messages use a duplicate of `comm`, so that no receive of the model matches them."""
    companions = session.tables.companions
    if hash(comm) not in companions:
        companions[hash(comm)] = mark_as_saved(comm.Dup())
    comm = companions[hash(comm)]
    received: Any = None
    try:
        while True:
            destination, source, value = steps.send(received)
            received, status = np.empty_like(value), mpi.Status()
            comm.Sendrecv(value, destination, 0, received, source, 0, status)
            if source != PROC_NULL and status.count != len(value):
                raise ProgramError(
                    f"Mismatched sizes: rank {source} has {status.count} bytes, but rank "
                    f"{comm.rank} has {len(value)} bytes."
                )
    except StopIteration as end:
        result: Bytes | None = end.value
        return result


def run_locally(all_steps: Sequence[Steps], rank: int) -> Bytes | None:
    """Return the result of `rank`, from the generators of all ranks."""
    messages: defaultdict[tuple[int, int], deque[Any]] = defaultdict(deque)
    sources = dict.fromkeys(range(len(all_steps)), PROC_NULL)
    while True:
        for index, source in list(sources.items()):
            if source != PROC_NULL and not messages[source, index]:
                continue
            received: Any = None if source == PROC_NULL else messages[source, index].popleft()
            try:
                destination, sources[index], value = all_steps[index].send(received)
                messages[index, destination].append(value)
            except StopIteration as end:
                if index == rank:
                    result: Bytes | None = end.value
                    return result
                del sources[index]


def create_combine(session: Session, op: Operation, datatype: Datatype) -> Combine:
    if isinstance(op, UserOperation):
        return _create_user_combine(session, op, datatype)
    dtype = datatype.dtype
    if op is mpi.MAXLOC or op is mpi.MINLOC:
        return _create_location_combine(op, datatype)
    combine_items = op.get_array_function(datatype)

    def combine(left: Bytes, right: Bytes) -> Any:
        other, own = left.view(dtype), right.view(dtype)
        # Unlike NumPy's, MPICH's extrema depend on the order if they meet a NaN or two zeros.
        if op is mpi.MAX or op is mpi.MIN:
            return np.where(own > other if op is mpi.MAX else own < other, own, other).view(
                np.uint8
            )
        with np.errstate(all="ignore"):
            return combine_items(own, other).view(np.uint8)

    return combine


def _create_location_combine(op: Op, datatype: Datatype) -> Combine:
    dtype = datatype.dtype
    if not dtype.names:
        if not datatype.name.startswith("MPI_2"):
            raise ProgramError(f"{op!r} needs a pair such as MPI_2REAL, but got {datatype!r}.")
        dtype = np.dtype([("f0", dtype), ("f1", dtype)])

    def combine(left: Bytes, right: Bytes) -> Any:
        other, own = left.view(dtype), right.view(dtype)
        is_better = own["f0"] < other["f0"] if op is mpi.MAXLOC else own["f0"] > other["f0"]
        result, is_tie = np.where(is_better, other, own), own["f0"] == other["f0"]
        result["f1"][is_tie] = np.minimum(own["f1"], other["f1"])[is_tie]
        return result.view(np.uint8)

    return combine


def _create_user_combine(session: Session, op: UserOperation, datatype: Datatype) -> Combine:
    """The model's function gets operands with the datatype's layout."""
    channel, memory = session.channel, session.memory
    type_handle = session.tables.find_handle("type", datatype, op.binding)

    def combine(left: Bytes, right: Bytes) -> Bytes:
        count = len(left) // datatype.size
        start, stop = datatype.layout.repeat(count, datatype.extent).compute_bounds()
        start, stop = min(start, 0), max(stop, count * datatype.extent)
        blocks = [channel.create_block(left), channel.create_block(right)]
        addresses = [block.address for block in blocks]
        if not datatype.is_dense:
            addresses = [channel.allocate(stop - start).address - start for _ in blocks]
            for address, block in zip(addresses, blocks, strict=True):
                memory.transfer((address, 0, None), count, datatype, block.address)
        arguments = (("P", addresses[0]), ("P", addresses[1]), ("&i", count), ("&q", type_handle))
        session.call_function(op.address, op.binding, *arguments)
        if not datatype.is_dense:
            return memory.read((addresses[1], 0, None), count, datatype).data
        return blocks[1].data

    return combine
