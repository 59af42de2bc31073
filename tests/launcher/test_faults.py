import random
import signal

import psutil
import pytest

from tests.launcher.fake_cluster import create_member, run_scenario, wait_until
from tideover.agent.supervisor_messages import DeliverNotice, SetBreakpoints, SetPartition
from tideover.launcher.faults import injector
from tideover.launcher.faults.selection import Transfers, select_nodes
from tideover.launcher.node import Node, Slot
from tideover.protocol import history
from tideover.protocol.records import Outcome
from tideover.protocol.status import JobStatus


def is_stopped(process):
    return psutil.Process(process.pid).status() == psutil.STATUS_STOPPED


def test_silent_kill_stays_frozen_until_the_loss_is_detected():
    async def scenario(fake):
        await wait_until(lambda: is_stopped(fake.processes["node-2"]))
        assert await fake.receive("node-2") == SetPartition(True, False)
        assert len(fake.processes) == 3
        fake.send("node-0", history.NodeLost(member_id="node-2", reason="timeout"))
        await wait_until(lambda: "node-2" not in fake.nodes and "node-3" in fake.nodes)
        assert fake.processes["node-2"].returncode == -signal.SIGKILL
        assert len(fake.get_entries(history.NodeKilled)) == 1

    run_scenario(scenario, events=[{"time_s": 0, "kind": "kill", "selector": "spare"}])


def test_trace_starts_at_the_first_step(monkeypatch):
    async def scenario(fake):
        await fake.exchange("node-0", history.PhaseStarted(phase="commit"), phase="commit")
        await fake.exchange("node-0", history.StepReached("instance", 0, 0, 0.0))
        assert not fake.get_entries(history.FaultInjected)
        await fake.exchange("node-0", history.StepReached("instance", 0, 1, 0.1))
        await fake.exchange("node-0", history.PhaseStarted(phase="commit"), phase="commit")
        await wait_until(lambda: len(fake.get_entries(history.FaultInjected)) == 2)

    monkeypatch.setattr(injector, "FIRST_STEP_TIMEOUT_SECONDS", 1000)
    event = {"time_s": 0, "kind": "no_capacity", "duration_s": 1}
    run_scenario(scenario, start_step=0, events=[event, event | {"trigger": "commit"}])


def test_program_without_steps_gets_its_faults(monkeypatch):
    async def scenario(fake):
        await wait_until(lambda: fake.get_entries(history.FaultInjected))

    monkeypatch.setattr(injector, "FIRST_STEP_TIMEOUT_SECONDS", 0.05)
    run_scenario(scenario, start_step=0, events=[{"time_s": 0, "kind": "kill"}])


def test_program_that_ends_before_a_step_is_sampled_gets_the_faults_of_its_final_output():
    async def scenario(fake):
        await fake.exchange("node-0", history.PhaseStarted(phase="final_output"))
        assert fake.get_entries(history.FaultInjected)

    event = {"time_s": 0, "kind": "no_capacity", "duration_s": 1, "trigger": "final_output"}
    run_scenario(scenario, start_step=0, events=[event])


def test_triggered_fault_lands_before_the_agent_continues():
    async def scenario(fake):
        assert await fake.exchange("node-2") == [SetBreakpoints(("takeover",))]
        phase = history.PhaseStarted(
            phase="takeover", source_ids=("node-0",), target_ids=("node-2",)
        )
        received = await fake.exchange("node-0", phase, phase="takeover")
        assert received == [DeliverNotice(3.0), SetBreakpoints(())]
        assert await fake.exchange("node-0", phase, phase="takeover") == []
        (entry,) = fake.get_entries(history.FaultInjected)
        assert (entry.member_ids, entry.trigger) == (("node-0",), "takeover")

    event = {"time_s": 0, "kind": "reclaim", "selector": "takeover_source", "trigger": "takeover"}
    run_scenario(scenario, events=[event | {"notice_s": 30, "kill_after_s": None}], time_scale=10)


def test_notice_without_a_kill_leaves_the_node_usable():
    async def scenario(fake):
        assert await fake.receive("node-2") == DeliverNotice(0.0)
        await fake.exchange("node-2", history.NoticeReceived(notice_seconds=0.0))
        assert not fake.nodes["node-2"].is_usable
        await fake.exchange("node-2", history.NoticeExpired())
        assert fake.nodes["node-2"].is_usable
        assert not fake.nodes["node-2"].is_killed

    event = {"time_s": 0, "kind": "reclaim", "selector": "spare"}
    run_scenario(scenario, events=[event | {"notice_s": 0, "kill_after_s": None}])


