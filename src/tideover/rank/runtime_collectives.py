"""The runtime's own reductions over all ranks, on a context that no communicator has."""

import time
from collections.abc import Callable
from typing import TypeVar

import numpy as np

from tideover.rank.mpi.collective_calls import synchronize
from tideover.rank.mpi.operations import decode_operand, reduce_objects
from tideover.transport.collectives import get_collectives
from tideover.transport.endpoint import Endpoint
from tideover.transport.engine.schedules import ALLREDUCE
from tideover.transport.messages import RUNTIME_CONTEXT, create_signature
from tideover.transport.plans.topology import choose_radix

Value = TypeVar("Value")

_RADIX_LIMITS = (2, 4, 8, 16)
_TRIAL_COUNT = 9


def reduce_over_job(
    endpoint: Endpoint, call_name: str, value: Value, combine: Callable[[Value, Value], Value]
) -> Value:
    """Combine every rank's `value`. A deadlock's description names `call_name`."""
    collectives = get_collectives(endpoint, range(endpoint.size), RUNTIME_CONTEXT)
    operand = None
    if collectives.begin(create_signature(call_name)):
        operand = reduce_objects(collectives, collectives.get_plan(ALLREDUCE), value, combine)
    result: Value = decode_operand(collectives.finish_object(operand))
    return result


def tune_radix(endpoint: Endpoint) -> None:
    """Set the radix with which a small reduction between the nodes is fastest. All ranks call this.

    A high radix saves network hops, and a low one messages. A replacement replays the choice.
    """
    node_count = -(-endpoint.size // endpoint.group_size)
    radices = sorted({choose_radix(node_count, limit) for limit in _RADIX_LIMITS})
    if len(radices) == 1:
        return
    collectives = get_collectives(endpoint, range(endpoint.size), RUNTIME_CONTEXT)
    durations = []
    for radix in radices:
        endpoint.set_radix(radix)
        end_times = []
        for _ in range(_TRIAL_COUNT):
            synchronize(collectives, create_signature("job.run"))
            end_times.append(time.perf_counter())
        durations.append(np.median(np.diff(end_times[1:])))  # The first calls open connections.
    totals = reduce_over_job(endpoint, "job.run", np.array(durations), np.add)
    endpoint.set_radix(radices[totals.argmin()])
