"""Attributes each second in which a job made no lasting progress to one cause.

When ranks resume at a checkpoint, the job is where it was when they captured that checkpoint or
last resumed at it. All the time in between is lost, whether the ranks stood still or computed steps
that were discarded. Both ends of that interval are recorded by agents. Steps that background
work slowed lose their excess over undisturbed ones.
"""

import bisect
import math
import statistics
from collections.abc import Sequence
from typing import Literal, get_args

import msgspec

from tideover.analysis.event_index import EventIndex, group_by
from tideover.protocol.history import (
    CapacityChanged,
    Captured,
    JobEnded,
    Loaded,
    ModelLaunched,
    NodeStarted,
    NoticeReceived,
    Resumed,
    StepReached,
    StepsSlowed,
    is_accurate,
)
from tideover.protocol.identifiers import Epoch
from tideover.protocol.messages import BackgroundWork

Interval = tuple[float, float]

_COST_NAMES = {"checkpoint": "checkpoints", "flush": "flushes", "transfer": "transfers"}


class Interruption(msgspec.Struct, frozen=True, kw_only=True):
    """The progress lost to one takeover, pause or rollback.

    Attributes:
        kind: A "takeover" keeps the generation of the ranks and a "recovery" replaces it.
        start_time: When the job was last at `step`.
        seconds: Stall plus recomputation, without `capacity_seconds`.
        launch_seconds: The part of it in which a model started again from its restart files.
    """

    kind: Literal["takeover", "recovery"]
    step: int
    start_time: float
    resume_time: float
    seconds: float
    recomputation_seconds: float
    capacity_seconds: float
    recomputed_step_count: int
    launch_seconds: float | None = None


class Losses(msgspec.Struct, frozen=True, kw_only=True):
    """Disjoint shares of a job's time.

    Attributes:
        downtime_seconds: They lie between two runs of the job.
        unknown_costs: As in `Summary`.
    """

    downtime_seconds: float
    startup_seconds: float
    finish_seconds: float
    capacity_seconds: float
    checkpoint_seconds: float
    flush_seconds: float
    transfer_seconds: float
    interruptions: list[Interruption]
    downtimes: list[Interval]
    capacity_waits: list[Interval]
    unknown_costs: tuple[str, ...] = ()


