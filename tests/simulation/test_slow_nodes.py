"""A slow node's group moves once."""

import math
from dataclasses import replace

import msgspec
import pytest

from tests.simulation import ranks
from tests.simulation.run import run_scenario, select_entries
from tests.simulation.scenarios import (
    FIRST_TAKEOVER_SEED,
    LOSS_COUNTS,
    Fault,
    Scenario,
    generate_scenario,
)
from tests.simulation.world import World
from tideover.analysis.event_index import EventIndex
from tideover.analysis.report.tables import group_problems
from tideover.protocol import history
from tideover.protocol.messages import CpuSpeed

# A node reports a measured speed for this long.
SAMPLE_SECONDS = 10.0


def run_with_slow_nodes(indices, *faults, **settings):
    """Return the world and the node ids: those of the three groups, and then the spares."""
    scenario = Scenario(**{"forbidden_counts": LOSS_COUNTS, "step_count": 150} | settings)
    entries = select_entries(run_scenario(replace(scenario, step_count=2)), history.InstanceStarted)
    node_ids = [entry.node_id for entry in sorted(entries, key=lambda entry: entry.group)]
    node_ids += sorted({f"node-{index}" for index in range(3 + scenario.spare_count)} - {*node_ids})
    slow_ids = tuple(node_ids[index] for index in indices)
    return run_scenario(replace(scenario, slow_cpu_ids=slow_ids, faults=faults)), node_ids


def list_moves(world):
    entries = select_entries(world, history.TakeoverFinished)
    return [(entry.source_id, entry.target_id) for entry in entries]


@pytest.mark.parametrize("group", range(3))
def test_group_moves_once_and_loses_no_step(group):
    world, node_ids = run_with_slow_nodes([group])
    assert list_moves(world) == [(node_ids[group], node_ids[3])]
    (entry,) = select_entries(world, history.NodeSlowed)
    assert (entry.member_id, entry.relative_speed) == (node_ids[group], pytest.approx(1 / 3))
    (problem,) = group_problems(EventIndex(world.entries), "")
    assert f"33% of the median node's speed; its ranks moved to {node_ids[3]}" in problem.message


@pytest.mark.parametrize("indices", [[], [3], [1, 3]])
def test_no_group_moves_without_a_gain(indices):
    assert not list_moves(run_with_slow_nodes(indices)[0])


@pytest.mark.parametrize("kind", ["reclaim", "kill"])
def test_slow_spare_is_the_last_choice(kind):
    fault = Fault(30, kind, "owner", 20)
    world, node_ids = run_with_slow_nodes([3], fault, spare_count=2, forbidden_counts=())
    host_ids = {entry.node_id for entry in select_entries(world, history.Resumed)}
    assert host_ids & {*node_ids[3:]} == {node_ids[4]}


def test_notice_takes_the_spare_from_a_slow_node():
    notice = Fault(0, "reclaim", "coordinator", 60, trigger="takeover", delay=0.2)
    world, node_ids = run_with_slow_nodes([1], notice, transfer_seconds=2.0, boot_seconds=30)
    (notice_entry,) = select_entries(world, history.NoticeReceived)
    assert notice_entry.node_id != node_ids[1]
    assert list_moves(world)[0] == (notice_entry.node_id, node_ids[3])


@pytest.mark.parametrize("seed", range(FIRST_TAKEOVER_SEED, FIRST_TAKEOVER_SEED + 12))
def test_moves_off_slow_nodes_overlap_with_faults(seed, monkeypatch):
    monkeypatch.setattr("tideover.protocol.coordinator.slow_nodes.MIN_SLOW_SECONDS", 2.0 + seed % 9)
    slow_ids = ("node-1", "node-5", "node-7")
    world = run_scenario(replace(generate_scenario(seed), slow_cpu_ids=slow_ids))
    assert select_entries(world, history.JobEnded)[-1].outcome.state == "finished"


def set_slow(host, is_slow, busy_share=1.0):
    speed = CpuSpeed(1 if is_slow else 3, host._measurements.speed.cpu_set_id, busy_share)
    host._measurements = msgspec.structs.replace(host._measurements, speed=speed)


def run_until(world, predicate):
    while not (result := predicate()):
        assert world.now < 2000
        world.run_next()
    return result


def start_world():
    settings = {
        "checkpoint_interval_seconds": 60.0,
        "max_loss_seconds": 600.0,
        "uses_shadows": False,
    }
    world = World(
        Scenario(
            slow_cpu_ids=(),
            transfer_seconds=24.0,
            time_spread=0.1,
            step_count=300,
            step_seconds=1.0,
            settings=settings,
        )
    )
    run_until(world, lambda: world.highest_step)
    source = next(host for host in world.get_live_hosts() if host.instances)
    target = next(host for host in world.get_live_hosts() if not host.instances)
    return world, source, target


@pytest.mark.parametrize("slow_seconds", [SAMPLE_SECONDS, 200.0])
def test_group_does_not_move_back_from_a_node_that_became_slow(slow_seconds):
    world, source, target = start_world()
    set_slow(source, True)
    run_until(world, lambda: target.instances)
    set_slow(source, False)
    set_slow(target, True)
    run_until(world, lambda: any(item.generation for item in target.instances.values()))
    world.call_later(slow_seconds, set_slow, target, False)
    run_until(world, lambda: world.store.records[-1].outcome)
    assert list_moves(world) == [(source.id, target.id)]


@pytest.mark.parametrize(("busy_share", "slow_seconds"), [(0.1, 200.0), (0.3, 80.0)])
def test_group_stays_while_its_node_has_cost_less_than_a_move(busy_share, slow_seconds):
    world, source, _ = start_world()
    run_until(world, lambda: world.highest_step > 10)
    set_slow(source, True, busy_share)
    world.call_later(slow_seconds, set_slow, source, False)
    run_until(world, lambda: world.store.records[-1].outcome)
    assert not list_moves(world)


def test_group_stays_until_a_commit_has_measured_the_grown_bundles(monkeypatch):
    """LAB-1: the copies of the commit before the allocation have made a move seem free."""
    monkeypatch.setattr(ranks, "GROUP_BYTES", 1000)
    settings = {"checkpoint_interval_seconds": 600.0, "max_loss_seconds": 2000.0}
    world = World(Scenario(slow_cpu_ids=(), step_count=300, step_seconds=1.0, settings=settings))
    run_until(world, lambda: world.highest_step > 5)
    monkeypatch.setattr(ranks, "GROUP_BYTES", 1_000_000)
    world.scenario = replace(world.scenario, transfer_seconds=60.0, time_spread=0.1)
    source = next(host for host in world.get_live_hosts() if host.instances)
    coordinator = next(filter(None, (host.machine.coordinator for host in world.get_live_hosts())))
    coordinator._checkpoints.restart_interval(-math.inf)
    set_slow(source, True, 0.5)
    world.call_later(50.0, set_slow, source, False)
    run_until(world, lambda: world.store.records[-1].outcome)
    assert select_entries(world, history.NodeSlowed)
    assert not list_moves(world)
