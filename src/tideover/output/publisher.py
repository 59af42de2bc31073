"""Derives the files under `output/` in the store from the manifests of committed checkpoints.

Invariants:

- A version of a path is announced in the rank's receipt log before any write of it starts. So after
  the fence, a path with one announced version is either absent or has that version. That does not
  hold in a copy of the store: see `copied_store`.
- A path is claimed before it is announced, so one rank's log covers all writes to it. The
  exceptions are an empty file, and a path that a rank has acquired after `job.run`.
- The store cannot fence a delete. So only the final publication deletes, and only paths that the
  output commit does not have: see `final_listings`.
"""

import contextlib
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Set
from functools import partial
from typing import NamedTuple

from tideover.errors import StoreError
from tideover.output.chunks import download_chunk, run_in_threads, upload_chunks, verify_chunk
from tideover.output.claims import (
    EMPTY_VERSION,
    Claim,
    claim_directory,
    claim_files,
    compute_version,
    create_conflict_error,
    get_parent_paths,
)
from tideover.output.copied_store import list_copy_records, move_unknown_files
from tideover.output.copies import CopyComparison, compute_contents_digest
from tideover.output.final_listings import (
    Copy,
    FinalListing,
    complete_output,
    exchange_listing,
    get_listing_prefix,
    get_output_key,
    merge_listings,
)
from tideover.output.manifest import FileEntry, OutputSection, Transfers
from tideover.output.receipts import DELETED, Receipt, ReceiptLog
from tideover.protocol.identifiers import BundleKey
from tideover.store.base import Bytes, Store

# A store cannot append, so a file is always written whole. A large file with little new data waits
# until it has changed by a share of its size, or until writing it again costs only a low rate.
MIN_DEFERRED_BYTES = 1 << 20
MIN_CHANGED_SHARE = 0.25
REWRITE_BYTES_PER_SECOND = 1 << 20


class Publication(NamedTuple):
    """The last write of a large file by this publisher."""

    digests: frozenset[str]
    time: float


class SupersededError(Exception):
    """The guard of a final publication has returned False."""


