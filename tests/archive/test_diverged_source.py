"""A resume or an import of checkpoints that are known to be incomplete (CORE-33)."""

from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.operations import run_until_stopped
from tideover.protocol.records import JobFailure, Outcome
from tideover.store.commit_log import CommitLog
from tideover.store.location import open_store


def test_source_with_a_permanent_failure_needs_ignore_divergence(job):
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    step = run_until_stopped(job, "--spares=0", step=3)
    log = CommitLog(open_store(str(job.store_location), "job"))
    tail = log.append(log.read_tail().with_failure(JobFailure("'u' differs", is_permanent=True)))
    log.append(tail.with_outcome(Outcome("failed", "'u' differs")))
    job.write_program(step_count=step + 3)
    options = ("--spares=0", "--job=extension", "--restart-from=job")
    refused = job.start_model(*options)
    assert refused.wait() == 1
    assert "'u' differs" in refused.stderr
    assert job.start_model(*options, "--ignore-divergence").wait() == 0


def test_difference_in_a_rehearsal_fails_every_resume(job):
    step = 'if step: state["u"] += ctypes.CDLL(None).getpid()'
    job.write_program("import ctypes", step, step_count=UNBOUNDED_STEP_COUNT)
    launcher = job.start_model("--spares=0")
    assert launcher.wait() == 1
    assert "--ignore-divergence" in launcher.stderr
    failure = CommitLog(open_store(str(job.store_location), "job")).read_tail().failure
    assert failure is not None and failure.is_permanent
