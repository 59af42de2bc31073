"""The files of a failed run, as the program left them. They are no part of any checkpoint."""

import contextlib
from collections.abc import Iterable, Mapping

from tideover.errors import StoreError
from tideover.protocol.records import Outcome
from tideover.store.base import Bytes, FileAttributes, Store
from tideover.store.commit_log import CommitLog
from tideover.support.console import print_message

EVIDENCE_DIRECTORY_NAME = "failures"


class EvidenceStore:
    """The directory of the job's current run. Every method blocks, and so does the constructor.

    Attributes:
        prefix: The key of that directory.
    """

    def __init__(self, store: Store) -> None:
        if (tail := CommitLog(store).read_tail()) is None:
            raise StoreError("the job was deleted from the store")
        self.prefix = f"{EVIDENCE_DIRECTORY_NAME}/{tail.run_index + 1}"
        self._store = store

    def put_file(self, path: str, parts: Iterable[Bytes], byte_count: int) -> None:
        """Write the file with the relative `path`. Raise `InvalidKeyError` if it can be no key."""
        self._store.put_stream(f"{self.prefix}/{path}", parts, byte_count=byte_count)

    def set_attributes(self, attributes: Mapping[str, FileAttributes]) -> None:
        """Apply `attributes` by relative path, as `Store.set_attributes` does."""
        self._store.set_attributes(
            {f"{self.prefix}/{path}": item for path, item in attributes.items()}
        )

    def has_files(self) -> bool:
        """Return whether any node has written a file."""
        return bool(self._store.list_keys(self.prefix))


def print_evidence_location(outcome: Outcome | None, store: Store, job_location: str) -> None:
    """Name a failed run's files, if it has any. Call it before the failure's own message."""
    with contextlib.suppress(StoreError):
        if outcome and outcome.state == "failed" and (evidence := EvidenceStore(store)).has_files():
            print_message(
                "the files that changed after the last checkpoint are, as the program left them, "
                f"in {job_location}/{evidence.prefix}/"
            )
