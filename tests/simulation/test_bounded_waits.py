"""KB-39, KB-46: the coordinator's waits have a bound or a message."""

from dataclasses import replace

import pytest

from tests.simulation.network import STORE, Network
from tests.simulation.run import run_scenario, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, Fault, Scenario
from tests.simulation.test_failure_counts import run_until_outcome
from tests.simulation.test_job_end import run_until
from tests.simulation.test_time_at_risk import FAULT_SECONDS, SCENARIO, list_problems
from tests.simulation.world import World
from tideover.protocol import history


def block_links(monkeypatch, is_blocked):
    """`is_blocked` gets the set of the ids of two nodes."""
    can_send = Network.can_send

    def can_pass_firewall(network, *node_ids):
        is_link = STORE not in node_ids and len(set(node_ids)) == 2
        return can_send(network, *node_ids) and not (is_link and is_blocked(set(node_ids)))

    monkeypatch.setattr(Network, "can_send", can_pass_firewall)


@pytest.mark.parametrize("group_count", [1, 2])
def test_store_takes_the_copies_if_the_link_between_the_only_two_nodes_is_slow(group_count):
    scenario = replace(
        SCENARIO,
        group_count=group_count,
        spare_count=2 - group_count,
        slow_link_factor=5000,
    )
    world = World(scenario)
    run_until(world, lambda: world.now > 5)
    world.scenario = replace(scenario, slow_paths=(("node-0", "node-1"), ("node-1", "node-0")))
    assert run_until_outcome(world).state == "finished"
    assert world.now < 150
    assert not list_problems(world, "evicting")


@pytest.mark.parametrize("selector", ["follower", "coordinator"])
def test_one_of_two_nodes_is_evicted_if_its_uploads_are_slow_too(selector):
    fault = Fault(5, "slow_link", selector, FAULT_SECONDS)
    scenario = replace(SCENARIO, group_count=2, spare_count=0, store_bundle_seconds=0.2)
    world = run_scenario(replace(scenario, faults=(fault,)))
    (node_id,) = select_entries(world, history.FaultInjected)[0].member_ids
    (message,) = list_problems(world, "its link is slow")
    assert message.startswith(f"evicting {node_id}")


def test_nodes_say_that_the_election_waits_for_the_store():
    faults = (Fault(4, "store_outage", "all", 40), Fault(5, "kill", "coordinator"))
    world = run_scenario(Scenario(faults=faults))
    assert len(list_problems(world, "waits for the store, without which no other")) == 3


def test_node_names_the_address_that_a_firewall_blocks(monkeypatch):
    block_links(monkeypatch, lambda _: True)
    world = World(Scenario(group_count=2, spare_count=0))
    run_until(world, lambda: world.now > 20)
    (message,) = list_problems(world, "check the firewall")
    assert message.endswith(world.store.records[-1].leader.address)


@pytest.mark.parametrize("group_count", [3, 6])
def test_job_stops_if_a_firewall_admits_only_the_coordinator(monkeypatch, group_count):
    world = World(Scenario(group_count=group_count))

    def is_blocked(node_ids):
        leader = world.store.records[-1].leader
        return leader is None or leader.node_id not in node_ids

    block_links(monkeypatch, is_blocked)
    outcome = run_until_outcome(world, lambda: len(world.hosts) > 20 * group_count)
    assert outcome.message.startswith("giving up")


def test_forced_shadow_that_does_not_catch_up_ends_long_before_the_notice():
    scenario = Scenario(
        step_count=500,
        transfer_seconds=2.0,
        catch_up_rate=0.0,
        settings={"forces_shadows": True, "max_loss_seconds": 600.0},
        faults=(Fault(20, "reclaim", "owner", 480),),
        forbidden_counts=LOSS_COUNTS,
    )
    (takeover,) = select_entries(run_scenario(scenario), history.TakeoverFinished)
    assert (takeover.method, takeover.time < 100) == ("live", True)
