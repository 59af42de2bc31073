"""Copies another job's checkpoint into a new job, as that job's first commit.

Ordering: a group's output chunks and pieces are durable before its index, and every index before
record 1. No node campaigns before record 1 exists. The copy of a group depends only on the source's
checkpoint, so any number of processes may repeat any part of it.
"""

import random
import threading
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from functools import partial

import numpy as np
import xxhash
from msgspec.structs import replace

from tideover.archive.chunk_import import copy_chunks
from tideover.archive.leases import Leases
from tideover.archive.reader import CheckpointReader
from tideover.archive.released.chunks import THREAD_COUNT
from tideover.archive.released.manifest import OutputSection
from tideover.archive.released.piece import PieceLabel, encode_trailer
from tideover.errors import CorruptDataError
from tideover.protocol.identifiers import NO_BALLOT, BundleKey, format_epoch
from tideover.protocol.records import Commit, JobDescription, Record
from tideover.store.base import Store
from tideover.store.checkpoints import CheckpointStore, PieceEntry, compute_bundle_digest
from tideover.store.commit_log import CommitLog
from tideover.store.digests import compute_piece_digest

MAX_RENEWAL_SECONDS = 2.0  # A renewal also shows `clean` that the job is running.
STREAM_COUNT = 4
# The new label can be longer than the one that it replaces in the buffer.
MAX_LABEL_BYTES = 256


class CancelledImportError(Exception):
    """Another thread has failed or was interrupted."""


class CheckpointImport:
    """One process's part in an import.

    Args:
        lease_seconds: A group is taken over when its lease has not changed for this long. 0 is
            for the only process that imports.
        report_progress: Receives the number of groups that are complete.
        check_interruption: Called often, in any thread. Its exception ends the import.
    """

    def __init__(
        self,
        source: CheckpointReader,
        store: Store,
        job: JobDescription,
        lease_seconds: float,
        report_progress: Callable[[int], None],
        check_interruption: Callable[[], None],
    ) -> None:
        self._source = source
        self._store = store
        self._job = job
        self._lease_seconds = lease_seconds
        self._report_progress = report_progress
        self._check_interruption = check_interruption
        self._checkpoints = CheckpointStore(store, job.job_id)
        # Below every coordinator's ids, and different for each checkpoint of a running source.
        counter = xxhash.xxh3_64_intdigest(source.commit.checkpoint_id.encode()) >> 16
        self._checkpoint_id = format_epoch((*NO_BALLOT, counter))
        self._leases = Leases(store, self._checkpoint_id, lease_seconds, check_interruption)
        self._is_cancelled = threading.Event()

    def run(self) -> None:
        """Return when the job has record 1, from this process or another."""
        log, groups = CommitLog(self._store), range(self._job.group_count)
        while log.read(1) is None:
            bundles = self._checkpoints.list_bundles(self._checkpoint_id)
            if pending := set(groups) - {group for _, group in bundles}:
                self._report_progress(len(bundles))
                free = self._leases.select_free_tasks(pending)
                group = random.choice(free or list(pending))
                is_copied = partial(self._checkpoints.has_bundle, (self._checkpoint_id, group))
                if self._leases.acquire(group, is_copied, may_wait=not free):
                    self._copy_group(group)
            elif self._leases.acquire("commit", lambda: log.read(1) is not None):
                log.append(Record(index=0, kind="job").with_commit(self._create_commit()))
        self._leases.delete_all()

    def _copy_group(self, group: int) -> None:
        renewal_seconds = min(self._lease_seconds / 3, MAX_RENEWAL_SECONDS) or None
        with ThreadPoolExecutor(STREAM_COUNT, "import") as executor:
            futures = [
                executor.submit(self._copy_piece, group, index)
                for index in range(self._job.group_size)
            ]
            try:
                while True:
                    done, running = wait(futures, renewal_seconds, FIRST_EXCEPTION)
                    entries = [future.result() for future in futures if future in done]
                    if not running:
                        break
                    self._leases.renew(group)
            except BaseException:
                self._is_cancelled.set()
                raise
        self._checkpoints.write_index((self._checkpoint_id, group), entries)

    def _copy_piece(self, group: int, index: int) -> PieceEntry:
        self._check_cancellation()
        rank = group * self._job.group_size + index
        byte_count = self._source.read_entry(rank).byte_count
        buffer = np.empty(byte_count + MAX_LABEL_BYTES, np.uint8).data
        piece = self._source.read_piece(rank, buffer[:byte_count], self._check_cancellation)
        copy_chunks(
            self._source, self._store, OutputSection(piece.output), self._check_cancellation
        )
        # The new program's step 0 and inputs may differ from the source's, and are not compared.
        label = PieceLabel(self._job.job_id, self._checkpoint_id, rank)
        header = replace(piece.header, label=label, first_step=None, files=b"", searches=())
        header = replace(header, environment=b"")
        trailer = encode_trailer(header)
        size = piece.trailer_offset + len(trailer)
        data = buffer[:size]
        data[piece.trailer_offset :] = trailer
        digest = compute_piece_digest(data)
        self._checkpoints.upload_piece(
            (self._checkpoint_id, group), index, data, digest, self._check_cancellation
        )
        return PieceEntry(size, digest)

    def _create_commit(self) -> Commit:
        keys = [(self._checkpoint_id, group) for group in range(self._job.group_count)]
        with ThreadPoolExecutor(THREAD_COUNT, "import") as executor:
            indexes = list(executor.map(self._read_index, keys))
        group_bytes = tuple(sum(entry.byte_count for entry in entries) for entries in indexes)
        return Commit(
            checkpoint_id=self._checkpoint_id,
            step=self._source.commit.step,
            level="store",
            is_final=False,
            digests=tuple(map(compute_bundle_digest, keys, indexes)),
            holders=((),) * len(keys),
            largest_group_bytes=max(group_bytes),
            group_bytes=group_bytes,
        )

    def _read_index(self, key: BundleKey) -> list[PieceEntry]:
        """No digest covers an index yet, so two reads must agree."""

        def compare_entries(entries: list[PieceEntry]) -> None:
            if entries != self._checkpoints.read_index(key):
                raise CorruptDataError("a second read differs")

        return self._checkpoints.read_index(key, compare_entries)

    def _check_cancellation(self, byte_count: int = 0) -> None:
        self._check_interruption()
        if self._is_cancelled.is_set():
            raise CancelledImportError
