import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tests.simulation.run import run_scenario
from tests.simulation.scenarios import Fault, Scenario, generate_scenario
from tideover.analysis.losses import IntervalSet
from tideover.analysis.summary import LostSeconds, summarize
from tideover.protocol import history
from tideover.protocol.records import Outcome


def create_resumed(time, generation, position, step):
    return history.Resumed("i", 0, (1, 0), (1, 0, generation), position, step, time=time)


def summarize_faults(*faults, **settings):
    return summarize(run_scenario(Scenario(faults=faults, **settings)).entries, "finished")


def test_each_cause_gets_its_own_seconds():
    entries = [
        history.NodeStarted(1, "domain", 600, time=0, node_id="a"),
        create_resumed(2, 1, "launch", 1),
        history.StepReached("i", 0, 5, step_seconds=1, time=6),
        history.Captured("i", 0, "first", 10, is_hold=False, pause_seconds=0.5, time=11.5),
        history.Captured("i", 0, "hold", 20, is_hold=True, pause_seconds=0.5, time=22),
        msgspec.structs.replace(create_resumed(24.5, 1, "hold", 20), instance_id="standby"),
        # Seven steps are lost, and 4 s of the 10 s until the next step are a wait for a node.
        history.CapacityChanged(is_waiting=True, waited_seconds=1, time=34),
        history.CapacityChanged(is_waiting=False, time=37),
        history.Loaded("i", 0, "hold", 20, "digest", interrupted_step=27, time=40),
        create_resumed(41.5, 2, "hold", 20),
        history.Captured("i", 0, "last", 30, is_hold=False, pause_seconds=0.5, time=52),
        history.JobEnded(Outcome("finished"), time=55, node_id="a"),
    ]
    summary = summarize(entries, "finished")
    assert summary.lost_seconds == LostSeconds(
        checkpoints=1, takeovers=3, recovery=6, recomputation=7, capacity=4
    )
    assert (summary.startup_seconds, summary.finish_seconds) == (2, 3)
    assert (summary.elapsed_seconds, summary.node_seconds) == (55, 55)
    assert summary.recomputed_step_count == 7
    assert [(item.kind, item.seconds) for item in summary.interruptions] == [
        ("takeover", 3),
        ("recovery", 13),
    ]


def test_neither_a_stop_nor_a_hold_after_a_departure_is_charged_to_an_interruption():
    entries = [
        history.NodeStarted(1, "domain", 600, time=0, node_id="a"),
        history.NodeStarted(2, "domain", 600, time=0, node_id="spare"),
        create_resumed(2, 1, "launch", 1),
        history.NoticeReceived(notice_seconds=120, time=3, node_id="spare"),
        history.NodeExited("dismissed", time=4, node_id="spare"),
        history.Captured("i", 0, "rehearsal", 5, is_hold=True, pause_seconds=0.5, time=6),
        create_resumed(7, 1, "rehearsal", 5),
        history.Captured("i", 0, "stop", 9, is_hold=True, pause_seconds=0.5, time=11),
        history.JobEnded(Outcome("stopped"), time=12, node_id="a"),
        history.NodeExited("stopped", time=12, node_id="a"),
        history.NodeStarted(3, "domain", 600, time=40, node_id="b"),
        create_resumed(42, 2, "stop", 9),
        history.JobEnded(Outcome("finished"), time=50, node_id="b"),
    ]
    interruptions = summarize(entries, "finished").interruptions
    assert [(item.kind, item.capacity_seconds) for item in interruptions] == [("recovery", 0)]


def test_the_start_up_of_a_relaunched_model_is_lost_time():
    entries = [
        history.NodeStarted(1, "domain", 600, time=0, node_id="a"),
        create_resumed(1, 1, "launch", 0),
        history.ModelLaunched("i", 0, step=0, seconds=8, time=15),
        history.Captured("i", 0, "hold", 20, is_hold=True, pause_seconds=0.5, time=22),
        msgspec.structs.replace(create_resumed(22.5, 1, "hold", 20), instance_id="standby"),
        history.ModelLaunched("standby", 0, step=20, seconds=8.5, time=40),
        history.JobEnded(Outcome("finished"), time=55, node_id="a"),
    ]
    summary = summarize(entries, "finished")
    assert (summary.startup_seconds, summary.lost_seconds.takeovers) == (9, 9.5)
    assert summary.relaunch_count == 1


def test_empty_log_gives_zeros():
    assert summarize([], "failed").elapsed_seconds == 0


def test_warned_reclaim_is_a_takeover():
    summary = summarize_faults(Fault(3, "reclaim", "node-1", duration=12))
    assert (summary.takeover_count, summary.rollback_count) == (1, 0)
    assert summary.lost_seconds.takeovers > 0 == summary.lost_seconds.recomputation


def test_sudden_loss_is_a_rollback():
    summary = summarize_faults(Fault(5.9, "kill", "node-1"))
    assert (summary.takeover_count, summary.rollback_count, summary.relaunch_count) == (0, 1, 0)
    assert summary.recomputed_step_count > 0


def test_time_between_a_stop_and_the_resume_is_not_counted():
    summary = summarize_faults(Fault(3, "stop"), boot_seconds=50)
    assert (summary.relaunch_count, summary.recomputed_step_count) == (0, 0)
    assert sum(msgspec.structs.astuple(summary.lost_seconds)) < 3


@pytest.mark.parametrize("seed", range(20))
def test_shares_never_exceed_the_elapsed_time(seed):
    summary = summarize(run_scenario(generate_scenario(seed)).entries, "finished")
    shares = (
        *msgspec.structs.astuple(summary.lost_seconds),
        summary.startup_seconds,
        summary.finish_seconds,
    )
    assert min(shares) >= 0
    assert sum(shares) <= summary.elapsed_seconds + 1e-6


@given(st.lists(st.tuples(st.integers(0, 20), st.integers(0, 20))))
def test_interval_set_agrees_with_a_set_of_unit_intervals(intervals):
    interval_set, units = IntervalSet(), set()
    for start, end in intervals:
        assert interval_set.add(start, end) == len(set(range(start, end)) - units)
        units.update(range(start, end))


def test_costs_that_were_not_measured_are_unknown():
    entries = [
        history.Resumed("i", 0, (1, 0), (1, 0, 1), "launch", 0, time=0),
        history.Captured("i", 0, "a", 10, is_hold=False, pause_seconds=1, time=11),
        history.StepsSlowed("checkpoint", 9, 15, 0, 6, time=20),
        history.StepsSlowed("flush", 16, 26, 2, 0.2, time=30),
        history.StepsSlowed("transfer", 41, 45, 0.1, 0.2, time=50),
    ]
    assert summarize(entries, "running").unknown_costs == ("startup", "checkpoints", "transfers")


def test_slower_steps_are_counted_once_with_their_capture():
    entries = [
        history.Resumed("i", 0, (1, 0), (1, 0, 1), "launch", 1, time=0),
        history.Captured("i", 0, "a", 10, is_hold=False, pause_seconds=1, time=11),
        history.StepsSlowed("checkpoint", 9, 15, 3.5, time=20),
        history.StepsSlowed("flush", 16, 26, 0.75, time=30),
        history.StepsSlowed("flush", 30, 40, -0.25, time=50),
        history.StepsSlowed("transfer", 41, 45, -0.1, time=50),
        history.StepsSlowed("flush", 46, 46, -0.05, time=50),  # An empty window has no cost.
    ]
    assert summarize(entries, "running").lost_seconds == LostSeconds(checkpoints=3.5, flushes=0.5)
