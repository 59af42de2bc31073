"""A plan as tables of text, for the terminal and for the page."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from tideover.analysis.bill import format_cost, list_bill_rows
from tideover.planner.labels import INPUT_LABELS
from tideover.planner.plan import Plan, Prediction
from tideover.planner.simulation import CAUSES
from tideover.support.units import format_duration, format_size

BAR_WIDTH = 40
NO_FINISH = "never finishes"
CAUSE_LABELS = {cause: cause.capitalize() for cause in CAUSES if cause != "capacity"} | {
    "flushes": "Flushes to the store",
    "finish": "Finish and final flush",
}


def _format_amount(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


@dataclass(frozen=True)
class Table:
    """The first of `rows` is the header."""

    title: str
    rows: list[tuple[str, ...]]


def list_tables(plan: Plan, *, has_bars: bool) -> list[Table]:
    """Return the inputs, the comparisons and the result. `has_bars` plots the intervals as text."""
    given = plan.prediction
    return [
        _tabulate_inputs(plan),
        _tabulate_intervals(plan, has_bars),
        _tabulate_choices("Spares", plan.spares, lambda item: item.spare_count),
        _tabulate_choices("Replicas", plan.replicas, lambda item: item.replica_count),
        *([Table("Bill, as given", list_bill_rows(given.bill))] if given.is_finished else []),
        _tabulate_predictions(plan),
    ]


def describe_recommendation(plan: Plan) -> str:
    """Return the recommended settings as options of `run` and `agent`."""
    best = plan.recommendation
    if not best.is_finished:
        return "With these inputs, none of the compared settings lets the job finish."
    options = f"--spares {best.spare_count} --replicas {best.replica_count}"
    for name, seconds in (
        ("checkpoint", best.checkpoint_interval_seconds),
        ("store", best.store_interval_seconds),
    ):
        value = "auto" if best.is_interval_automatic else format_duration(seconds).replace(" ", "")
        options += f" --{name}-interval {value}"
    memory, disk = format_size(best.memory_bytes), format_size(best.spill_bytes)
    return (
        f"Recommended: {options}, on nodes with {memory} of memory and {disk} of disk, or with "
        f"{format_size(best.small_memory_bytes)} and a fast local disk of "
        f"{format_size(best.small_disk_bytes)}."
    )


def _tabulate_inputs(plan: Plan) -> Table:
    rows = [
        (option, format_value(getattr(plan.inputs, name)), plan.origins[name])
        for name, (option, format_value) in INPUT_LABELS.items()
        if plan.origins[name] != "trace"
    ]
    return Table("Inputs", [("Option", "Value", "Origin"), *rows])


def _format_loss(item: Prediction) -> str:
    return f"{item.lost_percent:.2f}%" if item.is_finished else NO_FINISH


def _tabulate_intervals(plan: Plan, has_bars: bool) -> Table:
    highest_percent = max(item.lost_percent for item in plan.intervals)
    header = ("Interval", "Checkpoints", "Recomputation", "Time lost")
    rows: list[tuple[str, ...]] = [(*header, "# checkpoints, + recomputation, . other causes")]
    for item in plan.intervals:
        percents = [item.get_percent("checkpoints"), item.get_percent("recomputation")]
        bar = ""
        for symbol, end in zip("#+.", [percents[0], sum(percents), item.lost_percent], strict=True):
            bar = bar.ljust(round(BAR_WIDTH * end / highest_percent), symbol)
        interval = format_duration(item.checkpoint_interval_seconds)
        rows.append((interval, *(f"{value:.2f}%" for value in percents), _format_loss(item), bar))
    return Table("Checkpoint interval", [row if has_bars else row[:-1] for row in rows])


def _tabulate_choices(
    name: str, items: Sequence[Prediction], get_count: Callable[[Prediction], int]
) -> Table:
    rows = [
        (
            str(get_count(item)),
            _format_loss(item),
            format_duration(item.lost_seconds["capacity"]) if item.is_finished else "",
            format_cost(item.total_cost) if item.is_finished else "",
        )
        for item in items
    ]
    return Table(name, [(name, "Time lost", "Wait for capacity", "Cost"), *rows])


def _tabulate_predictions(plan: Plan) -> Table:
    on_demand = plan.on_demand
    reference = {
        "Wall time": format_duration(on_demand.wall_seconds),
        "Node-hours": _format_amount(on_demand.node_hours),
        "Cost": format_cost(on_demand.cost),
    }
    columns = [_describe_prediction(plan, item) for item in (plan.prediction, plan.recommendation)]
    rows = [
        (label, *(column.get(label, "") for column in (*columns, reference)))
        for label in max(columns, key=len)
    ]
    title = f"Prediction, the mean of {plan.run_count} simulated run(s)"
    return Table(title, [("", "As given", "Recommended", "On demand"), *rows])


def _describe_prediction(plan: Plan, item: Prediction) -> dict[str, str]:
    suffix = " (auto)" * item.is_interval_automatic
    settings = {
        "Checkpoint interval": format_duration(item.checkpoint_interval_seconds) + suffix,
        "Store interval": format_duration(item.store_interval_seconds),
        "Spares": str(item.spare_count),
        "Replicas": str(item.replica_count),
        "Memory per node": format_size(item.memory_bytes),
        "Disk per node": format_size(item.spill_bytes),
        "Time lost": _format_loss(item),
    }
    if not item.is_finished:
        return settings
    return settings | {
        **{
            f"  {label}": f"{item.get_percent(cause):.2f}%" for cause, label in CAUSE_LABELS.items()
        },
        "Range of the runs": "{:.2f}% to {:.2f}%".format(*item.lost_percent_range),
        "Wait for capacity": format_duration(item.lost_seconds["capacity"]),
        "Wall time": format_duration(item.wall_seconds),
        "Node-hours": _format_amount(item.node_hours),
        "Cost": format_cost(item.total_cost),
        "Cost over on-demand cost": f"{item.total_cost / plan.on_demand.cost:.1%}",
    }
