"""The kernel's requests between two tries. `waits.py` explains why a try is refused."""

import asyncio
import contextlib
import dataclasses
import math
import os
import time

from tideover.filesystem import kernel_protocol as fuse
from tideover.filesystem.kernel_protocol import Opcode
from tideover.filesystem.references import CallKind, FileCall
from tideover.filesystem.waits import Waits

RETRY_SECONDS = 0.1
# A request that has waited for this time shows an outage, and not a slow store.
STALL_SECONDS = 2.0
# The kernel repeats the read of a page fault before it gives up.
_FAULT_RETRY_SECONDS = 1.0
_NAME_OPCODES = (Opcode.LOOKUP, Opcode.READDIR)


@dataclasses.dataclass(slots=True)
class _RefusedRequest:
    opcode: int
    tid: int
    inode: int
    body: bytes
    started_at: float
    is_interrupted: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)

    def belongs_to(self, call: FileCall) -> bool:
        """Return whether the restart of `call` replaces this request."""
        if call.kind == CallKind.NAMES:
            return self.tid == call.tid and self.opcode in _NAME_OPCODES
        if call.kind == CallKind.FAULT:
            return (self.tid, self.opcode) == (call.tid, Opcode.READ)
        if (self.tid, self.inode) != (call.tid, call.inode):
            return False
        if call.kind == CallKind.READ:
            return self.opcode == Opcode.READ
        if self.opcode != Opcode.WRITE or fuse.is_mapped_write(self.body):
            return False
        _, _, size, _, flags = fuse.TRANSFER_IN.unpack_from(self.body)
        is_append = call.kind == CallKind.APPEND or bool(flags & os.O_APPEND)
        return not is_append or size == call.byte_count  # Its earlier parts cannot be undone.


class RefusedRequests:
    """`tid` is a thread's id in the PID namespace of the mount."""

    def __init__(self, waits: Waits) -> None:
        self._waits = waits
        self._requests: dict[int, _RefusedRequest] = {}
        self._restarted_reads: dict[int, FileCall] = {}  # The last one of each thread.
        self._stalled_at = -math.inf  # When a page fault has last shown an outage.

    async def wait_for_retry(
        self, opcode: int, tid: int, inode: int, body: bytes, started_at: float
    ) -> bool:
        """Return True when the request is to be repeated, or False if it must fail with EINTR."""
        assert opcode in (Opcode.READ, Opcode.WRITE, Opcode.FALLOCATE, *_NAME_OPCODES), opcode
        request = _RefusedRequest(opcode, tid, inode, body, started_at)
        self._requests[id(request)] = request
        with self._waits.count_wait("store"), contextlib.suppress(TimeoutError):
            async with asyncio.timeout(RETRY_SECONDS):
                await request.is_interrupted.wait()
        del self._requests[id(request)]
        return not request.is_interrupted.is_set()

    def interrupt_call(self, call: FileCall) -> bool:
        """Fail the refused requests of `call`. Return whether it has any.

        A read that exceeds the cache fetches all its bytes again, and would never end if each
        checkpoint restarted it. So only an outage restarts a read for a second time, and a
        page fault at all.
        """
        requests = [item for item in self._requests.values() if item.belongs_to(call)]
        now = time.monotonic()
        wait_seconds = now - min((item.started_at for item in requests), default=now)
        if call.kind == CallKind.FAULT:
            if wait_seconds >= STALL_SECONDS:
                self._stalled_at = now
            if now - self._stalled_at > _FAULT_RETRY_SECONDS:
                return False
        elif requests and call.kind == CallKind.READ:
            if self._restarted_reads.get(call.tid) == call and wait_seconds < STALL_SECONDS:
                return False
            self._restarted_reads[call.tid] = call
        for request in requests:
            request.is_interrupted.set()
        return bool(requests)
