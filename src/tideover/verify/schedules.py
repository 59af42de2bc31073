"""Drives a job from step to step and injects its faults. Faults depend on no clock."""

import asyncio
import time
from collections.abc import Mapping
from typing import TypeVar

from tideover.admin.client import JobClient
from tideover.admin.operations import Operation
from tideover.agent.tasks import run_in_thread
from tideover.errors import TideoverError
from tideover.launcher.node import Node
from tideover.protocol import history
from tideover.rank.shared_words import NO_LIMIT
from tideover.store.location import open_store
from tideover.verify.monitor import Monitor, ScheduleError

Entry = TypeVar("Entry", bound=history.Entry)

# The three faults and their checkpoints need this many steps.
MIN_STEP_COUNT = 10
# Without --steps, a run has as many steps as fit in RUN_SECONDS, within these bounds.
AUTOMATIC_STEP_COUNTS = (12, 1024)
RUN_SECONDS = 10.0
TIMED_STEPS = range(3, 6)
# Changes a printed time that has one decimal, and twice this changes one that has none.
PAUSE_SECONDS = 0.6


def choose_checkpoint_step(steps: range) -> int:
    """Return the step at which a restore is least likely to hide a periodic variable.

    A new process has run one step when it loads a checkpoint, so it has missed `step - 1` steps.
    """

    def count_hidden_periods(step: int) -> float:
        periods = range(3, 13)
        return 10 * (step % 2) + sum(step % period in (0, 1) for period in periods)

    return min(steps, key=count_hidden_periods)


async def run_reference(monitor: Monitor) -> None:
    """Run without faults. Choose the last step from the duration of the first, if it is unset."""
    if monitor.end_step is None:
        first_step = await monitor.run_to_step(TIMED_STEPS.start)
        start_time = time.monotonic()
        last_step = await monitor.run_to_step(first_step + len(TIMED_STEPS))
        step_count = int(RUN_SECONDS * (last_step - first_step) / (time.monotonic() - start_time))
        lowest, highest = AUTOMATIC_STEP_COUNTS
        monitor.end_step = min(max(step_count, lowest), highest)
    monitor.open_gate(NO_LIMIT)


async def run_with_pauses(monitor: Monitor, ranks_by_step: Mapping[int, int]) -> None:
    """Run without faults, but change the times that each given rank measures in its step."""
    for step, rank in sorted(ranks_by_step.items()):
        step = await monitor.run_to_step(step)
        await asyncio.sleep(PAUSE_SECONDS)
        monitor.open_gate(step + 1, rank)
        await asyncio.sleep(PAUSE_SECONDS)
    monitor.open_gate(NO_LIMIT)


