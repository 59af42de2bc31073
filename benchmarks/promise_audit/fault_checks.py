"""Checks the status against the commit log, and what each isolated fault has cost."""

from collections import defaultdict
from itertools import pairwise

from benchmarks.promise_audit.history import CLOCK_SKEW_SECONDS, get_subject

MAX_LOSS_SECONDS = 30
# Faults after which no step may be repeated.
LOSSLESS_KINDS = ("notice", "drain", "stop", "interrupt")
# Faults that can take every copy of a piece.
WIDE_KINDS = ("kill_pair", "kill_all", "corrupt_store")


def list_repeats(record):
    """Return the reports with which ranks have continued from an earlier state."""
    children = defaultdict(list)
    for report in sorted(record.reports.values(), key=lambda report: report["time"]):
        children[report["rank"], report["parent"]].append(report)
    return [report for reports in children.values() for report in reports[1:]]


def measure_stall(record, fault):
    """Return the longest time during `fault` in which no rank has reported."""
    times = (report["time"] for report in record.reports.values())
    times = sorted(time for time in times if fault["start"] < time < fault["end"])
    return max(end - start for start, end in pairwise([fault["start"], *times, fault["end"]]))


def check_isolated_faults(record):
    repeats = list_repeats(record)
    revocations = [entry for entry in record.log if entry["kind"] == "revoke"]
    for fault in record.isolated_faults:
        kind, start_time, end_time = fault["kind"], fault["start"], fault["end"]
        subject = f"{kind} at {start_time:.2f}"
        for entry in revocations if kind not in WIDE_KINDS else ():
            if start_time < entry["time"] < end_time:
                yield f"P1: {subject} has lost the commit {entry['checkpoint_id']}"
        if not kind.startswith(LOSSLESS_KINDS):
            continue
        if steps := [item["step"] for item in repeats if start_time < item["time"] < end_time]:
            yield f"P4: {subject} has repeated the steps from {steps}"
        if (seconds := measure_stall(record, fault)) > MAX_LOSS_SECONDS:
            yield f"P4: {subject} has stalled the job for {seconds:.1f} s"
        if fault["ended_pids"]:
            yield f"P5: {subject} has ended the survivors {fault['ended_pids']}"


def check_statuses(record):
    """A status reports a step as saved only after a record has named it at that level."""
    record_times = {}
    for entry in reversed(record.log):
        for commit in entry.get("commits", []):
            record_times["committed_step", commit["step"]] = entry["time"]
            if commit["level"] == "store":
                record_times["store_step", commit["step"]] = entry["time"]
    for status in record.statuses:
        for name in ("committed_step", "store_step"):
            record_time = record_times.get((name, status[name]), float("inf"))
            if status[name] and record_time > status["time"] + CLOCK_SKEW_SECONDS:
                yield f"P1: the status had {name}={status[name]} before a record named it"


def check_restarts(record):
    """No restart precedes the steps that the last status before it has reported as saved."""
    restarts = [event for event in record.events if event["event"] == "recovery_finished"]
    if any(status["has_declared_steps"] for status in record.statuses):
        restarts += [report for report in list_repeats(record) if report["step"] is not None]
    for restart in restarts:
        time, step = restart["time"], restart["step"]
        status = next((item for item in reversed(record.statuses) if item["time"] < time), None)
        if status is None:
            continue
        if step < status["store_step"] and status["store_step"] not in record.corrupt_steps:
            yield f"P2: a restart at step {step} precedes store_step={status['store_step']}"
        is_revoked = any(
            get_subject(entry).get("step", 0) >= status["committed_step"]
            for entry in record.log
            if entry["kind"] == "revoke" and entry["time"] < time + CLOCK_SKEW_SECONDS
        )
        if step < status["committed_step"] and not is_revoked:
            yield f"P2: a restart at step {step} precedes committed_step={status['committed_step']}"
