"""The records of the inodes whose home is this group, and their names."""

import asyncio
import errno
import os
import stat
import time
from collections.abc import Awaitable, Callable

from tideover.filesystem.concurrency import KeyedMutexes
from tideover.filesystem.context import HostStatus, ServerContext
from tideover.filesystem.layout import Zone
from tideover.filesystem.manifest import open_inode_table
from tideover.filesystem.peers import remote
from tideover.filesystem.records import Attributes, Inode, Name, raise_errno
from tideover.filesystem.tables import Table


class Inodes:
    """An *orphan* has no name. Its record stays until no kernel knows it.

    `recall_writes` adds an inode's leased writes to its record. It precedes each result with the
    size, since the kernel derives the offset after an append from that.
    """

    recall_writes: Callable[[int], Awaitable[None]]
    count_hole_bytes: Callable[[int, Inode], int]

    def __init__(self, context: ServerContext) -> None:
        self._context = context
        self.records = open_inode_table(context.tables)
        self.orphans = {inode for inode, record in self.records.items() if not record.names}
        self.has_new_orphan = asyncio.Event()
        self.counters: Table[str, int] = context.tables.open_table("counters", str, int)
        self._linking_mutexes = KeyedMutexes()
        context.peers.register_service(self)

    def get_record(self, inode: int) -> Inode:
        return self.records[inode] if inode in self.records else raise_errno(errno.ESTALE)

    def get_attributes(self, inode: int) -> Attributes:
        record = self.records[inode]
        return record.get_attributes(inode, self.count_hole_bytes(inode, record))

    def change_record(self, inode: int, *, is_modified: bool = False) -> Inode:
        """Return the record with a new ctime. If `is_modified`, the mtime is new too."""
        self.get_record(inode)
        record = self.records.modify(inode)
        record.ctime_ns = max(time.time_ns(), record.ctime_ns + 1)
        record.is_changed = True
        if is_modified:
            record.mtime_ns = record.ctime_ns
        return record

    def record_write(self, inode: int, end: int, time_ns: int) -> None:
        """Add a write up to the offset `end`, which the program has made at `time_ns`."""
        record = self.records.modify(inode)
        record.mtime_ns = record.ctime_ns = max(time_ns, record.ctime_ns + 1)
        record.size, record.is_changed = max(record.size, end), True

    def increment_counter(self, name: str) -> int:
        count = self.counters[name] = self.counters.get(name, 0) + 1
        return count

    def get_next_inode(self) -> int:
        """Return the number that a shared inode would get if it were created now."""
        return self._context.placement.compute_new_inode(self.counters.get("inodes", 0) + 2, False)

    def add_foreign_record(self, attributes: Attributes, name: Name | None) -> None:
        """In a shadow, imitate the record of another group, unless there is one. Add `name`."""
        if (record := self.records.get(attributes.inode)) is None:
            record = self.records[attributes.inode] = Inode(
                attributes.mode,
                attributes.size,
                attributes.atime_ns,
                attributes.mtime_ns,
                attributes.ctime_ns,
                (),
                attributes.link_target,
                attributes.host_path,
                holders=(self._context.placement.group,),
                input_size=attributes.size if attributes.host_path else 0,
                is_read_only=attributes.is_read_only,
            )
        if name and name not in record.names:
            record.names += (name,)
            self.orphans.discard(attributes.inode)

    def create_record(
        self, name: Name, mode: int, link_target: bytes, is_private_inode: bool
    ) -> Attributes:
        placement, now = self._context.placement, time.time_ns()
        inode = placement.compute_new_inode(self.increment_counter("inodes") + 1, is_private_inode)
        record = self.records[inode] = Inode(
            mode,
            len(link_target),
            now,
            now,
            now,
            (name,),
            link_target,
            holders=(placement.group,),
            has_content=True,
            is_changed=True,
        )
        return record.get_attributes(inode)

    def add_host_record(
        self,
        inode: int,
        names: tuple[Name, ...],
        path: bytes,
        status: HostStatus,
        is_read_only: bool,
    ) -> None:
        if inode not in self.records:
            # The job's user owns every file, so the owner's bit must show whether it can be read.
            is_readable = status.is_readable or not stat.S_ISREG(status.mode)
            self.records[inode] = Inode(
                status.mode if is_readable else status.mode & ~stat.S_IRUSR,
                status.size,
                status.mtime_ns,
                status.mtime_ns,
                status.mtime_ns,
                names,
                status.link_target,
                path,
                input_size=status.size,
                is_read_only=is_read_only,
                extended_attributes=status.extended_attributes,
            )

    async def add_linked_input(self, link_paths: tuple[bytes, ...]) -> int:
        """Return the one inode of an input with several names, which is that of the first."""
        inode = self._context.layout.trace_shared_path(link_paths[0])[-1][0]
        home = self._context.placement.get_home(inode)
        await self._context.peers.call(home, self.add_host_path, link_paths)
        return inode

    @remote
    async def add_host_path(self, paths: tuple[bytes, ...]) -> None:
        """Add the record of the host's file with these names, and those of their directories."""
        traces = [self._context.layout.trace_shared_path(path) for path in paths]
        inode = traces[0][-1][0]
        async with self._linking_mutexes.hold(inode):
            if inode in self.records or not (
                status := await self._context.host.get_status(paths[0])
            ):
                return
            # The manifest needs the directory of each name, even if no program has looked it up.
            for trace in traces:
                if len(trace) > 1:
                    await self.add_linked_input((trace[-2][2],))
            self.add_host_record(
                inode, tuple(trace[-1][1] for trace in traces), paths[0], status, False
            )

    async def add_anchor_records(self) -> None:
        """Add the anchors whose home is this group, also those that the host lacks."""
        placement = self._context.placement
        for inode, anchor in self._context.layout.anchors.items():
            if placement.get_home(inode) == placement.group and inode not in self.records:
                status = await self._context.host.get_status(anchor.path)
                mode, time_ns = stat.S_IFDIR | 0o755, 0
                if status and stat.S_ISDIR(status.mode):
                    mode, time_ns = status.mode, status.mtime_ns
                self.records[inode] = Inode(
                    mode,
                    0,
                    time_ns,
                    time_ns,
                    time_ns,
                    (anchor.name,),
                    host_path=anchor.path,
                    is_read_only=anchor.zone is Zone.READ_ONLY,
                    is_anchor=True,
                )

    @remote
    async def add_holder(self, inode: int, group: int) -> Attributes | None:
        """Record that the kernel of `group` learns of `inode`. Return None for an orphan."""
        await self.recall_writes(inode)
        record = self.records.get(inode)
        if record is None or not record.names:
            return None
        if group not in record.holders:
            self.records.modify(inode).holders += (group,)
        return self.get_attributes(inode)

    @remote
    async def replace_name(self, inode: int, old: Name | None, new: Name | None) -> Attributes:
        """Remove the name `old`, add the name `new`, or both."""
        await self.recall_writes(inode)
        if not self.get_record(inode).names:
            raise_errno(errno.ENOENT)
        record = self.change_record(inode)
        names = list(record.names)
        if old:
            names.remove(old)
        record.names = (*names, new) if new else tuple(names)
        if not record.names:
            self.orphans.add(inode)
            self.has_new_orphan.set()
        return self.get_attributes(inode)

    @remote
    async def has_names(self, inode: int, names: tuple[Name, ...]) -> bool:
        record = self.records.get(inode)
        return record is not None and all(name in record.names for name in names)

    @remote
    async def get_directory_name(self, inode: int) -> Name:
        """Raise `ENOENT` if the directory has been removed."""
        names = self.get_record(inode).names
        return names[0] if names else raise_errno(errno.ENOENT)

    async def find_directory_path(self, inode: int) -> bytes:
        """Return the present path of a directory, from the homes of it and its ancestors."""
        context, names = self._context, []
        while inode not in context.layout.anchors:
            home = context.placement.get_home(inode)
            inode, name = await context.peers.call(home, self.get_directory_name, inode)
            names.append(name)
        return os.path.join(context.layout.anchors[inode].path, *reversed(names))

    @remote
    async def get_parent(self, inode: int) -> int:
        """Return the parent of a directory: 0 for the root, or if it has been removed."""
        names = self.get_record(inode).names
        return names[0][0] if names else 0
