"""The system calls on names, as sequences of calls to the owners of entries and inodes.

Each runs inside one request of the kernel. A freeze waits for the reply, so a cut never falls
between two calls of one sequence.
"""

import contextlib
import errno
import os
import stat
from collections.abc import AsyncIterator
from typing import NoReturn

from tideover.errors import ProgramError
from tideover.filesystem.context import ServerContext
from tideover.filesystem.directories import Directories, Parent
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.kernel_protocol import RENAME_EXCHANGE, RENAME_NOREPLACE
from tideover.filesystem.layout import Anchor, Zone
from tideover.filesystem.records import (
    Attributes,
    Entry,
    Name,
    compute_host_inode,
    is_private,
    raise_errno,
)

MAX_NAME_BYTES = 255
# Serialises the moves of directories, two of which could otherwise form a cycle.
_DIRECTORY_MOVE_MUTEX: Name = (0, b"")


def describe_outside_write(path: bytes) -> str:
    return (
        f"writes {os.fsdecode(path)!r}, which is outside the job's directories and would not be "
        "saved; write below the launch directory or the output directory, or add its directory "
        "with --job-directory"
    )


def refuse_write(path: bytes) -> NoReturn:
    """Stop the job, since `path` is in no shared or private directory."""
    raise ProgramError(f"the program {describe_outside_write(path)}")


def get_anchor_attributes(anchor: Anchor) -> Attributes:
    """Return attributes that need no call. A `stat` replaces them."""
    return Attributes(
        anchor.inode,
        stat.S_IFDIR | 0o755,
        host_path=anchor.path,
        is_read_only=anchor.zone is Zone.READ_ONLY,
    )


