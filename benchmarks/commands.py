"""Times the commands on a job of ten minutes and on one of five days, each with 64 nodes.

The events are those of `benchmarks.event_log`. Rank 0 has printed a line each second, and the first
rank of each other node one each minute. With `--minio` the jobs are copied to a local MinIO.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest

from benchmarks.event_log import JOB_NAME, write_job
from tests.store.minio import BUCKET, run_minio
from tideover.store.location import open_store
from tideover.store.rank_log_merger import MAX_MERGED_MINUTES, MERGED_PREFIX, create_object_name
from tideover.store.rank_logs import OutputLines

NODE_COUNT, RANKS_PER_NODE = 64, 48
MINUTE_COUNTS = {"small": 10, "large": 5 * 24 * 60}
COMMANDS = (
    "--help", "jobs", "status", "checkpoints", "logs --tail 20", "logs --since 1h",
    "logs --rank 49 --tail 20", "logs --rank 48", "logs", "report", "check", "clean --dry-run",
)  # fmt: skip


def write_rank_log(directory, end_minute, minute_count, node):
    """Write the objects that the node's merges leave."""
    rank, period, first_minute = node * RANKS_PER_NODE, 60 if node else 1, end_minute - minute_count
    for minute in range(first_minute, end_minute, MAX_MERGED_MINUTES):
        batches = []
        for seconds in range(
            60 * minute, 60 * min(end_minute, minute + MAX_MERGED_MINUTES), period
        ):
            index = (seconds - 60 * first_minute) // period
            line = b"step %9d: kinetic energy 1.2345678e+03, CFL 0.41, 23 iterations" % index
            data = msgspec.msgpack.encode([OutputLines(seconds, rank, 0, index, [line], (1, 0, 1))])
            batches.append((seconds // 60, create_object_name(1000 * seconds, [rank]), data))
        name = MERGED_PREFIX + create_object_name(60_000 * minute, [rank])
        path = Path(directory, JOB_NAME, f"rank-logs/id/{batches[-1][0]}", name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.msgpack.encode(batches))


def create_job(directory, minute_count):
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        write_job(str(directory), NODE_COUNT, 60 * minute_count, executor.map)
        arguments = (directory, int(time.time() // 60), minute_count)
        futures = [executor.submit(write_rank_log, *arguments, node) for node in range(NODE_COUNT)]
        for future in futures:
            future.result()


def copy_job(directory, location):
    store, root = open_store(location, JOB_NAME, create=True), directory / JOB_NAME

    def copy_file(path):
        store.put(str(path.relative_to(root)), path.read_bytes())

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(copy_file, filter(Path.is_file, root.rglob("*"))))


def time_commands(label, location, commands):
    for command in commands:
        words = [sys.executable, "-m", "tideover", *command.split()]
        environment = os.environ | {
            "TIDEOVER_JOB": JOB_NAME,
            "TIDEOVER_STORE": str(location),
            "TIDEOVER_TOKEN": "x" * 32,
        }
        with tempfile.TemporaryDirectory() as directory:
            start_time, start_cpu_seconds = time.monotonic(), sum(os.times()[2:4])
            result = subprocess.run(words, cwd=directory, env=environment, capture_output=True)
        seconds, cpu_seconds = (
            time.monotonic() - start_time,
            sum(os.times()[2:4]) - start_cpu_seconds,
        )
        error = result.stderr.decode()[-200:] if result.returncode else ""
        print(
            f"{label:12} {command:26} {seconds:6.2f} s, CPU {cpu_seconds:6.2f} s {error}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the jobs, which are used again")
    parser.add_argument("--minio", action="store_true")
    parser.add_argument("--commands", nargs="*", default=COMMANDS)
    options = parser.parse_args()
    for name, minute_count in MINUTE_COUNTS.items():
        if not (directory := options.directory.absolute() / name).exists():
            create_job(directory, minute_count)
        time_commands(name, directory, options.commands)
        if options.minio:
            with (
                tempfile.TemporaryDirectory(dir=options.directory) as minio_directory,
                run_minio(Path(minio_directory)) as server,
                pytest.MonkeyPatch.context() as monkeypatch,
            ):
                server.set_variables(monkeypatch)
                copy_job(directory, location := f"s3://{BUCKET}/{name}")
                time_commands(f"{name} MinIO", location, options.commands)


if __name__ == "__main__":
    main()
