"""Builds the groups' file tables without a file server, from chunks that are in the store."""

import os
import stat
from collections.abc import Iterable

import msgspec

from tideover.filesystem.content.extents import BLOCK_BYTES, Extent, open_block_table, split_range
from tideover.filesystem.content.piece import Snapshot
from tideover.filesystem.directories import Shards
from tideover.filesystem.layout import Layout, Zone
from tideover.filesystem.manifest import open_inode_table, open_stripe_table
from tideover.filesystem.records import (
    STRIPE_BYTES,
    Entry,
    ExtendedAttributes,
    Inode,
    Name,
    Placement,
    compute_host_inode,
)
from tideover.filesystem.settings import FileServerSettings
from tideover.filesystem.tables import TableSet

DIRECTORY_MODE = stat.S_IFDIR | 0o755
# As the mode of an `InitialFile`: the host's file of that path is removed.
REMOVED_MODE = 0


class ChunkRange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`size` bytes from `offset` on of the chunk `digest`. An empty `digest` is a hole."""

    size: int
    digest: bytes = b""
    offset: int = 0


class InitialFile(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A file of the type that `mode` has. A directory also shows the host's entries of `path`.

    Attributes:
        path: Absolute, and below a shared directory. Missing parents are created.
        first_path: For a further hard link, the `path` of the file. Its other fields are ignored.
        input_path: In place of `ranges`, the host's file that has the `input_size` bytes.
        is_changed: If False, it is an input, which is published only after a change.
    """

    path: bytes
    mode: int
    mtime_ns: int
    ranges: tuple[ChunkRange, ...] = ()
    link_target: bytes = b""
    first_path: bytes | None = None
    input_path: bytes | None = None
    input_size: int = 0
    is_changed: bool = True
    extended_attributes: ExtendedAttributes = ()


class _GroupTables:
    def __init__(self) -> None:
        self.metadata, self.contents = TableSet(), TableSet()
        self.inodes = open_inode_table(self.metadata)
        self.stripes = open_stripe_table(self.metadata)
        self.entries = self.metadata.open_table("entries", Name, Entry)
        self.shards = self.metadata.open_table("shards", int, Shards)
        self.counters = self.metadata.open_table("counters", str, int)
        self.blocks = open_block_table(self.contents)


class InitialTables:
    """The result depends only on `files`, whose paths are distinct. They hide the host's files."""

    def __init__(self, settings: FileServerSettings, files: Iterable[InitialFile]) -> None:
        self._placement = Placement(0, settings.group_count)
        self._groups = [_GroupTables() for _ in range(settings.group_count)]
        self._inodes: dict[bytes, int] = {}
        for anchor in Layout(settings).anchors.values():
            if anchor.zone is Zone.SHARED:
                self._inodes[anchor.path] = anchor.inode
                self._get_home(anchor.inode).inodes[anchor.inode] = Inode(
                    DIRECTORY_MODE, 0, 0, 0, 0, (anchor.name,), b"", anchor.path, is_anchor=True
                )
        for file in sorted(files, key=lambda item: (item.first_path is not None, item.path)):
            if file.path not in self._inodes:
                self._add_file(file)
            elif stat.S_ISDIR(file.mode):
                self._set_anchor_attributes(file)

    def create_snapshot(self, group: int, input_scope: int) -> Snapshot:
        """Return the files' piece of `group`. `input_scope` selects the job's input records."""
        tables, input_records = self._groups[group], msgspec.msgpack.encode({})
        metadata, contents = tables.metadata.save(), tables.contents.save()
        return Snapshot(metadata, contents, [], input_scope, input_records)

    def _get_home(self, inode: int) -> _GroupTables:
        return self._groups[self._placement.get_home(inode)]

    def _set_anchor_attributes(self, file: InitialFile) -> None:
        inode = self._inodes[file.path]
        record = self._get_home(inode).inodes[inode]
        record.mode, record.extended_attributes = file.mode, file.extended_attributes
        record.atime_ns = record.mtime_ns = record.ctime_ns = file.mtime_ns

    def _add_file(self, file: InitialFile) -> None:
        directory, basename = os.path.split(file.path)
        if not basename:
            raise ValueError("an initial file is outside the shared directories")
        if directory not in self._inodes:
            self._add_file(InitialFile(directory, DIRECTORY_MODE, file.mtime_ns))
        parent = self._inodes[directory]
        name, owner = (parent, basename), self._placement.get_entry_owner(parent, basename)
        self._get_home(parent).shards.setdefault(parent, Shards()).change_times[owner] = 0
        if file.mode == REMOVED_MODE:
            self._groups[owner].entries[name] = Entry(0, 0)
            return
        inode = self._inodes[file.first_path] if file.first_path else self._add_inode(file, name)
        record = self._get_home(inode).inodes[inode]
        record.names += (name,)
        self._inodes[file.path] = inode
        self._groups[owner].entries[name] = Entry(inode, stat.S_IFMT(record.mode))

    def _add_inode(self, file: InitialFile, name: Name) -> int:
        group = self._placement.get_entry_owner(*name)
        tables = self._groups[group]
        if stat.S_ISDIR(file.mode):  # The names of a hard-linked input below it have this number.
            inode = compute_host_inode(*name, False)
        else:
            serial = tables.counters["inodes"] = tables.counters.get("inodes", 0) + 1
            inode = Placement(group, len(self._groups)).compute_new_inode(serial + 1, False)
        size = 0
        for item in file.ranges:
            for index, start, end in split_range(size, item.size) if item.digest else ():
                offset = item.offset + index * BLOCK_BYTES + start - size
                block = tables.blocks.get((inode, index), ())
                tables.blocks[inode, index] = (*block, Extent(start, end, item.digest, offset))
            size += item.size
        if size > STRIPE_BYTES:
            tables.stripes[inode] = dict.fromkeys(range(1, -(-size // STRIPE_BYTES)), group)
        tables.inodes[inode] = Inode(
            file.mode,
            size + len(file.link_target) + file.input_size,
            file.mtime_ns,
            file.mtime_ns,
            file.mtime_ns,
            (),
            file.link_target,
            file.path if stat.S_ISDIR(file.mode) else file.input_path,
            input_size=file.input_size,
            has_content=file.input_path is None,
            is_changed=file.is_changed,
            extended_attributes=file.extended_attributes,
        )
        return inode
