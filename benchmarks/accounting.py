"""Splits a run's lost time by cause, from the event log and the end time of each step.

A window is a span in which the runtime is active. Its loss is the duration of the steps that
overlap it, minus that many steps at the mean duration of the nearest steps outside all windows.
A repeated step has the time of its last try, so the work that a rollback discards and the stall
after it are one long step. Noise can make a loss negative; it is not
clipped, so that the sum is unbiased.
"""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from tideover.protocol import history

# A step in several windows belongs to the one whose kind is first here.
WINDOW_KINDS = ("fault", "move", "checkpoint", "flush")
CAUSE_BY_KIND = {
    "fault": "takeovers",
    "move": "takeovers",
    "checkpoint": "checkpoints",
    "flush": "flushes",
}
CAUSES = (
    *("checkpoints", "flushes", "takeovers", "recovery", "recomputation"),
    *("start_up", "finish", "capacity"),
)


@dataclass
class Window:
    """Unix times. `fault_kinds` has "warned" or "sudden" for each node that the window loses."""

    kind: str
    start_time: float
    end_time: float
    fault_kinds: tuple[str, ...] = ()


@dataclass
class WindowLoss:
    """Overlapping windows of one kind are merged, so `window` can cover several events."""

    window: Window
    seconds_by_cause: dict[str, float]

    @property
    def seconds(self):
        """The loss without the wait for capacity."""
        return sum(value for cause, value in self.seconds_by_cause.items() if cause != "capacity")


@dataclass
class Account:
    """`quiet_durations` are those of the steps outside all windows."""

    losses: list[WindowLoss]
    quiet_durations: np.ndarray

    def sum_by_cause(self):
        return {
            cause: sum(loss.seconds_by_cause.get(cause, 0.0) for loss in self.losses)
            for cause in CAUSES
        }

    def list_seconds_per_fault(self):
        """Return the loss per lost node. Losses whose windows overlap share it, as a "burst"."""
        seconds = {"warned": [], "sudden": [], "burst": []}
        for loss in self.losses:
            if kinds := loss.window.fault_kinds:
                shares = [loss.seconds / len(kinds)] * len(kinds)
                seconds["burst" if len(kinds) > 1 else kinds[0]] += shares
        return seconds


def compute_account(run, settle_seconds=0.0, quiet_seconds=2.0):
    """Account for the time between the ends of the first and the last step of `run`.

    Args:
        settle_seconds: Extends each fault's window, to cover the repair of the lost copies.
        quiet_seconds: The least length of the quiet stretch on each side of a window. The
            stretches of a longer window have as many steps as the window.
    """
    times = run.step_end_times
    if not np.all(np.diff(times) >= 0):
        raise ValueError("step_end_times has gaps")
    durations = np.diff(times)
    windows = [*list_fault_windows(run, settle_seconds), *list_background_windows(run)]
    is_quiet = np.ones(len(durations), bool)
    indexed_windows = []
    for kind in WINDOW_KINDS:
        for window in merge_windows([item for item in windows if item.kind == kind], times):
            indices = np.arange(*find_step_range(window, times))
            indices = indices[is_quiet[indices]]
            is_quiet[indices] = False
            if len(indices):
                indexed_windows.append((window, indices))
    quiet_indices = np.flatnonzero(is_quiet)
    if not len(quiet_indices):
        raise ValueError(f"all {len(times)} steps are inside windows; use a longer run")
    quiet_durations = durations[quiet_indices]
    minimum_count = math.ceil(quiet_seconds / quiet_durations.mean())
    losses = []
    for window, indices in indexed_windows:
        position, count = np.searchsorted(quiet_indices, indices[0]), len(indices)
        side_count = max(minimum_count, count)
        step_seconds = quiet_durations[max(0, position - side_count) : position + side_count].mean()
        seconds = float(durations[indices].sum() - count * step_seconds)
        causes = {CAUSE_BY_KIND[window.kind]: seconds}
        if window.kind == "fault":
            span = (times[indices[0]], times[indices[-1] + 1])
            causes = split_fault_loss(run, span, seconds)
        losses.append(WindowLoss(window, causes))
    return Account(sorted(losses, key=lambda loss: loss.window.start_time), quiet_durations)


