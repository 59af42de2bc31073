"""What fits into a notice is saved, also if links are slower than measured or nodes go early."""

from dataclasses import replace

import pytest

from tests.simulation.fleets import create_fleet
from tests.simulation.run import run_scenario, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, Fault, generate_scenario
from tests.simulation.test_notices import create_scenario
from tests.simulation.world import World
from tideover.analysis.summary import summarize
from tideover.protocol import history


def run_until(world, condition):
    while not condition():
        world.run_next()


def list_holders(world, group):
    key = (world.store.records[-1].newest_commit.checkpoint_id, group)
    return [host for host in world.get_live_hosts() if key in host.cache]


def test_copies_are_preferred_to_an_upload_if_they_fit():
    """KB-20."""
    world = run_scenario(generate_scenario(30202006))
    assert world.notice_bounds.list_forbidden_counts() == LOSS_COUNTS


@pytest.mark.parametrize("spare_count", [0, 2])
def test_hold_follows_its_commit_to_the_same_node_and_needs_only_the_changed_pages(spare_count):
    """KB-21. Two whole bundles take 26 s, and one and a half 19.5 s."""
    scenario = create_scenario(22, 20, spare_count=spare_count, changed_share=0.5)
    run_scenario(replace(scenario, forbidden_counts=LOSS_COUNTS))


@pytest.mark.parametrize("seed", [0, 2])
def test_squeeze_holds_early_enough_for_the_slowest_copy(seed):
    """LAB-2. One warned node has recently become six times slower."""
    time = 190 + 7 * seed
    faults = (
        Fault(100, "slow_outbound", "node-3", 400),
        Fault(time - 1, "capacity_outage", duration=300),
        Fault(time, "reclaim", "node-3", 200),
        Fault(time + 5, "reclaim", "node_and_replica", 200),
        Fault(time + 40, "reclaim", "unwarned", 200),
    )
    scenario = create_fleet(
        faults, seed=seed, group_count=12, spare_count=0, step_count=400, transfer_seconds=21.5,
        slow_link_factor=6, repair_transfer_count=40, forbidden_counts=LOSS_COUNTS,
    )  # fmt: skip
    scenario.settings["checkpoint_interval_seconds"] = 40.0
    world = run_scenario(scenario)
    hold = next(item for item in select_entries(world, history.Captured) if item.is_hold)
    records = select_entries(world, history.RecordAppended)
    commit_time = next(item.time for item in records if item.checkpoint_id == hold.checkpoint_id)
    assert select_entries(world, history.NoticeReceived)[0].time + 200 - commit_time > 20


def test_commit_is_copied_past_a_receiver_that_has_just_become_slow():
    """KB-4."""
    world = World(create_scenario(0, 0, faults=(), slow_link_factor=50))
    run_until(world, lambda: world.now > 45)
    holders = list_holders(world, 3)
    key = (world.store.records[-1].newest_commit.checkpoint_id, 3)
    world._injector._inject_reclaim(holders, 60)

    def list_receivers():
        hosts = world.get_live_hosts()
        return [
            host
            for host in hosts
            if key in {order.key for order in host.machine.agent.directive.fetches}
        ]

    run_until(world, list_receivers)
    world._injector._inject_slow_inbound(list_receivers(), 70)
    run_until(world, lambda: not any(host.is_alive for host in holders))
    assert list_holders(world, 3)


def test_new_coordinator_does_not_wait_for_a_node_that_was_reclaimed():
    """KB-4."""
    scenario = create_scenario(0, 0, faults=())
    scenario.settings["failure_timeout_seconds"] = 10.0
    world = World(scenario)
    run_until(world, lambda: world.now > 45)
    leader = next(host for host in world.get_live_hosts() if host.machine.coordinator)
    reclaimed = [host for host in world.get_live_hosts() if host is not leader][-1]
    world._injector._inject_false_notice([reclaimed], 2)
    run_until(world, lambda: world.now > 47.5)
    world.kill(reclaimed, is_silent=True)
    world.kill(leader, is_silent=False)
    run_until(world, lambda: select_entries(world, history.RecoveryStarted))
    start_time = select_entries(world, history.CoordinatorStarted)[-1].time
    assert world.now - start_time < 3


def test_bundles_of_groups_without_a_node_do_not_collect_on_one_pair():
    """KB-2."""
    world = World(create_scenario(0, 0, faults=(), group_count=12, boot_seconds=500.0))
    run_until(world, lambda: world.now > 45)
    safe_pair = list_holders(world, 5)
    others = [host for host in world.get_live_hosts() if host not in safe_pair]
    warned = [host for host in others if not host.machine.coordinator][:6]
    world._injector._inject_reclaim(warned, 100)
    run_until(world, lambda: world.now > 150)
    pairs = [frozenset(list_holders(world, group)) for group in range(12)]
    assert min(map(len, pairs)) >= 2
    assert max(map(pairs.count, pairs)) <= 2


def run_early_ends(notice_count, replaces_coordinator=False):
    """Each warned node ends 50 s into its notice of 120 s. Return the number of rollbacks."""
    world = World(create_fleet((), 2000, group_count=4, spare_count=3, step_count=330))

    def reclaim_coordinator():
        hosts = [item for item in world.get_live_hosts() if item.machine.coordinator]
        world._injector._inject_reclaim(hosts, 120)

    for index in range(notice_count):
        run_until(world, lambda index=index: world.now > 60 + 120 * index)
        hosts = world.get_live_hosts()
        host = next(item for item in hosts if item.instances and not item.machine.coordinator)
        world._injector._inject_false_notice([host], 120)
        world.call_later(50, world.kill, host, False)
        if replaces_coordinator and not index:
            world.call_later(80, reclaim_coordinator)
    world.run()
    return summarize(world.entries, "finished").rollback_count


@pytest.mark.parametrize("replaces_coordinator", [False, True])
def test_ranks_leave_at_once_after_a_warned_node_has_ended_early(replaces_coordinator):
    """KB-22."""
    assert run_early_ends(3, replaces_coordinator) <= 1


@pytest.mark.xfail(strict=True, reason="KB-22: the first node that ends early costs a rollback")
def test_first_warned_node_that_ends_early_causes_no_rollback():
    assert run_early_ends(1) == 0


@pytest.mark.xfail(strict=True, reason="KB-23: a notice before the first commit gets no shadow")
def test_notice_before_the_first_commit_gets_a_shadow():
    faults = [Fault(2, "reclaim", "follower", 120)]
    world = run_scenario(create_fleet(faults, group_count=4, step_count=200, catch_up_rate=0.3))
    assert [item.method for item in select_entries(world, history.TakeoverFinished)] == ["live"]
