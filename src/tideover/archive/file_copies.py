"""Copies the bytes of a checkpoint's files to another job's store."""

import functools
import os
from collections.abc import Callable

from tideover.archive.files import CheckpointFiles
from tideover.archive.initial_commit import upload_bytes
from tideover.errors import ConfigurationError, ProgramError
from tideover.filesystem.content.chunk_ids import get_digest
from tideover.filesystem.content.chunks import get_chunk_key, upload_chunk
from tideover.filesystem.initial_tables import ChunkRange
from tideover.filesystem.manifest import PublishedFile
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.filesystem.publication.output_tree import OutputTree, Part
from tideover.store.base import Store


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

    @functools.cached_property
    def _output(self) -> OutputTree:
        return self._files.open_output()

    def _read_input(self, file: PublishedFile, part: Part) -> bytes:
        try:
            return self._contents.read_part(part)
        except ProgramError as error:
            if (data := self._output.read_published_input(part)) is not None:
                return data
            raise ConfigurationError(
                f"that job's {os.fsdecode(file.path)} has bytes of its input "
                f"{os.fsdecode(part.input_path)}, which this machine no longer has as that job saw "
                "it, and which its output/ lacks. Restore that input, and repeat this command"
            ) from error
