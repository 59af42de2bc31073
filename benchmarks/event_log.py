"""Times `tideover report` and `tideover check` on the synthetic logs of a long, large job.

The job has 1 s steps, a checkpoint per minute and a reclaim per 154 s, 5% of them without notice.
Each node writes the entries that a real one does, in segments of the size that merging leaves.
The memory is the peak of the summed proportional set sizes of a command's processes.
"""

import argparse
import contextlib
import itertools
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil
import xxhash

from tideover.protocol import history
from tideover.protocol.records import FORMAT_VERSION, Commit, JobDescription, Leader, Record
from tideover.store.commit_log import CommitLog
from tideover.store.event_log import FULL_SEGMENT_BYTES, Segment
from tideover.store.location import open_store

JOB_NAME = "fleet"
START_TIME = 1_800_000_000.0
CHECKPOINT_SECONDS = 60
SECONDS_PER_RECLAIM = 154
CHECKPOINTS_PER_FLUSH = 150
LAUNCH_ID = "1-0-1"
BALLOT = (1, 0)


class Cut(NamedTuple):
    """A checkpoint. `lost_group` moves at it if `is_hold`, and otherwise loses its node later."""

    checkpoint_id: str
    time: float
    step: int
    is_flushed: bool
    lost_group: int | None
    is_hold: bool
    generation: tuple[int, int, int]


def create_schedule(node_count, seconds):
    """Group 0 runs on the coordinator's node, which is never lost."""
    generator, cuts, step, generation = random.Random(1), [], 1, (*BALLOT, 1)
    for index in range(1, int(seconds / CHECKPOINT_SECONDS) + 1):
        step += CHECKPOINT_SECONDS - 2
        has_loss = index > 1 and generator.random() < CHECKPOINT_SECONDS / SECONDS_PER_RECLAIM
        group = generator.randrange(1, node_count) if has_loss else None
        is_hold = has_loss and generator.random() < 0.95
        if has_loss and not is_hold:
            generation = (*BALLOT, 2 * index + 1)
        is_flushed = index % CHECKPOINTS_PER_FLUSH == 0
        cut_time = float(index * CHECKPOINT_SECONDS)
        cuts.append(Cut(f"1-0-{2 * index}", cut_time, step, is_flushed, group, is_hold, generation))
    return cuts


def get_node_id(group, serial):
    return f"ip-10-{serial}-{group // 250}-{group % 250}-{group * 7919 % 0xFFFFFF:06x}"


def get_digest(cut, group):
    return xxhash.xxh3_128_hexdigest(f"{cut.checkpoint_id} {group}".encode())


class Logs(defaultdict):
    """The entries of each node."""

    def __init__(self):
        super().__init__(list)

    def add(self, entry_type, seconds, node_id, *values):
        entry_time = START_TIME + seconds + random.random() / 100
        self[node_id].append(entry_type(*values, time=entry_time, node_id=node_id))

    def write(self, directory, stream_name):
        encoder = msgspec.json.Encoder()
        for node_id, entries in self.items():
            Path(directory, JOB_NAME, "events", node_id).mkdir(parents=True, exist_ok=True)
            data, start = encoder.encode_lines(sorted(entries, key=lambda item: item.time)), 0
            while start < len(data):
                # The last few segments of a writer are not merged yet.
                is_full = len(data) - start > FULL_SEGMENT_BYTES // 16
                size = min(FULL_SEGMENT_BYTES, len(data) - start - 16_000) if is_full else 1000
                end = data.find(b"\n", start + size) + 1 or len(data)
                key = Segment(f"events/{node_id}/{stream_name}", start, end).key
                Path(directory, JOB_NAME, key).write_bytes(data[start:end])
                start = end


