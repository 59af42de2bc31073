"""The appends that the tracer announces, since their requests do not show them whole.

No request shows RWF_APPEND. And the kernel splits a write after 256 pages of the program's buffers,
with no mark on the last part. From the first part to the last, the file's size stays locked at its
home, and the append counts as one running request.
"""

import dataclasses

from tideover.filesystem.context import ServerContext
from tideover.filesystem.file_data import FileData


@dataclasses.dataclass
class _Append:
    inode: int
    remaining_bytes: int
    has_lock: bool = False


class AnnouncedAppends:
    """`tid` is a thread's id in the PID namespace of the mount."""

    def __init__(self, context: ServerContext, data: FileData) -> None:
        self._gate, self._data = context.device.gate, data
        self._appends: dict[int, _Append] = {}

    def begin_append(self, tid: int, inode: int, byte_count: int) -> None:
        assert tid not in self._appends, f"thread {tid} has not ended its previous append"
        self._appends[tid] = _Append(inode, byte_count)

    async def end_append(self, tid: int) -> None:
        """Call also if the thread has written fewer bytes than announced, or has died."""
        if (append := self._appends.pop(tid, None)) and append.has_lock:
            await self._data.unlock_size(append.inode)
            self._gate.end_sequence(tid)

    def is_announced(self, tid: int, inode: int) -> bool:
        return tid in self._appends and self._appends[tid].inode == inode

    def has_append(self, inode: int) -> bool:
        return bool(self._appends) and any(item.inode == inode for item in self._appends.values())

    async def append_part(self, tid: int, data: bytes) -> int:
        """Return the file's new size."""
        append = self._appends[tid]
        if len(data) < append.remaining_bytes and not append.has_lock:
            await self._data.lock_size(append.inode)
            self._gate.begin_sequence(tid)
            append.has_lock = True
        size = await self._data.append(append.inode, data, has_lock=append.has_lock)
        append.remaining_bytes -= len(data)
        if append.remaining_bytes <= 0:
            await self.end_append(tid)
        return size
