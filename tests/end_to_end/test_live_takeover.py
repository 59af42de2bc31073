"""Shadow ranks take over while the job runs, fall back safely, and expose incomplete state."""

import os
import signal

import pytest

from tests.end_to_end import gated_jobs as gated
from tests.end_to_end.harness import wait_until
from tideover.protocol import history
from tideover.store.commit_log import CommitLog

MODEL = gated.PROGRAMS / "shadowed_model.py"
RANK_COUNT = 6


def start_model(job, *arguments, variant=""):
    """Return the status once the rehearsal has passed."""
    gated.start_gated(job, 2, 3, "--takeover", "live", *arguments, MODEL, variant)
    wait_until(lambda: job.read_events(history.Synchronized), "the rehearsal")
    return job.wait_for_status(lambda status: not any(n.incoming_ranks for n in status.nodes))


def finish_and_compare(job, variant=""):
    # The run must end beyond every step that was rolled back, whose lines are printed.
    step = job.wait_for_status(lambda status: status.state == "running").step
    step = max([step, *(int(line.split()[3]) for line in job.launcher.stdout.splitlines())])
    job.wait_for_status(lambda status: status.state == "running" and status.step > step + 40)
    return gated.finish_and_compare(job, RANK_COUNT, MODEL, variant)


def start_blocked_takeover(job, status):
    """Return the source and the target once a shadow is inside a step."""
    source = gated.find_node(status, 0)
    (job.directory / "block-shadows").touch()
    os.kill(source.pid, signal.SIGTERM)
    wait_until((job.directory / "shadow-blocked").exists, "a shadow's step")
    status = job.wait_for_status(lambda status: True)
    return source, next(node for node in status.nodes if node.incoming_ranks)


def test_each_group_moves_live_in_turn(job):
    status = start_model(job, *gated.FREQUENT_CHECKPOINTS)
    for rank in (0, 3, 0):
        status = gated.reclaim(job, gated.find_node(status, rank))

    summary = finish_and_compare(job)
    assert job.list_takeover_methods() == ["live"] * 3
    assert not job.read_events(history.Loaded)
    assert summary["rollback_count"] == summary["relaunch_count"] == 0


@pytest.mark.parametrize("variant", ["writer", "buffered", "output"])
def test_a_shadow_repeats_no_write(job, variant):
    status = start_model(job, variant=variant)
    if variant != "buffered":  # A move loses the buffer of a file outside the output directory.
        gated.reclaim(job, gated.find_node(status, 1))

    finish_and_compare(job, variant)
    assert job.list_takeover_methods() == ["live"] * (variant != "buffered")
    if variant != "output":
        steps = (job.directory / "trace").read_text().split()
        assert steps == [str(step) for step in range(1, gated.read_step_count(job))]


def test_state_outside_the_state_stops_the_job_at_its_start(job):
    launcher = gated.start_gated(job, 2, 3, MODEL, "hidden")

    assert launcher.wait() == 1
    assert "rank 1 computed a different state['count']" in launcher.stderr
    tail = CommitLog(job.store).read_tail()
    assert tail.newest_commit.level == "store"
    assert tail.newest_commit.step == max(item.step for item in job.read_events(history.Captured))
    job.check_history()


def test_a_shadow_that_falls_behind_is_replaced_by_a_copy(job):
    start_blocked_takeover(job, start_model(job))

    def has_copied_the_hold():
        notices = job.read_events(history.NoticeReceived)
        hold_ids = {
            capture.checkpoint_id
            for capture in job.read_events(history.Captured)
            if capture.is_hold and notices and capture.time > notices[0].time
        }
        return any(
            entry.source.startswith("node") and entry.group == 0 and entry.checkpoint_id in hold_ids
            for entry in job.read_events(history.BundleHeld)
        )

    wait_until(has_copied_the_hold, "the copy")
    (job.directory / "block-shadows").unlink()

    summary = finish_and_compare(job)
    assert job.list_takeover_methods() == ["copy"]
    assert summary["rollback_count"] == summary["relaunch_count"] == 0


@pytest.mark.parametrize("side", ["source", "target"])
def test_either_side_can_be_lost(job, side):
    source, target = start_blocked_takeover(job, start_model(job))
    victim = source if side == "source" else target
    gated.kill(victim)
    (job.directory / "block-shadows").unlink()
    job.wait_for_status(
        lambda status: (
            status.state == "running"
            and not {source.id, victim.id} & {node.id for node in status.nodes}
        )
    )

    summary = finish_and_compare(job)
    assert summary["relaunch_count"] == 0