class Publisher:
    """Publishes output files. Methods block and are thread-safe.

    `consume` is called, from several threads, with a byte count before those bytes are moved.
    With `allows_copies`, several ranks may write one file, with equal contents. `scope` is the
    result of `get_key_scope`.
    """

    def __init__(
        self,
        store: Store,
        consume: Callable[[int], None] | None = None,
        *,
        allows_copies: bool = True,
        scope: str = "",
    ) -> None:
        self._store = store
        self._allows_copies = allows_copies
        self._scope = scope
        self._comparisons: dict[tuple[int, str], CopyComparison] = {}
        self._owner_logs: dict[tuple[int, int], ReceiptLog] = {}  # By reading rank and owner.
        self._contents_digests: dict[str, str] = {}  # By version.
        self._yielded_files: set[tuple[int, str]] = set()  # Empty, and claimed by another rank.
        self._consume = consume or (lambda byte_count: None)
        self._logs: dict[int, ReceiptLog] = {}
        self._locks: dict[int, threading.Lock] = {}
        self._publications: dict[str, Publication] = {}

    def publish(
        self, rank: int, section: OutputSection, guard: Callable[[], bool], checkpoint_id: str = ""
    ) -> None:
        """Upload the section's chunks, then write the rank's changed files under `output/`.

        Files are written only while `guard` returns True, and a large one may be left to a later
        publication. After an exception the call can be repeated by any publisher.
        """
        upload_chunks(self._store, section, self._consume)
        if not (section.manifest.files and guard()):
            return
        with self._open_log(rank) as log:
            entries = list(filter(self._is_due, select_changed_files(log, section)))
            entries = self._claim_files(rank, log, section, entries, checkpoint_id)
            self._answer_queries(log, section, checkpoint_id)
            self._write_files(log, section, entries, guard)

    def publish_final(
        self,
        sections: Mapping[int, OutputSection],
        key: BundleKey,
        group_count: int,
        guard: Callable[[], bool],
    ) -> None:
        """Publish the `sections`, by rank, of the bundle `key` of an output commit.

        When this has returned for all groups, `output/` equals that commit. After an exception the
        call can be repeated by any publisher.

        Raises:
            SupersededError: `guard` has returned False.
        """
        output_id, group = key
        _check_guard(guard)
        self._store.fence_guarded_writes(output_id)
        listing = merge_listings(
            self._publish_final_files(rank, section, guard, output_id)
            for rank, section in sections.items()
        )

        def write_empty_file(path: str) -> None:
            if self._store.get_size(get_output_key(path)) != 0:
                self._write_final_file(get_output_key(path), [], 0, guard, output_id)

        prefix = get_listing_prefix(self._scope, output_id)
        if total := exchange_listing(self._store, prefix, group, group_count, listing):
            delete_file = partial(self._delete_file, guard)
            surplus_paths = complete_output(self._store, total, delete_file, write_empty_file)
            move_unknown_files(self._store, self._scope, surplus_paths, delete_file)

    @contextlib.contextmanager
    def _open_log(self, rank: int) -> Iterator[ReceiptLog]:
        with self._locks.setdefault(rank, threading.Lock()):
            log = self._logs.setdefault(rank, ReceiptLog(self._store, rank, self._scope))
            log.refresh()
            yield log

    def _publish_final_files(
        self, rank: int, section: OutputSection, guard: Callable[[], bool], output_id: str
    ) -> FinalListing:
        upload_chunks(self._store, section, self._consume)
        transfers = section.manifest.transfers or Transfers()
        acquired_paths, ceded_paths = set(transfers.acquired_paths), set(transfers.ceded_paths)
        written_paths, times = set(transfers.written_paths), section.manifest.change_times
        files = {entry.path: entry for entry in section.manifest.list_published_files()}
        with self._open_log(rank) as log:
            if absent_paths := (log.announced_versions.keys() | acquired_paths) - files.keys():
                log.append(Receipt(False, dict.fromkeys(sorted(absent_paths), DELETED)))
                run_in_threads(
                    partial(self._delete_file, guard), _select_clashes(absent_paths, files.keys())
                )
            self._delete_foreign_clashes(acquired_paths & files.keys(), guard)
            entries = [entry for entry in files.values() if entry.path not in acquired_paths]
            empty_paths = {
                entry.path
                for entry in entries
                if not (entry.chunks or has_announced_contents(log, entry.path))
            }
            entries = self._claim_files(rank, log, section, entries, None)
            entries = [entry for entry in entries if entry.path not in empty_paths]
            entries += [files[path] for path in acquired_paths & files.keys()]
            self._write_files(log, section, entries, guard, acquired_paths, output_id)
            return FinalListing(
                published_paths={entry.path for entry in entries},
                empty_paths=empty_paths,
                created_paths=empty_paths.intersection(transfers.created_paths),
                removed_paths=absent_paths - ceded_paths,
                creations={(path, times[path]) for path in empty_paths & times.keys()},
                removals={(path, times.get(path)) for path in absent_paths - ceded_paths},
                truncated_paths=dict.fromkeys(empty_paths & written_paths, rank),
                step_paths=dict.fromkeys(
                    {entry.path for entry in entries} - written_paths - acquired_paths, rank
                ),
                copies={
                    Copy(path, rank, log.owners[path], self._hash_file(files.get(path), section))
                    for path in log.owners.keys() - acquired_paths - ceded_paths
                },
            )

    def _delete_foreign_clashes(self, acquired_paths: Set[str], guard: Callable[[], bool]) -> None:
        """The earlier holder may have published a parent as a file, or the path as a directory."""

        def delete_parent(path: str) -> None:
            if self._store.get_size(get_output_key(path)) is not None:
                self._delete_file(guard, path)

        def delete_children(path: str) -> None:
            prefix = get_output_key("")
            for key in self._store.list_keys(get_output_key(path)):
                self._delete_file(guard, key.removeprefix(prefix))

        run_in_threads(delete_parent, get_parent_paths(acquired_paths))
        run_in_threads(delete_children, acquired_paths)

    def _delete_file(self, guard: Callable[[], bool], path: str) -> None:
        _check_guard(guard)
        self._store.delete(get_output_key(path))

    def _write_final_file(
        self, key: str, parts: Iterable[Bytes], size: int, guard: Callable[[], bool], output_id: str
    ) -> None:
        if not self._store.put_guarded(key, parts, guard, output_id=output_id, byte_count=size):
            _check_guard(guard)
            raise StoreError(f"cannot write {key!r}: another node's request conflicts with it")
        if (stored_size := self._store.get_size(key)) != size:
            raise StoreError(f"{key!r} has the size {stored_size} after a write of {size} bytes")

    def _answer_queries(self, log: ReceiptLog, section: OutputSection, checkpoint_id: str) -> None:
        if log.queried_paths:
            files = {entry.path: entry for entry in section.manifest.list_published_files()}
            answers = {
                path: (checkpoint_id, self._hash_file(files.get(path), section))
                for path in log.queried_paths
            }
            log.append(Receipt(False, {}, answers=answers))

    def _claim_files(
        self,
        rank: int,
        log: ReceiptLog,
        section: OutputSection,
        entries: list[FileEntry],
        checkpoint_id: str | None,
    ) -> list[FileEntry]:
        """Return the entries that `rank` publishes. Record the others in the log as copies.

        `checkpoint_id` is None in the final publication, which compares the copies later.
        """
        entries = [
            entry
            for entry in entries
            if entry.path not in log.owners
            and (entry.chunks or (rank, entry.path) not in self._yielded_files)
        ]
        versions = {
            entry.path: compute_version(entry)
            for entry in entries
            if entry.path not in log.announced_versions
            or (entry.chunks and not has_announced_contents(log, entry.path))
        }
        if not versions:
            return entries
        new_parents = get_parent_paths(versions) - get_parent_paths(log.announced_versions)
        run_in_threads(
            lambda path: claim_directory(self._store, self._scope, rank, path), sorted(new_parents)
        )
        foreign_claims, copy_claims = claim_files(self._store, self._scope, rank, versions), {}
        for path, claim in foreign_claims.items():
            # Under MPI, each rank that appends adds its own copy of the bytes.
            is_rewritten = self._allows_copies and path not in section.manifest.appended_paths
            if versions[path] == EMPTY_VERSION:
                self._yielded_files.add((rank, path))
            elif not is_rewritten:
                raise create_conflict_error(path, rank, claim.rank)
            else:
                copy_claims[path] = claim
        copies = [entry for entry in entries if entry.path in copy_claims]
        if checkpoint_id is not None:
            copies = self._select_equal_copies(rank, section, copies, copy_claims, checkpoint_id)
        if owners := {entry.path: copy_claims[entry.path].rank for entry in copies}:
            log.append(Receipt(False, {}, owners))
        return [entry for entry in entries if entry.path not in foreign_claims]

    def _is_due(self, entry: FileEntry) -> bool:
        previous, size = self._publications.get(entry.path), entry.size
        if size > self._store.max_guarded_bytes:
            return False
        if previous is None or size < MIN_DEFERRED_BYTES:
            return True
        new_bytes = sum(item.size for item in entry.chunks if item.digest not in previous.digests)
        allowed_bytes = (time.monotonic() - previous.time) * REWRITE_BYTES_PER_SECOND
        return new_bytes >= MIN_CHANGED_SHARE * size or allowed_bytes >= size

    def _select_equal_copies(
        self,
        rank: int,
        section: OutputSection,
        entries: list[FileEntry],
        claims: Mapping[str, Claim],
        checkpoint_id: str,
    ) -> list[FileEntry]:
        """Return the entries whose owners have had equal contents, and query the other owners."""
        equal_entries = []
        entries_by_owner: dict[int, list[FileEntry]] = {}
        for entry in entries:
            if compute_version(entry) == claims[entry.path].version:
                equal_entries.append(entry)
            else:
                entries_by_owner.setdefault(claims[entry.path].rank, []).append(entry)
        for owner, owned_entries in entries_by_owner.items():
            owner_log = self._owner_logs.setdefault(
                (rank, owner), ReceiptLog(self._store, owner, self._scope)
            )
            owner_log.refresh()
            queried_paths = []
            for entry in owned_entries:
                comparison = self._comparisons.setdefault(
                    (rank, entry.path), CopyComparison(entry.path, rank, claims[entry.path])
                )
                is_equal = comparison.has_common_version(compute_version(entry), owner_log)
                if is_equal or comparison.has_common_digest(
                    checkpoint_id, self._hash_file(entry, section), owner_log
                ):
                    equal_entries.append(entry)
                    del self._comparisons[rank, entry.path]
                elif entry.path not in owner_log.queried_paths:
                    queried_paths.append(entry.path)
            if queried_paths:
                owner_log.append(Receipt(False, {}, queried_paths=tuple(queried_paths)))
        return equal_entries

    def _hash_file(self, entry: FileEntry | None, section: OutputSection) -> str:
        if entry is None:
            return DELETED
        if (version := compute_version(entry)) not in self._contents_digests:
            digest = compute_contents_digest(self._read_file(entry, section))
            self._contents_digests[version] = digest
        return self._contents_digests[version]

    def _write_files(
        self,
        log: ReceiptLog,
        section: OutputSection,
        entries: list[FileEntry],
        guard: Callable[[], bool],
        acquired_paths: Set[str] = frozenset(),
        output_id: str = "",
    ) -> None:
        if not entries:
            return
        new_paths = {entry.path for entry in entries} - log.announced_versions.keys()
        new_paths |= acquired_paths
        versions = {entry.path: compute_version(entry) for entry in entries}
        if output_id and list_copy_records(self._store, self._scope):
            new_paths.update(versions)
        log.append(Receipt(False, versions))
        completed: dict[str, str] = {}
        is_refused = threading.Event()

        def write_file(entry: FileEntry) -> None:
            if is_refused.is_set():
                return
            key = get_output_key(entry.path)
            is_present = (
                entry.path not in new_paths
                and len(log.announced_versions[entry.path]) == 1
                and self._store.get_size(key) == entry.size
            )
            if not is_present:
                parts = self._read_file(entry, section)
                if output_id:
                    self._write_final_file(key, parts, entry.size, guard, output_id)
                elif not self._store.put_guarded(key, parts, guard):
                    is_refused.set()
                    return
            completed[entry.path] = versions[entry.path]
            if entry.size >= MIN_DEFERRED_BYTES:
                digests = frozenset(chunk.digest for chunk in entry.chunks)
                self._publications[entry.path] = Publication(digests, time.monotonic())

        run_in_threads(write_file, entries)
        if output_id:  # A file that was present may be the write of a node that did not sync it.
            self._store.sync_keys(map(get_output_key, completed))
        if completed:
            log.append(Receipt(True, completed))

    def _read_file(self, entry: FileEntry, section: OutputSection) -> Iterator[Bytes]:
        for reference in entry.list_chunks():
            if (inline := section.inline_chunks.get(reference.digest)) is not None:
                self._consume(reference.size)
                yield verify_chunk(inline, reference, "the piece")
            else:
                self._consume(2 * reference.size)  # Downloaded, then uploaded.
                yield download_chunk(self._store, reference)


