"""What fits into the notice is saved. `NoticeBounds` checks that in every run."""

from dataclasses import replace

import pytest

from tests.simulation import mutations
from tests.simulation.invariants import InvariantError
from tests.simulation.run import list_counts, run_scenario, run_seeds, select_entries
from tests.simulation.scenarios import (
    FIRST_LINK_SEED,
    LOSS_COUNTS,
    Fault,
    Scenario,
    generate_scenario,
)
from tideover.protocol import history

# 40 GB at 25 Gbit/s.
TRANSFER_SECONDS = 13.0


def create_scenario(notice_seconds, delay_seconds, **changes):
    """Warn a node and its partner `delay_seconds` after the start of a checkpoint."""
    scenario = Scenario(
        faults=(
            Fault(30, "reclaim", "node_and_replica", notice_seconds, "snapshot", delay_seconds),
        ),
        group_count=6,
        spare_count=0,
        step_count=150,
        step_seconds=0.7,
        time_spread=0.05,
        transfer_seconds=TRANSFER_SECONDS,
        is_link_shared=True,
        store_bundle_seconds=4.0,
        boot_seconds=45.0,
        settings={
            "checkpoint_interval_seconds": 60.0,
            "store_interval_seconds": 6000.0,
            "max_loss_seconds": 600.0,
            "skips_final_flush": True,
        },
    )
    return replace(scenario, **changes)


@pytest.mark.parametrize("spare_count", [0, 2])
@pytest.mark.parametrize("delay_seconds", [3, 10.5, 20])
@pytest.mark.parametrize(
    ("notice_seconds", "expected"),
    [(16, ("revocation_count",)), (24, ("revocation_count",)), (30, LOSS_COUNTS)],
)
def test_notice_to_node_and_partner_loses_nothing_that_fits(
    notice_seconds, expected, delay_seconds, spare_count
):
    """FLEET-1."""
    world = run_scenario(create_scenario(notice_seconds, delay_seconds, spare_count=spare_count))
    assert world.notice_bounds.list_forbidden_counts() == expected


@pytest.mark.parametrize("boot_seconds", [2, 3, 6, 7])
def test_squeeze_is_saved_before_its_deadlines(boot_seconds):
    """The squeeze of tests/faults/test_capacity.py, with each kill at its deadline."""
    worlds = run_seeds(
        Fault(1, "reclaim", "node_and_replica", 5, "store_flush"),
        Fault(1, "reclaim", "unwarned", 5, "takeover", 0.5),
        Fault(1, "reclaim", "newest", 5, "takeover", 3),
        group_count=8,
        step_count=100,
        step_seconds=0.1,
        boot_seconds=boot_seconds,
        settings={
            "checkpoint_interval_seconds": 0.3,
            "store_interval_seconds": 2.0,
            "pack_delay_seconds": None,
        },
        forbidden_counts=("revocation_count", "recomputed_step_count"),
    )
    assert set(list_counts(worlds, "injected_fault_count")) == {3}
    assert min(list_counts(worlds, "takeover_count")) >= 3


def test_pause_without_packing_is_saved_before_the_deadline():
    """Likewise for the pause: no step is repeated after the later loss of every node."""
    for world in run_seeds(
        Fault(1, "reclaim", "owner", 3),
        Fault(8, "kill", "all"),
        group_count=4,
        spare_count=0,
        step_seconds=0.1,
        boot_seconds=40,  # No replacement ends the pause before the kill.
        settings={"store_interval_seconds": 3600.0, "pack_delay_seconds": None},
        forbidden_counts=("recomputed_step_count",),
    ):
        assert len(select_entries(world, history.NodeKilled)) == 4


@pytest.mark.parametrize(
    ("mutate", "scenario"),
    [
        (mutations.share_links_of_first_copies, create_scenario(24, 3)),
        (
            mutations.copy_attempt_before_commit,
            create_scenario(16, 30, capture_seconds=3.0),
        ),
        (mutations.send_from_one_holder, create_scenario(24, 3)),
        (mutations.upload_beside_first_copy, create_scenario(16, 3, group_count=3)),
    ],
    ids=lambda item: getattr(item, "__name__", ""),
)
def test_simulator_catches_the_defect(monkeypatch, mutate, scenario):
    run_scenario(scenario)
    mutate(monkeypatch)
    with pytest.raises(InvariantError, match="although the copies fit into the notice"):
        run_scenario(scenario)


@pytest.mark.parametrize("offset", [135, 167, 199, 264, 882, 1375, 1623, 1646])
def test_seed_that_has_failed(offset):
    assert (
        run_scenario(generate_scenario(FIRST_LINK_SEED + offset)).store.records[-1].kind == "finish"
    )
