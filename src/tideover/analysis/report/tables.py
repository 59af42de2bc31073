"""The rows of the report's tables."""

import re
import statistics
from typing import NamedTuple

from tideover.analysis.event_index import EventIndex, group_by
from tideover.analysis.losses import Interruption
from tideover.analysis.report.nodes import NodeHistory
from tideover.analysis.summary import Summary
from tideover.protocol import history
from tideover.support.units import format_duration


class InterruptionStatistics(NamedTuple):
    kind: str
    interruption_count: int
    median_seconds: float
    max_seconds: float


class NodeUsage(NamedTuple):
    node_count: int
    seconds: float
    active_seconds: float
    notice_count: int
    sudden_loss_count: int


class ProblemGroup(NamedTuple):
    """Messages that differ only in their numbers. `time` and `message` are those of the last."""

    time: float
    message: str
    occurrence_count: int
    node_ids: list[str]


def summarize_interruptions(summary: Summary) -> list[InterruptionStatistics]:
    """Return the progress lost per takeover and per recovery."""
    rows = []
    for kind, items in group_by(summary.interruptions, lambda item: item.kind).items():
        seconds = [item.seconds for item in items]
        rows.append(
            InterruptionStatistics(kind, len(items), statistics.median(seconds), max(seconds))
        )
    return rows


def describe_cause(index: EventIndex, interruption: Interruption) -> str:
    """Return the coordinator's reason for `interruption`, or "" if the log has none."""
    start, end = interruption.start_time, interruption.resume_time
    if any(start <= entry.time <= end for entry in index.select(history.JobEnded)):
        return "the job ended and was resumed"
    if interruption.kind == "recovery":
        recoveries = index.select(history.RecoveryStarted)
        if reasons := [entry.reason for entry in recoveries if start <= entry.time <= end]:
            return reasons[-1]
        finishes = index.select(history.RecoveryFinished)
        is_restart = any(item.kind == "start" and start < item.time <= end for item in finishes)
        return "no rank was left" if is_restart else ""
    takeovers = index.select(history.TakeoverFinished)
    moves = [entry for entry in takeovers if entry.step == interruption.step]
    return ", ".join(f"{item.source_id} to {item.target_id} ({item.method})" for item in moves)


def _describe_slow_node(index: EventIndex, entry: history.NodeSlowed) -> str:
    text = f"{entry.member_id} ran at {entry.relative_speed:.0%} of the median node's speed"
    for move in index.select(history.TakeoverFinished):
        if move.source_id == entry.member_id and move.time >= entry.time:
            delay = format_duration(move.time - entry.time)
            return f"{text}; its ranks moved to {move.target_id} {delay} later"
    return f"{text}; no faster spare took its ranks"


def sum_usage(nodes: list[NodeHistory]) -> NodeUsage:
    """Return the totals of `nodes`."""
    return NodeUsage(
        node_count=len(nodes),
        seconds=sum(node.seconds for node in nodes),
        active_seconds=sum(node.active_seconds for node in nodes),
        notice_count=sum(len(node.notices) for node in nodes),
        sudden_loss_count=sum(node.is_lost_without_notice for node in nodes),
    )


def sum_usage_by_domain(nodes: list[NodeHistory]) -> list[tuple[str, NodeUsage]]:
    """Return the totals of each failure domain, most node-hours first."""
    domains = group_by(nodes, lambda node: node.failure_domain)
    rows = [(domain, sum_usage(members)) for domain, members in domains.items()]
    return sorted(rows, key=lambda row: -row[1].seconds)


def group_problems(index: EventIndex, excluded_message: str) -> list[ProblemGroup]:
    """Return the warnings, slow nodes, failures and skipped faults, newest first."""
    problems: list[tuple[history.Entry, str]] = [
        *((entry, entry.message) for entry in index.select(history.Problem)),
        *((entry, _describe_slow_node(index, entry)) for entry in index.select(history.NodeSlowed)),
        *(
            (entry, entry.reason)
            for entry in index.select(history.InstanceEnded)
            if entry.is_failure
        ),
        *(
            (entry, entry.outcome.message)
            for entry in index.select(history.JobEnded)
            if entry.outcome.state == "failed"
        ),
        *(
            (entry, f"skipped fault: {entry.kind}; {entry.reason}")
            for entry in index.select(history.FaultSkipped)
        ),
    ]
    problems = [problem for problem in problems if problem[1] != excluded_message]
    problems.sort(key=lambda problem: -problem[0].time)
    return [
        ProblemGroup(
            time=group[0][0].time,
            message=group[0][1],
            occurrence_count=len(group),
            node_ids=list(dict.fromkeys(entry.node_id for entry, _ in group)),
        )
        for group in group_by(problems, lambda problem: re.sub(r"\d+", "0", problem[1])).values()
    ]
