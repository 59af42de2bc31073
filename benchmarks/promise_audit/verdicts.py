"""Applies all checks to a finished recording, and prints the result."""

import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from benchmarks.promise_audit import checks
from benchmarks.promise_audit.cases import Case
from benchmarks.promise_audit.clients import check_calls
from benchmarks.promise_audit.history import (
    CLOCK_SKEW_SECONDS,
    check_history,
    read_events,
    read_log,
)
from benchmarks.promise_audit.operations import check_finished_job, check_operations
from benchmarks.promise_audit.recording import (
    LocalRecording,
    Recording,
    create_environment,
    start_server,
)
from benchmarks.promise_audit.replays import check_replays, split_replays
from tideover.rank.compiled.environment import COLLECTIVE_VARIABLES, LOOPBACK_VARIABLES

# Violations whose texts start alike form a category.
CATEGORY_LENGTH = 10
MAX_PRINTED_PER_CATEGORY = 3
MAX_PRINTED_LENGTH = 500


def print_result(name: str, violations: list[str], notes: list[str]) -> bool:
    """Print one job's result, and return whether it passed."""
    print(f"{name}: {len(violations)} violations; {'; '.join(notes)}", flush=True)
    counts: Counter[str] = Counter()
    for violation in violations:
        category = violation[:CATEGORY_LENGTH]
        counts[category] += 1
        if counts[category] <= MAX_PRINTED_PER_CATEGORY:
            print(f"  {violation[:MAX_PRINTED_LENGTH]}", flush=True)
    return not violations


def record_reference(directory: Path, case: Case, rank_count: int) -> LocalRecording:
    """Run the case without faults, with all ranks on one node."""
    options = ["--nodes=1", f"--ranks-per-node={rank_count}", "--spares=0"]
    reference = LocalRecording(directory, [*options, *case.get_arguments()], 0)
    reference.finish()
    return reference


def compare_with_mpiexec(reference: Recording, case: Case, rank_count: int) -> Iterator[str]:
    """The reference's files equal those of a run under `mpiexec`, which shares no runtime."""
    directory = reference.directory / "mpiexec"
    directory.mkdir()
    input_paths = [Path(case.directory, name) for name in ("waves.nml", "depth.bin")]
    for path in input_paths if case.is_compiled else []:
        (directory / path.name).symlink_to(path)
    command = [str(Path(sys.executable).with_name("mpiexec")), "-n", str(rank_count)]
    command += [*([] if case.is_compiled else [sys.executable]), *case.get_command()]
    with start_server(("127.0.0.1", 0), lambda _: None) as server:
        environment = create_environment("127.0.0.1", server.server_address[1], 0, "local")
        environment |= COLLECTIVE_VARIABLES | LOOPBACK_VARIABLES
        subprocess.run(command, cwd=directory, env=environment, stdout=subprocess.DEVNULL)
        server.shutdown()
    for path in input_paths:
        (directory / path.name).unlink(missing_ok=True)
    yield from checks.compare_output(directory / ("" if case.is_compiled else "output"), reference)


def format_counts(items: Iterable[str]) -> str:
    return ", ".join(f"{count} {item}" for item, count in sorted(Counter(items).items())) or "none"


def describe_job(recording: Recording) -> Iterator[str]:
    """Yield what the job's own logs say about the faults, which shows what a run has covered."""
    events = read_events(recording.job_directory)
    for name, field in (
        ("fault_injected", "kind"),
        ("fault_skipped", "kind"),
        ("takeover_finished", "method"),
        ("recovery_finished", "kind"),
    ):
        yield f"{name}: {format_counts(item[field] for item in events if item['event'] == name)}"
    yield f"records: {format_counts(item['kind'] for item in read_log(recording.job_directory))}"
    calls = [
        call.get("command", "save_checkpoint") for call in recording.calls if "failure" not in call
    ]
    yield f"calls: {format_counts(calls)}; {len(recording.calls) - len(calls)} failed calls"


def audit_job(
    recording: Recording,
    reference: Recording,
    case: Case,
    rank_count: int,
    correct_time: Callable[[str, float], float] | None = None,
) -> tuple[list[str], list[str]]:
    """Return the violations and the notes for one job with faults."""
    restarts = checks.find_restarts(recording, rank_count)
    live_ends, replays = split_replays(recording.records, rank_count, restarts)
    notes = [
        f"{len(recording.records)} reports",
        f"{len(replays)} replayed steps",
        f"{len({record['pid'] for record in recording.records})} rank processes",
        f"restarts at steps {[step for _, step in restarts]}",
        *describe_job(recording),
    ]
    violations = [
        *checks.check_results(recording, reference),
        *checks.check_restarts(recording, restarts),
        *checks.check_signals(recording, restarts, live_ends, case.is_compiled),
        *check_replays(replays, CLOCK_SKEW_SECONDS if correct_time else 0),
        *check_calls(recording, reference),
        *check_history(recording.job_directory, notes, correct_time),
    ]
    stalls = [round(f["stall_seconds"], 2) for f in recording.faults if "stall_seconds" in f]
    notes.append(f"stalls {stalls} s")
    if not case.is_compiled:
        steps = [step for step in checks.find_relaunches(recording, restarts) if step > 1]
        violations += [f"P5: all ranks were relaunched at step {step}" for step in steps]
    violations += [
        f"operations: the launcher exited with {fault['exit_code']} after {fault['kind']}"
        for fault in recording.faults
        if fault["kind"] in ("stop", "interrupt") and fault.get("exit_code") != 130
    ]
    if case.has_operator and recording.exit_code == 0:
        violations += check_operations(recording, reference)
        violations += check_finished_job(recording, reference, notes)
    return violations, notes
