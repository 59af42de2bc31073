"""Bounded caches, and nodes that work only in part. The faults outlast each job."""

import pytest

from tests.simulation.run import run_seeds, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, Fault
from tests.simulation.test_job_end import list_outcomes
from tests.simulation.test_operations import RARE_CHECKPOINTS
from tideover.protocol import history

FAULT_SECONDS = 1000


def assert_finished_during_fault(worlds):
    for world in worlds:
        assert list_outcomes(world) == ["finished"]
        assert world.now < FAULT_SECONDS / 2


@pytest.mark.parametrize("skips_final_flush", [False, True])
@pytest.mark.parametrize("spare_count", [0, 1])
@pytest.mark.parametrize("selector", ["follower", "coordinator", "node_and_replica"])
@pytest.mark.parametrize("kind", ["store_partition", "read_only_store", "full_cache", "disk_error"])
def test_job_finishes_while_some_nodes_work_in_part(kind, selector, spare_count, skips_final_flush):
    worlds = run_seeds(
        Fault(4, kind, selector, FAULT_SECONDS),
        group_count=4,
        spare_count=spare_count,
        has_output_files=True,
        settings={"skips_final_flush": skips_final_flush},
        forbidden_counts=("revocation_count",),
        seed_count=2,
    )
    assert_finished_during_fault(worlds)


def test_recovery_leaves_spare_without_store_access():
    faults = (Fault(3, "store_partition", "spare", FAULT_SECONDS), Fault(5, "kill", "follower"))
    assert_finished_during_fault(run_seeds(*faults, has_output_files=True))


def test_store_outage_during_recovery_evicts_no_node():
    faults = (Fault(5, "store_outage", duration=200), Fault(5.1, "kill", "follower"))
    for world in run_seeds(*faults, spare_count=2, has_output_files=True):
        problems = select_entries(world, history.Problem)
        assert not [entry for entry in problems if "evicting" in entry.message]


@pytest.mark.parametrize("warned_count", [1, 2, 4])
def test_notices_without_spare_repeat_no_step_with_smallest_caches(warned_count):
    run_seeds(
        Fault(0, "capacity_outage", duration=40),
        *(Fault(9, "reclaim", f"node-{index}", 20) for index in range(warned_count)),
        group_count=6,
        spare_count=0,
        step_count=100,
        cache_bundle_count=6,
        store_bundle_seconds=0.5,
        settings={"store_interval_seconds": 2.0},
        forbidden_counts=LOSS_COUNTS,
    )


@pytest.mark.parametrize(
    "earlier_faults",
    [
        (),
        (Fault(1, "save_request"),),
        (Fault(1, "save_request"), Fault(20, "drain", "coordinator")),
    ],
    ids=["unmeasured", "measured", "measured_by_predecessor"],
)
def test_notice_to_all_nodes_repeats_no_step_if_one_upload_fits(earlier_faults):
    run_seeds(
        *earlier_faults,
        Fault(29, "capacity_outage", duration=40),
        Fault(30, "reclaim", "all", 24),
        step_count=150,
        store_bundle_seconds=5.0,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 5.0},
        forbidden_counts=("revocation_count", "recomputed_step_count"),
        seed_count=3,
    )
