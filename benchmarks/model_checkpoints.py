"""How long an unmodified model's checkpoint blocks and takes, in copies of its private memory.

    python -m benchmarks.model_checkpoints DIRECTORY [--nodes 2] [--ranks-per-node 2] -- ./model

Each rank gets one core. `python -m benchmarks.model --faults` checks a model's output.
"""

import argparse
import contextlib
import os
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import psutil

from benchmarks.checkpoints import WARM_UP_CHECKPOINT_COUNT, print_row
from benchmarks.copy_time import measure_copy_seconds
from benchmarks.model import run_in_copy
from benchmarks.runs import JOB_NAME, create_tideover_command
from tideover.protocol import history
from tideover.store.event_log import read_events
from tideover.store.location import open_store


def list_rank_bytes(name):
    """Return the resident private memory of each descendant that executes the file `name`."""
    byte_counts = []
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            if Path(process.exe()).name == name:
                memory = process.memory_info()
                byte_counts.append(memory.rss - memory.shared)
    return byte_counts


def run_model(options, root):
    """Return the events, and the median memory of a rank."""
    run_options = ["--spares", 0, "--store-interval", "1h"]
    run_options += ["--checkpoint-interval", f"{options.interval}s"]
    prefix = create_tideover_command(options.nodes, options.ranks_per_node, run_options, root)
    samples = []
    with ThreadPoolExecutor() as executor:
        run = executor.submit(run_in_copy, options, prefix, root / "run", {})
        while not wait([run], options.interval).done:
            samples += list_rank_bytes(Path(options.command[0]).name)
        run.result()
    return read_events(open_store(str(root / "store"), JOB_NAME)), statistics.median_low(samples)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("command", nargs="+")
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--interval", type=float, default=2.0, help="seconds")
    options = parser.parse_intermixed_args()
    rank_count = options.nodes * options.ranks_per_node
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-rank_count:])
    with tempfile.TemporaryDirectory() as directory:
        events, rank_bytes = run_model(options, Path(directory))
    pauses, start_times, latencies = {}, {}, {}
    for item in events:
        if isinstance(item, history.Captured) and item.step:
            pauses[item.checkpoint_id] = max(pauses.get(item.checkpoint_id, 0), item.pause_seconds)
            start_times.setdefault(item.checkpoint_id, item.time - item.pause_seconds)
        elif isinstance(item, history.RecordAppended) and item.checkpoint_id in start_times:
            latencies.setdefault(item.checkpoint_id, item.time - start_times[item.checkpoint_id])
    committed = np.array([*latencies.values()][WARM_UP_CHECKPOINT_COUNT:-1])
    blocked = np.array([*pauses.values()][WARM_UP_CHECKPOINT_COUNT:-1])  # The last has no rank.
    if not len(blocked):
        raise SystemExit("no checkpoint follows the warm-up; use a longer run")
    copy_seconds = measure_copy_seconds(rank_count, rank_bytes, is_target_shared=True)
    print(f"{rank_bytes / 1e6:.0f} MB per rank")
    print_row("  unit", 1000 * copy_seconds, " ms")
    print_row("  ranks blocked", 1000 * blocked, " ms")
    print_row("  ranks blocked / unit", blocked / statistics.median(copy_seconds))
    print_row("  capture to commit", 1000 * committed, " ms")


if __name__ == "__main__":
    main()
