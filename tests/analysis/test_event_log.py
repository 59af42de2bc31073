from concurrent.futures import ThreadPoolExecutor

import pytest

from benchmarks.promise_audit import history as audit_history
from tideover.errors import CorruptDataError, StoreError
from tideover.protocol.history import Problem
from tideover.store import event_log
from tideover.store.directory import DirectoryStore
from tideover.store.event_log import EventLogWriter, read_events


class FailingStore(DirectoryStore):
    """Fails the next `create`, before or after it takes effect."""

    failure = None

    def create(self, key, data):
        failure, self.failure = self.failure, None
        if failure == "before":
            raise StoreError("injected")
        result = super().create(key, data)
        if failure == "after":
            raise StoreError("injected")
        return result


@pytest.fixture(autouse=True)
def reduce_segment_limits(monkeypatch):
    """Three segments are merged at a time, and seven entries make a full one."""
    monkeypatch.setattr(event_log, "MERGE_SEGMENT_COUNT", 3)
    monkeypatch.setattr(event_log, "FULL_SEGMENT_BYTES", 400)
    monkeypatch.setattr("os.fsync", lambda descriptor: None)


def write_segments(writer, times):
    for time in times:
        write_entries(writer, time)


def write_entries(writer, *times):
    for time in times:
        writer.add(Problem("message", time=time))
    writer.flush()


def read_times(store):
    return [entry.time for entry in read_events(store)]


def test_entries_of_all_writers_are_read_by_time(tmp_path):
    store = DirectoryStore(tmp_path)
    write_entries(EventLogWriter(store, "a"), 1, 4)
    write_entries(EventLogWriter(store, "b"), 2, 3)
    assert read_times(store) == [1, 2, 3, 4]


@pytest.mark.parametrize("failure", ["before", "after"])
def test_failed_flush_loses_and_repeats_nothing(tmp_path, failure):
    store = FailingStore(tmp_path)
    writer, store.failure = EventLogWriter(store, "a"), failure
    with pytest.raises(StoreError):
        write_entries(writer, 1)
    write_entries(writer, 2)
    assert read_times(store) == [1, 2]


def test_reused_writer_id_keeps_the_earlier_batches(tmp_path):
    store = DirectoryStore(tmp_path)
    first_writer = EventLogWriter(store, "launcher")
    write_entries(first_writer, 1)
    write_entries(first_writer, 2)
    write_entries(EventLogWriter(store, "launcher"), 3)
    assert read_times(store) == [1, 2, 3]


def test_concurrent_flushes_write_each_entry_once(tmp_path):
    store = DirectoryStore(tmp_path)
    writer = EventLogWriter(store, "a")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda time: write_entries(writer, time), range(40)))
    assert read_times(store) == list(range(40))


def test_corrupt_batch_is_named(tmp_path):
    store = DirectoryStore(tmp_path)
    store.put("events/a/0000000000.jsonl", b'{"event": "unknown"}\n')
    with pytest.raises(CorruptDataError, match="events/a/0000000000"):
        read_events(store)


def test_batch_without_a_byte_range_is_read(tmp_path):
    store = DirectoryStore(tmp_path)
    for index in range(2):
        line = b'{"event": "problem", "message": "", "time": %d}\n' % index
        store.put(f"events/a/{index:010d}.jsonl", line)
    store.put("events/a/.nfs0001", b"a deleted file that is still open")
    assert read_times(store) == [0, 1]


def test_merge_leaves_full_segments_and_the_newest(tmp_path):
    store = DirectoryStore(tmp_path)
    writer = EventLogWriter(store, "a")
    write_segments(writer, range(15))
    writer.merge_segments()
    assert [store.get(key).count(b"\n") for key in store.list_keys("events")] == [7, 7, 1]
    assert read_times(store) == list(range(15))


@pytest.mark.parametrize("failure", ["before", "after", "delete"])
def test_interrupted_merge_loses_and_repeats_nothing(tmp_path, monkeypatch, failure):
    def fail_delete(self, key):
        raise StoreError("injected")

    store = FailingStore(tmp_path)
    writer = EventLogWriter(store, "a")
    write_segments(writer, range(8))
    with monkeypatch.context() as patch:
        store.failure = failure
        patch.setattr(DirectoryStore, "delete", fail_delete)
        writer.merge_segments()
    assert read_times(store) == list(range(8))
    assert [event["time"] for event in audit_history.read_events(tmp_path)] == list(range(8))
    writer.merge_segments()
    assert read_times(store) == list(range(8))
    assert len(store.list_keys("events")) == 2


def test_flush_does_not_wait_for_a_merge(tmp_path):
    def flush_during_create(key, data):
        del store.create
        write_entries(writer, 4)
        return store.create(key, data)

    store = DirectoryStore(tmp_path)
    writer = EventLogWriter(store, "a")
    write_segments(writer, range(4))
    store.create = flush_during_create
    writer.merge_segments()
    assert read_times(store) == list(range(5))


@pytest.mark.parametrize("entry_count", range(4, 12))
@pytest.mark.parametrize("omits_deleted_keys", [False, True])
def test_merge_during_a_listing_loses_and_repeats_nothing(
    tmp_path, entry_count, omits_deleted_keys
):
    def list_keys_during_merge(prefix):
        del store.list_keys
        keys = store.list_keys(prefix)
        write_segments(writer, range(entry_count, entry_count + (0 if omits_deleted_keys else 4)))
        writer.merge_segments()
        return [key for key in keys if not omits_deleted_keys or store.get(key)]

    store = DirectoryStore(tmp_path)
    writer = EventLogWriter(store, "a")
    write_segments(writer, range(entry_count - 3))
    writer.merge_segments()
    write_segments(writer, range(entry_count - 3, entry_count))
    store.list_keys = list_keys_during_merge
    assert read_times(store) == list(range(entry_count))


def test_segment_that_the_user_deleted_is_skipped(tmp_path):
    store = DirectoryStore(tmp_path)
    write_segments(EventLogWriter(store, "a"), range(3))
    store.delete(store.list_keys("events")[1])
    assert read_times(store) == [0, 2]
