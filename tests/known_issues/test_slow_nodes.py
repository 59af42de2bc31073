"""Open bug: the runtime's own load counts as a node's slowness."""

import pytest
from msgspec.structs import replace

from tests.harness.commands import require_precondition
from tests.simulation.scenarios import Scenario
from tests.simulation.test_slow_nodes import list_moves
from tests.simulation.world import World
from tideover.protocol.messages import CpuSpeed

# A node reports a measured speed for this long.
SAMPLE_SECONDS = 10.0


def set_slow(host, is_slow):
    speed = CpuSpeed(1 if is_slow else 3, host._measurements.speed.cpu_set_id)
    host._measurements = replace(host._measurements, speed=speed)


def run_until(world, predicate):
    while not (result := predicate()):
        require_precondition(world.now < 2000, "the simulation reaches the condition")
        world.run_next()
    return result


@pytest.mark.xfail(strict=True, reason="LAB-1, KB-26: a group moves off a slow node and back")
def test_group_stays_on_a_node_that_was_slow_only_while_it_received_the_group():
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
    set_slow(source, True)
    run_until(world, lambda: target.instances)
    set_slow(source, False)
    set_slow(target, True)
    run_until(world, lambda: any(item.generation for item in target.instances.values()))
    world.call_later(SAMPLE_SECONDS, set_slow, target, False)
    run_until(world, lambda: world.store.records[-1].outcome)
    assert list_moves(world) == [(source.id, target.id)]
