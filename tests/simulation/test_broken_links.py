"""A broken connection causes a rollback, although its report goes to a suspended coordinator."""

import pytest

from tests.simulation.scenarios import FAILURE_TIMEOUT_SECONDS, Scenario
from tests.simulation.world import World
from tideover.protocol import events, history
from tideover.protocol.messages import LinkFailure


def run_for(world, seconds):
    end_time = world.now + seconds
    while world.now < end_time:
        world.run_next()


@pytest.mark.parametrize("is_permanent", [True, False])
def test_next_coordinator_learns_of_a_broken_connection(is_permanent):
    """CORE-801. A connection that could not be opened is tried again, so it needs no rollback."""
    world = World(Scenario(step_count=1000))
    run_for(world, 5)
    leader = world.hosts[world.store.records[-1].leader.node_id]
    plan = leader.machine.agent.plan
    own_route, peer_route, *_ = (route for route in plan.routes if route.node_id != leader.id)
    failure = LinkFailure(
        peer_route.node_id, plan.header.generation, peer_route.instance_id, own_route.instance_id
    )
    # The successor waits for the peer's node, and the former coordinator returns meanwhile.
    world._injector._inject_pause([leader], 1.7 * FAILURE_TIMEOUT_SECONDS)
    world._injector._inject_pause([world.hosts[peer_route.node_id]], 1.9 * FAILURE_TIMEOUT_SECONDS)
    world.hosts[own_route.node_id].deliver(events.LinkFailed(failure, is_permanent))
    run_for(world, 10 * FAILURE_TIMEOUT_SECONDS)

    assert world.store.records[-1].leader.node_id != leader.id
    reasons = [item.reason for item in world.entries if isinstance(item, history.RecoveryStarted)]
    assert reasons == [f"a rank's connection to {peer_route.node_id} is broken"] * is_permanent
