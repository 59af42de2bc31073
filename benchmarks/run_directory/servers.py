"""Each rank creates a file, on real mounts whose servers keep the bytes in memory.

A group's ranks are the threads of one process.
"""

import resource
import tempfile
import time
from pathlib import Path

import psutil

from tests.filesystem.harness import Job

START_RANKS = """
    barrier = threading.Barrier(rank_count + 1)
    def create_file(path):
        barrier.wait()
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"x")
        os.close(descriptor)
    paths = [f"{prefix}.{rank}" for rank in range(rank_count)]
    threads = [threading.Thread(target=create_file, args=(path,)) for path in paths]
    for thread in threads:
        thread.start()
"""
RELEASE_RANKS = """
    barrier.wait()
    for thread in threads:
        thread.join()
"""


def get_cpu_seconds(job):
    return [sum(psutil.Process(group.server_pid).cpu_times()[:2]) for group in job.groups]


def measure_creation(job, label, rank_count):
    ranks = [job[group] for group in range(job.group_count)]
    for group, rank in enumerate(ranks):
        rank.run(START_RANKS, prefix=f"run/{label}.{group}", rank_count=rank_count)
    before, start_time = get_cpu_seconds(job), time.monotonic()
    for rank in ranks:
        rank.start(RELEASE_RANKS)
    for rank in ranks:
        rank.get_result()
    wall_seconds = time.monotonic() - start_time
    seconds = sorted(new - old for old, new in zip(before, get_cpu_seconds(job), strict=True))
    print(
        f"{label}: {rank_count * len(ranks)} files in {wall_seconds:.2f} s; a server's CPU: median "
        f"{seconds[len(seconds) // 2]:.2f} s, maximum {seconds[-1]:.2f} s"
    )


def measure_servers(options):
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    with (
        tempfile.TemporaryDirectory() as directory,
        Job(Path(directory).resolve(), options.groups) as job,
    ):
        job[0].run("os.mkdir('run')")
        for label in ("first", "second", "third"):  # The first opens most connections.
            measure_creation(job, label, options.ranks_per_group)
        if job[0].run("len(os.listdir('run'))") != 3 * options.groups * options.ranks_per_group:
            raise SystemExit("wrong result: the listing lacks files")
