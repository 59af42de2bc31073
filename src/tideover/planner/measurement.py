"""Reads the planner's inputs from a job's event log. What the job never did is left out."""

import bisect
import itertools
import math
import statistics
from collections.abc import Collection, Iterable, Sequence
from typing import Any

from tideover.analysis.event_index import EventIndex, group_by
from tideover.analysis.losses import Interval, IntervalSet, Losses, compute_losses, find_next_time
from tideover.errors import ConfigurationError
from tideover.planner.timing import LINK_EFFICIENCY
from tideover.protocol import history
from tideover.protocol.records import Commit, JobDescription

# Fewer reclaims say too little about their rate, and about the share without notice.
MIN_RECLAIM_COUNT = 3


def measure_inputs(
    job: JobDescription,
    commit: Commit | None,
    newest: Commit | None,
    entries: Sequence[history.Entry],
    unallocated_ids: Collection[str] = (),
) -> dict[str, Any]:
    """Return fields of `Inputs`, from the `entries`, sorted by time.

    `commit` gives the size of a checkpoint, and `newest` the step count of a finished job. The
    checkpoints `unallocated_ids` precede the allocation of the state, and do not count.
    """
    index = EventIndex(entries)
    samples = [entry for entry in index.select(history.StepReached) if entry.step_seconds > 0]
    if commit is None or newest is None or not samples:
        raise ConfigurationError(
            "the job has no measured costs yet: it needs a committed checkpoint and more than a "
            "second of steps"
        )
    # From format 3 on, the final commit holds no process, so its times say nothing about others.
    ignored_id = newest.checkpoint_id if newest.is_final and newest.cut_number else None
    losses, spans = compute_losses(index), _Spans(index, [ignored_id or "", *unallocated_ids])
    step_seconds, slowdowns = _measure_slowdowns(samples, spans, losses)
    copy_count = max(1, len(commit.holders[0]) - 1)
    values: dict[str, Any] = {
        "node_count": job.group_count,
        "ranks_per_node": job.group_size,
        "state_bytes": commit.largest_group_bytes,
        "step_seconds": step_seconds,
        "duration_seconds": newest.step * step_seconds if newest.is_final else None,
        "pause_seconds": _find_median(spans.pause_seconds),
        "flush_slowdown": slowdowns.get("flush"),
    }
    # Later flushes upload only the changes. The very first may precede the program's set-up.
    if flush_seconds := max((end - start for start, end in spans.flushes[:3]), default=0.0):
        total_bytes = sum(commit.group_bytes) or job.group_count * commit.largest_group_bytes
        values["store_bytes_per_second"] = total_bytes / flush_seconds
    if copy_seconds := _find_median_length(spans.copies):
        transfer_seconds = copy_seconds / copy_count
        # One of the first checkpoints has copied the whole state, and the later ones its changes.
        whole_seconds = max(copy_seconds, *(end - start for start, end in spans.copies[:3]))
        values["changed_share"] = copy_seconds / whole_seconds
        link_rate = commit.largest_group_bytes * copy_count / whole_seconds
        values["link_bytes_per_second"] = link_rate / LINK_EFFICIENCY
        if "copy" in slowdowns:
            values["replication_seconds"] = slowdowns["copy"] * transfer_seconds
        values["restore_seconds"] = _measure_restore(
            index, losses, spans, values, whole_seconds / copy_count
        )
    values |= _measure_reclaims(index, losses)
    return {name: value for name, value in values.items() if value is not None}


class _Spans:
    """When the runtime was active.

    Attributes:
        copies: From each capture without a hold to its commit in memory.
        hold_copies: The same for the holds, whose copies wait for a move.
        copy_holds: From the first capture of a stop-and-copy to a ready spare until it resumes.
    """

    def __init__(self, index: EventIndex, ignored_ids: Iterable[str]) -> None:
        captures = group_by(index.select(history.Captured), lambda entry: entry.checkpoint_id)
        for ignored_id in ignored_ids:
            captures.pop(ignored_id, None)
        commits = [item for item in index.select(history.RecordAppended) if item.kind == "commit"]
        phases = index.select(history.PhaseStarted)
        flush_times = [entry.time for entry in phases if entry.phase == "store_flush"]
        self.copies: list[Interval] = []
        self.hold_copies: list[Interval] = []
        self.flushes: list[Interval] = []
        self.pause_seconds: list[float] = []
        for checkpoint_id, records in group_by(commits, lambda entry: entry.checkpoint_id).items():
            if (entries := captures.get(checkpoint_id or "")) is None:
                continue
            self.pause_seconds.append(max(entry.pause_seconds for entry in entries))
            if records[0].level == "memory":
                spans = self.hold_copies if entries[0].is_hold else self.copies
                spans.append((entries[0].time, records[0].time))
            position = bisect.bisect_left(flush_times, records[-1].time)
            if records[-1].level == "store" and len(records) > 1 and position:
                self.flushes.append((flush_times[position - 1], records[-1].time))
        resume_times = [entry.time for entry in index.select(history.Resumed)]
        holds = {
            checkpoint_id: (
                min(entry.time - entry.pause_seconds for entry in entries),
                find_next_time(resume_times, entries[-1].time, entries[-1].time),
            )
            for checkpoint_id, entries in captures.items()
            if entries[0].is_hold
        }
        self.holds = list(holds.values())
        start_times = {
            item.instance_id: item.time for item in index.select(history.InstanceStarted)
        }
        for shadow in index.select(history.ShadowStarted):
            start_times.pop(shadow.instance_id, None)
        self.copy_holds = [
            hold
            for entry in index.select(history.Loaded)
            if (hold := holds.get(entry.checkpoint_id))
            and start_times.get(entry.instance_id, math.inf) < hold[0] < entry.time <= hold[1]
        ]