class Namespace:
    """A method that returns `Attributes` has counted one lookup of that inode in the mirror."""

    def __init__(self, context: ServerContext, inodes: Inodes, directories: Directories) -> None:
        self._context, self._inodes, self._directories = context, inodes, directories
        self._kernel, self._placement = context.kernel, context.placement
        self._call = context.peers.call

    async def look_up(self, name: Name) -> Attributes | None:
        if anchor := self._context.layout.get_anchors(name[0]).get(name[1]):
            return self._kernel.add_lookup(get_anchor_attributes(anchor)).attributes
        parent = self._get_parent(name)
        while entry := await self._directories.look_up_entry(parent, name[1]):
            if attributes := await self._hold_inode(entry):
                return attributes
        return None

    def is_initial(self, name: Name, inode: int) -> bool:
        """Return whether a private name is an anchor, or still refers to the host's `inode`."""
        if name[1] in self._context.layout.get_anchors(name[0]):
            return True
        is_changed = self._directories.get_stored_entry(name) is not None
        return not is_changed and inode == compute_host_inode(*name, True)

    async def create(
        self, name: Name, mode: int, link_target: bytes = b"", *, is_exclusive: bool = True
    ) -> tuple[Attributes, bool]:
        """Return the inode at `name`, and whether it is new."""
        self._check_changeable(name)
        while True:
            attributes = self._inodes.create_record(name, mode, link_target, is_private(name[0]))
            self._kernel.add_lookup(attributes)
            try:
                existing = await self._insert_entry(name, attributes)
            except OSError:
                self._discard_inode(attributes.inode)
                raise
            if existing is None:
                return attributes, True
            self._discard_inode(attributes.inode)
            if is_exclusive:
                raise_errno(errno.EEXIST)
            if existing.file_type != stat.S_IFREG:
                raise_errno(errno.ESTALE)  # The kernel resolves the path again.
            if found := await self._hold_inode(existing):
                return found, False

    async def link(self, inode: int, name: Name) -> Attributes:
        self._check_changeable(name)
        if is_private(inode) != is_private(name[0]) or self._kernel[inode].attributes.is_read_only:
            raise_errno(errno.EXDEV)
        attributes = await self._replace_name(inode, None, name)
        try:
            if await self._insert_entry(name, attributes):
                raise_errno(errno.EEXIST)
        except OSError:
            await self._replace_name(inode, name, None)
            raise
        self._kernel.add_lookup(attributes)
        return attributes

    async def remove(self, name: Name, *, is_directory: bool) -> None:
        self._check_changeable(name)
        async with self._lock_entry(name) as entry:
            if entry is None:
                raise_errno(errno.ENOENT)
            await self._prepare_removal(entry, is_directory)
            await self._set_entry(name, None)
            await self._replace_name(entry.inode, name, None)

    async def rename(self, old: Name, new: Name, flags: int) -> None:
        """`flags` are those of renameat2(2)."""
        for parent, name in (old, new):
            if anchor := self._context.layout.get_anchors(parent).get(name):
                raise ProgramError(
                    f"the program renames {os.fsdecode(anchor.path)!r}, which is or contains one "
                    "of the job's directories or a Python prefix; move its entries instead"
                )
            self._check_changeable((parent, name))
        if is_private(old[0]) != is_private(new[0]):
            raise_errno(errno.EXDEV)
        if old == new or await self._rename_locked(old, new, flags, has_move_mutex=False):
            return
        owner = self._placement.group if is_private(old[0]) else 0
        await self._call(owner, self._directories.lock_name, _DIRECTORY_MOVE_MUTEX)
        try:
            await self._rename_locked(old, new, flags, has_move_mutex=True)
        finally:
            await self._call(owner, self._directories.unlock_name, _DIRECTORY_MOVE_MUTEX)

    async def has_entries(self, names: set[Name]) -> bool:
        """Return whether all `names` exist at one instant. Their directories must be writable."""
        async with contextlib.AsyncExitStack() as stack:
            for name in sorted(names):
                is_anchor = name[1] in self._context.layout.get_anchors(name[0])
                if not is_anchor and not await stack.enter_async_context(self._lock_entry(name)):
                    return False
        return True

    async def _rename_locked(self, old: Name, new: Name, flags: int, has_move_mutex: bool) -> bool:
        """Return False, with no change, if the rename needs the mutex."""
        async with contextlib.AsyncExitStack() as stack:
            entries = {
                name: await stack.enter_async_context(self._lock_entry(name))
                for name in sorted((old, new))
            }
            moved, replaced = entries[old], entries[new]
            if moved is None or (flags & RENAME_EXCHANGE and replaced is None):
                raise_errno(errno.ENOENT)
            if replaced and flags & RENAME_NOREPLACE:
                raise_errno(errno.EEXIST)
            if replaced == moved:
                return True
            returned = replaced if flags & RENAME_EXCHANGE else None
            for entry, parent in ((moved, new[0]), (returned, old[0])):
                if entry and entry.file_type == stat.S_IFDIR and old[0] != new[0]:
                    if not has_move_mutex:
                        return False
                    await self._check_outside(parent, entry.inode)
            if replaced and not returned:
                await self._prepare_removal(replaced, moved.file_type == stat.S_IFDIR)
            await self._set_entry(new, moved)  # Fails if that directory has been removed.
            await self._set_entry(old, returned)
            await self._replace_name(moved.inode, old, new)
            if replaced:
                await self._replace_name(replaced.inode, new, old if returned else None)
        return True

    async def _check_outside(self, directory: int, moved: int) -> None:
        while directory and directory not in self._context.layout.anchors:
            if directory == moved:
                raise_errno(errno.EINVAL)
            home = self._placement.get_home(directory)
            directory = await self._call(home, self._inodes.get_parent, directory)

    async def _prepare_removal(self, entry: Entry, is_directory: bool) -> None:
        if is_directory != (entry.file_type == stat.S_IFDIR):
            raise_errno(errno.ENOTDIR if is_directory else errno.EISDIR)
        if is_directory:
            home = self._placement.get_home(entry.inode)
            await self._call(home, self._directories.mark_removed, entry.inode)

    async def _hold_inode(self, entry: Entry) -> Attributes | None:
        """Return None if the inode has lost its last name since `entry` was read."""
        # The lookup counts before the call, so that the home finds the inode in use at once.
        known = self._kernel.add_lookup(Attributes(entry.inode, entry.file_type, link_count=0))
        if entry.file_type == stat.S_IFDIR and known.attributes.link_count:
            return known.attributes  # A path walk must not load the home of each directory.
        home, group = self._placement.get_home(entry.inode), self._placement.group
        attributes = await self._call(home, self._inodes.add_holder, entry.inode, group)
        if attributes is None:
            self._kernel.forget_lookups(entry.inode, 1)
        return attributes

    def _discard_inode(self, inode: int) -> None:
        self._kernel.forget_lookups(inode, 1)
        del self._inodes.records[inode]

    def _get_parent(self, name: Name) -> Parent:
        if len(name[1]) > MAX_NAME_BYTES:
            raise_errno(errno.ENAMETOOLONG)
        attributes = self._kernel[name[0]].attributes
        return Parent(name[0], attributes.host_path, attributes.is_read_only)

    def _check_changeable(self, name: Name) -> None:
        layout, parent = self._context.layout, self._get_parent(name)
        if parent.is_read_only and not layout.is_private_name(parent.host_path, name[1]):
            refuse_write(os.path.join(parent.host_path or b"", name[1]))
        if name[1] in layout.get_anchors(name[0]):
            raise_errno(errno.EBUSY)

    @contextlib.asynccontextmanager
    async def _lock_entry(self, name: Name) -> AsyncIterator[Entry | None]:
        owner, parent = self._placement.get_entry_owner(*name), self._get_parent(name)
        entry = await self._call(owner, self._directories.lock_entry, parent, name[1])
        try:
            yield entry
        finally:
            await self._call(owner, self._directories.unlock_name, name)

    async def _insert_entry(self, name: Name, attributes: Attributes) -> Entry | None:
        owner, parent = self._placement.get_entry_owner(*name), self._get_parent(name)
        entry = Entry(attributes.inode, stat.S_IFMT(attributes.mode))
        return await self._call(owner, self._directories.insert_entry, parent, name[1], entry)

    async def _set_entry(self, name: Name, entry: Entry | None) -> None:
        owner, parent = self._placement.get_entry_owner(*name), self._get_parent(name)
        await self._call(owner, self._directories.set_entry, parent, name[1], entry)

    async def _replace_name(self, inode: int, old: Name | None, new: Name | None) -> Attributes:
        home = self._placement.get_home(inode)
        return await self._call(home, self._inodes.replace_name, inode, old, new)
