"""Checks a `Record` against the promises.

A rank's output file `head-RANK` names its last report. That report's ancestors are the rank's
*surviving* work, and all other reports are *undone*. The surviving work must be one run of the
program without faults.
"""

import zlib
from collections import Counter, defaultdict

from benchmarks.promise_audit import fault_checks
from benchmarks.promise_audit.history import get_subject
from benchmarks.promise_audit.line_checks import check_lines
from benchmarks.promise_audit.tokens import expand_token, get_token_time

# A `captured` event is recorded a little after the pause that it describes.
CAPTURE_MARGIN_SECONDS = 0.3


def list_surviving_reports(record):
    """Return the surviving reports, by rank and then in program order."""
    reports = []
    for rank in reversed(range(record.rank_count)):
        report_id = record.files[f"head-{rank}"].decode()
        while report_id:
            reports.append(record.reports[report_id])
            report_id = reports[-1]["parent"]
    return reports[::-1]


def group_operations(reports):
    """Return the values of the operations in `reports`, by kind and key."""
    groups = defaultdict(lambda: defaultdict(list))
    for report in reports:
        for kind, key, value in report["operations"]:
            groups[kind][key].append(value)
    return groups


def check_messages(operations):
    for stream in {*operations["send"], *operations["receive"]}:
        sent, received = operations["send"][stream], operations["receive"][stream]
        if sent != received:
            pairs = enumerate(zip(sent, received, strict=False))
            difference = next((item for item in pairs if item[1][0] != item[1][1]), None)
            yield f"messages: {stream}: {len(sent)} sent, {len(received)} received; {difference}"


def check_swaps(operations):
    """The swaps of each register form one sequence from 0, in which each reads its predecessor."""
    for name, swaps in operations["swap"].items():
        successors, value, count = dict(swaps), 0, 0
        while value in successors:
            value, count = successors.pop(value), count + 1
        if count != len(swaps):
            yield f"atomicity: {name}: the sequence has {count} of {len(swaps)} swaps"


def check_reads(operations):
    for key, (value,) in operations["read"].items():
        ((_, _, token, length),) = operations["write"][key]
        if value != [token, length, zlib.crc32(expand_token(token, length))]:
            yield f"reads: {key} is {value}, but the write had {token} and {length} bytes"


def check_files(record, operations):
    expected = defaultdict(bytearray)
    for ((path, offset, token, length),) in operations["write"].values():
        expected[path] += bytes(max(0, offset - len(expected[path])))
        expected[path][offset : offset + length] = expand_token(token, length)
    for path in operations["remove"]:
        del expected[path]
    old_values, new_values = zip(*operations["swap"]["register.bin"], strict=True)
    expected["register.bin"] = "".join(set(new_values) - set(old_values)).encode()
    for path in {*expected, *record.files, *operations["append"]}:
        data = record.files.get(path)
        if path in operations["append"]:
            lines = sorted((data or b"").decode().splitlines(), key=lambda line: line.split()[0])
            if lines != sorted(operations["append"][path], key=lambda line: line.split()[0]):
                yield f"P3: the lines of {path} are not those of the surviving appends"
        elif not path.startswith("head-") and data != expected.get(path):
            yield f"P3: {path} is not the result of the surviving writes"


def list_revoked_intervals(record):
    """Return for each revoked commit the times of the previous recovery and of its capture."""
    valid_commits = list_valid_commits(record.log)
    times = {
        entry["checkpoint_id"]: entry["time"]
        for entry in reversed(record.log)
        if entry["kind"] == "commit" and entry["checkpoint_id"] not in valid_commits
    }
    recovery_times, intervals = [0], {}
    for event in record.events:
        if event["event"] == "loaded" and event["interrupted_step"] is not None:
            recovery_times.append(event["time"])
        elif event["event"] == "captured" and event["checkpoint_id"] in times:
            intervals[event["checkpoint_id"]] = recovery_times[-1], event["time"]
    # A killed node loses its last events.
    return [
        intervals.get(key) or (max(item for item in recovery_times if item < time), time)
        for key, time in times.items()
    ]


