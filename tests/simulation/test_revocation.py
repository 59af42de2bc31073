"""A commit is revoked only when that lets the job run."""

import pytest

from tests.simulation.run import check_world, run_seeds, select_entries
from tests.simulation.scenarios import Fault, Scenario
from tests.simulation.world import World
from tideover.protocol import history


@pytest.mark.parametrize("outage_seconds", [15, 30, 55])
@pytest.mark.parametrize("kind", ["pause", "partition"])
@pytest.mark.parametrize("seed", range(3))
def test_commit_survives_an_outage_of_all_nodes_but_the_coordinator(seed, kind, outage_seconds):
    """CORE-107."""
    settings = {"store_interval_seconds": 1000.0}
    scenario = Scenario(seed=seed, group_count=4, spare_count=0, step_count=60, settings=settings)
    world = World(scenario)
    while world.now < 10:
        world.run_next()
    hosts = [host for host in world.get_live_hosts() if not host.machine.coordinator]
    injector = world._injector
    injector.quiet_time = world.now + outage_seconds
    if kind == "pause":
        injector._inject_pause(hosts, outage_seconds)
    else:
        injector._inject_store_partition(hosts, outage_seconds)
        for host in hosts:
            injector._inject_isolation([host], outage_seconds)
    world.run()
    assert select_entries(world, history.RecoveryStarted)
    assert "revoke" not in {record.kind for record in world.store.records}
    assert not any(verdict.violations for verdict in check_world(world))


def test_cut_off_holders_pass_the_commit_on_through_the_store():
    """CORE-206."""
    for world in run_seeds(
        Fault(5, "isolation", "node_and_replica", 1000),
        group_count=4,
        spare_count=2,
        settings={"store_interval_seconds": 1000.0},
        forbidden_counts=("revocation_count",),
    ):
        assert select_entries(world, history.JobEnded)[0].time < 100


@pytest.mark.parametrize("kind", ["pause", "silent_kill"])
@pytest.mark.parametrize("seed", range(2))
def test_commit_survives_paused_holders_beside_ready_spares(seed, kind):
    """KB-3. 120 s are at stake, and the holders are silent for 7 failure timeouts or for ever."""
    settings = {"store_interval_seconds": 1000.0, "max_loss_seconds": 600.0}
    world = World(
        Scenario(seed=seed, group_count=4, spare_count=2, step_count=330, settings=settings)
    )
    while world.now < 120:
        world.run_next()
    pairs = world.store.records[-1].newest_commit.holders
    hosts = next(
        hosts
        for hosts in ([world.hosts[node_id] for node_id in pair] for pair in pairs)
        if not any(host.machine.coordinator for host in hosts)
    )
    world._injector.quiet_time = world.now + 21
    getattr(world._injector, f"_inject_{kind}")(hosts, 21)
    world.run()
    times = [record.observed_seconds for record in world.store.records if record.kind == "revoke"]
    assert not times if kind == "pause" else 140 < times[0] < 165
    assert not any(verdict.violations for verdict in check_world(world))
