"""Damaged pieces in the store and in a cache, and the cache's memory budget."""

import contextlib
import json
import os
import signal
from pathlib import Path

import numpy as np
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


def flip_one_bit(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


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


def damage_one_page(job, node, step, owner=None):
    """Flip a bit in `node`'s page with one element of the field of `owner` or `node` at `step`."""
    (rank,) = (owner or node).ranks
    values = np.random.default_rng(rank * rank + 7).integers(0, 1 << 63, 20_000, dtype=np.uint64)
    values += np.uint64(step * job.workload.field_increment)
    ((path, _),) = list_buffers(node.pid, PAGES)
    data = path.read_bytes()
    # The steps have overwritten a few windows of the field.
    value = next(item.tobytes() for item in values[1000::1000] if data.count(item.tobytes()) == 1)
    with open(path, "r+b") as file:
        file.seek(data.index(value))
        file.write(bytes([value[0] ^ 1]))


@pytest.mark.parametrize(
    ("name", "damage"),
    [
        ("2/*.pages", corrupt_file),
        ("2/*.pages", truncate_file),
        ("2-0.piece", corrupt_each_page),
        ("2-0.piece", flip_one_bit),
        ("2-0.piece", truncate_file),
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


def test_damaged_reused_pack_leaves_the_older_commit_intact(job):
    """A reused pack is a hard link, so its damage reaches every checkpoint that has it.

    No flush is periodic, since the upload of a stop reuses no pack if it overlaps with one.
    """
    job.start_workload(*ONE_CHECKPOINT)
    for _ in range(4):
        job.wait_for_status(lambda status: status.step > status.committed_step > 0)
        job.run_command("checkpoint")
    job.launcher.process.terminate()
    assert job.launcher.wait() == 130
    newest, older = CommitLog(job.store).read_tail().commits
    paths = job.store_path.rglob(f"{newest.checkpoint_id}/2/*.pages")
    reused_paths = [path for path in paths if not path.name.startswith(f"{newest.checkpoint_id}.")]
    assert reused_paths
    for path in reused_paths:
        flip_one_bit(path)
    job.start_workload(*FREQUENT_CHECKPOINTS)
    assert job.verify(may_repeat_lines=True)["revocation_count"] == 1
    assert job.read_events(history.RecoveryFinished)[-1].step == older.step


@pytest.mark.parametrize("is_last_copy", [False, True], ids=["other_copy", "last_copy"])
@pytest.mark.parametrize("field_increment", [0, 1], ids=["static", "changed"])
def test_one_damaged_page_in_a_cache_is_never_loaded(job, field_increment, is_last_copy):
    """A restore in place keeps a static page of the ranks, so it may not read the damaged one."""
    job.workload = Workload(field_increment=field_increment)
    # A revocation waits for two failure timeouts.
    job.start_workload(*ONE_CHECKPOINT, "--failure-timeout=2s" if is_last_copy else LONG_TIMEOUT)
    status = job.wait_for_status(lambda status: status.step > status.committed_step > 0)
    damaged, *others = (node for node in status.nodes if node.ranks)
    damage_one_page(job, damaged, status.committed_step)
    lost = next(node for node in others if (node.id in damaged.replica_nodes) == is_last_copy)
    os.killpg(lost.pid, signal.SIGKILL)
    recovery = job.wait_for_events(history.RecoveryFinished, 2)[1]
    revocation_count = job.verify()["revocation_count"]
    if not is_last_copy:
        assert (recovery.step, revocation_count) == (status.committed_step, 0)
    if field_increment:
        assert revocation_count == is_last_copy
        assert damaged.id in job.launcher.stderr


def test_one_damaged_page_is_not_loaded_into_the_memory_of_an_earlier_restore(job):
    job.workload = Workload(field_increment=1)
    job.start_workload(*ONE_CHECKPOINT, LONG_TIMEOUT, "--spares=2")
    status = job.wait_for_status(lambda status: status.step > status.committed_step > 0)
    os.killpg([node for node in status.nodes if node.ranks][-1].pid, signal.SIGKILL)
    job.wait_for_events(history.RecoveryFinished, 2)
    job.run_command("checkpoint")
    saved_step = CommitLog(job.store).read_tail().newest_commit.step
    status = job.wait_for_status(lambda status: status.step > status.committed_step == saved_step)
    damaged, *others = (node for node in status.nodes if node.ranks)
    damage_one_page(job, damaged, saved_step)
    unrelated = next(node for node in others if node.id not in damaged.replica_nodes)
    os.killpg(unrelated.pid, signal.SIGKILL)
    assert job.wait_for_events(history.RecoveryFinished, 3)[2].step == saved_step
    assert job.verify()["revocation_count"] == 0
    assert f"{damaged.id}: the cached copy" in job.launcher.stderr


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


@pytest.mark.parametrize("copy", ["own", "replica"])
def test_damaged_static_page_is_no_copy_of_the_next_checkpoint(job, copy):
    job.workload = Workload(state_bytes=4_000_000, large_rank_factor=1)
    job.start_workload("--checkpoint-interval=1s", "--store-interval=1h", LONG_TIMEOUT, nodes=2)
    status = job.wait_for_commit()
    damaged, partner = (node for node in status.nodes if node.ranks)
    damage_one_page(job, damaged, status.committed_step, damaged if copy == "own" else partner)
    job.wait_for_commit()  # Its copies may have been verified before the damage.
    status = job.wait_for_commit()
    os.killpg(partner.pid, signal.SIGKILL)
    assert job.wait_for_events(history.RecoveryFinished, 2)[1].step >= status.committed_step
    assert job.verify()["revocation_count"] == 0


def test_capture_does_not_depend_on_the_damaged_pieces_of_its_base(job):
    job.start_workload(*ONE_CHECKPOINT, LONG_TIMEOUT, nodes=2)
    status = job.wait_for_status(lambda status: status.step > status.committed_step > 0)
    damaged, partner = (node for node in status.nodes if node.ranks)
    damage_cache(damaged, PIECES, corrupt_each_page)
    job.run_command("checkpoint")
    os.killpg(partner.pid, signal.SIGKILL)
    assert job.wait_for_events(history.RecoveryFinished, 2)[1].step > status.committed_step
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


@pytest.mark.parametrize("field_increment", [0, 1], ids=["static", "changed"])
def test_copy_is_not_changed_by_the_steps_that_run_during_its_transfer(job, field_increment):
    job.workload = Workload(
        state_bytes=1_000_000,
        large_rank_factor=1,
        step_seconds=0.05,
        field_increment=field_increment,
    )
    job.start_workload(*FREQUENT_CHECKPOINTS, LONG_TIMEOUT, "--link-bandwidth=2MB/s")
    job.wait_for_commit()
    status = job.wait_for_commit()
    os.killpg(next(node for node in status.nodes if node.ranks).pid, signal.SIGKILL)
    assert job.wait_for_events(history.RecoveryFinished, 2)[1].step >= status.committed_step
    assert job.verify()["revocation_count"] == 0


@pytest.mark.parametrize(
    "changes", [{}, {"state_bytes": 12_000_000, "field_increment": 1}], ids=["static", "changed"]
)
def test_buffers_are_reused_across_checkpoints(job, changes):
    """Own and peer pieces of three checkpoints: the committed, the next and the flushed one.

    Leaked pages exceed the bound only if a large share of the pages changes.
    """
    job.workload = Workload(large_rank_factor=1, step_seconds=0.05, **changes)
    job.start_workload("--checkpoint-interval=10ms", "--store-interval=200ms", LONG_TIMEOUT)
    job.wait_for_events(history.RecordAppended, 40, lambda entry: entry.level == "memory")
    for node in job.wait_for_commit().nodes:
        bundle_bytes = max(CommitLog(job.store).read_tail().commits[0].group_bytes)
        sizes = [size for _, size in list_buffers(node.pid)]
        assert sum(sizes) <= (2 * 3 + 2) * bundle_bytes, "two more can wait for a transfer's end"
        piece_sizes = [size for _, size in list_buffers(node.pid, PIECES)]
        assert sum(size > Workload.state_bytes for size in piece_sizes) <= 2 * 3 + 2
    job.verify()
