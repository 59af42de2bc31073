"""Steps, and code after `job.run`, that last far longer than the mean step."""

import pytest

from tests.simulation.run import list_counts, run_seeds
from tests.simulation.scenarios import LOSS_COUNTS, Fault
from tests.simulation.test_job_end import list_outcomes
from tests.simulation.test_operations import RARE_CHECKPOINTS


@pytest.mark.parametrize("step_seconds", [8.0, 60.0])
@pytest.mark.parametrize("notice_time", range(22, 40, 3))
def test_notice_without_replacement_allows_for_periodic_long_step(notice_time, step_seconds):
    run_seeds(
        Fault(0, "capacity_outage", duration=65),
        Fault(notice_time, "reclaim", "follower", 20),
        spare_count=0,
        step_count=100,
        long_steps=tuple((step, step_seconds) for step in range(20, 100, 20)),
        settings={**RARE_CHECKPOINTS, "is_step_timeout_fixed": False},
        forbidden_counts=LOSS_COUNTS,
        seed_count=1,
    )


@pytest.mark.parametrize("step", [0, 10, 30])
def test_default_step_timeout_fails_no_long_step_or_merge(step):
    settings = {"is_step_timeout_fixed": False}
    [world] = run_seeds(
        long_steps=((step, 400.0),), settings=settings, forbidden_counts=LOSS_COUNTS, seed_count=1
    )
    assert list_outcomes(world) == ["finished"]


def test_notice_after_last_step_moves_only_its_own_ranks():
    worlds = run_seeds(
        Fault(10, "reclaim", "follower", 12),
        step_count=5,
        long_steps=((5, 30.0),),
        forbidden_counts=LOSS_COUNTS,
    )
    assert set(list_counts(worlds, "takeover_count")) == {1}
