"""Coherence of the kernels' page caches in the shared tree.

`read` and `write` bypass the cache, except for reads of unchanged inputs. Mappings cannot. So a
group registers its session of a file with the home before its kernel caches a page, and a write
invalidates the other sessions' pages before it returns.

A mapped page is written back whole, which would undo another group's write to it. So a session is
*overlapped* once another group has written or cached the file during it, and a write through a
mapping in such a session stops the job. Calls such as `sendfile` read through the cache too. A
session with only those overlaps no other, since the tracer has its pages renewed before each call.

A kernel before 6.6 refuses shared mappings of a handle that bypasses the cache. There, reading
handles use the cache, and so do the updating handles of one group at a time. Two groups could
deadlock: each write would hold a page's lock while it waits to invalidate the other's page.
"""

import asyncio
import os
from collections.abc import Awaitable, Callable

import msgspec

from tideover.errors import ProgramError
from tideover.filesystem.concurrency import KeyedMutexes, gather_results
from tideover.filesystem.context import ServerContext
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.kernel_inodes import CacheSession
from tideover.filesystem.kernel_protocol import pack_absent_reply, pack_entry_reply
from tideover.filesystem.peers import remote
from tideover.filesystem.records import MAX_FILE_BYTES, Attributes, is_private
from tideover.filesystem.tables import Table

_ONLY_ATTRIBUTES = -1  # As the offset of an invalidation.


class _Registration(msgspec.Struct, array_like=True):
    """A session as its home knows it. It may have ended, which the next call to it reveals."""

    token: int
    is_writable: bool
    is_overlapped: bool = False
    is_copy_only: bool = False
    is_stale: bool = False  # It is copy-only, and another group has written mapped pages back.


