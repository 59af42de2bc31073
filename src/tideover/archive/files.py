"""The files of a checkpoint in format 3."""

import functools
import os
import shlex
import stat
from collections.abc import Iterator

from tideover.archive.reader import CheckpointReader
from tideover.checkpoint.piece import PieceLabel
from tideover.filesystem.content.chunks import download_chunk, get_chunk_key, verify_chunk
from tideover.filesystem.content.piece import GroupManifest, read_piece
from tideover.filesystem.manifest import PublishedFile, open_entry_table, open_inode_table
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.filesystem.publication.output_tree import FileContents, OutputTree
from tideover.filesystem.records import Inode, Name, is_private
from tideover.filesystem.settings import OUTPUT_DIRECTORY, FileServerSettings
from tideover.filesystem.tables import TableSet
from tideover.protocol.records import SANDBOX_KEY


class CheckpointFiles:
    """The tables of all groups.

    Attributes:
        settings: The job's directories.
        manifests: By group.
    """

    def __init__(self, checkpoint: CheckpointReader) -> None:
        job, self._store = checkpoint.job.description, checkpoint.job.store
        self.settings = FileServerSettings(
            job_id=job.job_id,
            group=0,
            group_count=job.group_count,
            shared_directories=tuple(shlex.split(job.identity[SANDBOX_KEY])),
            output_directory=OUTPUT_DIRECTORY,
            work_directory="",
        )
        self._chunks: dict[bytes, bytes] = {}
        read_manifest = functools.partial(self._read_manifest, checkpoint)
        self.manifests = map_in_threads(read_manifest, range(job.group_count))
        self._metadata = [
            [self._chunks[digest] for digest in item.metadata] for item in self.manifests
        ]

    def _read_manifest(self, checkpoint: CheckpointReader, group: int) -> GroupManifest:
        """Keep the segments, and the chunks that only the piece has."""
        index = len(checkpoint.read_entries(group)) - 1
        label = PieceLabel(self.settings.job_id, checkpoint.commit.checkpoint_id, group, index)
        piece = read_piece(checkpoint.download_piece(group, index), label)
        segment_digests = {*piece.manifest.metadata, *piece.manifest.contents}
        for digest, data in piece.chunks.items():
            if digest in segment_digests or self._store.get_size(get_chunk_key(digest)) != len(
                data
            ):
                verify_chunk(digest, data, "the piece")
                self._chunks[digest] = bytes(data)
        return piece.manifest

    def open_contents(self) -> FileContents:
        """Return the reader of the results of `list_files`."""
        return FileContents(self._store, self.settings, self.manifests, self._chunks, _ignore)

    def open_output(self) -> OutputTree:
        """Return the files as `output/` would have them."""
        return OutputTree(self._store, self.settings, self.manifests, self._chunks, _ignore)

    def read_chunk(self, digest: bytes) -> bytes:
        """Return a verified chunk."""
        return self._chunks.get(digest) or download_chunk(self._store, digest)

    def list_files(self) -> list[PublishedFile]:
        """Return what the job has created or changed in its shared directories."""
        return sorted(self.open_contents().list_files(), key=lambda file: file.path)

    def list_removed_paths(self) -> list[bytes]:
        """Return the inputs that the job has removed or renamed."""
        tables = list(map(TableSet, self._metadata))
        inodes = {key: item for group in tables for key, item in open_inode_table(group).items()}
        names = (
            name
            for group in tables
            for name, entry in open_entry_table(group).items()
            if not entry.inode and not is_private(name[0])
        )
        return sorted(filter(None, (_resolve_name(inodes, name) for name in names)))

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
