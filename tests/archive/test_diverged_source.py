"""A resume or an import of checkpoints that are known to be incomplete (CORE-33)."""

from tests.sandbox.jobs import UNBOUNDED_STEP_COUNT, run_until_stopped
from tideover.protocol.records import JobFailure, Outcome
from tideover.store.commit_log import CommitLog
from tideover.store.location import open_store


def test_source_with_a_permanent_failure_needs_ignore_divergence(sandbox):
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    step = run_until_stopped(sandbox, "--spares=0", step=3)
    log = CommitLog(open_store(str(sandbox.store), "job"))
    tail = log.append(log.read_tail().with_failure(JobFailure("'u' differs", is_permanent=True)))
    log.append(tail.with_outcome(Outcome("failed", "'u' differs")))
    sandbox.write_program(step_count=step + 3)
    options = ("--spares=0", "--job=extension", "--restart-from=job")
    refused = sandbox.start_launcher(*options)
    assert refused.wait_for_exit() == 1
    assert "'u' differs" in refused.stderr_path.read_text()
    assert sandbox.start_launcher(*options, "--ignore-divergence").wait_for_exit() == 0


def test_difference_in_a_rehearsal_fails_every_resume(sandbox):
    step = 'if step: state["u"] += ctypes.CDLL(None).getpid()'
    sandbox.write_program("import ctypes", step, step_count=UNBOUNDED_STEP_COUNT)
    launcher = sandbox.start_launcher("--spares=0")
    assert launcher.wait_for_exit() == 1
    assert "--ignore-divergence" in launcher.stderr_path.read_text()
    failure = CommitLog(open_store(str(sandbox.store), "job")).read_tail().failure
    assert failure is not None and failure.is_permanent
