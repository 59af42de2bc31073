"""Averages simulated runs into predictions, and compares settings on the same faults."""

import math
import statistics
from collections.abc import Callable, Iterator

import msgspec
from msgspec.structs import replace

from tideover.agent.cache.capacity import MEMORY_RESERVE_SHARE, MIN_MEMORY_RESERVE_SHARE
from tideover.analysis.bill import Item, Prices, Usage, compute_bill
from tideover.errors import ConfigurationError
from tideover.planner.inputs import Inputs, Origin
from tideover.planner.schedule import Schedule, count_burst_nodes
from tideover.planner.simulation import CAUSES, EVENTS, Simulation
from tideover.planner.timing import Timing
from tideover.protocol.intervals import compute_max_checkpoint_interval
from tideover.protocol.parameters import Parameters
from tideover.support.units import format_duration

# A prediction averages as many runs as have about this many checkpoints and losses together.
EVENT_BUDGET = 8000
MAX_RUN_COUNT = 200
MAX_EVENTS_PER_RUN = 100_000
# The work for an event grows with the number of nodes that are being replaced.
MAX_EVENT_REPLACEMENTS = 2_000_000
INTERVAL_FACTORS = (1 / 8, 1 / 4, 1 / 2, 0.7, 1, 1.4, 2, 4)
# Another interval or replica count must save this share of the time lost, which is above the noise.
MIN_GAIN = 0.05

ScheduleFactory = Callable[[Inputs, int, int], Schedule]
"""Takes the inputs, the replica count and the index of a run."""


class Prediction(msgspec.Struct, frozen=True, kw_only=True):
    """The mean of several runs under one choice of settings.

    Attributes:
        checkpoint_interval_seconds: For `auto`, the value that the runtime converges to.
        memory_bytes: Per node, with the whole page store in memory.
        spill_bytes: More memory or local disk, for a flush that outlasts the next commit.
        small_memory_bytes: Per node, with the page store on a local disk of `small_disk_bytes`.
        lost_percent: The time lost, over the wall time; both without the wait for capacity.
        lost_percent_range: The lowest and the highest among the runs.
        node_hours: The agents' lifetimes, as in a job's summary. `cost` adds `boot_node_hours`.
        cost: Of the machines. `total_cost` is that of the whole `bill`.
    """

    is_finished: bool
    checkpoint_interval_seconds: float
    is_interval_automatic: bool
    store_interval_seconds: float
    spare_count: int
    replica_count: int
    memory_bytes: int
    spill_bytes: int
    small_memory_bytes: int
    small_disk_bytes: int
    wall_seconds: float
    lost_seconds: dict[str, float]
    lost_percent: float
    lost_percent_range: tuple[float, float]
    node_hours: float
    boot_node_hours: float
    cost: float
    bill: list[Item]
    total_cost: float
    event_counts: dict[str, float]

    def get_percent(self, *causes: str) -> float:
        """Return the part of `lost_percent` that is due to `causes`."""
        seconds = sum(self.lost_seconds[cause] for cause in causes)
        return 100 * seconds / (self.wall_seconds - self.lost_seconds["capacity"])


class OnDemand(msgspec.Struct, frozen=True):
    """The same job under MPI, on nodes that are never reclaimed."""

    wall_seconds: float
    node_hours: float
    cost: float


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """`prediction` is for the given settings. `intervals` has the recommended spares."""

    inputs: Inputs
    origins: dict[str, Origin]
    run_count: int
    prediction: Prediction
    recommendation: Prediction
    on_demand: OnDemand
    intervals: list[Prediction]
    spares: list[Prediction]
    replicas: list[Prediction]
    notes: list[str]


def create_plan(
    inputs: Inputs,
    origins: dict[str, Origin],
    parameters: Parameters,
    create_schedule: ScheduleFactory,
    notes: list[str],
    run_count: int | None = None,
) -> Plan:
    """Choose the spares, then the replicas, then the interval, each for the lowest cost."""
    default_run_count = _choose_run_count(inputs, parameters)
    predictor = _Predictor(inputs, create_schedule, run_count or default_run_count)
    prediction = predictor.predict(inputs.spare_count, parameters)
    automatic = replace(parameters, checkpoint_interval_seconds=None, store_interval_seconds=None)
    spares = list(_compare_spares(predictor, inputs.node_count, automatic))
    spare_count = min(spares, key=_get_cost).spare_count
    replicas = [
        predictor.predict(spare_count, replace(automatic, replica_count=count))
        for count in sorted({2, 3, parameters.replica_count})
    ]
    best = _choose_prediction(replicas[0], replicas)
    # A fixed checkpoint interval would otherwise shorten the store interval.
    fixed = replace(
        automatic,
        replica_count=best.replica_count,
        store_interval_seconds=best.store_interval_seconds,
    )
    timing = Timing(inputs, parameters)
    max_seconds = compute_max_checkpoint_interval(parameters, timing.latency_seconds)
    candidates = {
        min(max_seconds, max(timing.commit_seconds, factor * best.checkpoint_interval_seconds))
        for factor in INTERVAL_FACTORS
    }
    intervals = [
        predictor.predict(spare_count, replace(fixed, checkpoint_interval_seconds=seconds))
        for seconds in sorted(candidates)
    ]
    # On a trace, the best interval would only be the one that happens to precede its losses.
    if origins["reclaim_interval_seconds"] != "trace":
        best = _choose_prediction(best, intervals)
    wall_seconds = inputs.setup_seconds + inputs.duration_seconds
    node_hours = inputs.node_count * wall_seconds / 3600
    return Plan(
        inputs=inputs,
        origins=origins,
        run_count=predictor.run_count,
        prediction=prediction,
        recommendation=best,
        on_demand=OnDemand(wall_seconds, node_hours, node_hours * inputs.on_demand_price),
        intervals=intervals,
        spares=spares,
        replicas=replicas,
        notes=[*notes, *_list_warnings(inputs, timing, max_seconds, intervals[-1])],
    )


