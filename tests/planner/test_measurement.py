"""Costs that are read from the event log of a simulated job, whose true costs are known."""

from bisect import bisect
from statistics import median
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.simulation.run import run_scenario
from tests.simulation.scenarios import Fault, Scenario
from tideover.analysis.commits import list_unallocated_ids
from tideover.analysis.condensing import condense_entries
from tideover.errors import ConfigurationError
from tideover.planner.measurement import measure_inputs
from tideover.protocol import history
from tideover.protocol.records import FORMAT_VERSION, Commit, JobDescription


def measure_world(world, entries):
    records = world.store.records
    commit = records[-1].newest_commit
    return measure_inputs(records[0].job, commit, commit, condense_entries(entries))


def delay_resumptions(entries, seconds):
    """Return `entries` as if each takeover and recovery had taken `seconds` longer."""
    first_times = {}
    for entry in entries:
        if isinstance(entry, history.Resumed):
            first_times.setdefault((entry.generation, entry.position), entry.time)
    times = sorted(first_times.values())
    return [replace(item, time=item.time + seconds * bisect(times, item.time)) for item in entries]


@pytest.mark.parametrize("time_spread", [0.2, 0.5])
@pytest.mark.parametrize("uses_shadows", [False, True])
def test_costs_and_reclaims_are_recovered_from_the_log(time_spread, uses_shadows):
    scenario = Scenario(
        step_count=400,
        time_spread=time_spread,
        transfer_seconds=1.5,
        setup_seconds=2.0,
        boot_seconds=6.0,
        settings={
            "checkpoint_interval_seconds": 15.0,
            "store_interval_seconds": 50.0,
            "uses_shadows": uses_shadows,
        },
        faults=(
            Fault(30, "reclaim", "node-1", 25),
            Fault(70, "kill", "node-2"),
            Fault(100, "reclaim", "node-0", 25),
        ),
    )
    world = run_scenario(scenario)
    values = measure_world(world, world.entries)
    assert (values["node_count"], values["ranks_per_node"]) == (3, 2)
    assert (values["notice_seconds"], values["sudden_share"]) == pytest.approx((25, 1 / 3))
    expected = {"step_seconds": 0.4, "duration_seconds": 160}
    assert {name: values[name] for name in expected} == pytest.approx(expected, rel=0.25)
    assert values["boot_seconds"] == pytest.approx(median(world.boot_durations[:3]), rel=0.05)
    # A commit waits for the slowest of three transfers, whose times vary by `time_spread`.
    assert 1.5 < values["state_bytes"] / values["link_bytes_per_second"] < 1.5 * (1 + time_spread)
    # The simulator loads a bundle in no time.
    assert values["restore_seconds"] < 0.1
    delayed = measure_world(world, delay_resumptions(world.entries, seconds=2))
    assert delayed["restore_seconds"] == pytest.approx(2, abs=1.5 * 2 * time_spread)
    assert 0.5 < delayed["restore_seconds"] < 3

    without_steps = [item for item in world.entries if not isinstance(item, history.StepReached)]
    with pytest.raises(ConfigurationError, match="no measured costs yet"):
        measure_world(world, without_steps)


def test_slower_steps_during_copies_and_flushes_become_costs():
    """Steps take 0.2 s. Each copy of 10 s loses 2 s, and each flush of 20 s loses 5%."""
    entries = []
    for index in range(10):
        start, name = 100.0 * index + 10, str(index)
        entries += [
            history.Captured("instance", 0, name, index, False, 0.001, time=start),
            history.RecordAppended(index, "commit", name, index, "memory", time=start + 10),
            history.PhaseStarted("store_flush", time=start + 40),
            history.RecordAppended(index, "commit", name, index, "store", time=start + 60),
        ]
    time, average_seconds = 0.0, 0.2
    for step in range(4800):
        seconds = 0.2 / (0.8 if 10 < time % 100 < 20 else 0.95 if 50 < time % 100 < 70 else 1)
        time, average_seconds = time + seconds, average_seconds + (seconds - average_seconds) / 8
        if step % 5 == 0:
            entries.append(history.StepReached("instance", 0, step, average_seconds, time=time))
    job = JobDescription(
        format_version=FORMAT_VERSION, job_id="job", group_count=2, group_size=1, identity={}
    )
    commit = Commit(
        checkpoint_id="9",
        step=9,
        level="store",
        is_final=False,
        digests=(),
        holders=(("a", "b"),),
        largest_group_bytes=1000,
    )
    values = measure_inputs(job, commit, commit, sorted(entries, key=lambda entry: entry.time))
    expected = {
        "step_seconds": 0.2,
        "replication_seconds": 2,
        "flush_slowdown": 0.05,
        "store_bytes_per_second": 100,
    }
    assert {name: values[name] for name in expected} == pytest.approx(expected, rel=0.2)
    assert "duration_seconds" not in values


def test_checkpoints_before_the_allocation_do_not_hide_the_changed_share():
    """KB-31."""
    settings = {"checkpoint_interval_seconds": 4.0}
    scenario = Scenario(
        step_count=120,
        time_spread=0.01,
        transfer_seconds=2.0,
        changed_share=0.25,
        allocation_iteration=40,
        settings=settings,
    )
    world = run_scenario(scenario)
    records = world.store.records
    sample = next(
        item
        for record in reversed(records)
        for item in record.commits
        if item.stage == "steps" and not item.is_final
    )

    def read_record(index):
        """The simulator reports one size for all bundles."""
        commits = (
            replace(item, largest_group_bytes=0) if item.checkpoint_id in world.small_ids else item
            for item in records[index].commits
        )
        return replace(records[index], commits=tuple(commits))

    log = SimpleNamespace(read=read_record)
    checkpoint_ids = list_unallocated_ids(log, sample)
    assert len(checkpoint_ids) >= 3
    entries = condense_entries(world.entries)
    values = measure_inputs(records[0].job, sample, sample, entries, checkpoint_ids)
    assert values["changed_share"] == pytest.approx(0.25, abs=0.05)