class PageCaches:
    """`recall_leases` ends the leases of an inode, which gets none once it has had a session."""

    recall_leases: Callable[[int], Awaitable[None]]

    def __init__(self, context: ServerContext, inodes: Inodes) -> None:
        self._context, self._inodes, self._call = context, inodes, context.peers.call
        self._registrations: Table[int, dict[int, _Registration]] = context.tables.open_table(
            "cache_sessions", int, dict[int, _Registration]
        )
        self._forwarding_mutexes, self._writer_mutexes = KeyedMutexes(), KeyedMutexes()
        self._evictions: dict[int, set[asyncio.Task[None]]] = {}
        context.peers.register_service(self)

    # On a group whose kernel has the file open.

    def add_handle(self, inode: int) -> CacheSession:
        known = self._context.kernel[inode]
        if known.session is None and self._context.is_restoring:
            known.session = self._context.kernel.find_saved_session(inode)
        if known.session is None:
            known.session = CacheSession(int.from_bytes(os.urandom(7), "little"))
        known.session.handle_count += 1
        return known.session

    def remove_handle(self, inode: int) -> None:
        known = self._context.kernel.find_inode(inode)  # FORGET can overtake RELEASE.
        if known and known.session:
            known.session.handle_count -= 1
            if not known.session.handle_count:
                known.session = None

    async def register_session(self, inode: int) -> None:
        """Tell the home of the open session of `inode`, unless it knows."""
        session = self._context.kernel[inode].session
        if session and not is_private(inode) and not self._context.is_restoring:
            while (is_writable := session.is_writable) != session.registered_as_writable:
                await self._send_session(inode, session, is_copy_only=session.is_copy_only)
                session.registered_as_writable = is_writable

    async def prepare_cached_reads(self, inode: int, *, is_copy: bool) -> None:
        """Call before a new mapping of `inode`, or before a copy that reads it through the cache.

        A fault beyond the kernel's size sends no request, so a mapping must register beforehand.
        """
        known = self._context.kernel.find_inode(inode)
        if not known or not (session := known.session):  # Another thread has closed the file.
            return
        session.has_mapping |= not is_copy
        if session.registered_as_writable is None:
            session.is_copy_only = True
        await self.register_session(inode)
        if not session.is_copy_only or not (is_copy or session.has_read_pages):
            return
        placement = self._context.placement
        is_stale = await self._call(
            placement.get_home(inode), self.flush_for_copy, inode, placement.group
        )
        if is_stale or not is_copy:  # The first access of a mapping must send a request.
            await self._context.device.invalidate_pages(inode, 0, 0)

    async def prepare_private_mapping(self, inode: int) -> None:
        """Call before a shared mapping of a private file. Then each `stat` sends a request."""
        known = self._context.kernel.find_inode(inode)
        if known and known.session and known.session.is_writable and not known.session.has_mapping:
            known.session.has_mapping = True
            await self._context.device.invalidate_pages(inode, _ONLY_ATTRIBUTES, 0)

    async def register_read(self, inode: int, session: CacheSession) -> None:
        """Call before the kernel caches pages of `inode`."""
        self._context.kernel[inode].page_read_count += 1
        await self.register_session(inode)
        if session.is_copy_only and session.has_mapping and not self._context.is_restoring:
            await self._send_session(inode, session, is_copy_only=False)
            session.is_copy_only = False

    async def _send_session(self, inode: int, session: CacheSession, *, is_copy_only: bool) -> None:
        home, group = self._context.placement.get_home(inode), self._context.placement.group
        await self._call(
            home, self.add_session, inode, group, session.token, session.is_writable, is_copy_only
        )

    async def claim_cached_writes(self, inode: int, session: CacheSession) -> bool:
        """Return whether this group's updating handles may use the cache during `session`."""
        if not session.has_cached_writes and not self._context.is_restoring:
            home, group = self._context.placement.get_home(inode), self._context.placement.group
            if await self._call(home, self.add_only_writer, inode, group, session.token):
                session.has_cached_writes = True
                session.is_writable = session.registered_as_writable = True
        return session.has_cached_writes

    async def evict_range(self, inode: int, offset: int, size: int) -> None:
        """Call around a transfer that bypasses the cache, if this kernel does not do the same."""
        session = self._context.kernel[inode].session
        if session and session.has_cached_writes:
            await self._context.device.invalidate_pages(inode, offset, size)

    def finish_cached_write(self, inode: int, offset: int, size: int) -> None:
        """Drop the written pages, which may have been invalidated and read again meanwhile.

        The writer holds a page's lock until the reply, so the next `read` waits instead. With
        FUSE_AUTO_INVAL_DATA it starts with a GETATTR, which calls `wait_for_evictions`.
        """
        session = self._context.kernel[inode].session
        if session and session.is_invalidated:
            device, tasks = self._context.device, self._evictions.setdefault(inode, set())

            def remove_task(task: "asyncio.Task[None]") -> None:
                tasks.remove(task)
                if not tasks:
                    del self._evictions[inode]

            task = self._context.tasks.start_task(device.invalidate_pages(inode, offset, size))
            tasks.add(task)
            task.add_done_callback(remove_task)

    async def wait_for_evictions(self, inode: int) -> None:
        if inode in self._evictions:
            await asyncio.wait(set(self._evictions[inode]))

    @remote
    async def is_session_open(self, inode: int, token: int) -> bool:
        self._context.device.read_requests()  # `close` does not wait for its RELEASE.
        known = self._context.kernel.find_inode(inode)
        return bool(known and known.session and known.session.token == token)

    @remote
    async def invalidate_pages(
        self, inode: int, token: int, offset: int, size: int, last_byte: bytes
    ) -> bool:
        """Write back and drop the pages, if the session is open. Return whether it is."""
        is_open = await self.is_session_open(inode, token)
        if is_open and (session := (known := self._context.kernel[inode]).session):
            read_count, is_whole_flush = (
                known.page_read_count,
                (offset, size) == (0, MAX_FILE_BYTES),
            )
            may_have_pages = read_count > known.dropped_read_count or session.has_cached_writes
            if is_whole_flush and not may_have_pages and not last_byte:
                return True
            session.is_invalidated = True
            if not size:
                known.extended_size = min(known.extended_size, offset)
            if last_byte:  # The kernel may discard the size in a reply, and a fault asks for none.
                known.extended_size = max(known.extended_size, offset + size)
                await self._context.device.extend_file(inode, offset + size, last_byte)
            await self._context.device.invalidate_pages(inode, offset, size)
            if is_whole_flush:
                known.dropped_read_count = max(known.dropped_read_count, read_count)
            if not size and not self._context.is_restoring:
                await self._lower_size(inode)
        return is_open

    async def _lower_size(self, inode: int) -> None:
        """Give the kernel the size after a truncation. Below its own it reads zeros beyond the end.

        It discards a reply if it has changed the attributes since the request. It also does during
        its own change of the size, which may wait for this truncation, and then sets the size.
        """
        context, size = self._context, MAX_FILE_BYTES

        async def pack_entry() -> bytes:
            nonlocal size
            home = context.placement.get_home(inode)
            attributes = await self._call(home, self.get_home_attributes, inode)
            size = attributes.size
            if context.kernel.find_inode(inode) is None:
                return pack_absent_reply(0)
            context.kernel.add_lookup(attributes)
            return pack_entry_reply(inode, attributes, 0, 0)

        while inode not in context.device.resize_counts:
            kernel_size = await context.device.apply_entry(context.layout.root.inode, pack_entry)
            if kernel_size <= size:
                break

    @remote
    async def mark_forwarded(self, inode: int) -> None:
        if known := self._context.kernel.find_inode(inode):
            known.is_forwarded = True

    # On the home.

    @remote
    async def get_home_attributes(self, inode: int) -> Attributes:
        return self._inodes.get_attributes(inode)

    @remote
    async def add_session(
        self, inode: int, group: int, token: int, is_writable: bool, is_copy_only: bool = False
    ) -> None:
        self._registrations.setdefault(inode, {})
        registrations = self._registrations.modify(inode)
        if group not in registrations or registrations[group].token != token:
            registrations[group] = _Registration(token, is_writable, is_copy_only=is_copy_only)
        own = registrations[group]
        own.is_writable |= is_writable
        own.is_copy_only &= is_copy_only
        await self.recall_leases(inode)
        if is_writable:
            await self.forward_input(inode)
        for other_group, other in list(registrations.items()):
            are_mapped = not own.is_copy_only and not other.is_copy_only
            if other_group != group and are_mapped and (is_writable or other.is_writable):
                if await self._call(other_group, self.is_session_open, inode, other.token):
                    self._registrations.modify(inode)
                    own.is_overlapped = other.is_overlapped = True
                else:
                    self._remove_session(inode, other_group, other)

    @remote
    async def add_only_writer(self, inode: int, group: int, token: int) -> bool:
        """Register a writable session, unless another group has one."""
        async with self._writer_mutexes.hold(inode):
            for other_group, other in list(self._registrations.get(inode, {}).items()):
                is_rival = other_group != group and other.is_writable
                if is_rival and await self._call(
                    other_group, self.is_session_open, inode, other.token
                ):
                    return False
            await self.add_session(inode, group, token, True)
        return True

    @remote
    async def flush_for_copy(self, inode: int, reader: int) -> bool:
        """Return whether other groups' mappings have changed the file since the last call."""
        await self.flush_mappings(inode, reader)
        registration = self._registrations.get(inode, {}).get(reader)
        if registration is None or not registration.is_stale:
            return False
        self._registrations.modify(inode)[reader].is_stale = False
        return True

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

    def delays_write(self, inode: int) -> bool:
        """Return whether a write by the home itself would wait for an invalidation or a mutex."""
        return self._forwarding_mutexes.is_held(inode) or any(
            group != self._context.placement.group or not registration.is_writable
            for group, registration in self._registrations.get(inode, {}).items()
        )

    def has_had_session(self, inode: int) -> bool:
        """Return whether any group has ever registered a session of the file."""
        return inode in self._registrations

    def mark_written(self, inode: int, writer: int) -> None:
        """Call before the group `writer` changes the file with a system call."""
        for group, registration in self._registrations.get(inode, {}).items():
            if group != writer and not (registration.is_overlapped or registration.is_copy_only):
                self._registrations.modify(inode)
                registration.is_overlapped = True

    def mark_stale(self, inode: int, writer: int) -> None:
        """Call after the group `writer` has written mapped pages back."""
        for group, registration in self._registrations.get(inode, {}).items():
            if group != writer and registration.is_copy_only:
                self._registrations.modify(inode)
                registration.is_stale = True

    def check_mapped_write(self, inode: int, writer: int, path: str) -> None:
        registration = self._registrations.get(inode, {}).get(writer)
        if registration and registration.is_overlapped:
            raise ProgramError(
                f"group {writer} writes {path!r} through a shared mapping, and another group has "
                "written or mapped that file meanwhile; nodes share no memory, so use write() or "
                "pwrite(), or close the file on one node before another opens it"
            )

    async def flush_mappings(
        self, inode: int, reader: int | None, offset: int = 0, size: int = MAX_FILE_BYTES
    ) -> None:
        """Have all groups but `reader` write back their mapped pages of a range."""
        await self._invalidate_sessions(
            inode,
            offset,
            size,
            b"",
            [
                (group, registration)
                for group, registration in self._registrations.get(inode, {}).items()
                if group != reader and registration.is_writable and not registration.is_copy_only
            ],
        )

    async def invalidate_range(
        self, inode: int, writer: int, offset: int, size: int, last_byte: bytes
    ) -> None:
        """Drop a changed range from the caches, and make their sizes include it.

        After a truncation `size` is 0, which reaches to the end of the file, and `last_byte` empty.
        """
        await self._invalidate_sessions(
            inode,
            offset,
            size,
            last_byte,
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
        self,
        inode: int,
        offset: int,
        size: int,
        last_byte: bytes,
        sessions: list[tuple[int, _Registration]],
    ) -> None:
        async def invalidate_session(group: int, session: _Registration) -> None:
            if not await self._call(
                group, self.invalidate_pages, inode, session.token, offset, size, last_byte
            ):
                self._remove_session(inode, group, session)

        await gather_results([invalidate_session(*session) for session in sessions])

    def _remove_session(self, inode: int, group: int, registration: _Registration) -> None:
        if self._registrations.get(inode, {}).get(group) is registration:
            del self._registrations.modify(inode)[group]
