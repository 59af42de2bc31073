"""The cut anywhere: programs without steps, messages in flight, obstacles and deadlocks."""

from dataclasses import replace

import pytest

from tests.simulation import mutations
from tests.simulation.invariants import InvariantError
from tests.simulation.run import list_counts, run_scenario, run_seeds, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, Fault, Scenario
from tests.simulation.test_job_end import list_outcomes
from tideover.protocol import history

DEFAULT_TIMEOUT = {"is_step_timeout_fixed": False}
NO_STEPS = Scenario(
    boundary_stride=0, step_count=100, step_seconds=0.05, wire_seconds=0.2, capture_seconds=0.5
)
LONG_STEPS = Scenario(step_count=3, step_seconds=40.0, settings=DEFAULT_TIMEOUT)

SEPARATE_OBSTACLES = Scenario(
    step_count=120,
    faults=tuple(Fault(3 + 20 * index, "obstacle", "node-1", 12) for index in (0, 1)),
)


def list_commits(world):
    """Return each commit as it was first recorded."""
    commits = {}
    for record in world.store.records:
        for commit in record.commits:
            commits.setdefault(commit.checkpoint_id, commit)
    return list(commits.values())


def test_program_without_steps_is_committed_at_the_interval():
    world = run_scenario(NO_STEPS)
    commits = list_commits(world)
    assert [commit.cut_number for commit in commits] == list(range(1, len(commits) + 1))
    assert {(commit.step, commit.is_boundary) for commit in commits} == {(0, False)}
    assert len(commits) > world.now / (2 * world.parameters.checkpoint_interval_seconds)
    images = (image for item in world.invariants.images.values() for image in item.values())
    assert any(len(image.inbox) > 1 for image in images)


@pytest.mark.parametrize("selector", ["follower", "coordinator", "all"])
@pytest.mark.parametrize("scenario", [NO_STEPS, LONG_STEPS], ids=["no_steps", "long_steps"])
def test_takeover_needs_no_boundary(scenario, selector):
    for seed in range(4):
        faults = (Fault(5, "reclaim", selector, 12),)
        world = run_scenario(
            replace(scenario, seed=seed, faults=faults, forbidden_counts=LOSS_COUNTS)
        )
        assert list_counts([world], "takeover_count") == [3 if selector == "all" else 1]


def test_rollback_inside_a_long_step_loses_less_than_the_step():
    world = run_scenario(replace(LONG_STEPS, faults=(Fault(15, "kill", "follower"),)))
    [fault] = select_entries(world, history.FaultInjected)
    position = select_entries(world, history.Loaded)[0].checkpoint_id
    captures = select_entries(world, history.Captured)
    assert fault.time - next(item.time for item in captures if item.checkpoint_id == position) < 6


def test_each_boundary_between_long_steps_reaches_the_store():
    world = run_scenario(replace(LONG_STEPS, time_spread=0.05))
    commits = (record.newest_boundary_commit for record in world.store.records)
    assert {commit.step for commit in commits if commit} == {1, 2, 3}


def test_first_step_is_committed_whatever_the_interval():
    for world in run_seeds(settings={"checkpoint_interval_seconds": 20.0}, step_count=10):
        commits = [(item.step, item.is_boundary, item.stage) for item in list_commits(world)]
        assert commits == [
            (0, False, "collectives"),
            (1, True, "steps"),
            (10, True, "return"),
            (10, False, "epilogue"),
        ]


@pytest.mark.parametrize("stride", [0, 1])
@pytest.mark.parametrize(("seconds", "expected"), [(8, ["finished"]), (20, ["failed", "finished"])])
def test_obstacle_fails_the_job_only_after_half_of_max_loss(seconds, expected, stride):
    fault = Fault(3, "obstacle", "follower", seconds)
    for world in run_seeds(fault, step_count=80, boundary_stride=stride):
        assert list_outcomes(world) == expected


@pytest.mark.parametrize("stride", [0, 1])
def test_deadlock_is_diagnosed_despite_frequent_cuts(stride):
    settings = {"checkpoint_interval_seconds": 0.1, **DEFAULT_TIMEOUT}
    for world in run_seeds(
        Fault(3, "deadlock", "follower"), boundary_stride=stride, settings=settings
    ):
        failure = select_entries(world, history.JobEnded)[0]
        assert failure.outcome.message.startswith("deadlock") and failure.time < 20


def test_crashes_of_a_program_without_steps_do_not_add_up():
    faults = [Fault(3 + 12 * index, "rank_crash", "follower") for index in range(7)]
    for world in run_seeds(*faults, boundary_stride=0, step_count=250, seed_count=2):
        assert list_outcomes(world) == ["finished"]


@pytest.mark.parametrize(
    ("mutate", "scenario", "message"),
    [
        (mutations.save_before_drain, replace(NO_STEPS, capture_seconds=0.01), "no consistent cut"),
        (mutations.thaw_after_own_capture, NO_STEPS, "no consistent cut"),
        (mutations.save_before_all_are_frozen, NO_STEPS, "not frozen|no consistent cut"),
        (mutations.label_every_cut_as_boundary, LONG_STEPS, "not at a step boundary"),
        (mutations.order_commits_by_step, replace(NO_STEPS, upload_seconds=5.0), "supersedes"),
        (mutations.retire_newest_boundary, LONG_STEPS, "retires the newest boundary"),
        (mutations.return_before_flush, Scenario(), "returns before"),
        (mutations.label_every_cut_as_return, Scenario(), "has stage=return"),
        (mutations.add_up_separate_obstacles, SEPARATE_OBSTACLES, "a correct program failed"),
    ],
    ids=lambda item: getattr(item, "__name__", ""),
)
def test_simulator_catches_the_defect(monkeypatch, mutate, scenario, message):
    run_scenario(scenario)
    mutate(monkeypatch)
    with pytest.raises(InvariantError, match=message):
        run_scenario(scenario)
