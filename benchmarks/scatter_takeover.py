"""Takeover time and memory of a program that scatters its whole initial state from rank 0.

    python -m benchmarks.scatter_takeover [--nodes 4] [--ranks-per-node 2] [SIZE_PER_RANK ...]

The baseline, "local", creates the same field on each rank. Each run reclaims rank 0's node and then
the last rank's. Memory is that of the whole machine, so nothing else may run, and it is given as a
multiple of the job's state, after subtracting the level before the job.
"""

import argparse
import tempfile
import threading
import time
from pathlib import Path

import psutil

from tests.end_to_end import gated_jobs as gated
from tests.end_to_end.harness import JobDriver
from tideover.protocol import history
from tideover.units import parse_size

PROGRAM = Path(__file__).with_name("programs") / "scattered_state.py"


class MemorySampler(threading.Thread):
    def __init__(self):
        super().__init__(daemon=True)
        self._initial_bytes = psutil.virtual_memory().available
        self._peak_bytes = 0
        self.is_stopped = False
        self.start()

    def run(self):
        while not self.is_stopped:
            self._peak_bytes = max(self._peak_bytes, self.get_used_bytes())
            time.sleep(0.02)

    def get_used_bytes(self):
        return self._initial_bytes - psutil.virtual_memory().available

    def take_peak_bytes(self):
        peak_bytes, self._peak_bytes = self._peak_bytes, 0
        return peak_bytes


def wait_until_settled(job, node_count):
    """Wait for a store-level commit, a spare, and the end of any departed node."""
    return job.wait_for_status(
        lambda status: (
            status.state == "running"
            and status.store_step
            and len(status.nodes) == node_count + 1
            and not any(node.incoming_ranks for node in status.nodes)
        )
    )


def measure_run(job, options, method, byte_count):
    rank_count = options.nodes * options.ranks_per_node
    sampler = MemorySampler()
    arguments = ["--checkpoint-interval", "5m", PROGRAM, method, byte_count]
    gated.start_gated(job, options.nodes, options.ranks_per_node, *arguments)
    wait_until_settled(job, options.nodes)
    time.sleep(2)
    status = wait_until_settled(job, options.nodes)
    memory = {"start": sampler.take_peak_bytes(), "settled": sampler.get_used_bytes()}
    for rank in (0, rank_count - 1):
        gated.reclaim(job, gated.find_node(status, rank))
        time.sleep(2)
        status = wait_until_settled(job, options.nodes)
    memory["takeovers"] = sampler.take_peak_bytes()
    sampler.is_stopped = True
    gated.open_gate(job)
    summary = job.finish()
    if summary["relaunch_count"] or summary["rollback_count"]:
        raise RuntimeError(f"Expected no relaunch and no rollback, but got {summary}.")
    holds = {item["step"]: item["seconds"] for item in summary["interruptions"]}
    notices, takeovers = map(job.read_events, (history.NoticeReceived, history.TakeoverFinished))
    times = [
        f"{end.method} in {end.time - notice.time:.2f} s, held {holds[end.step]:.2f} s"
        for notice, end in zip(notices, takeovers, strict=True)
    ]
    sizes = [
        f"{name} {used / 1e6:.0f} MB ({used / rank_count / byte_count:.1f}x)"
        for name, used in memory.items()
    ]
    return f"{'; '.join(times)}; memory: {', '.join(sizes)}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="*", default=["1MB", "256MB"])
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--methods", nargs="+", default=["local", "Scatter", "scatter"])
    options = parser.parse_args()
    for size in options.sizes:
        for method in options.methods:
            with tempfile.TemporaryDirectory() as directory:
                job = JobDriver(Path(directory))
                try:
                    result = measure_run(job, options, method, parse_size(size))
                finally:
                    job.close()
            print(f"{size} {method}: {result}", flush=True)


if __name__ == "__main__":
    main()
