"""The trees and rounds of collectives. All ranks in this module are communicator ranks.

The reduction tree is fixed: it combines ranks (0, 1), (2, 3) and so on, then those results in
pairs, and carries an odd last result up unchanged. Routes are free to follow the groups, because a
rank that has collected the range [start, stop) holds one value per maximal subtree in that range
and combines two values only if they are siblings in the tree.
"""

from bisect import bisect_right
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

TREE_RADIX = 4


class ExchangeRound(NamedTuple):
    """Ranks are leaders. `parts` are adjacent ranges, each with the rank that has its values."""

    destinations: list[int]
    own_part: range
    parts: list[tuple[int, range]]


def list_subtrees(start: int, stop: int, size: int) -> list[tuple[int, int]]:
    """Return the first rank and nominal width of each maximal subtree in [start, stop)."""
    subtrees = []
    while start < stop:
        width = start & -start or 1 << (size - 1).bit_length()
        while min(start + width, size) > stop:
            width //= 2
        subtrees.append((start, width))
        start += width
    return subtrees


def plan_combinations(start: int, middle: int, stop: int, size: int) -> tuple[int, ...]:
    """Return the indices of the values to combine with their successors, to join two ranges."""
    stack = list_subtrees(start, middle, size)
    indices = []
    for first, width in list_subtrees(middle, stop, size):
        # A subtree is a right child at the width of its lowest set bit.
        while stack and width == first & -first and stack[-1] == (first - width, width):
            first = stack.pop()[0]
            width *= 2
            indices.append(len(stack))
            if first and first + width >= size:
                width = first & -first  # Without a right sibling it is carried up.
        stack.append((first, width))
    return tuple(indices)


def build_tree(bounds: Sequence[int], index: int, radix: int) -> tuple[int | None, list[range]]:
    """Return the parent and the children's ranges of segment `index` of a list of segments.

    Segment i is [bounds[i], bounds[i + 1]), and its first rank represents it.
    """
    count = len(bounds) - 1
    children: list[range] = []
    stride = 1
    while stride < count:
        span = stride * radix
        if index % span:
            return bounds[index - index % span], children
        children += (
            range(bounds[child], bounds[min(child + stride, count)])
            for child in range(index + stride, min(index + span, count), stride)
        )
        stride = span
    return None, children


def choose_radix(count: int, max_radix: int) -> int:
    """Return the smallest radix that needs no more rounds than `max_radix` for `count` items."""
    round_count = 1
    while max_radix**round_count < count:
        round_count += 1
    return next(radix for radix in range(2, max_radix + 1) if radix**round_count >= count)


def list_exchange_rounds(bounds: Sequence[int], index: int, max_radix: int) -> list[ExchangeRound]:
    """Return the rounds after which segment `index` has the values of all segments.

    Each round joins up to `max_radix` sets of segments, whose sizes differ by at most one.
    """
    segments, rounds = range(len(bounds) - 1), []
    radix = choose_radix(len(segments), max_radix)
    while len(segments) > 1:
        count = min(radix, len(segments))
        edges = [len(segments) * position // count for position in range(count + 1)]
        sets = [segments[start:stop] for start, stop in pairwise(edges)]
        segments = next(item for item in sets if index in item)
        offset, others = index - segments.start, [item for item in sets if item != segments]
        others.sort(key=lambda item: item.start < index)  # Each rank starts with another peer.
        destinations = [bounds[peer] for item in others for peer in item[offset :: len(segments)]]
        parts = [
            (bounds[item[offset % len(item)]], range(bounds[item.start], bounds[item.stop]))
            for item in sets
        ]
        rounds.append(ExchangeRound(destinations, parts[sets.index(segments)][1], parts))
    return rounds[::-1]


class Topology:
    """One rank's place among the groups, and in a spanning tree whose subtrees are ranges of ranks.

    A run is a maximal range of ranks in one group. Only its first rank, the leader, has
    neighbours outside it.

    Attributes:
        groups: The group of each rank.
        run_bounds: The first rank of each run, and then the size.
    """

    def __init__(self, members: Sequence[int], rank: int, group_size: int) -> None:
        self.rank = rank
        self.size = len(members)
        self.groups = [member // group_size for member in members]
        starts = (end for end, pair in enumerate(pairwise(self.groups), 1) if pair[0] != pair[1])
        self.run_bounds = [0, *starts, self.size]
        self.run_index = bisect_right(self.run_bounds, rank) - 1
        self.run = range(*self.run_bounds[self.run_index : self.run_index + 2])
        self.is_one_run = len(self.run) == self.size
        self._parent: int | None = self.run.start
        self._children: list[range] = []
        if rank == self.run.start:
            self._parent, children = build_tree(self.run_bounds, self.run_index, TREE_RADIX)
            self._children = [*(range(peer, peer + 1) for peer in self.run[1:]), *children]

    def orient(self, root: int) -> tuple[int | None, list[int]]:
        """Return the neighbour towards `root`, and the other neighbours, farthest first."""
        neighbours = [child.start for child in reversed(self._children)]
        if self._parent is not None:
            neighbours.insert(0, self._parent)
        if root == self.rank:
            return None, neighbours
        upstream = next((child.start for child in self._children if root in child), self._parent)
        return upstream, [neighbour for neighbour in neighbours if neighbour != upstream]

    def list_ranks_behind(self, neighbour: int) -> Sequence[int]:
        """Return, in order, the ranks that this rank reaches through `neighbour`."""
        if neighbour == self._parent:
            stop = self._children[-1].stop if self._children else self.rank + 1
            return [*range(self.rank), *range(stop, self.size)]
        return next(child for child in self._children if child.start == neighbour)

    def list_others(self, ranks: range) -> list[int]:
        """Return `ranks` without this one, starting after it."""
        return [
            *(rank for rank in ranks if rank > self.rank),
            *ranks[: max(self.rank - ranks.start, 0)],
        ]
