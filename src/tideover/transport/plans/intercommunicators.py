"""The plans of collectives between two groups. Ranks are those of both groups together."""

from collections.abc import Sequence

from tideover.transport.engine import schedules
from tideover.transport.plans import mpich_order
from tideover.transport.plans.builder import PlanBuilder
from tideover.transport.plans.movement import plan_broadcast, plan_neighbor_exchange
from tideover.transport.plans.topology import Topology


def plan_exchange(algorithm: int, rank: int, remote: range, root: int | None) -> PlanBuilder:
    """Send each block directly. `root` is None unless the call has one."""
    if algorithm == schedules.ALLGATHER:
        builder = PlanBuilder(1, len(remote))
        builder.send(remote, [0])
        for peer, block in zip(remote, builder.outputs, strict=True):
            builder.receive(peer, [block])
        return builder
    peers = remote if root is None or root == rank else [root]
    is_sender = (algorithm == schedules.SCATTER) == (root == rank)
    sources, destinations = (
        (peers, peers) if root is None else ((), peers) if is_sender else (peers, ())
    )
    return plan_neighbor_exchange(sources, destinations, range(len(sources)))


def plan_remote_broadcast(
    members: Sequence[int], rank: int, receivers: range, root: int, group_size: int
) -> PlanBuilder:
    """`members` are the world ranks of both groups."""
    ranks = [root, *receivers]
    topology = Topology([members[item] for item in ranks], ranks.index(rank), group_size)
    builder = plan_broadcast(topology, 0, is_large=False)
    builder.steps = [
        step._replace(peers=[ranks[peer] for peer in step.peers]) for step in builder.steps
    ]
    return builder


def plan_reduction(
    algorithm: int, rank: int, local: range, remote: range, root: int | None, is_commutative: bool
) -> PlanBuilder:
    """As in MPICH, each group reduces to its first rank, which sends to the other group.

    For a reduce-scatter the caller makes the last block this rank's part of the one before it.
    """
    accumulator = mpich_order.Accumulator(0, is_commutative)
    builder = accumulator.builder
    if root != rank:
        accumulator.reduce_to_first(local.index(rank), local)
        if rank == local.start:
            builder.send(remote if root is None else [root], [accumulator.value])
    if algorithm == schedules.REDUCE_SCATTER:
        whole, part = builder.add_scratch(2)
        builder.receive(remote.start, [whole])
        builder.await_messages()
        builder.copy(accumulator.output, part)
    elif root in (None, rank):
        builder.receive(remote.start, [accumulator.output])
    return builder
