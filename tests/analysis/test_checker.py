"""The checker on edited histories. `tests/simulation/test_mutations.py` breaks the protocol."""

import functools
import subprocess
import sys

import pytest
from msgspec.structs import replace

from benchmarks import event_log as fleet_logs
from tests.simulation.run import run_scenario
from tests.simulation.scenarios import Fault, Scenario
from tideover.analysis import log_scan
from tideover.analysis.checker.promises import check_history, check_job
from tideover.analysis.summary import summarize
from tideover.errors import CorruptDataError
from tideover.protocol import history
from tideover.protocol.records import Outcome
from tideover.store.commit_log import CommitLog
from tideover.store.event_log import EventLogWriter, read_events
from tideover.store.location import open_store


@pytest.fixture(scope="module")
def world():
    faults = (Fault(2, "reclaim", "node-1", 12), Fault(9, "kill", "node-2"))
    return run_scenario(Scenario(faults=faults, step_count=40))


def get_statuses(records, entries):
    """Return the status of each promise that is not plainly kept."""
    verdicts = check_history(records, entries)
    return {verdict.promise: verdict.status for verdict in verdicts if verdict.status != "kept"}


def remove_copies(world, node_id):
    return [
        entry
        for entry in world.entries
        if not (isinstance(entry, history.BundleHeld) and entry.node_id == node_id)
    ]


def run_check(tmp_path, *arguments):
    command = [sys.executable, "-c", "from tideover.cli.main import main; main()", "check"]
    return subprocess.run(
        [*command, "--store", tmp_path, *arguments], capture_output=True, text=True, cwd=tmp_path
    )


def write_job(tmp_path, records, entries):
    store = open_store(str(tmp_path), "ocean", create=True)
    for record in records:
        CommitLog(store).append(record)
    writer = EventLogWriter(store, "launcher")
    for index, entry in enumerate(entries):
        writer.add(entry)
        if index % 50 == 0:
            writer.flush()
    writer.flush()


def test_complete_history_keeps_every_promise(world):
    verdicts = check_history(world.store.records, world.entries)
    assert [verdict.status for verdict in verdicts] == ["kept"] * 6
    assert verdicts[3].examined.startswith("1 single warned reclaims")
    assert verdicts[5].examined.startswith("1 lost nodes")


def test_holders_named_in_a_record_are_no_evidence(world):
    assert get_statuses(world.store.records, remove_copies(world, "node-0"))["P1"] == "violated"


def test_truncated_log_of_a_destroyed_node_is_not_verifiable(world):
    entries = [
        entry
        for entry in world.entries
        if entry.node_id != "launcher" and (entry.node_id != "node-2" or entry.time < 6)
    ]
    statuses = get_statuses(world.store.records, entries)
    assert statuses["P1"] == "not verifiable"
    assert "violated" not in statuses.values()


def test_missing_event_log_verifies_nothing(world):
    assert list(get_statuses(world.store.records, []).values()) == ["not verifiable"] * 6


def test_load_with_another_digest_violates_p2(world):
    entries = [
        replace(entry, digest="other") if isinstance(entry, history.Loaded) else entry
        for entry in world.entries
    ]
    assert get_statuses(world.store.records, entries) == {"P2": "violated"}


def test_finish_without_publication_violates_p3(world):
    entries = [entry for entry in world.entries if not isinstance(entry, history.OutputPublished)]
    assert get_statuses(world.store.records, entries) == {"P3": "violated"}


def test_job_that_fails_after_a_loss_violates_p6(world):
    kill = next(entry for entry in world.entries if isinstance(entry, history.NodeKilled))
    entries = [entry for entry in world.entries if entry.time <= kill.time]
    index = max(entry.index for entry in entries if isinstance(entry, history.RecordAppended))
    records = world.store.records[: index + 1]
    assert get_statuses(records, entries) == {"P6": "not verifiable"}
    records.append(records[-1].with_outcome(Outcome("failed", "message")))
    assert get_statuses(records, entries) == {"P6": "violated"}


