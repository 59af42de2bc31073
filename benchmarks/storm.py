"""Measures what flushes cost, and whether flushes and restores from the store survive reclaims.

Each node's bundle takes the store 4 s / X and its link 12.8 s / X, as in the lab and the fleet.

steps     No faults. Compares the steps during each flush with those just before and after it, and
          the appends during flushes with the others. Steps that overlap a checkpoint are left out.
reclaims  Nodes are reclaimed during the first flush, the coordinator's node first.
restore   All nodes are killed as a later flush starts. Nodes are reclaimed during the restore, the
          coordinator's node first; one more is killed, and a file server has an outage.

All cases must give the same digest. Options after `--` go to `tideover run`.
"""

import argparse
import contextlib
import math
import os
import statistics
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil

from benchmarks import accounting
from benchmarks.runs import check_digest, run_under_tideover
from benchmarks.scaled_lab import MEDIAN_BOOT_SECONDS, SNAPSHOT_SECONDS, ScaledLab
from tideover.protocol import history

CASES = ("steps", "reclaims", "restore")
STORE_SECONDS_PER_BUNDLE = SNAPSHOT_SECONDS / 64


@dataclass
class Flush:
    """Unix times. `end_time` is that of the store-level record, and infinite without one."""

    start_time: float
    end_time: float
    upload_count: int


def list_flushes(run):
    """Return the flushes that started before the last step."""
    launch_ids = {entry.launch_id for entry in run.select(history.InstanceStarted)}
    records = run.select(history.RecordAppended)
    end_times = {item.checkpoint_id: item.time for item in records if item.level == "store"}
    flushes = {}
    for entry in run.select(history.UploadStarted):
        if entry.checkpoint_id not in launch_ids:
            end_time = end_times.get(entry.checkpoint_id, math.inf)
            flush = flushes.setdefault(entry.checkpoint_id, Flush(entry.time, end_time, 0))
            flush.upload_count += 1
    return [flush for flush in flushes.values() if flush.start_time < run.step_end_times[-1]]