def test_overlapping_partitions_end_with_the_last_one():
    async def scenario(fake):
        assert await fake.receive("node-2") == SetPartition(True, True)
        assert await fake.receive("node-2") == SetPartition(True, False)
        assert await fake.receive("node-2") == SetPartition(True, True)
        fake.cluster.end(Outcome("stopped"))
        assert await fake.receive("node-2") == SetPartition(False, True)

    event = {"time_s": 0, "kind": "partition", "selector": "spare"}
    events = [event | {"duration_s": 1000}, event | {"duration_s": 0, "store_reachable": False}]
    run_scenario(scenario, events=events)


def test_stop_ends_a_pause():
    async def scenario(fake):
        await wait_until(lambda: is_stopped(fake.processes["node-2"]))
        fake.cluster.request_stop()
        await wait_until(lambda: not is_stopped(fake.processes["node-2"]))
        assert fake.get_entries(history.FaultInjected)[0].duration_seconds == 1000

    event = {"time_s": 0, "kind": "pause", "selector": "spare", "duration_s": 1000}
    run_scenario(scenario, events=[event])


def test_replacement_waits_for_capacity():
    async def scenario(fake):
        with fake.cluster.provisioner.withhold_capacity():
            fake.processes["node-1"].kill()
            await wait_until(lambda: "node-1" not in fake.nodes)
            await fake.exchange("node-0")
            assert len(fake.processes) == 3
        await wait_until(lambda: "node-3" in fake.nodes)

    run_scenario(scenario)


def test_events_that_never_fire_or_select_nothing_are_skipped():
    async def scenario(fake):
        await wait_until(lambda: fake.get_entries(history.FaultSkipped))
        fake.cluster.end(Outcome("finished"))
        assert [entry.reason for entry in fake.get_entries(history.FaultSkipped)] == [
            "the selector takeover_target matched no node",
            "the job ended before the event at 1000 s",
            "no restore phase started after 0 s",
        ]
        assert not fake.get_entries(history.FaultInjected)

    events = [
        {"time_s": 0, "kind": "kill", "selector": "takeover_target"},
        {"time_s": 1000, "kind": "kill"},
        {"time_s": 0, "kind": "kill", "trigger": "restore"},
    ]
    run_scenario(scenario, events=events)


def select_indices(selector, count=None, seed=0):
    nodes = [Node(index, Slot(f"domain-{index % 2}"), 0, None) for index in range(6)]
    nodes[5].is_killed = True
    members = [
        create_member(i, (3 - i,), state_bytes=i % 3, replica_nodes=(f"node-{i ^ 1}",))
        for i in range(4)
    ]
    status = JobStatus(state="running", nodes=(*members, create_member(4), create_member(5)))
    transfers = Transfers(["node-1"], ["node-4"], ["node-2"])
    selected = select_nodes(selector, count, nodes, status, transfers, random.Random(seed))
    return tuple(sorted(node.index for node in selected))


@pytest.mark.parametrize(
    ("selector", "count", "expected"),
    [
        ("random", None, {(0,), (1,), (2,), (3,)}),
        ("random", 4, {(0, 1, 2, 3)}),
        ("all", None, {(0, 1, 2, 3, 4)}),
        ("node_and_replica", None, {(0, 1), (2, 3)}),
        ("node_and_replica", 4, {(0, 1, 2, 3)}),
        ("failure_domain", None, {(0, 2, 4), (1, 3)}),
        ("failure_domain", 2, {(0, 2), (1, 3)}),
        ("coordinator", None, {(0,)}),
        ("rank_zero", None, {(3,)}),
        ("largest_state", None, {(2,)}),
        ("newest", 2, {(3, 4)}),
        ("spare", None, {(4,)}),
        ("takeover_source", None, {(1,)}),
        ("takeover_target", None, {(4,)}),
        ("restore_source", None, {(2,)}),
    ],
)
def test_selector_depends_only_on_the_seed(selector, count, expected):
    selections = [select_indices(selector, count, seed) for seed in range(40)]
    assert set(selections) == expected
    assert selections == [select_indices(selector, count, seed) for seed in range(40)]


def test_finished_takeover_is_no_longer_selected():
    transfers = Transfers()
    transfers.handle_entry(
        history.PhaseStarted(phase="takeover", source_ids=("a", "b"), target_ids=("c", "d"))
    )
    transfers.handle_entry(
        history.TakeoverFinished(group=0, source_id="a", target_id="c", step=1, method="copy")
    )
    assert transfers == Transfers(["b"], ["d"])
