"""Takeover time and memory of a program that scatters its whole initial state from rank 0.

    python -m benchmarks.scatter_takeover [--nodes 4] [--ranks-per-node 2] [SIZE_PER_RANK ...]

The baseline, "local", creates the same field on each rank. Each run reclaims rank 0's node and then
the last rank's. Memory is the anonymous and the memfd pages of all processes of the job, the spare
included, sampled about five times a second.
"""

import argparse
import contextlib
import os
import re
import tempfile
import threading
import time
from pathlib import Path

import psutil

from tests.harness import gated_jobs as gated
from tests.harness.driver import JobDriver
from tideover.protocol import history
from tideover.support.units import parse_size

PROGRAM = Path(__file__).with_name("programs") / "scattered_state.py"


class MemorySampler(threading.Thread):
    def __init__(self, pid):
        super().__init__(daemon=True)
        self._launcher = psutil.Process(pid)
        self._peak_bytes = 0
        self.is_stopped = False
        self.start()

    def run(self):
        while not self.is_stopped:
            used_bytes = self.get_used_bytes()
            self._peak_bytes = max(self._peak_bytes, used_bytes)
            time.sleep(0.1)

    def get_used_bytes(self):
        anonymous_bytes, memfd_bytes = 0, {}
        for process in [self._launcher, *self._launcher.children(recursive=True)]:
            with contextlib.suppress(OSError, TypeError):  # The process has exited.
                rollup = Path(f"/proc/{process.pid}/smaps_rollup").read_text()
                anonymous_bytes += 1024 * int(re.search(r"Pss_Anon: +(\d+)", rollup)[1])
                for path in Path(f"/proc/{process.pid}/fd").iterdir():
                    with contextlib.suppress(OSError):
                        if os.readlink(path).startswith("/memfd:"):
                            status = path.stat()
                            memfd_bytes[status.st_ino] = 512 * status.st_blocks
        return anonymous_bytes + sum(memfd_bytes.values())

    def take_peak_bytes(self):
        peak_bytes, self._peak_bytes = self._peak_bytes, 0
        return peak_bytes


def wait_until_settled(job, node_count):
    """Wait for a commit, a spare, and the end of any departed node."""
    return job.wait_for_status(
        lambda status: (
            status.state == "running"
            and status.committed_step
            and len(status.nodes) == node_count + 1
            and not any(node.incoming_ranks for node in status.nodes)
        )
    )


def measure_run(job, options, method, byte_count):
    rank_count = options.nodes * options.ranks_per_node
    arguments = ["--checkpoint-interval", "5m", PROGRAM, method, byte_count]
    launcher = gated.start_gated(job, options.nodes, options.ranks_per_node, *arguments)
    sampler = MemorySampler(launcher.process.pid)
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
    sampler.join()
    gated.open_gate(job)
    summary = job.finish()
    if summary["relaunch_count"] or summary["rollback_count"]:
        raise RuntimeError(f"expected no relaunch and no rollback, but the summary is {summary}")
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
    parser.add_argument("sizes", nargs="*", default=["1MB", "128MB"])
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
