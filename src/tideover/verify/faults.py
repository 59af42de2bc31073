"""A takeover of rank 0, a sudden loss of the last rank, and the loss of every node."""

import asyncio

from tideover.admin.client import JobClient
from tideover.admin.operations import Operation
from tideover.launcher.node import Node
from tideover.protocol import history
from tideover.store.location import open_store
from tideover.support.tasks import run_in_thread
from tideover.verify.driver import Driver
from tideover.verify.result import Result

FAULT_COUNT = 3
# With fewer steps the faults follow the clock, since the steps cannot separate them.
MIN_STEP_COUNT = 10
# They also do if one collective follows another only after this time and half of the run.
_LONG_STEP_SECONDS = 5.0
# The tenths of the run at the takeover, the sudden loss, the checkpoint and the total loss.
_TENTHS = (2, 4, 6, 7)
# Changes a printed time that has no decimals.
_PAUSE_SECONDS = 1.1


class FaultSchedule:
    """Spreads the faults over a run like `reference`.

    Attributes:
        descriptions: Of the faults so far.
    """

    def __init__(self, reference: Result) -> None:
        self.descriptions: list[str] = []
        self._seconds = reference.running_seconds
        long_seconds = max(_LONG_STEP_SECONDS, self._seconds / 2)
        has_even_steps = (
            reference.has_declared_steps or reference.longest_step_seconds < long_seconds
        )
        is_gated = reference.step_count >= MIN_STEP_COUNT and has_even_steps
        self._steps = [reference.step_count * tenths // 10 for tenths in _TENTHS] * is_gated

    @property
    def first_gate_step(self) -> int | None:
        """The step at which the ranks wait for the first fault."""
        return self._steps[0] if self._steps else None

    async def inject_faults(self, driver: Driver) -> None:
        """Drive the first launch, and end it by killing every node."""
        await self._advance(driver, 0)
        await self._inject_notice(driver)
        await _save_checkpoint(driver)  # Otherwise the loss could roll back to the launch.
        await self._advance(driver, 1)
        await self._inject_loss(driver)
        await self._advance(driver, 2)
        stored_step = await _save_checkpoint(driver)
        await self._advance(driver, 3)
        self.descriptions.append(
            f"the loss of every node at step {driver.cluster.status.step}, with a resume from "
            f"step {stored_step}"
        )
        driver.kill_job()

    async def inject_pauses(self, driver: Driver) -> None:
        """Delay the steps that the faults delay, so that the times which they print differ."""
        for step in self._steps:
            await driver.run_to_step(step)
            await asyncio.sleep(_PAUSE_SECONDS)

    async def _advance(self, driver: Driver, index: int) -> None:
        if self._steps:
            await driver.run_to_step(self._steps[index])
        else:
            await asyncio.sleep(self._seconds / (4 if index == 0 else 20))

    async def _inject_notice(self, driver: Driver) -> None:
        cluster, node = driver.cluster, await _find_owner(driver, 0)
        start_index = len(driver.entries)
        cluster.record(history.FaultInjected(kind="reclaim", member_ids=(node.id,)))
        node.deliver_notice(cluster.settings.node.notice_seconds, None)
        takeover = await driver.wait_for_entry(history.TakeoverFinished, start_index)
        self.descriptions.append(f"a warned takeover of rank 0's node at step {takeover.step}")
        # The agent exits when its pieces are saved elsewhere.
        await driver.wait_for_status(lambda status: all(n.id != node.id for n in status.nodes))

    async def _inject_loss(self, driver: Driver) -> None:
        cluster = driver.cluster
        rank = max(rank for member in cluster.status.nodes for rank in member.ranks)
        node = await _find_owner(driver, rank)
        start_index, step = len(driver.entries), cluster.status.step
        cluster.record(history.FaultInjected(kind="kill", member_ids=(node.id,)))
        cluster.kill_node(node, is_silent=False)
        recovery = await driver.wait_for_entry(history.RecoveryFinished, start_index)
        self.descriptions.append(
            f"a sudden loss of rank {rank}'s node at step {step}, with a rollback to step "
            f"{recovery.step}"
        )


async def _save_checkpoint(driver: Driver) -> int:
    """Return the step of a new checkpoint in the store."""
    node = driver.cluster.settings.node
    client = JobClient(open_store(node.store_location, node.job_name), node.token)
    return await run_in_thread(Operation(client, None, lambda _: None).save_checkpoint)


async def _find_owner(driver: Driver, rank: int) -> Node:
    """Wait for a spare too, without which the job would pause for capacity."""
    cluster = driver.cluster

    def list_owners() -> list[Node]:
        node_ids = [member.id for member in cluster.status.nodes if rank in member.ranks]
        return [node for i in node_ids if (node := cluster.nodes.get(i)) and not node.is_killed]

    await driver.wait_for_status(
        lambda status: list_owners() and any(not member.ranks for member in status.nodes)
    )
    return list_owners()[0]
