"""Global generators, broadcast constants, overwritten files and `finally` blocks under faults."""

import ast
import os
import signal

import pytest

from tests.end_to_end import gated_jobs as gated
from tests.end_to_end.harness import wait_until
from tideover.protocol import history

PROGRAM = gated.PROGRAMS / "implicit_state.py"
UNSEEDED_MODEL = gated.PROGRAMS / "unseeded_model.py"


def test_rollbacks_change_no_result_and_no_line(job):
    gated.start_gated(job, 2, 1, *gated.FREQUENT_CHECKPOINTS, PROGRAM)
    status = gated.wait_for_progress(job)
    for _ in range(2):
        victim = gated.find_node(status, 0)
        gated.kill(victim)
        status = gated.wait_for_progress(job, victim)

    assert gated.finish_and_compare(job, 2, PROGRAM)["rollback_count"] == 2


def test_a_rank_that_freezes_in_a_blocked_call_is_replaced(job):
    job.start("--step-timeout", "10s", "--failure-timeout", "3s", PROGRAM)
    gated.wait_for_progress(job, is_committed=False)
    (job.directory / "freeze").touch()
    wait_until(lambda: "rank(s) 1 made no progress" in job.launcher.stderr, "the diagnosis")
    gated.wait_for_progress(job, is_committed=False)

    assert gated.finish_and_compare(job, 2, PROGRAM)["rollback_count"] >= 1


def test_an_overwritten_file_does_not_make_a_takeover_wait_for_the_store(job):
    options = ["--store-bandwidth", "1GB/s", "--takeover", "copy", *gated.FREQUENT_CHECKPOINTS]
    gated.start_gated(job, 2, 1, *options, PROGRAM)
    gated.wait_for_progress(job)
    source = gated.find_node(gated.wait_for_progress(job), 1)
    server = job.find_file_server()
    server.suspend()
    os.kill(source.pid, signal.SIGTERM)
    wait_until(lambda: job.read_events(history.TakeoverFinished), "the takeover")
    server.resume()
    gated.wait_for_progress(job, source)

    assert gated.finish_and_compare(job, 2, PROGRAM)["rollback_count"] == 0


def test_unseeded_set_up_draws_the_same_values_in_every_process_of_a_rank(job):
    options = [*gated.FREQUENT_CHECKPOINTS, UNSEEDED_MODEL]
    gated.start_gated(job, 2, 1, *options)
    source = gated.find_node(gated.wait_for_progress(job), 0)
    gated.reclaim(job, source)
    victim = gated.find_node(gated.wait_for_progress(job, source), 1)
    gated.kill(victim)
    gated.wait_for_progress(job, victim)
    job.launcher.process.terminate()
    assert job.launcher.wait() == 130
    gated.open_gate(job)

    values = []
    for fresh_options in ([], ["--fresh"]):
        gated.start_gated(job, 2, 1, *fresh_options, *options)
        job.finish()
        lines = sorted(job.launcher.stdout.splitlines())
        ((own_0, root_0),), ((own_1, root_1),) = (ast.literal_eval(line[2:]) for line in lines)
        assert own_0 == root_0 == root_1
        values += [*own_0, *own_1]
    assert len(set(values)) == len(values), "ranks and jobs must draw different numbers"


def test_replacement_does_not_overwrite_a_scratch_file_with_a_random_name(job):
    program = gated.PROGRAMS / "scratch_model.py"
    gated.start_gated(job, 2, 1, program)
    source = gated.find_node(gated.wait_for_progress(job, is_committed=False), 1)
    gated.reclaim(job, source)

    summary = gated.finish_and_compare(job, 2, program)
    assert (summary["relaunch_count"], summary["recomputed_step_count"]) == (1, 0)
    assert "Name scratch files with the tempfile module" in job.launcher.stderr


@pytest.mark.parametrize(
    ("fault", "source"),
    [("reclaim", "clock"), ("kill", "clock"), ("resume", "clock"), ("resume", "broadcast")],
)
def test_clock_value_outside_the_state_stops_the_job(job, fault, source):
    options = ["--takeover", "copy", *gated.FREQUENT_CHECKPOINTS, UNSEEDED_MODEL, source]
    gated.start_gated(job, 2, 1, *options)
    node = gated.find_node(gated.wait_for_progress(job), 1)
    if fault == "resume":
        job.launcher.process.terminate()
        assert job.launcher.wait() == 130
        gated.start_gated(job, 2, 1, *options)
    else:
        os.kill(node.pid, signal.SIGTERM if fault == "reclaim" else signal.SIGKILL)

    assert job.launcher.wait() == 1
    assert "rank 1 computed a different state in step 0" in job.launcher.stderr
    job.check_history()

    gated.open_gate(job)
    gated.start_gated(job, 2, 1, "--ignore-divergence", *options)
    job.finish()
    assert job.read_events(history.RecoveryFinished)[-1].step > 1


def test_takeover_keeps_background_writes_and_an_array_that_enters_the_state_late(job):
    program = gated.PROGRAMS / "background_model.py"
    gated.start_gated(job, 2, 1, "--takeover", "copy", *gated.FREQUENT_CHECKPOINTS, program)
    source = gated.find_node(gated.wait_for_progress(job), 1)
    gated.reclaim(job, source)
    gated.wait_for_progress(job, source)

    assert gated.finish_and_compare(job, 2, program)["takeover_count"] == 1


def test_communicator_that_a_step_assigns_outside_the_state_stops_the_job(job):
    program = [gated.PROGRAMS / "background_model.py", "communicator"]
    gated.start_gated(job, 2, 1, "--takeover", "copy", *gated.FREQUENT_CHECKPOINTS, *program)

    assert job.launcher.wait() == 1
    assert "that step 3 created at line 31 of __main__ is kept outside" in job.launcher.stderr
