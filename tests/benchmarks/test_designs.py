"""Each design survives a reclaim in its own way, with the digest of an uninterrupted run."""

import functools

import numpy as np
import pytest

from benchmarks.designs.components import match_hosts
from benchmarks.scaled_lab import ScaledLab
from benchmarks.time_lost import get_expected_digest, run_design
from tideover.protocol import history

LAB = ScaledLab(2, 1, time_scale=600, piece_bytes=20_000, sleep_seconds=0.02)
STEP_COUNT = 100
# The notice comes with the first commit and lasts 100 s, so no outcome depends on its length.
TRACE = {
    "events": [
        {
            "time_s": 0,
            "kind": "reclaim",
            "selector": "rank_zero",
            "trigger": "commit",
            "notice_s": 100 * LAB.time_scale,
        }
    ]
}


@functools.cache
def get_reference_digest():
    return get_expected_digest(LAB, STEP_COUNT, None)


def run_with_reclaim(design):
    run = run_design(LAB, design, STEP_COUNT, TRACE).run
    assert run.digest == get_reference_digest()
    assert run.summary["injected_fault_count"] == 1
    assert np.all(np.diff(run.step_end_times) > 0) and run.step_end_times[0] > 0
    return run


def list_commit_levels(run):
    return [entry.level for entry in run.select(history.RecordAppended) if entry.kind == "commit"]


def check_relaunch(run):
    assert run.summary["relaunch_count"] == 1
    assert run.summary["takeover_count"] == run.summary["rollback_count"] == 0
    assert not any(entry.is_replay for entry in run.select(history.InstanceStarted))


def test_design_a_blocks_on_the_store_and_relaunches():
    run = run_with_reclaim("A")
    check_relaunch(run)
    assert all(entry.is_hold for entry in run.select(history.Captured) if entry.step < STEP_COUNT)
    assert set(list_commit_levels(run)) == {"store"}
    assert {entry.source for entry in run.select(history.BundleHeld)} == {"capture", "store"}


def test_design_b_blocks_on_the_partner_and_relaunches():
    run = run_with_reclaim("B")
    check_relaunch(run)
    assert all(entry.is_hold for entry in run.select(history.Captured) if entry.step < STEP_COUNT)
    assert list_commit_levels(run)[0] == "memory"


def test_design_c_saves_on_the_notice_and_relaunches():
    run = run_with_reclaim("C")
    check_relaunch(run)
    captures = run.select(history.Captured)
    assert not captures[0].is_hold
    held_steps = {entry.step for entry in captures if entry.is_hold}
    assert run.select(history.RecoveryFinished)[-1].step == max(held_steps)


def test_design_d_starts_a_takeover_without_shadows():
    run = run_with_reclaim("D")
    # The job can end before the standby has finished its set-up.
    assert "takeover" in {entry.phase for entry in run.select(history.PhaseStarted)}
    assert not run.select(history.Synchronized)
    assert run.summary["relaunch_count"] == 0


@pytest.mark.parametrize(
    ("holders", "expected"),
    [
        ([["b"], ["b", "c"], ["c", "a"]], ["b", "c", "a"]),
        ([["a", "b"], ["a"], ["lost"]], ["b", "a", "c"]),
    ],
)
def test_relaunch_places_groups_on_their_copies(holders, expected):
    assert match_hosts(["a", "b", "c"], holders) == expected
