"""Copies another job's checkpoint into a new job, as that job's first commit.

Ordering: a group's output chunks and pieces are durable before its index, and every index before
record 1. No node campaigns before record 1 exists. The copy of a group depends only on the source's
checkpoint, so any number of processes may repeat any part of it. Leases only prevent wasted work.
"""

import contextlib
import random
import secrets
import threading
import time
from collections.abc import Callable
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from functools import partial

import numpy as np
import xxhash
from msgspec.structs import replace

from tideover.errors import CorruptDataError
from tideover.output.chunks import THREAD_COUNT, get_chunk_key, run_in_threads
from tideover.output.manifest import ChunkReference, FileEntry, OutputSection, compute_digest
from tideover.output.publisher import get_output_key
from tideover.protocol.identifiers import NO_BALLOT, format_epoch
from tideover.protocol.records import Commit, JobDescription, Record
from tideover.rank.piece import PieceLabel, encode_trailer
from tideover.store.base import Store
from tideover.store.checkpoints import CheckpointStore, PieceEntry, compute_bundle_digest
from tideover.store.commit_log import CommitLog
from tideover.store.digests import compute_piece_digest
from tideover.stored.reader import CheckpointReader

STREAM_COUNT = 4
MAX_POLL_SECONDS = 1.0
LEASE_DIRECTORY = "imports"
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
        self._lease_prefix = f"{LEASE_DIRECTORY}/{self._checkpoint_id}"
        self._is_cancelled = threading.Event()

    def run(self) -> None:
        """Return when the job has record 1, from this process or another."""
        log, groups = CommitLog(self._store), range(self._job.group_count)
        while log.read(1) is None:
            bundles = self._checkpoints.list_bundles(self._checkpoint_id)
            if pending := set(groups) - {group for _, group in bundles}:
                self._report_progress(len(bundles))
                lease_keys = set(self._store.list_keys(self._lease_prefix))
                free = [group for group in pending if self._get_lease_key(group) not in lease_keys]
                group = random.choice(free or list(pending))
                is_copied = partial(self._checkpoints.has_bundle, (self._checkpoint_id, group))
                if self._acquire_lease(group, is_copied, may_wait=not free):
                    self._copy_group(group)
            elif self._acquire_lease("commit", lambda: log.read(1) is not None):
                log.append(Record(index=0, kind="job").with_commit(self._create_commit()))
        self._store.delete_prefix(LEASE_DIRECTORY)

    def _get_lease_key(self, task: int | str) -> str:
        return f"{self._lease_prefix}/{task}"

    def _acquire_lease(
        self, task: int | str, is_done: Callable[[], bool], *, may_wait: bool = True
    ) -> bool:
        """Return whether to do the task. `may_wait` waits while another process renews it."""
        key, value = self._get_lease_key(task), secrets.token_hex().encode()
        held_value, renewed_at = self._store.create(key, value), time.monotonic()
        while not is_done():
            self._check_interruption()
            if held_value == value:
                return True
            current_value = self._store.get(key)
            if current_value is None or not may_wait:
                break
            if current_value != held_value:
                held_value, renewed_at = current_value, time.monotonic()
            elif time.monotonic() - renewed_at >= self._lease_seconds:
                self._renew_lease(task)
                return True
            time.sleep(min(MAX_POLL_SECONDS, self._lease_seconds / 5))
        return False

    def _renew_lease(self, task: int | str) -> None:
        self._store.put(self._get_lease_key(task), secrets.token_hex().encode())

    def _copy_group(self, group: int) -> None:
        renewal_seconds = self._lease_seconds / 3 or None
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
                    self._renew_lease(group)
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
        self._copy_chunks(OutputSection(piece.output))
        # The new program's step 0 and inputs may differ from the source's, and are not compared.
        label = PieceLabel(self._job.job_id, self._checkpoint_id, rank)
        trailer = encode_trailer(replace(piece.header, label=label, first_step=None, files=b""))
        size = piece.trailer_offset + len(trailer)
        data = buffer[:size]
        data[piece.trailer_offset :] = trailer
        digest = compute_piece_digest(data)
        self._checkpoints.upload_piece(
            (self._checkpoint_id, group), index, data, digest, self._check_cancellation
        )
        return PieceEntry(size, digest)

    def _copy_chunks(self, section: OutputSection) -> None:
        source_store = self._source.job.store
        missing: dict[str, ChunkReference] = {}

        def copy_chunk(reference: ChunkReference) -> None:
            self._check_cancellation()
            data = source_store.get(get_chunk_key(reference.digest))
            if data is not None and compute_digest(data) == reference.digest:
                batch.put(get_chunk_key(reference.digest), data)
            else:
                missing[reference.digest] = reference

        def copy_from_published_file(entry: FileEntry) -> None:
            """`tideover clean` deletes the chunks that a published file holds."""
            references = entry.list_chunks()
            if not any(reference.digest in missing for reference in references):
                return
            unread = bytearray()
            with contextlib.suppress(FileNotFoundError):
                for part in source_store.get_stream(get_output_key(entry.path)):
                    self._check_cancellation()
                    unread += part
                    while references and len(unread) >= references[0].size:
                        reference = references.pop(0)
                        data = bytes(unread[: reference.size])
                        del unread[: reference.size]
                        if reference.digest in missing and compute_digest(data) == reference.digest:
                            batch.put(get_chunk_key(reference.digest), data)
                            missing.pop(reference.digest, None)
                    if not references:
                        break

        references = section.manifest.list_chunks()
        with self._store.batch_writes() as batch:
            run_in_threads(
                copy_chunk,
                (item for item in references if item.digest not in section.inline_chunks),
            )
            if missing:
                run_in_threads(copy_from_published_file, section.manifest.files)
        for reference in missing.values():
            raise CorruptDataError(
                f"the job {self._source.job.name!r} has no valid copy of its output file "
                f"{reference.path!r} as it was at step {self._source.commit.step} (chunk "
                f"{reference.digest} at offset {reference.offset})"
            )

    def _create_commit(self) -> Commit:
        keys = [(self._checkpoint_id, group) for group in range(self._job.group_count)]
        with ThreadPoolExecutor(THREAD_COUNT, "import") as executor:
            indexes = list(executor.map(self._checkpoints.read_index, keys))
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

    def _check_cancellation(self, byte_count: int = 0) -> None:
        self._check_interruption()
        if self._is_cancelled.is_set():
            raise CancelledImportError
