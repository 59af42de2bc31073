"""Runs jobs of small state through checkpoints, reclaims, a squeeze and two losses, and times them.

python -m benchmarks.scaling 16x1 64x1 --output results.jsonl

Each job must pass `tideover check` and match an uninterrupted run. Layouts are NODESxRANKS.
The ranks are interpreters, whose images have about 90 MB; 1,000 nodes need a compiled program.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import statistics
import sys
import tempfile
import threading
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from benchmarks.scaling import costs
from benchmarks.scaling.probes import PATH_VARIABLE, read_probes
from tests.harness.fault_sequence import FaultSequence
from tests.harness.workload import FaultDriver, Workload
from tideover.protocol import history

POLL_SECONDS = 2.0
CPU_SAMPLE_SECONDS = 0.05
STEADY_COMMIT_COUNT = 5
RECLAIM_COUNT = 3


@dataclass
class Period:
    """From one fault to the first commit after the job has settled. Times are Unix times."""

    name: str
    start_time: float
    end_time: float = 0.0
    cpu_samples: list[tuple[float, float]] = field(default_factory=list)

    def select(self, items):
        return [item for item in items if self.start_time <= item.time < self.end_time]


def run_period(sequence, name, action, commit_count=1):
    process = psutil.Process(
        next(node.pid for node in sequence.status.nodes if node.is_coordinator)
    )
    period, has_ended = Period(name, time.time()), threading.Event()

    def sample_cpu_time():
        with contextlib.suppress(psutil.NoSuchProcess):
            while not has_ended.wait(CPU_SAMPLE_SECONDS):
                period.cpu_samples.append((time.time(), sum(process.cpu_times()[:2])))

    threading.Thread(target=sample_cpu_time, daemon=True).start()
    action()
    sequence.wait_for_commits(commit_count)
    period.end_time = time.time()
    has_ended.set()
    print(f"{name}: until step {sequence.status.step}", file=sys.stderr, flush=True)
    return period


def measure_resources(job, status):
    """Return the proportional set size of all processes, and the TCP connections of the nodes."""
    launcher = psutil.Process(job.launcher.process.pid)
    memory_bytes = 0
    for process in [launcher, *launcher.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):
            status_text = Path(f"/proc/{process.pid}/status").read_text()
            page_table_kib = sum(map(int, re.findall(r"VmPTE:\s*(\d+)", status_text)))
            memory_bytes += process.memory_full_info().pss + 1024 * page_table_kib
    # An agent has a descriptor of each connection of its ranks.
    rows = Path("/proc/net/tcp").read_text().splitlines()[1:]
    tcp_names = {f"socket:[{row.split()[9]}]" for row in rows}
    socket_counts = {}
    for node in status.nodes:
        names = set()
        for path in Path(f"/proc/{node.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                names.add(os.readlink(path))
        socket_counts[node.id] = len(names & tcp_names)
    coordinator_id = next(node.id for node in status.nodes if node.is_coordinator)
    return {
        "memory_gib": memory_bytes / 2**30,
        "coordinator_socket_count": socket_counts.pop(coordinator_id),
        "median_socket_count": statistics.median(socket_counts.values()),
        "highest_socket_count": max(socket_counts.values()),
    }


def run_job(job, node_count, ranks_per_node, arguments):
    probe_path = job.directory / "probes.tsv"
    search_path = [Path(__file__).with_name("site"), Path(__file__).parents[2]]
    # Without cached bytecode, the compiler's freed memory adds 1 MB per node.
    job.environment.pop("PYTHONDONTWRITEBYTECODE", None)
    job.environment |= {
        PATH_VARIABLE: str(probe_path),
        "PYTHONPATH": os.pathsep.join(map(str, search_path)),
    }
    job.workload = Workload(
        steps=arguments.steps,
        slow_steps=0,
        step_seconds=1.0,
        state_bytes=20_000,
        output_interval=50,
        all_to_all_interval=arguments.all_to_all_interval,
    )
    spare_count, start_time = max(1, node_count // 100), time.time()
    job.start_workload(
        f"--spares={spare_count}",
        f"--checkpoint-interval={arguments.checkpoint_interval}s",
        nodes=node_count,
        ranks_per_node=ranks_per_node,
    )
    sequence = FaultSequence(job, spare_count, POLL_SECONDS)
    sequence.wait_for_commits(2)
    # Status requests would add to the coordinator's load.
    steady_seconds = STEADY_COMMIT_COUNT * arguments.checkpoint_interval
    periods = [
        run_period(sequence, "checkpoint", lambda: time.sleep(steady_seconds), commit_count=0)
    ]
    resources = measure_resources(job, sequence.status)
    periods += [
        *(run_period(sequence, "reclaim", sequence.reclaim_node) for _ in range(RECLAIM_COUNT)),
        run_period(sequence, "squeeze", sequence.reclaim_squeezed_nodes),
        run_period(sequence, "coordinator_loss", sequence.kill_coordinator),
        run_period(sequence, "sudden_loss", sequence.kill_node),
    ]
    summary = job.verify()
    entries = sorted(job.read_events(), key=lambda entry: entry.time)
    probes = read_probes(probe_path)
    job_path = job.output_path.parent
    assert not summary["relaunch_count"], "the ranks were relaunched"
    first_step_time = costs.select_entries(entries, history.RecoveryFinished)[0].time
    result = {
        "node_count": node_count,
        "ranks_per_node": ranks_per_node,
        "start_seconds": first_step_time - start_time,
        "record_bytes": max(path.stat().st_size for path in job_path.glob("log/*/*.json")),
        "rollback_count": summary["rollback_count"],
        **resources,
    }
    samples = defaultdict(list)
    for period in periods:
        for figures in measure_period(period, entries, probes):
            for name, value in figures.items():
                samples[f"{period.name}_{name}"].append(value)
    return result | samples


def measure_period(period, entries, probes):
    """Yield dictionaries of figures. A checkpoint's counts include its share of the flushes."""
    selected = period.select(entries)
    request_count = sum(probe.kind != "cut" for probe in period.select(probes))
    if period.name == "checkpoint":
        yield from costs.list_checkpoint_costs(selected, probes)
        count = len(costs.select_entries(selected, history.PhaseStarted, phase="snapshot"))
        yield {
            "entry_count": len(selected) // count,
            "store_request_count": request_count // count,
            "core_share": costs.compute_core_share(period.cpu_samples),
            "idle_core_share": costs.compute_idle_core_share(period.cpu_samples, selected),
        }
    elif period.name in ("reclaim", "squeeze"):
        partner_count = costs.count_new_partners(entries, period.start_time, period.end_time)
        yield costs.compute_takeover_costs(selected) | {"new_partner_count": partner_count}
    else:
        resumed = costs.select_entries(selected, history.Resumed)
        resumed_time = max((entry.time for entry in resumed), default=period.start_time)
        yield {"seconds": resumed_time - period.start_time, "store_request_count": request_count}


def round_numbers(result):
    return json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 3))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("layouts", nargs="+", metavar="NODESxRANKS")
    parser.add_argument("--steps", type=int, default=120, help="of 1 s; must outlast the faults")
    parser.add_argument("--checkpoint-interval", type=float, default=5.0, help="in seconds")
    parser.add_argument("--all-to-all-interval", type=int, default=0, help="in steps")
    parser.add_argument("--output", type=Path, help="a file to append one JSON line per job to")
    arguments = parser.parse_args()
    for layout in arguments.layouts:
        job = FaultDriver(Path(tempfile.mkdtemp(prefix="tideover-scaling-")))
        print(f"{layout}: {job.directory} is kept after a failure", file=sys.stderr, flush=True)
        with contextlib.closing(job):
            result = run_job(job, *map(int, layout.split("x")), arguments)
        shutil.rmtree(job.directory)
        print(line := json.dumps(round_numbers(result)), flush=True)
        if arguments.output:
            with arguments.output.open("a") as file:
                print(line, file=file)


if __name__ == "__main__":
    main()