def _check_guard(guard: Callable[[], bool]) -> None:
    if not guard():
        raise SupersededError


def _select_clashes(absent_paths: Set[str], file_paths: Set[str]) -> list[str]:
    """Return the `absent_paths` that are now a directory, or lie below what is now a file."""
    directories = get_parent_paths(file_paths)
    return [
        path
        for path in absent_paths
        if path in directories or not file_paths.isdisjoint(get_parent_paths([path]))
    ]


def has_announced_contents(log: ReceiptLog, path: str) -> bool:
    """Return whether the rank has announced `path` as anything but an empty or removed file."""
    return not log.announced_versions.get(path, set()) <= {EMPTY_VERSION, DELETED}


def select_changed_files(log: ReceiptLog, section: OutputSection) -> list[FileEntry]:
    """Return the files that an intermediate publication writes.

    A file that replaces a directory, or lies below a former file, needs a delete first and so
    waits for the final publication.
    """
    changed = [
        entry
        for entry in section.manifest.list_published_files()
        if log.completed_versions.get(entry.path) != compute_version(entry)
    ]
    directories = get_parent_paths(log.announced_versions) if changed else set()
    return [
        entry
        for entry in changed
        if entry.path not in directories
        and log.announced_versions.keys().isdisjoint(get_parent_paths([entry.path]))
    ]
