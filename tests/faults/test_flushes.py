"""Nodes that are lost or suspended during flushes that reuse the packs of earlier checkpoints."""

import os
import signal

import pytest

from tests.harness import gated_jobs as gated
from tests.harness.driver import JOB_NAME
from tideover.protocol import history
from tideover.store.commit_log import CommitLog

SETUP = """
generator = np.random.default_rng(comm.rank)
state.update(static=generator.random(1 << 20), changing=generator.random(1 << 19))
"""
STEP = 'state["changing"] += 1; state["u"] += state["static"].sum() + state["changing"].sum()'
OPTIONS = (
    *("--spares=1", "--checkpoint-interval=500ms", "--store-interval=1s"),
    *("--failure-timeout=2s", "--flush-bandwidth=40MB/s"),
)


def list_copied_packs(job, checkpoint_id="*"):
    """Return the packs that an earlier checkpoint than their own has uploaded."""
    keys = (key.split("/") for key in job.store.list_keys("checkpoints") if key.endswith(".pages"))
    return [
        (owner_id, int(group))
        for _, _, owner_id, group, name in keys
        if checkpoint_id in ("*", owner_id) and not name.startswith(f"{owner_id}.")
    ]


def wait_for_uploader(job):
    """Return the node that runs a group whose bundle has a copied pack and no index yet."""

    def find_uploader():
        status = job.query_status()
        for checkpoint_id, group in list_copied_packs(job) if status else ():
            pattern = f"{JOB_NAME}/checkpoints/*/{checkpoint_id}/index/{group}.json"
            is_retired = checkpoint_id in stored_ids
            if status.state == "running" and not (is_retired or any(job.store_path.glob(pattern))):
                return next((node for node in status.nodes if group in node.ranks), None)
        return None

    stored_ids = set(
        job.store.list_directories(f"checkpoints/{CommitLog(job.store).read_job().job_id}")
    )
    return job.wait_until(find_uploader, "an upload that has reused a pack")


def wait_for_new_store_commit(job):
    count = len(job.read_events(history.RecordAppended))
    job.wait_until(
        lambda: any(
            item.level == "store" for item in job.read_events(history.RecordAppended)[count:]
        ),
        "a commit in the store",
    )


@pytest.mark.parametrize(
    "store_options", [(), ("--store-bandwidth=1GB/s",)], ids=["directory", "served"]
)
def test_job_resumes_from_reused_packs_after_faults_during_flushes(job, store_options):
    job.write_program(SETUP, STEP, is_held=True)
    expected = job.run_reference()
    job.start_model(*OPTIONS, *store_options)
    job.wait_for_step(1)

    gated.kill_and_recover(job, wait_for_uploader(job))
    wait_for_new_store_commit(job)
    suspended = wait_for_uploader(job)
    os.killpg(suspended.pid, signal.SIGSTOP)
    for _ in range(3):  # Its checkpoint, and the one whose packs it copies, are deleted meanwhile.
        wait_for_new_store_commit(job)
    os.killpg(suspended.pid, signal.SIGCONT)
    wait_for_uploader(job)
    job.kill_processes()

    stored = CommitLog(job.store).read_tail().newest_store_commit
    assert list_copied_packs(job, stored.checkpoint_id)
    job.assert_output(job.start_model(*OPTIONS, *store_options), expected)
    assert job.read_events(history.RecoveryFinished)[-1].step >= stored.step
    assert not job.read_events(history.BundleUnusable)
    job.check_history()
