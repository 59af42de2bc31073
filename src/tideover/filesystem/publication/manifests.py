"""The groups' manifests in the store. A file's name and its stripes can be on any groups."""

import itertools
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

import msgspec

from tideover.filesystem.content.chunks import upload_chunk, verify_chunk
from tideover.filesystem.content.piece import FilePiece, GroupManifest
from tideover.filesystem.content.stored_records import put_record, read_record
from tideover.store.base import Store

THREAD_COUNT = 8
LOOKAHEAD_COUNT = 16
RECORD_THREAD_COUNT = 32  # For small objects, whose time is the store's latency.
MAX_QUEUED_COUNT = 4096  # A queued call takes 2 KB.

Item = TypeVar("Item")
Result = TypeVar("Result")


class CombinedManifests(msgspec.Struct, frozen=True):
    """All groups' manifests, and their segments by digest, which a reader gets in one request."""

    manifests: list[GroupManifest]
    segments: dict[bytes, bytes]


def map_in_threads(
    function: Callable[[Item], Result], items: Iterable[Item], thread_count: int = THREAD_COUNT
) -> list[Result]:
    """Return the result for each item. An exception cancels the calls that have not started."""
    results, remaining = list[Result](), iter(items)
    with ThreadPoolExecutor(thread_count, "tideover-files") as executor:
        while batch := list(itertools.islice(remaining, MAX_QUEUED_COUNT)):
            results += executor.map(function, batch)
    return results


def map_ahead(function: Callable[[Item], Result], items: Sequence[Item]) -> Iterator[Result]:
    """Yield the result for each item, while up to `LOOKAHEAD_COUNT` later calls run."""
    if len(items) <= 1:
        yield from map(function, items)
        return
    with ThreadPoolExecutor(LOOKAHEAD_COUNT, "tideover-files") as executor:
        futures = deque[Future[Result]]()
        for item in items:
            futures.append(executor.submit(function, item))
            if len(futures) > LOOKAHEAD_COUNT:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()


def upload_piece(
    store: Store, piece: FilePiece, prefix: str, group: int, consume: Callable[[int], None]
) -> None:
    """Make the piece's chunks durable, and then its manifest, as `prefix/group`."""

    def upload_verified_chunk(digest: bytes) -> None:
        verify_chunk(digest, piece.chunks[digest], "the piece")
        upload_chunk(store, digest, piece.chunks[digest], consume)

    map_in_threads(upload_verified_chunk, piece.chunks, RECORD_THREAD_COUNT)
    put_record(store, f"{prefix}/{group}", piece.manifest)


def has_all_groups(store: Store, prefix: str, group_count: int) -> bool:
    return {f"{prefix}/{group}" for group in range(group_count)} <= set(store.list_keys(prefix))


def read_manifests(store: Store, prefix: str, group_count: int) -> list[GroupManifest] | None:
    """Return the manifest of each group, or None if one is absent."""
    if not has_all_groups(store, prefix, group_count):
        return None
    records = map_in_threads(
        lambda group: read_record(store, f"{prefix}/{group}"),
        range(group_count),
        RECORD_THREAD_COUNT,
    )
    manifests = [msgspec.msgpack.decode(item, type=GroupManifest) for item in records if item]
    return manifests if len(manifests) == group_count else None


def put_combined_manifests(store: Store, prefix: str, combined: CombinedManifests) -> None:
    put_record(store, f"{prefix}/all", combined)


def read_combined_manifests(store: Store, prefix: str) -> CombinedManifests | None:
    """Return what `put_combined_manifests` has written for `prefix`, or None."""
    data = read_record(store, f"{prefix}/all")
    return None if data is None else msgspec.msgpack.decode(data, type=CombinedManifests)
