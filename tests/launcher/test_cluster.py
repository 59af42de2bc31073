import signal

from tests.launcher.fake_cluster import create_member, run_scenario, wait_until
from tideover.agent.supervisor_messages import AgentFailed, DeliverNotice, RequestStop
from tideover.launcher.cluster import MAX_FAILURE_COUNT
from tideover.launcher.provisioner import STARVED_REPLACEMENT_COUNT
from tideover.protocol import history
from tideover.protocol.records import Outcome
from tideover.protocol.status import JobStatus


def test_killed_node_is_replaced_in_its_failure_domain():
    async def scenario(fake):
        assert [node.failure_domain for node in fake.nodes.values()] == [
            "domain-0",
            "domain-1",
            "domain-0",
        ]
        fake.processes["node-1"].kill()
        await wait_until(lambda: "node-3" in fake.nodes)
        assert fake.nodes["node-3"].failure_domain == "domain-1"
        assert [entry.member_id for entry in fake.get_entries(history.NodeKilled)] == ["node-1"]

    run_scenario(scenario, failure_domain_count=2)


def test_notice_requests_one_replacement_and_ends_in_a_kill():
    async def scenario(fake):
        fake.send("node-1", history.NoticeReceived(notice_seconds=0.01))
        await wait_until(lambda: "node-1" not in fake.nodes and "node-3" in fake.nodes)
        await fake.exchange("node-0", history.NodeLost(member_id="node-1", reason="reset"))
        assert fake.processes["node-1"].returncode == -signal.SIGKILL
        assert sorted(fake.nodes) == ["node-0", "node-2", "node-3"]

    run_scenario(scenario)


def test_returning_node_makes_an_idle_spare_surplus():
    async def scenario(fake):
        fake.send("node-0", history.NodeLost(member_id="node-1", reason="timeout"))
        await wait_until(lambda: "node-3" in fake.nodes)
        members = (
            create_member(0, (0,), replica_nodes=("node-3",)),
            create_member(1),
            create_member(2, (1,)),
            create_member(3),
        )
        await fake.exchange(
            "node-0",
            history.NodeJoined(member_id="node-1"),
            JobStatus(state="running", nodes=members),
            JobStatus(state="running", nodes=members),
        )
        assert await fake.exchange("node-1") == [DeliverNotice(120.0)]
        assert await fake.exchange("node-3") == []

    run_scenario(scenario)


def test_false_losses_start_few_replacements():
    """The failure timeout, and so the delay of the next replacements, outlasts the test."""
    lost_ids = [f"node-{index}" for index in range(1, 30)]

    async def scenario(fake):
        expected_count = len(fake.nodes) + STARVED_REPLACEMENT_COUNT
        await fake.exchange(
            "node-0", *(history.NodeLost(member_id=item, reason="timeout") for item in lost_ids)
        )
        await wait_until(lambda: len(fake.nodes) >= expected_count)
        await fake.exchange("node-0", *(history.NodeJoined(member_id=item) for item in lost_ids))
        assert len(fake.nodes) == expected_count
        for node_id in lost_ids:  # Real losses are replaced at once.
            fake.processes[node_id].kill()
        await wait_until(lambda: len(fake.processes) == 31 + len(lost_ids) == 29 + len(fake.nodes))

    run_scenario(scenario, group_count=30)


def test_deposed_coordinator_is_ignored():
    async def scenario(fake):
        await fake.exchange("node-1", history.CoordinatorStarted(ballot=(2, 0)))
        await fake.exchange("node-0", history.NodeLost(member_id="node-2", reason="timeout"))
        assert fake.nodes["node-2"].is_usable

    run_scenario(scenario)


def test_agent_failure_stops_the_job_with_its_message():
    async def scenario(fake):
        fake.send("node-1", AgentFailed("the state does not fit"))
        assert await fake.receive("node-0") == RequestStop()
        fake.send("node-0", history.JobEnded(outcome=Outcome("stopped")))
        assert await fake.cluster.outcome == Outcome("failed", "the state does not fit")

    run_scenario(scenario)


def test_agents_that_keep_dying_stop_the_job():
    async def scenario(fake):
        for index in range(2, 2 + MAX_FAILURE_COUNT):
            await wait_until(lambda index=index: f"node-{index}" in fake.nodes)
            fake.processes[f"node-{index}"].send_signal(signal.SIGUSR1)
        assert await fake.receive("node-0") == RequestStop()
        for process in fake.processes.values():
            process.kill()
        outcome = await fake.cluster.outcome
        assert outcome.state == "failed"
        assert f"{MAX_FAILURE_COUNT} agents in a row died" in outcome.message
        assert len(fake.processes) == 2 + MAX_FAILURE_COUNT

    run_scenario(scenario)


def test_repeated_sudden_losses_never_stop_the_job():
    async def scenario(fake):
        for index in range(2, 2 + 2 * MAX_FAILURE_COUNT):
            await fake.exchange("node-0", history.NodeJoined(member_id=f"node-{index}"))
            fake.processes[f"node-{index}"].kill()
            await wait_until(lambda index=index: f"node-{index + 1}" in fake.nodes)
        assert not fake.cluster.is_stopping

    run_scenario(scenario)


def test_outcome_sent_just_before_the_exit_is_not_lost():
    async def scenario(fake):
        fake.send(
            "node-0",
            *[history.Problem(message="filler")] * 100,
            history.JobEnded(outcome=Outcome("finished")),
        )
        fake.processes["node-0"].kill()
        assert await fake.cluster.outcome == Outcome("finished")

    run_scenario(scenario)
