"""The job's step and its committed steps against wall time, at a bounded resolution."""

import bisect
from collections.abc import Container

from tideover.analysis.event_index import EventIndex
from tideover.analysis.losses import Losses, list_reached_steps
from tideover.protocol.history import RecordAppended, Resumed
from tideover.protocol.records import Level

Point = tuple[float, int]
"""(time, step)"""

MAX_SAMPLE_COUNT = 4000
MAX_COMMIT_COUNT = 20_000


def list_progress(index: EventIndex, losses: Losses) -> list[Point]:
    """Return samples of the step, with both ends of each interruption and its highest step."""
    # Any rank can report a step, so only a resumption shows that the job went back.
    resets = [(entry.time, entry.step) for entry in index.select(Resumed)[:1]]
    resets += [(item.resume_time, item.step) for item in losses.interruptions]
    reached = list_reached_steps(index)
    spacing = _get_spacing(index, MAX_SAMPLE_COUNT)
    points = [(index.entries[0].time, 0)]
    low = 0
    for reset in [*sorted(resets), None]:
        high = bisect.bisect(reached, reset) if reset else len(reached)
        advances = points[-1:]
        for point in reached[low:high]:
            if point[1] > advances[-1][1]:
                advances.append(point)
        points += _downsample(advances, spacing)[1:]
        points.append((reset[0] if reset else index.entries[-1].time, points[-1][1]))
        if reset and reset != points[-1]:
            points.append(reset)
        low = high
    return points


def list_commits(index: EventIndex, levels: Container[Level | None]) -> list[Point]:
    """Return the first commit of each checkpoint at one of `levels`."""
    commits: dict[str | None, Point] = {}
    for entry in index.select(RecordAppended):
        if entry.kind == "commit" and entry.level in levels and entry.step is not None:
            commits.setdefault(entry.checkpoint_id, (entry.time, entry.step))
    points = list(commits.values())
    if len(points) <= MAX_COMMIT_COUNT:
        return points
    return _downsample(points, _get_spacing(index, MAX_COMMIT_COUNT))


def _get_spacing(index: EventIndex, point_count: int) -> float:
    return (index.entries[-1].time - index.entries[0].time) / point_count


def _downsample(points: list[Point], spacing_seconds: float) -> list[Point]:
    """Return the first and the last of `points`, and others at least `spacing_seconds` apart."""
    kept = points[:1]
    for point in points[1:]:
        if point[0] - kept[-1][0] >= spacing_seconds or point is points[-1]:
            kept.append(point)
    return kept
