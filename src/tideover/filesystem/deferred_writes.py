"""Answers small writes at once, and applies them together. See journal/file-calls-in-steps.md.

A write is deferred only if its handler would neither wait nor fail. The event loop's selector
applies all deferred writes before any other code of the server runs. So no request, peer or
snapshot can see the delay.
"""

import dataclasses
import os
import time
from collections.abc import Callable

from tideover.filesystem import kernel_protocol as fuse


@dataclasses.dataclass(slots=True)
class WriteRun:
    """Adjacent writes to one file, of which the last was at `time_ns`."""

    handle: int
    offset: int
    flags: int
    capacity: int
    data: bytearray
    time_ns: int = 0


class DeferredWrites:
    """The runs since the server last ran other code.

    Args:
        get_capacity: For an inode, a handle, an offset and open flags, returns the bytes that can
            be written without a wait.
        get_shared_capacity: Returns the same for all files together.
        apply_run: Writes a run to an inode.
    """

    def __init__(
        self,
        get_capacity: Callable[[int, int, int, int], int],
        get_shared_capacity: Callable[[], int],
        apply_run: Callable[[int, WriteRun], None],
    ) -> None:
        self._get_capacity, self._get_shared_capacity = get_capacity, get_shared_capacity
        self._apply_run = apply_run
        self._runs: dict[int, WriteRun] = {}
        self._remaining_bytes = 0

    def defer_write(self, inode: int, body: memoryview) -> bool:
        """Return whether the WRITE request with `body` may be answered now."""
        handle, offset, size, write_flags, flags = fuse.TRANSFER_IN.unpack_from(body)
        if not self._runs:
            self._remaining_bytes = self._get_shared_capacity()
        if write_flags & fuse.WRITE_CACHE or size > self._remaining_bytes:
            return False
        if (run := self._runs.get(inode)) is None:
            capacity = self._get_capacity(inode, handle, offset, flags)
            run = WriteRun(handle, offset, flags, capacity, bytearray())
        is_adjacent = flags & os.O_APPEND or offset == run.offset + len(run.data)
        if size > run.capacity or not is_adjacent or handle != run.handle or flags != run.flags:
            return False
        self._runs[inode] = run
        run.data += body[fuse.TRANSFER_IN.size :]
        run.capacity -= size
        run.time_ns = time.time_ns()
        self._remaining_bytes -= size
        return True

    def apply_writes(self) -> None:
        while self._runs:
            self._apply_run(*self._runs.popitem())
