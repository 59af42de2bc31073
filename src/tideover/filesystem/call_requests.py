"""Serves the commands of `call_control.py`."""

import dataclasses
import errno
import fcntl

from tideover.filesystem import kernel_protocol as fuse
from tideover.filesystem.appends import AnnouncedAppends
from tideover.filesystem.call_control import CONTROL_RECORD, Command
from tideover.filesystem.context import ServerContext
from tideover.filesystem.device import Request
from tideover.filesystem.locks import Lock, Locks
from tideover.filesystem.page_caches import PageCaches
from tideover.filesystem.records import is_private, raise_errno
from tideover.filesystem.references import MAX_LOCK_OFFSET
from tideover.filesystem.rename_races import RenameRaces

_LOCK_TYPES = {
    fcntl.LOCK_SH: fcntl.F_RDLCK,
    fcntl.LOCK_EX: fcntl.F_WRLCK,
    fcntl.LOCK_UN: fcntl.F_UNLCK,
}


@dataclasses.dataclass
class CallRequests:
    context: ServerContext
    races: RenameRaces
    appends: AnnouncedAppends
    caches: PageCaches
    locks: Locks

    async def run_command(self, request: Request) -> bool:
        """The request is on the root directory, so it has not passed the gate."""
        fields = CONTROL_RECORD.unpack_from(request.body, fuse.IOCTL_IN.size)
        command, tid, inode, byte_count = fields
        match command:
            case Command.CHECK_RENAME:
                return self.races.take_race(tid)
            case Command.CHECK_CONFLICT:
                return await self.context.device.gate.run_request(
                    self.races.take_false_conflict(tid)
                )
            case Command.BEGIN_APPEND:
                await self.appends.end_append(tid)
                self.appends.begin_append(tid, inode, byte_count)
            case Command.END_APPEND:
                await self.appends.end_append(tid)
            case Command.PREPARE_MAPPING if is_private(inode):
                await self.caches.prepare_private_mapping(inode)
            case Command.PREPARE_MAPPING | Command.PREPARE_COPY:
                is_copy = command == Command.PREPARE_COPY
                await self.context.device.gate.run_request(
                    self.caches.prepare_cached_reads(inode, is_copy=is_copy)
                )
            case Command.BEGIN_DESCRIPTION_WAIT:
                self.locks.announce_description_wait(tid)
            case Command.SET_BOUND_THREAD:
                self.context.device.small_transfers.set_bound_thread(inode, tid)
            case _:
                raise_errno(errno.EINVAL)
        return False

    async def lock_directory(self, request: Request) -> None:
        """Do `flock`, for which the kernel sends no request if the file is a directory."""
        handle, _, operation = fuse.IOCTL_IN.unpack_from(request.body)
        if (lock_type := _LOCK_TYPES.get(operation & ~fcntl.LOCK_NB)) is None:
            raise_errno(errno.EINVAL)
        lock = Lock(True, handle, lock_type, 0, MAX_LOCK_OFFSET, 0, handle)
        await self.locks.acquire_lock(request.inode, lock, request.pid, request.interrupted)