def check_published_tokens(record, operations, reports):
    """`output/` shows only surviving work, and that of a commit that is revoked later."""
    intervals = list_revoked_intervals(record)
    tokens = {report["id"] for report in reports}
    tokens |= {value[2] for (value,) in operations["write"].values()}
    tokens |= {line.split()[1] for lines in operations["append"].values() for line in lines}
    tokens |= {new for _, new in operations["swap"]["register.bin"]}
    for token in record.published_tokens.keys() - tokens:
        if not any(start < get_token_time(token) < end for start, end in intervals):
            yield f"output: {record.published_tokens[token]} has shown {token}, from no commit"


def list_valid_commits(log):
    """Return the commits that no revocation has undone."""
    commits = {}
    for entry in log:
        if entry["kind"] == "commit" and (commit := get_subject(entry)):
            commits[commit["checkpoint_id"]] = commit
        elif entry["kind"] == "revoke":
            limit = max((item["cut_number"] for item in entry.get("commits", [])), default=-1)
            commits = {key: item for key, item in commits.items() if item["cut_number"] <= limit}
    return commits


def list_capture_times(record):
    """Return a time before the cut of each valid commit."""
    commits, times = list_valid_commits(record.log), {}
    for event in record.events:
        if event["event"] == "captured" and event["checkpoint_id"] in commits:
            start_time = event["time"] - event["pause_seconds"] - CAPTURE_MARGIN_SECONDS
            key = event["checkpoint_id"]
            times[key] = min(start_time, times.get(key, start_time))
    return times


def list_first_undone_reports(record, reports):
    """Return the undone reports whose parent has survived."""
    ids = {report["id"] for report in reports}
    return [r for r in record.reports.values() if r["id"] not in ids and r["parent"] in ids]


def check_rollbacks(record, reports):
    """No work is undone that precedes a valid commit."""
    capture_times = list_capture_times(record)
    restore_times = [
        event["time"]
        for event in record.events
        if event["event"] in ("loaded", "recovery_started", "recovery_finished")
    ]
    for report in list_first_undone_reports(record, reports):
        subject = f"step {report['step']} of rank {report['rank']} at {report['time']:.2f}"
        parent_time = record.reports[report["parent"]]["time"]
        end_time = min((time for time in restore_times if time > parent_time), default=1e99)
        for checkpoint_id, time in capture_times.items():
            if report["time"] < time < end_time:
                yield f"P2: {subject} was undone, although commit {checkpoint_id} follows it"


def check_record(record):
    """Return the violations."""
    try:
        reports = list_surviving_reports(record)
    except KeyError as error:
        return [*record.errors, f"P3: the file or report {error} is missing"]
    operations = group_operations(reports)
    return [
        *record.errors,
        *check_messages(operations),
        *check_swaps(operations),
        *check_reads(operations),
        *check_files(record, operations),
        *check_published_tokens(record, operations, reports),
        *check_lines(record, reports),
        *check_rollbacks(record, reports),
        *fault_checks.check_isolated_faults(record),
        *fault_checks.check_statuses(record),
        *fault_checks.check_restarts(record),
    ]


def count_coverage(record):
    """Return how much the record has exercised."""
    reports = list_surviving_reports(record)
    counts = Counter(operation[0] for report in reports for operation in report["operations"])
    counts = Counter({kind: counts[kind] for kind in ("receive", "read", "swap")})
    counts["undone_reports"] = len(record.reports) - len(reports)
    counts["published_tokens"] = len(record.published_tokens)
    counts["isolated_faults"] = len(record.isolated_faults)
    counts["statuses"] = len(record.statuses)
    stalls = (
        fault_checks.measure_stall(record, fault)
        for fault in record.isolated_faults
        if fault["kind"].startswith(fault_checks.LOSSLESS_KINDS)
    )
    counts["longest_lossless_stall_seconds"] = round(max(stalls, default=0), 1)
    for event in record.events:
        if event["event"] in ("takeover_finished", "recovery_finished", "fault_injected"):
            counts[event["event"]] += 1
    counts["revocations"] = sum(entry["kind"] == "revoke" for entry in record.log)
    commits = {c["checkpoint_id"]: c for entry in record.log for c in entry.get("commits", [])}
    counts["commits"] = len(commits)
    counts["commits_in_flight"] = sum(not commit["is_boundary"] for commit in commits.values())
    return counts
