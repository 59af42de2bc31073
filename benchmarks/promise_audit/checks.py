"""Holds what the ranks reported, printed and wrote against the promises."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

from benchmarks.promise_audit.history import get_subject, read_log
from benchmarks.promise_audit.recording import Item, Recording

MAX_LOSS_SECONDS = 30
_ORIGIN_FIELDS = ("host", "pid", "node_pid", "time")
# Faults after which no step may be repeated.
LOSSLESS_FAULTS = ("notice", "drain", "stop", "interrupt")
# Faults that take every copy of a piece, or every rank process.
WIDE_FAULTS = ("kill_pair", "kill_all", "corrupt_store")


def get_values(record: Item) -> Item:
    """Return the fields of a report that must not depend on faults."""
    return {name: value for name, value in record.items() if name not in _ORIGIN_FIELDS}


def index_records(recording: Recording) -> dict[tuple[str, int, int], Item]:
    """Return the reports by (kind, rank, step)."""
    return {(item["kind"], item["rank"], item["step"]): item for item in recording.records}


def check_communication(reference: Recording, rank_count: int) -> Iterator[str]:
    """Each rank received what its neighbour sent, and the documented pairwise sum."""
    records = index_records(reference)
    for step in {step for _, _, step in records}:
        reports = [records["end", rank, step] for rank in range(rank_count)]
        sums = [report["operand"] for report in reports]
        while len(sums) > 1:
            sums = [sum(sums[index : index + 2]) for index in range(0, len(sums), 2)]
        for rank, report in enumerate(reports):
            if (report["received"], report["total"]) != (reports[rank - 1]["sent"], sums[0]):
                yield f"P3: rank {rank} received wrong values in step {step}"


def check_results(recording: Recording, reference: Recording) -> Iterator[str]:
    """Every execution of every step, every file and every line equals the reference's."""
    expected = index_records(reference)
    for record in recording.records:
        if get_values(record) != get_values(
            expected[record["kind"], record["rank"], record["step"]]
        ):
            yield f"P3: a report differs from the uninterrupted run's: {record}"
    if recording.exit_code != 0:
        yield f"P6: the job ended with code {recording.exit_code}"
        return
    if missing_keys := expected.keys() - index_records(recording).keys():
        yield f"P3: steps were never executed: {sorted(missing_keys)[:3]}"
    yield from compare_output(recording.job_directory / "output", reference)
    lines: set[str] = set()
    for stream in recording.read_streams():
        counts = Counter(stream)
        lines |= counts.keys()
        yield from (f"lines: {line!r} is repeated" for line, count in counts.items() if count > 1)
    expected_lines = set(reference.read_streams()[0])
    yield from (f"lines: {line!r} is missing" for line in sorted(expected_lines - lines))
    yield from (f"lines: {line!r} is unexpected" for line in sorted(lines - expected_lines))


def compare_output(root: Path, reference: Recording) -> Iterator[str]:
    """The files below `root` equal those that the reference published."""
    files, expected_files = read_output(root), read_output(reference.job_directory / "output")
    for path in sorted(files.keys() | expected_files.keys()):
        if files.get(path) != expected_files.get(path):
            yield f"P3: output file {path} differs"


def read_output(root: Path) -> dict[str, bytes]:
    """Return the files below `root` by relative path."""
    paths = [path for path in root.rglob("*") if path.is_file()]
    return {str(path.relative_to(root)): path.read_bytes() for path in paths}


def find_restarts(recording: Recording, rank_count: int) -> list[tuple[float, int]]:
    """Return (time, step) for each time that all ranks went on from a loaded state.

    A rank that moves, or a shadow that replays steps, is no restart: the other ranks do not jump.
    """
    completed_steps: dict[object, int] = {}
    jumps, restarts = defaultdict(set), []
    for record in recording.records:
        pid, step = record["pid"], record["step"]
        if record["kind"] == "end":
            completed_steps[pid] = step
        elif completed_steps.pop(pid, None) != step - 1 and step > 0:
            jumps[step].add(record["rank"])
            if len(jumps[step]) == rank_count:
                restarts.append((record["time"], step))
                del jumps[step]
    return restarts


