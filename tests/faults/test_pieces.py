"""Damaged pieces in the store and in a cache, and the cache's memory budget."""

import contextlib
import json
import os
import signal
from pathlib import Path

import pytest

from tests.harness.workload import FREQUENT_CHECKPOINTS, LONG_TIMEOUT, Workload
from tideover.protocol import history
from tideover.store.commit_log import CommitLog

DAMAGE_OFFSET = 100_000
PAGES, PIECES = "memfd:tideover-pages", "memfd:tideover-piece"
ONE_CHECKPOINT = ("--checkpoint-interval=5m", "--store-interval=1h")


def corrupt_file(path):
    with open(path, "r+b") as file:
        file.seek(DAMAGE_OFFSET)
        file.write(b"corrupt!")


def corrupt_each_page(path):
    with open(path, "r+b") as file:
        for offset in range(0, path.stat().st_size, 4096):
            file.seek(offset)
            file.write(b"corrupt!")


def truncate_file(path):
    os.truncate(path, min(DAMAGE_OFFSET, path.stat().st_size // 2))


def negate_size_in_index(path):
    entry, *others = json.loads(path.read_text())
    path.write_text(json.dumps([{**entry, "byte_count": -entry["byte_count"]}, *others]))


def list_buffers(pid, name="memfd:tideover-p"):
    """Return the path and the size of each open file of the agent whose name contains `name`."""
    buffers = {}
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if name in os.readlink(path):
                status = path.stat()
                buffers[status.st_ino] = (path, status.st_size)
    return list(buffers.values())


def damage_cache(node, name, damage):
    paths = [path for path, _ in list_buffers(node.pid, name)]
    assert len(paths) >= (1 if name == PAGES else 2)
    for path in paths:
        damage(path)


@pytest.mark.parametrize(
    ("name", "damage"),
    [
        ("2/*.pages", corrupt_file),
        ("2/*.pages", truncate_file),
        ("2-0.piece", corrupt_each_page),
        ("index/2.json", negate_size_in_index),
    ],
)
def test_damaged_store_piece_falls_back_to_the_older_commit(job, name, damage):
    job.start_workload(*FREQUENT_CHECKPOINTS)
    job.wait_for_commit("store")
    job.wait_for_commit("store")
    job.launcher.process.terminate()
    assert job.launcher.wait() == 130
    newest, older = CommitLog(job.store).read_tail().commits
    for path in job.store_path.rglob(f"{newest.checkpoint_id}/{name}"):
        damage(path)
    job.store.put("heartbeats/node-0", b"corrupt")
    job.start_workload(*FREQUENT_CHECKPOINTS)
    assert job.verify(may_repeat_lines=True)["revocation_count"] == 1
    assert "does not match" in job.launcher.stderr
    assert job.read_events(history.RecoveryFinished)[-1].step == older.step


@pytest.mark.parametrize("name", [PAGES, PIECES])
@pytest.mark.parametrize("damage", [corrupt_each_page, truncate_file])
def test_damaged_cache_is_replaced_by_the_other_copy(job, name, damage):
    job.start_workload(*ONE_CHECKPOINT, LONG_TIMEOUT)
    status = job.wait_for_status(lambda status: status.step > status.committed_step > 0)
    damaged, *others = (node for node in status.nodes if node.ranks)
    damage_cache(damaged, name, damage)
    unrelated = next(node for node in others if node.id not in damaged.replica_nodes)
    os.killpg(unrelated.pid, signal.SIGKILL)
    recovery = job.wait_for_events(history.RecoveryFinished, 2)[1]
    assert recovery.step == status.committed_step
    assert job.verify()["revocation_count"] == 0
    assert damaged.id in job.launcher.stderr


def test_damaged_static_pages_are_replaced_while_the_job_runs(job):
    """Later checkpoints share those pages, and the partner has them, so none is copied again."""
    job.start_workload("--checkpoint-interval=10ms", "--store-interval=1h", LONG_TIMEOUT, nodes=2)
    job.wait_for_commit()
    damaged, partner = (node for node in job.wait_for_commit().nodes if node.ranks)
    damage_cache(damaged, PAGES, corrupt_each_page)
    job.wait_for_events(history.BundleReleased, 1, lambda entry: entry.is_corrupt)
    for _ in range(4):
        job.wait_for_commit()
    os.killpg(partner.pid, signal.SIGKILL)
    job.wait_for_events(history.RecoveryFinished, 2)
    assert job.verify()["revocation_count"] == 0


def test_commit_whose_last_copy_is_corrupt_is_revoked(job):
    job.start_workload(*ONE_CHECKPOINT, "--failure-timeout=2s")
    status = job.wait_for_status(lambda status: status.step > status.committed_step > 0)
    damaged = next(node for node in status.nodes if node.ranks)
    damage_cache(damaged, PAGES, corrupt_each_page)
    partner = next(node for node in status.nodes if node.id in damaged.replica_nodes)
    os.killpg(partner.pid, signal.SIGKILL)
    job.wait_for_events(history.RecoveryFinished, 2)
    assert job.verify()["revocation_count"] == 1


def test_cache_stays_within_a_budget_of_the_state_size(job):
    job.workload = Workload(state_bytes=2_000_000, large_rank_factor=1)
    budget_bytes, spill_path = 2 * job.workload.state_bytes, job.directory / "spill"
    job.start_workload(
        *FREQUENT_CHECKPOINTS,
        *(LONG_TIMEOUT, f"--cache-memory={budget_bytes}B", f"--cache-directory={spill_path}"),
        nodes=2,
        ranks_per_node=2,
    )
    for entry_type, send_signal, signal_number, count in (
        (history.TakeoverFinished, os.kill, signal.SIGTERM, 1),
        (history.RecoveryFinished, os.killpg, signal.SIGKILL, 2),
    ):
        node = next(node for node in job.wait_for_commit().nodes if node.ranks)
        send_signal(node.pid, signal_number)
        job.wait_for_events(entry_type, count)
        for node in job.wait_for_commit("store").nodes:
            if node.ranks:
                assert 0 < sum(size for _, size in list_buffers(node.pid)) <= budget_bytes
                assert list_buffers(node.pid, str(spill_path))
    job.verify()


def test_copy_is_not_changed_by_the_steps_that_run_during_its_transfer(job):
    job.workload = Workload(state_bytes=1_000_000, large_rank_factor=1, step_seconds=0.05)
    job.start_workload(*FREQUENT_CHECKPOINTS, LONG_TIMEOUT, "--link-bandwidth=2MB/s")
    job.wait_for_commit()
    status = job.wait_for_commit()
    os.killpg(next(node for node in status.nodes if node.ranks).pid, signal.SIGKILL)
    assert job.wait_for_events(history.RecoveryFinished, 2)[1].step >= status.committed_step
    assert job.verify()["revocation_count"] == 0


def test_buffers_are_reused_across_checkpoints(job):
    """Own and peer pieces of three checkpoints: the committed, the next and the flushed one."""
    job.workload = Workload(large_rank_factor=1, step_seconds=0.05)
    job.start_workload("--checkpoint-interval=10ms", "--store-interval=200ms", LONG_TIMEOUT)
    job.wait_for_events(history.RecordAppended, 40, lambda entry: entry.level == "memory")
    for node in job.wait_for_commit().nodes:
        bundle_bytes = max(CommitLog(job.store).read_tail().commits[0].group_bytes)
        sizes = [size for _, size in list_buffers(node.pid)]
        assert sum(sizes) <= (2 * 3 + 2) * bundle_bytes, "two more can wait for a transfer's end"
    job.verify()
