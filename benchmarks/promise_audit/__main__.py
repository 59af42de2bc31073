"""Audit the promises P1 to P6 under faults. Exits with 1 on a violation.

python -m benchmarks.promise_audit [--seed N] [--workload mpi_workload] [OPTIONS OF TIDEOVER RUN]...
"""

import argparse
import json
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.promise_audit import checks
from benchmarks.promise_audit.clients import call_commands, check_calls
from benchmarks.promise_audit.faults import SIGNAL_FAULT_COUNT, create_trace, inject_signals
from benchmarks.promise_audit.history import check_history
from benchmarks.promise_audit.recording import Recording
from benchmarks.promise_audit.replays import check_replays, split_replays

STEP_SECONDS = 0.07
# Violations whose texts start alike form a category.
CATEGORY_LENGTH = 10
MAX_PRINTED_PER_CATEGORY = 3
JOB_OPTIONS = [
    *("--notice", "20s"),
    *("--checkpoint-interval", "700ms", "--store-interval", "4s"),
    *("--max-loss", f"{checks.MAX_LOSS_SECONDS}s"),
]


def record_job(
    name: str, directory: Path, options: list[str], program: list[str], seed: int
) -> tuple[Recording, list[dict]]:
    """Run the job `name` to its end. Return its record, and the calls of `tideover checkpoint`."""
    step_seconds = 0 if name == "reference" else STEP_SECONDS
    recording = Recording(directory / name, options, program, step_seconds)
    with ThreadPoolExecutor() as executor:
        calls = executor.submit(call_commands, recording) if name == "trace" else None
        try:
            if name == "signals":
                inject_signals(recording, seed)
        except BaseException:
            recording.launcher.kill()
            raise
        finally:
            recording.finish()
    return recording, calls.result() if calls else []


def print_result(name: str, violations: list[str], notes: list[str]) -> bool:
    """Print one job's result, and return whether it passed."""
    print(f"{name}: {len(violations)} violations; {'; '.join(notes)}")
    counts: Counter[str] = Counter()
    for violation in violations:
        category = violation[:CATEGORY_LENGTH]
        counts[category] += 1
        if counts[category] <= MAX_PRINTED_PER_CATEGORY:
            print(f"  {violation}")
    return not violations


def audit_job(
    name: str, recording: Recording, calls: list[dict], reference: Recording, rank_count: int
) -> bool:
    """Check one job with faults, and return whether it passed."""
    restarts = checks.find_restarts(recording, rank_count)
    live_ends, replays = split_replays(recording.records, rank_count)
    notes = [
        f"{len(recording.records)} reports",
        f"{len(replays)} replayed steps",
        f"{len({record['pid'] for record in recording.records})} rank processes",
        f"{len(calls)} requested checkpoints",
        f"restarts at steps {[step for _, step in restarts]}",
    ]
    violations = [
        *checks.check_results(recording, reference),
        *checks.check_restarts(recording, restarts),
        *checks.check_signals(recording, restarts, live_ends),
        *check_replays(replays),
        *check_calls(calls, recording, reference),
        *check_history(recording.job_directory, notes),
    ]
    if name == "signals":
        faults = [fault for fault in recording.faults if fault["end"] < float("inf")]
        stalls = [round(fault["stall_seconds"], 2) for fault in faults if "stall_seconds" in fault]
        notes.append(f"stalls on a notice {stalls} s")
        if len(faults) < SIGNAL_FAULT_COUNT:
            violations.append(f"incomplete: the job ended after {len(faults)} faults")
    return print_result(name, violations, notes)


def main() -> bool:
    """Run the audit, and return whether it passed."""
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int, default=1200)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--workload", choices=["workload", "mpi_workload"], default="workload")
    parser.add_argument("--history", type=Path, help="only check the logs in this job directory")
    arguments, run_options = parser.parse_known_args()
    if arguments.history:
        notes: list[str] = []
        return print_result("history", list(check_history(arguments.history, notes)), notes)
    directory = Path(tempfile.mkdtemp(prefix=f"promise-audit-{arguments.seed}-"))
    print(f"The records are in {directory}", flush=True)
    trace_path = directory / "trace.json"
    trace_path.write_text(json.dumps(create_trace(arguments.seed)))
    rank_count = arguments.nodes * arguments.ranks_per_node
    run_options += [f"--nodes={arguments.nodes}", f"--ranks-per-node={arguments.ranks_per_node}"]
    script = Path(__file__).with_name(f"{arguments.workload}.py")
    program = [str(script), str(arguments.seed), str(arguments.steps)]
    jobs = {
        "reference": ["--nodes=1", f"--ranks-per-node={rank_count}", "--spares=0"],
        "signals": [*JOB_OPTIONS, *run_options],
        "trace": [*JOB_OPTIONS, "--pack-delay", "3s", "--faults", str(trace_path), *run_options],
    }
    with ThreadPoolExecutor() as executor:
        futures = {
            name: executor.submit(record_job, name, directory, options, program, arguments.seed)
            for name, options in jobs.items()
        }
    reference, _ = futures.pop("reference").result()
    if reference.launcher.returncode != 0:
        return print_result("reference", ["the uninterrupted run failed"], [])
    results = [
        print_result("reference", list(checks.check_communication(reference, rank_count)), []),
        *(
            audit_job(name, *future.result(), reference, rank_count)
            for name, future in futures.items()
        ),
    ]
    return all(results)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