def get_committed_steps(recording: Recording, kind: str = "commit") -> set[int]:
    """Return the steps that the records of `kind` name, and those before the first commit."""
    records = [record for record in read_log(recording.job_directory) if record["kind"] == kind]
    return {0, 1} | {get_subject(record).get("step", 0) for record in records}


def check_restarts(recording: Recording, restarts: list[tuple[float, int]]) -> Iterator[str]:
    """The status reports only recorded commits, and no restart is below an unrevoked one."""
    committed_steps = get_committed_steps(recording)
    revoked_steps = get_committed_steps(recording, "revoke")
    corrupt_steps = {fault.get("corrupt_step") for fault in recording.faults}
    for step in {status["committed_step"] for status in recording.statuses} - committed_steps:
        yield f"P1: the status reported step {step} as committed, which no record names"
    for time, step in restarts:
        if step not in committed_steps and has_repeated(recording, step, time - 60, time):
            yield f"P2: restart at step {step}, which no record names"
        earlier = [status for status in recording.statuses if status["time"] < time]
        if not earlier:
            continue
        committed_step, store_step = earlier[-1]["committed_step"], earlier[-1]["store_step"]
        if step < store_step and store_step not in corrupt_steps:
            yield f"P2: restart at step {step}, below the store's step {store_step}"
        if step < committed_step and max(revoked_steps) < committed_step:
            yield f"P2: restart at step {step}, below the unrevoked step {committed_step}"


def has_repeated(recording: Recording, step: int, start_time: float, restart_time: float) -> bool:
    """Return whether a rank ended `step` or a later one between the two times."""
    return any(
        record["kind"] == "end" and record["step"] >= step
        for record in recording.records
        if start_time < record["time"] < restart_time
    )


def find_relaunches(recording: Recording, restarts: list[tuple[float, int]]) -> list[int]:
    """Return the steps of the restarts that replaced every process, although a node survived."""
    steps = []
    for time, step in restarts:
        old_records, new_records = {}, {}
        for record in recording.records:
            if record["time"] > time:
                break
            if record["kind"] == "start" and record["step"] == step:
                new_records[record["rank"]] = record
            elif record["kind"] == "end" and record["step"] > 0:
                old_records[record["pid"]] = record
        pairs = {(item["rank"], item["node_pid"]) for item in old_records.values()}
        if not any(item["pid"] in old_records for item in new_records.values()) and any(
            (rank, item["node_pid"]) in pairs for rank, item in new_records.items()
        ):
            steps.append(step)
    return steps


def check_signals(
    recording: Recording,
    restarts: list[tuple[float, int]],
    live_ends: list[Item],
    is_compiled: bool,
) -> Iterator[str]:
    """Check the cost of each isolated fault. A shadow's reports would hide a stall."""
    for fault in recording.faults:
        kind, start, end = fault["kind"], fault["start"], fault["end"]
        before = [status for status in recording.statuses if status["time"] < start][-1]
        # These faults launch all ranks again, which costs work only if they repeat a step.
        is_relaunch = is_compiled or kind in ("stop", "interrupt", "notice_all")
        steps = [
            step
            for time, step in restarts
            if start < time < end
            and (not is_relaunch or has_repeated(recording, step, start, time))
        ]
        if end == float("inf"):
            continue
        if kind not in WIDE_FAULTS and any(step < before["committed_step"] for step in steps):
            yield f"P1: {kind} of one node lost committed step {before['committed_step']}"
        records = [record for record in live_ends if start < record["time"] < end]
        if kind.startswith(LOSSLESS_FAULTS):
            stall_seconds = max(
                second["time"] - first["time"] for first, second in pairwise(records)
            )
            fault["stall_seconds"] = stall_seconds
            if steps or stall_seconds > MAX_LOSS_SECONDS:
                yield f"P4: {kind} caused restarts at {steps} and a stall of {stall_seconds:.1f} s"
        # With no commit left to restore, all ranks start again from set-up.
        if is_relaunch or (kind == "kill_pair" and not before["store_step"]):
            continue
        old_records = {item["rank"]: item for item in live_ends if item["time"] < start}
        for rank, record in {record["rank"]: record for record in records}.items():
            old_record = old_records[rank]
            is_survivor = old_record["node_pid"] not in fault["node_pids"]
            if is_survivor and record["pid"] != old_record["pid"]:
                yield f"P5: {kind} replaced the process of rank {rank} on a surviving node"
