"""Files that other programs leave in a directory store, and objects with invalid bytes."""

import pytest

from tideover.errors import CorruptDataError
from tideover.store.checkpoints import CheckpointStore
from tideover.store.commit_log import CommitLog
from tideover.store.directory import DirectoryStore
from tideover.store.rank_logs import Marker, RankLogReader, RankLogWriter


@pytest.fixture
def store(tmp_path):
    return DirectoryStore(tmp_path)


def test_foreign_names_among_the_checkpoints_are_ignored(store):
    checkpoints = CheckpointStore(store, "id")
    checkpoints.write_index(("1-0-1", 12), [])
    store.put("checkpoints/id/1-0-1/index/.nfs0001", b"[]")
    store.put("checkpoints/id/.snapshot/a", b"")
    assert checkpoints.list_bundles("1-0-1") == [("1-0-1", 12)]
    checkpoints.delete_others((), (1, 0, 1))
    assert store.list_keys("") == ["checkpoints/id/.snapshot/a"]


def test_foreign_names_among_the_rank_logs_are_ignored(store):
    writer, marker = RankLogWriter(store, "id"), Marker(1.0, "text")
    writer.add(marker)
    writer.flush()
    store.put("rank-logs/id/.DS_Store", b"")
    assert list(RankLogReader(store, "id").read_new_records()) == [marker]


def test_record_with_invalid_utf8_is_named(store):
    store.put("job.json", b'{"job": {"format_version": 1, "job_id": "\xff"}}')
    with pytest.raises(CorruptDataError, match=r"job\.json is not a valid record"):
        CommitLog(store).read_job()
