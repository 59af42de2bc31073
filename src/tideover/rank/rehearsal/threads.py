"""Gives a replica the rank's idle worker threads, which a fork does not copy."""

import concurrent.futures.thread
import contextlib
import ctypes
import gc
import queue
import sys
import threading
import traceback
from pathlib import Path
from typing import Any

from tideover.rank.libraries.shared_objects import list_shared_objects

_JOIN_TIMEOUT_SECONDS = 1.0


def list_queue_workers() -> list[tuple[threading.Thread, Any]]:
    """Return each thread that waits in `Queue.get`, with its queue. Call before the fork."""
    frames = sys._current_frames()
    return [
        (thread, frame.f_locals["self"])
        for thread in threading.enumerate()
        if thread.ident in frames
        for frame, _ in traceback.walk_stack(frames[thread.ident])
        if frame.f_code is queue.Queue.get.__code__
    ]


def restart_workers(queue_workers: list[tuple[threading.Thread, Any]]) -> None:
    """Run `queue_workers` from their start, and make each thread pool create new threads."""
    for _, source in queue_workers:
        source.not_empty._waiters.clear()
    for thread, _ in queue_workers:
        threading.Thread(target=thread.run, daemon=True).start()
    for pool in gc.get_objects():
        if issubclass(type(pool), concurrent.futures.ThreadPoolExecutor):
            pool._threads, pool._idle_semaphore = set(), threading.Semaphore(0)
            pool._work_queue = queue.SimpleQueue()
    _reset_openmp_pools()


def _reset_openmp_pools() -> None:
    """GCC's runtime has the pool, and the settings, in the calling thread's own data."""
    for library in list_shared_objects():
        if library.name.startswith("libgomp"):
            runtime = ctypes.CDLL(library.path, handle=library.handle)
            thread_count = runtime.omp_get_max_threads()
            address = library.allocate_thread_locals()
            ctypes.memset(address, 0, library.read_layout().thread_local_bytes)
            runtime.omp_set_num_threads(thread_count)


def join_threads() -> bool:
    """Wait for the work that steps have started. Return whether all of it has ended."""
    vars(concurrent.futures.thread)["_python_exit"]()
    others = set(threading.enumerate()) - {threading.current_thread()}
    for thread in others.difference(thread for thread, _ in list_queue_workers()):
        thread.join(_JOIN_TIMEOUT_SECONDS / len(others))
    idle_threads = {thread for thread, source in list_queue_workers() if source.empty()}
    return not any(thread.is_alive() for thread in others - idle_threads)


def read_wait_state(pid: int) -> list[str] | None:
    """Return the threads' counts of context switches, or None unless each waits for a lock."""
    counts = []
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            if "futex" not in (task / "wchan").read_text():
                return None
            lines = (task / "status").read_text().splitlines()
            counts += [line for line in lines if "ctxt_switches" in line]
        return counts
    return None
