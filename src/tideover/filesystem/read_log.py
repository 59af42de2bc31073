"""What the ranks learn from the shared tree, logged for a shadow. See journal/shadow-replay.md.

A shadow's server calls no peer: it stores every change itself. The log adds what other groups have
changed, namely the results of lookups and of reads. Its keys are paths, since ranks that create
files at the same time get other inode numbers in the shadow. The answers are only plausible.
"""

import asyncio
import contextlib
import socket
import stat
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec

from tideover.connections.framing import encode_frame, read_frame
from tideover.filesystem import kernel_protocol as fuse
from tideover.filesystem.context import ServerContext
from tideover.filesystem.device import Request
from tideover.filesystem.directories import Directories
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.kernel_protocol import Opcode
from tideover.filesystem.namespace import get_anchor_attributes
from tideover.filesystem.records import Attributes, Entry, Name, is_private

# The original ends its log if this much is unsent, and the shadow if this much is unused.
MAX_LOG_BYTES = 256 << 20
# A shadow on a faster machine may ask before its original.
RESULT_TIMEOUT_SECONDS = 0.05
_RESULT_OVERHEAD_BYTES = 500

# A directory's path and a name, or a file's path, an offset and a size.
_Key = tuple[str, bytes, int, int]
_Handler = Callable[[Request], Coroutine[Any, Any, bytes]]


class _Result(msgspec.Struct, array_like=True):
    """A lookup has `attributes` unless the name is absent, and a read has `data`."""

    key: _Key
    attributes: Attributes | None = None
    data: bytes = b""


_decoder = msgspec.msgpack.Decoder(_Result)


class _Interceptor:
    """Wraps the handlers of lookups and reads, so that a server without a log pays nothing."""

    def __init__(self, context: ServerContext, inodes: Inodes) -> None:
        self._context, self._inodes = context, inodes
        self._first_new_inode = inodes.get_next_inode()
        handlers: dict[int, Any] = context.device.handlers
        self._look_up: _Handler = handlers[Opcode.LOOKUP]
        self._read: _Handler = handlers[Opcode.READ]

    def _install_handlers(self, look_up: _Handler, read: _Handler) -> None:
        self._context.device.handlers |= {Opcode.LOOKUP: look_up, Opcode.READ: read}

    def _is_new(self, inode: int) -> bool:
        """Return whether this group has created `inode` since the log's start."""
        is_own = self._context.placement.get_home(inode) == self._context.placement.group
        return is_own and self._first_new_inode <= inode < self._inodes.get_next_inode()

    def _get_lookup_key(self, name: Name) -> _Key | None:
        if is_private(name[0]) or name[1] in self._context.layout.get_anchors(name[0]):
            return None
        return self._context.kernel.describe_inode(name[0]), name[1], 0, 0

    def _get_read_key(self, request: Request) -> _Key | None:
        kernel = self._context.kernel
        if is_private(request.inode) or kernel[request.inode].get_input_path() is not None:
            return None
        _, offset, size, _, _ = fuse.TRANSFER_IN.unpack_from(request.body)
        return kernel.describe_inode(request.inode), b"", offset, size


def _get_name(request: Request) -> Name:
    return request.inode, request.body.split(b"\0")[0]


class ReadLog(_Interceptor):
    """The original's side. No request waits for the shadow."""

    def __init__(self, context: ServerContext, inodes: Inodes) -> None:
        super().__init__(context, inodes)
        self._unsent = bytearray()
        self._writer: asyncio.StreamWriter | None = None
        self._is_closed = False
        self._install_handlers(self._record_lookup, self._record_read)

    async def connect(self, connection: socket.socket) -> None:
        _, self._writer = await asyncio.open_connection(sock=connection)
        self._writer.write(bytes(self._unsent))
        self._unsent.clear()
        if self._is_closed:
            self._writer.transport.abort()

    def close(self) -> None:
        if not self._is_closed:
            self._install_handlers(self._look_up, self._read)
        self._is_closed = True
        self._unsent.clear()
        if self._writer is not None:
            self._writer.transport.abort()

    async def _record_lookup(self, request: Request) -> bytes:
        name, kernel = _get_name(request), self._context.kernel
        key, reply = self._get_lookup_key(name), await self._look_up(request)
        inode = kernel.find_name(name)
        if key and not (inode and self._is_new(inode)):
            self._send_result(_Result(key, kernel[inode].attributes if inode else None))
        return reply

    async def _record_read(self, request: Request) -> bytes:
        key, data = self._get_read_key(request), await self._read(request)
        if key:
            self._send_result(_Result(key, None, data))
        return data

    def _send_result(self, result: _Result) -> None:
        writer = self._writer
        unsent_bytes = writer.transport.get_write_buffer_size() if writer else len(self._unsent)
        if self._is_closed or unsent_bytes > MAX_LOG_BYTES or (writer and writer.is_closing()):
            self.close()
        elif writer:
            writer.write(encode_frame(result))
        else:
            self._unsent += encode_frame(result)


