"""Stops an upgraded Python job whose ranks rely on output directories of their own.

Until the end of `job.run`, a released rank's write changed no other rank's file. Now all share one
directory. Several ranks may write one path, which the releases required to have equal bytes, unless
one of them also *consumes* it: reads, removes or renames it. Each phase has its own records.
"""

import contextlib
import functools
import os
import stat
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec

from tideover.errors import ProgramError
from tideover.filesystem import kernel_protocol as fuse
from tideover.filesystem.call_control import PHASE_ATTRIBUTE, WRITTEN_PATH_ATTRIBUTE
from tideover.filesystem.context import ServerContext
from tideover.filesystem.device import Request
from tideover.filesystem.kernel_protocol import Opcode
from tideover.filesystem.peers import remote
from tideover.filesystem.records import is_private
from tideover.filesystem.settings import OUTPUT_DIRECTORY
from tideover.filesystem.tables import Table
from tideover.support import procfs

_PREFIX = f"{OUTPUT_DIRECTORY}/"
_Caller = tuple[int, int]  # A rank and its phase.
_Check = Callable[[_Caller, Request], Coroutine[Any, Any, None]]
_Handler = Callable[[Request], Coroutine[Any, Any, bytes]]


class _PathRecord(msgspec.Struct, array_like=True):
    first_writer: int
    has_second_writer: bool = False
    has_consumer: bool = False


class WriterRecords:
    """Wraps the handlers, so that other jobs pay nothing. One group has each path's record.

    `proc_descriptor` is a /proc of the ranks' PID namespace.
    """

    def __init__(self, context: ServerContext, proc_descriptor: int) -> None:
        self._context, self._proc_path = context, f"/proc/self/fd/{proc_descriptor}"
        open_table = context.tables.open_table
        self._callers: Table[int, _Caller] = open_table("writer_sessions", int, _Caller)
        self._records: Table[tuple[int, str], _PathRecord] = open_table(
            "writer_records", tuple[int, str], _PathRecord
        )
        # The paths that this group's ranks have written, and whether they have consumed them.
        self._written: Table[tuple[_Caller, str], bool] = open_table(
            "written_paths", tuple[_Caller, str], bool
        )
        context.peers.register_service(self)
        checks: dict[int, _Check] = {
            Opcode.CREATE: self._check_create,
            Opcode.OPEN: self._check_open,
            Opcode.UNLINK: self._check_unlink,
            Opcode.LINK: self._check_link,
            Opcode.RENAME: functools.partial(self._check_rename, 8),
            Opcode.RENAME2: functools.partial(self._check_rename, 16),
        }
        handlers: dict[int, Any] = context.device.handlers
        for opcode, check in checks.items():
            handlers[opcode] = functools.partial(self._handle_request, check, handlers[opcode])
        handlers[Opcode.SETXATTR] = functools.partial(
            self._handle_setxattr, handlers[Opcode.SETXATTR]
        )

    @remote
    async def add_use(self, rank: int, phase: int, path: str, is_consumer: bool) -> bool:
        """Record that `rank` writes `path`. Return whether the ranks now conflict."""
        self._records.setdefault((phase, path), _PathRecord(rank))
        record = self._records.modify((phase, path))
        record.has_second_writer |= rank != record.first_writer
        record.has_consumer |= is_consumer
        return record.has_second_writer and record.has_consumer

    def _find_caller(self, pid: int) -> _Caller | None:
        """Return the rank of a thread, which a child has through its session or its ancestors."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            while pid > 1:
                status = procfs.read_status(pid, self._proc_path)
                if caller := self._callers.get(int(status["NSsid"].split()[0])):
                    return caller if caller[1] else None
                pid = int(status["PPid"])
        return None

    async def _handle_request(self, check: _Check, handler: _Handler, request: Request) -> bytes:
        is_checked = not (is_private(request.inode) or self._context.is_restoring)
        if is_checked and (caller := self._find_caller(request.pid)):
            await check(caller, request)
        return await handler(request)

    async def _handle_setxattr(self, handler: _Handler, request: Request) -> bytes:
        name, _, value = request.body[fuse.XATTR_HEADER.size :].partition(b"\0")
        if name == PHASE_ATTRIBUTE:
            session_id, rank, phase = map(int, value.split())
            self._callers[session_id] = rank, phase
        elif name != WRITTEN_PATH_ATTRIBUTE:
            return await handler(request)
        elif caller := self._find_caller(request.pid):
            await self._add_write(caller, value.decode(errors="backslashreplace"))
        return b""

    def _get_path(self, parent: int, names: bytes) -> str:
        name = names.split(b"\0")[0].decode(errors="backslashreplace")
        return f"{self._context.kernel.describe_inode(parent)}/{name}"

    async def _check_create(self, caller: _Caller, request: Request) -> None:
        await self._add_open(caller, request, self._get_path(request.inode, request.body[16:]))

    async def _check_open(self, caller: _Caller, request: Request) -> None:
        await self._add_open(caller, request, self._context.kernel.describe_inode(request.inode))

    async def _check_unlink(self, caller: _Caller, request: Request) -> None:
        await self._add_consumption(caller, self._get_path(request.inode, request.body))

    async def _check_link(self, caller: _Caller, request: Request) -> None:
        await self._add_write(caller, self._get_path(request.inode, request.body[8:]))

    async def _check_rename(self, names_offset: int, caller: _Caller, request: Request) -> None:
        kernel = self._context.kernel
        new_parent = kernel.node_ids.get_inode(*fuse.UINT64.unpack_from(request.body))
        old_name, new_name = request.body[names_offset:].split(b"\0")[:2]
        old, new = self._get_path(request.inode, old_name), self._get_path(new_parent, new_name)
        inode, paths = kernel.find_name((request.inode, old_name)), [old]
        if inode and stat.S_ISDIR(kernel[inode].attributes.mode):
            own_paths = (path for writer, path in self._written if writer == caller)
            paths = [path for path in own_paths if path.startswith(f"{old}/")]
        for path in paths:
            await self._add_consumption(caller, path)
            await self._add_write(caller, new + path.removeprefix(old))

    async def _add_open(self, caller: _Caller, request: Request, path: str) -> None:
        access_mode = fuse.UINT32.unpack_from(request.body)[0] & os.O_ACCMODE
        if access_mode != os.O_RDONLY:
            await self._add_write(caller, path)
        if access_mode != os.O_WRONLY:
            await self._add_consumption(caller, path)

    async def _add_write(self, caller: _Caller, path: str) -> None:
        if path.startswith(_PREFIX) and (caller, path) not in self._written:
            await self._send_use(caller, path, is_consumer=False)

    async def _add_consumption(self, caller: _Caller, path: str) -> None:
        if self._written.get((caller, path)) is False:
            await self._send_use(caller, path, is_consumer=True)

    async def _send_use(self, caller: _Caller, path: str, *, is_consumer: bool) -> None:
        (rank, phase), context = caller, self._context
        owner = context.placement.get_entry_owner(0, path.encode())
        if await context.peers.call(owner, self.add_use, rank, phase, path, is_consumer):
            raise ProgramError(
                f"several ranks write {path.removeprefix(_PREFIX)!r} in job.output_directory, and "
                "one of them reads, removes or renames it. The job's release gave each rank its "
                "own file of that name, but now they share one"
            )
        self._written[caller, path] = is_consumer or self._written.get((caller, path), False)
