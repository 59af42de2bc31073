"""Generated mpi4py programs go through faults, and end as they do on MPICH."""

import os

from tests.end_to_end.paths import PROGRAMS
from tests.harness import gated_jobs as gated

PROGRAM = [PROGRAMS / "mpi_model.py", os.environ.get("GENERATED_PROGRAM_SEED", "1")]
RANK_COUNT = 4
CACHED_STEP = 20  # The program has filled its cache and used it again.


def test_takeovers_and_rollbacks_need_no_relaunch(job):
    gated.start_gated(job, 2, 2, *gated.FREQUENT_CHECKPOINTS, *PROGRAM)
    status = gated.wait_for_commit(job, CACHED_STEP)
    # Rank 0 scattered the field. After the loss, no process that filled the cache is left.
    status = gated.reclaim(job, gated.find_node(status, 0))
    status = gated.wait_for_commit(job, status.step)
    status = gated.kill_and_recover(job, gated.find_node(status, 2))
    status = gated.wait_for_commit(job, status.step)
    status = gated.reclaim(job, gated.find_node(status, 2))
    gated.wait_for_commit(job, status.step)

    summary = gated.finish_and_compare(job, RANK_COUNT, *PROGRAM)
    assert summary["takeover_count"] == 2
    assert (summary["rollback_count"], summary["relaunch_count"]) == (1, 0)


def test_rollback_to_a_step_before_the_cache(job):
    gated.start_gated(job, 2, 2, "--checkpoint-interval", "3m", *PROGRAM)
    gated.wait_for_commit(job, 0)
    status = job.wait_for_status(lambda status: status.step > CACHED_STEP)
    assert status.committed_step < 12
    gated.kill_and_recover(job, gated.find_node(status, 2))
    status = job.wait_for_status(lambda s: s.state == "running" and s.step > status.step + 20)
    gated.reclaim(job, gated.find_node(status, 0))

    summary = gated.finish_and_compare(job, RANK_COUNT, *PROGRAM)
    assert (summary["takeover_count"], summary["relaunch_count"]) == (1, 0)