class _Predictor:
    """Simulates each choice of settings once."""

    def __init__(self, inputs: Inputs, create_schedule: ScheduleFactory, run_count: int) -> None:
        self.run_count = run_count
        self._inputs = inputs
        self._create_schedule = create_schedule
        self._predictions: dict[tuple[int, Parameters], Prediction] = {}

    def predict(self, spare_count: int, parameters: Parameters) -> Prediction:
        key = (spare_count, parameters)
        if key not in self._predictions:
            inputs = replace(self._inputs, spare_count=spare_count)
            self._predictions[key] = self._simulate(inputs, parameters)
        return self._predictions[key]

    def _simulate(self, inputs: Inputs, parameters: Parameters) -> Prediction:
        runs = []
        for index in range(self.run_count):
            schedule = self._create_schedule(inputs, parameters.replica_count, index)
            runs.append(Simulation(inputs, parameters, schedule).run())
            if not runs[-1].is_finished:
                runs = runs[-1:]
                break
        mean, timing = statistics.fmean, Timing(inputs, parameters)
        lost = {cause: mean(run.lost_seconds[cause] for run in runs) for cause in CAUSES}
        wall_seconds = mean(run.wall_seconds for run in runs)
        percents = [_compute_lost_percent(run.lost_seconds, run.wall_seconds) for run in runs]
        node_hours = mean(run.node_seconds for run in runs) / 3600
        boot_node_hours = mean(run.boot_seconds for run in runs) / 3600
        interval_seconds = timing.compute_checkpoint_interval(_get_seconds_per_loss(inputs))
        # Each copy of a checkpoint has the state, and the changes of the next one.
        changed_bytes = math.ceil(inputs.changed_share * inputs.state_bytes)
        small_bytes = inputs.state_bytes + changed_bytes
        cached_bytes = parameters.replica_count * small_bytes
        spill_bytes = parameters.replica_count * changed_bytes
        counts = {name: mean(run.event_counts[name] for run in runs) for name in EVENTS}
        bill = _compute_bill(inputs, parameters, wall_seconds, node_hours + boot_node_hours, counts)
        return Prediction(
            is_finished=runs[-1].is_finished,
            checkpoint_interval_seconds=interval_seconds,
            is_interval_automatic=parameters.checkpoint_interval_seconds is None,
            store_interval_seconds=timing.store_interval_seconds,
            spare_count=inputs.spare_count,
            replica_count=parameters.replica_count,
            memory_bytes=math.ceil(
                (inputs.state_bytes + cached_bytes) / (1 - MEMORY_RESERVE_SHARE)
            ),
            spill_bytes=spill_bytes,
            small_memory_bytes=math.ceil(small_bytes / (1 - MIN_MEMORY_RESERVE_SHARE)),
            small_disk_bytes=spill_bytes + cached_bytes,
            wall_seconds=wall_seconds,
            lost_seconds=lost,
            lost_percent=_compute_lost_percent(lost, wall_seconds),
            lost_percent_range=(min(percents), max(percents)),
            node_hours=node_hours,
            boot_node_hours=boot_node_hours,
            cost=(node_hours + boot_node_hours) * inputs.spot_price,
            bill=bill,
            total_cost=sum(item.cost for item in bill),
            event_counts=counts,
        )


