"""The unit of the checkpoint and recovery benchmarks: all ranks copy their state at once."""

import mmap
import multiprocessing
import time

import numpy as np

COPY_COUNT = 9


def measure_copy_seconds(rank_count, byte_count, *, is_target_shared, large_factor=1):
    """Return the slowest process's time for each simultaneous copy into pre-faulted memory.

    A shared target has 4 KiB pages by default. A private one is NumPy's, which requests huge pages.
    As in the stencil, every eighth rank has `large_factor` times the bytes.
    """
    barrier, results = multiprocessing.Barrier(rank_count), multiprocessing.Queue()
    sizes = [byte_count * (large_factor if rank % 8 == 1 else 1) for rank in range(rank_count)]
    processes = [
        multiprocessing.Process(
            target=_time_copies, args=(size, is_target_shared, barrier, results)
        )
        for size in sizes
    ]
    for process in processes:
        process.start()
    durations = [results.get() for _ in processes]
    for process in processes:
        process.join()
    return np.max(durations, axis=0)


def _time_copies(byte_count, is_target_shared, barrier, results):
    source = np.ones(byte_count, np.uint8)
    if is_target_shared:
        target = np.frombuffer(mmap.mmap(-1, byte_count), np.uint8)
    else:
        target = np.empty_like(source)
    target.fill(0)
    durations = []
    for _ in range(COPY_COUNT):
        barrier.wait()
        start_time = time.monotonic()
        np.copyto(target, source)
        durations.append(time.monotonic() - start_time)
    results.put(durations)
