"""The commit log: numbered, immutable JSON records, each written with create-if-absent."""

import msgspec

from tideover.errors import ConfigurationError, CorruptDataError
from tideover.protocol.records import FORMAT_VERSION, JobDescription, Record
from tideover.store.base import Store

_decoder = msgspec.json.Decoder(Record)


class _VersionedJob(msgspec.Struct):
    format_version: int


class _VersionedRecord(msgspec.Struct):
    job: _VersionedJob


class CommitLog:
    """Reads and appends records. Slots are filled in order and never emptied."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._known_tail: Record | None = None

    def append(self, record: Record) -> Record:
        """Try to fill the slot `record.index`, and return what it holds.

        After a `StoreError` the append may still take effect. Call again with the same record.
        """
        data = self._store.create(_get_key(record.index), msgspec.json.encode(record))
        return _decode(record.index, data)

    def read(self, index: int) -> Record | None:
        """Return the record in slot `index`, if any."""
        data = self._store.get(_get_key(index))
        return None if data is None else _decode(index, data)

    def read_job(self) -> JobDescription | None:
        """Return the description in record 0, if the job exists."""
        record = self.read(0)
        return record.job if record else None

    def read_tail(self) -> Record | None:
        """Return the last record, found by exponential search from the last one seen."""
        tail = self._known_tail or self.read(0)
        if tail is None:
            return None
        filled_index, stride = tail.index, 1
        while self._is_filled(filled_index + stride):
            filled_index += stride
            stride *= 2
        while stride > 1:
            stride //= 2
            if self._is_filled(filled_index + stride):
                filled_index += stride
        if filled_index != tail.index:
            tail = self.read(filled_index)
        self._known_tail = tail
        return tail

    def read_all(self) -> list[Record]:
        """Return every record in order."""
        records: list[Record] = []
        while record := self.read(len(records)):
            records.append(record)
        return records

    def _is_filled(self, index: int) -> bool:
        return self._store.get_size(_get_key(index)) is not None


def _get_key(index: int) -> str:
    return f"log/{index:010d}.json"


def _decode(index: int, data: bytes) -> Record:
    try:
        if index == 0:
            version = msgspec.json.decode(data, type=_VersionedRecord).job.format_version
            if version != FORMAT_VERSION:
                raise ConfigurationError(
                    f"the job is stored in format version {version}, but this tideover reads "
                    f"version {FORMAT_VERSION}; use the release that started the job"
                )
        record = _decoder.decode(data)
    except msgspec.DecodeError as error:
        raise CorruptDataError(f"{_get_key(index)} is not a valid record: {error}") from error
    if record.index != index:
        raise CorruptDataError(f"{_get_key(index)} holds the record with index {record.index}")
    return record
