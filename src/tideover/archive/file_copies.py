"""Copies the bytes of a checkpoint's files to another job's store."""

import os
from collections.abc import Callable, Iterator

from tideover.archive.files import CheckpointFiles
from tideover.archive.initial_commit import upload_bytes
from tideover.errors import ConfigurationError, ProgramError
from tideover.filesystem.content.chunk_ids import get_digest
from tideover.filesystem.content.chunks import compute_digest, get_chunk_key, upload_chunk
from tideover.filesystem.content.extents import BLOCK_BYTES
from tideover.filesystem.initial_tables import ChunkRange
from tideover.filesystem.inputs.records import SPAN_BLOCK_COUNT
from tideover.filesystem.manifest import PublishedFile
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.filesystem.publication.output_tree import Part
from tideover.filesystem.publication.paths import ABSOLUTE_DIRECTORY_NAME, escape_path
from tideover.store.base import Store
from tideover.store.output_access import OUTPUT_DIRECTORY_NAME


class FileCopier:
    """The results of `copy_file` are durable in `store` once `copy_chunks` has returned."""

    def __init__(
        self, files: CheckpointFiles, store: Store, consume: Callable[[int], None]
    ) -> None:
        self._files, self._store, self._consume = files, store, consume
        self._contents, self._digests = files.open_contents(), set[bytes]()

    def copy_file(self, file: PublishedFile) -> tuple[ChunkRange, ...]:
        """Return the ranges of a regular file."""
        ranges: list[ChunkRange] = []
        for part in self._contents.describe_file(file).parts:
            if part.input_path:  # The job has moved an input, or changed only a part of it.
                ranges += upload_bytes(self._store, self._read_input(file, part), self._consume)
            else:
                self._digests.add(part.digest)
                ranges.append(ChunkRange(part.size, get_digest(part.digest), part.offset))
        return tuple(ranges)

    def copy_chunks(self) -> None:
        """Copy the source's chunks that the ranges refer to, without their origins."""

        def copy_chunk(chunk_id: bytes) -> None:
            self._consume(0)
            if self._store.get_size(key := get_chunk_key(digest := get_digest(chunk_id))) is None:
                upload_chunk(self._store, digest, self._files.read_chunk(chunk_id), self._consume)
            else:
                self._store.sync_keys([key])

        map_in_threads(copy_chunk, self._digests - {b""})

    def _read_input(self, file: PublishedFile, part: Part) -> bytes:
        try:
            return self._contents.read_part(part)
        except ProgramError as error:
            if (data := self._read_published_block(file, part)) is not None:
                return data
            raise ConfigurationError(
                f"that job's {os.fsdecode(file.path)} has bytes of its input "
                f"{os.fsdecode(part.input_path)}, which this machine no longer has as that job saw "
                "it, and which its output/ lacks. Restore that input, and repeat this command"
            ) from error

    def _read_published_block(self, file: PublishedFile, part: Part) -> bytes | None:
        """Return `part` from the source's `output/`, if its block has the input's digest."""
        inputs, (index, start) = self._files.inputs, divmod(part.offset, BLOCK_BYTES)
        if (entry := inputs.find_status(part.input_path)) is None:
            return None
        if (span := inputs.find_span(part.input_path, entry, index // SPAN_BLOCK_COUNT)) is None:
            return None
        size = min(BLOCK_BYTES, entry.size - index * BLOCK_BYTES)
        for name in self._iterate_output_names(file.path):
            block = self._read_range(f"{OUTPUT_DIRECTORY_NAME}/{name}", index * BLOCK_BYTES, size)
            if compute_digest(block) == span.digests[index % SPAN_BLOCK_COUNT]:
                return block[start : start + part.size]
        return None

    def _iterate_output_names(self, path: bytes) -> Iterator[str]:
        """Yield the paths below `output/` that the file can have."""
        settings = self._files.settings
        for root in map(os.fsencode, (settings.output_directory, settings.shared_directories[0])):
            if path.startswith(prefix := os.path.join(root, b"")):
                yield escape_path(path.removeprefix(prefix))
        yield f"{ABSOLUTE_DIRECTORY_NAME}/{escape_path(path.removeprefix(b'/'))}"

    def _read_range(self, key: str, offset: int, size: int) -> bytes:
        """Return fewer bytes if the source's object `key` lacks them."""
        store, data = self._files.store, bytearray()
        if (store.get_size(key) or 0) >= offset + size:
            for part in store.get_stream(key, offset):
                data += part
                if len(data) >= size:
                    break
        return bytes(data[:size])