def _compute_bill(
    inputs: Inputs,
    parameters: Parameters,
    wall_seconds: float,
    node_hours: float,
    event_counts: dict[str, float],
) -> list[Item]:
    step_count = inputs.duration_seconds / inputs.step_seconds
    usage = Usage(
        seconds=wall_seconds,
        node_hours=node_hours,
        node_bytes=[inputs.state_bytes] * inputs.node_count,
        ranks_per_node=inputs.ranks_per_node,
        replica_count=parameters.replica_count,
        checkpoint_count=event_counts["checkpoint"],
        flush_count=event_counts["flush"] + 1,  # The final one.
        move_count=sum(event_counts[name] for name in ("takeover", "rollback")),
        message_bytes=step_count * inputs.node_count * inputs.log_share * inputs.state_bytes,
        crossing_share=1 - 1 / inputs.zone_count,
        stored_count=inputs.kept_count + 1,  # With the one that is being uploaded.
    )
    prices = Prices(
        node_hour=inputs.spot_price,
        zone_gigabyte=inputs.traffic_price,
        thousand_writes=inputs.request_price,
        gigabyte_month=inputs.storage_price,
    )
    return compute_bill(usage, prices)


def _choose_run_count(inputs: Inputs, parameters: Parameters) -> int:
    """Also refuse a job whose simulation would take many minutes."""
    timing = Timing(inputs, parameters)
    automatic = Timing(inputs, replace(parameters, checkpoint_interval_seconds=None))
    seconds_per_loss = _get_seconds_per_loss(inputs)
    seconds = min(
        item.compute_checkpoint_interval(seconds_per_loss) for item in (timing, automatic)
    )
    burst_count = count_burst_nodes(inputs) * (inputs.burst_interval_seconds < math.inf)
    loss_rate = 1 / inputs.reclaim_interval_seconds + burst_count / inputs.burst_interval_seconds
    replacement_seconds = inputs.boot_seconds + timing.transfer_seconds
    event_count = inputs.duration_seconds / max(seconds, timing.commit_seconds)
    event_count += loss_rate * (inputs.duration_seconds + replacement_seconds)
    replaced_count = min(inputs.node_count, burst_count + loss_rate * replacement_seconds)
    max_event_count = min(MAX_EVENTS_PER_RUN, MAX_EVENT_REPLACEMENTS / max(1.0, replaced_count))
    if event_count > max_event_count:
        raise ConfigurationError(
            f"the job would have {event_count:,.0f} checkpoints and reclaims, and the limit is "
            f"{max_event_count:,.0f} with {replaced_count:,.0f} nodes being replaced at a time; "
            "plan a shorter --duration"
        )
    return min(MAX_RUN_COUNT, max(1, round(EVENT_BUDGET / max(1.0, event_count))))


def _compare_spares(
    predictor: _Predictor, node_count: int, parameters: Parameters
) -> Iterator[Prediction]:
    """Add spares until the next ones would cost more than all takeovers and waits do."""
    spare_count = 0
    while spare_count <= node_count:
        item = predictor.predict(spare_count, parameters)
        yield item
        added_count = max(1, spare_count // 2)
        # The losses in units of nodes.
        wait_cost = node_count * item.get_percent("capacity") / 100
        avoidable_cost = wait_cost + node_count * item.get_percent("takeovers") / 100
        if spare_count >= 2 and (wait_cost < 0.1 or avoidable_cost < added_count):
            return
        spare_count += added_count


def _choose_prediction(default: Prediction, others: list[Prediction]) -> Prediction:
    best = min(others, key=_get_cost)
    threshold = _get_cost(default) * (1 - MIN_GAIN * default.lost_percent / 100)
    return best if _get_cost(best) < threshold else default


def _get_cost(prediction: Prediction) -> float:
    hours = prediction.node_hours + prediction.boot_node_hours
    return hours if prediction.is_finished else math.inf


def _get_seconds_per_loss(inputs: Inputs) -> float:
    """Return a finite time, since Daly's formula is undefined for infinity."""
    rate = inputs.sudden_share / inputs.reclaim_interval_seconds
    return 1 / max(rate, 1e-9)


def _compute_lost_percent(lost_seconds: dict[str, float], wall_seconds: float) -> float:
    capacity_seconds = lost_seconds["capacity"]
    return 100 * (sum(lost_seconds.values()) - capacity_seconds) / (wall_seconds - capacity_seconds)


def _list_warnings(
    inputs: Inputs, timing: Timing, max_interval_seconds: float, longest: Prediction
) -> Iterator[str]:
    if not inputs.communication_overhead:
        yield "Communication overhead is not included; --communication-overhead adds it."
    if inputs.zone_count > 1:
        yield "The ranks' messages are billed between zones. --log-share sets their size."
    if inputs.notice_seconds < timing.commit_seconds:
        yield "The notice is shorter than a checkpoint, so a reclaim can cause a rollback."
    if max_interval_seconds < timing.commit_seconds:
        yield "A checkpoint takes too long for --max-loss, so checkpoints run back to back."
    elif longest.checkpoint_interval_seconds == max_interval_seconds:
        limit = format_duration(max_interval_seconds)
        yield f"--max-loss limits the checkpoint interval to {limit}."
