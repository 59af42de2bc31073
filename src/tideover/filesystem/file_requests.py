"""The kernel's requests on open files and directories."""

import array
import dataclasses
import errno
import fcntl
import itertools
import os
import stat
from collections.abc import Coroutine
from typing import Any

import msgspec

from tideover.filesystem import kernel_protocol as fuse
from tideover.filesystem import references
from tideover.filesystem.appends import AnnouncedAppends
from tideover.filesystem.call_control import CONTROL_IOCTL, LOCK_DIRECTORY_IOCTL
from tideover.filesystem.call_requests import CallRequests
from tideover.filesystem.concurrency import gather_results
from tideover.filesystem.context import ServerContext
from tideover.filesystem.device import Request
from tideover.filesystem.file_data import AttributeChange, FileData
from tideover.filesystem.kernel_protocol import Opcode
from tideover.filesystem.listings import Listings
from tideover.filesystem.locks import Lock, Locks
from tideover.filesystem.name_requests import NameRequests
from tideover.filesystem.namespace import Namespace
from tideover.filesystem.page_caches import PageCaches
from tideover.filesystem.range_requests import RangeRequests, is_list_ioctl, is_list_offset
from tideover.filesystem.records import is_private, raise_errno
from tideover.filesystem.references import LockKind
from tideover.filesystem.rename_races import RenameRaces
from tideover.filesystem.small_transfers import ReadableRange, SmallTransfers, WritableRange
from tideover.filesystem.transfer_kernel import CACHED_HANDLE_BIT
from tideover.filesystem.write_leases import find_end

_ACCESS_MASKS = {os.O_RDONLY: os.R_OK, os.O_WRONLY: os.W_OK, os.O_RDWR: os.R_OK | os.W_OK}


