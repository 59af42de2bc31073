"""Holds the ranks of one launch at chosen steps, and runs a schedule beside them."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from tideover.agent.supervisor_messages import SetStepGate
from tideover.launcher.cluster import Cluster, Observer
from tideover.launcher.node import Node
from tideover.protocol import history
from tideover.protocol.status import JobStatus

Entry = TypeVar("Entry", bound=history.Entry)
Schedule = Callable[["Driver"], Awaitable[None]]


class Driver(Observer):
    """The job's own failure detection bounds every wait, since its end cancels `schedule`.

    Attributes:
        entries: The launch's history so far.
        start_time: When the ranks were launched, on the monotonic clock.
        longest_step_seconds: Of the steps after the first, which includes the start-up.
        has_ended_job: The schedule has stopped the job, and not the user.
    """

    cluster: Cluster

    def __init__(self, schedule: Schedule, gate_step: int | None) -> None:
        self.entries: list[history.AnyEntry] = []
        self.start_time = time.monotonic()
        self.longest_step_seconds = 0.0
        self.has_ended_job = False
        self._step, self._step_start_time = 0, self.start_time
        self._schedule, self._gate_step = schedule, gate_step
        self._has_changed = asyncio.Event()

    def handle_start(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self._task = cluster.start_task(self._run_schedule())

    def handle_node(self, node: Node) -> None:
        node.send(SetStepGate(self._gate_step))

    def handle_stop(self) -> None:
        self._task.cancel()

    def handle_entry(self, entry: history.AnyEntry) -> None:
        self.entries.append(entry)
        self._has_changed.set()

    def handle_status(self, status: JobStatus) -> None:
        if status.step != self._step:
            self._step, self._step_start_time = status.step, time.monotonic()
        elif status.step and status.state == "running":
            seconds = time.monotonic() - self._step_start_time
            self.longest_step_seconds = max(self.longest_step_seconds, seconds)
        self._has_changed.set()

    def move_gate(self, step: int | None) -> None:
        """Let the ranks complete `step` steps, or all."""
        self._gate_step = step
        for node in self.cluster.nodes.values():
            self.handle_node(node)

    async def run_to_step(self, step: int) -> None:
        """Return when the ranks wait at `step`."""
        self.move_gate(step)
        await self.wait_for_status(lambda status: status.state == "running" and status.step >= step)

    async def wait_for_status(self, predicate: Callable[[JobStatus], object]) -> None:
        """Return when the coordinator's status satisfies `predicate`."""
        await self._wait_until(lambda: predicate(self.cluster.status))

    async def wait_for_entry(self, entry_type: type[Entry], start_index: int = 0) -> Entry:
        """Return the first such entry from `start_index` on."""

        def list_entries() -> list[Entry]:
            return [item for item in self.entries[start_index:] if isinstance(item, entry_type)]

        await self._wait_until(list_entries)
        return list_entries()[0]

    def stop_job(self) -> None:
        """Save and stop the job."""
        self.has_ended_job = True
        self.cluster.request_stop()

    def kill_job(self) -> None:
        """Kill every node."""
        self.has_ended_job = True
        self.cluster.record(history.FaultInjected(kind="kill", member_ids=(*self.cluster.nodes,)))
        self.cluster.kill_all()

    async def _wait_until(self, predicate: Callable[[], object]) -> None:
        while not predicate():
            self._has_changed.clear()
            await self._has_changed.wait()

    async def _run_schedule(self) -> None:
        await self.wait_for_entry(history.RecoveryFinished)
        self.start_time = time.monotonic()
        await self._schedule(self)
