"""Detects the renames that the kernel has answered from two lookups of different instants.

The kernel looks up the source and then the target. If another group renames the first to the
second in between, both are one inode. The kernel takes them for two links, and returns 0 without a
request. With RENAME_NOREPLACE it returns `EEXIST` likewise, though the source may have disappeared
before the target appeared. The tracer repeats such a call.
"""

import errno
from typing import NamedTuple

from tideover.filesystem.context import ServerContext
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.namespace import Namespace
from tideover.filesystem.records import PROGRAM_ERRORS, Attributes, Name

_Lookup = tuple[Name, int]  # With the inode, or 0.


class _ThreadLookups(NamedTuple):
    """A thread's latest lookups of two different names. The kernel may repeat each."""

    previous: _Lookup | None = None
    latest: _Lookup | None = None
    has_race: bool = False


class RenameRaces:
    def __init__(self, context: ServerContext, inodes: Inodes, namespace: Namespace) -> None:
        self._context, self._inodes, self._namespace = context, inodes, namespace
        self._lookups: dict[int, _ThreadLookups] = {}

    async def record_lookup(self, tid: int, name: Name, attributes: Attributes | None) -> None:
        previous, latest, _ = self._lookups.get(tid) or _ThreadLookups()
        if latest and latest[0] != name:
            previous = latest
        inode, has_race = attributes.inode if attributes else 0, False
        if attributes and previous and previous[1] == inode:
            home = self._context.placement.get_home(inode)
            has_race = attributes.link_count < 2 or not await self._context.peers.call(
                home, self._inodes.has_names, inode, (previous[0], name)
            )
        self._lookups[tid] = _ThreadLookups(previous, (name, inode), has_race)

    def take_race(self, tid: int) -> bool:
        """Return whether the thread's last two lookups found one inode that had not both names."""
        return self._lookups.pop(tid, _ThreadLookups()).has_race

    async def take_false_conflict(self, tid: int) -> bool:
        """Return whether the names of the thread's last two lookups do not both exist now."""
        previous, latest, _ = self._lookups.pop(tid, _ThreadLookups())
        if previous is None or latest is None:
            return False
        names = {previous[0], latest[0]}
        if not all(self._context.kernel.find_inode(parent) for parent, _ in names):
            return True
        try:
            return not await self._namespace.has_entries(names)
        except PROGRAM_ERRORS as error:  # A directory has been removed, or cannot be changed.
            return error.errno == errno.ENOENT

    def clear_lookups(self) -> None:
        """Call while no thread is in a system call."""
        self._lookups.clear()
