"""Values outside the state are saved, or stop the job: at its start if a rehearsal can see them."""

import os
import signal

import pytest

from tests.end_to_end import gated_jobs as gated
from tests.end_to_end.harness import wait_until
from tideover.protocol import history

MODEL = gated.PROGRAMS / "hidden_model.py"
OPTIONS = ["--takeover", "copy", *gated.FREQUENT_CHECKPOINTS, "--store-interval", "1s"]


def list_checks(job, kind):
    return [entry for entry in job.read_events(history.StateChecked) if entry.kind == kind]


def wait_for_rehearsals(job, count=4):
    wait_until(lambda: len(list_checks(job, "rehearsal")) >= count, f"{count} rehearsals")


def test_variables_survive_a_reclaim_a_kill_and_a_stop(job):
    gated.start_gated(job, 2, 1, *OPTIONS, MODEL)
    source = gated.find_node(gated.wait_for_progress(job), 1)
    wait_for_rehearsals(job)
    assert gated.count_processes(job, 1) == 1, "a replica must write no file"
    gated.reclaim(job, source)
    victim = gated.find_node(gated.wait_for_progress(job, source), 0)
    gated.kill(victim)
    gated.wait_for_progress(job, victim)
    job.launcher.process.terminate()
    assert job.launcher.wait() == 130
    first_errors, rehearsal_count = job.launcher.stderr, len(list_checks(job, "rehearsal"))
    gated.start_gated(job, 2, 1, "--spares", 0, *OPTIONS, MODEL)
    gated.wait_for_progress(job, spare_count=0)
    # The job's last step would cut a rehearsal short.
    wait_for_rehearsals(job, rehearsal_count + 2)

    gated.finish_and_compare(job, 2, MODEL)
    assert all(entry.compared_step_count >= 2 for entry in list_checks(job, "rehearsal"))
    assert "checkpoints also hold" in first_errors
    assert "checkpoints cannot hold `forcing`" in first_errors
    report = job.run_command("check")
    assert "the rehearsed restores of 2 of 2 groups" in report
    assert "bit-identical" not in report


@pytest.mark.parametrize(
    ("variant", "expected_text"),
    [
        ("generator", "steps change `labels`, which is outside the state"),
        ("library", "is not in the state: look in `library_count`"),
        ("native", "rank 1 computed a different state['u'] when another process repeated step"),
        ("timer", "the step is not deterministic"),
    ],
)
def test_unsavable_state_stops_the_job_at_its_start_without_a_spare(job, variant, expected_text):
    launcher = gated.start_gated(job, 2, 1, "--spares", 0, *OPTIONS, MODEL, variant)

    assert launcher.wait() == 1
    assert expected_text in launcher.stderr
    job.check_history()


def test_native_state_that_changes_late_stops_the_job_after_a_rollback(job):
    arguments = ["--takeover", "copy", *gated.RARE_CHECKPOINTS, MODEL, "late"]
    gated.start_gated(job, 2, 1, *arguments)
    wait_for_rehearsals(job)
    (job.directory / "late").touch()
    job.run_command("checkpoint")
    status = job.wait_for_status(lambda status: status.step > status.committed_step + 20)
    wait_until(lambda: len(job.store.list_keys("digests")) == 2, "the digests in the store")
    gated.kill(gated.find_node(status, 0))

    assert job.launcher.wait() == 1
    assert "rank 1 computed a different state['u'] than in the original run" in job.launcher.stderr
    assert "P3 not verifiable" in job.run_command("check")
    assert gated.start_gated(job, 2, 1, *arguments).wait() == 1


@pytest.mark.parametrize("fault", ["reclaim", "stop"])
def test_native_state_that_changes_late_stops_the_job_after_a_hold(job, fault):
    arguments = ["--takeover", "copy", *gated.RARE_CHECKPOINTS, MODEL, "late"]
    launcher = gated.start_gated(job, 2, 1, *arguments)
    wait_for_rehearsals(job)
    (job.directory / "late").touch()
    node = gated.find_node(gated.wait_for_progress(job, is_committed=False), 1)
    if fault == "reclaim":
        os.kill(node.pid, signal.SIGTERM)
    else:
        launcher.process.terminate()
        assert launcher.wait() == 130
        launcher = gated.start_gated(job, 2, 1, *arguments)

    assert launcher.wait() == 1
    assert "rank 1 computed a different state['u'] when another process" in launcher.stderr


def test_rehearsal_that_cannot_run_is_reported_and_stops_nothing(job):
    gated.start_gated(job, 1, 2, MODEL, "child")
    wait_for_rehearsals(job)
    gated.reclaim(job, gated.find_node(gated.wait_for_progress(job, is_committed=False), 1))
    wait_until(lambda: list_checks(job, "restore"), "the step after the takeover")

    gated.finish_and_compare(job, 2, MODEL, "child")
    assert "the rehearsal of rank 1 is incomplete: a step started a process" in job.launcher.stderr
    assert "P3 not verifiable" in job.run_command("check")
