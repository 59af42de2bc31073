"""Files that the groups share: holds, waits for the store and for peers, and delayed cuts."""

from dataclasses import replace

import pytest

from tests.simulation import mutations
from tests.simulation.files import FileServer
from tests.simulation.invariants import InvariantError
from tests.simulation.run import list_counts, run_scenario, run_seeds, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, Fault, Scenario
from tests.simulation.test_job_end import list_outcomes, run_until
from tests.simulation.test_time_at_risk import list_problems
from tests.simulation.world import World
from tideover.protocol import history

FILES = Scenario(has_shared_files=True, step_count=60)
LONG_CALL_SETTINGS = {
    "max_loss_seconds": 50.0,
    "checkpoint_interval_seconds": 3.0,
    "step_timeout_seconds": 600.0,
}
# The first obstacle begins just before a cut is due. Each lasts for less than half of the bound.
DELAYED_CUT = Scenario(
    step_count=250,
    time_spread=0.0,
    settings={"checkpoint_interval_seconds": 23.0},
    faults=tuple(Fault(time, "obstacle", "node-1", 14) for time in (21, 60, 91)),
)


def roll_back_to_a_hold_that_one_group_has_not_left():
    """KB-1. Group 2 misses the order to resume, group 1 appends to its file and then crashes."""
    faults = (Fault(0, "capacity_outage", duration=20), Fault(3, "false_notice", "node-1", 2))
    settings = {"checkpoint_interval_seconds": 20.0}  # A due cut would keep the writer stopped.
    world = World(replace(FILES, spare_count=0, time_spread=0.0, settings=settings, faults=faults))
    run_until(world, lambda: world.now > 2)
    leader, writer_host, held_host = (world.hosts[f"node-{index}"] for index in range(3))
    (writer,), (held,) = writer_host.instances.values(), held_host.instances.values()
    run_until(world, lambda: held.position == world.store.records[-1].newest_commit.checkpoint_id)
    run_until(world, lambda: leader.machine.coordinator._checkpoints.hold is None)
    links = [(leader.id, held_host.id), (held_host.id, leader.id)]
    world.network.block(links)
    world.call_later(1.0, world.network.unblock, links)
    world._injector._inject_connection_reset([held_host], 0.0)
    resumed_at = world.now
    run_until(world, lambda: world.now > resumed_at + 0.2)
    assert (writer.group, writer.is_held, held.group, held.is_held) == (1, False, 2, True)
    writer_host.run(writer.fail, "crash")
    world.run()
    assert not any(item.group == 2 for item in select_entries(world, history.Loaded))


@pytest.mark.parametrize(
    "mutate", [mutations.remove_hold_fence, mutations.resume_before_confirmation]
)
def test_simulator_catches_an_append_that_survives_a_rollback(monkeypatch, mutate):
    roll_back_to_a_hold_that_one_group_has_not_left()
    mutate(monkeypatch)
    with pytest.raises(InvariantError, match=r"^P3: .* appends line \d+ to a file of"):
        roll_back_to_a_hold_that_one_group_has_not_left()


@pytest.mark.parametrize("selector", ["follower", "coordinator"])
def test_takeover_in_an_outage_repeats_no_step_of_waiting_writers(selector):
    faults = (Fault(3, "store_outage", "all", 40), Fault(10, "reclaim", selector, 12))
    worlds = run_seeds(*faults, has_shared_files=True, forbidden_counts=LOSS_COUNTS)
    assert all(list_counts(worlds, "takeover_count"))


def test_wait_for_the_store_does_not_count_as_an_obstacle_or_a_hang(monkeypatch):
    """EXT-1, CORE-104. The notice keeps the coordinator trying to cut."""
    faults = (Fault(3, "store_outage", "all", 60), Fault(10, "false_notice", "follower", 50))
    scenario = replace(FILES, can_refuse_calls=False, faults=faults)
    world = run_scenario(scenario)
    assert list_outcomes(world) == ["finished"]
    assert list_counts([world], "rollback_count") == [0]
    mutations.blame_program_for_waits(monkeypatch)
    with pytest.raises(InvariantError, match="a correct program failed"):
        run_scenario(scenario)


@pytest.mark.parametrize("can_refuse_calls", [False, True])
def test_node_whose_file_calls_wait_for_the_store_is_evicted(can_refuse_calls):
    """CORE-106."""
    fault = Fault(3, "store_partition", "node-1", 500)
    world = run_scenario(replace(FILES, can_refuse_calls=can_refuse_calls, faults=(fault,)))
    assert list_problems(world, "evicting node-1: it cannot use the store")
    assert select_entries(world, history.JobEnded)[0].time < 100


def test_call_that_a_peer_never_answers_leads_to_a_rollback():
    world = World(FILES)
    run_until(world, lambda: world.now > 5)
    (instance,) = world.hosts["node-1"].instances.values()
    instance.files._serve_append = lambda *arguments: delattr(instance.files, "_serve_append")
    world.run()
    assert list_outcomes(world) == ["finished"]
    assert len(list_problems(world, "a file call gets no answer")) == 1


def delay_append(monkeypatch, seconds):
    """Make every execution of group 0's append of line 10 take `seconds`."""
    serve_append = FileServer._serve_append

    def serve_slowly(server, writer, line):
        delay = seconds if (writer._instance.group, line) == (0, 10) else 0.0
        server._call_later(delay, serve_append, server, writer, line)

    monkeypatch.setattr(FileServer, "_serve_append", serve_slowly)


def test_long_call_to_a_peer_causes_no_rollback(monkeypatch):
    """CORE-301."""
    delay_append(monkeypatch, 22)
    world = run_scenario(replace(FILES, settings=LONG_CALL_SETTINGS))
    assert list_outcomes(world) == ["finished"]
    assert list_counts([world], "rollback_count") == [0]


def test_call_to_a_peer_that_is_always_too_long_fails_the_job(monkeypatch):
    """CORE-301."""
    delay_append(monkeypatch, 100)
    message = "could not be saved for 25s, in 3 attempts.* waits for another node"
    with pytest.raises(InvariantError, match=message):
        run_scenario(replace(FILES, settings=LONG_CALL_SETTINGS))


def test_delayed_cut_keeps_the_bound_and_later_cuts_start_earlier(monkeypatch):
    """CORE-105, KB-24. `check_risk` requires the bound."""
    world = run_scenario(DELAYED_CUT)
    assert list_outcomes(world) == ["finished"]
    assert len(list_problems(world, "no checkpoint can be taken within --max-loss")) == 1
    assert list_counts([world], "rollback_count") == [1]
    mutations.lift_pause_for_obstacles(monkeypatch)
    with pytest.raises(InvariantError, match=r"^P4: .* at risk"):
        run_scenario(DELAYED_CUT)
