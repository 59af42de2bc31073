from concurrent.futures import ThreadPoolExecutor

import pytest

from tideover.errors import CorruptDataError, StoreError
from tideover.protocol.history import Problem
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
