"""The cost of each event in a finished job of separate agents.

    python -m benchmarks.host_costs --store URL --job NAME --timing-file FILE

FILE is the stencil's `--timing-file`, in the job's output. The machines' clocks
must agree to well within a step.
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.accounting import compute_account
from benchmarks.runs import Run
from tideover.protocol import history
from tideover.store.event_log import read_events
from tideover.store.location import open_store
from tideover.support.job_token import load_token


def read_run(store, timing_path):
    """Return the run, with the entries for its faults that a launcher would have recorded."""
    events = read_events(store)
    warned_ids = {entry.node_id for entry in events if isinstance(entry, history.NoticeReceived)}
    for entry in list(events):
        if isinstance(entry, history.NoticeReceived):
            events.append(history.FaultInjected("reclaim", (entry.node_id,), time=entry.time))
        elif isinstance(entry, history.NodeLost):
            events.append(history.NodeKilled(entry.member_id, time=entry.time))
            if entry.member_id not in warned_ids:
                events.append(history.FaultInjected("kill", (entry.member_id,), time=entry.time))
    times = np.array(json.loads(timing_path.read_text())["step_end_times"], float)
    return Run(times[-1] - times[0], "", times, events=sorted(events, key=lambda item: item.time))


def list_commit_latencies(run):
    """Return the seconds from each checkpoint's first capture to its first record."""
    captured_times, recorded_times = defaultdict(list), defaultdict(list)
    for entry in run.select(history.Captured):
        captured_times[entry.checkpoint_id].append(entry.time)
    for entry in run.select(history.RecordAppended):
        recorded_times[entry.checkpoint_id].append(entry.time)
    return [
        min(recorded_times[key]) - min(times)
        for key, times in captured_times.items()
        if key in recorded_times
    ]


def print_costs(run, settle_seconds=0.0):
    account, start_time = compute_account(run, settle_seconds), run.step_end_times[0]
    print(
        f"{len(run.step_end_times)} steps in {run.stepping_seconds:.0f} s; "
        f"an undisturbed step takes {1000 * account.quiet_durations.mean():.0f} ms"
    )
    for loss in account.losses:
        window = loss.window
        causes = [f"{key} {value:.2f} s" for key, value in loss.seconds_by_cause.items() if value]
        print(
            f"{window.start_time - start_time:5.0f} to {window.end_time - start_time:4.0f} s: "
            f"{' '.join([window.kind, *window.fault_kinds])}: {', '.join(causes)}"
        )
    print("capture to commit:", *(f"{value:.1f}" for value in list_commit_latencies(run)), "s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store", required=True)
    parser.add_argument("--job", required=True)
    parser.add_argument("--timing-file", type=Path, required=True)
    parser.add_argument(
        "--settle-seconds", type=float, default=0.0, help="extends each fault's window"
    )
    options = parser.parse_args()
    store = open_store(options.store, options.job, load_token(None))
    print_costs(read_run(store, options.timing_file), options.settle_seconds)


if __name__ == "__main__":
    main()
