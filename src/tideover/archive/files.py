"""The files of a checkpoint in format 3."""

import functools
import os
import shlex
import stat
from collections.abc import Collection, Iterator
from typing import TYPE_CHECKING

import msgspec

from tideover.archive.run_directory import RunDirectory
from tideover.checkpoint.piece import PieceLabel
from tideover.filesystem.content.chunks import (
    DamagedChunkError,
    download_chunk,
    get_chunk_key,
    verify_chunk,
)
from tideover.filesystem.content.piece import GroupManifest, read_piece
from tideover.filesystem.inputs.records import InputDirectory
from tideover.filesystem.inputs.registry import InputRegistry
from tideover.filesystem.manifest import PublishedFile, open_inode_table, open_stripe_table
from tideover.filesystem.publication.chunk_copies import find_stored_copy
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.filesystem.publication.output_tree import FileContents, OutputTree
from tideover.filesystem.records import Inode, Name, is_private
from tideover.filesystem.settings import (
    IMPORT_DIRECTORY,
    OUTPUT_DIRECTORY,
    PHASE_DIRECTORY,
    FileServerSettings,
)
from tideover.filesystem.tables import Table, TableSet
from tideover.protocol.records import SANDBOX_KEY
from tideover.store.commit_log import CommitLog

if TYPE_CHECKING:
    from tideover.archive.reader import CheckpointReader


class CheckpointFiles:
    """The tables of all groups.

    Attributes:
        settings: The job's directories.
        manifests: By group.
        inputs: The job's records of the host.
    """

    def __init__(self, checkpoint: "CheckpointReader") -> None:
        job, self.store = checkpoint.job.description, checkpoint.job.store
        tail = CommitLog(self.store).read_tail()  # A correction may have added a directory.
        identity = tail.identity if tail and tail.identity else job.identity
        self.settings = FileServerSettings(
            job_id=job.job_id,
            group=0,
            group_count=job.group_count,
            shared_directories=tuple(shlex.split(identity[SANDBOX_KEY])),
            output_directory=OUTPUT_DIRECTORY,
            unpublished_directories=(IMPORT_DIRECTORY, PHASE_DIRECTORY),
            work_directory="",
        )
        self._chunks: dict[bytes, bytes] = {}
        read_manifest = functools.partial(self._read_manifest, checkpoint)
        self.manifests = map_in_threads(read_manifest, range(job.group_count))
        self._metadata = [
            [self._chunks[digest] for digest in item.metadata] for item in self.manifests
        ]
        self.inputs = InputRegistry(
            self.store, self.settings, self.manifests[0].input_scope, _ignore
        )

    def _read_manifest(self, checkpoint: "CheckpointReader", group: int) -> GroupManifest:
        """Keep the segments, and the chunks that only the piece has."""
        index = len(checkpoint.read_entries(group)) - 1
        label = PieceLabel(self.settings.job_id, checkpoint.commit.checkpoint_id, group, index)
        piece = read_piece(checkpoint.download_piece(group, index), label)
        segment_digests = {*piece.manifest.metadata, *piece.manifest.contents}
        for digest, data in piece.chunks.items():
            if digest in segment_digests or self.store.get_size(get_chunk_key(digest)) != len(data):
                verify_chunk(digest, data, "the piece")
                self._chunks[digest] = bytes(data)
        return piece.manifest

    def open_contents(self) -> FileContents:
        """Return the reader of the results of `list_files`."""
        return FileContents(
            self.store, self.settings, self.manifests, self._chunks, _ignore, self.read_chunk
        )

    def open_output(self) -> OutputTree:
        """Return the files as `output/` would have them."""
        return OutputTree(
            self.store, self.settings, self.manifests, self._chunks, _ignore, self.read_chunk
        )

    def read_chunk(self, digest: bytes) -> bytes:
        """Return a verified chunk, from any copy that the store has."""
        try:
            return self._chunks.get(digest) or download_chunk(self.store, digest)
        except DamagedChunkError:
            if data := find_stored_copy(self.store, self.settings, digest):
                return data
            raise

    def list_files(self) -> list[PublishedFile]:
        """Return what the job has created or changed in its shared directories."""
        return sorted(self.open_contents().list_files(), key=lambda file: file.path)

    def iterate_written_bytes(
        self, group: int, inode: int, start: int, size: int
    ) -> Iterator[tuple[int, bytes]]:
        """Yield a range of a file that `group` sees by offset from `start`, without input bytes."""
        contents, offset = self._contents, -start
        for part in contents.describe_file(self._find_file(group, inode)).parts:
            if -part.size < offset < size and not part.input_path:
                yield max(offset, 0), contents.read_part(part)[max(-offset, 0) : size - offset]
            offset += part.size

    def _find_file(self, group: int, inode: int) -> PublishedFile:
        """It need not have a name. An input without a record is returned as empty."""
        for home in [group] if is_private(inode) else range(len(self._tables)):
            inodes, stripes = self._tables[home]
            if (record := inodes.get(inode)) and record.has_content:
                stripe_groups = stripes.get(inode, {})
                return PublishedFile(b"", inode, 0, record.size, 0, b"", home, stripe_groups, None)
        return PublishedFile(b"", inode, 0, 0, 0, b"", group, {}, None)

    @functools.cached_property
    def _contents(self) -> FileContents:
        return self.open_contents()

    @functools.cached_property
    def _tables(self) -> list[tuple[Table[int, Inode], Table[int, dict[int, int]]]]:
        groups = map(TableSet, self._metadata)
        return [(open_inode_table(tables), open_stripe_table(tables)) for tables in groups]

    def read_run_directory(self, roots: Collection[bytes]) -> RunDirectory:
        """Return the trees of the shared directories `roots`."""
        index = self.inputs.create_index() if self.inputs.has_index() else {}
        decode = msgspec.msgpack.Decoder(InputDirectory).decode
        inputs = {path: decode(data) for path, data in index.items()}
        return RunDirectory(self._metadata, inputs, roots)

    def list_private_files(self, group: int, start_time_ns: int) -> Iterator[bytes]:
        """Yield the private files that `group` has written since a time. A removed one is b""."""
        inodes = dict(open_inode_table(TableSet(self._metadata[group])))
        for inode, record in inodes.items():
            is_written = record.is_changed and record.ctime_ns > start_time_ns
            if is_private(inode) and is_written and stat.S_ISREG(record.mode):
                yield _resolve_name(inodes, record.names[0]) if record.names else b""


def _resolve_name(inodes: dict[int, Inode], name: Name) -> bytes:
    """Return the path, or b"" below a removed directory."""
    parent = inodes.get(name[0])
    if parent is None or not (parent.is_anchor or parent.names):
        return b""
    directory = parent.host_path if parent.is_anchor else _resolve_name(inodes, parent.names[0])
    return os.path.join(directory, name[1]) if directory else b""


def _ignore(byte_count: int) -> None:
    pass
