"""Puts the released ranks' own output directories together as one tree of initial files."""

import contextlib
import os
import stat
from collections.abc import Iterable, Iterator

from tideover.archive.migration.obstacles import ConversionError
from tideover.archive.released.manifest import (
    ChunkReference,
    FileEntry,
    Manifest,
    OutputSection,
    compute_digest,
)
from tideover.errors import CorruptDataError
from tideover.filesystem.content.chunks import get_chunk_key, upload_chunk
from tideover.filesystem.initial_tables import ChunkRange, InitialFile
from tideover.filesystem.publication.file_writer import get_output_key
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.store.base import Bytes, Store
from tideover.store.checkpoints import Pace
from tideover.store.verified_reads import CONFIRMING_READ_COUNT

# The path under which a model with process images knew its working directory.
_IMAGE_ROOT = "/proc/self/fd/1003/"
LINK_MODE = stat.S_IFLNK | 0o777


def store_chunks(source: Store, store: Store, section: OutputSection, pace: Pace) -> None:
    """Make each chunk of a verified `section` of a job in `source` durable in `store`.

    Raises:
        CorruptDataError: `source` has no valid copy of a chunk.
    """
    missing: dict[str, ChunkReference] = {}

    def store_data(reference: ChunkReference, data: Bytes | None) -> None:
        if data is not None and compute_digest(data) == reference.digest:
            upload_chunk(store, bytes.fromhex(reference.digest), data, pace)
            missing.pop(reference.digest, None)

    def store_chunk(reference: ChunkReference) -> None:
        pace(0)
        if store.get_size(key := get_chunk_key(bytes.fromhex(reference.digest))) != reference.size:
            missing[reference.digest] = reference
            store_data(reference, section.inline_chunks.get(reference.digest) or source.get(key))

    def store_from_published_file(entry: FileEntry) -> None:
        """`tideover clean` deletes the chunks that a published file holds."""
        references, unread = entry.list_chunks(), bytearray()
        if missing.keys().isdisjoint(item.digest for item in references):
            return
        with contextlib.suppress(FileNotFoundError):
            for part in source.get_stream(get_output_key(entry.path)):
                unread += part
                while references and len(unread) >= references[0].size:
                    reference = references.pop(0)
                    store_data(reference, bytes(unread[: reference.size]))
                    del unread[: reference.size]
                if not references:
                    break

    map_in_threads(store_chunk, section.manifest.list_chunks())
    for _ in range(CONFIRMING_READ_COUNT):  # One failed read proves nothing.
        if missing:
            map_in_threads(store_from_published_file, section.manifest.files)
            map_in_threads(store_chunk, list(missing.values()))
    for reference in missing.values():
        raise CorruptDataError(
            f"the store has no valid copy of the checkpoint's output file {reference.path!r} "
            f"(chunk {reference.digest} at offset {reference.offset})"
        )


def create_link(root: str, path: str, target: str, is_rooted: bool, mtime_ns: int) -> InitialFile:
    """A rooted `target` counts from the rank's directory. It becomes relative."""
    if is_rooted or target.startswith(_IMAGE_ROOT):
        target = "../" * path.count("/") + (target.removeprefix(_IMAGE_ROOT) or ".")
    return InitialFile(os.fsencode(f"{root}/{path}"), LINK_MODE, mtime_ns, (), os.fsencode(target))


def iterate_files(manifest: Manifest, root: str) -> Iterator[InitialFile]:
    """Yield the entries of `manifest`, below the absolute path `root`."""

    def get_path(path: str) -> bytes:
        return os.fsencode(f"{root}/{path}")

    for directory in manifest.directories:
        mode = stat.S_IFDIR | stat.S_IMODE(directory.mode)
        yield InitialFile(get_path(directory.path), mode, directory.modified_ns or 0)
    for file in manifest.files:
        first_path = manifest.hard_links.get(file.path)
        yield InitialFile(
            get_path(file.path),
            stat.S_IFREG | stat.S_IMODE(file.mode),
            file.modified_ns or 0,
            tuple(ChunkRange(chunk.size, bytes.fromhex(chunk.digest)) for chunk in file.chunks),
            first_path=get_path(first_path) if first_path else None,
        )
    for link in manifest.symbolic_links:
        yield create_link(root, link.path, link.target, link.is_rooted, link.modified_ns)


def merge_files(files: Iterable[InitialFile]) -> list[InitialFile]:
    """Return one file for each path. An empty file gives way to another rank's.

    Raises:
        ConversionError: Two ranks have different files under one path.
    """
    merged: dict[bytes, InitialFile] = {}
    for file in files:
        other = merged.setdefault(file.path, file)
        is_comparable = stat.S_IFMT(file.mode) == stat.S_IFMT(other.mode)
        if is_comparable and file.ranges and not other.ranges:
            merged[file.path] = file
        elif not (
            is_comparable
            and file.link_target == other.link_target
            and file.ranges in ((), other.ranges)
        ):
            raise ConversionError(
                f"has different files named {os.fsdecode(os.path.basename(file.path))!r} on two "
                "ranks, which now share one directory"
            )
    return list(merged.values())