class IntervalSet:
    """A union of intervals."""

    def __init__(self) -> None:
        self._bounds: list[float] = []

    def list_intervals(self) -> list[Interval]:
        """Return the disjoint intervals in ascending order."""
        return list(zip(self._bounds[::2], self._bounds[1::2], strict=True))

    def get_overlap(self, start: float, end: float) -> float:
        """Return the length of the part of [start, end] that is in the set."""
        bounds = self._bounds
        indices = range(bisect.bisect(bounds, start) // 2 * 2, bisect.bisect(bounds, end), 2)
        return sum(max(0.0, min(end, bounds[i + 1]) - max(start, bounds[i])) for i in indices)

    def add(self, start: float, end: float) -> float:
        """Add [start, end] and return the length of the part that was not in the set."""
        if end <= start:
            return 0.0
        added_length = max(0.0, end - start - self.get_overlap(start, end))
        low, high = bisect.bisect_left(self._bounds, start), bisect.bisect(self._bounds, end)
        self._bounds[low:high] = [start] * (low % 2 == 0) + [end] * (high % 2 == 0)
        return added_length


def compute_losses(index: EventIndex) -> Losses:
    """Split the time covered by `index`, which must hold at least one entry."""
    first_time, last_time = index.entries[0].time, index.entries[-1].time
    counted, capacity = IntervalSet(), IntervalSet()
    resumptions = list(
        group_by(index.select(Resumed), lambda entry: (entry.generation, entry.position)).values()
    )
    resume_times = [resumption[0].time for resumption in resumptions]
    downtimes = _find_downtimes(index)
    downtime_seconds = sum(counted.add(*downtime) for downtime in downtimes)
    startup_seconds = sum(
        counted.add(start, find_next_time(resume_times, start, last_time))
        for start in [first_time, *(end for _, end in downtimes)]
    )
    launches = _match_launches(index, resumptions)
    if 0 in launches:
        startup_seconds += counted.add(resume_times[0], resume_times[0] + launches[0])
    capacity_seconds = 0.0
    for start, end in _find_capacity_waits(index, resume_times):
        if seconds := counted.add(start, end):  # A stopped job does not wait for its nodes.
            capacity_seconds += seconds
            capacity.add(start, end)
    interruptions, checkpoint_seconds = _find_interruptions(
        index, resumptions, launches, counted, capacity
    )
    windows = [item for item in index.select(StepsSlowed) if item.end_time > item.start_time]
    overlaps = [counted.get_overlap(item.start_time, item.end_time) for item in windows]
    for captures in group_by(index.select(Captured), lambda entry: entry.checkpoint_id).values():
        slowest = max(captures, key=lambda entry: entry.pause_seconds)
        checkpoint_seconds += counted.add(slowest.time - slowest.pause_seconds, slowest.time)
    slowdowns = _sum_slowdowns(windows, overlaps, counted)
    slowdowns["checkpoint"] += checkpoint_seconds
    unknown_costs = _list_unknown_costs(windows, slowdowns)
    # An unmodified model's start-up begins after the resumption, and looks like any of its steps.
    if resumptions and resumptions[0][0].step == 0 and 0 not in launches:
        unknown_costs = ("startup", *unknown_costs)
    return Losses(
        downtime_seconds=downtime_seconds,
        startup_seconds=startup_seconds,
        finish_seconds=counted.add(_find_last_step_time(index, last_time), last_time),
        capacity_seconds=capacity_seconds,
        checkpoint_seconds=slowdowns["checkpoint"],
        flush_seconds=slowdowns["flush"],
        transfer_seconds=slowdowns["transfer"],
        interruptions=interruptions,
        downtimes=downtimes,
        capacity_waits=capacity.list_intervals(),
        unknown_costs=unknown_costs,
    )


def find_next_time(times: list[float], start: float, default: float) -> float:
    """Return the first of the sorted `times` that is at least `start`, or `default`."""
    position = bisect.bisect_left(times, start)
    return times[position] if position < len(times) else default


def _sum_slowdowns(
    windows: Sequence[StepsSlowed], overlaps: list[float], counted: IntervalSet
) -> dict[str, float]:
    """Return the seconds of slower steps by cause, without the captures that `counted` has.

    `overlaps` has the part of each window that is lost anyway, such as discarded steps.
    """
    totals = dict.fromkeys(get_args(BackgroundWork), 0.0)
    for window, overlap in zip(windows, overlaps, strict=True):
        pause_seconds = counted.get_overlap(window.start_time, window.end_time) - overlap
        lasting_share = 1 - overlap / (window.end_time - window.start_time)
        totals[window.cause] += lasting_share * window.seconds - pause_seconds
    return {cause: max(0.0, seconds) for cause, seconds in totals.items()}


def _list_unknown_costs(
    windows: Sequence[StepsSlowed], totals: dict[str, float]
) -> tuple[str, ...]:
    """Independent errors add as squares. Those of windows without a baseline have one sign."""
    names = []
    for cause, name in _COST_NAMES.items():
        own_windows = [item for item in windows if item.cause == cause]
        error_seconds = math.hypot(*(item.error_seconds for item in own_windows if item.seconds))
        error_seconds += sum(item.error_seconds for item in own_windows if not item.seconds) / 2
        if not is_accurate(totals[cause], error_seconds):
            names.append(name)
    return tuple(names)


def _find_downtimes(index: EventIndex) -> list[Interval]:
    start_times = [entry.time for entry in index.select(NodeStarted)]
    intervals = [
        (entry.time, find_next_time(start_times, entry.time, entry.time))
        for entry in index.select(JobEnded)
        if entry.outcome.state != "finished"
    ]
    return [(start, end) for start, end in intervals if end > start]


def _find_capacity_waits(index: EventIndex, resume_times: list[float]) -> list[Interval]:
    last_time = index.entries[-1].time
    changes = index.select(CapacityChanged)
    # A coordinator that is lost during a wait never records its end.
    end_times = sorted(resume_times + [entry.time for entry in changes if not entry.is_waiting])
    waits = [
        (entry.time - entry.waited_seconds, find_next_time(end_times, entry.time, last_time))
        for entry in changes
        if entry.is_waiting
    ]
    latest_end = math.inf
    for start, end in sorted(index.lifetimes.values()):
        if start > latest_end:
            waits.append((latest_end, start))
        latest_end = end if latest_end == math.inf else max(latest_end, end)
    return waits


def _match_launches(index: EventIndex, resumptions: list[list[Resumed]]) -> dict[int, float]:
    """Return the seconds of the model's start-up that follow a resumption, by its index."""
    numbers = group_by(range(len(resumptions)), lambda number: resumptions[number][0].step)
    launches = {}
    for entry in index.select(ModelLaunched):
        start_time = entry.time - entry.seconds
        candidates = numbers.get(entry.step, [])
        earlier = [number for number in candidates if resumptions[number][0].time <= start_time]
        if candidates:  # Otherwise it was a trial restart.
            launches[(earlier or candidates[:1])[-1]] = entry.seconds
    return launches


def _find_interruptions(
    index: EventIndex,
    resumptions: list[list[Resumed]],
    launches: dict[int, float],
    counted: IntervalSet,
    capacity: IntervalSet,
) -> tuple[list[Interruption], float]:
    """Also return the seconds of the holds that concern no move or notice, as a rehearsal's."""
    hold_seconds = 0.0
    captured = {(entry.checkpoint_id, entry.instance_id) for entry in index.select(Captured)}
    notices = IntervalSet()
    for notice in index.select(NoticeReceived):
        exit_time = index.lifetimes.get(notice.node_id, (0.0, math.inf))[1]
        notices.add(notice.time, min(notice.time + notice.notice_seconds, exit_time))
    position_times: dict[str, float] = {}
    frozen_times: dict[str, float] = {}  # By which all groups had stopped.
    for capture in index.select(Captured):
        position_times.setdefault(capture.checkpoint_id, capture.time - capture.pause_seconds)
        frozen_times.setdefault(capture.checkpoint_id, capture.time)
    samples = [entry for entry in index.select(StepReached) if entry.step_seconds > 0]
    step_seconds = statistics.median(entry.step_seconds for entry in samples) if samples else 0.0
    reached_steps = list_reached_steps(index)
    interruptions = []
    generations: set[Epoch] = set()
    previous_time = -math.inf
    for number, resumption in enumerate(resumptions):
        first, resume_time = resumption[0], resumption[-1].time + launches.get(number, 0.0)
        start = position_times.get(first.position, resumptions[0][0].time)
        is_takeover = first.generation in generations
        has_moved = any((item.position, item.instance_id) not in captured for item in resumption)
        if is_takeover and not has_moved and not notices.get_overlap(start, resume_time):
            hold_seconds += counted.add(start, resume_time)
        elif generations:
            # A group can be past the step of a mid-step cut, and its bundle keeps that progress.
            frozen_time = max(previous_time, start, frozen_times.get(first.position, start))
            low = bisect.bisect(reached_steps, (frozen_time, math.inf))
            high = bisect.bisect(reached_steps, (first.time, math.inf))
            reached_step = max((step for _, step in reached_steps[low:high]), default=0)
            step_count = 0 if is_takeover else max(0, reached_step - first.step)
            seconds = counted.add(start, resume_time)
            recomputation_seconds = min(seconds, step_count * step_seconds)
            capacity_seconds = capacity.get_overlap(max(start, previous_time), resume_time)
            interruptions.append(
                Interruption(
                    kind="takeover" if is_takeover else "recovery",
                    step=first.step,
                    start_time=start,
                    resume_time=resume_time,
                    seconds=seconds,
                    recomputation_seconds=recomputation_seconds,
                    capacity_seconds=capacity_seconds,
                    recomputed_step_count=step_count,
                    launch_seconds=launches.get(number),
                )
            )
        generations.add(first.generation)
        position_times[first.position] = resume_time
        previous_time = first.time - 1e-6
    return interruptions, hold_seconds


def list_reached_steps(index: EventIndex) -> list[tuple[float, int]]:
    """Return (time, step) for every entry that shows how far the ranks had come."""
    return sorted(
        [(entry.time, entry.step) for entry in index.select(StepReached)]
        + [(entry.time, entry.step) for entry in index.select(Captured)]
        + [(entry.time, entry.interrupted_step or 0) for entry in index.select(Loaded)]
    )


def _find_last_step_time(index: EventIndex, default: float) -> float:
    """Return when a finished job first captured its last step."""
    captures = index.select(Captured)
    if not any(entry.outcome.state == "finished" for entry in index.select(JobEnded)):
        return default
    return max(captures, key=lambda entry: entry.step).time if captures else default
