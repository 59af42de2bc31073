"""Finds other copies in the store of a chunk that is damaged there. The functions block.

A copy counts only if it has the chunk's digest, so any source may be outdated or damaged.
"""

import contextlib
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping

from tideover.checkpoint.piece import PieceLabel
from tideover.errors import CorruptDataError, ProgramError, StoreError
from tideover.filesystem.content.chunk_ids import get_digest
from tideover.filesystem.content.chunks import (
    DamagedChunkError,
    compute_digest,
    download_chunk,
    get_chunk_key,
)
from tideover.filesystem.content.extents import BLOCK_BYTES, open_block_table
from tideover.filesystem.content.piece import FilePiece, GroupManifest, read_piece
from tideover.filesystem.content.stored_records import get_record_prefix
from tideover.filesystem.inputs.inbox_copies import INBOX_DIRECTORY_NAME
from tideover.filesystem.publication.file_writer import get_output_key
from tideover.filesystem.publication.output_tree import OutputTree
from tideover.filesystem.settings import FileServerSettings
from tideover.filesystem.tables import TableSet
from tideover.protocol.records import Commit
from tideover.store.base import Bytes, Store
from tideover.store.checkpoints import CheckpointStore
from tideover.store.commit_log import JOB_KEY, CommitLog
from tideover.store.deletions import delete_job_objects
from tideover.store.keys import InvalidKeyError


def select_valid_copy(digest: bytes, data: Bytes | None) -> bytes | None:
    """Return a copy of `data` if that has `digest`."""
    is_valid = data is not None and compute_digest(copy := bytes(data)) == get_digest(digest)
    return copy if is_valid else None


def find_stored_copy(store: Store, settings: FileServerSettings, digest: bytes) -> bytes | None:
    """Return the chunk from a stored piece, a published file, the inbox or the quarantine."""
    copies = _iterate_stored_copies(store, settings, digest)
    return next(filter(None, (select_valid_copy(digest, data) for data in copies)), None)


def find_copy_or_quarantine(
    store: Store, settings: FileServerSettings, tree: OutputTree | None, digest: bytes
) -> bytes | None:
    """Return a copy from the store, or quarantine the chunk and return None.

    `tree` may say where `output/` has the chunk's bytes.

    Raises:
        StoreError: A request has failed, or the replies prove no loss. Repeat the whole call.
    """
    _check_job_is_readable(store)
    data = _read_published_copy(store, tree, digest) if tree else None
    if data := data or find_stored_copy(store, settings, digest):
        return data
    try:
        return download_chunk(store, digest)
    except DamagedChunkError:
        _check_job_is_readable(store)
    return _quarantine_chunk(store, settings.job_id, digest)


def _read_published_copy(store: Store, tree: OutputTree, digest: bytes) -> bytes | None:
    """Assemble the chunk from the ranges of `output/` at which `tree` has its bytes."""
    sources: defaultdict[tuple[int, int], list[tuple[str, int]]] = defaultdict(list)
    for path, file in tree.files.items():
        offset = 0
        for part in file.parts:
            if part.digest == digest:
                sources[part.offset, part.size].append((get_output_key(path), offset))
            offset += part.size
    data = bytearray(max((start + size for start, size in sources), default=0))
    # Several files may have a range, and only some of them may be published.
    for index in range(max(map(len, sources.values()), default=0)):
        for (start, size), candidates in sources.items():
            if index < len(candidates) and (content := _read(store, *candidates[index], size)):
                data[start : start + len(content)] = content
        if copy := select_valid_copy(digest, data):
            return copy
    return None


def has_written_chunk(
    manifest: GroupManifest, segments: Mapping[bytes, Bytes], digest: bytes
) -> bool:
    """Return whether a file of the group has bytes of the chunk, which is then no input's."""
    blocks = open_block_table(TableSet(bytes(segments[item]) for item in manifest.contents))
    return any(extent.source == digest for block in blocks.values() for extent in block)


