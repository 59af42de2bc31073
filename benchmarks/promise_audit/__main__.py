"""Audit the promises P1 to P6 under faults on this machine. Exits with 1 on a violation.

python -m benchmarks.promise_audit [--seed N] [--workload NAME] [OPTIONS OF TIDEOVER RUN]...
"""

import argparse
import json
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.promise_audit import checks, faults
from benchmarks.promise_audit.cases import WORKLOADS, Case, create_case
from benchmarks.promise_audit.clients import call_commands
from benchmarks.promise_audit.history import check_history
from benchmarks.promise_audit.operations import Operator
from benchmarks.promise_audit.recording import LocalRecording
from benchmarks.promise_audit.verdicts import (
    audit_job,
    compare_with_mpiexec,
    print_result,
    record_reference,
)

STEP_SECONDS = 0.07
JOB_OPTIONS = [
    *("--notice", "20s"),
    *("--checkpoint-interval", "700ms", "--store-interval", "4s"),
    *("--max-loss", f"{checks.MAX_LOSS_SECONDS}s"),
]


def get_fault_rounds(case: Case) -> list[list[str]]:
    return [faults.OPERATOR_FAULTS] if case.has_operator else [faults.SIGNAL_FAULTS] * 2


def record_signals(directory: Path, case: Case, options: list[str]) -> LocalRecording:
    """Run the case with isolated faults."""
    recording = LocalRecording(directory, [*options, *case.get_arguments()], STEP_SECONDS)
    try:
        faults.inject_signals(recording, case.seed, get_fault_rounds(case))
    except BaseException:
        recording.launcher.kill()
        raise
    finally:
        recording.finish()
    return recording


def record_trace(directory: Path, case: Case, options: list[str]) -> LocalRecording:
    """Run the case with overlapping faults and operating commands."""
    create_trace = faults.create_chain_trace if case.has_operator else faults.create_trace
    trace_path = directory.with_suffix(".json")
    trace_path.write_text(json.dumps(create_trace(case.seed)))
    options = ["--pack-delay=3s", f"--faults={trace_path}", *options]
    options += ["--store-bandwidth=200MB/s"] if case.has_operator else []
    recording = LocalRecording(directory, [*options, *case.get_arguments()], STEP_SECONDS)
    with ThreadPoolExecutor() as executor:
        if case.has_operator:
            future = executor.submit(Operator(recording, case).run)
        else:
            future = executor.submit(call_commands, recording)
        recording.finish()
    future.result()
    return recording


def main() -> bool:
    """Run the audit, and return whether it passed."""
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int, default=1200)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--workload", choices=WORKLOADS, default="workload")
    parser.add_argument("--history", type=Path, help="only check the logs in this job directory")
    arguments, run_options = parser.parse_known_args()
    if arguments.history:
        notes: list[str] = []
        return print_result("history", list(check_history(arguments.history, notes)), notes)
    directory = Path(tempfile.mkdtemp(prefix=f"promise-audit-{arguments.seed}-"))
    print(f"The records are in {directory}", flush=True)
    case = create_case(arguments.workload, arguments.seed, arguments.steps, directory / "case")
    rank_count = arguments.nodes * arguments.ranks_per_node
    options = [*JOB_OPTIONS, *run_options, f"--nodes={arguments.nodes}"]
    options.append(f"--ranks-per-node={arguments.ranks_per_node}")
    with ThreadPoolExecutor() as executor:
        futures = {
            "signals": executor.submit(record_signals, directory / "signals", case, options),
            "trace": executor.submit(record_trace, directory / "trace", case, options),
        }
        reference = record_reference(directory / "reference", case, rank_count)
    if reference.exit_code != 0:
        return print_result("reference", ["the uninterrupted run failed"], [])
    violations = list(checks.check_communication(reference, rank_count))
    violations += compare_with_mpiexec(reference, case, rank_count) if case.has_operator else []
    results = [print_result("reference", violations, [])]
    for name, future in futures.items():
        recording = future.result()
        violations, notes = audit_job(recording, reference, case, rank_count)
        fault_count = sum(fault["end"] < float("inf") for fault in recording.faults)
        if name == "signals" and fault_count < sum(map(len, get_fault_rounds(case))):
            violations.append(f"incomplete: the job ended after {fault_count} faults")
        if (result := recording.run_command("check")).returncode != 0:
            violations.append(f"tideover check: {result.stdout}{result.stderr}")
        results.append(print_result(name, violations, notes))
    return all(results)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