def test_command_prints_each_promise_and_a_verdict(world, tmp_path):
    write_job(tmp_path, world.store.records, world.entries)
    result = run_check(tmp_path)
    assert result.returncode == 0
    *headings, _, verdict = [line for line in result.stdout.splitlines() if line[:1] != " "]
    assert [line[:8] for line in headings] == [f"P{i} kept:" for i in range(1, 7)]
    assert "that the job compared" in headings[2]
    assert "bit-identical" not in headings[2]
    assert verdict == "Verdict: all promises kept"


def test_command_does_not_report_unverifiable_promises_as_kept(world, tmp_path):
    write_job(tmp_path, world.store.records, [])
    result = run_check(tmp_path)
    assert result.returncode == 0
    assert "Verdict: no violation found; P1, P2, P3, P4, P5, P6 not verifiable" in result.stdout


def test_command_fails_on_a_violation(world, tmp_path):
    write_job(tmp_path, world.store.records, remove_copies(world, "node-0"))
    result = run_check(tmp_path, "--job", "ocean", "--clock-tolerance", "0.05s")
    assert result.returncode == 1
    assert result.stdout.startswith("P1 violated:")
    assert "violation: record 2 commits step" in result.stdout
    assert result.stdout.splitlines()[-1].startswith("Verdict: P1")


def test_command_names_a_missing_job(tmp_path):
    result = run_check(tmp_path, "--job", "absent")
    assert result.returncode == 1
    assert "absent" in result.stderr
    assert "Traceback" not in result.stderr


def list_findings(verdicts):
    return [(item.examined, sorted(item.violations), sorted(item.doubts)) for item in verdicts]


@pytest.mark.parametrize(
    ("entry_type", "changes", "promise"),
    [
        (history.BundleHeld, {"digest": "other"}, "P1"),
        (history.BundleReleased, {"time": 5.0}, "P1"),
        (history.Loaded, {"digest": "other"}, "P2"),
        (history.Resumed, {"position": "1-0-999"}, "P2"),
        (history.Captured, {"step": 999}, "P3"),
        (history.OutputPublished, {"checkpoint_id": "1-0-999"}, "P3"),
        (history.Resumed, {"step": 999}, "P5"),
    ],
)
def test_partitions_give_the_findings_of_the_whole_log(
    world, tmp_path, monkeypatch, entry_type, changes, promise
):
    monkeypatch.setattr(log_scan, "PARTITION_BYTES", 1000)
    monkeypatch.setattr(log_scan, "MAX_PROCESS_COUNT", 1)
    # Only a group that moves is held, and resumes within its generation.
    moves = [entry for entry in world.entries if type(entry) is history.TakeoverFinished]
    group = moves[0].group if promise == "P5" else 2
    entries = [
        replace(entry, **changes) if type(entry) is entry_type and entry.group == group else entry
        for entry in world.entries
    ]
    write_job(tmp_path, world.store.records, entries)
    open_job = functools.partial(open_store, str(tmp_path), "ocean")
    verdicts = check_job(open_job)
    assert promise in [verdict.promise for verdict in verdicts if verdict.violations]
    expected = check_history(world.store.records, read_events(open_job()))
    assert list_findings(verdicts) == list_findings(expected)


def test_processes_give_the_results_of_the_whole_log(tmp_path, monkeypatch):
    monkeypatch.setattr(log_scan, "PARTITION_BYTES", 100_000)
    monkeypatch.setattr(log_scan, "count_processes", lambda segments: 2)
    fleet_logs.write_job(str(tmp_path), node_count=16, seconds=7200)
    open_job = functools.partial(open_store, str(tmp_path), fleet_logs.JOB_NAME)
    entries, verdicts = read_events(open_job()), check_job(open_job)
    assert [verdict.status for verdict in verdicts] == ["kept"] * 6
    assert verdicts == check_history(CommitLog(open_job()).read_all(), entries)
    condensed = log_scan.read_condensed_entries(open_job)
    assert len(condensed) < len(entries) / 5
    assert summarize(condensed, "running") == summarize(entries, "running")

    next(tmp_path.rglob("*.jsonl")).write_text("{")
    with pytest.raises(CorruptDataError, match="not a valid event log segment"):
        log_scan.read_condensed_entries(open_job)
