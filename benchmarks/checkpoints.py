"""The cost of a checkpoint, in units of one copy of the state, with all cores busy.

    python -m benchmarks.checkpoints [--rows time memory link store]

The unit is the time that all ranks need to copy their state at once into pre-faulted memory. Each
figure is a median with its range. Every run's digest is compared with that under `mpiexec`.
"""

import argparse
import contextlib
import math
import os
import statistics
import threading
from collections import defaultdict
from pathlib import Path

import numpy as np
import psutil

from benchmarks.copy_time import measure_copy_seconds
from benchmarks.runs import (
    check_digest,
    compute_block_size,
    compute_piece_bytes,
    run_under_mpiexec,
    run_under_tideover,
)
from tideover.protocol import history
from tideover.support.units import parse_size

# The first checkpoints also allocate the buffers of the cache.
WARM_UP_CHECKPOINT_COUNT = 3


def print_row(name, values, unit=""):
    median = statistics.median(values)
    print(f"{name}: {median:.2f}{unit} ({min(values):.2f} to {max(values):.2f}, n={len(values)})")


def measure_window_loss(run, start_time, end_time, quiet_seconds):
    """Return how much longer the steps between the two times took than those around them."""
    times = run.step_end_times
    durations = np.diff(times)
    is_inside = (times[1:] > start_time) & (times[:-1] < end_time)
    is_near = (times[1:] > start_time - quiet_seconds) & (times[:-1] < end_time + quiet_seconds)
    return float(np.sum(durations[is_inside] - np.mean(durations[is_near & ~is_inside])))


def read_memory(pid):
    """Return the PSS without the pages of files on disk, which the kernel can reclaim."""
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    names = ("Pss_Anon:", "Pss_Shmem:")
    return sum(int(line.split()[1]) << 10 for line in lines if line.startswith(names))


@contextlib.contextmanager
def sample_peak_memory():
    """Yield a dict that gets the peak memory of each descendant process group, that is, node."""
    peaks, is_done = defaultdict(int), threading.Event()

    def sample():
        while not is_done.wait(0.25):
            totals = defaultdict(int)
            for process in psutil.Process().children(recursive=True):
                with contextlib.suppress(OSError):
                    totals[os.getpgid(process.pid)] += read_memory(process.pid)
            for group, total in totals.items():
                peaks[group] = max(peaks[group], total)

    thread = threading.Thread(target=sample)
    thread.start()
    try:
        yield peaks
    finally:
        is_done.set()
        thread.join()


