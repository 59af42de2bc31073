"""Directory entries, spread over all groups by the hash of their names.

The entries of one directory on one group are a *shard*. They override the host's entries. To change
its shard, a group needs a *lease* from the directory's home. It keeps the lease until the home
collects it, for the directory's times, a new mode or its removal. So a burst of creations costs the
home one call for each group, and a `stat` of an unchanged directory costs one call.

Every path below a directory passes through its entry, and every rank may open one input. So a group
keeps a copy of such entries, which the owner revokes when it locks the entry for a change.
"""

import errno
import os
import stat
import time

import msgspec

from tideover.filesystem.concurrency import KeyedMutexes, gather_results
from tideover.filesystem.context import ServerContext
from tideover.filesystem.inbox_entries import InboxEntries
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.manifest import (
    MAX_FORMER_NAME_COUNT,
    open_entry_table,
    open_former_name_table,
)
from tideover.filesystem.peers import remote, repeatable
from tideover.filesystem.records import (
    HOST_BIT,
    Entry,
    Name,
    compute_host_inode,
    is_private,
    raise_errno,
)
from tideover.filesystem.tables import Table

_REMOVED = Entry(0, 0)  # Hides the host's entry.
Listing = list[tuple[bytes, Entry]]


class Parent(msgspec.Struct, frozen=True, array_like=True):
    """What the owner of an entry must know about its directory. None of it ever changes."""

    inode: int
    host_path: bytes | None
    is_read_only: bool


class Shards(msgspec.Struct, array_like=True):
    """The state at a directory's home."""

    change_times: dict[int, int] = {}  # As last collected, for each group that has a shard.
    leased_groups: set[int] = set()
    is_removed: bool = False


def _is_copied(entry: Entry) -> bool:
    return entry.file_type == stat.S_IFDIR or bool(entry.inode & HOST_BIT)


