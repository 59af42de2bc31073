"""The plans of reductions. Each follows the fixed tree that `topology` describes.

A large buffer is reduced a segment at a time. Each of the first ranks of a run then owns one slice
of the segment, so that they share the arithmetic and the connections.
"""

from collections.abc import Sequence
from itertools import pairwise

from tideover.transport.plans.builder import PlanBuilder
from tideover.transport.plans.topology import (
    TREE_RADIX,
    Topology,
    build_tree,
    list_exchange_rounds,
    list_subtrees,
    plan_combinations,
)

_MIN_SLICE_SIZE = 1 << 12
_MIN_REMOTE_SLICE_SIZE = 1 << 14
# The slices from all ranks of a run fit into their owner's cache.
_MAX_SLICE_SIZE = 1 << 15
_MAX_REMOTE_SLICE_SIZE = 1 << 18
_SCAN_SEGMENT_SIZE = 1 << 16
# Up to this many ranks of one run each combine all of their small values, which saves a hop.
_MAX_FLAT_COUNT = 8
_LOCAL_RADIX = 8

# A range of ranks, and a block for each of its maximal subtrees.
Part = tuple[range, Sequence[int]]


class _Reduction:
    """`size` is 0 for values that cannot be divided.

    With `paired_count`, only that many ranks form the tree's lowest level, and each later rank
    takes the position of a pair.

    Attributes:
        slice_index: This rank owns that slice, if there are that many.
    """

    def __init__(self, topology: Topology, size: int, paired_count: int | None = None) -> None:
        min_size, max_size = _MIN_SLICE_SIZE, _MAX_SLICE_SIZE
        if not topology.is_one_run:
            min_size, max_size = _MIN_REMOTE_SLICE_SIZE, _MAX_REMOTE_SLICE_SIZE
        self.topology = topology
        self._paired_count = topology.size if paired_count is None else paired_count
        min_run_size = min(stop - start for start, stop in pairwise(topology.run_bounds))
        self.slice_count = max(1, min(size // min_size, min_run_size))
        self.slice_index = topology.rank - topology.run.start
        self.is_owner = self.slice_index < self.slice_count
        own_input = self.slice_index if self.is_owner else 0
        self.builder = PlanBuilder(self.slice_count, self.slice_count, own_input)
        if size >= min_size:
            self.builder.segment_size = self.slice_count * max_size

    def _locate_leaves(self, *ranks: int) -> list[int]:
        """Return the position of each rank among the tree's leaves, and then their count."""
        return [rank + max(rank - self._paired_count, 0) for rank in (*ranks, self.topology.size)]

    def receive_part(self, peer: int, ranks: range) -> Part:
        subtree_count = len(list_subtrees(*self._locate_leaves(ranks.start, ranks.stop)))
        blocks = self.builder.add_scratch(subtree_count)
        self.builder.receive(peer, blocks)
        return ranks, blocks

    def merge_parts(self, parts: Sequence[Part]) -> list[int]:
        """Wait for the adjacent `parts`, and return the blocks of their union."""
        self.builder.await_messages()
        start, values = parts[0][0].start, list(parts[0][1])
        for ranks, blocks in parts[1:]:
            values += blocks
            for index in plan_combinations(*self._locate_leaves(start, ranks.start, ranks.stop)):
                left, right = values[index], values.pop(index + 1)
                values[index] = self.builder.combine(left, right, may_reuse_left=True)
        return values

    def collect_directly(self, ranks: range, own_block: int) -> list[int]:
        return self.merge_parts(
            [
                (range(peer, peer + 1), [own_block])
                if peer == self.topology.rank
                else self.receive_part(peer, range(peer, peer + 1))
                for peer in ranks
            ]
        )

    def collect_tree(
        self, bounds: Sequence[int], index: int, radix: int, values: list[int], offset: int
    ) -> list[int]:
        """Collect segments at the first. Each is represented by its rank at `offset`."""
        parent, children = build_tree(bounds, index, radix)
        parts = [self.receive_part(child.start + offset, child) for child in children]
        if parts:
            values = self.merge_parts([(range(bounds[index], bounds[index + 1]), values), *parts])
        if parent is not None:
            self.builder.send([parent + offset], values)
        return values

    def collect_run(self) -> list[int]:
        """Return the blocks of this run for the own slice. They mean nothing on other ranks."""
        run = self.topology.run
        if self.slice_count == 1:
            bounds = range(run.start, run.stop + 1)
            return self.collect_tree(bounds, self.slice_index, _LOCAL_RADIX, [0], 0)
        for owner in self.topology.list_others(run[: self.slice_count]):
            self.builder.send([owner], [owner - run.start])
        return self.collect_directly(run, self.slice_index) if self.is_owner else []

    def exchange(
        self, bounds: Sequence[int], index: int, radix: int, values: list[int], offset: int
    ) -> list[int]:
        """Give every segment the result. Each is represented by its rank at `offset`."""
        for destinations, own_part, parts in list_exchange_rounds(bounds, index, radix):
            self.builder.send([peer + offset for peer in destinations], values)
            values = self.merge_parts(
                [
                    (part, values) if part == own_part else self.receive_part(peer + offset, part)
                    for peer, part in parts
                ]
            )
        return values

    def reduce_by_halves(self, runs: range, values: list[int]) -> tuple[list[int], list[int]]:
        """Collect the own slice of `runs` at the one that `_select_root` gives.

        Return the blocks there, and the ranks that this one has received from. Any other run gets
        no blocks, and receives the result.
        """
        if len(runs) == 1:
            return values, []
        bounds, halves = self.topology.run_bounds, _split_runs(runs)
        is_left = self.topology.run_index in halves[0]
        own, other = halves if is_left else halves[::-1]
        values, children = self.reduce_by_halves(own, values)
        if not values:
            return values, children
        peer = bounds[self._select_root(other)] + self.slice_index
        if self._select_root(runs) in other:
            self.builder.send([peer], values)
            self.builder.receive(peer, [self.builder.outputs[self.slice_index]])
            self.builder.await_messages()
            return [], children
        parts = [
            (range(bounds[own.start], bounds[own.stop]), values),
            self.receive_part(peer, range(bounds[other.start], bounds[other.stop])),
        ]
        return self.merge_parts(parts if is_left else parts[::-1]), [peer, *children]

    def _select_root(self, runs: range) -> int:
        """Each bit of the slice's index decides one level, so the slices share the links evenly."""
        while len(runs) > 1:
            runs = _split_runs(runs)[self.slice_index >> (len(runs) - 1).bit_length() - 1 & 1]
        return runs[0]

    def receive_slices(self, first_owner: int) -> None:
        for index, block in enumerate(self.builder.outputs):
            if first_owner + index != self.topology.rank:
                self.builder.receive(first_owner + index, [block])


def _split_runs(runs: range) -> tuple[range, range]:
    middle = 1 << (len(runs) - 1).bit_length() - 1
    return runs[:middle], runs[middle:]


def plan_allreduce(
    topology: Topology, size: int, radix: int, paired_count: int | None = None
) -> PlanBuilder:
    reduction = _Reduction(topology, size, paired_count)
    builder, index = reduction.builder, reduction.slice_index
    if topology.is_one_run and reduction.slice_count == 1:
        # On 32 ranks, doubling takes half the time of a tree and its broadcast.
        radix = _MAX_FLAT_COUNT if topology.size <= _MAX_FLAT_COUNT else 2
        (result,) = reduction.exchange(range(topology.size + 1), topology.rank, radix, [0], 0)
        builder.move(builder.outputs[0], result)
        return builder
    values = reduction.collect_run()
    if reduction.is_owner:
        bounds, output = topology.run_bounds, builder.outputs[index]
        children: list[int] = []
        if reduction.slice_count > 1 and len(bounds) > 3:
            # That has twice the rounds of an exchange, but each level halves the bytes per node.
            values, children = reduction.reduce_by_halves(range(len(bounds) - 1), values)
        else:
            radix = radix if size < _MIN_SLICE_SIZE else 2  # That sends the fewest bytes.
            values = reduction.exchange(bounds, topology.run_index, radix, values, index)
        if values:
            builder.move(output, *values)
        builder.send([*children, *topology.list_others(topology.run)], [output])
    reduction.receive_slices(topology.run.start)
    return builder


def plan_reduce(topology: Topology, size: int, root: int) -> PlanBuilder:
    reduction = _Reduction(topology, size)
    builder, index = reduction.builder, reduction.slice_index
    if topology.is_one_run and reduction.slice_count == 1:
        if topology.rank == root:
            builder.move(builder.outputs[0], reduction.collect_directly(topology.run, 0)[0])
        else:
            builder.send([root], [0])
        return builder
    values = reduction.collect_run()
    if reduction.is_owner:
        bounds = topology.run_bounds
        values = reduction.collect_tree(bounds, topology.run_index, TREE_RADIX, values, index)
        if topology.rank == root and not topology.run_index:
            builder.move(builder.outputs[index], values[0])
        elif not topology.run_index:
            builder.send([root], values)
    if topology.rank == root:
        reduction.receive_slices(0)
    return builder


def plan_scan(topology: Topology, size: int, is_inclusive: bool) -> PlanBuilder:
    """Combine the tree's subtrees to the left of this rank. An exclusive scan leaves rank 0's."""
    builder, rank = PlanBuilder(1, 1), topology.rank
    if size >= _MIN_SLICE_SIZE:
        builder.segment_size = _SCAN_SEGMENT_SIZE
    value, prefix, width = 0, 0 if is_inclusive else None, 1
    while width < topology.size:
        peer, is_last = rank ^ width, 2 * width >= topology.size
        width *= 2
        if peer >= topology.size:
            continue
        if peer > rank or not is_last:
            builder.send([peer], [value])
        if peer > rank and is_last:
            continue
        (received,) = builder.add_scratch(1)
        builder.receive(peer, [received])
        builder.await_messages()
        is_whole_prefix = prefix == value and peer < rank and not is_last
        if not is_last:
            operands = (received, value) if peer < rank else (value, received)
            value = builder.combine(*operands, may_reuse_left=False)
        if is_whole_prefix:
            prefix = value
        elif peer < rank and prefix is not None:
            prefix = builder.combine(received, prefix, may_reuse_left=False)
        elif peer < rank:
            prefix = received
    builder.await_messages()
    if prefix is not None:
        builder.move(builder.outputs[0], prefix)
    return builder
