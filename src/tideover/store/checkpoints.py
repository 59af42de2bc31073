"""Store-level checkpoints: an object for each piece, the `packs`, and last a bundle's index."""

import contextlib
import re
from collections.abc import Callable, Collection, Iterator, Sequence

import msgspec
import xxhash

from tideover.errors import CorruptDataError, StoreError
from tideover.protocol.identifiers import BundleKey, Epoch, parse_epoch
from tideover.protocol.records import Commit
from tideover.store.base import Bytes, Store
from tideover.store.digests import (
    PART_BYTES,
    combine_part_digests,
    compute_part_digest,
    count_parts,
    get_part,
)
from tideover.store.verified_reads import repeat_failed_read
from tideover.support.libc import PAGE_SIZE

# Other names can appear in a directory store, such as `.nfs0001` for a replaced file that is open.
_CHECKPOINT_ID = re.compile(r"[0-9]+-[0-9]+-[0-9]+")
_INDEX_KEY = re.compile(r".*/index/([0-9]+)\.json")

Pace = Callable[[int], None]
"""Called with a byte count before the bytes move. May sleep, or raise to cancel."""


class PieceEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    """The size and the digest of one rank's piece, and the number of its distinct pages."""

    byte_count: int
    digest: str
    page_count: int = 0

    @property
    def total_bytes(self) -> int:
        """The size with the pages."""
        return self.byte_count + self.page_count * PAGE_SIZE


def compute_bundle_digest(key: BundleKey, entries: Sequence[PieceEntry]) -> str:
    """Return the digest that a commit record holds for a group's list of pieces."""
    lines = [f"{key[0]} {key[1]}", *(f"{item.byte_count} {item.digest}" for item in entries)]
    if any(item.page_count for item in entries):
        lines.append(" ".join(str(item.page_count) for item in entries))
    return xxhash.xxh3_128_hexdigest("\n".join(lines).encode())


def get_checkpoint_prefix(job_id: str) -> str:
    """Return the directory of a job's checkpoints."""
    return f"checkpoints/{job_id}"


def stream_object(
    store: Store, key: str, offset: int, handle_error: Callable[[StoreError], None] | None
) -> Iterator[Bytes]:
    """Like `Store.get_stream`. If `handle_error` returns, the download resumes where it stopped."""
    while True:
        try:
            for data in store.get_stream(key, offset):
                offset += len(data)
                yield data
            return
        except StoreError as error:
            if handle_error is None:
                raise
            handle_error(error)


