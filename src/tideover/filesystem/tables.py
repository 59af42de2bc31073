"""Dictionaries whose snapshots cost what has changed.

A snapshot is a list of immutable segments, oldest first. A segment has the rows that changed since
the previous one. Segments of similar size are merged up to a limit, so that a growing
table makes no merge and no decode longer. All are merged once most of their rows are obsolete.
"""

import itertools
from collections.abc import ItemsView, Iterable, Iterator, MutableMapping, ValuesView
from typing import Any, TypeVar

import msgspec

from tideover.errors import CorruptDataError

Key = TypeVar("Key")
Value = TypeVar("Value")

FORMAT_VERSION = 3
# Rows are encoded already, so their count, and not their size, decides the time of a merge.
MAX_SEGMENT_ROW_COUNT = 1 << 17
_Rows = dict[bytes, bytes | None]  # Encoded keys and values. None is a deleted row.


class _Segment(msgspec.Struct):
    version: int
    tables: dict[str, _Rows]


class Table(MutableMapping[Key, Value]):
    """A dictionary that tracks its changed keys. Use `modify` to change a value in place."""

    def __init__(self, key_type: Any, value_type: Any) -> None:
        self._key_decoder = msgspec.msgpack.Decoder(key_type)
        self._value_decoder = msgspec.msgpack.Decoder(value_type)
        self._rows: dict[Key, Value] = {}
        self._changes: dict[Key, bool] = {}  # Whether the last snapshot has the key.

    def __getitem__(self, key: Key) -> Value:
        return self._rows[key]

    def __setitem__(self, key: Key, value: Value) -> None:
        self._changes.setdefault(key, key in self._rows)
        self._rows[key] = value

    def __delitem__(self, key: Key) -> None:
        del self._rows[key]
        if not self._changes.setdefault(key, True):
            del self._changes[key]

    def __contains__(self, key: object) -> bool:
        return key in self._rows

    def __iter__(self) -> Iterator[Key]:
        return iter(self._rows)

    def __len__(self) -> int:
        return len(self._rows)

    def items(self) -> ItemsView[Key, Value]:
        return self._rows.items()

    def values(self) -> ValuesView[Value]:
        return self._rows.values()

    def modify(self, key: Key) -> Value:
        """Return the value of `key`, which the caller changes before it next awaits."""
        value = self._rows[key]
        self._changes.setdefault(key, True)
        return value

    def _take_changes(self) -> _Rows:
        encode, rows = msgspec.msgpack.Encoder().encode, self._rows
        changes, self._changes = self._changes, {}
        return {encode(key): encode(rows[key]) if key in rows else None for key in changes}

    def _apply_changes(self, changes: _Rows) -> None:
        for key, value in changes.items():
            if value is None:
                self._rows.pop(self._key_decoder.decode(key), None)
            else:
                self._rows[self._key_decoder.decode(key)] = self._value_decoder.decode(value)


class TableSet:
    """Named tables that are loaded from `segments` and saved together."""

    def __init__(self, segments: Iterable[bytes] = ()) -> None:
        self._segments = list(segments)
        self._tables: dict[str, Table[Any, Any]] = {}
        self._loaded = [_decode_segment(segment) for segment in self._segments]
        self._row_counts = list(map(_count_rows, self._loaded))  # Those of each segment.

    def open_table(self, name: str, key_type: Any, value_type: Any) -> Table[Any, Any]:
        """Return the table `name` with its saved rows. Raise `CorruptDataError` for a bad row."""
        table: Table[Any, Any] = Table(key_type, value_type)
        try:
            for segment in self._loaded:
                table._apply_changes(segment.pop(name, {}))
        except msgspec.DecodeError as error:
            raise CorruptDataError(f"the file table {name!r} has a bad row: {error}") from error
        self._tables[name] = table
        return table

    def save(self) -> list[bytes]:
        """Return the segments of the present rows. An unchanged segment is the same object."""
        changes = {name: table._take_changes() for name, table in self._tables.items()}
        segments = self._segments
        if any(changes.values()) or not segments:
            self._append_rows(changes)
        while len(segments) > 1 and len(segments[-2]) <= 2 * len(segments[-1]):
            if sum(self._row_counts[-2:]) > MAX_SEGMENT_ROW_COUNT:
                break
            self._merge_segments(len(segments) - 2)
        # No table has taken the rows that are still in `_loaded`.
        needed_count = sum(map(len, self._tables.values())) + sum(map(_count_rows, self._loaded))
        if sum(self._row_counts) > max(2 * needed_count, MAX_SEGMENT_ROW_COUNT):
            self._merge_segments(0)
        return list(segments)

    def _append_rows(self, tables: dict[str, _Rows]) -> None:
        if (row_count := _count_rows(tables)) <= MAX_SEGMENT_ROW_COUNT:
            self._segments.append(_encode_segment(tables))
            self._row_counts.append(row_count)
            return
        for name, rows in tables.items():
            items = iter(rows.items())
            while part := dict(itertools.islice(items, MAX_SEGMENT_ROW_COUNT)):
                self._append_rows({name: part})

    def _merge_segments(self, start: int) -> None:
        """Replace the segments from the index `start` on."""
        tables: dict[str, _Rows] = {}
        for segment in self._segments[start:]:
            for name, changes in _decode_segment(segment).items():
                tables.setdefault(name, {}).update(changes)
        for name, rows in tables.items() if start == 0 else ():
            tables[name] = {key: value for key, value in rows.items() if value is not None}
        del self._segments[start:], self._row_counts[start:]
        self._append_rows(tables)


def _count_rows(tables: dict[str, _Rows]) -> int:
    return sum(map(len, tables.values()))


def _encode_segment(tables: dict[str, _Rows]) -> bytes:
    return msgspec.msgpack.encode(_Segment(FORMAT_VERSION, tables))


def _decode_segment(data: bytes) -> dict[str, _Rows]:
    try:
        segment = msgspec.msgpack.decode(data, type=_Segment)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptDataError(f"a segment of the file tables is invalid: {error}") from error
    if segment.version != FORMAT_VERSION:
        raise CorruptDataError(
            f"the file tables have version {segment.version}, expected {FORMAT_VERSION}"
        )
    return segment.tables
