"""Reads a released rank's log of every version of a file that a publisher may have written."""

import contextlib

import msgspec

from tideover.errors import CorruptDataError
from tideover.protocol.records import JobDescription
from tideover.store.base import Store
from tideover.store.verified_reads import decode_object, repeat_failed_read


class _Receipt(msgspec.Struct):
    """Announces writes before they start, or reports them as complete."""

    is_complete: bool
    versions: dict[str, str]


class _Summary(msgspec.Struct):
    """The state of a log after `record_count` records."""

    record_count: int
    announced_versions: dict[str, list[str]]
    completed_versions: dict[str, str]


def get_key_scope(job: JobDescription) -> str:
    """Return the part of a receipt's or claim's key that a deleted job's nodes cannot write to."""
    return f"{job.job_id}/" if job.initial_format_version > 1 else ""


class ReceiptLog:
    """The records `receipts/<scope><rank>/<index>`.

    Attributes:
        completed_versions: The version that each path has, unless a stale writer replaced it.
    """

    def __init__(self, store: Store, rank: int, scope: str) -> None:
        self._store, self._prefix = store, f"receipts/{scope}{rank}"
        summary, key = _Summary(0, {}, {}), f"{self._prefix}.summary"
        with contextlib.suppress(CorruptDataError):  # The records replace a missing summary.
            summary = decode_object(key, store.get(key), _Summary)
        self.announced_paths = set(summary.announced_versions)
        self.completed_versions = summary.completed_versions
        self._record_count = summary.record_count
        while repeat_failed_read(self._store, self._read_record):
            self._record_count += 1

    def _read_record(self) -> bool:
        if (data := self._store.get(key := f"{self._prefix}/{self._record_count:08d}")) is None:
            return False
        receipt = decode_object(key, data, _Receipt)
        self.announced_paths.update(receipt.versions)
        for path, version in receipt.versions.items():
            if receipt.is_complete:
                self.completed_versions[path] = version
            else:
                self.completed_versions.pop(path, None)
        return True
