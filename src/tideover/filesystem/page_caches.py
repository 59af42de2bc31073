"""Coherence of the kernels' page caches in the shared tree.

`read` and `write` bypass the cache, except for reads of unchanged inputs. Mappings cannot. So a
group registers its session of a file with the home before its kernel caches a page, and a write
invalidates the other sessions' pages before it returns.

A mapped page is written back whole, which would undo another group's write to it. So a session is
*overlapped* once another group has written or cached the file during it, and a write through a
mapping in such a session stops the job.
"""

import os

import msgspec

from tideover.errors import ProgramError
from tideover.filesystem.concurrency import KeyedMutexes, gather_results
from tideover.filesystem.context import ServerContext
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.kernel_inodes import CacheSession
from tideover.filesystem.peers import remote
from tideover.filesystem.records import is_private
from tideover.filesystem.tables import Table


class _Registration(msgspec.Struct, array_like=True):
    """A session as its home knows it. It may have ended, which the next call to it reveals."""

    token: int
    is_writable: bool
    is_overlapped: bool = False


class PageCaches:
    def __init__(self, context: ServerContext, inodes: Inodes) -> None:
        self._context, self._inodes, self._call = context, inodes, context.peers.call
        self._registrations: Table[int, dict[int, _Registration]] = context.tables.open_table(
            "cache_sessions", int, dict[int, _Registration]
        )
        self._forwarding_mutexes = KeyedMutexes()
        context.peers.register_service(self)

    # On a group whose kernel has the file open.

    def add_handle(self, inode: int, is_writable: bool) -> CacheSession:
        known = self._context.kernel[inode]
        if known.session is None:
            known.session = CacheSession(int.from_bytes(os.urandom(7), "little"))
        known.session.handle_count += 1
        known.session.is_writable |= is_writable
        return known.session

    def remove_handle(self, inode: int) -> None:
        known = self._context.kernel.find_inode(inode)  # FORGET can overtake RELEASE.
        if known and known.session:
            known.session.handle_count -= 1
            if not known.session.handle_count:
                known.session = None

    async def register_session(self, inode: int) -> None:
        """Tell the home of the open session of `inode`, unless it knows."""
        session, placement = self._context.kernel[inode].session, self._context.placement
        if session and not is_private(inode) and not self._context.is_restoring:
            while (is_writable := session.is_writable) != session.registered_as_writable:
                home, token = placement.get_home(inode), session.token
                await self._call(home, self.add_session, inode, placement.group, token, is_writable)
                session.registered_as_writable = is_writable

    @remote
    async def is_session_open(self, inode: int, token: int) -> bool:
        self._context.device.read_requests()  # `close` does not wait for its RELEASE.
        known = self._context.kernel.find_inode(inode)
        return bool(known and known.session and known.session.token == token)

    @remote
    async def invalidate_pages(self, inode: int, token: int, offset: int, size: int) -> bool:
        """Write back and drop the pages, if the session is open. Return whether it is."""
        if is_open := await self.is_session_open(inode, token):
            await self._context.device.invalidate_pages(inode, offset, size)
        return is_open

    @remote
    async def mark_forwarded(self, inode: int) -> None:
        if known := self._context.kernel.find_inode(inode):
            known.is_forwarded = True

    # On the home.

    @remote
    async def add_session(self, inode: int, group: int, token: int, is_writable: bool) -> None:
        self._registrations.setdefault(inode, {})
        registrations = self._registrations.modify(inode)
        if group not in registrations or registrations[group].token != token:
            registrations[group] = _Registration(token, is_writable)
        own = registrations[group]
        own.is_writable |= is_writable
        if is_writable:
            await self.forward_input(inode)
        for other_group, other in list(registrations.items()):
            if other_group != group and (is_writable or other.is_writable):
                if await self._call(other_group, self.is_session_open, inode, other.token):
                    self._registrations.modify(inode)
                    own.is_overlapped = other.is_overlapped = True
                else:
                    self._remove_session(inode, other_group, other)

    async def forward_input(self, inode: int) -> None:
        """Make every group read an input through its home from now on."""
        if self._inodes.get_record(inode).host_path is None:
            return
        async with self._forwarding_mutexes.hold(inode):
            if not self._inodes.records[inode].is_forwarded:
                record = self._inodes.records.modify(inode)
                record.is_forwarded = True
                await gather_results(
                    [self._call(group, self.mark_forwarded, inode) for group in record.holders]
                )

    def mark_written(self, inode: int, writer: int) -> None:
        """Call before the group `writer` changes the file with a system call."""
        for group, registration in self._registrations.get(inode, {}).items():
            if group != writer and not registration.is_overlapped:
                self._registrations.modify(inode)
                registration.is_overlapped = True

    def check_mapped_write(self, inode: int, writer: int, path: str) -> None:
        registration = self._registrations.get(inode, {}).get(writer)
        if registration and registration.is_overlapped:
            raise ProgramError(
                f"group {writer} writes {path!r} through a shared mapping, and another group has "
                "written or mapped that file meanwhile; nodes share no memory, so use write() or "
                "pwrite(), or close the file on one node before another opens it"
            )

    async def flush_mappings(self, inode: int, reader: int, offset: int, size: int) -> None:
        """Have the other groups write back their mapped pages of a range that `reader` reads."""
        await self._invalidate_sessions(
            inode,
            offset,
            size,
            [
                (group, registration)
                for group, registration in self._registrations.get(inode, {}).items()
                if group != reader and registration.is_writable
            ],
        )

    async def invalidate_range(self, inode: int, writer: int, offset: int, size: int) -> None:
        """Drop a changed range from the caches. A `size` of 0 reaches to the end of the file."""
        await self._invalidate_sessions(
            inode,
            offset,
            size,
            [
                (group, registration)
                for group, registration in self._registrations.get(inode, {}).items()
                # The writer's kernel cannot write dirty pages back during its own truncation.
                if group != writer or not registration.is_writable
            ],
        )

    def delete_file(self, inode: int) -> None:
        self._registrations.pop(inode, None)

    async def _invalidate_sessions(
        self, inode: int, offset: int, size: int, sessions: list[tuple[int, _Registration]]
    ) -> None:
        async def invalidate_session(group: int, session: _Registration) -> None:
            token = session.token
            if not await self._call(group, self.invalidate_pages, inode, token, offset, size):
                self._remove_session(inode, group, session)

        await gather_results([invalidate_session(*session) for session in sessions])

    def _remove_session(self, inode: int, group: int, registration: _Registration) -> None:
        if self._registrations.get(inode, {}).get(group) is registration:
            del self._registrations.modify(inode)[group]
