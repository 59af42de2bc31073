"""`tideover checkpoint` confirms all earlier work, also where no step measures it."""

import pytest

from tests.simulation.run import run_seeds, select_entries
from tests.simulation.scenarios import Fault
from tideover.protocol import history

SETTINGS = {
    "checkpoint_interval_seconds": 100.0,
    "store_interval_seconds": 1000.0,
    "max_loss_seconds": 600.0,
}


def find_confirmed_commit(world):
    """Return the newest store commit at the time of the only request's answer."""
    [(_, step)], [tail] = world._injector.saves, world._injector.save_tails
    commit = tail.newest_store_commit
    assert commit.step == step
    return commit


def check_confirmed_commit(world):
    """It must have the iterations that preceded the first loss of a node."""
    fault_time = select_entries(world, history.NodeKilled)[0].time
    steps = select_entries(world, history.StepReached)
    iteration_count = sum(item.time < fault_time for item in steps)
    commit = find_confirmed_commit(world)
    images = world.invariants.images[commit.checkpoint_id].values()
    assert min(image.iteration for image in images) >= iteration_count - 1 > 40
    assert not commit.is_final


@pytest.mark.parametrize("boundary_stride", [0, 1])
@pytest.mark.parametrize(
    "faults",
    [
        (Fault(30, "silent_kill", "follower"), Fault(30.1, "save_request")),
        (Fault(30, "silent_kill", "coordinator"), Fault(30.1, "save_request")),
        (Fault(30, "kill", "follower"), Fault(36, "save_request")),
        (Fault(30, "kill", "node_and_replica"), Fault(45, "save_request")),
        (
            Fault(30, "kill", "follower"),
            Fault(34, "drain", "coordinator"),
            Fault(42, "save_request"),
        ),
        (
            Fault(29, "capacity_outage", duration=20),
            Fault(30, "kill", "follower"),
            Fault(31, "kill", "coordinator"),
            Fault(40, "save_request"),
        ),
    ],
)
def test_confirmed_checkpoint_has_the_work_that_a_rollback_undid(faults, boundary_stride):
    """CORE-101."""
    for world in run_seeds(
        *faults,
        seed_count=3,
        group_count=4,
        step_count=300,
        boundary_stride=boundary_stride,
        settings=SETTINGS,
    ):
        check_confirmed_commit(world)


@pytest.mark.parametrize("boundary_stride", [0, 1])
@pytest.mark.parametrize(
    ("group_count", "faults"),
    [
        (1, (Fault(31, "kill", "owner"), Fault(45, "save_request"))),
        (1, (Fault(31, "silent_kill", "owner"), Fault(45, "save_request"))),
        (4, (Fault(31, "kill", "all"), Fault(50, "save_request"))),
        (4, (Fault(31, "kill", "follower"), Fault(35, "save_request"), Fault(38, "kill", "all"))),
    ],
)
def test_confirmed_checkpoint_has_the_work_of_hosts_that_are_all_lost(
    group_count, faults, boundary_stride
):
    """CORE-601."""
    for world in run_seeds(
        *faults,
        seed_count=3,
        group_count=group_count,
        step_count=300,
        boundary_stride=boundary_stride,
        settings=SETTINGS,
    ):
        check_confirmed_commit(world)


def test_takeovers_and_pauses_do_not_delay_a_request():
    faults = (Fault(30, "no_capacity", "follower", 8), Fault(50, "save_request"))
    for world in run_seeds(
        *faults, spare_count=0, step_count=200, boundary_stride=0, settings=SETTINGS
    ):
        request = select_entries(world, history.FaultInjected)[-1]
        assert world._injector.saves[0][0] - request.time < 5


def test_confirmed_checkpoint_of_long_steps_is_at_a_boundary():
    """OPS-108."""
    for world in run_seeds(
        Fault(3, "save_request"),
        step_count=5,
        step_seconds=20.0,
        time_spread=0.05,
        settings=SETTINGS | {"max_loss_seconds": 60.0, "step_timeout_seconds": 100.0},
    ):
        commit = find_confirmed_commit(world)
        assert (commit.step, commit.is_boundary) == (2, True)


def test_request_returns_inside_a_step_that_is_much_longer_than_the_others():
    settings = SETTINGS | {"step_timeout_seconds": 1000.0}
    for world in run_seeds(Fault(8, "save_request"), long_steps=((5, 90.0),), settings=settings):
        assert find_confirmed_commit(world).is_mid_step
