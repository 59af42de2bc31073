"""Takeovers that overlap with each other, or with a loss. `node-3` is the spare of three nodes."""

import pytest

from tests.simulation.run import list_counts, run_seeds, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, Fault
from tideover.protocol import history


@pytest.mark.parametrize("gap_seconds", [0.1, 1.5])
@pytest.mark.parametrize("uses_shadows", [False, True])
def test_staggered_burst_with_enough_spares_holds_once(gap_seconds, uses_shadows):
    for world in run_seeds(
        *(Fault(20 + gap_seconds * index, "reclaim", f"node-{index}", 40) for index in (1, 2, 3)),
        group_count=8,
        spare_count=3,
        setup_seconds=4.0,
        transfer_seconds=1.0,
        step_count=100,
        settings={"checkpoint_interval_seconds": None, "uses_shadows": uses_shadows},
        forbidden_counts=LOSS_COUNTS,
    ):
        assert len(select_entries(world, history.TakeoverFinished)) >= 2
        captures = select_entries(world, history.Captured)
        assert len({entry.checkpoint_id for entry in captures if entry.is_hold}) == 1


@pytest.mark.parametrize("side", ["source", "target"])
@pytest.mark.parametrize("kind", ["kill", "silent_kill"])
def test_loss_of_either_side_at_any_point(side, kind):
    for index in range(12):
        worlds = run_seeds(
            Fault(5, "reclaim", "node-1", 12),
            Fault(4, kind, side, trigger="takeover", delay=0.25 * index),
            seed_count=1,
        )
        assert len(select_entries(worlds[0], history.FaultInjected)) == 2
        assert list_counts(worlds, "relaunch_count") == [0]
