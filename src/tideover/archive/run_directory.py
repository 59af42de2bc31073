"""The whole tree of a checkpoint's shared directories, and how it differs from the job's inputs."""

import os
import stat
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

from tideover.filesystem.directories import Shards
from tideover.filesystem.inputs.records import InputDirectory, InputEntry
from tideover.filesystem.layout import BYTECODE_DIRECTORY_NAME
from tideover.filesystem.manifest import (
    MAX_FORMER_NAME_COUNT,
    PublishedFile,
    open_entry_table,
    open_former_name_table,
    open_inode_table,
    open_stripe_table,
)
from tideover.filesystem.records import (
    HOST_BIT,
    ExtendedAttributes,
    Inode,
    compute_host_inode,
    is_private,
)
from tideover.filesystem.settings import RANKS_DIRECTORY
from tideover.filesystem.tables import TableSet

_RANKS_PREFIX = os.fsencode(f"{RANKS_DIRECTORY}/")


class TreeFile(NamedTuple):
    """One name of a file of any type."""

    file: PublishedFile
    extended_attributes: ExtendedAttributes


class RunDirectory:
    """The trees at `roots`, as the ranks saw them. `inputs` is the job's record of the host.

    Attributes:
        files: By path, all that is not an unchanged input at its own path, and its directories.
        removed_paths: The names that `inputs` has in a directory of the tree, and the tree lacks.
        replaced_directories: Those of `files` that the job has created or moved.
        former_paths: Where a directory, a FIFO or a socket of the job has disappeared.
        uncertain_directories: Those for which `former_paths` is incomplete.
    """

    def __init__(
        self,
        segments_by_group: list[list[bytes]],
        inputs: Mapping[bytes, InputDirectory],
        roots: Collection[bytes],
    ) -> None:
        self.inputs, self._roots = inputs, roots
        self.removed_paths: list[bytes] = []
        self.replaced_directories: list[bytes] = []
        self.former_paths: list[bytes] = []
        self.uncertain_directories: list[bytes] = []
        self._former_names: dict[int, list[set[bytes]]] = defaultdict(list)
        self._records: dict[int, tuple[int, Inode]] = {}
        self._stripes: dict[int, dict[int, int]] = {}
        # By directory and name. The inode 0 hides the host's entry.
        self._entries: dict[int, dict[bytes, int]] = defaultdict(dict)
        self._read_tables(list(map(TableSet, segments_by_group)))
        self._changed_inodes: set[int] = set()
        tree = {item.file.path: item for root in roots for item in self._walk_root(root)}
        paths = {path for path, item in tree.items() if item.file.inode in self._changed_inodes}
        for path in [*paths, *self.removed_paths]:
            while path not in roots and (path := os.path.dirname(path)) not in paths:
                paths.add(path)
        self.files = {path: tree[path] for path in sorted(paths.union(roots)) if path in tree}
        self.removed_paths.sort()

    def find_input(self, path: bytes) -> InputEntry | None:
        """Return what the host had at `path` when the job was launched."""
        parent, name = os.path.split(path)
        return self.inputs[parent].entries.get(name) if parent in self.inputs else None

    def list_former_input_entries(self) -> Iterator[tuple[bytes, set[bytes], bool]]:
        """Yield the recorded paths of input directories, also of those that have moved or are gone.

        With it come the names at which a directory, a FIFO or a socket of the job no longer is
        below that path, and whether those are complete.
        """
        pending = [(root, inode) for root in self._roots for inode in self._find_anchors(root)]
        for path, inode in pending:
            name_sets = self._former_names.get(inode, ())
            names = set[bytes]().union(*name_sets)
            is_in_place = path in self.files and self.files[path].file.inode == inode
            for name, child in () if is_in_place else self._entries.get(inode, {}).items():
                mode = self._records[child][1].mode if child else stat.S_IFREG
                if not (child & HOST_BIT or stat.S_ISREG(mode) or stat.S_ISLNK(mode)):
                    names.add(name)
            if names and path not in self._roots:
                yield path, names, all(len(item) < MAX_FORMER_NAME_COUNT for item in name_sets)
            for name in self.inputs[path].entries if path in self.inputs else ():
                child_path = os.path.join(path, name)
                if child_path in self.inputs and child_path not in self._roots:
                    pending.append((child_path, compute_host_inode(inode, name, False)))

    def _find_anchors(self, path: bytes) -> list[int]:
        is_rank_directory = path.startswith(_RANKS_PREFIX)  # An upgrade has created it.
        return [
            inode
            for inode, (_, item) in self._records.items()
            if (item.is_anchor or is_rank_directory) and item.host_path == path
        ]

    def _read_tables(self, groups: list[TableSet]) -> None:
        shards: dict[int, Shards] = {}
        for group, tables in enumerate(groups):
            self._stripes.update(open_stripe_table(tables))
            for inode, names in open_former_name_table(tables).items():
                self._former_names[inode].append(names)
            shards.update(tables.open_table("shards", int, Shards))
            for inode, record in open_inode_table(tables).items():
                if record.is_anchor or not is_private(inode):
                    self._records[inode] = group, record
                    for parent, name in record.names:
                        self._entries[parent][name] = inode
        for group, tables in enumerate(groups):
            for (parent, name), entry in open_entry_table(tables).items():
                if not is_private(self._entries[parent].get(name, 0) or parent):
                    self._entries[parent][name] = entry.inode
            # A directory's home learns of another group's changes only at the next `stat`.
            for inode, time_ns in tables.open_table("shard_times", int, int).items():
                known_times = shards[inode].change_times if inode in shards else {}
                if inode in self._records and time_ns != known_times.get(group, time_ns):
                    record = self._records[inode][1]
                    record.mtime_ns = max(record.mtime_ns, time_ns)

    def _walk_root(self, root: bytes) -> Iterator[TreeFile]:
        pending = [(root, inode, self._records[inode][1]) for inode in self._find_anchors(root)]
        while pending:
            path, inode, directory = pending.pop()
            yield self._describe_file(path, inode, directory)
            children, is_moved = self._list_children(inode, directory), directory.host_path != path
            if is_moved:
                self.replaced_directories.append(path)
            for names in self._former_names.get(inode, ()):
                self.former_paths += [os.path.join(path, name) for name in sorted(names)]
                self.uncertain_directories += [path] * (len(names) >= MAX_FORMER_NAME_COUNT)
            self.removed_paths += [
                os.path.join(path, name)
                for name in self._list_input_names(path, inode) - children.keys()
            ]
            for name, (child, record) in children.items():
                child_path = os.path.join(path, name)
                # A cached module would be used if the changed program had its time and size.
                if (
                    name == BYTECODE_DIRECTORY_NAME
                    or is_private(child)
                    or child_path in self._roots
                ):
                    continue
                if record.is_changed or is_moved:
                    self._changed_inodes.add(child)
                if stat.S_ISDIR(record.mode):
                    pending.append((child_path, child, record))
                else:
                    yield self._describe_file(child_path, child, record)

    def _list_input_names(self, path: bytes, inode: int) -> set[bytes]:
        if (directory := self.inputs.get(path)) is None:
            return set()
        return set(directory.entries if directory.is_listable else self._entries[inode])

    def _list_children(self, inode: int, directory: Inode) -> dict[bytes, tuple[int, Inode]]:
        entries, host_path = self._entries[inode], directory.host_path or b""
        children = {name: (item, self._records[item][1]) for name, item in entries.items() if item}
        for name, entry in (
            self.inputs[host_path].entries.items() if host_path in self.inputs else ()
        ):
            if name not in entries:  # No rank has looked it up, so it has no record.
                key = (0, entry.link_paths[0]) if entry.link_paths else (inode, name)
                times_ns = (entry.mtime_ns,) * 3
                record = Inode(entry.mode, entry.size, *times_ns, (), entry.link_target)
                record.host_path = os.path.join(host_path, name)
                record.extended_attributes = entry.extended_attributes
                children[name] = compute_host_inode(*key, False), record
        return children

    def _describe_file(self, path: bytes, inode: int, record: Inode) -> TreeFile:
        file = PublishedFile(
            path,
            inode,
            record.mode,
            record.size,
            record.mtime_ns,
            record.link_target,
            self._records[inode][0] if inode in self._records else 0,
            self._stripes.get(inode, {}),
            None if record.has_content else record.host_path,
        )
        return TreeFile(file, record.extended_attributes)
