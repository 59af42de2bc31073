"""Answers small reads and writes with little code. See journal/file-calls-in-steps.md.

Adjacent writes are answered at once and applied together, if their handler would neither wait nor
fail. Adjacent reads come from one larger read. The event loop's selector calls `finish` before any
other code of the server runs. So no request, peer or snapshot can see the difference.
"""

import dataclasses
import os
import time
from typing import Protocol

from tideover.filesystem import kernel_protocol as fuse

READAHEAD_BYTES = 256 << 10


@dataclasses.dataclass(slots=True)
class WriteRun:
    """Adjacent writes to one file, of which the last was at `time_ns`."""

    handle: int
    offset: int
    flags: int
    capacity: int
    parts: list[bytes]
    size: int = 0
    time_ns: int = 0


@dataclasses.dataclass(slots=True)
class _Readahead:
    """The file's bytes from `offset` to `end`. `data` is shorter if the file ends there."""

    handle: int
    offset: int
    end: int
    data: memoryview


class LocalFiles(Protocol):
    """The part of the request handlers that needs no wait."""

    def get_capacity(self, inode: int, handle: int, offset: int | None) -> int:
        """Return the bytes that a write at `offset`, or with None an append, can take."""

    def get_shared_capacity(self) -> int:
        """Return the same for all files together."""

    def apply_run(self, inode: int, run: WriteRun) -> None: ...

    def read_local(self, inode: int, offset: int, size: int) -> bytes | None:
        """Return None if the read needs its handler. `size` is within the capacity."""


class SmallTransfers:
    """The runs and readaheads since the server last ran other code."""

    def __init__(self, files: LocalFiles) -> None:
        self._files = files
        self._runs: dict[int, WriteRun] = {}
        self._readaheads: dict[int, _Readahead] = {}
        self._remaining_bytes = 0

    def defer_write(self, inode: int, body: memoryview) -> bool:
        """Return whether the WRITE request with `body` may be answered now."""
        handle, offset, size, write_flags, flags = fuse.TRANSFER_IN.unpack_from(body)
        if not self._runs:
            self._remaining_bytes = self._files.get_shared_capacity()
        if write_flags & fuse.WRITE_CACHE or size > self._remaining_bytes:
            return False
        is_append = flags & os.O_APPEND
        if (run := self._runs.get(inode)) is None:
            capacity = self._files.get_capacity(inode, handle, None if is_append else offset)
            run = WriteRun(handle, offset, flags, capacity, [])
        is_adjacent = is_append or offset == run.offset + run.size
        if size > run.capacity or not is_adjacent or handle != run.handle or flags != run.flags:
            return False
        self._runs[inode] = run
        run.parts.append(bytes(body[fuse.TRANSFER_IN.size :]))
        run.size += size
        run.capacity -= size
        run.time_ns = time.time_ns()
        self._remaining_bytes -= size
        return True

    def try_read(self, inode: int, body: memoryview) -> memoryview | None:
        """Return the reply to the READ request with `body`, or None if it needs its handler."""
        handle, offset, size, read_flags, _ = fuse.TRANSFER_IN.unpack_from(body)
        run, readahead = self._runs.get(inode), self._readaheads.get(inode)
        # A run changes no byte after its end, and extends the file no further.
        if run and (run.flags & os.O_APPEND or offset < run.offset + run.size):
            return None
        if not read_flags & fuse.READ_LOCKOWNER:  # It fills the page cache.
            return None
        is_near = readahead and readahead.handle == handle and offset - readahead.offset >= 0
        if not (readahead and is_near and offset + size <= readahead.end):
            if (capacity := self._files.get_capacity(inode, handle, offset)) < size:
                return None
            is_adjacent = readahead and is_near and offset <= readahead.end
            read_size = min(max(size, READAHEAD_BYTES), capacity) if is_adjacent else size
            if (data := self._files.read_local(inode, offset, read_size)) is None:
                return None
            readahead = _Readahead(handle, offset, offset + read_size, memoryview(data))
            self._readaheads[inode] = readahead
        return readahead.data[offset - readahead.offset :][:size]

    def finish(self) -> None:
        """Apply the runs, and drop the readaheads."""
        self._readaheads.clear()
        while self._runs:
            self._files.apply_run(*self._runs.popitem())
