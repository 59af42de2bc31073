import random

import msgspec
import pytest

from tideover.errors import CorruptDataError
from tideover.filesystem.tables import MAX_SEGMENT_ROW_COUNT, TableSet


@pytest.mark.parametrize("max_count", [MAX_SEGMENT_ROW_COUNT, 30])
def test_loaded_rows_equal_the_saved_ones(monkeypatch, max_count):
    monkeypatch.setattr("tideover.filesystem.tables.MAX_SEGMENT_ROW_COUNT", max_count)
    generator, tables, expected = random.Random(0), TableSet(), {}
    table = tables.open_table("rows", int, list[int])
    for _ in range(300):
        for _ in range(generator.choice((0, 1, 5, 100))):
            key, value = generator.randrange(200), generator.randrange(10)
            if key not in expected or value < 3:
                table[key], expected[key] = [value], [value]
            elif value < 6:
                table.modify(key).append(value)
                expected[key].append(value)
            else:
                del table[key], expected[key]
        segments = tables.save()
        loaded_tables = TableSet(segments)
        loaded = loaded_tables.open_table("rows", int, list[int])
        assert dict(loaded) == expected
        assert len(segments) < (12 if max_count == MAX_SEGMENT_ROW_COUNT else 40)
        if generator.random() < 0.2:
            tables, table = loaded_tables, loaded


def test_snapshot_encodes_only_the_changes():
    tables = TableSet()
    table = tables.open_table("rows", int, int)
    table.update({key: key for key in range(100_000)})
    (base,) = tables.save()
    table[100_000] = 1
    del table[100_000]
    assert len(tables.save()) == 1
    table[5] = 6
    first, second = tables.save()
    assert first is base
    assert len(second) < 100


def test_segments_of_a_growing_table_are_not_all_merged():
    """EXT-9. Each row stands for 1 MiB of output."""
    tables, segments = TableSet(), []
    blocks = tables.open_table("blocks", int, bytes)
    for first_index in range(0, 400_000, 25_000):
        for index in range(first_index, first_index + 25_000):
            blocks[index] = index.to_bytes(32)
        previous, segments = segments, tables.save()
        assert (
            sum(len(item) for item in segments if item not in previous) < 50 * MAX_SEGMENT_ROW_COUNT
        )


def test_large_row_that_keeps_changing_is_saved_once():
    tables = TableSet()
    table = tables.open_table("rows", int, bytes)
    for value in range(10):
        table[0] = bytes([value]) * (8 << 20)
        assert len(tables.save()) == 1


def test_obsolete_rows_are_dropped_and_an_unopened_table_stays(monkeypatch):
    monkeypatch.setattr("tideover.filesystem.tables.MAX_SEGMENT_ROW_COUNT", 100)
    tables = TableSet()
    tables.open_table("other", int, int).update({key: key for key in range(500)})
    tables = TableSet(tables.save())
    table = tables.open_table("rows", int, int)
    for value in range(50):
        table.update(dict.fromkeys(range(500), value))
        assert sum(map(len, tables.save())) < 20_000
    assert tables.save()[0] is tables.save()[0]
    assert len(TableSet(tables.save()).open_table("other", int, int)) == 500


@pytest.mark.parametrize(
    ("segment", "message"),
    [
        (b"\xc1", "is invalid"),
        (msgspec.msgpack.encode({"version": 4, "tables": {}}), "version 4, expected 3"),
        (msgspec.msgpack.encode({"version": 3, "tables": {"rows": {b"\1": b"\xa0"}}}), "bad row"),
    ],
)
def test_invalid_segment_is_refused(segment, message):
    with pytest.raises(CorruptDataError, match=message):
        TableSet([segment]).open_table("rows", int, int)
