"""Reads, writes and attribute changes of files whose bytes are striped over the groups.

The home has a file's size and times, and its first stripe. Any other stripe belongs to the group
that first writes it, so a rank's own file, and its own part of a large shared file, stay on its
node. Only `read_leases` and `write_leases` keep a byte elsewhere, and the home recalls those. So a
write is visible everywhere once it has returned. The size grows only after the bytes are stored.
"""

import array
import contextlib
import errno
import functools
import stat
from collections.abc import Iterator

import msgspec

from tideover.filesystem.concurrency import KeyedMutexes, gather_results
from tideover.filesystem.context import ServerContext
from tideover.filesystem.directories import Directories
from tideover.filesystem.holes import Holes
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.manifest import open_stripe_table
from tideover.filesystem.namespace import refuse_write
from tideover.filesystem.page_caches import PageCaches
from tideover.filesystem.peers import remote, repeatable
from tideover.filesystem.read_leases import ReadLeases
from tideover.filesystem.records import (
    MAX_FILE_BYTES,
    STRIPE_BYTES,
    Attributes,
    is_private,
    raise_errno,
)
from tideover.filesystem.row_patterns import RowPattern
from tideover.filesystem.small_transfers import ReadableRange, WritableRange
from tideover.filesystem.write_leases import WriteLeases, find_end

# The home relays a write of up to this size to its stripe, which saves one or two round trips.
MAX_RELAYED_BYTES = 64 << 10
_MAX_OWN_STRIPES = 256
NOW = -(1 << 63)  # As a time: the present.
Extent = tuple[int, int, int]  # A group, an offset and a size, within one stripe.


class AttributeChange(msgspec.Struct, frozen=True, array_like=True):
    """None leaves a field as it is."""

    mode: int | None = None
    size: int | None = None
    minimum_size: int | None = None
    atime_ns: int | None = None
    mtime_ns: int | None = None

    @property
    def needs_write_back(self) -> bool:
        """Whether mapped pages must precede the change. A kernel writes none in a truncation."""
        return self.mtime_ns is not None and self.size is None


def _split_range(offset: int, size: int) -> Iterator[tuple[int, int, int]]:
    """Yield the stripe's index, the offset and the size of each part of a range."""
    end = offset + size
    while offset < end:
        index = offset // STRIPE_BYTES
        part_end = min(end, (index + 1) * STRIPE_BYTES)
        yield index, offset, part_end - offset
        offset = part_end


