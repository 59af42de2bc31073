"""The files that a job has created or changed in the shared tree, from its groups' snapshots."""

import functools
import os
import stat
from collections.abc import Callable, Iterable, Iterator

import msgspec

from tideover.filesystem.inputs.records import InputEntry
from tideover.filesystem.records import (
    STRIPE_BYTES,
    Entry,
    Inode,
    Name,
    compute_host_inode,
    is_private,
)
from tideover.filesystem.tables import Table, TableSet

__all__ = ["STRIPE_BYTES", "PublishedFile", "list_published_files"]

MAX_FORMER_NAME_COUNT = 256
_NO_STRIPES: dict[int, int] = {}


class PublishedFile(msgspec.Struct, frozen=True, gc=False):
    """One name of a regular file, a symbolic link or a directory.

    Stripe `index` is in the content of `inode` on `stripe_groups.get(index, home_group)`. If
    `host_path` is set, there is no content: the job only renamed or linked that file or directory
    of the host, or changed its attributes.
    """

    path: bytes
    inode: int
    mode: int
    size: int
    mtime_ns: int
    link_target: bytes
    home_group: int
    stripe_groups: dict[int, int]
    host_path: bytes | None


def open_inode_table(tables: TableSet) -> Table[int, Inode]:
    """Return the records of the inodes whose home is the group of `tables`."""
    return tables.open_table("inodes", int, Inode)


def open_stripe_table(tables: TableSet) -> Table[int, dict[int, int]]:
    """Return, for those inodes, the group of each written stripe after the first."""
    return tables.open_table("stripes", int, dict[int, int])


def open_entry_table(tables: TableSet) -> Table[Name, Entry]:
    """Return the directory entries of the group of `tables`, which override the host's."""
    return tables.open_table("entries", Name, Entry)


def open_former_name_table(tables: TableSet) -> Table[int, set[bytes]]:
    """Return, by directory, the names at which a directory, a FIFO or a socket has disappeared.

    An extension's set-up may create those again. A set of `MAX_FORMER_NAME_COUNT` is incomplete.
    """
    return tables.open_table("former_names", int, set[bytes])


def list_replaced_inputs(tables_by_group: Iterable[TableSet]) -> set[bytes]:
    """Return the host's paths whose entries any group has removed, replaced or created."""
    host_paths: dict[int, bytes] = {}
    entries: list[tuple[Name, Entry]] = []
    for tables in tables_by_group:
        records = open_inode_table(tables).items()
        host_paths.update((inode, item.host_path) for inode, item in records if item.host_path)
        entries += open_entry_table(tables).items()
    return {
        path
        for (parent, name), entry in entries
        if parent in host_paths
        and (path := os.path.join(host_paths[parent], name)) != host_paths.get(entry.inode)
    }


def list_changed_private_inputs(tables_by_group: Iterable[TableSet]) -> set[bytes]:
    """Return the host's private files that any group has written."""
    return {
        record.host_path
        for tables in tables_by_group
        for inode, record in open_inode_table(tables).items()
        if is_private(inode) and record.host_path and record.has_content
        if stat.S_ISREG(record.mode)
    }


def add_moved_inputs(
    files: Iterable[PublishedFile],
    segments_by_group: list[list[bytes]],
    list_inputs: Callable[[bytes], dict[bytes, InputEntry]],
) -> list[PublishedFile]:
    """Return `files`, and the unchanged contents of the input directories that have moved."""
    by_path = {file.path: file for file in files}
    directories = [
        file
        for file in by_path.values()
        if stat.S_ISDIR(file.mode) and file.host_path not in (None, file.path)
    ]
    tables = map(TableSet, segments_by_group if directories else ())
    replaced_names = {name for item in tables for name in open_entry_table(item)}
    for directory in directories:
        assert directory.host_path is not None
        for name, entry in list_inputs(directory.host_path).items():
            path = os.path.join(directory.path, name)
            if path not in by_path and (directory.inode, name) not in replaced_names:
                by_path[path] = PublishedFile(
                    path,
                    compute_host_inode(directory.inode, name, False),
                    entry.mode,
                    entry.size,
                    entry.mtime_ns,
                    entry.link_target,
                    0,
                    {},
                    os.path.join(directory.host_path, name),
                )
                if stat.S_ISDIR(entry.mode):
                    directories.append(by_path[path])
    return list(by_path.values())


def list_published_files(
    segments_by_group: Iterable[list[bytes]], *, is_private_tree: bool = False
) -> Iterator[PublishedFile]:
    """Yield the files of one checkpoint. `segments_by_group` has every group's metadata.

    With `is_private_tree`, only one group may have segments, since private inode numbers repeat.
    """
    records: dict[int, tuple[int, Inode]] = {}
    stripes: dict[int, dict[int, int]] = {}
    for group, segments in enumerate(segments_by_group):
        tables = TableSet(segments)
        stripes.update(open_stripe_table(tables))
        for inode, record in open_inode_table(tables).items():
            if is_private(inode) == is_private_tree:
                records[inode] = group, record

    @functools.cache
    def get_directory_path(inode: int) -> bytes | None:
        names = []
        while not (record := records[inode][1]).is_anchor:
            if not record.names:  # Only a failed job's snapshot has a name in a removed directory.
                return None
            inode, name = record.names[0]
            names.append(name)
        return os.path.join(record.host_path or b"/", *reversed(names))

    for inode, (group, record) in records.items():
        is_published_type = stat.S_IFMT(record.mode) in (stat.S_IFREG, stat.S_IFLNK, stat.S_IFDIR)
        is_directory = stat.S_ISDIR(record.mode)  # An imported one has a `host_path` too.
        if record.is_changed and not record.is_anchor and is_published_type:
            for parent, name in record.names:
                if (directory := get_directory_path(parent)) is None:
                    continue
                yield PublishedFile(
                    os.path.join(directory, name),
                    inode,
                    record.mode,
                    record.size,
                    record.mtime_ns,
                    record.link_target,
                    group,
                    stripes.get(inode, _NO_STRIPES),
                    None if record.has_content and not is_directory else record.host_path,
                )
