"""The commit log: numbered, immutable JSON records, each written with create-if-absent."""

import contextlib
from collections.abc import Iterator

import msgspec
import xxhash

from tideover.errors import ConfigurationError, CorruptDataError
from tideover.protocol.records import FORMAT_VERSION, JobDescription, Record
from tideover.store.base import Store
from tideover.store.verified_reads import encode_with_checksum, repeat_failed_read, verify_checksum

JOB_KEY = "job.json"
LOG_PREFIX = "log/"

_READ_ERRORS = (ConfigurationError, CorruptDataError)
_decoder = msgspec.json.Decoder(Record)
# By job id: where this process last found the tail. A joining node reads it through several logs.
_tail_index_hints: dict[str | None, int] = {}


class JobDeletedError(ConfigurationError):
    """The job's deletion has started, so any of its objects may be missing."""


class _JobVersion(msgspec.Struct):
    format_version: int
    job_id: str


class _FirstRecord(msgspec.Struct):
    job: _JobVersion


def is_job_record(data: bytes) -> bool:
    """Return whether `data` is the record 0 of a job of any version."""
    try:
        msgspec.json.decode(data, type=_FirstRecord)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return False
    return True


@contextlib.contextmanager
def fence_previous_job(store: Store) -> Iterator[None]:
    """Surround the creation of record 0, so that no suspended command can change the new job."""
    store.fence_guarded_writes()
    store.fence_deletions()
    yield
    store.fence_deletions()  # Those of leftovers, whose guard has found no job in the meantime.


class CommitLog:
    """Reads and appends records. Slots are filled in order and never emptied.

    Record 0 is `job.json`. The others lie below the job id that it names, so a node that outlives
    a discarded job cannot append to the next one. Without `accepts_deleted`, reading record 0 of a
    job whose deletion has started raises `JobDeletedError`.
    """

    def __init__(self, store: Store, *, accepts_deleted: bool = False) -> None:
        self._accepts_deleted = accepts_deleted
        self._store = store
        self._job_id: str | None = None
        self._known_tail: Record | None = None

    def append(self, record: Record) -> Record:
        """Try to fill the slot `record.index`, and return what it holds.

        After a `StoreError` the append may still take effect. Call again with the same record.
        """
        key, data = self._get_key(record.index), encode_with_checksum(record)
        with contextlib.nullcontext() if record.index else fence_previous_job(self._store):
            return repeat_failed_read(
                self._store,
                lambda: self._decode(record.index, self._store.create(key, data)),
                _READ_ERRORS,
            )

    def read(self, index: int) -> Record | None:
        """Return the record in slot `index`, if any."""
        key = self._get_key(index)

        def read_once() -> Record | None:
            data = self._store.get(key)
            if data is None and index == 0 and self._job_id is not None:
                raise ConfigurationError("the job was deleted from the store")
            return None if data is None else self._decode(index, data)

        return repeat_failed_read(self._store, read_once, _READ_ERRORS)

    def read_job(self) -> JobDescription | None:
        """Return the description in record 0, if the job exists."""
        record = self.read(0)
        return record.job if record else None

    def replace_job(self, job: JobDescription) -> None:
        """Rewrite record 0, to mark an upgrade of the format or the start of a deletion."""
        self.read(0)
        data = encode_with_checksum(Record(index=0, kind="job", job=job))
        if not job.is_deleted:
            self._store.put(JOB_KEY, data)
        elif not self._store.put_guarded(JOB_KEY, [data], lambda: self.read(0) is not None):
            self.read(0)
            raise JobDeletedError("another process is deleting the job; repeat the command")

    def read_tail(self) -> Record | None:
        """Return the last record, found by exponential search from the last one seen."""
        first = self.read(0)
        if first is None:
            return None
        tail = self._known_tail or first
        filled_index, stride = tail.index, 1
        if (hint := _tail_index_hints.get(self._job_id, 0)) > filled_index and self._is_filled(
            hint
        ):
            filled_index = hint
        while self._is_filled(filled_index + stride):
            filled_index += stride
            stride *= 2
        while stride > 1:
            stride //= 2
            if self._is_filled(filled_index + stride):
                filled_index += stride
        if filled_index != tail.index:
            tail = self.read(filled_index) or tail
            self._store.sync_keys([self._get_key(tail.index)])
        self._known_tail, _tail_index_hints[self._job_id] = tail, tail.index
        return tail

    def is_tail(self, index: int) -> bool:
        """Return whether the record `index`, which must exist, is the last one."""
        return self.read(0) is not None and not self._is_filled(index + 1)

    def read_all(self) -> list[Record]:
        """Return every record in order."""
        records: list[Record] = []
        while record := self.read(len(records)):
            records.append(record)
        return records

    def _is_filled(self, index: int) -> bool:
        return self._store.get_size(self._get_key(index)) is not None

    def _get_key(self, index: int) -> str:
        if index == 0:
            return JOB_KEY
        if self._job_id is None and self.read(0) is None:
            raise ConfigurationError("the store holds no such job")
        return f"{LOG_PREFIX}{self._job_id}/{index:010d}.json"

    def _decode(self, index: int, data: bytes) -> Record:
        key = self._get_key(index)
        try:
            if index == 0:
                self._check_job(msgspec.json.decode(data, type=_FirstRecord).job)
            verify_checksum(key, data)
            record = _decoder.decode(data)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise CorruptDataError(
                f"{key} is not a valid record: {error} (its digest is "
                f"{xxhash.xxh3_128_hexdigest(data)})"
            ) from error
        if record.index != index:
            raise CorruptDataError(f"{key} holds the record with index {record.index}")
        if index == 0 and record.job:
            if record.job.is_deleted and not self._accepts_deleted:
                raise JobDeletedError(
                    "the job is being deleted, or its deletion was interrupted; complete that with "
                    "`tideover clean --delete-job`, or start the job again with --fresh"
                )
            self._job_id = record.job.job_id
        return record

    def _check_job(self, job: _JobVersion) -> None:
        if not 1 <= job.format_version <= FORMAT_VERSION:
            raise ConfigurationError(
                f"the job is stored in format version {job.format_version}, but this tideover "
                f"reads versions 1 to {FORMAT_VERSION}; use the release that started the job"
            )
        if self._job_id not in (None, job.job_id):
            raise ConfigurationError("the job was discarded, and another was started in its place")
