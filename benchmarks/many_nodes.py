"""Many nodes of the compiled stencil on one machine, with reclaims whose takeovers overlap.

    python -m benchmarks.many_nodes --nodes 1000 --reclaims 40 [-- RUN OPTIONS]

The steps sleep, since nodes outnumber cores. The digest, which covers an exchange through files,
must equal that of a run without faults on few nodes, and `tideover check` must pass. The state is
tiny, so the memory is the runtime's own.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import threading
from collections import Counter
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import psutil

from benchmarks.accounting import Window, merge_windows
from benchmarks.runs import JOB_NAME, PYTHON, check_digest, run_under_tideover
from tideover.protocol import history
from tideover.support.units import parse_size

MAX_REFERENCE_GROUP_SIZE = 50
RESERVED_PID_COUNT = 2000


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--nodes", type=int, default=100)
    add("--ranks-per-node", type=int, default=1)
    add("--steps", type=int, default=60, help="of 1 s")
    add("--reclaims", type=int, default=40)
    add("--period", type=float, default=1.0, help="the seconds between two reclaims")
    add("--reserve", type=parse_size, default="4GB", help="kill the job if less memory is left")
    add("run_options", nargs="*")
    return parser.parse_args()


def read_process_bytes(process):
    """Return the proportional set size plus the page tables."""
    fields = dict(
        line.split()[:2]
        for name in ("smaps_rollup", "status")
        for line in Path(f"/proc/{process.pid}/{name}").read_text().splitlines()
        if line.endswith(" kB")
    )
    return 1024 * (int(fields.get("Pss:", 0)) + int(fields.get("VmPTE:", 0)))


def count_free_pids():
    thread_count = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[2])
    return int(Path("/proc/sys/kernel/pid_max").read_text()) - thread_count


class MemoryMonitor(threading.Thread):
    """Sums the descendants' memory by depth and name, once all ranks run."""

    def __init__(self, rank_count, reserve_bytes):
        super().__init__(daemon=True)
        self._rank_count, self._reserve_bytes = rank_count, reserve_bytes
        self.has_ended = threading.Event()
        self._sampler = threading.Thread()
        self.byte_counts, self.process_counts = Counter(), Counter()
        self._initial_bytes = self._least_bytes = psutil.virtual_memory().available

    @property
    def peak_bytes(self):
        """Of the whole machine, so with the kernel's structures and the store."""
        return self._initial_bytes - self._least_bytes

    def run(self):
        while not self.has_ended.wait(0.5):
            self._least_bytes = min(self._least_bytes, psutil.virtual_memory().available)
            free_pid_count = count_free_pids()
            if self._least_bytes < self._reserve_bytes or free_pid_count < RESERVED_PID_COUNT:
                print(f"killing the job: {self._least_bytes} bytes, {free_pid_count} pids are left")
                for process in psutil.Process().children(recursive=True):
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.send_signal(signal.SIGKILL)
                return
            if not self._sampler.is_alive() and not self.byte_counts:
                self._sampler = threading.Timer(3, self._sample_processes)
                self._sampler.start()

    def _sample_processes(self):
        children = {}
        for process in psutil.process_iter(["ppid", "name"]):
            children.setdefault(process.info["ppid"], []).append(process)
        level, descendants = children.get(os.getpid(), []), []
        for depth in range(1, 10):
            descendants += [(f"{depth} {process.info['name']}", process) for process in level]
            level = [child for process in level for child in children.get(process.pid, [])]
        if sum(kind.endswith("stencil") for kind, _ in descendants) >= self._rank_count:
            for kind, process in descendants:
                with contextlib.suppress(OSError):
                    self.byte_counts[kind] += read_process_bytes(process)
                    self.process_counts[kind] += 1


def print_takeovers(run):
    notice_times = {entry.node_id: entry.time for entry in run.select(history.NoticeReceived)}
    windows = [
        Window("move", notice_times[entry.source_id], entry.time)
        for entry in run.select(history.TakeoverFinished)
        if entry.source_id in notice_times
    ]
    if windows:
        seconds = [window.end_time - window.start_time for window in windows]
        merged = merge_windows(
            windows, np.sort([[w.start_time, w.end_time] for w in windows], None)
        )
        busy_seconds = sum(window.end_time - window.start_time for window in merged)
        print(
            f"{len(windows)} takeovers: median {np.median(seconds):.1f} s, longest "
            f"{max(seconds):.1f} s; at least one in {busy_seconds:.0f} of "
            f"{merged[-1].end_time - merged[0].start_time:.0f} s"
        )


def main():
    options = parse_options()
    rank_count = options.nodes * options.ranks_per_node
    arguments = ["--block-size", 8, "--steps", options.steps, "--output-interval", 20]
    events = [
        {"time_s": 5 + options.period * index, "kind": "reclaim"}
        for index in range(options.reclaims)
    ]
    run_options = ["--spares", max(2, options.nodes // 100), *options.run_options]
    monitor = MemoryMonitor(rank_count, options.reserve)
    with TemporaryDirectory() as directory:
        monitor.start()
        run = run_under_tideover(
            *(options.nodes, options.ranks_per_node, run_options),
            *([*arguments, "--step-seconds", 1], {"events": events}, Path(directory)),
        )
        monitor.has_ended.set()
        check = [PYTHON, "-m", "tideover", "check", "--store", f"{directory}/store"]
        result = subprocess.run([*check, "--job", JOB_NAME], capture_output=True, text=True)
    for kind, byte_count in sorted(monitor.byte_counts.items()):
        count = monitor.process_counts[kind]
        print(f"depth {kind}: {count} x {byte_count / count / 2**20:.1f} MiB")
    print(
        f"per node: {monitor.byte_counts.total() / options.nodes / 2**20:.1f} MiB in processes, "
        f"{monitor.peak_bytes / options.nodes / 2**20:.1f} MiB of the machine at its peak"
    )
    print(
        f"start {run.start_up_seconds:.1f} s, median step {run.step_seconds:.2f} s, longest "
        f"{np.diff(run.step_end_times).max():.1f} s, finish {run.finish_seconds:.1f} s, in all "
        f"{run.wall_seconds:.0f} s"
    )
    print({name: value for name, value in run.summary.items() if name.endswith("_count")})
    print_takeovers(run)
    if result.returncode:
        raise SystemExit(f"tideover check failed:\n{result.stdout}{result.stderr}")
    size = max(n for n in range(1, MAX_REFERENCE_GROUP_SIZE + 1) if rank_count % n == 0)
    reference_options = ["--spares=0", "--failure-timeout=5m"]
    check_digest(run, run_under_tideover(rank_count // size, size, reference_options, arguments))
    print("the digest is correct, and tideover check has passed")


if __name__ == "__main__":
    main()
