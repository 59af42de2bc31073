"""Runs programs/workload.py under a fault trace and compares it with an uninterrupted run."""

import functools
import json
import math
import tempfile
from collections import Counter
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from tests.harness.commands import TIMEOUT_SECONDS, read_files
from tests.harness.driver import PROGRAMS, JobDriver
from tests.harness.gated_jobs import read_step_count
from tideover.protocol import history

WORKLOAD_PATH = PROGRAMS / "workload.py"
FREQUENT_CHECKPOINTS = ("--checkpoint-interval=300ms", "--store-interval=1s")
# For tests in which a node must be declared lost. They assert nothing that a false alarm changes.
SHORT_TIMEOUT = "--failure-timeout=1s"
# For tests that assert that no node is declared lost.
LONG_TIMEOUT = f"--failure-timeout={2 * TIMEOUT_SECONDS}s"
FOREVER_SECONDS = 10 * TIMEOUT_SECONDS


@dataclass(frozen=True)
class Workload:
    """The arguments of `workload.py`. By default it outlasts every timeout until it is released."""

    steps: int = 400 + TIMEOUT_SECONDS
    slow_steps: int = TIMEOUT_SECONDS
    step_seconds: float = 0.1
    state_bytes: int = 200_000
    large_rank_factor: int = 3
    output_interval: int = 5
    all_to_all_interval: int = 0
    field_increment: int = 0

    def list_arguments(self):
        options = (f"--{name.replace('_', '-')}={value}" for name, value in asdict(self).items())
        return [WORKLOAD_PATH, *options]


class FaultDriver(JobDriver):
    """One job of the workload."""

    def __init__(self, directory, root=None):
        super().__init__(directory, root)
        self.workload = Workload()
        self.rank_count = 0

    def start_workload(self, *options, events=(), nodes=4, ranks_per_node=1, **trace_fields):
        """Start `tideover run`. A fault in `events` is due at once unless it has a `time_s`."""
        self.rank_count = nodes * ranks_per_node
        trace_path = self.root / "trace.json"
        events = [{"time_s": 0, **event} for event in events]
        trace_path.write_text(json.dumps({"events": events, **trace_fields}))
        return self.start(
            *("--nodes", nodes, "--ranks-per-node", ranks_per_node, "--faults", trace_path),
            *options,
            *self.workload.list_arguments(),
        )

    def start_agent(self, *options):
        """Start one node of the workload that no launcher supervises."""
        return self.start_command(
            *("agent", "--listen=127.0.0.1:0", *options),
            *self.workload.list_arguments(),
        )

    def wait_for_faults(self, count):
        return self.wait_for_events(history.FaultInjected | history.FaultSkipped, count)

    def wait_for_commit(self, level="memory"):
        """Return the live status once a higher step than now is committed at `level`."""
        field = "store_step" if level == "store" else "committed_step"
        step = getattr(self.wait_for_status(lambda status: True), field)
        return self.wait_for_status(
            lambda status: status.state == "running" and getattr(status, field) > step,
            f"a {level} commit above step {step}",
        )

    def release(self):
        """Let the remaining steps run without sleeping."""
        self.gates.release()

    def read_results(self):
        """Return the output files, and how often each line was printed by any rank."""
        hosts = (item for item in self.commands if {"run", "agent"} & set(item.process.args))
        lines = Counter(line for command in hosts for line in command.stdout.splitlines())
        return read_files(self.output_path), lines

    def verify(self, may_repeat_lines=False):
        """Finish the job, check its history and compare its results. Return the summary.

        A launcher does not know what an earlier one printed, hence `may_repeat_lines`.
        """
        self.release()
        # On a busy machine, frequent images slow the remaining hundreds of steps severalfold.
        self.launcher.wait(3 * TIMEOUT_SECONDS)
        summary = self.finish()
        files, lines = self.read_results()
        workload = replace(self.workload, steps=self.workload.steps or read_step_count(self))
        expected_files, expected_lines = run_uninterrupted(workload, self.rank_count)
        names = files.keys() | expected_files.keys()
        wrong_names = [name for name in names if files.get(name) != expected_files.get(name)]
        assert not wrong_names, f"files differ from the uninterrupted run's: {wrong_names}"
        if may_repeat_lines:
            lines = Counter(lines.keys())
        assert lines == expected_lines, (
            f"extra lines: {lines - expected_lines}; missing lines: {expected_lines - lines}"
        )
        return summary


@functools.cache
def run_uninterrupted(workload, rank_count):
    """Return the results of a run with no fault, on as few nodes as is practical."""
    with tempfile.TemporaryDirectory() as directory:
        job = FaultDriver(Path(directory))
        job.workload = workload
        job.release()
        try:
            size = math.gcd(rank_count, 16)
            job.start_workload(LONG_TIMEOUT, nodes=rank_count // size, ranks_per_node=size)
            assert job.launcher.wait() == 0, job.launcher.stderr
        finally:
            job.close()
        files, lines = job.read_results()
    assert "result.txt" in files
    return files, lines
