"""Each deliberate defect is caught by the simulator's invariants, and by the checker alone."""

import contextlib
from dataclasses import replace

import pytest

from tests.simulation import mutations
from tests.simulation.invariants import InvariantError, Invariants
from tests.simulation.run import check_world, run_scenario
from tests.simulation.scenarios import Fault, Scenario
from tests.simulation.world import World

# The slow flush keeps an older checkpoint in the caches, and the store behind the memory level.
SUDDEN_LOSS = Scenario(step_count=50, upload_seconds=3, faults=(Fault(14.5, "kill", "node-1"),))
EARLIER_LOSS = replace(SUDDEN_LOSS, faults=(Fault(13.5, "kill", "node-1"),))
LOSS_DURING_COPY = Scenario(
    transfer_seconds=1, faults=(Fault(4, "kill", "node-1", trigger="snapshot", delay=1.2),)
)
FULL_NOTICE = Scenario(faults=(Fault(4, "reclaim", "node-1", 12),))
SHORT_NOTICE = Scenario(
    step_count=40,
    settings={"max_loss_seconds": 6.0},
    faults=(Fault(12, "reclaim", "node-1", 0.01),),
)
CASES = [
    *(
        (mutate, scenario, promise)
        for scenario in (SUDDEN_LOSS, EARLIER_LOSS)
        for mutate, promise in [
            (mutations.commit_on_one_copy, "P1"),
            (mutations.release_early, "P1"),
            (mutations.skip_epoch_check, "P2"),
            (mutations.restore_older_commit, "P2"),
            (mutations.revoke_without_cause, "P2"),
        ]
    ),
    (mutations.accept_piece_of_another_step, EARLIER_LOSS, "P2"),
    (mutations.publish_before_commit, LOSS_DURING_COPY, "P3"),
    (mutations.never_checkpoint_again, SHORT_NOTICE, "P4"),
    (mutations.relaunch_on_notice, FULL_NOTICE, "P5"),
]
for_each_case = pytest.mark.parametrize(
    ("mutate", "scenario", "promise"), CASES, ids=[case[0].__name__ for case in CASES]
)


@pytest.mark.parametrize(
    "scenario", [SUDDEN_LOSS, EARLIER_LOSS, LOSS_DURING_COPY, FULL_NOTICE, SHORT_NOTICE]
)
def test_scenario_keeps_every_promise_without_a_defect(scenario):
    assert {verdict.status for verdict in check_world(run_scenario(scenario))} == {"kept"}


@for_each_case
def test_simulator_catches_the_defect(monkeypatch, mutate, scenario, promise):
    mutate(monkeypatch)
    # The ground truth covers safety and the time at risk. The checker finds a relaunch.
    expected = f"^{promise}" if promise <= "P4" else f"^check {promise}"
    with pytest.raises(InvariantError, match=expected):
        run_scenario(scenario)


@pytest.mark.parametrize("kill_time", [12.5, 13.0, 13.5, 14.0, 14.5, 15.0])
def test_piece_of_another_step_is_caught_whenever_one_is_loaded(monkeypatch, kill_time):
    """The defect has no effect unless a cache holds an older checkpoint at the rollback."""
    scenario = replace(SUDDEN_LOSS, faults=(Fault(kill_time, "kill", "node-1"),))
    expected_entries = run_scenario(scenario).entries
    mutations.accept_piece_of_another_step(monkeypatch)
    error = None
    try:
        assert run_scenario(scenario).entries == expected_entries
    except InvariantError as raised_error:
        error = raised_error
    assert error is None or str(error).startswith("P2")


@for_each_case
def test_checker_alone_catches_the_defect(monkeypatch, mutate, scenario, promise):
    mutate(monkeypatch)
    for name in dir(Invariants):
        if name.startswith(("check_", "observe_")):
            monkeypatch.setattr(Invariants, name, lambda *arguments: None)
    world = World(scenario)
    with contextlib.suppress(InvariantError):  # A defect can also keep the job from finishing.
        world.run()
    assert promise in {item.promise for item in check_world(world) if item.violations}
