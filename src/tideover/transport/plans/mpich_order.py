"""The plans of reductions that combine their operands as MPICH's pinned algorithms do.

Their results depend only on the ranks. Each rank puts its own operand second if the operation is
commutative, so the ranks' results differ where it is not so bit for bit, as with two NaNs.
"""

from collections.abc import Sequence

from tideover.transport.plans import reductions
from tideover.transport.plans.builder import PlanBuilder
from tideover.transport.plans.topology import Topology

_SEGMENT_SIZE = 1 << 18
# From this size on, a sum within a node is faster in slices.
_MIN_SLICED_SIZE = 1 << 14
# From this total size on, MPICH's reduce-scatter is a pairwise exchange, not recursive halving.
_PAIRWISE_EXCHANGE_SIZE = 1 << 19


class Accumulator:
    """The plan of one rank that combines values from others with its own.

    Attributes:
        value: The block with the result so far.
    """

    def __init__(self, size: int, is_commutative: bool) -> None:
        self.builder, self.value = PlanBuilder(1, 1), 0
        self.output = self.builder.outputs[0]
        self.received, self._own = self.builder.add_scratch(2)
        self._is_commutative = is_commutative
        if size >= _SEGMENT_SIZE:
            self.builder.segment_size = _SEGMENT_SIZE

    def merge_from(self, peer: int, is_peer_left: bool) -> None:
        """Receive the value of `peer`, and combine it once all sends are complete."""
        self.builder.receive(peer, [self.received])
        self.builder.await_messages()
        if is_peer_left or self._is_commutative:
            self.builder.combine_into(self._own, self.received, self.value)
        else:
            self.builder.combine_into(self._own, self.value, self.received)
        self.value = self._own

    def reduce_to_first(self, index: int, ranks: Sequence[int]) -> None:
        """A binomial tree over `ranks`, of which this rank has the position `index`."""
        for bit in range((len(ranks) - 1).bit_length()):
            if index & 1 << bit:
                self.builder.send([ranks[index ^ 1 << bit]], [self.value])
                break
            if index | 1 << bit < len(ranks):
                self.merge_from(ranks[index | 1 << bit], is_peer_left=False)


def plan_allreduce(rank: int, rank_count: int, size: int, is_commutative: bool) -> PlanBuilder:
    """Recursive doubling. The first ranks pair up, so that a power of two remains."""
    accumulator = Accumulator(size, is_commutative)
    builder, count = accumulator.builder, 1 << rank_count.bit_length() - 1
    pair_count = rank_count - count
    is_paired = rank < 2 * pair_count
    if is_paired and rank % 2 == 0:
        builder.send([rank + 1], [0])
        builder.receive(rank + 1, [accumulator.output])
        return builder
    if is_paired:
        accumulator.merge_from(rank - 1, is_peer_left=True)
    index = rank // 2 if is_paired else rank - pair_count
    for bit in range(count.bit_length() - 1):
        peer = index ^ 1 << bit
        peer = 2 * peer + 1 if peer < pair_count else peer + pair_count
        builder.send([peer], [accumulator.value])
        accumulator.merge_from(peer, is_peer_left=peer < rank)
    builder.move(accumulator.output, accumulator.value)
    if is_paired:
        builder.send([rank - 1], [accumulator.output])
    return builder


def plan_float_sum(topology: Topology, size: int, radix: int) -> PlanBuilder:
    """Add along the tree of recursive doubling, on routes that follow the nodes.

    Only the order within each pair of operands differs, and that matters only for two NaNs. All
    ranks get the same sums, so all find a NaN, and then repeat the call with `plan_allreduce`.
    """
    run_count, is_large = len(topology.run_bounds) - 1, size >= _MIN_SLICED_SIZE
    has_few_shared_nodes = topology.size < 2 * run_count
    if topology.size <= 2 or (has_few_shared_nodes if is_large else topology.is_one_run):
        return plan_allreduce(topology.rank, topology.size, size, is_commutative=True)
    pair_count = topology.size - (1 << topology.size.bit_length() - 1)
    builder = reductions.plan_allreduce(topology, size, radix, 2 * pair_count)
    builder.check_sums()
    return builder


def plan_reduce(
    rank: int, rank_count: int, size: int, is_commutative: bool, root: int
) -> PlanBuilder:
    """A binomial tree."""
    accumulator = Accumulator(size, is_commutative)
    builder, top = accumulator.builder, root if is_commutative else 0
    accumulator.reduce_to_first((rank - top) % rank_count, [*range(top, rank_count), *range(top)])
    if rank == top == root:
        builder.move(accumulator.output, accumulator.value)
    elif rank == top:
        builder.send([root], [accumulator.value])
    elif rank == root:
        builder.receive(top, [accumulator.output])
    return builder


def plan_scan(
    rank: int, rank_count: int, size: int, is_commutative: bool, is_inclusive: bool
) -> PlanBuilder:
    """Recursive doubling. An exclusive scan leaves the output of rank 0."""
    accumulator = Accumulator(size, is_commutative)
    builder, output, has_output = accumulator.builder, accumulator.output, is_inclusive
    if is_inclusive:
        builder.copy(output, 0)
    for bit in range((rank_count - 1).bit_length()):
        if (peer := rank ^ 1 << bit) >= rank_count:
            continue
        builder.send([peer], [accumulator.value])
        accumulator.merge_from(peer, is_peer_left=peer < rank)
        if peer < rank and has_output:
            builder.combine_into(output, accumulator.received, output)
        elif peer < rank:
            builder.copy(output, accumulator.received)
            has_output = True
    return builder


def plan_reduce_scatter(rank: int, rank_count: int, size: int, uses_tree: bool) -> PlanBuilder:
    """Each rank gets its part from every other, and combines them as MPICH's rounds would.

    `size` is that of all parts. With `uses_tree`, the order is that of `topology`'s tree, which is
    also MPICH's for an operation that is not commutative. The caller sets all blocks.
    """
    builder = PlanBuilder(rank_count, 1)
    parts = list(builder.add_scratch(rank_count))
    for distance in range(1, rank_count):
        builder.send([(rank + distance) % rank_count], [(rank + distance) % rank_count])
        builder.receive((rank - distance) % rank_count, [parts[rank - distance]])
    builder.copy(parts[rank], rank)
    builder.await_messages()

    def combine(left: int, right: int) -> int:
        builder.combine_into(right, left, right)
        return right

    if uses_tree:
        while len(parts) > 1:
            parts = [*map(combine, parts[::2], parts[1::2]), *parts[len(parts) & ~1 :]]
    elif size >= _PAIRWISE_EXCHANGE_SIZE:
        for distance in range(1, rank_count):
            combine(parts[rank - distance], parts[rank])
        parts = [parts[rank]]
    else:
        pair_count = rank_count - (1 << rank_count.bit_length() - 1)
        index = rank // 2 if rank < 2 * pair_count else rank - pair_count
        paired, others = parts[: 2 * pair_count], parts[2 * pair_count :]
        parts = [*map(combine, paired[::2], paired[1::2]), *others]
        while half := len(parts) // 2:
            low, high = parts[:half], parts[half:]
            parts = list(map(combine, low, high) if index & half else map(combine, high, low))
    builder.move(builder.outputs[0], parts[0])
    return builder
