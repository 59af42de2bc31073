"""KB-28: the lines of committed steps outlive the node that has printed them."""

import asyncio
from unittest.mock import AsyncMock, Mock

from tests.end_to_end.test_logs import PROGRAM, list_expected_lines, select_lines
from tests.harness import gated_jobs as gated
from tideover.agent.logs.durability import LineDurability
from tideover.agent.logs.log_recorder import LogRecorder
from tideover.agent.supervisor_messages import ErrorTextPrinted
from tideover.protocol.records import Leader, Record
from tideover.store.directory import DirectoryStore
from tideover.store.rank_logs import RankLogReader
from tideover.support.tasks import run_in_thread


def test_lines_that_a_lost_agent_could_not_write_are_kept(job):
    (obstacle := job.store.root / "rank-logs").symlink_to("absent")
    arguments = [*gated.LONG_FAILURE_TIMEOUT, *gated.RARE_CHECKPOINTS, PROGRAM]
    agents = [job.start_agent(*arguments) for _ in range(3)]
    status = gated.wait_for_progress(job, is_committed=False)
    lost = next(node for node in status.nodes if node.ranks and not node.is_coordinator)
    job.run_command("checkpoint")
    next(agent for agent in agents if agent.process.pid == lost.pid).kill()
    gated.wait_for_progress(job, lost, is_committed=False, spare_count=0)
    obstacle.unlink()
    gated.open_gate(job)

    assert sorted(agent.wait() for agent in agents) == [-9, 0, 0]
    text = job.run_command("logs")
    for rank in range(2):
        assert select_lines(text, f"[rank {rank}] ") == list_expected_lines(job)


def test_switch_asks_no_store_and_the_coordinator_writes_before_a_commit(tmp_path):
    store, leader = DirectoryStore(tmp_path), Leader((1, 0), "first", "address")
    unreachable_store = Mock(spec=[])
    coordinator_logs, logs = LogRecorder(store, "id", 2), LogRecorder(unreachable_store, "id", 2)

    def deliver(node_id, address, request, decoder):
        coordinator_logs.add_batch(request.name, request.data)

    async def switch_and_commit():
        context = Mock(call_store=run_in_thread)
        context.tasks.start, context.network.call = (
            asyncio.create_task,
            AsyncMock(side_effect=deliver),
        )
        logs.add_error_text(ErrorTextPrinted(1, b"text"))
        await LineDurability(context, logs, lambda: leader).save_lines(is_switch=True)
        coordinator = LineDurability(context, coordinator_logs, lambda: leader)
        await coordinator.write_lines(Record(index=1, kind="commit"))

    asyncio.run(switch_and_commit())
    assert [record.text for record in RankLogReader(store, "id").read_new_records()] == [b"text"]
