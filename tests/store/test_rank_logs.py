import itertools
import tempfile
import time
import types

import pytest

from tideover.agent.logs.log_formatter import LogFormatter
from tideover.errors import CorruptDataError, StoreError
from tideover.store import rank_logs
from tideover.store.location import open_store
from tideover.store.rank_logs import ErrorText, Marker, OutputLines, RankLogReader, RankLogWriter


@pytest.fixture
def log_store(tmp_path):
    return open_store(str(tmp_path), "job", create=True)


def write_batch(store, *records):
    writer = RankLogWriter(store, "id")
    for record in records:
        writer.add(record)
    writer.flush()


def read_lines(store, *arguments, shows_repeats=False):
    formatter = LogFormatter(shows_repeats=shows_repeats)
    reader = RankLogReader(store, "id", *arguments)
    records = reader.read_new_records()
    text = b"".join(map(formatter.format_record, records)) + formatter.format_partial_lines()
    reader.check_batches()
    return text.decode().splitlines()


def test_batches_are_merged_by_time_and_repeats_are_dropped(log_store):
    write_batch(log_store, Marker(3, "rolled back to step 7"))
    write_batch(log_store, ErrorText(2, 1, b"one\ntw"), ErrorText(2.5, 1, b"o"))
    write_batch(log_store, OutputLines(1, 0, 7, 0, [b"a"]), OutputLines(4, 0, 7, 0, [b"a", b"b"]))
    marker, errors = (
        "[tideover] rolled back to step 7",
        ["[rank 1 stderr] one", "[rank 1 stderr] two"],
    )
    assert read_lines(log_store) == ["[rank 0] a", *errors, marker, "[rank 0] b"]
    assert read_lines(log_store, [1]) == [*errors, marker]
    assert read_lines(log_store, (), 3.5) == ["[rank 0] a", "[rank 0] b"]
    assert read_lines(log_store, shows_repeats=True).count("[rank 0] a") == 2


@pytest.mark.parametrize("max_minute_count", [1, 100])
def test_start_time_selects_the_same_lines_by_either_listing(
    log_store, monkeypatch, max_minute_count
):
    monkeypatch.setattr(rank_logs, "MAX_LISTED_MINUTE_COUNT", max_minute_count)
    for minute in range(4):
        monkeypatch.setattr(rank_logs, "time", types.SimpleNamespace(time=lambda m=minute: 60 * m))
        write_batch(log_store, OutputLines(60 * minute, 0, 0, minute, [b"%d" % minute]))
    assert read_lines(log_store, (), 120) == ["[rank 0] 2", "[rank 0] 3"]


def test_only_the_first_marker_of_a_rerun_resets_the_filter(log_store):
    marker_texts = [f"{rank_logs.RERUN_MARKER_PREFIX}{index}" for index in (3, 3, 6)]
    write_batch(log_store, OutputLines(1, 0, 7, 0, [b"first"]))
    for index, line in enumerate([b"first", b"first", b"third"]):
        write_batch(log_store, Marker(2 + index, marker_texts[index]))
        write_batch(log_store, OutputLines(2.5 + index, 0, 7, 0, [line]))
    assert read_lines(log_store) == ["[rank 0] first", "[rank 0] first", "[rank 0] third"]
    assert len(read_lines(log_store, shows_repeats=True)) == 4


@pytest.mark.parametrize("clock_offset", [-5000, -700.5, 0])
def test_each_line_is_shown_once_whatever_the_clock_of_a_replacement(log_store, clock_offset):
    def create_records(steps, offset):
        return [OutputLines(9000 + step + offset, 0, step, 0, [b"%d" % step]) for step in steps]

    write_batch(log_store, *create_records(range(5000), 0))
    write_batch(log_store, *create_records(range(4000, 9000), clock_offset))
    assert sorted(read_lines(log_store)) == sorted(f"[rank 0] {step}" for step in range(9000))


def test_lines_of_one_step_are_shown_once_if_the_clock_steps_back(log_store):
    write_batch(log_store, OutputLines(5, 0, 7, 0, [b"a"]))
    write_batch(log_store, OutputLines(1, 0, 7, 1, [b"b"]))
    write_batch(log_store, OutputLines(6, 0, 7, 0, [b"a", b"b", b"c"]))
    assert read_lines(log_store) == ["[rank 0] b", "[rank 0] a", "[rank 0] c"]


def test_follower_yields_each_record_once(log_store):
    reader = RankLogReader(log_store, "id")
    for index in range(3):
        write_batch(log_store, record := Marker(time.time(), str(index)))
        assert list(reader.read_new_records()) == [record]
    assert not list(reader.read_new_records())


@pytest.mark.parametrize("clock_offset", [-86400, -1500, 86400])
def test_follower_reads_a_writer_whose_clock_is_off(log_store, monkeypatch, clock_offset):
    reader, now = RankLogReader(log_store, "id"), time.time()
    assert not list(reader.read_new_records())
    for seconds, is_last in ((31, False), (33, True)):
        monkeypatch.setattr(time, "time", lambda: now + clock_offset)
        write_batch(log_store, record := Marker(time.time(), str(seconds)))
        monkeypatch.setattr(time, "time", lambda seconds=seconds: now + seconds)
        assert list(reader.read_new_records(is_last=is_last)) == [record]
        assert not list(reader.read_new_records())