class Directories:
    def __init__(self, context: ServerContext, inodes: Inodes) -> None:
        self._context, self._inodes, self._call = context, inodes, context.peers.call
        tables = context.tables
        self._entries = open_entry_table(tables)
        self._former_names = open_former_name_table(tables)
        self._change_times: Table[int, int] = tables.open_table("shard_times", int, int)
        self._shards: Table[int, Shards] = tables.open_table("shards", int, Shards)
        self._names: dict[int, set[bytes]] = {}
        for directory, name in self._entries:
            self._names.setdefault(directory, set()).add(name)
        self._readers: Table[Name, set[int]] = tables.open_table("entry_readers", Name, set[int])
        self._entry_copies: dict[Name, Entry] = {}
        self._revocation_count = 0
        self._leases: dict[int, bool] = {}  # Whether the directory's mode permits changes.
        self._entry_mutexes, self._lease_mutexes = KeyedMutexes(), KeyedMutexes()
        self._home_mutexes = KeyedMutexes()
        self._inbox = InboxEntries(context, inodes)
        self._keep_private_directories()
        context.peers.register_service(self)

    def _keep_private_directories(self) -> None:
        """A snapshot's private directories are its writable private anchors."""
        paths = [
            os.fsdecode(record.host_path or b"/")
            for inode, record in self._inodes.records.items()
            if record.is_anchor and is_private(inode) and not record.is_read_only
        ]
        self._context.layout.add_private_directories(paths)
        self._context.host.add_private_directories(paths)

    # On the owner of an entry.

    @remote
    async def find_entry(self, parent: Parent, name: bytes, reader: int) -> Entry | None:
        """Wait while the entry is locked, so that a rename is atomic."""
        if parent.host_path is not None and (parent.inode, name) not in self._entries:
            await self._context.host.load_directory(parent.host_path)
        async with self._entry_mutexes.hold(key := (parent.inode, name)):
            entry = await self._read_entry(parent, name)
        if entry and _is_copied(entry) and reader != self._context.placement.group:
            self._readers.setdefault(key, set())
            self._readers.modify(key).add(reader)
        return entry

    @remote
    async def insert_entry(self, parent: Parent, name: bytes, entry: Entry) -> Entry | None:
        """Store `entry` if `name` is free. Otherwise return the existing entry."""
        async with self._entry_mutexes.hold((parent.inode, name)):
            if existing := await self._read_entry(parent, name):
                return existing
            async with self._lease_mutexes.hold(parent.inode):
                if not await self._acquire_lease(parent.inode):
                    raise_errno(errno.EACCES)
                self.store_entry((parent.inode, name), entry)
        return None

    @remote
    async def lock_entry(self, parent: Parent, name: bytes) -> Entry | None:
        """Lock an entry of a writable directory until `unlock_name`, and return it."""
        await self._entry_mutexes.acquire((parent.inode, name))
        try:
            async with self._lease_mutexes.hold(parent.inode):
                if not await self._acquire_lease(parent.inode):
                    raise_errno(errno.EACCES)
            readers = self._readers.pop(key := (parent.inode, name), ())
            await gather_results([self._call(group, self.revoke_entry, key) for group in readers])
            return await self._read_entry(parent, name)
        except OSError:
            self._entry_mutexes.release((parent.inode, name))
            raise

    @remote
    async def lock_name(self, name: Name) -> None:
        await self._entry_mutexes.acquire(name)

    @remote
    async def unlock_name(self, name: Name) -> None:
        self._entry_mutexes.release(name)

    @remote
    async def set_entry(self, parent: Parent, name: bytes, entry: Entry | None) -> None:
        """Replace or remove a locked entry."""
        if entry is None and parent.host_path is not None:
            path = os.path.join(parent.host_path, name)
            entry = _REMOVED if await self._context.host.get_status(path) else None
        async with self._lease_mutexes.hold(parent.inode):
            await self._acquire_lease(parent.inode)
            self.store_entry((parent.inode, name), entry)

    @remote
    async def list_shard(self, directory: int) -> Listing:
        inbox_entries = await self._inbox.list_entries(directory)
        names = self._names.get(directory, ())
        return [(name, self._entries[directory, name]) for name in names] + inbox_entries

    @remote
    async def find_inbox_inode(self, name: Name, directory: bytes) -> int | None:
        """Return the number with which a listing has the inbox's file `name`, or None."""
        return await self._inbox.find_listed_inode(name, directory, name in self._entries)

    @remote
    async def return_lease(self, directory: int) -> int:
        """Return the time of the shard's last change, or 0."""
        async with self._lease_mutexes.hold(directory):
            self._leases.pop(directory, None)
            return self._change_times.get(directory, 0)

    @repeatable
    async def delete_shard(self, directory: int) -> None:
        for name in self._names.pop(directory, ()):
            del self._entries[directory, name]
        self._change_times.pop(directory, None)
        if not directory & HOST_BIT:  # An extension's set-up finds the host's directory again.
            self._former_names.pop(directory, None)

    async def _read_entry(self, parent: Parent, name: bytes) -> Entry | None:
        entry = self._entries.get(key := (parent.inode, name))
        if entry and entry != _REMOVED:
            if parent.host_path is not None and not is_private(parent.inode):
                self._inbox.check_blocked_name(key, parent.host_path)
            return entry
        if parent.host_path is None:
            return None
        path = os.path.join(parent.host_path, name)
        if entry or (status := await self._context.host.get_status(path)) is None:
            if is_private(parent.inode):
                return None
            if entry := await self._inbox.find_entry(key, parent.host_path, is_removed=bool(entry)):
                async with self._lease_mutexes.hold(parent.inode):
                    await self._acquire_lease(
                        parent.inode
                    )  # Listings ask only groups with a shard.
            return entry
        if not is_private(parent.inode) and status.link_paths:
            trace_path = self._context.layout.trace_shared_path
            paths = tuple(filter(trace_path, status.link_paths))
            return Entry(await self._inodes.add_linked_input(paths), stat.S_IFMT(status.mode))
        inode = compute_host_inode(parent.inode, name, is_private(parent.inode))
        is_read_only = parent.is_read_only and not self._context.layout.is_private_name(
            parent.host_path, name
        )
        self._inodes.add_host_record(inode, ((parent.inode, name),), path, status, is_read_only)
        return Entry(inode, stat.S_IFMT(status.mode))

    async def _acquire_lease(self, directory: int) -> bool:
        if directory not in self._leases:
            placement = self._context.placement
            self._leases[directory] = await self._call(
                placement.get_home(directory), self.grant_lease, directory, placement.group
            )
        return self._leases[directory]

    def get_stored_entry(self, key: Name) -> Entry | None:
        """Return this shard's entry. Its inode is 0 if it hides the host's."""
        return self._entries.get(key)

    def store_entry(self, key: Name, entry: Entry | None) -> None:
        directory, name = key
        former = self._entries.get(key, _REMOVED)
        is_noted = former.file_type not in (0, stat.S_IFREG, stat.S_IFLNK) and not is_private(
            directory
        )
        if (
            is_noted
            and len(self._former_names.setdefault(directory, set())) < MAX_FORMER_NAME_COUNT
        ):
            self._former_names.modify(directory).add(name)
        if entry:
            self._entries[key] = entry
            self._names.setdefault(directory, set()).add(name)
        elif key in self._entries:
            del self._entries[key]
            self._names[directory].remove(name)
        previous_time = self._change_times.get(directory, 0)
        self._change_times[directory] = max(time.time_ns(), previous_time + 1)

    # On the home of a directory.

    @remote
    async def grant_lease(self, directory: int, group: int) -> bool:
        """Return whether the directory's mode permits changes."""
        mode = self._inodes.get_record(directory).mode
        shards = self._modify_shards(directory)
        if shards.is_removed:
            raise_errno(errno.ENOENT)
        shards.change_times.setdefault(group, 0)
        shards.leased_groups.add(group)
        return bool(mode & stat.S_IWUSR) or not self._context.checks_permissions

    @remote
    async def list_shard_groups(self, directory: int) -> list[int]:
        return list(self._shards[directory].change_times) if directory in self._shards else []

    @remote
    async def mark_removed(self, directory: int) -> None:
        """Refuse all further entries. Raise `ENOTEMPTY` if the directory has one."""
        host_path = self._inodes.get_record(directory).host_path
        async with self._home_mutexes.hold(directory):
            while True:
                await self._collect_leases(directory)
                if await self.list_entries(directory, host_path):
                    raise_errno(errno.ENOTEMPTY)
                shards = self._modify_shards(directory)
                if not shards.leased_groups:
                    shards.is_removed = True
                    return

    async def collect_leases(self, directory: int) -> None:
        """Bring the directory's times up to date."""
        async with self._home_mutexes.hold(directory):
            await self._collect_leases(directory)

    async def delete_directory(self, directory: int) -> None:
        groups = await self.list_shard_groups(directory)
        await gather_results([self._call(group, self.delete_shard, directory) for group in groups])
        self._shards.pop(directory, None)

    def _modify_shards(self, directory: int) -> Shards:
        self._shards.setdefault(directory, Shards())
        return self._shards.modify(directory)

    async def _collect_leases(self, directory: int) -> None:
        if directory not in self._shards or not self._shards[directory].leased_groups:
            return
        groups = list(self._shards[directory].leased_groups)
        self._shards.modify(directory).leased_groups.clear()
        times = await gather_results(
            [self._call(group, self.return_lease, directory) for group in groups]
        )
        known_times = self._shards.modify(directory).change_times
        changes = {
            group: time_ns
            for group, time_ns in zip(groups, times, strict=True)
            if time_ns != known_times[group]
        }
        if changes:
            known_times.update(changes)
            record = self._inodes.records.modify(directory)
            record.mtime_ns = record.ctime_ns = max(*changes.values(), record.ctime_ns + 1)

    # On any group.

    async def look_up_entry(self, parent: Parent, name: bytes) -> Entry | None:
        if entry := self._entry_copies.get((parent.inode, name)):
            return entry
        placement, revocation_count = self._context.placement, self._revocation_count
        owner = placement.get_entry_owner(parent.inode, name)
        entry = await self._call(owner, self.find_entry, parent, name, placement.group)
        is_remote = owner != placement.group and not self._context.peers.is_isolated
        # A revocation has another connection than the reply, and can overtake it.
        is_current = revocation_count == self._revocation_count
        if entry and _is_copied(entry) and is_remote and is_current:
            self._entry_copies[parent.inode, name] = entry
        return entry

    @remote
    async def revoke_entry(self, name: Name) -> None:
        self._revocation_count += 1
        self._entry_copies.pop(name, None)

    async def list_entries(self, directory: int, host_path: bytes | None) -> Listing:
        """Return the entries, sorted by name."""
        entries: dict[bytes, Entry] = {}
        if host_path is not None:
            for name, mode in await self._context.host.list_directory(host_path):
                inode = compute_host_inode(directory, name, is_private(directory))
                entries[name] = Entry(inode, stat.S_IFMT(mode))
        home = self._context.placement.get_home(directory)
        groups = await self._call(home, self.list_shard_groups, directory)
        calls = [self._call(group, self.list_shard, directory) for group in groups]
        for shard in await gather_results(calls):
            entries.update(shard)
        if host_path is not None and not is_private(directory):
            for name in await self._context.host.list_inbox_names(host_path):
                if entries.get(name, _REMOVED) == _REMOVED:
                    owner = self._context.placement.get_entry_owner(directory, name)
                    key = directory, name
                    if number := await self._call(owner, self.find_inbox_inode, key, host_path):
                        entries[name] = Entry(number, stat.S_IFREG)
        for name, anchor in self._context.layout.get_anchors(directory).items():
            entries[name] = Entry(anchor.inode, stat.S_IFDIR)
        return [(name, entries[name]) for name in sorted(entries) if entries[name] != _REMOVED]
