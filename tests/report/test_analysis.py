"""The figures behind the page."""

import pytest

from tests.simulation.run import list_entries_of_separate_machines, run_scenario
from tests.simulation.scenarios import Fault, Scenario, generate_scenario
from tideover.analysis.condensing import condense_entries
from tideover.analysis.event_index import EventIndex
from tideover.analysis.lifetimes import estimate_lifetimes
from tideover.analysis.losses import compute_losses
from tideover.analysis.report import progress, tables
from tideover.analysis.report.nodes import list_nodes
from tideover.analysis.report.page import render_page
from tideover.analysis.summary import summarize
from tideover.protocol import history
from tideover.protocol.records import Outcome
from tideover.protocol.status import JobStatus


def index_faults(*faults):
    return EventIndex(run_scenario(Scenario(faults=faults)).entries)


def test_node_without_a_recorded_end_lives_as_long_as_its_membership():
    entries = [
        history.CoordinatorStarted((1, 0), time=0, node_id="first"),
        *(
            history.NodeJoined(node_id, time=1, node_id="first")
            for node_id in ("first", "idle", "killed", "killed_with_first", "warned")
        ),
        history.NoticeReceived(5, time=2, node_id="warned"),
        history.NodeLost("killed", "silent", time=10, node_id="first"),
        history.Problem("last entry", time=20, node_id="first"),
        history.CoordinatorStarted((2, 0), time=30, node_id="second"),
        history.NodeJoined("idle", time=31, node_id="second"),
        history.Problem("last entry", time=50, node_id="second"),
    ]
    assert estimate_lifetimes(EventIndex(entries)) == {
        "first": (1, 20, True),
        "idle": (1, 50, False),
        "killed": (1, 10, True),
        "killed_with_first": (1, 20, True),
        "warned": (1, 7, True),
    }
    assert summarize(entries, "running").node_seconds == 19 + 49 + 9 + 19 + 6


def test_reclaim_is_a_notice_and_a_takeover():
    nodes = list_nodes(index_faults(Fault(3, "reclaim", "node-1", duration=12)))
    (source,) = [node for node in nodes if node.notices]
    (takeover,) = source.takeovers
    target = next(node for node in nodes if node.id == takeover.target_id)
    assert source.id == "node-1"
    assert target.active.list_intervals()[0][0] == pytest.approx(takeover.time, abs=0.5)
    assert tables.sum_usage(nodes).sudden_loss_count == 0


@pytest.mark.parametrize("has_launcher", [True, False])
def test_kill_is_a_sudden_loss(has_launcher):
    world = run_scenario(Scenario(faults=(Fault(5.9, "kill", "node-1"),)))
    index = EventIndex(world.entries if has_launcher else list_entries_of_separate_machines(world))
    assert [node.id for node in list_nodes(index) if node.is_lost_without_notice] == ["node-1"]


def test_downsampling_keeps_the_rollback(monkeypatch):
    monkeypatch.setattr(progress, "MAX_SAMPLE_COUNT", 1)
    index = index_faults(Fault(5.9, "kill", "node-1"))
    losses = compute_losses(index)
    (rollback,) = losses.interruptions
    points = progress.list_progress(index, losses)
    reset_index = points.index((rollback.resume_time, rollback.step))
    assert points[reset_index - 1][1] == rollback.step + rollback.recomputed_step_count
    assert len(points) < 10
    assert "node-1" in tables.describe_cause(index, rollback)


def test_problems_that_differ_in_numbers_form_one_group():
    entries = [
        history.Problem("paused for 5 s", time=1, node_id="a"),
        history.InstanceEnded("i", 0, "exited", time=2, node_id="a"),
        history.InstanceEnded("i", 0, "rank crashed", time=3, node_id="a"),
        history.Problem("paused for 17 s", time=4, node_id="b"),
        history.JobEnded(Outcome("failed", "headline"), time=5, node_id="b"),
    ]
    assert tables.group_problems(EventIndex(entries), "headline") == [
        (4, "paused for 17 s", 2, ["b", "a"]),
        (3, "rank crashed", 1, ["a"]),
    ]


def test_end_that_only_the_launcher_recorded_lasts_until_the_next_start():
    entries = [history.JobEnded(Outcome("stopped"), time=1, node_id="launcher")]
    status = JobStatus(state="recovering")
    assert ">stopped</span>" in render_page("job", status, entries, is_live=False)
    entries.append(history.NodeStarted(1, "domain", 600, time=2, node_id="a"))
    assert ">unfinished</span>" in render_page("job", status, entries, is_live=False)


@pytest.mark.parametrize("seed", range(3))
def test_any_part_of_a_history_renders(seed):
    entries = list_entries_of_separate_machines(run_scenario(generate_scenario(seed)))
    middle = len(entries) // 2
    for part in (entries, entries[:middle], entries[middle:], entries[::3]):
        render_page("job", JobStatus(state="running"), part, is_live=True)
        index = EventIndex(part)
        times = [time for time, _ in progress.list_progress(index, compute_losses(index))]
        usage = tables.sum_usage(list_nodes(index))
        assert times == sorted(times)
        assert usage.seconds == pytest.approx(summarize(part, "running").node_seconds)
        assert usage.active_seconds <= usage.seconds + 1e-6


@pytest.mark.parametrize("seed", range(6))
def test_condensed_history_gives_the_same_summary_and_page(seed):
    entries = list_entries_of_separate_machines(run_scenario(generate_scenario(seed)))
    by_writer = sorted(entries, key=lambda entry: entry.node_id)
    complete = sorted(by_writer, key=lambda entry: entry.time)
    condensed = condense_entries(by_writer)
    assert len(condensed) < len(complete)
    assert summarize(condensed, "running") == summarize(complete, "running")
    status = JobStatus(state="running")
    assert render_page("job", status, condensed, True) == render_page("job", status, complete, True)
