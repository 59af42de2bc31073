import random

import msgspec
import pytest

from tideover.errors import CorruptDataError
from tideover.filesystem.tables import TableSet


def test_loaded_rows_equal_the_saved_ones():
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
        assert len(segments) < 12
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