def write_pair(directory, cuts, first_group):
    """Write the logs of the nodes that run two groups and hold each other's copies."""
    logs, groups = Logs(), (first_group, first_group + 1)
    add, serials, holders = logs.add, dict.fromkeys(groups, 0), {}
    hosts = {group: get_node_id(group, 0) for group in groups}

    def start_node(seconds, group, *, is_replay):
        host = hosts[group]
        add(history.NodeStarted, seconds, host, group, f"zone-{group % 4}", 600)
        add(history.InstanceStarted, seconds + 1, host, host, group, LAUNCH_ID, is_replay)
        add(history.SetupFinished, seconds + 2, host, host, group, 1.0)

    def resume(seconds, group, *values):
        add(history.Resumed, seconds, hosts[group], hosts[group], group, BALLOT, *values)

    def hold_copy(seconds, node_id, cut, group, source):
        values = (cut.checkpoint_id, group, get_digest(cut, group), source)
        add(history.BundleHeld, seconds, node_id, *values)
        holders.setdefault((cut.checkpoint_id, group), []).append(node_id)

    for group in groups:
        start_node(0, group, is_replay=False)
        resume(3, group, (*BALLOT, 1), LAUNCH_ID, 1)
    for cut in cuts:
        checkpoint_id, now, old_keys = cut.checkpoint_id, cut.time, list(holders)
        for group in groups:
            host = hosts[group]
            values = (checkpoint_id, cut.step, cut.is_hold, 0.5 + random.random() / 10)
            add(history.Captured, now, host, host, group, *values)
            hold_copy(now + 1, host, cut, group, "capture")
            hold_copy(now + 13, hosts[group ^ 1], cut, group, host)
            add(history.OutputPublished, now + 16, host, checkpoint_id, group, False)
            if cut.is_flushed:
                add(history.UploadStarted, now + 16, host, checkpoint_id, group)
                values = (checkpoint_id, group, get_digest(cut, group))
                add(history.BundleStored, now + 17, host, *values)
        for key in old_keys:
            for node_id in set(holders.pop(key)) & set(hosts.values()):
                add(history.BundleReleased, now + 15, node_id, *key, False)
        if (group := cut.lost_group) in groups:
            source, serials[group] = hosts[group], serials[group] + 1
            target = hosts[group] = get_node_id(group, serials[group])
            start_node(now - 10, group, is_replay=True)
            for held_group in groups:
                hold_copy(now + 33, target, cut, held_group, hosts[group ^ 1])
            if cut.is_hold:
                add(history.NoticeReceived, now - 10, source, 120)
                add(history.Synchronized, now + 0.2, target, target, group, checkpoint_id, cut.step)
                add(history.InstanceEnded, now + 1, source, source, group, "removed")
                add(history.NodeExited, now + 35, source, "dismissed")
            else:
                add(history.NodeKilled, now + 20, "launcher", source)
        for group in groups if cut.lost_group is not None else ():
            if not cut.is_hold:
                values = (checkpoint_id, cut.step, get_digest(cut, group), cut.step + 20)
                add(history.Loaded, now + 34, hosts[group], hosts[group], group, *values)
            resume(
                now + (0.4 if cut.is_hold else 35), group, cut.generation, checkpoint_id, cut.step
            )
    for host in hosts.values():
        add(history.NodeExited, cuts[-1].time + 50, host, "stopped")
    logs.write(directory, f"{first_group:08x}")


