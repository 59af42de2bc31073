"""Prints the servers' costs, with the bytes of files in memory.

python -m tests.filesystem.measure_costs --groups 64 --files 48
"""

import argparse
import resource
import tempfile
import time
from pathlib import Path

import psutil

from tests.filesystem.harness import Job

CREATE_FILES = """
    for index in range(file_count):
        descriptor = os.open(f'run/{prefix}.{group}.{index}', os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b'x')
        os.close(descriptor)
"""


def get_cpu_seconds(job):
    return [sum(psutil.Process(group.server_pid).cpu_times()[:2]) for group in job.groups]


def measure_creation(job, prefix, file_count):
    before, start = get_cpu_seconds(job), time.monotonic()
    for group in range(job.group_count):
        job[group].start(CREATE_FILES, prefix=prefix, group=group, file_count=file_count)
    for group in job.groups:
        wait_for_rank(group.ranks[0])
    seconds = sorted(new - old for old, new in zip(before, get_cpu_seconds(job), strict=True))
    print(
        f"{prefix}: {file_count * job.group_count} files in {time.monotonic() - start:.2f} s; "
        f"a server's CPU: median {seconds[len(seconds) // 2]:.2f} s, maximum {seconds[-1]:.2f} s"
    )


def wait_for_rank(rank):
    while not rank.has_result():
        time.sleep(0.01)
    rank.get_result()


def measure_snapshot(job, label):
    results = [group.run_command("measure_save") for group in job.groups]
    seconds, byte_count = map(max, zip(*results, strict=True))
    memory = max(psutil.Process(group.server_pid).memory_info().rss for group in job.groups)
    print(f"{label}: at most {seconds:.4f} s, {byte_count} new bytes, RSS {memory >> 20} MiB")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--groups", type=int, default=64)
    parser.add_argument("--files", type=int, default=48, help="for each group")
    options = parser.parse_args()
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    with (
        tempfile.TemporaryDirectory() as directory,
        Job(Path(directory).resolve(), options.groups) as job,
    ):
        job[0].run("os.mkdir('run')")
        measure_creation(job, "first", options.files)
        measure_snapshot(job, "first snapshot")
        measure_creation(job, "second", min(options.files, 48))
        measure_snapshot(job, "second snapshot")
        start = time.monotonic()
        count = job[0].run("len(os.listdir('run'))")
        print(f"listing: {count} names in {time.monotonic() - start:.2f} s")


if __name__ == "__main__":
    main()
