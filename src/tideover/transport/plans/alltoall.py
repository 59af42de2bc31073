"""The plan of an all-to-all call.

A cluster is the ranks of one group. Blocks move between clusters in rounds, one per digit of the
distance to their destination (Bruck's algorithm), so a node's connections grow with the logarithm
of the node count. Few clusters need one round. In each round one rank of a cluster is the gateway
for each value of the digit. See journal/all-to-all.md.

At any time a cluster has one *matrix* for each distance: the blocks from every rank of one cluster
to every rank of the cluster at that distance.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import chain

from tideover.transport.plans.builder import PlanBuilder
from tideover.transport.plans.topology import Topology, choose_radix

# Each round sends the bytes over the network once more, so the radix is as large as these allow.
_MAX_RADIX = 64
_MAX_RADIX_PER_RANK = 16

Blocks = Sequence[int]


def plan_alltoall(topology: Topology, is_direct: bool) -> PlanBuilder:
    """Input `i` goes to rank `i`, and output `i` comes from it."""
    builder, rank = PlanBuilder(topology.size, topology.size), topology.rank
    peers = topology.list_others(range(topology.size))
    if not is_direct:
        peers = [peer for peer in peers if topology.groups[peer] == topology.groups[rank]]
    for peer in peers:
        builder.send([peer], [peer])
    for peer in reversed(peers):
        builder.receive(peer, [builder.outputs[peer]])
    builder.copy(builder.outputs[rank], rank)
    if not is_direct:
        _Router(builder, topology).route_matrices()
    return builder


class _Router:
    """Plans the moves of the matrices of all distances but 0.

    Attributes:
        _holders: By distance, the rank of this cluster that has the matrix. It is None while each
            rank still has its own row among its inputs.
        _matrices: By distance, the rows of the matrices that this rank has.
    """

    def __init__(self, builder: PlanBuilder, topology: Topology) -> None:
        self._builder, self._rank = builder, topology.rank
        by_group: dict[int, list[int]] = {group: [] for group in sorted(set(topology.groups))}
        for rank, group in enumerate(topology.groups):
            by_group[group].append(rank)
        clusters, min_size = list(by_group.values()), min(map(len, by_group.values()))
        own_index = list(by_group).index(topology.groups[self._rank])
        self._clusters = clusters[own_index:] + clusters[:own_index]  # By distance.
        self._count = len(clusters)
        self._radix = choose_radix(self._count, min(_MAX_RADIX, _MAX_RADIX_PER_RANK * min_size))
        self._holders: list[int | None] = [None] * self._count
        self._matrices: dict[int, list[Blocks]] = {}
        self._sends: defaultdict[int, list[Blocks]] = defaultdict(list)
        self._receives: defaultdict[int, list[Blocks]] = defaultdict(list)

    def route_matrices(self) -> None:
        stride = 1
        while stride < self._count:
            digit_count = min(self._radix, -(-self._count // stride))
            distances: list[list[int]] = [[] for _ in range(digit_count)]
            for distance in range(self._count):
                distances[distance // stride % self._radix].append(distance)
            for digit in range(1, digit_count):
                for distance in distances[digit]:
                    self._move_to_gateway(distance, self._get_gateway(0, digit), stride)
            self._exchange_messages()
            for digit in range(1, digit_count):
                self._move_between_clusters(distances[digit], digit, digit_count - digit, stride)
            self._exchange_messages()
            stride *= self._radix
        for distance in range(1, self._count):
            self._deliver_columns(distance)
        self._exchange_messages()

    def _get_gateway(self, distance: int, digit: int) -> int:
        cluster = self._clusters[distance % self._count]
        return cluster[digit % len(cluster)]

    def _create_matrix(self, distance: int, covered_distance: int) -> list[Blocks]:
        row_count = len(self._clusters[-covered_distance])
        column_count = len(self._clusters[distance - covered_distance])
        matrix: list[Blocks] = [self._builder.add_scratch(column_count) for _ in range(row_count)]
        self._matrices[distance] = matrix
        return matrix

    def _move_to_gateway(self, distance: int, gateway: int, stride: int) -> None:
        holder, self._holders[distance] = self._holders[distance], gateway
        if holder is None and len(self._clusters[0]) == 1:
            self._matrices[distance] = [self._clusters[distance]]
        elif holder is None:
            self._sends[gateway].append(self._clusters[distance])
            if self._rank == gateway:
                for source, row in zip(
                    self._clusters[0], self._create_matrix(distance, 0), strict=True
                ):
                    self._receives[source].append(row)
        elif self._rank == holder != gateway:
            self._sends[gateway] += self._matrices.pop(distance)
        elif self._rank == gateway != holder:
            self._receives[holder] += self._create_matrix(distance, distance % stride)

    def _move_between_clusters(
        self, distances: Sequence[int], digit: int, complement: int, stride: int
    ) -> None:
        """A gateway receives the complement of its digit, so a round uses links both ways."""
        sender, receiver = self._get_gateway(0, digit), self._get_gateway(0, complement)
        for distance in distances:
            if self._rank == sender:
                target = self._get_gateway(digit * stride, complement)
                self._sends[target] += self._matrices.pop(distance)
            if self._rank == receiver:
                matrix = self._create_matrix(distance, distance % (stride * self._radix))
                self._receives[self._get_gateway(-digit * stride, digit)] += matrix
            self._holders[distance] = receiver

    def _deliver_columns(self, distance: int) -> None:
        holder = self._holders[distance]
        assert holder is not None
        if self._rank == holder:
            columns = zip(*self._matrices[distance], strict=True)
            for target, column in zip(self._clusters[0], columns, strict=True):
                self._sends[target].append(column)
        outputs = self._builder.outputs
        self._receives[holder].append([outputs[rank] for rank in self._clusters[-distance]])

    def _exchange_messages(self) -> None:
        """Send each peer its blocks in one message."""
        sends, receives = (
            {peer: list(chain(*parts)) for peer, parts in messages.items()}
            for messages in (self._sends, self._receives)
        )
        self._sends.clear()
        self._receives.clear()
        own_pairs = zip(receives.pop(self._rank, ()), sends.pop(self._rank, ()), strict=True)
        for peer, blocks in sends.items():
            self._builder.send([peer], blocks)
        for peer, blocks in receives.items():
            self._builder.receive(peer, blocks)
        for target, source in own_pairs:
            self._builder.copy(target, source)
        self._builder.await_messages()
