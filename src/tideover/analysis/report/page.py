"""Fills the page template."""

import functools
from collections.abc import Callable, Sequence
from datetime import UTC, datetime
from typing import Any

from tideover.analysis.bill import Item, list_bill_rows
from tideover.analysis.event_index import EventIndex
from tideover.analysis.losses import compute_losses
from tideover.analysis.pages import create_environment, format_signature
from tideover.analysis.report import tables
from tideover.analysis.report.bill import count_zones
from tideover.analysis.report.charts import build_chart_data
from tideover.analysis.report.nodes import NodeHistory, list_nodes
from tideover.analysis.summary import Summary, summarize_index
from tideover.protocol.history import Entry, JobEnded, NodeStarted
from tideover.protocol.status import JobStatus
from tideover.support.units import format_duration

MAX_MESSAGE_LENGTH = 4000

BillEstimator = Callable[[EventIndex, Summary, Sequence[NodeHistory]], list[Item]]


def render_page(
    job_name: str,
    status: JobStatus,
    entries: Sequence[Entry],
    is_live: bool,
    estimate_bill: BillEstimator | None = None,
) -> str:
    """Return the page for `entries`, which are sorted by time and may be incomplete or empty.

    `is_live` says that `status` comes from a coordinator, and not from the store.
    """
    index = EventIndex(entries)
    state, message = _find_state(index, status, is_live)
    environment = create_environment(__package__)
    environment.policies["json.dumps_kwargs"] = {"separators": (",", ":")}
    environment.filters.update(
        duration=format_duration,
        number="{:,}".format,
        hours=_format_hours,
        timestamp=_format_timestamp,
        shorten=_shorten_message,
    )
    return format_signature("report") + environment.get_template("page.html").render(
        job_name=job_name,
        status=status,
        state=state,
        message=message,
        has_entries=bool(entries),
        **(_analyze_history(index, state, message, estimate_bill) if entries else {}),
    )


def _analyze_history(
    index: EventIndex, state: str, message: str, estimate_bill: BillEstimator | None
) -> dict[str, Any]:
    losses = compute_losses(index)
    summary = summarize_index(index, losses, state)
    nodes = list_nodes(index)
    bill = estimate_bill(index, summary, nodes) if estimate_bill else []
    return {
        "bill_rows": list_bill_rows(bill) if bill else [],
        "zone_count": count_zones(nodes),
        "first_time": index.entries[0].time,
        "last_time": index.entries[-1].time,
        "summary": summary,
        "downtime_seconds": losses.downtime_seconds,
        "interruption_statistics": tables.summarize_interruptions(summary),
        "describe_cause": functools.partial(tables.describe_cause, index),
        "usage": tables.sum_usage(nodes),
        "domains": tables.sum_usage_by_domain(nodes),
        "problems": tables.group_problems(index, message),
        "chart_data": build_chart_data(index, losses, nodes),
    }


def _find_state(index: EventIndex, status: JobStatus, is_live: bool) -> tuple[str, str]:
    if is_live or status.has_ended:
        return status.state, status.message
    # A launcher that ends the job without a coordinator records that in the event log only.
    ends, starts = index.select(JobEnded), index.select(NodeStarted)
    if ends and (not starts or ends[-1].time > starts[-1].time):
        return ends[-1].outcome.state, ends[-1].outcome.message
    return "unfinished", (
        "No end is recorded and no coordinator answered. The job is starting or recovering, has "
        "lost all its nodes, or cannot be reached with this machine's network and token."
    )


def _format_hours(seconds: float) -> str:
    hours = seconds / 3600
    return f"{hours:,.0f}" if hours >= 100 else f"{hours:.{1 if hours >= 1 else 3}f}"


def _format_timestamp(time: float) -> str:
    return datetime.fromtimestamp(time, UTC).strftime("%Y-%m-%d %H:%M:%S")


def _shorten_message(message: str) -> str:
    """Keep both ends of a long `message`, since a traceback names its exception last."""
    if len(message) <= MAX_MESSAGE_LENGTH:
        return message
    length = MAX_MESSAGE_LENGTH // 2
    omitted_count = len(message) - 2 * length
    return f"{message[:length]}\n[{omitted_count:,} characters omitted]\n{message[-length:]}"
