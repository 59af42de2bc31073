"""The per-rank log, in the store, of every version that a publisher may have written."""

import contextlib
from functools import partial

import msgspec

from tideover.errors import CorruptDataError
from tideover.protocol.records import JobDescription
from tideover.store.base import Store
from tideover.store.verified_reads import decode_object, encode_with_checksum, repeat_failed_read

DELETED = "deleted"  # The version of a path that is removed.
SUMMARY_INTERVAL_RECORD_COUNT = 16
# With so many, a path has more than one version, and one that is neither empty nor `DELETED`.
MAX_SUMMARY_VERSION_COUNT = 3


class Receipt(msgspec.Struct, frozen=True, omit_defaults=True):
    """Announces writes before they start, or reports them as complete.

    Attributes:
        owners: For each file that this rank only has a copy of, the rank that publishes it.
        queried_paths: Another rank asks for the contents of these files; see `copies`.
        answers: For each queried path, a checkpoint's id and the digest of the contents in it.
    """

    is_complete: bool
    versions: dict[str, str]
    owners: dict[str, int] = {}
    queried_paths: tuple[str, ...] = ()
    answers: dict[str, tuple[str, str]] = {}


class _Summary(msgspec.Struct):
    """The state of a log after `record_count` records, without its queries."""

    record_count: int
    announced_versions: dict[str, list[str]]
    completed_versions: dict[str, str]
    owners: dict[str, int]


def get_key_scope(job: JobDescription) -> str:
    """Return the part of a receipt's or claim's key that a deleted job's nodes cannot write to."""
    return f"{job.job_id}/" if job.initial_format_version > 1 else ""


class ReceiptLog:
    """Immutable records `receipts/<scope><rank>/<index>`. A stale writer can only add to them."""

    def __init__(self, store: Store, rank: int, scope: str = "") -> None:
        self._store = store
        self._prefix = f"receipts/{scope}{rank}"
        self._summary_key = f"{self._prefix}.summary"
        self._record_count = 0
        # Has more than one version if writes of several took effect, or still can.
        self.announced_versions: dict[str, set[str]] = {}
        # The version that a path has, unless a stale writer replaced it.
        self.completed_versions: dict[str, str] = {}
        self.owners: dict[str, int] = {}
        self.queried_paths: set[str] = set()
        self.answers: dict[str, dict[str, str]] = {}  # By path and checkpoint id.

    def refresh(self) -> None:
        """Read the records that other publishers have appended."""
        read_count = 0
        while repeat_failed_read(self._read_record):
            read_count += 1
            if read_count == 2:
                self._read_summary()

    def append(self, receipt: Receipt) -> None:
        """Append `receipt` durably, after any records of other publishers."""
        while not repeat_failed_read(partial(self._create_record, encode_with_checksum(receipt))):
            pass
        if self._record_count % SUMMARY_INTERVAL_RECORD_COUNT == 0:
            self._write_summary()

    def _get_next_key(self) -> str:
        return f"{self._prefix}/{self._record_count:08d}"

    def _read_record(self) -> bool:
        if (data := self._store.get(self._get_next_key())) is not None:
            self._apply_record(data)
        return data is not None

    def _create_record(self, data: bytes) -> bool:
        stored = self._store.create(self._get_next_key(), data)
        self._apply_record(stored)
        return stored == data

    def _apply_record(self, data: bytes) -> None:
        receipt = decode_object(self._get_next_key(), data, Receipt)
        for path, version in receipt.versions.items():
            self.announced_versions.setdefault(path, set()).add(version)
            if receipt.is_complete:
                self.completed_versions[path] = version
            else:
                self.completed_versions.pop(path, None)
        self.owners.update(receipt.owners)
        self.queried_paths.update(receipt.queried_paths)
        for path, (checkpoint_id, digest) in receipt.answers.items():
            self.queried_paths.discard(path)
            self.answers.setdefault(path, {})[checkpoint_id] = digest
        self._record_count += 1

    def _write_summary(self) -> None:
        versions = {
            path: sorted(items)[:MAX_SUMMARY_VERSION_COUNT]
            for path, items in self.announced_versions.items()
        }
        summary = _Summary(self._record_count, versions, self.completed_versions, self.owners)
        self._store.put_hint(self._summary_key, encode_with_checksum(summary))

    def _read_summary(self) -> None:
        """The records replace a summary that is missing, old or corrupt."""
        with contextlib.suppress(CorruptDataError):
            summary = decode_object(self._summary_key, self._store.get(self._summary_key), _Summary)
            if summary.record_count > self._record_count:
                self._record_count = summary.record_count
                self.announced_versions = {
                    path: set(items) for path, items in summary.announced_versions.items()
                }
                self.completed_versions, self.owners = summary.completed_versions, summary.owners