def write_coordinator_logs(directory, cuts, node_count):
    """Write the commit log, and the coordinator's entries."""
    log, logs = CommitLog(open_store(directory, JOB_NAME, create=True)), Logs()
    job = JobDescription(
        format_version=FORMAT_VERSION,
        job_id="id",
        group_count=node_count,
        group_size=48,
        identity={},
    )
    leader_id, groups, serials = get_node_id(0, 0), range(node_count), [0] * node_count
    hosts = [get_node_id(group, 0) for group in groups]
    tail = log.append(Record(index=0, kind="job", job=job))
    tail = log.append(tail.with_leader(Leader(BALLOT, leader_id, "127.0.0.1:1")))

    def add(entry_type, seconds, *values):
        logs.add(entry_type, seconds, leader_id, *values)

    def append_commit(seconds, commit):
        record = tail.with_commit(commit)
        Path(directory, JOB_NAME, f"log/id/{record.index:010d}.json").write_bytes(
            msgspec.json.encode(record)
        )
        values = (record.index, "commit", commit.checkpoint_id)
        add(history.AppendStarted, seconds, *values)
        add(history.RecordAppended, seconds + 0.1, *values, commit.step, commit.level)
        return record

    for cut in cuts:
        add(history.StepReached, cut.time - 1, leader_id, 0, cut.step - 1, 1.0)
        commit = Commit(
            checkpoint_id=cut.checkpoint_id,
            step=cut.step,
            level="memory",
            is_final=False,
            digests=tuple(get_digest(cut, group) for group in groups),
            holders=tuple((hosts[group], hosts[group ^ 1]) for group in groups),
            largest_group_bytes=40 * 10**9,
            group_bytes=(40 * 10**9,) * node_count,
        )
        tail = append_commit(cut.time + 14, commit)
        if cut.is_flushed:
            tail = append_commit(cut.time + 18, msgspec.structs.replace(commit, level="store"))
        if (group := cut.lost_group) is not None:
            source, serials[group] = hosts[group], serials[group] + 1
            hosts[group] = get_node_id(group, serials[group])
            add(history.NodeJoined, cut.time - 9, hosts[group])
            if cut.is_hold:
                values = (group, source, hosts[group], cut.step, "live")
                add(history.TakeoverFinished, cut.time + 0.3, *values)
            else:
                add(history.RecoveryStarted, cut.time + 25, f"{source} is lost")
                add(history.RecoveryFinished, cut.time + 34.5, "rollback", cut.step)
    logs.write(directory, "coordinator")


def write_job(directory, node_count, seconds, map_in_processes=map):
    """Create the job `JOB_NAME` in the store `directory`. `node_count` must be even."""
    cuts = create_schedule(node_count, seconds)
    open_store(directory, JOB_NAME, create=True)
    arguments = (itertools.repeat(directory), itertools.repeat(cuts), range(0, node_count, 2))
    results = map_in_processes(write_pair, *arguments)
    write_coordinator_logs(directory, cuts, node_count)
    list(results)


def measure_command(arguments):
    """Return the seconds, the peak memory in bytes and the last line of the output."""
    start_time, peak_bytes = time.monotonic(), 0
    with tempfile.TemporaryFile("w+") as output:
        process = psutil.Popen([sys.executable, "-m", "tideover", *arguments], stdout=output)
        while process.poll() is None:
            with contextlib.suppress(psutil.Error, subprocess.TimeoutExpired):
                processes = [process, *process.children(recursive=True)]
                peak_bytes = max(peak_bytes, sum(item.memory_full_info().pss for item in processes))
                process.wait(0.5)
        seconds = time.monotonic() - start_time
        output.seek(0)
        return seconds, peak_bytes, output.read().splitlines()[-1:]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store", help="a directory; an existing job in it is used again")
    parser.add_argument("--nodes", type=int, default=1000, help="an even number")
    parser.add_argument("--days", type=float, default=5.0, help="five need about 11 GB of disk")
    parser.add_argument("--commands", nargs="*", default=["report", "check"])
    options = parser.parse_args()
    job_path = Path(options.store, JOB_NAME)
    if not job_path.exists():
        with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
            write_job(options.store, options.nodes, options.days * 86400, executor.map)
    for name in ("events", "log"):
        sizes = [path.stat().st_size for path in (job_path / name).rglob("*.json*")]
        print(f"{name}: {len(sizes)} objects, {sum(sizes) / 1e9:.2f} GB")
    for command in options.commands:
        arguments = [command, "--store", options.store, "--job", JOB_NAME]
        arguments += ["--output", job_path / "report.html"] if command == "report" else []
        seconds, peak_bytes, lines = measure_command(arguments)
        print(f"{command}: {seconds:.1f} s, {peak_bytes / 1e9:.2f} GB; {''.join(lines)}")


if __name__ == "__main__":
    main()
