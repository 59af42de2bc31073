"""The data that charts.js draws. Times are seconds since `origin`."""

from collections.abc import Iterable
from typing import Any

from tideover.analysis.event_index import EventIndex
from tideover.analysis.losses import Interval, Losses
from tideover.analysis.report.nodes import NodeHistory
from tideover.analysis.report.progress import Point, list_commits, list_progress
from tideover.protocol.history import RecoveryFinished


def build_chart_data(index: EventIndex, losses: Losses, nodes: list[NodeHistory]) -> dict[str, Any]:
    """Return JSON-compatible data. Nodes are arrays, since keys would double the page's size."""
    origin = index.entries[0].time

    def encode_time(time: float) -> float:
        return round(time - origin, 2)

    def encode_points(points: Iterable[Point]) -> list[Point]:
        return [(encode_time(time), step) for time, step in points]

    def encode_intervals(intervals: Iterable[Interval]) -> list[Interval]:
        return [(encode_time(start), encode_time(end)) for start, end in intervals]

    return {
        "origin": origin,
        "duration": max(0.1, encode_time(index.entries[-1].time)),
        "progress": encode_points(list_progress(index, losses)),
        "commits": encode_points(list_commits(index, ("memory", "store"))),
        "storeCommits": encode_points(list_commits(index, ("store",))),
        "rollbacks": encode_points(
            (entry.time, entry.step)
            for entry in index.select(RecoveryFinished)
            if entry.kind in ("rollback", "relaunch")
        ),
        "bands": {
            "recovery": encode_intervals(
                (item.start_time, item.resume_time)
                for item in losses.interruptions
                if item.kind == "recovery"
            ),
            "capacity": encode_intervals(losses.capacity_waits),
            "downtime": encode_intervals(losses.downtimes),
        },
        "nodes": [
            (
                node.id,
                node.failure_domain,
                encode_time(node.lifetime.start),
                encode_time(node.lifetime.end),
                int(node.is_lost_without_notice),
                encode_intervals(node.active.list_intervals()),
                encode_intervals(node.notices),
                [(encode_time(item.time), item.target_id, item.method) for item in node.takeovers],
            )
            for node in nodes
        ],
    }
