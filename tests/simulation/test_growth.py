"""Jobs that are large enough for paced rounds, and what their events cost per node."""

import dataclasses
from collections import Counter

import pytest

from tests.simulation.run import run_scenario
from tests.simulation.scenarios import Fault, create_large_scenario
from tideover.analysis.summary import summarize
from tideover.protocol import events, history, instructions
from tideover.protocol.coordinator.connections import STORE_WATCHER_COUNT
from tideover.protocol.coordinator.pacing import RoundPacer
from tideover.protocol.election import ELECTION_READ_ID
from tideover.protocol.messages import NodeDescription, Plan, PlanUpdate
from tideover.protocol.node import Node
from tideover.protocol.parameters import Parameters
from tideover.protocol.records import Leader, Record

GROUP_COUNT = 40


def run_with_trace(*faults):
    """Return the world, and (node id, item) for everything from the first fault on."""
    scenario = create_large_scenario(GROUP_COUNT, 48)
    items = []
    world = run_scenario(
        dataclasses.replace(scenario, faults=faults, step_count=12),
        lambda now, node_id, item: items.append((node_id, item)),
    )
    types = [type(item) for _, item in items]
    last_capture_index = max(
        index for index, (_, item) in enumerate(items) if isinstance(item, history.Captured)
    )
    return world, items[types.index(history.FaultInjected) : last_capture_index]


def test_reclaims_a_squeeze_and_losses():
    world = run_scenario(create_large_scenario(GROUP_COUNT, 48))
    summary = summarize(world.entries, "finished")
    assert summary.takeover_count >= GROUP_COUNT // 8
    assert summary.rollback_count in (1, 2)  # The coordinator may be a spare.


def test_takeover_sends_one_route_and_keeps_the_other_partners():
    world, items = run_with_trace(Fault(3, "reclaim", "follower", 20))
    messages = [item.message for _, item in items if isinstance(item, instructions.Send)]
    assert sum(isinstance(message, Plan) for message in messages) == 1  # For the new spare.
    assert {len(message.routes) for message in messages if isinstance(message, PlanUpdate)} == {1}
    commits = [record.newest_commit for record in world.store.records if record.kind == "commit"]
    pairs = zip(commits[0].holders, commits[-1].holders, strict=True)
    assert 2 <= sum(set(before) != set(after) for before, after in pairs) <= 8


@pytest.mark.parametrize("kind", ["kill", "silent_kill"])
def test_few_nodes_campaign_for_a_lost_coordinator(kind):
    _, items = run_with_trace(Fault(3, kind, "coordinator"))
    appends = [item.record for _, item in items if isinstance(item, instructions.Append)]
    assert 1 <= sum(record.kind == "leader" for record in appends) <= GROUP_COUNT // 4
    plans = [item for _, item in items if isinstance(getattr(item, "message", None), Plan)]
    assert len(plans) <= 4  # Each is traced as an instruction and as an event.


def test_few_nodes_count_the_heartbeats_of_an_isolated_coordinators_members():
    world, items = run_with_trace(Fault(3, "isolation", "coordinator", 15))
    reader_ids = {
        node_id
        for node_id, item in items
        if isinstance(item, events.StoreRead) and len(item.heartbeats) > GROUP_COUNT // 2
    }
    assert world.store.records[-1].ballot[0] > 1
    assert 1 <= len(reader_ids) <= GROUP_COUNT // 4


@pytest.mark.parametrize("group_count", [200, 1000])
@pytest.mark.parametrize("has_had_leader", [False, True])
def test_request_rate_of_nodes_without_a_coordinator_is_bounded(group_count, has_had_leader):
    """The nodes have lost their coordinator, or have started after the loss of all nodes."""
    parameters = Parameters(group_count=group_count, group_size=1)
    leader = Leader((1, 0), "lost-node", "lost-address")
    tail = Record(index=1, kind="leader", leader=leader)
    counts, duration_seconds = Counter(), 4
    for group in range(group_count):
        node = Node(NodeDescription(f"node-{group}", "address", "domain", group), parameters, None)
        node.election.learn(leader, -10)
        if has_had_leader:
            node.election.note_message(-10)
            node.election.succession_index = group
        for tick in range(10 * duration_seconds):
            for item in node.poll(tick / 10):
                counts[type(item)] += 1
                if isinstance(item, instructions.ReadStore):
                    node.handle(events.StoreRead(item.read_id, tail, (), ()), tick / 10)
    assert counts[instructions.ReadStore] - group_count <= 200 * duration_seconds
    max_heartbeat_count = 100 * duration_seconds + (3 * group_count if has_had_leader else 0)
    assert 0 < counts[instructions.WriteHeartbeat] <= max_heartbeat_count


@pytest.mark.parametrize(("group_count", "expected_seconds"), [(2, 5.0), (1000, 14.5)])
def test_leader_that_knows_no_host_waits_until_all_have_read_the_store(
    group_count, expected_seconds
):
    """A spare wins the election. Most hosts of a large job read the store only every 10 s."""
    parameters = Parameters(group_count=group_count, group_size=1)
    tail = Record(index=5, kind="leader", leader=Leader((1, 0), "lost-node", "lost-address"))
    node = Node(NodeDescription("spare", "address", "domain", 1), parameters, None)
    times = {}
    for tick in range(600):
        now = tick / 10
        for item in node.poll(now):
            times.setdefault(type(item), now)
            if isinstance(item, instructions.ReadStore):
                node.handle(events.StoreRead(item.read_id, tail, (), ()), now)
            elif isinstance(item, instructions.Append):
                node.handle(events.SlotFilled(tail := item.record), now)
    # The lost leader is recorded when its successor stops waiting.
    waited_seconds = times[history.NodeLost] - times[history.CoordinatorStarted]
    assert waited_seconds == pytest.approx(expected_seconds, abs=0.25)


def test_continuous_reports_cause_a_bounded_number_of_rounds():
    pacer, round_count = RoundPacer(heartbeat_seconds=0.5, now=0.0), 0
    for millisecond in range(10_000):
        if millisecond % 5 == 0:
            pacer.note_change(millisecond / 1000)
        round_count += pacer.start_round(1000, millisecond / 1000)
    assert round_count == pytest.approx(10 * 10 + 20, abs=2)


def test_burst_of_reports_causes_one_round_just_after_it():
    pacer = RoundPacer(heartbeat_seconds=0.5, now=0.0)
    assert pacer.start_round(1000, 0.01)
    for millisecond in range(20, 60):
        pacer.note_change(millisecond / 1000)
        assert not pacer.start_round(1000, millisecond / 1000)
    assert pacer.get_due_time(1000) == pytest.approx(0.061)


def test_few_members_read_the_store_for_a_coordinator_that_cannot():
    _, items = run_with_trace(Fault(3, "store_partition", "coordinator", 12))
    reader_ids = {
        node_id
        for node_id, item in items
        if isinstance(item, instructions.ReadStore) and item.read_id == ELECTION_READ_ID
    }
    assert 10 <= len(reader_ids) <= STORE_WATCHER_COUNT
