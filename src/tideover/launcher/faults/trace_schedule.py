"""Converts a fault trace into the planner's schedule."""

import itertools
import math
import random
from collections import Counter
from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from tideover.launcher.faults.trace import AnyFault, Kill, NoCapacity, Reclaim, Trace
from tideover.planner.inputs import Inputs
from tideover.planner.nodes import list_holders
from tideover.planner.schedule import (
    Loss,
    Schedule,
    generate_boot_delays,
    list_groups_by_domain,
    spread_times,
)


def create_schedule(
    trace: Trace, time_scale: float, inputs: Inputs, replica_count: int, seed: str
) -> Schedule:
    """Return one replay of `trace`. `seed` chooses the nodes, and any boot delays that it lacks."""
    losses: list[Loss] = []
    shortages = []
    for index, fault in enumerate(trace.events):
        start_time = fault.time_s / time_scale
        if isinstance(fault, NoCapacity):
            shortages.append((start_time, start_time + fault.duration_s / time_scale))
        elif isinstance(fault, Reclaim | Kill):
            generator = random.Random(f"{seed} {index}")
            groups = _select_groups(trace, fault, inputs, replica_count, generator)
            times = spread_times(start_time, fault.spread_s / time_scale, len(groups))
            notice_seconds = fault.notice_s / time_scale if isinstance(fault, Reclaim) else None
            is_silent = isinstance(fault, Kill) and fault.is_silent
            losses += [
                Loss(time, group, notice_seconds, is_silent)
                for time, group in zip(times, groups, strict=True)
            ]
    boot_delays = generate_boot_delays(inputs.boot_seconds, seed)
    if trace.boot_delays_s:
        boot_delays = itertools.cycle([seconds / time_scale for seconds in trace.boot_delays_s])
    losses.sort(key=lambda loss: loss.time)
    return Schedule(iter(losses), boot_delays, tuple(sorted(shortages)))


def apply_trace(trace: Trace, time_scale: float, inputs: Inputs) -> Inputs:
    """Return `inputs` with the rates that `trace` has during the job."""
    schedule = create_schedule(trace, time_scale, inputs, replica_count=2, seed="")
    notices = [
        loss.notice_seconds for loss in schedule.losses if loss.time < inputs.duration_seconds
    ]
    warned = [seconds for seconds in notices if seconds is not None]
    return replace(
        inputs,
        reclaim_interval_seconds=inputs.duration_seconds / len(notices) if notices else math.inf,
        sudden_share=1 - len(warned) / len(notices) if notices else 0.0,
        notice_seconds=min(warned, default=inputs.notice_seconds),
        burst_interval_seconds=math.inf,
    )


def list_approximations(trace: Trace) -> Iterator[str]:
    """Yield a message for each kind of event that the planner does not replay exactly."""
    counts = Counter(filter(None, map(_describe_approximation, trace.events)))
    for description, count in counts.items():
        yield f"{count} event(s) of the trace {description}."


def _describe_approximation(fault: AnyFault) -> str | None:
    if not isinstance(fault, Reclaim | Kill | NoCapacity):
        return f"are of the kind {fault.kind}, which is not simulated"
    if fault.trigger is not None:
        return "have a trigger, and are simulated at their time_s"
    if isinstance(fault, Reclaim) and fault.kill_after_s not in (msgspec.UNSET, fault.notice_s):
        return "have kill_after_s, and are simulated as ending at their deadline"
    return None


def _select_groups(
    trace: Trace,
    fault: Reclaim | Kill,
    inputs: Inputs,
    replica_count: int,
    generator: random.Random,
) -> list[int | None]:
    """None stands for a spare. A selector that depends on the job's state selects at random."""
    count, node_count = trace.scale_count(fault.count, inputs.node_count), inputs.node_count
    groups: list[int] = generator.sample(range(node_count), min(node_count, count or 1))
    match fault.selector:
        case "all":
            return [*[None] * inputs.spare_count, *range(node_count)][-(count or 0) :]
        case "spare":
            return [None] * min(count or 1, inputs.spare_count)
        case "failure_domain":
            domain_count, groups = (
                inputs.failure_domain_count,
                list_groups_by_domain(inputs, generator),
            )
            groups = [item for item in groups if item % domain_count == groups[0] % domain_count]
        case "node_and_replica":
            holders = list_holders(node_count, inputs.failure_domain_count, replica_count)
            groups = list(dict.fromkeys(item for group in groups for item in holders[group]))
    return list(groups[:count])