class FileData:
    def __init__(
        self, context: ServerContext, inodes: Inodes, directories: Directories, caches: PageCaches
    ) -> None:
        self._context, self._inodes, self._directories = context, inodes, directories
        self._caches, self._call, self._group = caches, context.peers.call, context.placement.group
        self._stripes = open_stripe_table(context.tables)
        self._holes = Holes(context, inodes, self._stripes)
        self._size_mutexes = KeyedMutexes()
        self.read_leases, self.write_leases = ReadLeases(context), WriteLeases(context, inodes)
        caches.recall_leases = self._recall_leases
        context.peers.register_service(self)

    # On the group of the program.

    async def read(
        self,
        inode: int,
        offset: int,
        size: int,
        *,
        is_for_cache: bool,
        may_lease: bool = False,
        prefers_lease: bool = False,
    ) -> bytes:
        """With `prefers_lease`, ask for one even if this group has the bytes."""
        known = self._context.kernel[inode]
        if is_for_cache and known.session:
            await self._caches.register_read(inode, known.session)
            known.session.has_read_pages = not self._context.is_restoring
        if (path := known.get_input_path()) is not None:
            size = min(size, known.attributes.size - offset)
            return (
                await self._context.host.read_for_program(path, offset, size) if size > 0 else b""
            )
        home = self._context.placement.get_home(inode)
        if self._context.is_restoring:
            return await self._read_without_peers(inode, home, offset, size)
        if may_lease and not is_for_cache and (prefers_lease or self._needs_lease(inode, offset)):
            request_copy = functools.partial(self._read_range, inode, offset, size, self._group)
            if (
                data := await self.read_leases.try_read(inode, offset, size, request_copy)
            ) is not None:
                return data
        # A page that is being read is locked, so its read must not wait for an invalidation.
        reader = None if is_for_cache else self._group
        return (await self._read_range(inode, offset, size, reader, 0, 0))[1]

    async def _read_range(
        self, inode: int, offset: int, size: int, reader: int | None, start: int, byte_count: int
    ) -> tuple[bool, bytes]:
        """Return True and a copy of `byte_count` bytes from `start`, or False and the read."""
        home = self._context.placement.get_home(inode)
        arguments = inode, offset, size, reader, start, byte_count
        has_lease, data, extents = await self._call(home, self.begin_read, *arguments)
        calls = [
            self._call(group, self.read_content, inode, first, count)
            for group, first, count in extents
        ]
        return has_lease, b"".join(await gather_results(calls)) if calls else data

    async def try_leased_write(
        self, inode: int, offset: int, data: bytes, tid: int, *, prefers_lease: bool = False
    ) -> bool:
        """Return whether the write is done. A lease for the thread's next ones may follow."""
        if not (prefers_lease or self._needs_lease(inode, offset)) or len(data) > MAX_RELAYED_BYTES:
            return False
        home = self._context.placement.get_home(inode)

        async def request(lease_id: int, pattern: RowPattern) -> tuple[int, int]:
            arguments = inode, offset, data, self._group, lease_id, pattern
            return await self._call(home, self.write_with_lease, *arguments)

        return await self.write_leases.try_write(inode, offset, len(data), tid, request)

    async def write(self, inode: int, offset: int, data: bytes, *, is_mapped: bool) -> None:
        home, size = self._context.placement.get_home(inode), len(data)
        known = self._context.kernel[inode]
        first_index, last_index = offset // STRIPE_BYTES, (offset + size - 1) // STRIPE_BYTES
        is_own = first_index == last_index and last_index in known.own_stripe_indices
        if is_own and not is_mapped and not known.may_be_cached:
            await self.write_content(inode, offset, data)
            arguments = inode, offset, size, self._group, data[-1:]
            if await self._call(home, self.commit_uncached_range, *arguments):
                return
            known.may_be_cached = True
        path = self._context.kernel.describe_inode(inode) if is_mapped else None
        relay = home if size <= MAX_RELAYED_BYTES or not last_index else self._group
        owner = await self._call(relay, self.write_range, inode, offset, data, self._group, path)
        if owner == self._group != home and last_index not in known.own_stripe_indices:
            known.own_stripe_indices = (last_index, *known.own_stripe_indices)[:_MAX_OWN_STRIPES]

    async def append(self, inode: int, data: bytes, *, has_lock: bool = False) -> int:
        """Return the new size. `has_lock` is whether the caller has called `lock_size`."""
        home = self._context.placement.get_home(inode)
        return await self._call(home, self.append_data, inode, data, self._group, has_lock)

    async def lock_size(self, inode: int) -> None:
        """Make all other appends and truncations wait until `unlock_size`."""
        await self._call(self._context.placement.get_home(inode), self.acquire_size_mutex, inode)

    async def unlock_size(self, inode: int) -> None:
        await self._call(self._context.placement.get_home(inode), self.release_size_mutex, inode)

    def find_writable_range(
        self, inode: int, offset: int | None, size: int
    ) -> WritableRange | None:
        """This method and the next are as those of `small_transfers.OpenFiles`."""
        if offset is not None and (lease := self.write_leases.find_lease(inode, offset, size)):
            byte_count = lease.pattern.count_bytes() - len(lease.data)
            return WritableRange(lease.pattern, byte_count, None, lease.add_writes)
        if (file_size := self._find_local_size(inode, offset)) is None:
            return None
        offset = file_size if offset is None else offset
        start = offset - offset % STRIPE_BYTES
        pattern = RowPattern(
            max(start, self.read_leases.find_granted_end(inode)), start + STRIPE_BYTES
        )
        is_ready = self._context.contents.can_write_ranges(inode, offset)
        if not is_ready or offset >= MAX_FILE_BYTES or not pattern.contains_range(offset, size):
            return None
        apply_writes = functools.partial(self._apply_writes, inode)
        return WritableRange(pattern, STRIPE_BYTES, file_size, apply_writes)

    def find_readable_range(
        self, inode: int, offset: int, size: int, readahead_bytes: int
    ) -> ReadableRange | None:
        if (copy := self.read_leases.find_copy(inode, offset, size)) and copy.data:
            return ReadableRange(copy.start, copy.data, None)
        stripe_bytes = STRIPE_BYTES - offset % STRIPE_BYTES
        if size > stripe_bytes or (file_size := self._find_local_size(inode, offset)) is None:
            return None
        size = min(max(size, readahead_bytes), stripe_bytes, file_size - offset)
        data = self._context.contents.read_local(inode, offset, size) if size > 0 else b""
        return None if data is None else ReadableRange(offset, data, file_size)

    def _find_local_size(self, inode: int, offset: int | None) -> int | None:
        """Return the file's size if the stripe at `offset`, or the last, needs no call or wait."""
        record = self._inodes.records.get(inode)
        if record is None or record.is_read_only or self._size_mutexes.is_held(inode):
            return None
        if record.host_path is not None and not (record.is_forwarded and record.has_content):
            return None
        needs_lease = self._needs_lease(inode, record.size if offset is None else offset)
        return None if needs_lease or self._caches.delays_write(inode) else record.size

    def _apply_writes(
        self, inode: int, ranges: "array.array[int]", data: memoryview, time_ns: int
    ) -> None:
        self._assign_stripe(inode, ranges[0] // STRIPE_BYTES, self._group)
        self._context.contents.write_ranges(inode, ranges, data)
        self._inodes.record_write(inode, find_end(ranges), time_ns)

    def _needs_lease(self, inode: int, offset: int) -> bool:
        return self._is_remote(inode, offset) or self.write_leases.has_grants(inode)

    def _is_remote(self, inode: int, offset: int) -> bool:
        """Return whether another group has the file's size or the stripe at `offset`."""
        owner = self._stripes.get(inode, {}).get(offset // STRIPE_BYTES, self._group)
        return owner != self._group or self._context.placement.get_home(inode) != self._group

    async def get_attributes(self, inode: int, *, needs_mtime: bool = False) -> Attributes:
        """With `needs_mtime`, no earlier write through a mapping changes the times afterwards."""
        home, session = self._context.placement.get_home(inode), self._context.kernel[inode].session
        if is_private(inode) and needs_mtime and session and session.has_mapping:
            await self._context.device.invalidate_pages(inode, 0, 0)
        return await self._call(home, self.read_attributes, inode, needs_mtime)

    async def find_offset(self, inode: int, offset: int, *, is_data: bool) -> int:
        """Answer SEEK_DATA, or else SEEK_HOLE. No written byte is in a reported hole."""
        home, session = self._context.placement.get_home(inode), self._context.kernel[inode].session
        if is_private(inode) and session and session.is_writable:
            await self._context.device.invalidate_pages(inode, 0, 0)  # It is never registered.
        await self._call(home, self.read_attributes, inode, True)
        return await self._call(home, self._holes.find_offset, inode, offset, is_data)

    async def set_attributes(self, inode: int, change: AttributeChange) -> Attributes:
        home, session = self._context.placement.get_home(inode), self._context.kernel[inode].session
        if is_private(inode) and change.needs_write_back and session and session.is_writable:
            await self._context.device.invalidate_pages(inode, 0, 0)  # It is never registered.
        return await self._call(home, self.change_attributes, inode, change, self._group)

    async def _read_without_peers(self, inode: int, home: int, offset: int, size: int) -> bytes:
        if home == self._group and inode not in self._stripes:
            extents = await self.locate_range(inode, offset, size, None)
            return b"".join([await self.read_content(inode, *extent[1:]) for extent in extents])
        return bytes(size)

    async def _write_extents(self, inode: int, extents: list[Extent], data: bytes) -> None:
        calls, position = [], 0
        for group, offset, size in extents:
            part = data[position : position + size]
            calls.append(self._call(group, self.write_content, inode, offset, part))
            position += size
        await gather_results(calls)

    # On the group of the program, or on the home.

    @remote
    async def write_range(
        self, inode: int, offset: int, data: bytes, writer: int, mapped_path: str | None
    ) -> int:
        """Return the group of the last stripe. `mapped_path` is as for `allocate_range`."""
        home, size = self._context.placement.get_home(inode), len(data)
        extents = await self._call(
            home, self.allocate_range, inode, offset, size, writer, mapped_path
        )
        await self._write_extents(inode, extents, data)
        last_byte = data[-1:] if mapped_path is None else b""
        await self._call(home, self.commit_range, inode, offset, size, writer, last_byte)
        return extents[-1][0] if extents else home

    # On the group of a stripe.

    @repeatable
    async def read_content(self, inode: int, offset: int, size: int) -> bytes:
        return await self._context.contents.read(inode, offset, size)

    @remote
    async def write_content(self, inode: int, offset: int, data: bytes) -> None:
        await self._context.contents.write(inode, offset, data)

    @remote
    async def truncate_content(self, inode: int, size: int) -> None:
        await self._context.contents.truncate(inode, size)

    @repeatable
    async def delete_content(self, inode: int) -> None:
        self._context.contents.delete(inode)

    # On the home.

    @remote
    async def begin_read(
        self, inode: int, offset: int, size: int, reader: int | None, start: int, byte_count: int
    ) -> tuple[bool, bytes, list[Extent]]:
        """Lease `byte_count` bytes from `start` if possible, and then read those instead.

        Return whether there is a lease, and either the bytes or their extents.
        """
        has_lease, end = bool(byte_count), start + byte_count
        if has_lease and not self._caches.has_had_session(inode):
            await self._recall_writes(inode, start, end)
        end = min(end, self._inodes.get_record(inode).size)
        is_free = not self._caches.has_had_session(inode) and offset < end
        if (
            has_lease := has_lease
            and is_free
            and not self.write_leases.list_grants(inode, start, end)
        ):
            assert reader is not None
            self.read_leases.grant_lease(inode, reader, start, end)
            offset, size = start, end - start
        extents = await self.locate_range(inode, offset, size, reader)
        if len(extents) == 1 and extents[0][0] == self._group:
            return has_lease, await self.read_content(inode, *extents[0][1:]), []
        return has_lease, b"", extents

    @remote
    async def write_with_lease(
        self, inode: int, offset: int, data: bytes, writer: int, lease_id: int, pattern: RowPattern
    ) -> tuple[int, int]:
        """Return the group of the stripe, and the end of the granted part of `pattern`, or 0."""
        owner = await self.write_range(inode, offset, data, writer, None)
        await self.read_leases.recall_range(inode, pattern.start, pattern.end)
        if self._caches.has_had_session(inode) or self.read_leases.list_readers(
            inode, *pattern[:2]
        ):
            return owner, 0
        return owner, self.write_leases.grant_lease(inode, writer, lease_id, pattern)

    @remote
    async def locate_range(
        self, inode: int, offset: int, size: int, reader: int | None
    ) -> list[Extent]:
        """Return the extents below the file's end. With `reader`, flush others' mappings."""
        if reader is not None:
            await self._caches.flush_mappings(inode, reader, offset, size)
        self._adopt_input(inode)
        await self._recall_writes(inode, offset, offset + size)
        size = min(size, self._inodes.records[inode].size - offset)
        stripes = self._stripes.get(inode, {})
        return [
            (stripes.get(index, self._group), start, count)
            for index, start, count in _split_range(offset, size)
        ]

    @remote
    async def allocate_range(
        self, inode: int, offset: int, size: int, writer: int, mapped_path: str | None
    ) -> list[Extent]:
        """Return the extents for a write. `mapped_path` names the file if a mapping writes it."""
        if offset + size > MAX_FILE_BYTES:
            raise_errno(errno.EFBIG)
        await self._prepare_content(inode)
        await self.write_leases.recall_range(inode, offset, offset + size)
        if mapped_path is None:
            self._caches.mark_written(inode, writer)
        else:
            self._caches.check_mapped_write(inode, writer, mapped_path)
        return [
            (self._assign_stripe(inode, index, writer), start, count)
            for index, start, count in _split_range(offset, size)
        ]

    def _assign_stripe(self, inode: int, index: int, writer: int) -> int:
        """Return the group of the stripe, which becomes `writer` unless it has one."""
        if index and index not in self._stripes.get(inode, ()):
            self._stripes.setdefault(inode, {})
            is_input = index * STRIPE_BYTES < self._inodes.records[inode].input_size
            self._stripes.modify(inode)[index] = self._group if is_input else writer
        return self._stripes[inode][index] if index else self._group

    @remote
    async def commit_range(
        self, inode: int, offset: int, size: int, writer: int, last_byte: bytes
    ) -> None:
        """`last_byte` ends the written range. It is empty if a mapping has written it."""
        record = self._inodes.change_record(inode, is_modified=True)
        if last_byte:
            record.size = max(record.size, offset + size)
            self._caches.mark_written(inode, writer)
            await self._caches.invalidate_range(inode, writer, offset, size, last_byte)
            await self.read_leases.recall_range(inode, offset, offset + size)
        else:
            self._caches.mark_stale(inode, writer)

    @remote
    async def commit_uncached_range(
        self, inode: int, offset: int, size: int, writer: int, last_byte: bytes
    ) -> bool:
        """Commit a write that had no `allocate_range`. Return False if it must be repeated.

        That is so if a group may have written a mapped page, or returned a lease, over it.
        """
        if self._caches.has_had_session(inode) or self.write_leases.has_had_grant(inode, offset):
            return False
        await self.commit_range(inode, offset, size, writer, last_byte)
        return True

    @remote
    async def append_data(self, inode: int, data: bytes, writer: int, has_lock: bool) -> int:
        assert not has_lock or self._size_mutexes.is_held(inode), inode
        async with contextlib.nullcontext() if has_lock else self._size_mutexes.hold(inode):
            await self.write_leases.recall_range(inode)
            offset = self._inodes.get_record(inode).size
            await self.write_range(inode, offset, data, writer, None)
        return offset + len(data)

    @remote
    async def acquire_size_mutex(self, inode: int) -> None:
        await self._size_mutexes.acquire(inode)

    @remote
    async def release_size_mutex(self, inode: int) -> None:
        self._size_mutexes.release(inode)

    @remote
    async def read_attributes(self, inode: int, needs_mtime: bool) -> Attributes:
        await self.write_leases.recall_range(inode)
        if stat.S_ISDIR(self._inodes.get_record(inode).mode):
            await self._directories.collect_leases(inode)
        elif needs_mtime and self._caches.has_had_session(inode):
            await self._caches.flush_mappings(inode, None)
        return self._inodes.get_attributes(inode)

    @remote
    async def change_attributes(
        self, inode: int, change: AttributeChange, writer: int
    ) -> Attributes:
        self._check_writable(inode)
        if change.size is not None or change.minimum_size is not None:
            await self._resize_file(inode, change, writer)
        if change.mode is not None:
            record = self._inodes.change_record(inode)
            record.mode = stat.S_IFMT(record.mode) | stat.S_IMODE(change.mode)
        # A lease has the old mode. It, or a mapped page, may have a newer mtime.
        await self.read_attributes(inode, change.needs_write_back)
        if change.atime_ns is not None or change.mtime_ns is not None:
            record = self._inodes.change_record(inode)
            if change.atime_ns is not None:
                record.atime_ns = record.ctime_ns if change.atime_ns == NOW else change.atime_ns
            if change.mtime_ns is not None:
                record.mtime_ns = record.ctime_ns if change.mtime_ns == NOW else change.mtime_ns
        return self._inodes.get_attributes(inode)

    async def delete_file(self, inode: int) -> None:
        groups = self._list_content_groups(inode)
        await gather_results([self._call(group, self.delete_content, inode) for group in groups])
        self._stripes.pop(inode, None)
        self.read_leases.delete_file(inode)
        self.write_leases.delete_file(inode)

    async def _recall_writes(self, inode: int, start: int, end: int) -> None:
        """Prepare a read of the range."""
        await self.write_leases.recall_range(inode, start, end)
        if end > self._inodes.get_record(inode).size:  # Any lease may move the end.
            await self.write_leases.recall_range(inode)

    async def _recall_leases(self, inode: int) -> None:
        await self.write_leases.recall_range(inode)
        await self.read_leases.recall_range(inode, 0, MAX_FILE_BYTES)

    async def _resize_file(self, inode: int, change: AttributeChange, writer: int) -> None:
        async with self._size_mutexes.hold(inode):
            await self._prepare_content(inode)
            await self.write_leases.recall_range(inode)
            old_size, size = self._inodes.records[inode].size, change.size
            if size is None:
                size = max(old_size, change.minimum_size or 0)
            if size > MAX_FILE_BYTES:
                raise_errno(errno.EFBIG)
            record = self._inodes.change_record(inode, is_modified=True)
            record.size, record.input_size = size, min(record.input_size, size)
            record.allocated_size = min(max(record.allocated_size, change.minimum_size or 0), size)
            if size < old_size:
                self._caches.mark_written(inode, writer)
                groups = self._list_content_groups(inode)
                await gather_results(
                    [self._call(group, self.truncate_content, inode, size) for group in groups]
                )
                await self._caches.invalidate_range(inode, writer, size, 0, b"")
                await self.read_leases.recall_range(inode, size, MAX_FILE_BYTES)
            elif size > old_size:
                await self._caches.invalidate_range(inode, writer, old_size, size - old_size, b"\0")

    def _list_content_groups(self, inode: int) -> set[int]:
        return {self._group, *self._stripes.get(inode, {}).values()}

    def _check_writable(self, inode: int) -> None:
        record = self._inodes.get_record(inode)
        if record.is_read_only:
            refuse_write(record.host_path or b"")

    async def _prepare_content(self, inode: int) -> None:
        self._check_writable(inode)
        await self._caches.forward_input(inode)
        self._adopt_input(inode)

    def _adopt_input(self, inode: int) -> None:
        record = self._inodes.get_record(inode)
        if record.host_path is not None and not record.has_content:
            self._context.contents.adopt_input(inode, record.host_path, record.size)
            self._inodes.records.modify(inode).has_content = True