class ReadReplay(_Interceptor):
    """The shadow's side. Its server must never be attached or saved afterwards."""

    def __init__(self, context: ServerContext, inodes: Inodes, directories: Directories) -> None:
        super().__init__(context, inodes)
        self._directories = directories
        self._results: dict[_Key, deque[_Result]] = {}
        self._seen_entries: set[tuple[Name, int]] = set()
        self._stored_bytes, self._has_ended = 0, False
        self._has_new_result = asyncio.Event()
        context.peers.is_isolated = True
        for anchor in context.layout.anchors.values():
            inodes.add_foreign_record(get_anchor_attributes(anchor), anchor.name)
        for inode in context.kernel.list_inodes():
            known = context.kernel[inode]
            if not is_private(inode) and inode not in context.layout.anchors:
                inodes.add_foreign_record(known.attributes, None)
                for name in known.names:
                    self._add_entry(name, known.attributes)
        self._install_handlers(self._replay_lookup, self._replay_read)

    async def connect(self, connection: socket.socket) -> None:
        reader, writer = await asyncio.open_connection(sock=connection)
        with contextlib.suppress(OSError):
            while self._stored_bytes <= MAX_LOG_BYTES:
                result = await read_frame(reader, _decoder)
                self._results.setdefault(result.key, deque()).append(result)
                self._stored_bytes += len(result.data) + _RESULT_OVERHEAD_BYTES
                self._has_new_result.set()
        writer.transport.abort()
        self._has_ended = True
        self._has_new_result.set()

    async def _take_result(self, key: _Key, *, may_wait: bool) -> _Result | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(RESULT_TIMEOUT_SECONDS):
                while may_wait and key not in self._results and not self._has_ended:
                    self._has_new_result.clear()
                    await self._has_new_result.wait()
        if (results := self._results.get(key)) is None:
            return None
        result = results.popleft()
        if not results:
            del self._results[key]
        self._stored_bytes -= len(result.data) + _RESULT_OVERHEAD_BYTES
        return result

    async def _replay_lookup(self, request: Request) -> bytes:
        name = _get_name(request)
        entry = self._directories.get_stored_entry(name)
        if (key := self._get_lookup_key(name)) and not (entry and self._is_new(entry.inode)):
            # The kernel may repeat a lookup, so the shadow's number of them differs.
            result = await self._take_result(key, may_wait=entry is None)
            if result and result.attributes:
                self._add_entry(name, result.attributes)
            if (entry := self._directories.get_stored_entry(name)) and entry.inode:
                self._inodes.add_foreign_record(Attributes(entry.inode, entry.file_type), name)
        return await self._look_up(request)

    def _add_entry(self, name: Name, attributes: Attributes) -> None:
        """An entry that the shadow has had before may since have been removed by its ranks."""
        inode = attributes.inode
        if (name, inode) not in self._seen_entries:
            self._seen_entries.add((name, inode))
            self._inodes.add_foreign_record(attributes, name)
            self._directories.store_entry(name, Entry(inode, stat.S_IFMT(attributes.mode)))
        record = self._inodes.records.get(inode)
        if record and stat.S_ISREG(record.mode):
            record.size = max(record.size, attributes.size)

    async def _replay_read(self, request: Request) -> bytes:
        if key := self._get_read_key(request):
            # A restored mapping faults on pages that the original has in its cache.
            is_fault = not fuse.TRANSFER_IN.unpack_from(request.body)[3] & fuse.READ_LOCKOWNER
            if result := await self._take_result(key, may_wait=not is_fault):
                return result.data
        return await self._read(request)
