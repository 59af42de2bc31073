"""Moves chunks between sections, output directories, staging directories and the store.

Every function blocks and is thread-safe.
"""

import os
import uuid
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar
from weakref import WeakKeyDictionary

from tideover.errors import CorruptDataError
from tideover.output.manifest import ChunkReference, OutputSection, compute_digest, is_valid_path
from tideover.store.base import Bytes, Store
from tideover.store.verified_reads import repeat_failed_read

THREAD_COUNT = 8
# A failed request repeats the upload of at most this many chunks.
BATCH_CHUNK_COUNT = 128

Item = TypeVar("Item")

# Chunks are never deleted while the job runs, so an entry stays valid.
_uploaded_digests: WeakKeyDictionary[Store, set[str]] = WeakKeyDictionary()


def run_in_threads(function: Callable[[Item], object], items: Iterable[Item]) -> None:
    """Call `function` on each item. An exception cancels the calls that have not started."""
    with ThreadPoolExecutor(THREAD_COUNT, "tideover-output") as executor:
        list(executor.map(function, items))


def get_chunk_key(digest: str) -> str:
    """Return the store key of a chunk."""
    return f"chunks/{digest}"


def verify_chunk(data: Bytes | None, reference: ChunkReference, source: str) -> Bytes:
    """Return `data` if it is the chunk, else raise a `CorruptDataError` that names `source`."""
    if data is None or compute_digest(data) != reference.digest:
        raise CorruptDataError(
            f"chunk {reference.digest} of output file {reference.path!r} at offset "
            f"{reference.offset} is {'missing from' if data is None else 'corrupt in'} {source}"
            + ("" if data is None else f" (its digest is {compute_digest(data)})")
        )
    return data


def download_chunk(store: Store, reference: ChunkReference) -> Bytes:
    """Return the verified chunk from the store."""
    key = get_chunk_key(reference.digest)
    return repeat_failed_read(lambda: verify_chunk(store.get(key), reference, "the store"))


def upload_chunks(
    store: Store, section: OutputSection, consume: Callable[[int], None] | None = None
) -> list[str]:
    """Store the section's inline chunks and return all their digests.

    Chunks that this process has already uploaded through `store` cause no request. `consume` is
    called with the size of each other chunk before its upload.
    """
    uploaded = _uploaded_digests.setdefault(store, set())

    def upload_chunk(digest: str) -> None:
        data = section.inline_chunks[digest]
        if consume is not None:
            consume(len(data))
        if (actual := compute_digest(data)) != digest:
            raise CorruptDataError(f"inline output chunk has digest {actual}, expected {digest}")
        batch.put(get_chunk_key(digest), data)

    digests = list(section.inline_chunks.keys() - uploaded)
    for start in range(0, len(digests), BATCH_CHUNK_COUNT):
        with store.batch_writes() as batch:
            run_in_threads(upload_chunk, digests[start : start + BATCH_CHUNK_COUNT])
        uploaded.update(digests[start : start + BATCH_CHUNK_COUNT])
    return list(section.inline_chunks)


def read_local_chunk(directory: Path, reference: ChunkReference) -> bytes | None:
    """Return the verified chunk, or None if `directory` does not hold it at that position."""
    if not is_valid_path(reference.path):
        return None
    path = os.path.join(os.path.realpath(directory), reference.path)
    if os.path.realpath(path) != path or not os.path.isfile(path):
        return None
    try:
        with open(path, "rb", buffering=0) as file:
            if reference.offset + reference.size > os.fstat(file.fileno()).st_size:
                return None
            data = os.pread(file.fileno(), reference.size, reference.offset)
    except OSError:  # The rank may be running and may have removed the file.
        return None
    return data if compute_digest(data) == reference.digest else None


def read_staged_chunk(staging_directory: Path, digest: str) -> bytes | None:
    """Return the staged chunk without verification, or None if it is not staged."""
    try:
        return (staging_directory / digest).read_bytes()
    except FileNotFoundError:
        return None


def write_staged_chunk(staging_directory: Path, digest: str, data: Bytes) -> None:
    """Stage a verified chunk atomically, so that concurrent writers of one digest are safe."""
    staging_directory.mkdir(parents=True, exist_ok=True)
    temporary_path = staging_directory / f"{uuid.uuid4().hex}.tmp"
    try:
        temporary_path.write_bytes(data)
        temporary_path.replace(staging_directory / digest)
    finally:
        temporary_path.unlink(missing_ok=True)


def stage_chunks(
    references: Iterable[ChunkReference],
    staging_directory: Path,
    store: Store,
    fetch_from_peer: Callable[[ChunkReference], bytes | None],
) -> None:
    """Put each chunk in `staging_directory`, in a file named by its digest.

    `fetch_from_peer` is called from several threads and returns None if no peer can serve the
    chunk. Raise `CorruptDataError` if the store has no valid copy either.
    """

    def stage_chunk(reference: ChunkReference) -> None:
        data: Bytes | None = read_staged_chunk(staging_directory, reference.digest)
        if data is not None and compute_digest(data) == reference.digest:
            return
        data = fetch_from_peer(reference)
        if data is None or compute_digest(data) != reference.digest:
            data = download_chunk(store, reference)
        write_staged_chunk(staging_directory, reference.digest, data)

    run_in_threads(stage_chunk, {item.digest: item for item in references}.values())