def _measure_slowdowns(
    samples: Sequence[history.StepReached], spans: _Spans, losses: Losses
) -> tuple[float, dict[str, float]]:
    """Return the undisturbed step time, and the share of its duration that each activity costs."""
    stalls = [
        (item.start_time, item.resume_time)
        for item in losses.interruptions
        if item.kind == "takeover"
    ]
    activities = {
        "stall": [*spans.holds, *stalls, *losses.downtimes, *losses.capacity_waits],
        "copy": [*spans.copies, *spans.hold_copies],
        "flush": spans.flushes,
    }
    sets = {name: IntervalSet() for name in activities}
    for name, items in activities.items():
        for item in items:
            sets[name].add(*item)
    resume_times = sorted(item.resume_time for item in losses.interruptions)
    # A sample's `step_seconds` is a moving average of whole steps, which excludes the pauses.
    step_times: dict[str, list[tuple[float, float]]] = {name: [] for name in (*sets, "quiet")}
    active_seconds = dict.fromkeys(sets, 0.0)
    for first, second in itertools.pairwise(samples):
        if find_next_time(resume_times, first.time, math.inf) <= second.time:
            continue
        # The average takes a few steps to forget an activity.
        start_time = first.time - 8 * second.step_seconds
        name = next((n for n in sets if sets[n].get_overlap(start_time, second.time)), "quiet")
        step_times[name].append((second.time - first.time, second.step_seconds))
        if name != "quiet":
            active_seconds[name] += sets[name].get_overlap(first.time, second.time)
    quiet = step_times["quiet"]
    if not quiet:
        return statistics.median(entry.step_seconds for entry in samples), {}
    step_seconds = sum(span for span, _ in quiet) / sum(span / step for span, step in quiet)
    return step_seconds, {
        name: min(
            0.9,
            max(
                0.0,
                sum(span * (1 - step_seconds / step) for span, step in step_times[name]) / seconds,
            ),
        )
        for name, seconds in active_seconds.items()
        if seconds
    }


def _measure_restore(
    index: EventIndex,
    losses: Losses,
    spans: _Spans,
    values: dict[str, Any],
    transfer_seconds: float,
) -> float | None:
    excesses = [
        end - start - transfer_seconds - values["pause_seconds"] for start, end in spans.copy_holds
    ]
    start_times = [entry.time for entry in index.select(history.RecoveryStarted)]
    for item in losses.interruptions:
        start_time = find_next_time(start_times, item.start_time, math.inf)
        if item.kind == "recovery" and start_time < item.resume_time and not item.capacity_seconds:
            excesses.append(item.resume_time - start_time - transfer_seconds)
    # The lower quartile, since the simulation adds the effect of other transfers by itself.
    return max(0.0, sorted(excesses)[len(excesses) // 4]) if excesses else None


def _measure_reclaims(index: EventIndex, losses: Losses) -> dict[str, Any]:
    notices = {entry.node_id: entry for entry in index.select(history.NoticeReceived)}
    loss_times = {entry.member_id: entry.time for entry in index.select(history.NodeLost)}
    loss_times |= {key: time for key, time in index.end_times.items() if key in loss_times}
    sudden_count = len(loss_times.keys() - notices.keys())
    loss_times |= {node_id: entry.time for node_id, entry in notices.items()}
    values = {"notice_seconds": _find_median(entry.notice_seconds for entry in notices.values())}
    request_times = sorted(loss_times.values())
    if len(request_times) >= MIN_RECLAIM_COUNT:
        seconds = index.entries[-1].time - index.entries[0].time - losses.downtime_seconds
        values["reclaim_interval_seconds"] = seconds / len(request_times)
        values["sudden_share"] = sudden_count / len(request_times)
    if request_times and not losses.downtimes:
        starts = [item.time for item in index.select(history.NodeStarted)]
        starts = starts[bisect.bisect(starts, request_times[0]) :]
        delays = (start - time for time, start in zip(request_times, starts, strict=False))
        values["boot_seconds"] = _find_median(max(0.0, delay) for delay in delays)
    return values


def _find_median(values: Iterable[float]) -> float | None:
    items = list(values)
    return statistics.median(items) if items else None


def _find_median_length(spans: Iterable[Interval]) -> float | None:
    return _find_median(end - start for start, end in spans if end > start)