@dataclasses.dataclass
class FileRequests:
    context: ServerContext
    names: NameRequests
    namespace: Namespace
    data: FileData
    caches: PageCaches
    locks: Locks
    listings: Listings
    races: RenameRaces

    def __post_init__(self) -> None:
        self._appends = AnnouncedAppends(self.context, self.data)
        self._calls = CallRequests(self.context, self.races, self._appends, self.caches, self.locks)
        self._ranges = RangeRequests(self.context, self.data)
        self._handles = itertools.count(1)
        self._description_owners: dict[int, int] = {}  # By handle, as `list_locks` reveals them.
        self.context.device.handlers |= {
            Opcode.CREATE: self._handle_create,
            Opcode.OPEN: self._handle_open,
            Opcode.READ: self._handle_read,
            Opcode.WRITE: self._handle_write,
            Opcode.FALLOCATE: self._handle_fallocate,
            Opcode.LSEEK: self._handle_lseek,
            Opcode.FLUSH: self._handle_flush,
            Opcode.RELEASE: self._handle_release,
            Opcode.OPENDIR: self._handle_opendir,
            Opcode.READDIR: self._handle_readdir,
            Opcode.RELEASEDIR: self._handle_releasedir,
            Opcode.GETLK: self._handle_getlk,
            Opcode.SETLK: self._handle_setlk,
            Opcode.SETLKW: self._handle_setlk,
            Opcode.IOCTL: self._handle_ioctl,
        }
        handlers = self._handle_create, self._handle_open, self._handle_read, self._handle_write
        self.context.device.eager_handlers.update(handlers)
        self.context.device.small_transfers = SmallTransfers(self)

    async def _handle_create(self, request: Request) -> bytes:
        (flags,), (mode,) = (fuse.UINT32.unpack_from(request.body, offset) for offset in (0, 4))
        name = request.inode, request.body[16:].split(b"\0")[0]
        attributes, is_new = await self.namespace.create(
            name, stat.S_IFREG | stat.S_IMODE(mode), is_exclusive=bool(flags & os.O_EXCL)
        )
        if flags & os.O_TRUNC and not is_new:  # Another group created it after the lookup.
            attributes = await self.data.set_attributes(attributes.inode, AttributeChange(size=0))
        return self.names.pack_entry(request, name, attributes) + await self._open(
            attributes.inode, flags
        )

    async def _handle_open(self, request: Request) -> bytes:
        (flags,) = fuse.UINT32.unpack_from(request.body)
        mask = os.X_OK if flags & fuse.FMODE_EXEC else _ACCESS_MASKS.get(flags & os.O_ACCMODE, 0)
        await self.names.check_access(request, mask)
        return await self._open(request.inode, flags)

    async def _open(self, inode: int, flags: int) -> bytes:
        known, access_mode = self.context.kernel[inode], flags & os.O_ACCMODE
        session, handle = self.caches.add_handle(inode), next(self._handles)
        session.has_append_handle |= bool(flags & os.O_APPEND)
        if is_private(inode):
            session.is_writable |= access_mode == os.O_RDWR
            return fuse.OPEN_OUT.pack(handle | CACHED_HANDLE_BIT, fuse.FOPEN_KEEP_CACHE)
        is_input = known.get_input_path() is not None
        if self.context.device.can_map_direct_files:
            is_cached = access_mode == os.O_RDONLY and is_input
            session.is_writable |= access_mode == os.O_RDWR
        else:
            # An input that is opened for update, as Fortran does, must stay readable in place.
            is_cached = access_mode == os.O_RDONLY or (
                flags & (os.O_ACCMODE | os.O_APPEND) == os.O_RDWR
                and not is_input
                and await self.caches.claim_cached_writes(inode, session)
            )
        if is_cached or session.registered_as_writable is not None:
            await self.caches.register_session(inode)
        open_flags = 0 if is_cached else fuse.FOPEN_DIRECT_IO
        if session.has_read_pages or (is_cached and known.get_input_path() is not None):
            open_flags |= fuse.FOPEN_KEEP_CACHE
        return fuse.OPEN_OUT.pack(handle | (CACHED_HANDLE_BIT if is_cached else 0), open_flags)

    async def _handle_read(self, request: Request) -> bytes:
        handle, offset, size, read_flags, _ = fuse.TRANSFER_IN.unpack_from(request.body)
        if is_list_offset(offset):
            return await self._ranges.read(request, offset, size)
        is_for_cache = not read_flags & fuse.READ_LOCKOWNER
        if not is_for_cache and not handle & CACHED_HANDLE_BIT:
            await self.caches.evict_range(request.inode, offset, size)
        may_lease = self._may_lease(request.inode, handle)
        return await self.data.read(
            request.inode, offset, size, is_for_cache=is_for_cache, may_lease=may_lease
        )

    async def _handle_write(self, request: Request) -> bytes:
        handle, offset, size, _, flags = fuse.TRANSFER_IN.unpack_from(request.body)
        if is_list_offset(offset):
            self._record_size(request.inode, await self._ranges.write(request))
            return fuse.WRITE_OUT.pack(0)
        is_mapped = fuse.is_mapped_write(request.body)
        is_announced = not is_mapped and self._appends.is_announced(request.pid, request.inode)
        is_plain = not (is_mapped or is_announced or flags & os.O_APPEND)
        if (
            is_plain
            and self._may_lease(request.inode, handle)
            and await self.data.try_leased_write(request.inode, offset, request.data, request.pid)
        ):
            self._record_size(request.inode, offset + size)
        else:
            arguments = request.inode, handle, offset, request.data, flags
            appending_tid = request.pid if is_announced else None
            await self._write(*arguments, is_mapped=is_mapped, appending_tid=appending_tid)
        return fuse.WRITE_OUT.pack(size)

    def _is_direct(self, inode: int, handle: int) -> bool:
        """Return whether a transfer needs no invalidation in this kernel, and no gate."""
        context, session = self.context, self.context.kernel[inode].session
        if context.is_restoring or not context.device.gate.is_open() or not session:
            return False
        if is_private(inode):
            return not session.is_invalidated
        is_cached = handle & CACHED_HANDLE_BIT or session.has_cached_writes
        return not is_cached and not self._appends.has_append(inode)

    def _may_lease(self, inode: int, handle: int) -> bool:
        is_shared = not is_private(inode) and not self.context.peers.is_isolated
        return is_shared and self._is_direct(inode, handle)

    def find_writable_range(
        self, inode: int, handle: int, offset: int | None, size: int
    ) -> WritableRange | None:
        """This method and the next two are those of `small_transfers.OpenFiles`."""
        if not self._is_direct(inode, handle):
            return None
        if (found := self.data.find_writable_range(inode, offset, size)) is None:
            return None

        def apply_writes(ranges: "array.array[int]", data: memoryview, time_ns: int) -> None:
            found.apply_writes(ranges, data, time_ns)
            self._record_size(inode, find_end(ranges))

        return WritableRange(*found[:-1], apply_writes)

    def find_readable_range(
        self, inode: int, handle: int, offset: int, size: int, readahead_bytes: int
    ) -> ReadableRange | None:
        is_intercepted = self.context.device.handlers[Opcode.READ] != self._handle_read
        if is_intercepted or is_private(inode) or not self._is_direct(inode, handle):
            return None
        if self.context.kernel[inode].get_input_path() is not None:
            return None
        return self.data.find_readable_range(inode, offset, size, readahead_bytes)

    def get_shared_capacity(self) -> int:
        return self.context.contents.get_shared_capacity()

    async def _write(
        self,
        inode: int,
        handle: int,
        offset: int,
        data: bytes,
        flags: int,
        *,
        is_mapped: bool,
        appending_tid: int | None = None,
    ) -> None:
        """`appending_tid` is the writing thread, if the tracer has announced its append."""
        size, is_append = len(data), appending_tid is not None or flags & os.O_APPEND
        is_direct = not is_mapped and not handle & CACHED_HANDLE_BIT
        if is_direct:
            await self.caches.evict_range(inode, offset, 0 if is_append else size)
        if appending_tid is not None:
            end = await self._appends.append_part(appending_tid, data)
        elif is_append and not is_mapped and not is_private(inode):
            end = await self.data.append(inode, data)
        else:
            await self.data.write(inode, offset, data, is_mapped=is_mapped)
            end = offset + size
        if is_direct:
            await self.caches.evict_range(inode, end - size, size)
        elif not is_mapped:
            self.caches.finish_cached_write(inode, offset, size)
        self._record_size(inode, end)

    def _record_size(self, inode: int, minimum_size: int) -> None:
        """Follow the kernel's size of the file, up to which a restore may map it."""
        known = self.context.kernel[inode]
        if minimum_size > known.attributes.size:
            known.attributes = msgspec.structs.replace(known.attributes, size=minimum_size)

    async def _handle_fallocate(self, request: Request) -> bytes:
        offset, size, mode = fuse.FALLOCATE_IN.unpack_from(request.body)
        if mode & (fuse.FALLOC_FL_PUNCH_HOLE | fuse.FALLOC_FL_ZERO_RANGE):
            end = min(offset + size, (await self.data.get_attributes(request.inode)).size)
            for start in range(offset, end, fuse.MAX_TRANSFER_BYTES):
                zeros = bytes(min(fuse.MAX_TRANSFER_BYTES, end - start))
                await self.data.write(request.inode, start, zeros, is_mapped=False)
        if not mode & fuse.FALLOC_FL_KEEP_SIZE:
            change = AttributeChange(minimum_size=offset + size)
            await self.data.set_attributes(request.inode, change)
            self._record_size(request.inode, offset + size)
        return b""

    async def _handle_lseek(self, request: Request) -> bytes:
        """The kernel sends only SEEK_DATA and SEEK_HOLE."""
        offset, whence = fuse.LSEEK_IN.unpack_from(request.body)
        is_data = whence == os.SEEK_DATA
        return fuse.UINT64.pack(await self.data.find_offset(request.inode, offset, is_data=is_data))

    def _handle_flush(self, request: Request) -> bytes | Coroutine[Any, Any, bytes]:
        _, owner = fuse.FLUSH_IN.unpack_from(request.body)
        self.locks.release_locks(request.inode, lambda lock: lock.owner == owner)
        has_leases = self.data.write_leases.has_leases(request.inode)
        return self._return_leases(request.inode) if has_leases else b""

    async def _return_leases(self, inode: int) -> bytes:
        """The last snapshot follows the ranks' exits without any request."""
        await self.data.write_leases.return_leases(inode)
        return b""

    def _handle_release(self, request: Request) -> bytes:
        (handle,) = fuse.UINT64.unpack_from(request.body)
        self.locks.release_locks(request.inode, lambda lock: lock.handle == handle)
        self._description_owners.pop(handle, None)
        self.caches.remove_handle(request.inode)
        if not (known := self.context.kernel.find_inode(request.inode)) or not known.session:
            self.data.read_leases.drop_copies(request.inode)
        return b""

    async def _handle_opendir(self, request: Request) -> bytes:
        await self.names.check_access(request, os.R_OK)
        return fuse.OPEN_OUT.pack(next(self._handles), 0)

    async def _handle_readdir(self, request: Request) -> bytes:
        handle, offset, size, _, _ = fuse.TRANSFER_IN.unpack_from(request.body)
        return await self.listings.read_entries(request.inode, handle, offset, size)

    def _handle_releasedir(self, request: Request) -> bytes:
        (handle,) = fuse.UINT64.unpack_from(request.body)
        self.listings.release_handle(handle)
        self.locks.release_locks(request.inode, lambda lock: lock.handle == handle)
        self._description_owners.pop(handle, None)
        return b""

    def _unpack_lock(self, request: Request) -> Lock:
        handle, owner, start, end, lock_type, pid, flags = fuse.LK_IN.unpack_from(request.body)
        return Lock(bool(flags & fuse.LK_FLOCK), owner, lock_type, start, end, pid, handle)

    async def _handle_getlk(self, request: Request) -> bytes:
        lock = self._unpack_lock(request)
        if lock.start == references.MAX_LOCK_OFFSET:
            self._description_owners[lock.handle] = lock.owner
        elif found := await self.locks.find_conflict(request.inode, lock):
            return fuse.LK_OUT.pack(found.start, found.end, found.lock_type, found.pid)
        return fuse.LK_OUT.pack(0, 0, fcntl.F_UNLCK, 0)

    async def _handle_setlk(self, request: Request) -> bytes:
        lock = self._unpack_lock(request)
        await self.locks.acquire_lock(request.inode, lock, request.pid, request.interrupted)
        return b""

    async def _handle_ioctl(self, request: Request) -> bytes:
        handle, command, _ = fuse.IOCTL_IN.unpack_from(request.body)
        if command == CONTROL_IOCTL:
            return fuse.IOCTL_OUT + bytes([await self._calls.run_command(request)])
        if is_list_ioctl(command) and not handle & CACHED_HANDLE_BIT:
            self._ranges.accept_list(request)
            return fuse.IOCTL_OUT
        if command == LOCK_DIRECTORY_IOCTL:
            await self._calls.lock_directory(request)
            return fuse.IOCTL_OUT
        if command == references.GET_LOCK_IOCTL:
            self._description_owners.setdefault(handle, handle)  # A directory gets no GETLK.
            (index,) = fuse.UINT32.unpack_from(request.body, fuse.IOCTL_IN.size)
            return fuse.IOCTL_OUT + self._pack_lock_record(request.inode, handle, index)
        if command == references.INTERRUPT_IOCTL:
            fields = references.CALL_RECORD.unpack_from(request.body, fuse.IOCTL_IN.size)
            call = references.FileCall(*fields)
            is_interrupted = self.context.device.refused_requests.interrupt_call(call)
            return fuse.IOCTL_OUT + bytes([is_interrupted])
        if command == references.PREPARE_SNAPSHOT_IOCTL:
            return fuse.IOCTL_OUT + await self._prepare_snapshot()
        if command != references.FINISH_RESTORE_IOCTL:
            raise_errno(errno.ENOTTY)
        await self._finish_restore()
        return fuse.IOCTL_OUT

    def _pack_lock_record(self, inode: int, handle: int, index: int) -> bytes:
        locks = [lock for lock in self.locks.get_locks(inode) if lock.handle == handle]
        if index >= len(locks):
            return bytes(references.LOCK_RECORD.size)
        lock, kind = locks[index], LockKind.POSIX
        if lock.is_flock:
            kind = LockKind.FLOCK
        elif lock.owner == self._description_owners.get(handle):
            kind = LockKind.OPEN_FILE
        return references.LOCK_RECORD.pack(
            index, kind, lock.lock_type, lock.pid, lock.start, lock.end
        )

    async def _prepare_snapshot(self) -> bytes:
        """Return the path of a file with a lock that the image lacks, if there is one."""
        while await self.context.device.wait_for_mapped_writes():
            pass
        await self.data.write_leases.return_leases()
        self.data.read_leases.drop_copies()
        self.races.clear_lookups()
        listed_owners, self._description_owners = self._description_owners, {}
        for inode, lock in self.locks.list_all_locks():
            if lock.handle not in listed_owners:
                path = self.context.kernel.describe_inode(inode).encode()
                return path[-references.MAX_MESSAGE_BYTES :]
        return b""

    async def _finish_restore(self) -> None:
        context = self.context
        if context.is_restoring:
            # The pages that were read meanwhile may be zeros, and no home knows of them.
            await gather_results(
                [
                    context.device.invalidate_pages(inode, 0, 0)
                    for inode in context.kernel.list_inodes()
                    if not is_private(inode) and stat.S_ISREG(context.kernel[inode].attributes.mode)
                ]
            )
            context.is_restoring = False
            context.peers.is_serving.set()
