"""Selects the plan of a collective call. All ranks decide from the same values."""

from tideover.transport.engine import schedules
from tideover.transport.engine.schedules import VECTOR_CLASS
from tideover.transport.plans import movement, reductions
from tideover.transport.plans.alltoall import plan_alltoall
from tideover.transport.plans.builder import PlanBuilder
from tideover.transport.plans.topology import Topology

# Up to this many ranks connect each to each for blocks that are large, or may be.
_MAX_DIRECT_COUNT = 64
_MIN_LARGE_SIZE = 1 << 12


def select_plan(
    topology: Topology, algorithm: int, size_class: int, root: int, radix: int
) -> PlanBuilder:
    """`radix` is the most nodes that exchange small values in one round."""
    size = 1 << size_class >> 1 if size_class < VECTOR_CLASS else 0
    is_large = size >= _MIN_LARGE_SIZE
    may_be_large = is_large or size_class == VECTOR_CLASS
    is_direct = topology.is_one_run or (may_be_large and topology.size <= _MAX_DIRECT_COUNT)
    match algorithm:
        case schedules.BROADCAST:
            return movement.plan_broadcast(topology, root, is_large)
        case schedules.GATHER:
            return movement.plan_gather(topology, root, is_direct)
        case schedules.SCATTER:
            return movement.plan_scatter(topology, root, is_direct)
        case schedules.ALLGATHER:
            return movement.plan_allgather(topology, radix)
        case schedules.ALLTOALL:
            return plan_alltoall(topology, is_direct)
        case schedules.REDUCE:
            return reductions.plan_reduce(topology, size, root)
        case schedules.ALLREDUCE:
            return reductions.plan_allreduce(topology, size, radix)
    return reductions.plan_scan(topology, size, is_inclusive=algorithm == schedules.SCAN)