def test_follower_with_a_start_time_reads_a_writer_that_is_behind(log_store, monkeypatch):
    now = time.time()
    monkeypatch.setattr(time, "time", lambda: now - 7200)
    write_batch(log_store, Marker(time.time(), "old"))
    reader = RankLogReader(log_store, "id", (), now, is_following=True)
    assert not list(reader.read_new_records())
    write_batch(log_store, record := Marker(time.time(), "new"))
    assert list(reader.read_new_records(is_last=True)) == [record]
    assert not list(reader.read_new_records(is_last=True))


def test_write_that_failed_but_took_effect_is_read_once(log_store, monkeypatch):
    put, writer = log_store.put, RankLogWriter(log_store, "id")

    def put_and_fail(key, data):
        put(f"rank-logs/id/1/{key.rpartition('/')[2]}", data)
        raise StoreError("timed out")

    writer.add(ErrorText(1, 0, b"first\n"))
    with monkeypatch.context() as patch, pytest.raises(StoreError):
        patch.setattr(log_store, "put", put_and_fail)
        writer.flush()
    writer.add(ErrorText(2, 0, b"second\n"))
    writer.flush()
    assert read_lines(log_store) == ["[rank 0 stderr] first", "[rank 0 stderr] second"]


def test_full_buffer_keeps_text_on_the_disk(log_store, monkeypatch):
    monkeypatch.setattr(rank_logs, "MAX_BUFFERED_BYTES", 1)
    write_batch(log_store, *(ErrorText(index, 0, b"%d\n" % index) for index in range(20)))
    assert read_lines(log_store) == [f"[rank 0 stderr] {index}" for index in range(20)]


def test_full_buffer_without_a_disk_drops_text_and_says_so(log_store, monkeypatch, tmp_path):
    monkeypatch.setattr(rank_logs, "MAX_BUFFERED_BYTES", 1)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "absent"))
    write_batch(log_store, ErrorText(1, 0, b"kept\n"), ErrorText(2, 0, b"dropped\n"))
    kept, marker = read_lines(log_store)
    assert kept == "[rank 0 stderr] kept"
    assert "bytes are missing" in marker


def test_corrupt_batch_is_named_only_if_its_ranks_are_read(log_store):
    write_batch(log_store, ErrorText(1, 5, b"text\n"))
    [key] = log_store.list_keys("")
    log_store.put(key, b"garbage")
    assert read_lines(log_store, [4]) == []
    with pytest.raises(CorruptDataError, match=key):
        read_lines(log_store)


@pytest.fixture
def write_lines(log_store, monkeypatch):
    """Return a function that flushes one line per step, `period_seconds` apart."""
    clock = types.SimpleNamespace(seconds=1e9)
    monkeypatch.setattr(rank_logs, "time", types.SimpleNamespace(time=lambda: clock.seconds))
    writers = [RankLogWriter(log_store, "id") for _ in range(2)]

    def write(steps, period_seconds=10):
        for step in steps:
            clock.seconds += period_seconds
            writers[step % 2].add(OutputLines(clock.seconds, step % 2, step, 0, [b"line"]))
            writers[step % 2].flush()

    return write


def read_steps(reader):
    return [record.step for record in reader.read_new_records()]


def test_object_count_stays_below_the_flush_count(log_store, write_lines):
    write_lines(range(1000))
    assert len(log_store.list_keys("")) < 150
    assert read_steps(RankLogReader(log_store, "id")) == list(range(1000))
    assert read_steps(RankLogReader(log_store, "id", [1])) == list(range(1, 1000, 2))
    assert read_steps(RankLogReader(log_store, "id", (), 1e9 + 2005)) == list(range(200, 1000))


@pytest.mark.parametrize("period_seconds", [10, 400, 4000])
@pytest.mark.parametrize("lines_per_read", [1, 150])
def test_follower_yields_merged_records_once(
    log_store, write_lines, period_seconds, lines_per_read
):
    reader, steps = RankLogReader(log_store, "id"), []
    for start in range(0, 300, lines_per_read):
        write_lines(range(start, start + lines_per_read), period_seconds)
        steps += read_steps(reader)
    assert steps == list(range(300))


def test_merge_during_a_read_loses_no_record(log_store, write_lines):
    write_lines(range(80))
    records = RankLogReader(log_store, "id").read_new_records()
    assert next(records).step == 0
    write_lines(range(80, 300))
    steps = [record.step for record in records]
    assert steps[:79] == list(range(1, 80))
    assert steps == sorted(set(steps))


def test_merge_does_not_restore_deleted_batches(log_store, write_lines):
    write_lines(range(50))
    log_store.delete_prefix("rank-logs")
    write_lines(range(50, 300))
    assert read_steps(RankLogReader(log_store, "id")) == list(range(50, 300))


@pytest.mark.parametrize("takes_effect", [False, True])
def test_failed_merge_loses_and_repeats_no_record(
    log_store, write_lines, monkeypatch, takes_effect
):
    put = log_store.put

    def fail_merge(key, data):
        if takes_effect or "merged" not in key:
            put(key, data)
        if "merged" in key:
            raise StoreError("timeout")

    monkeypatch.setattr(log_store, "put", fail_merge)
    write_lines(range(200))
    assert read_steps(RankLogReader(log_store, "id")) == list(range(200))


def test_every_damaged_bit_of_a_batch_is_reported(log_store):
    write_batch(log_store, OutputLines(1, 0, 0, 0, [b"1.25\n"]))
    (key,) = log_store.list_keys("rank-logs")
    data = log_store.get(key)
    for index, bit in itertools.product(range(len(data)), range(8)):
        log_store.put(key, data[:index] + bytes([data[index] ^ 1 << bit]) + data[index + 1 :])
        with pytest.raises(CorruptDataError, match="not a valid log batch"):
            read_lines(log_store)
