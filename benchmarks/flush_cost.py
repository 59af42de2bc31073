"""The bytes, time and CPU time of consecutive flushes of one bundle, and of a restore.

    python -m benchmarks.flush_cost [--size 1GB] [--changed-share 0.5] [--store LOCATION]

It runs the agent's upload and download on a cache without ranks, and compares the restored pages.
The first row is the limit: plain writes and an fsync of the same bytes, in as many threads.
"""

import argparse
import asyncio
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from tests.agent import caches
from tests.archive.support import create_job
from tideover.agent.cache.store_transfer import STREAM_COUNT, StoreFetch, Upload
from tideover.checkpoint.pages import PAGE_BYTES
from tideover.protocol.records import Commit
from tideover.store.checkpoints import CheckpointStore
from tideover.store.commit_log import CommitLog
from tideover.store.digests import PART_BYTES
from tideover.store.location import open_store
from tideover.store.throttle import TokenBucket
from tideover.support.tasks import run_in_thread
from tideover.support.units import parse_size

RANK_WEIGHTS = (4, 1, 1, 1, 1)
ARRAY_PAGES = 300


class CountingBucket(TokenBucket):
    def __init__(self):
        super().__init__(None)
        self.byte_counts = []

    def reserve(self, byte_count):
        self.byte_counts.append(byte_count)
        return 0.0

    consume = reserve


async def print_cost(name, awaitable, bucket):
    bucket.byte_counts, start_time, start_cpu_time = [], time.monotonic(), time.process_time()
    await awaitable
    seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time
    byte_count = sum(bucket.byte_counts)
    print(
        f"{name}: {byte_count / 1e6:.0f} MB, {seconds:.2f} s, {cpu_seconds:.2f} CPU s "
        f"({cpu_seconds / byte_count * 1e9:.2f} per GB)"
    )


def write_files(directory, data, bucket):
    def write_file(index):
        with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
            for start in range(index * PART_BYTES, len(data), STREAM_COUNT * PART_BYTES):
                bucket.consume(file.write(data[start : start + PART_BYTES]))
            os.fsync(file.fileno())

    with ThreadPoolExecutor(STREAM_COUNT) as executor:
        list(executor.map(write_file, range(STREAM_COUNT)))


def create_context(directory, store, bucket):
    context = caches.create_context(directory, 1 << 40)
    context.store, context.call_store = store, run_in_thread
    context.outbound = context.inbound = bucket
    return context


async def measure_flushes(options, directory):
    store = open_store(options.store or str(directory), f"flush-{os.getpid()}", create=True)
    create_job(store, 1, job_id="id")
    log, bucket, generator = CommitLog(store), CountingBucket(), np.random.default_rng(0)
    context = create_context(directory, store, bucket)
    pages = generator.integers(1 << 62, size=(options.size // PAGE_BYTES, PAGE_BYTES // 8))
    is_changing = generator.random(len(pages) // ARRAY_PAGES + 1) < options.changed_share
    is_changing = np.repeat(is_changing, ARRAY_PAGES)[: len(pages)]
    ends = len(pages) * np.cumsum(RANK_WEIGHTS) // sum(RANK_WEIGHTS)
    contents = [item.data.cast("B") for item in np.split(pages, ends[:-1])]
    plain_writes = run_in_thread(write_files, directory, pages.data.cast("B"), bucket)
    await print_cost("plain writes", plain_writes, bucket)
    for number in range(options.flush_count + 1):
        pages[is_changing, 0] += 1
        key = (f"1-0-{number}", 0)
        bundle = await caches.capture_pages(context.cache, key, *contents)
        context.cache.release((f"1-0-{number - 1}", 0))
        if number:
            upload = Upload(context, bundle, TokenBucket(options.rate))
            await print_cost(f"flush {number}", upload.run(), bucket)
            fields = {"digests": ("",), "holders": ((),), "largest_group_bytes": 0}
            commit = Commit(
                checkpoint_id=key[0], step=number, level="store", is_final=False, **fields
            )
            tail = log.append(log.read_tail().with_commit(commit))
            kept_ids = [item.checkpoint_id for item in tail.commits]
            CheckpointStore(store, "id").delete_others(kept_ids, (1, 0, number))
    context = create_context(directory, store, bucket)
    await print_cost("restore", (fetch := StoreFetch(context, key)).run(lambda _: None), bucket)
    if await caches.read_pages(context.cache, fetch) != list(map(bytes, contents)):
        raise RuntimeError("the restored pages differ")
    store.delete_prefix("")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=parse_size, default="1GB")
    parser.add_argument("--changed-share", type=float, default=0.5)
    parser.add_argument("--flush-count", type=int, default=4)
    parser.add_argument(
        "--rate", type=parse_size, help="bytes per second; default: probe the store"
    )
    parser.add_argument("--store", help="default: a temporary directory")
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_flushes(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
