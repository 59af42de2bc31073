"""Runs the jobs of one verification."""

import asyncio
import os
import time

from msgspec.structs import replace

from tideover.agent.settings import NodeSettings
from tideover.agent.startup.cpu_features import probe_cpu_features
from tideover.launcher.launcher import run_job
from tideover.launcher.settings import ClusterSettings
from tideover.protocol import history
from tideover.store.commit_log import CommitLog
from tideover.verify.driver import Driver, Schedule
from tideover.verify.faults import FAULT_COUNT, MIN_STEP_COUNT, FaultSchedule
from tideover.verify.result import Result

# Without --steps, `job.run` ends after the steps that fit into this time.
RUN_SECONDS = 10.0
MAX_STEP_COUNT_VARIABLE = "TIDEOVER_MAX_STEP_COUNT"


class JobRunner:
    """`settings` needs a directory store. A job that the user stops raises `KeyboardInterrupt`.

    `job.run` returns after `max_step_count` steps. Any other program is stopped there.
    """

    def __init__(self, settings: ClusterSettings, max_step_count: int | None) -> None:
        node = settings.node
        self._settings = settings
        self._node = replace(node, cpu_features=probe_cpu_features(node.cpu_level))
        self._max_step_count = max_step_count

    def run_reference(self) -> Result:
        """Run without faults. If `job.run` takes too long, choose its end and run again."""
        if self._max_step_count is None:
            pilot = self._run_uninterrupted(self._create_node("pilot"), self._end_long_run, None)
            if self._max_step_count is None:
                return pilot
        node = self._create_node("reference")
        return self._run_uninterrupted(node, self._run_to_end, self._max_step_count)

    def run_repetition(self, reference: Result) -> Result:
        """Run without faults again, with a pause in place of each."""
        faults = FaultSchedule(reference)

        async def schedule(driver: Driver) -> None:
            await faults.inject_pauses(driver)
            await self._run_to_end(driver)

        node = self._create_node("repetition")
        return self._run_uninterrupted(node, schedule, faults.first_gate_step)

    def run_with_faults(self, reference: Result) -> Result:
        """Run through a takeover, a sudden loss, and the loss of every node."""
        faults, node = FaultSchedule(reference), self._create_node("faults")
        result, driver = self._launch(node, faults.inject_faults, faults.first_gate_step)
        if driver.has_ended_job and result.outcome.state == "stopped":
            result, _ = self._launch(node, self._run_to_end, self._max_step_count)
        elif result.outcome.state == "finished":
            count = min(len(faults.descriptions), FAULT_COUNT - 1)
            result.problem = f"the program ended after {count} of {FAULT_COUNT} faults"
        result.faults = faults.descriptions
        return self._read_job(node, result)

    def run_restart(self, step: int) -> Result:
        """End `job.run` at `step`, and run the rest as a new job from its declared state."""
        source = self._create_node("source", step)
        if (result := self._run_uninterrupted(source, _wait, None)).outcome.state == "failed":
            return result
        node = replace(self._create_node("restart"), restart_from="source", is_state_only=True)
        return self._read_job(node, self._launch(node, _wait, None)[0])

    def _create_node(self, job_name: str, max_step_count: int | None = None) -> NodeSettings:
        program = self._node.program
        if step_count := max_step_count or self._max_step_count:
            variables = {**program.variables, MAX_STEP_COUNT_VARIABLE: str(step_count)}
            program = replace(program, variables=variables)
        return replace(self._node, job_name=job_name, program=program)

    async def _end_long_run(self, driver: Driver) -> None:
        await driver.wait_for_status(lambda status: status.has_declared_steps and status.step)
        await asyncio.sleep(RUN_SECONDS)
        await driver.wait_for_status(lambda status: status.step >= MIN_STEP_COUNT)
        self._max_step_count = driver.cluster.status.step
        driver.kill_job()

    async def _run_to_end(self, driver: Driver) -> None:
        if self._max_step_count is not None:
            await driver.run_to_step(self._max_step_count)
            if not driver.cluster.status.has_declared_steps:
                return driver.stop_job()
        driver.move_gate(None)

    def _run_uninterrupted(
        self, node: NodeSettings, schedule: Schedule, gate_step: int | None
    ) -> Result:
        result, driver = self._launch(node, schedule, gate_step)
        for entry in driver.entries:
            if isinstance(entry, history.RecoveryStarted):
                result.problem = f"a run without faults had to recover: {entry.reason}"
        return self._read_job(node, result)

    def _launch(
        self, node: NodeSettings, schedule: Schedule, gate_step: int | None
    ) -> tuple[Result, Driver]:
        driver = Driver(schedule, gate_step)
        with open(os.devnull, "wb") as null_file:
            run = run_job(replace(self._settings, node=node), [driver], null_file.fileno())
        if run.outcome.state == "stopped" and not driver.has_ended_job:
            raise KeyboardInterrupt
        tail = CommitLog(run.store).read_tail()
        commit = tail.newest_commit if tail else None
        step_count = commit.step if commit else 0
        result = Result(
            outcome=run.outcome,
            step_count=step_count,
            running_seconds=time.monotonic() - driver.start_time,
            longest_step_seconds=driver.longest_step_seconds,
            has_declared_steps=bool(commit and commit.stage != "collectives"),
            is_truncated=step_count == self._max_step_count,
        )
        return result, driver

    def _read_job(self, node: NodeSettings, result: Result) -> Result:
        if result.outcome.state == "finished" or (
            result.outcome.state == "stopped" and result.is_truncated
        ):
            result.read_job(node)
        return result


async def _wait(driver: Driver) -> None:
    """The schedule of a job that runs by itself."""
