"""Records what ranks send, receive, write and read under faults, and checks each promise.

Each seed is one job of two to four minutes, and selects the defaults. Exits with 1 on a violation.
"""

import argparse
import contextlib
import dataclasses
import json
import re
import shutil
import sys
import tempfile
from pathlib import Path

from benchmarks.promise_audit import checks, history
from benchmarks.promise_audit.falsifications import check_falsifications
from benchmarks.promise_audit.recording import RecordedJob
from benchmarks.promise_audit.scenarios import AgentScenario, IsolatedScenario, LauncherScenario
from tests.harness.driver import JOB_NAME

MODES = ("halo", "collective", "steps", "halo")
SCENARIOS = {"run": LauncherScenario, "isolated": IsolatedScenario, "agents": AgentScenario}
MAX_PRINTED_COUNT = 10


def audit_job(arguments):
    """Run one job and print its result. Return whether it has kept the promises."""
    root = Path(tempfile.mkdtemp(prefix=f"tideover-audit-{arguments.seed}-"))
    job = RecordedJob(root, arguments.nodes * arguments.ranks_per_node)
    record, job_directory, notes = job.record, job.store_path / JOB_NAME, []
    with contextlib.closing(job):
        try:
            SCENARIOS[arguments.scenario](job, arguments, arguments.seed).run()
            record.logged_lines = re.findall(r"rank \d+ step \d+", job.run_command("logs"))
            job.check_history()
        except AssertionError as error:
            record.errors.append(f"job: {error}; status: {job.query_status()}")
    record.files = job.read_output()
    record.log, record.events = history.read_log(job_directory), history.read_events(job_directory)
    violations = [*checks.check_record(record), *history.check_history(job_directory, notes)]
    violations = violations or list(check_falsifications(record))
    with contextlib.suppress(KeyError):  # The job has not finished.
        notes.append(json.dumps(checks.count_coverage(record)))
    print(f"{vars(arguments)}: {len(violations)} violations; {'; '.join(notes)}")
    if violations:
        (root / "record.json").write_text(json.dumps(dataclasses.asdict(record) | {"files": None}))
        print(*violations[:MAX_PRINTED_COUNT], f"the job is kept in {root}", sep="\n")
    else:
        shutil.rmtree(root)
    return not violations


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--mode", choices=sorted(set(MODES)), help="the program's kind of loop")
    parser.add_argument("--scenario", choices=SCENARIOS)
    parser.add_argument(
        "--tight",
        action=argparse.BooleanOptionalAction,
        help="give the piece cache no memory, and some separate agents a small disk",
    )
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--seconds", type=float, default=60, help="the duration of the faults")
    seed = parser.parse_args().seed
    scenario = list(SCENARIOS)[seed % 3]
    parser.set_defaults(mode=MODES[seed % 4], scenario=scenario, tight=seed % 5 == 4)
    return parser.parse_args()


if __name__ == "__main__":
    sys.exit(0 if audit_job(parse_arguments()) else 1)
