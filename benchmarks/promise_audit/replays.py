"""Separates the steps that shadows replayed from those that the whole job executed."""

from collections import defaultdict
from collections.abc import Iterator

from benchmarks.promise_audit.recording import Item

# The workload's ranks at this stride write a file in every step.
WRITER_RANK_STRIDE = 3


def split_replays(
    records: list[Item], rank_count: int, restarts: list[tuple[float, int]]
) -> tuple[list[Item], list[tuple[Item, ...]]]:
    """Return the end reports of live steps, and (primary's end, start, end) of each replayed one.

    Every step has an allreduce, so a rank can repeat one live only if all ranks start it again.
    Step 0 is left out, since every new process runs it. So is a step that a paused or cut-off
    process ends after the job has restarted without it.
    """
    live_ends: list[Item] = []
    replays: list[tuple[Item, ...]] = []
    start_times: dict[int, dict[int, float]] = defaultdict(dict)
    starts = {}
    previous_ends: dict[tuple[int, int], Item] = {}
    for record in records:
        rank, step = record["rank"], record["step"]
        if step == 0:
            continue
        if record["kind"] == "start":
            starts[record["pid"]], start_times[step][rank] = record, record["time"]
            continue
        start_time = starts[record["pid"]]["time"]
        if any(
            start_time < time < record["time"]
            and (step > restart_step or start_time < start_times[step][rank])
            for time, restart_step in restarts
        ):
            continue
        previous = previous_ends.get((rank, step))
        if previous is None or all(
            start_times[step].get(other, 0) > previous["time"] for other in range(rank_count)
        ):
            previous_ends[rank, step] = record
            live_ends.append(record)
        else:
            replays.append((previous, starts[record["pid"]], record))
    return live_ends, replays


def check_replays(replays: list[tuple[Item, ...]], clock_tolerance_seconds: float) -> Iterator[str]:
    """A step is replayed only on another node, after it has ended, and if it wrote no file."""
    for primary_end, start, end in replays:
        subject = f"shadow: process {end['pid']} replayed step {end['step']} of rank {end['rank']}"
        if end["node_pid"] == primary_end["node_pid"]:
            yield f"{subject} on the primary's node"
        if start["time"] < primary_end["time"] - clock_tolerance_seconds:
            yield f"{subject} before the primary had ended it"
        if end["rank"] % WRITER_RANK_STRIDE == 0:
            yield f"{subject}, which writes files"