class CheckpointStore:
    """The checkpoints of one job. Methods block, are thread-safe and raise `StoreError`."""

    def __init__(self, store: Store, job_id: str) -> None:
        self._store = store
        self._prefix = get_checkpoint_prefix(job_id)

    def upload_piece(
        self, key: BundleKey, index: int, data: memoryview, digest: str, pace: Pace
    ) -> None:
        """Write a piece. Raise `CorruptDataError`, and write nothing, unless it has `digest`."""

        def iterate_parts() -> Iterator[memoryview]:
            part_digests = []
            for part_index in range(count_parts(len(data))):
                part = get_part(data, part_index)
                pace(len(part))
                part_digests.append(compute_part_digest(part))
                yield part
            if combine_part_digests(part_digests) != digest:
                raise CorruptDataError(f"piece {index} of {key} does not match its digest")

        self._store.put_stream(
            self._get_piece_key(key, index), iterate_parts(), byte_count=len(data)
        )

    def write_index(self, key: BundleKey, entries: Sequence[PieceEntry]) -> None:
        """Mark a bundle as complete, after all of its pieces and packs were uploaded."""
        self._store.put(self._get_index_key(key), msgspec.json.encode(entries))

    def write_probe(self, key: BundleKey) -> None:
        """Make a small write, whose latency shows how busy the store is."""
        self._store.put(self._get_probe_key(key), b"0")

    def delete_probe(self, key: BundleKey) -> None:
        """Invert `write_probe`. One that an upload leaves is deleted with its checkpoint."""
        self._store.delete(self._get_probe_key(key))

    def write_reuse_count(self, key: BundleKey, reuse_count: int) -> None:
        """Note that a bundle may reuse packs. See `pack_reuse`."""
        self._store.put(self._get_reuse_key(key), b"%d" % reuse_count)

    def read_reuse_count(self, key: BundleKey) -> int | None:
        """Invert `write_reuse_count`. Return None if it was not called, and 0 after damage."""
        data = self._store.get(self._get_reuse_key(key))
        return None if data is None else int(data[:9]) if data.isdigit() else 0

    def read_committed_index(self, commit: Commit, group: int) -> list[PieceEntry]:
        """Like `read_index`, and verify the pieces against `commit`."""
        key = (commit.checkpoint_id, group)

        def verify_entries(entries: list[PieceEntry]) -> None:
            if compute_bundle_digest(key, entries) != commit.digests[group]:
                raise CorruptDataError(
                    f"the index of group {group} does not match the commit record's digest"
                )

        return self.read_index(key, verify_entries)

    def read_index(
        self, key: BundleKey, verify_entries: Callable[[list[PieceEntry]], None] | None = None
    ) -> list[PieceEntry]:
        """Return a bundle's pieces.

        Raises:
            CorruptDataError: The index is missing or invalid, or `verify_entries` raises that.
        """
        index_key = self._get_index_key(key)

        def read_once() -> list[PieceEntry]:
            data = self._store.get(index_key)
            if data is None:
                raise CorruptDataError(f"{index_key} is missing from the store")
            try:
                entries = msgspec.json.decode(data, type=list[PieceEntry])
                if verify_entries:
                    verify_entries(entries)
            except (msgspec.DecodeError, UnicodeDecodeError, CorruptDataError) as error:
                raise CorruptDataError(
                    f"{index_key} in the store is invalid: {error} (its digest is "
                    f"{xxhash.xxh3_128_hexdigest(data)})"
                ) from error
            return entries

        return repeat_failed_read(self._store, read_once)

    def download_piece(
        self,
        key: BundleKey,
        index: int,
        destination: memoryview,
        digest: str,
        pace: Pace,
        handle_error: Callable[[StoreError], None] | None = None,
    ) -> None:
        """Fill `destination`. Raise `CorruptDataError` unless the piece has `digest`.

        If `handle_error` returns from a `StoreError`, the download resumes where it stopped.
        """
        piece_key = self._get_piece_key(key, index)
        repeat_failed_read(
            self._store,
            lambda: self._download_once(piece_key, destination, digest, pace, handle_error),
        )

    def _download_once(
        self,
        piece_key: str,
        destination: memoryview,
        digest: str,
        pace: Pace,
        handle_error: Callable[[StoreError], None] | None,
    ) -> None:
        offset = 0
        part_digests: list[bytes] = []
        try:
            for data in stream_object(self._store, piece_key, 0, handle_error):
                pace(len(data))
                start, offset = offset, offset + len(data)
                if offset > len(destination):
                    continue
                destination[start:offset] = data
                is_complete = offset == len(destination)
                part_count = count_parts(offset) if is_complete else offset // PART_BYTES
                for part_index in range(len(part_digests), part_count):
                    part_digests.append(compute_part_digest(get_part(destination, part_index)))
        except FileNotFoundError:
            raise CorruptDataError(f"{piece_key} is missing from the store") from None
        actual_digest = combine_part_digests(part_digests)
        if offset != len(destination) or actual_digest != digest:
            raise CorruptDataError(
                f"{piece_key} in the store does not match its digest ({offset} bytes with "
                f"{actual_digest}, expected {len(destination)} with {digest})"
            )

    def read_range(self, key: BundleKey, index: int, start: int, end: int) -> bytearray:
        """Return bytes of a piece. No digest covers them."""
        piece_key, result = self._get_piece_key(key, index), bytearray()
        with contextlib.suppress(FileNotFoundError):
            for data in self._store.get_stream(piece_key, start) if start < end else ():
                result += data
                if len(result) >= end - start:
                    return result[: end - start]
        raise CorruptDataError(f"{piece_key} in the store lacks the bytes {start} to {end}")

    def list_bundles(self, checkpoint_id: str) -> list[BundleKey]:
        """Return the completely uploaded bundles of a checkpoint."""
        keys = self._store.list_keys(f"{self._prefix}/{checkpoint_id}/index")
        self._store.sync_keys(keys)
        return [
            (checkpoint_id, int(match[1])) for match in map(_INDEX_KEY.fullmatch, keys) if match
        ]

    def list_ids(self) -> list[str]:
        """Return the checkpoints that have an object."""
        return list(filter(_CHECKPOINT_ID.fullmatch, self._store.list_directories(self._prefix)))

    def delete_others(self, kept_ids: Collection[str], epoch: Epoch) -> None:
        """Delete the checkpoints created up to `epoch`, except `kept_ids`."""
        for checkpoint_id in self.list_ids():
            if checkpoint_id not in kept_ids and parse_epoch(checkpoint_id) <= epoch:
                self._store.delete_prefix(f"{self._prefix}/{checkpoint_id}/index")
                self._store.delete_prefix(f"{self._prefix}/{checkpoint_id}")
        self._store.delete_old_versions(self._prefix)

    def _get_piece_key(self, key: BundleKey, index: int) -> str:
        return f"{self._prefix}/{key[0]}/{key[1]}-{index}.piece"

    def _get_probe_key(self, key: BundleKey) -> str:
        return f"{self._prefix}/{key[0]}/{key[1]}.probe"

    def _get_reuse_key(self, key: BundleKey) -> str:
        return f"{self._prefix}/{key[0]}/{key[1]}.reuse"

    def _get_index_key(self, key: BundleKey) -> str:
        return f"{self._prefix}/{key[0]}/index/{key[1]}.json"
