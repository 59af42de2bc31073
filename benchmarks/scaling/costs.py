"""Derives the cost of each event from a finished job's entries and probes."""

import math
import statistics
from collections import defaultdict

from tideover.protocol import history


def select_entries(entries, entry_type, **fields):
    return [
        entry
        for entry in entries
        if isinstance(entry, entry_type)
        and all(getattr(entry, name) == value for name, value in fields.items())
    ]


def list_checkpoint_costs(entries, probes):
    """Return the phases of each memory-level commit whose start is among `entries`."""
    times = defaultdict(list)
    for probe in probes:
        times[probe.kind, probe.subject].append(probe.time)
    for entry in select_entries(entries, history.Captured | history.BundleHeld):
        times[type(entry), entry.checkpoint_id].append(entry.time)
    starts = select_entries(entries, history.PhaseStarted, phase="snapshot")
    for record in select_entries(entries, history.RecordAppended, kind="commit", level="memory"):
        cut_times = times["cut", record.checkpoint_id]
        if start_times := [entry.time for entry in starts if entry.time < min(cut_times)]:
            captured_time = max(times[history.Captured, record.checkpoint_id])
            copied_time = max(
                time
                for time in times[history.BundleHeld, record.checkpoint_id]
                if time < record.time
            )
            yield {
                "agreement_seconds": max(cut_times) - max(start_times),
                "replication_seconds": copied_time - captured_time,
                "commit_seconds": record.time - copied_time,
            }


def compute_takeover_costs(entries):
    """Return the costs of the takeovers in `entries`. A stall runs from a hold to its end."""
    notice_time = select_entries(entries, history.NoticeReceived)[0].time
    held_times, stall_seconds = {}, 0.0
    for entry in select_entries(entries, history.Captured, is_hold=True):
        held_times.setdefault(entry.checkpoint_id, []).append(entry.time)
    for checkpoint_id, times in held_times.items():
        if resumed := select_entries(entries, history.Resumed, position=checkpoint_id):
            stall_seconds += resumed[-1].time - min(times)
    finished = select_entries(entries, history.TakeoverFinished)
    changed = select_entries(
        entries, history.InstanceStarted | history.InstanceEnded | history.Loaded
    )
    return {
        "seconds": finished[-1].time - notice_time,
        "stall_seconds": stall_seconds,
        "hold_count": len(held_times),
        "changed_node_count": len({entry.node_id for entry in changed}),
    }


def count_new_partners(entries, start_time, end_time):
    """Return for how many groups the newest commit's holders differ between the two times."""
    records = select_entries(entries, history.RecordAppended, kind="commit", level="memory")
    holders = defaultdict(lambda: defaultdict(set))
    for entry in select_entries(entries, history.BundleHeld):
        holders[entry.checkpoint_id][entry.group].add(entry.node_id)
    before, after = (
        holders[[record for record in records if record.time < time][-1].checkpoint_id]
        for time in (start_time, end_time)
    )
    return sum(before[group] != after[group] for group in after)


def compute_core_share(cpu_samples):
    """Return the mean load from (time, CPU seconds) samples."""
    (start_time, start_seconds), (end_time, end_seconds) = cpu_samples[0], cpu_samples[-1]
    return (end_seconds - start_seconds) / (end_time - start_time)


def compute_idle_core_share(cpu_samples, entries):
    """Return the median load from a second after a commit until the next cut, if that is later."""
    commits = select_entries(entries, history.RecordAppended, kind="commit")
    shares = []
    for start in select_entries(entries, history.PhaseStarted, phase="snapshot"):
        since = max((item.time + 1 for item in commits if item.time < start.time), default=math.inf)
        if len(samples := [item for item in cpu_samples if since < item[0] < start.time]) > 10:
            shares.append(compute_core_share(samples))
    return statistics.median(shares) if shares else None