def list_fault_windows(run, settle_seconds):
    """From each notice or kill until the node is gone, and around every recovery."""
    exit_times = {entry.member_id: entry.time for entry in run.select(history.NodeKilled)}
    exit_times |= {entry.node_id: entry.time for entry in run.select(history.NodeExited)}
    windows = [
        Window(
            "fault",
            entry.time,
            max(entry.time, exit_times.get(node_id, math.inf)) + settle_seconds,
            ("warned" if entry.kind == "reclaim" else "sudden",),
        )
        for entry in run.select(history.FaultInjected)
        for node_id in entry.member_ids
        if entry.kind in ("reclaim", "kill")
    ]
    finish_times = [entry.time for entry in run.select(history.RecoveryFinished)]
    for entry in run.select(history.RecoveryStarted):
        # The repair of lost copies can overlap the first new steps.
        end_time = find_next(finish_times, entry.time) + settle_seconds
        windows.append(Window("fault", entry.time, end_time))
    return windows


def list_background_windows(run):
    """Checkpoints until their commit, uploads and moves of groups."""
    phases = run.select(history.PhaseStarted)
    cut_times = [entry.time for entry in phases if entry.phase == "snapshot"]
    times_by_subject = defaultdict(list)
    for entry in run.select(history.Captured):
        cut_time = cut_times[max(0, bisect.bisect(cut_times, entry.time) - 1)]
        times_by_subject["checkpoint", entry.checkpoint_id] += [cut_time, entry.time]
    # The later record of a checkpoint is that of its flush.
    first_records = {e.checkpoint_id: e for e in reversed(run.select(history.RecordAppended))}
    for checkpoint_id, entry in first_records.items():
        if ("checkpoint", checkpoint_id) in times_by_subject:
            times_by_subject["checkpoint", checkpoint_id].append(entry.time)
    windows = [
        Window(kind, min(times), max(times)) for (kind, _), times in times_by_subject.items()
    ]
    # One window per upload: a later coordinator may upload the same bundle again.
    upload_start_times = {}
    for entry in run.select((history.UploadStarted, history.BundleStored)):
        key = (entry.node_id, entry.checkpoint_id, entry.group)
        if isinstance(entry, history.UploadStarted):
            upload_start_times[key] = entry.time
        else:
            windows.append(Window("flush", upload_start_times[key], entry.time))
    takeovers = run.select(history.TakeoverFinished)
    for entry in phases:
        windows += [
            Window("move", entry.time, takeover.time)
            for takeover in takeovers
            if entry.phase == "takeover"
            and (entry.source_ids, entry.target_ids)
            == ((takeover.source_id,), (takeover.target_id,))
        ]
    return windows


def find_step_range(window, times):
    """Return the range of the indices in `np.diff(times)` that overlap the window."""
    start = np.searchsorted(times, window.start_time, "right") - 1
    return max(0, start), min(len(times) - 1, np.searchsorted(times, window.end_time, "right"))


def merge_windows(windows, times):
    """Merge the windows that share a step."""
    merged = []
    for window in sorted(windows, key=lambda item: item.start_time):
        if merged and find_step_range(window, times)[0] < find_step_range(merged[-1], times)[1]:
            previous = merged.pop()
            window = Window(
                window.kind,
                previous.start_time,
                max(previous.end_time, window.end_time),
                previous.fault_kinds + window.fault_kinds,
            )
        merged.append(window)
    return merged


def split_fault_loss(run, span, seconds):
    """Split the `seconds` lost in `span` into capacity, recomputation and the stall itself."""
    times = run.step_end_times
    recoveries = run.select(history.RecoveryFinished)
    changes = run.select(history.CapacityChanged)
    # A coordinator that is lost during a wait records no end, and its successor a second start.
    wait_end_times = sorted(entry.time for entry in changes + recoveries)
    capacity_seconds = sum(
        get_overlap(span, entry.time, find_next(wait_end_times, entry.time))
        for entry in changes
        if entry.is_waiting
    )
    loss_times = [entry.time for entry in run.select((history.NodeKilled, history.RecoveryStarted))]
    restarts = [e for e in recoveries if e.kind != "pause" and span[0] <= e.time <= span[1]]
    # The work between the last step that was kept and the loss of the node was discarded.
    kept_times = {times[np.searchsorted(times, entry.time) - 1] for entry in restarts}
    recomputation_seconds = sum(
        get_overlap(span, kept_time, find_next(loss_times, kept_time)) for kept_time in kept_times
    )
    return {
        "recovery" if restarts else "takeovers": seconds - capacity_seconds - recomputation_seconds,
        "recomputation": recomputation_seconds,
        "capacity": capacity_seconds,
    }


def find_next(times, time):
    """Return the first of the sorted `times` after `time`, or infinity."""
    index = bisect.bisect(times, time)
    return times[index] if index < len(times) else math.inf


def get_overlap(span, start_time, end_time):
    return float(max(0.0, min(span[1], end_time) - max(span[0], start_time)))