def compute_slowdowns(run, flushes):
    """Return, per flush, the mean step during it over the mean step around it, minus 1."""
    times, durations = run.step_end_times, np.diff(run.step_end_times)
    is_counted, is_flushing = np.ones(len(durations), bool), np.zeros(len(durations), bool)
    for window in accounting.list_background_windows(run):
        if window.kind != "flush":
            is_counted[slice(*accounting.find_step_range(window, times))] = False
    step_ranges = [accounting.find_step_range(flush, times) for flush in flushes]
    for step_range in step_ranges:
        is_flushing[slice(*step_range)] = True
    slowdowns = []
    for start, end in step_ranges:
        during = durations[start:end][is_counted[start:end]]
        nearby = slice(max(0, start - (end - start) // 2), end + (end - start) // 2)
        around = durations[nearby][is_counted[nearby] & ~is_flushing[nearby]]
        if end < len(durations) and len(during) and len(around):
            slowdowns.append(during.mean() / around.mean() - 1)
    return slowdowns


def list_appends(run):
    """Return (start time, seconds) of each append."""
    start_times = {(e.node_id, e.index): e.time for e in run.select(history.AppendStarted)}
    return [
        (start_time, entry.time - start_time)
        for entry in run.select(history.RecordAppended)
        if (start_time := start_times.get((entry.node_id, entry.index)))
    ]


def format_latencies(seconds):
    if not seconds:
        return "none"
    median, maximum = 1000 * statistics.median(seconds), 1000 * max(seconds)
    return f"median {median:.1f} ms, maximum {maximum:.1f} ms of {len(seconds)}"


def print_appends(run, spans, subject):
    latencies = {True: [], False: []}
    for append_time, seconds in list_appends(run):
        latencies[any(start <= append_time < end for start, end in spans)].append(seconds)
    print(f"  appends during {subject}: {format_latencies(latencies[True])}")
    print(f"  other appends: {format_latencies(latencies[False])}")


def describe_faults(run, start_time, end_time):
    losses = [
        entry
        for entry in run.select(history.FaultInjected)
        if entry.member_ids and start_time <= entry.time <= end_time
    ]
    starts = run.select(history.CoordinatorStarted)
    change_count = sum(start_time <= entry.time <= end_time for entry in starts)
    return f"{len(losses)} reclaims and {change_count} changes of the coordinator"


def print_steps(run, node_count, store_seconds):
    flushes = list_flushes(run)
    slowdowns = [100 * slowdown for slowdown in compute_slowdowns(run, flushes)]
    if not slowdowns:
        raise SystemExit("no flush ended before the last step; raise --steps")
    error = statistics.stdev(slowdowns) / len(slowdowns) ** 0.5 if slowdowns[1:] else math.nan
    print(
        f"  a step takes {1000 * run.step_seconds:.1f} ms; {len(slowdowns)} flushes slow it by "
        f"{statistics.mean(slowdowns):.2f}% (standard error {error:.2f}, "
        f"range {min(slowdowns):.2f} to {max(slowdowns):.2f})"
    )
    flushes = flushes[: len(slowdowns)]
    seconds = statistics.median(flush.end_time - flush.start_time for flush in flushes)
    upload_count = max(flush.upload_count for flush in flushes)
    print(
        f"  a flush takes {seconds:.1f} s, with {store_seconds:.1f} s at the store's limit, and at "
        f"most {upload_count} uploads for {node_count} bundles"
    )
    print_appends(run, [(flush.start_time, flush.end_time) for flush in flushes], "flushes")


def print_reclaims(run, node_count, store_seconds):
    flush = list_flushes(run)[0]
    if flush.end_time == math.inf:
        print(f"  the flush was abandoned after {flush.upload_count} uploads")
        return
    print(
        f"  the flush took {flush.end_time - flush.start_time:.1f} s, with {store_seconds:.1f} s "
        f"at the store's limit, and {flush.upload_count} uploads for {node_count} bundles, through "
        f"{describe_faults(run, flush.start_time, flush.end_time)}"
    )
    print_appends(run, [(flush.start_time, flush.end_time)], "the flush")


def print_restore(run, node_count, store_seconds):
    faults = run.select(history.FaultInjected)
    if not faults:
        raise SystemExit("no second flush started before the last step; raise --steps")
    kill_time = faults[0].time
    downloads = [entry for entry in run.select(history.BundleHeld) if entry.source == "store"]
    if not downloads:
        raise SystemExit("no flush had ended when all nodes were killed")
    launches = [entry.time for entry in run.select(history.InstanceStarted)]
    revocations = [e.time for e in run.select(history.RecordAppended) if e.kind == "revoke"]
    start_time = max([accounting.find_next(launches, kill_time), *revocations[:1]])
    end_time = accounting.find_next(run.step_end_times, start_time)
    resume_time = accounting.find_next([e.time for e in run.select(history.Resumed)], start_time)
    download_count = sum(entry.time <= resume_time for entry in downloads)
    print(
        f"  the restore took {resume_time - start_time:.1f} s, with {store_seconds:.1f} s at the "
        f"store's limit, and {download_count} downloads for {node_count} bundles, through "
        f"{describe_faults(run, start_time, resume_time)}; the next step ended "
        f"{end_time - kill_time:.1f} s after the kill"
    )
    print_appends(run, [(start_time, resume_time)], "the restore")


def create_trace(case, options, store_seconds, interval_seconds):
    """Return the faults. Their times are multiplied by X, since the launcher divides them."""
    scale, phase = options.time_scale, "store_flush" if case == "reclaims" else "restore"

    def create_event(kind, delay_seconds, **fields):
        trigger = {"trigger": phase, "trigger_delay_s": delay_seconds * scale}
        return {"kind": kind, "time_s": 0, **trigger, **fields}

    events = [
        create_event(
            "reclaim",
            store_seconds * (0.15 + 0.85 * index / options.reclaims),
            selector="random" if index else "coordinator",
            notice_s=options.notice_seconds * scale,
        )
        for index in range(options.reclaims)
    ]
    if case == "restore":
        # The first flush has started by then, and the next one starts only after its end.
        loss_seconds = interval_seconds + store_seconds / options.checkpoints_per_flush
        loss = {"selector": "all", "is_silent": False, "trigger": "store_flush"}
        events += [
            create_event("kill", 0, time_s=loss_seconds * scale, **loss),
            create_event("kill", 0.4 * store_seconds),
        ]
        if not options.no_file_server:  # A store fault makes the launcher start the file server.
            events.append(create_event("store_outage", 0.7 * store_seconds, duration_s=scale * 3))
    return {"failure_domain_count": 4, "boot_delays_s": [MEDIAN_BOOT_SECONDS], "events": events}


def move_file_server(cores):
    """Give each file server that this process's runs start `cores`, like a machine of its own."""
    while True:
        with contextlib.suppress(psutil.Error, OSError):
            own_id = os.getpid()
            for launcher_id in Path(f"/proc/{own_id}/task/{own_id}/children").read_text().split():
                path = Path(f"/proc/{launcher_id}/task/{launcher_id}/children")
                for process in map(psutil.Process, map(int, path.read_text().split())):
                    if "tideover.launcher.store_process" in process.cmdline():
                        for thread in process.threads():
                            os.sched_setaffinity(thread.id, cores)
        time.sleep(0.5)


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--cases", nargs="+", choices=CASES, default=CASES)
    add("--nodes", type=int, default=64)
    add("--ranks-per-node", type=int, default=1)
    add("--time-scale", type=float, default=60, help="X")
    add("--piece-bytes", type=int, help="default: the lab's, divided by X")
    add("--steps", type=int, default=3000)
    add("--step-seconds", type=float, default=0.0, help="extra sleep in each step")
    add("--reclaims", type=int, default=4, help="during one flush or restore")
    add("--notice-seconds", type=float, default=2.0)
    add("--checkpoints-per-flush", type=float, default=1.5)
    add(
        "--no-file-server",
        action="store_true",
        help="pace the flush, but write to the directory, so that no server competes for the cores",
    )
    add("--server-cores", type=int, default=4, help="reserved for the file server")
    add("run_options", nargs="*")
    return parser.parse_args()


def main():
    options = parse_options()
    node_count, scale = options.nodes, options.time_scale
    lab = ScaledLab(
        node_count, options.ranks_per_node, scale, options.piece_bytes, options.step_seconds
    )
    store_seconds = node_count * STORE_SECONDS_PER_BUNDLE / scale
    interval_seconds = 2.5 * store_seconds
    store_rate = lab.node_bytes * node_count / store_seconds
    store_options = ["--store-bandwidth", f"{store_rate:.0f}B/s"]
    if options.no_file_server:
        store_options = ["--flush-bandwidth", f"{0.9 * store_rate:.0f}B/s"]
    elif options.server_cores:
        cores = sorted(os.sched_getaffinity(0))
        server_cores = cores[: options.server_cores]
        threading.Thread(target=move_file_server, args=[server_cores], daemon=True).start()
        os.sched_setaffinity(0, cores[options.server_cores :])
    run_options = [
        *("--time-scale", scale, "--spares", options.reclaims + 1),
        *("--link-bandwidth", f"{lab.link_bytes_per_second:.0f}B/s"),
        *store_options,
        *("--checkpoint-interval", f"{store_seconds / options.checkpoints_per_flush:.3f}s"),
        *("--store-interval", f"{interval_seconds:.3f}s", "--max-loss", "10m"),
        # A large job's nodes take longer to start on one machine than the scaled delay.
        *("--pack-delay", "never"),
        *options.run_options,
    ]
    printers = {"steps": print_steps, "reclaims": print_reclaims, "restore": print_restore}
    reference = None
    for case in options.cases:
        trace = None
        if case != "steps":
            trace = create_trace(case, options, store_seconds, interval_seconds)
        run = run_under_tideover(
            node_count,
            options.ranks_per_node,
            run_options,
            lab.list_arguments(options.steps),
            trace,
        )
        reference = reference or run
        check_digest(run, reference)
        counts = ", ".join(
            f"{name}_count {run.summary[name + '_count']}"
            for name in ("takeover", "rollback", "skipped_fault")
        )
        print(f"{case}: {run.wall_seconds:.0f} s, digest {run.digest}, {counts}")
        printers[case](run, node_count, store_seconds)
        sys.stdout.flush()


if __name__ == "__main__":
    main()