class Benchmark:
    def __init__(self, options):
        self.options = options
        self.block_size = compute_block_size(options.piece_size)
        self.piece_bytes = compute_piece_bytes(self.block_size)
        self.node_bytes = self.piece_bytes * options.ranks_per_node
        self.layout = (options.nodes, options.ranks_per_node)
        calibration = run_under_mpiexec(*self.layout, self.list_arguments(50, self.block_size))
        self.step_seconds = calibration.step_seconds

    def list_arguments(self, step_count, block_size):
        return [
            *("--block-size", block_size, "--steps", step_count),
            *("--changed-share", self.options.changed_share),
            *("--large-factor", self.options.large_factor),
        ]

    def run(self, seconds, *run_options, trace=None):
        """Run as many steps as take `seconds` under `mpiexec`."""
        arguments = self.list_arguments(round(seconds / self.step_seconds), self.block_size)
        run_options = ["--spares", 0, "--store-interval", "1h", *run_options]
        run = run_under_tideover(*self.layout, run_options, arguments, trace)
        check_digest(run, run_under_mpiexec(*self.layout, arguments))
        return run

    def measure_time(self):
        options = self.options
        rank_count = options.nodes * options.ranks_per_node
        copy_seconds = measure_copy_seconds(
            rank_count, self.piece_bytes, is_target_shared=True, large_factor=options.large_factor
        )
        unit = statistics.median(copy_seconds)
        run_options = [
            "--checkpoint-interval",
            f"{options.interval}s",
            *options.run_options.split(),
        ]
        run = self.run(options.seconds, *run_options)
        starts = [item.time for item in run.select(history.PhaseStarted)]
        blocked, added, latencies, capture_times = [], [], [], []
        records = [item for item in run.select(history.RecordAppended) if item.level == "memory"]
        first_seconds = [measure_latency(run, item) for item in records[:WARM_UP_CHECKPOINT_COUNT]]
        print("capture to commit in the warm-up:", *(f"{item:.2f} s" for item in first_seconds))
        for record in records[WARM_UP_CHECKPOINT_COUNT:]:
            captures = list_captures(run, record.checkpoint_id)
            if record.time > run.step_end_times[-1] - options.interval / 3:
                continue
            capture_time = min(item.time - item.pause_seconds for item in captures)
            start_time = max(item for item in starts if item < capture_time)
            end_time = record.time + 2 * run.step_seconds
            blocked.append(max(item.pause_seconds for item in captures))
            added.append(measure_window_loss(run, start_time, end_time, options.interval / 3))
            latencies.append(measure_latency(run, record))
            capture_times.append(captures[0].time)
        if not blocked:
            raise SystemExit("no checkpoint follows the warm-up; raise --seconds")
        print(f"step {1000 * run.step_seconds:.1f} ms, digest {run.digest}")
        print_row("  unit", 1000 * copy_seconds, " ms")
        print_row("  ranks blocked", 1000 * np.array(blocked), " ms")
        rows = {"ranks blocked": blocked, "wall time added": added, "capture to commit": latencies}
        for name, values in rows.items():
            print_row(f"  {name} / unit", np.array(values) / unit)
        print_row("  wall time added", 1000 * np.array(added), " ms")
        reported = [
            item
            for item in run.select(history.StepsSlowed)
            if any(item.start_time < time < item.end_time for time in capture_times)
        ]
        seconds = sum(item.seconds for item in reported)
        error_seconds = math.hypot(*(item.error_seconds for item in reported))
        text = f"{seconds:.2f} s" if history.is_accurate(seconds, error_seconds) else "unknown"
        print(f"  these checkpoints: {sum(added):.2f} s added, {text} reported")

    def measure_memory(self):
        with sample_peak_memory() as peaks:
            self.run(8, "--checkpoint-interval", "1s")
        shares = np.array(sorted(peaks.values())[-self.options.nodes :]) / self.node_bytes
        print_row("a node's peak memory / its ranks' state", shares)

    def measure_link(self):
        """Unchanged parts are not sent, so only `--changed-share 1` shows the link's use."""
        rate = self.node_bytes / self.options.transfer_seconds
        interval = f"{1.5 * self.options.transfer_seconds}s"
        run = self.run(
            6 * self.options.transfer_seconds,
            "--checkpoint-interval",
            interval,
            "--link-bandwidth",
            f"{rate:.0f}B/s",
        )
        shares = [
            self.options.transfer_seconds / (held.time - capture.time)
            for held in run.select(history.BundleHeld)
            for capture in list_captures(run, held.checkpoint_id)
            if held.source != "capture"
            and capture.group == held.group
            and run.step_end_times[0] < capture.time < run.step_end_times[-1]
        ]
        print_row("share of a capped link", 100 * np.array(shares), "%")

    def measure_store(self):
        """Flush, then lose all nodes, so that the job restores from the store."""
        seconds = self.options.snapshot_seconds
        rate = self.options.nodes * self.node_bytes / seconds
        options = ["--store-bandwidth", f"{rate:.0f}B/s", "--checkpoint-interval", "1s"]
        options += ["--store-interval", "1s", "--failure-timeout", "2s"]
        kill = {"time_s": 2 + 2.4 * seconds, "kind": "kill", "selector": "all"}
        run = self.run(3 + 4 * seconds, *options, trace={"events": [kill]})
        starts, ends = defaultdict(list), defaultdict(list)
        for entry in run.select(history.UploadStarted):
            starts[entry.checkpoint_id].append(entry.time)
        for entry in run.select(history.BundleStored):
            ends[entry.checkpoint_id].append(entry.time)
        first_time, last_time = run.step_end_times[[0, -1]]
        flushes = [
            seconds / 0.9 / (max(times) - min(starts[key]))
            for key, times in ends.items()
            if len(times) == self.options.nodes
            and any(first_time < item.time < last_time for item in list_captures(run, key))
        ]
        print_row("flush, share of its 90% of the store", 100 * np.array(flushes), "%")
        loaded_id = run.select(history.Loaded)[-1].checkpoint_id
        restored = [item for item in run.select(history.BundleHeld) if item.source == "store"]
        end_time = max(item.time for item in restored if item.checkpoint_id == loaded_id)
        phases = [item for item in run.select(history.PhaseStarted) if item.phase == "restore"]
        start_time = max(item.time for item in phases if item.time < end_time)
        print_row("restore, share of the store", [100 * seconds / (end_time - start_time)], "%")


def list_captures(run, checkpoint_id):
    return [item for item in run.select(history.Captured) if item.checkpoint_id == checkpoint_id]


def measure_latency(run, record):
    """Return the time from the first freeze of a checkpoint to its `record`."""
    captures = list_captures(run, record.checkpoint_id)
    return record.time - min(item.time - item.pause_seconds for item in captures)


def main():
    rows = ["time", "memory", "link", "store"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", nargs="+", choices=rows, default=rows)
    parser.add_argument("--changed-share", default="0.5", help="of the state, in each step")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--piece-size", type=parse_size, default="128MiB")
    parser.add_argument("--seconds", type=float, default=25.0, help="of the time row")
    parser.add_argument("--run-options", default="", help="of `tideover run`, in the time row")
    parser.add_argument("--interval", type=float, default=3.0, help="seconds, of the time row")
    parser.add_argument("--transfer-seconds", type=float, default=1.5, help="sets the link's cap")
    parser.add_argument("--snapshot-seconds", type=float, default=4.3, help="sets the store's cap")
    parser.add_argument("--large-factor", type=int, default=1, help="of every eighth rank")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[-options.nodes * options.ranks_per_node :])
    benchmark = Benchmark(options)
    for row in options.rows:
        getattr(benchmark, f"measure_{row}")()


if __name__ == "__main__":
    main()
