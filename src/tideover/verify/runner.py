"""Runs the jobs of one verification in a temporary directory."""

import functools
import itertools
import os
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path

from msgspec.structs import replace

from tideover.agent.startup.cpu_features import probe_cpu_features
from tideover.launcher.launcher import run_job
from tideover.launcher.settings import ClusterSettings
from tideover.output.comparison import compute_file_digest
from tideover.protocol import history
from tideover.protocol.status import JobStatus
from tideover.rank.verification import DIRECTORY_VARIABLE, STATE_ONLY_VARIABLE
from tideover.verify import schedules
from tideover.verify.monitor import Monitor
from tideover.verify.record import IgnoredNames, JobRecord


class JobRunner:
    """`settings` needs a directory store. A job that is stopped raises `KeyboardInterrupt`."""

    def __init__(
        self,
        settings: ClusterSettings,
        directory: Path,
        ignored_names: IgnoredNames,
        *,
        is_state_only: bool,
    ) -> None:
        cpu_features = probe_cpu_features(settings.node.cpu_level)
        self._settings = replace(settings, node=replace(settings.node, cpu_features=cpu_features))
        self._directories = (directory / f"launch-{index}" for index in itertools.count())
        self._ignored_names, self._is_state_only = ignored_names, is_state_only

    def run_reference(self, step_count: int | None) -> JobRecord:
        """Run at most `step_count` steps without faults, or a number that suits their duration."""
        return self._run_uninterrupted("reference", step_count, schedules.run_reference)

    def run_repetition(self, step_count: int, ranks_by_step: Mapping[int, int]) -> JobRecord:
        """Run without faults again, with a pause before each given step."""
        schedule = functools.partial(schedules.run_with_pauses, ranks_by_step=ranks_by_step)
        return self._run_uninterrupted("repetition", step_count, schedule)

    def run_with_faults(self, step_count: int) -> JobRecord:
        """Run through a takeover, a sudden loss and the loss of every node."""
        record, schedule = JobRecord(), schedules.FaultSchedule(step_count)
        self._launch("faults", record, step_count, schedule.inject_faults)
        if schedule.stored_step is not None:
            self._launch("faults", record, step_count, schedule.resume)
        self._check_interruption(record)
        if not (schedule.is_complete or record.schedule_problem):
            record.schedule_problem = f"the job ended after {len(record.faults)} of 3 faults"
        return record

    def _run_uninterrupted(
        self, job_name: str, step_count: int | None, schedule: Callable[[Monitor], Awaitable[None]]
    ) -> JobRecord:
        record = JobRecord()
        monitor = self._launch(job_name, record, step_count, schedule)
        self._check_interruption(record)
        for entry in monitor.entries:
            if isinstance(entry, history.RecoveryStarted) and not record.schedule_problem:
                record.schedule_problem = f"a run without faults had to recover: {entry.reason}"
        return record

    def _launch(
        self,
        job_name: str,
        record: JobRecord,
        step_count: int | None,
        schedule: Callable[[Monitor], Awaitable[None]],
    ) -> Monitor:
        directory, node = next(self._directories), replace(self._settings.node, job_name=job_name)
        monitor = Monitor(directory, record, self._ignored_names, step_count, schedule)

        def describe_status(status: JobStatus) -> str:
            total = f"/{monitor.end_step}" if monitor.end_step else ""
            return f"{status.state}: step {status.step}{total}"

        os.environ[DIRECTORY_VARIABLE] = str(directory)
        os.environ[STATE_ONLY_VARIABLE] = "1" if self._is_state_only else ""
        try:
            with open(os.devnull, "wb") as null_file:
                result = run_job(
                    replace(self._settings, node=node),
                    [monitor],
                    null_file.fileno(),
                    describe_status,
                )
        finally:
            del os.environ[DIRECTORY_VARIABLE], os.environ[STATE_ONLY_VARIABLE]
        record.outcome = result.outcome
        if record.outcome.state == "finished":
            monitor.record_remaining_temporary_files()
            output_directory = Path(node.store_location, job_name, "output")
            record.files = {
                str(path.relative_to(output_directory)): compute_file_digest(path)
                for path in sorted(output_directory.rglob("*"))
                if path.is_file()
            }
        return monitor

    def _check_interruption(self, record: JobRecord) -> None:
        if record.outcome.state == "stopped" and not record.schedule_problem:
            raise KeyboardInterrupt
