"""Finds a job's phases in its event log, and when each machine finished each."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from tideover.protocol import history


@dataclass
class Span:
    """One occurrence of a phase. Times are Unix times, and the keys are machines' names.

    Attributes:
        byte_counts: The bytes that each machine had to handle.
        peers: The machine from which each received them.
    """

    phase: str
    start_time: float
    end_times: dict[str, float]
    label: str = ""
    byte_counts: dict[str, int] = field(default_factory=dict)
    peers: dict[str, str] = field(default_factory=dict)

    @property
    def last_name(self):
        return max(self.end_times, key=self.end_times.get)

    def compute_seconds(self, share):
        """Return the time until that share of the machines had finished."""
        end_time = np.quantile(list(self.end_times.values()), share, method="inverted_cdf")
        return float(end_time) - self.start_time


def get_machine_name(node_id):
    """A node's id is its `--node-id` and a random suffix."""
    return node_id.rpartition("-")[0] or node_id


def map_times(entries):
    return {get_machine_name(entry.node_id): entry.time for entry in entries}


def select_first_of_each_group(entries):
    return list({entry.group: entry for entry in reversed(entries)}.values())


class JobHistory:
    """`events` are ordered by time, and `group_bytes` has each commit's sizes by its id."""

    def __init__(self, events, group_bytes):
        self._events, self._group_bytes = events, group_bytes

    def select(self, entry_type, after=-math.inf, **values):
        return [
            entry
            for entry in self._events
            if isinstance(entry, entry_type)
            and entry.time >= after
            and all(getattr(entry, name) == value for name, value in values.items())
        ]

    def find_phase_start(self, phase, before):
        times = [entry.time for entry in self.select(history.PhaseStarted, phase=phase)]
        return max((time for time in times if time <= before), default=before)

    def create_bundle_span(self, phase, start_time, entries):
        """`entries` have one item for each group, and are about one checkpoint."""
        checkpoint_id = entries[0].checkpoint_id
        span = Span(phase, start_time, map_times(sorted(entries, key=lambda entry: entry.time)))
        sizes, span.label = self._group_bytes.get(checkpoint_id), checkpoint_id
        for entry in entries:
            name = get_machine_name(entry.node_id)
            if sizes:
                span.byte_counts[name] = span.byte_counts.get(name, 0) + sizes[entry.group]
            if isinstance(entry, history.BundleHeld):
                span.peers[name] = get_machine_name(entry.source)
        return span

    def list_checkpoint_spans(self):
        captures = defaultdict(list)
        for entry in self.select(history.Captured):
            if entry.pause_seconds:
                captures[entry.checkpoint_id].append(entry)
        group_count = max(map(len, captures.values()), default=0)
        for checkpoint_id, entries in captures.items():
            if len(entries) < group_count and all(entry.is_hold for entry in entries):
                continue  # A takeover's switch captures only the groups that move.
            start_time = self.find_phase_start("snapshot", entries[0].time)
            frozen = {get_machine_name(e.node_id): e.time - e.pause_seconds for e in entries}
            yield Span("cut", start_time, frozen, checkpoint_id)
            yield self.create_bundle_span("capture", max(frozen.values()), entries)
            held = self.select(history.BundleHeld, checkpoint_id=checkpoint_id)
            if copies := select_first_of_each_group([e for e in held if e.source != "capture"]):
                yield self.create_bundle_span("replication", entries[0].time, copies)
            if records := self.select(history.RecordAppended, checkpoint_id=checkpoint_id):
                end_times = dict.fromkeys(frozen, records[0].time)
                yield Span("cut to commit", start_time, end_times, checkpoint_id)
            if uploads := self.select(history.UploadStarted, checkpoint_id=checkpoint_id):
                stored = self.select(history.BundleStored, checkpoint_id=checkpoint_id)
                if stored := select_first_of_each_group(stored):
                    yield self.create_bundle_span("flush", uploads[0].time, stored)

    def list_takeover_spans(self):
        for notice in self.select(history.NoticeReceived):
            moves = self.select(history.TakeoverFinished, notice.time, source_id=notice.node_id)
            if not moves:
                continue
            move = moves[0]
            label = f"{get_machine_name(move.source_id)} to {get_machine_name(move.target_id)}"
            label += f", {move.method}"
            captures = self.select(history.Captured, node_id=notice.node_id, is_hold=True)
            holds = [entry for entry in captures if entry.time <= move.time]
            hold_time = holds[-1].time - holds[-1].pause_seconds if holds else move.time
            end_times = map_times(self.list_resumes(hold_time, move.step))
            end_times = end_times or {get_machine_name(move.target_id): move.time}
            yield Span("takeover, from the notice", notice.time, end_times, label)
            for start in self.select(history.ShadowStarted, notice.time, node_id=move.target_id):
                if ends := self.select(history.ShadowEnded, start.time, node_id=move.target_id):
                    problem = ends[0].problem or ""
                    yield Span("takeover, the shadow", start.time, map_times(ends[:1]), problem)
            yield Span("takeover, the hold", hold_time, end_times, label)

    def list_resumes(self, after, step):
        return select_first_of_each_group(self.select(history.Resumed, after, step=step))

    def list_recovery_spans(self, loss_times):
        for finish in self.select(history.RecoveryFinished, kind="rollback"):
            starts = [e for e in self.select(history.RecoveryStarted) if e.time <= finish.time]
            start = starts[-1] if starts else finish
            loss_time = max((t for t in loss_times if t <= start.time), default=start.time)
            loads = self.select(history.Loaded, start.time, step=finish.step)
            if loads := select_first_of_each_group([e for e in loads if e.time <= finish.time]):
                end_times = dict.fromkeys(map_times(loads), start.time)
                yield Span("recovery, the detection", loss_time, end_times)
                yield self.create_bundle_span("recovery, the load", start.time, loads)

    def list_request_seconds(self, min_bytes):
        """Return the durations of single requests by kind. Smaller bundles are left out."""
        seconds, start_times = defaultdict(list), {}
        large_ids = {key for key, sizes in self._group_bytes.items() if max(sizes) >= min_bytes}
        for entry in self._events:
            match entry:
                case history.AppendStarted():
                    start_times[entry.node_id, entry.index] = entry.time
                case history.RecordAppended() if (entry.node_id, entry.index) in start_times:
                    start_time = start_times[entry.node_id, entry.index]
                    seconds["a record's append"].append(entry.time - start_time)
                case history.Captured() if entry.checkpoint_id in large_ids:
                    seconds["a node's freeze and capture"].append(entry.pause_seconds)
                    start_times["copy", entry.checkpoint_id, entry.group] = entry.time
                case history.BundleHeld() if entry.source != "capture":
                    if time := start_times.pop(("copy", entry.checkpoint_id, entry.group), None):
                        seconds["a bundle's first copy"].append(entry.time - time)
                case history.UploadStarted() if entry.checkpoint_id in large_ids:
                    start_times["upload", entry.checkpoint_id, entry.group] = entry.time
                case history.BundleStored():
                    if time := start_times.pop(("upload", entry.checkpoint_id, entry.group), None):
                        seconds["a bundle's upload"].append(entry.time - time)
        return seconds