class FaultSchedule:
    """A takeover of rank 0, a sudden loss of the last rank, and the loss of every node.

    Attributes:
        is_complete: The job has recovered from all three as intended.
        stored_step: The step to resume from, once every node is killed.
    """

    def __init__(self, step_count: int) -> None:
        self.is_complete = False
        self.stored_step: int | None = None
        self._step_count = step_count

    async def inject_faults(self, monitor: Monitor) -> None:
        """Drive the first launch, and end it by killing every node."""
        count = self._step_count
        await monitor.wait_until(lambda: monitor.cluster.status.committed_step, "the first commit")
        takeover_steps = range(max(3, count // 8), max(4, count // 4 + 1))
        committed_step = await self._inject_notice(monitor, choose_checkpoint_step(takeover_steps))
        # An odd number of repeated steps shows a variable that alternates.
        step = await self._inject_loss(monitor, committed_step + (count // 10 | 1))
        # From the middle on, every periodic scratch variable is written once more.
        resume_steps = range(max(step + 1, count // 3), max(step + 3, count // 2 + 1))
        await self._inject_total_loss(monitor, choose_checkpoint_step(resume_steps))

    async def resume(self, monitor: Monitor) -> None:
        """Drive the second launch."""
        recovery = await _wait_for_entry(monitor, history.RecoveryFinished, 0)
        if recovery.step != self.stored_step:
            raise ScheduleError(f"the job resumed at step {recovery.step}, not {self.stored_step}")
        self.is_complete = True
        monitor.open_gate(NO_LIMIT)

    async def _inject_notice(self, monitor: Monitor, step: int) -> int:
        cluster = monitor.cluster
        step = await monitor.run_to_step(step - 1) + 1
        node, start_index = await _find_owner(monitor, 0), len(monitor.entries)
        monitor.record.faults.append(f"a warned takeover of rank 0's node at step {step}")
        cluster.record(history.FaultInjected(kind="reclaim", member_ids=(node.id,)))
        node.deliver_notice(cluster.settings.node.notice_seconds, None)
        takeover = await _wait_for_entry(monitor, history.TakeoverFinished, start_index)
        monitor.record.faults[-1] = f"a warned takeover of rank 0's node at step {takeover.step}"
        await monitor.wait_until(
            lambda: cluster.status.committed_step >= takeover.step, "the takeover's commit"
        )
        node.kill()
        await monitor.wait_until(
            lambda: all(member.id != node.id for member in cluster.status.nodes), "the node's end"
        )
        return cluster.status.committed_step

    async def _inject_loss(self, monitor: Monitor, step: int) -> int:
        cluster, parameters = monitor.cluster, monitor.cluster.settings.node.parameters
        rank = parameters.group_count * parameters.group_size - 1
        step = await monitor.run_to_step(step)
        node, start_index = await _find_owner(monitor, rank), len(monitor.entries)
        description = f"a sudden loss of rank {rank}'s node at step {step}"
        monitor.record.faults.append(description)
        cluster.record(history.FaultInjected(kind="kill", member_ids=(node.id,)))
        cluster.kill_node(node, is_silent=False)
        recovery = await _wait_for_entry(monitor, history.RecoveryFinished, start_index)
        monitor.record.faults[-1] = f"{description}, with a rollback to step {recovery.step}"
        if not 1 < recovery.step < step:
            raise ScheduleError(f"{description} led to step {recovery.step}, not to a checkpoint")
        return step

    async def _inject_total_loss(self, monitor: Monitor, step: int) -> None:
        node = monitor.cluster.settings.node
        await monitor.run_to_step(step - 1)
        client = JobClient(open_store(node.store_location, node.job_name), node.token)
        try:
            stored_step = await run_in_thread(
                Operation(client, None, lambda _: None).save_checkpoint
            )
        except TideoverError as error:
            raise ScheduleError(f"cannot save a checkpoint: {error}") from error
        step = await monitor.run_to_step(stored_step + 1)
        self.stored_step = stored_step
        monitor.record.faults.append(
            f"the loss of every node at step {step}, with a resume from step {stored_step}"
        )
        node_ids = tuple(monitor.cluster.nodes)
        monitor.cluster.record(history.FaultInjected(kind="kill", member_ids=node_ids))
        monitor.cluster.kill_all()


async def _find_owner(monitor: Monitor, rank: int) -> Node:
    cluster = monitor.cluster

    def list_owners() -> list[Node]:
        node_ids = [member.id for member in cluster.status.nodes if rank in member.ranks]
        return [node for i in node_ids if (node := cluster.nodes.get(i)) and not node.is_killed]

    # Without a spare the job would take a checkpoint that the schedule does not expect.
    await monitor.wait_until(
        lambda: list_owners() and any(not member.ranks for member in cluster.status.nodes),
        f"the node of rank {rank} and a spare",
    )
    return list_owners()[0]


async def _wait_for_entry(monitor: Monitor, entry_type: type[Entry], start_index: int) -> Entry:
    """Return the first such entry from `start_index` on."""

    def list_entries() -> list[Entry]:
        return [item for item in monitor.entries[start_index:] if isinstance(item, entry_type)]

    await monitor.wait_until(list_entries, f"a {entry_type.__name__} entry")
    return list_entries()[0]