def needs_chunk(store: Store, job_id: str, commit: Commit, digest: bytes) -> bool:
    """Return whether the store commit has a file with bytes of the chunk, or cannot be read."""
    try:
        pieces = iterate_pieces(store, job_id, commit)
        return any(has_written_chunk(item.manifest, item.chunks, digest) for item in pieces)
    except CorruptDataError:
        _check_job_is_readable(store)
        return True


def _check_job_is_readable(store: Store) -> None:
    """Raise `StoreError` if `store` reports every object as missing, as an empty replica does."""
    if CommitLog(store).read_job() is None:
        raise StoreError(f"the store reports {JOB_KEY} as missing")


def _quarantine_chunk(store: Store, job_id: str, digest: bytes) -> bytes | None:
    """Move the object aside, since an upload skips a chunk whose key has the right size.

    Only the replies for that key may be wrong, so a listing or a copy must confirm them. Return the
    chunk if the copy is valid.
    """
    if store.get_size(key := get_chunk_key(digest)) is None:
        if key in store.list_keys(key.rpartition("/")[0]):
            raise StoreError(f"the store lists {key}, but reports it as missing")
        return None
    copy_key = f"{_get_quarantine_prefix(job_id, digest)}/{uuid.uuid4().hex}"
    store.copy(key, copy_key)
    if (data := select_valid_copy(digest, store.get(copy_key))) is None:
        delete_job_objects(store, job_id, [key])
    return data


def _get_quarantine_prefix(job_id: str, digest: bytes) -> str:
    return f"{get_record_prefix(job_id)}/damaged/{digest.hex()}"


def _iterate_stored_copies(
    store: Store, settings: FileServerSettings, digest: bytes
) -> Iterator[Bytes | None]:
    for commit in _iterate_store_commits(CommitLog(store)):
        with contextlib.suppress(CorruptDataError, ProgramError):
            manifests, segments = [], {}
            for piece in iterate_pieces(store, settings.job_id, commit):
                yield piece.chunks.get(digest)
                manifests.append(manifest := piece.manifest)
                for item in (*manifest.metadata, *manifest.contents):
                    segments[item] = bytes(piece.chunks[item])
            tree = OutputTree(store, settings, manifests, segments, lambda _: None)
            yield _read_published_copy(store, tree, digest)
    for key in store.list_keys(INBOX_DIRECTORY_NAME):
        for offset in range(0, store.get_size(key) or 0, BLOCK_BYTES):
            yield _read(store, key, offset, BLOCK_BYTES)
    # Another node may have replaced the damaged object just before it was moved.
    yield from map(store.get, store.list_keys(_get_quarantine_prefix(settings.job_id, digest)))
    yield store.get(get_chunk_key(digest))


def _iterate_store_commits(log: CommitLog) -> Iterator[Commit]:
    if (tail := log.read_tail()) is None:
        return
    yield from (commit for commit in (*tail.commits, *tail.revoked) if commit.level == "store")
    for earlier in tail.earlier:
        commits = record.commits if (record := log.read(earlier.index)) else ()
        yield from (item for item in commits if item.checkpoint_id == earlier.checkpoint_id)


def iterate_pieces(
    store: Store, job_id: str, commit: Commit, consume: Callable[[int], None] = lambda _: None
) -> Iterator[FilePiece]:
    """Yield each group's verified piece of a store commit, or raise `CorruptDataError`."""
    checkpoints = CheckpointStore(store, job_id)
    for group in range(len(commit.digests)):
        entries, key = (
            checkpoints.read_committed_index(commit, group),
            (commit.checkpoint_id, group),
        )
        index, buffer = len(entries) - 1, memoryview(bytearray(entries[-1].byte_count))
        checkpoints.download_piece(key, index, buffer, entries[-1].digest, consume)
        yield read_piece(buffer, PieceLabel(job_id, *key, index))


def _read(store: Store, key: str, offset: int, size: int) -> bytearray:
    """Return fewer bytes if the object lacks them."""
    data = bytearray()
    with contextlib.suppress(FileNotFoundError, InvalidKeyError):
        for part in store.get_stream(key, offset):
            data += part
            if len(data) >= size:
                break
    return data[:size]
