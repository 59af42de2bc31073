"""The accounting, on synthetic runs with known losses."""

import numpy as np
import pytest

from benchmarks.accounting import CAUSES, compute_account
from benchmarks.runs import Run
from tideover.protocol import history


def create_run(delays, events, durations=None):
    """Steps take 1 s. `delays` maps an index to the extra seconds after that step's end."""
    durations = np.ones(100) if durations is None else durations
    for index, seconds in delays.items():
        durations[index] += seconds
    times = np.append(0.0, np.cumsum(durations))
    return Run(times[-1], "", times, events=sorted(events, key=lambda entry: entry.time))


def create_fault(kind, node_id, time, exit_time):
    return [
        history.FaultInjected(kind, (node_id,), time=time),
        history.NodeKilled(node_id, time=exit_time),
    ]


def create_checkpoint(time):
    return [
        history.PhaseStarted("snapshot", time=time),
        history.Captured("instance", 0, "checkpoint", 0, False, 0.1, time=time + 1),
        history.RecordAppended(1, "commit", "checkpoint", 0, "memory", time=time + 3),
    ]


def check_causes(account, **expected):
    assert account.sum_by_cause() == pytest.approx(dict.fromkeys(CAUSES, 0.0) | expected)


def test_checkpoint_includes_the_slowdown_until_its_commit():
    flush = [
        history.UploadStarted("checkpoint", 0, time=30.0),
        history.BundleStored("checkpoint", 0, "digest", time=40.0),
        history.RecordAppended(2, "commit", "checkpoint", 0, "store", time=40.1),
    ]
    run = create_run({11: 0.5, 12: 0.25, 35: 0.125}, create_checkpoint(10.5) + flush)
    check_causes(compute_account(run), checkpoints=0.75, flushes=0.125)


def test_quiet_step_time_is_local():
    durations = np.append(np.ones(50), np.full(50, 2.0))
    run = create_run({12: 0.5}, create_checkpoint(10.5), durations)
    check_causes(compute_account(run), checkpoints=0.5)


def test_checkpoint_inside_a_takeover_is_counted_once():
    events = create_fault("reclaim", "node-1", 9.5, 20.0) + create_checkpoint(10.5)
    account = compute_account(create_run({12: 2.0}, events))
    check_causes(account, takeovers=2.0)
    assert account.list_seconds_per_fault() == {"warned": [2.0], "sudden": [], "burst": []}


def test_sudden_loss_is_split_into_recovery_capacity_and_recomputation():
    events = [
        *create_fault("kill", "node-1", 20.5, 20.5),
        history.RecoveryStarted("lost", time=22.0),
        history.CapacityChanged(True, time=22.0),
        history.CapacityChanged(False, time=25.0),
        history.RecoveryFinished("rollback", 16, time=26.0),
    ]
    # The work since time 16 is discarded, and the next step that lasts ends at time 27.
    account = compute_account(create_run({16: 10.0}, events))
    check_causes(account, recovery=2.5, capacity=3.0, recomputation=4.5)
    assert account.list_seconds_per_fault() == {"warned": [], "sudden": [7.0], "burst": []}


def test_overlapping_losses_are_a_burst():
    events = create_fault("reclaim", "node-1", 10.5, 15) + create_fault("reclaim", "node-2", 12, 18)
    account = compute_account(create_run({13: 3.0}, events))
    assert account.list_seconds_per_fault() == {"warned": [], "sudden": [], "burst": [1.5, 1.5]}


def test_missing_step_times_are_rejected():
    with pytest.raises(ValueError, match="step_end_times has gaps"):
        compute_account(create_run({5: np.nan}, []))
