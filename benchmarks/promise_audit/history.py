"""Checks P1, P2 and log fencing on a job's commit log and the agents' event logs."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

Item = dict[str, Any]
CLOCK_SKEW_SECONDS = 0.05


def read_log(job_directory: Path) -> list[Item]:
    """Return the records after record 0, each with its file's `time`."""
    paths = sorted(job_directory.glob("log/*/*.json"))
    return [json.loads(path.read_text()) | {"time": path.stat().st_mtime} for path in paths]


def read_events(job_directory: Path) -> list[Item]:
    """Return the events of a job without a running writer, by time. Segments can overlap."""
    lines = {}
    for path in job_directory.glob("events/**/*.jsonl"):
        stream, _, byte_range = path.stem.partition(".")
        offset = int(byte_range.partition("-")[0] or 0)
        for line in path.read_bytes().splitlines(keepends=True):
            lines[path.parent, stream, offset] = line
            offset += len(line)
    events = [json.loads(lines[key]) for key in sorted(lines)]
    return sorted(events, key=lambda event: event["time"])


def get_subject(record: Item) -> Item:
    """Return the commit that a commit or revoke record names, or {} if it retired at once."""
    commits = record.get("commits", []) + record.get("revoked", [])
    return next((item for item in commits if item["checkpoint_id"] == record["checkpoint_id"]), {})


def check_history(job_directory: Path, notes: list[str]) -> Iterator[str]:
    """Yield the violations. What cannot be verified is added to `notes`."""
    log = read_log(job_directory)
    events = read_events(job_directory)
    if not events:
        yield f"no event log below {job_directory}, so nothing can be verified"
    if [record["index"] for record in log] != list(range(1, len(log) + 1)):
        yield "P2: the commit log has a gap"
    for previous, record in pairwise(log):
        # The record of a checkpoint from --restart-from has no leader.
        if "leader" in previous and record["leader"]["ballot"] < previous["leader"]["ballot"]:
            yield f"P2: record {record['index']} lowers the ballot"
        old_step, new_step = (max_step(item.get("commits", [])) for item in (previous, record))
        if new_step < old_step and record["kind"] != "revoke":
            yield f"P2: record {record['index']} lowers the committed step without a revocation"
    yield from check_copies(log, events, notes)
    yield from check_loads(log, events, notes)


def max_step(commits: list[Item]) -> int:
    """Return the highest step of `commits`, or 0."""
    return max((commit["step"] for commit in commits), default=0)


def get_event_times(events: list[Item], name: str) -> dict[int, float]:
    """Return the time of the first event `name` for each record index."""
    return {event["index"]: event["time"] for event in reversed(events) if event["event"] == name}


def is_upload_unlogged(bundle_events: list[Item]) -> bool:
    """Return whether a node has fetched the bundle from the store, although no upload is logged.

    A launcher that is killed loses the last second of all nodes' events.
    """
    is_fetched = any(event.get("source") == "store" for event in bundle_events)
    names = {event["event"] for event in bundle_events}
    return is_fetched and names.isdisjoint(("upload_started", "bundle_stored"))


def check_copies(log: list[Item], events: list[Item], notes: list[str]) -> Iterator[str]:
    """Each commit's bundles were on two nodes, or in the store, when its append started."""
    start_times = get_event_times(events, "append_started")
    last_times = {event["node_id"]: event["time"] for event in events}
    exited_ids = {event["node_id"] for event in events if event["event"] == "node_exited"}
    bundle_events, uploader_ids = defaultdict(list), defaultdict(set)
    for event in events:
        # A node that dies, or cannot write its last events, may have finished its upload.
        if event["event"] == "upload_started" and event["node_id"] not in exited_ids:
            uploader_ids[event["checkpoint_id"], event["group"]].add(event["node_id"])
        if event["event"].startswith("bundle_") or event["event"] in ("captured", "upload_started"):
            bundle_events[event["checkpoint_id"], event["group"]].append(event)
    verified_count = unverified_count = 0
    for record in log:
        if record["kind"] != "commit" or not (commit := get_subject(record)):
            continue
        append_time = start_times.get(record["index"])
        for group, digest in enumerate(commit["digests"]):
            subject = f"group {group} of record {record['index']}"
            holders, is_stored = set(), False
            history = bundle_events[commit["checkpoint_id"], group]
            for event in history:
                if event.get("digest", digest) != digest:
                    yield f"P1: {event['node_id']} has another digest for {subject}"
                if event.get("step", commit["step"]) != commit["step"]:
                    yield f"P1: {subject} was captured at step {event['step']}"
                if append_time is None or event["time"] > append_time + CLOCK_SKEW_SECONDS:
                    continue
                is_stored |= event["event"] == "bundle_stored"
                if event["event"] == "bundle_held":
                    holders.add(event["node_id"])
                elif event["event"] == "bundle_released" and event["time"] < append_time:
                    holders.discard(event["node_id"])
            if is_stored or (commit["level"] == "memory" and len(holders) >= 2):
                verified_count += 1
            elif (
                append_time is None
                or (not commit["holders"][group] and is_upload_unlogged(history))
                or any(
                    last_times.get(node_id, 0) < append_time + 1
                    for node_id in (
                        *commit["holders"][group],
                        *uploader_ids[commit["checkpoint_id"], group],
                    )
                )
            ):
                unverified_count += 1
            else:
                yield f"P1: {subject} ({commit['level']} level) was only on {sorted(holders)}"
    notes.append(
        f"{verified_count} committed bundles verified, {unverified_count} with a truncated log"
    )


def check_loads(log: list[Item], events: list[Item], notes: list[str]) -> Iterator[str]:
    """Each generation starts at one step, which was the newest commit when it was loaded."""
    start_times = get_event_times(events, "append_started")
    end_times = get_event_times(events, "record_appended")
    # A deposed coordinator may start an append at an index that is filled already.
    start_times = {i: time for i, time in start_times.items() if time <= end_times.get(i, time)}
    digests = {
        (commit["checkpoint_id"], group): digest
        for record in log
        for commit in record.get("commits", [])
        for group, digest in enumerate(commit["digests"])
    }
    loads = {}
    first_resumes: defaultdict[tuple[int, ...], Item] = defaultdict(dict)
    for event in events:
        if event["event"] == "loaded":
            loads[event["instance_id"]] = event
            key = event["checkpoint_id"], event["group"]
            if digests.get(key, event["digest"]) != event["digest"]:
                yield f"P2: {event['node_id']} loaded another digest for {key}"
        elif event["event"] == "resumed":
            load = loads.pop(event["instance_id"], None)
            first_resumes[tuple(event["generation"])].setdefault(event["group"], event)
            if load is None or load["interrupted_step"] is None:
                continue
            # The tail at the load is between the last confirmed and the last started append.
            low = max((i for i, time in end_times.items() if time < load["time"]), default=1)
            high = min((i for i, t in start_times.items() if t > event["time"]), default=math.inf)
            steps = {max_step(r.get("commits", [])) for r in log if low <= r["index"] < high}
            if event["step"] not in steps and event["step"] < load["interrupted_step"]:
                yield f"P2: {event['node_id']} resumed at step {event['step']}, not one of {steps}"
    for generation, resumes in first_resumes.items():
        earliest_time = min(event["time"] for event in resumes.values())
        steps = {event["step"] for event in resumes.values() if event["time"] < earliest_time + 0.5}
        if len(steps) > 1:
            yield f"P2: generation {generation} started at the steps {sorted(steps)}"
    notes.append(f"{len(first_resumes)} generations")
