"""Global generators, broadcast constants, overwritten files and `finally` blocks under faults."""

import os
import signal

from tests.end_to_end import gated_jobs as gated
from tests.end_to_end.harness import wait_until
from tideover.protocol import history

PROGRAM = gated.PROGRAMS / "implicit_state.py"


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
