"""Reads the kernel's requests from `/dev/fuse`, and writes the replies."""

import asyncio
import collections
import dataclasses
import errno
import fcntl
import functools
import itertools
import os
import time
from collections.abc import Callable, Coroutine
from typing import Any

from tideover.filesystem import kernel_protocol as fuse
from tideover.filesystem.call_control import LOCK_DIRECTORY_IOCTL
from tideover.filesystem.concurrency import TaskSet
from tideover.filesystem.event_loop import ServerLoop
from tideover.filesystem.invalidations import InvalidationThreads
from tideover.filesystem.kernel_protocol import InitFlag, Opcode
from tideover.filesystem.node_ids import NodeIds
from tideover.filesystem.records import PROGRAM_ERRORS, Name, is_private
from tideover.filesystem.references import INODE_NAME_PREFIX
from tideover.filesystem.refused_requests import RefusedRequests
from tideover.filesystem.request_gate import RequestGate
from tideover.filesystem.small_transfers import SmallTransfers
from tideover.filesystem.waits import REFUSAL_ERRNO
from tideover.support.libc import read_cached_size

# The mounted connection, and an unused open of the device. Linux 6.1 clones the first into the
# second only if both were opened in one user namespace. The third is the sandbox's /proc.
FuseDescriptors = tuple[int, ...]

_MOUNT_POLL_SECONDS = 0.002
_MAX_BACKGROUND_REQUESTS = 0xFFFF  # The kernel would hold back a RELEASE beyond this count.
_WRITE = int(Opcode.WRITE)
_MAX_BATCH_COUNT = 32  # The requests that are dispatched before the loop's other work.
_OPCODES_WITHOUT_REPLY = (Opcode.FORGET, Opcode.BATCH_FORGET)
_RESIZING_OPCODES = (Opcode.SETATTR, Opcode.FALLOCATE)


@dataclasses.dataclass(slots=True)
class Request:
    """`pid` is the calling thread's id in the PID namespace of the mount. A WRITE has `data`."""

    inode: int
    node_id: int
    pid: int
    body: bytes
    data: bytes
    interrupted: asyncio.Event | None = None  # Only a wait for a lock can be interrupted.


# A plain function runs in the order of the requests. A coroutine runs as a task.
Handler = Callable[[Request], bytes | Coroutine[Any, Any, bytes]]


def _may_call_peers(request: Request) -> bool:
    return not is_private(request.inode) or request.body.startswith(INODE_NAME_PREFIX)


def _may_wait_for_lock(opcode: int, request: Request) -> bool:
    if opcode != Opcode.IOCTL:
        return opcode == Opcode.SETLKW
    _, command, operation = fuse.IOCTL_IN.unpack_from(request.body)
    return bool(command == LOCK_DIRECTORY_IOCTL and not operation & fcntl.LOCK_NB)


def _read_size_in_root(proc_descriptor: int, name: bytes) -> int:
    return read_cached_size(b"/proc/thread-self/fd/%d/1/root/%s" % (proc_descriptor, name))


class FuseDevice:
    """`handlers` answer the requests. The kernel treats ENOSYS for `fsync` as a success.

    Attributes:
        eager_handlers: Those that use no `asyncio.timeout`, and so can start outside a task.
        resize_counts: By inode, the unanswered requests during which the kernel ignores its sizes.
    """

    small_transfers: SmallTransfers
    refused_requests: RefusedRequests

    def __init__(self, descriptors: FuseDescriptors, node_ids: NodeIds, tasks: TaskSet) -> None:
        self.handlers: dict[int, Handler] = {}
        self.eager_handlers: set[Handler] = set()
        self.gate = RequestGate()
        self.can_map_direct_files = False
        self.resize_counts: collections.Counter[int] = collections.Counter()
        self._descriptor, self._clone_descriptor = descriptors[:2]
        self._descriptors, self._lookup_numbers = descriptors, itertools.count()
        self._own_lookups: dict[bytes, Callable[[], Coroutine[Any, Any, bytes]]] = {}
        self._node_ids, self._tasks = node_ids, tasks
        self._buffer = memoryview(bytearray(fuse.MAX_TRANSFER_BYTES + 4096))
        self._lock_waits: dict[int, asyncio.Event] = {}
        self._mapped_writes: set[asyncio.Task[None]] = set()
        self._answer_early: Callable[[int, Request], bytes | None] | None = None
        self._held_requests: list[tuple[int, int, Request]] = []
        self._end_fast_path: Callable[[], Any] = bool
        os.set_blocking(self._descriptor, False)

    async def start(self, answer_early: Callable[[int, Request], bytes | None]) -> None:
        """Wait for the mount, and answer INIT.

        Until `use_handlers`, a request is held back unless `answer_early` has a reply for it.
        """
        self._answer_early = answer_early
        while True:
            try:
                size = os.readv(self._descriptor, [self._buffer])
                break
            except (BlockingIOError, PermissionError):  # The device cannot be polled unmounted.
                await asyncio.sleep(_MOUNT_POLL_SECONDS)
        fcntl.ioctl(self._clone_descriptor, fuse.CLONE_IOCTL, fuse.UINT32.pack(self._descriptor))
        self._page_threads = InvalidationThreads(self._clone_descriptor, 3)
        # These wait for directory locks, whose holders may wait for an invalidation of pages.
        self._name_threads = InvalidationThreads(self._clone_descriptor, 1)
        body = bytes(self._buffer[fuse.IN_HEADER.size : size]).ljust(fuse.INIT_IN.size, b"\0")
        self._send_reply(fuse.IN_HEADER.unpack_from(self._buffer)[1], 0, self._negotiate(body))
        asyncio.get_running_loop().add_reader(self._descriptor, self.read_requests)

    def use_handlers(self) -> None:
        """Serve every request. `start` has returned."""
        self._answer_early, loop = None, asyncio.get_running_loop()
        while self._held_requests:
            self._handle_request(*self._held_requests.pop(0), may_start_eagerly=False)
        if isinstance(loop, ServerLoop):
            loop.remove_reader(self._descriptor)
            self.small_transfers.set_descriptors(self._descriptor, loop.get_epoll_descriptor())
            loop.set_fast_path(self._serve_requests, self.small_transfers.finish)
            self._end_fast_path = loop.end_fast_path

    def read_requests(self) -> None:
        """Dispatch every request that the kernel has queued."""
        while size := self._read_request():
            self._dispatch(self._buffer[:size], may_start_eagerly=False)

    def _read_request(self) -> int:
        """Return the size of the request that is now in the buffer, or 0."""
        try:
            return os.readv(self._descriptor, [self._buffer])
        except BlockingIOError:
            return 0
        except OSError as error:
            self._stop_reading(error)
            return 0

    def _stop_reading(self, error: OSError) -> None:
        # A read that coincides with the abort of the connection gets ECONNABORTED.
        if error.errno not in (errno.ENODEV, errno.ECONNABORTED):
            raise error
        asyncio.get_running_loop().remove_reader(self._descriptor)  # It is unmounted.
        self._end_fast_path()

    def _serve_requests(self, timeout_ms: int) -> bool:
        """Return whether the loop's other events may be ready."""
        for _ in range(_MAX_BATCH_COUNT):
            try:
                request = self.small_transfers.serve(timeout_ms)
            except OSError as error:
                self._stop_reading(error)
                break
            if isinstance(request, bool):
                return request
            self._dispatch(request, may_start_eagerly=True)
            timeout_ms = 0
        return True

    async def wait_for_mapped_writes(self) -> bool:
        """Wait for the writes of mapped pages that are queued now. Return whether any was."""
        self.read_requests()
        if tasks := [task for task in self._mapped_writes if not task.done()]:
            await asyncio.wait(tasks)
        return bool(tasks)

    async def invalidate_pages(self, inode: int, offset: int, size: int) -> None:
        """Write back and drop a file's cached pages, to its end if `size` is 0."""
        body = fuse.INVAL_INODE_OUT.pack(inode, offset, size)
        await self._page_threads.send_notification(
            fuse.pack_notification(fuse.NOTIFY_INVAL_INODE, body)
        )
        await self.wait_for_mapped_writes()  # An older kernel only queues the dirty pages.

    async def extend_file(self, inode: int, size: int, last_byte: bytes) -> None:
        """Raise the kernel's size of a file to at least `size`. That needs the byte before it."""
        body = fuse.STORE_OUT.pack(inode, size - 1, 1) + last_byte
        await self._page_threads.send_notification(fuse.pack_notification(fuse.NOTIFY_STORE, body))

    @functools.cached_property
    def _lookup_threads(self) -> InvalidationThreads:
        return InvalidationThreads(self._descriptors[2], 3, _read_size_in_root)

    async def apply_entry(
        self, root: int, pack_entry: Callable[[], Coroutine[Any, Any, bytes]]
    ) -> int:
        """Make the kernel look up a temporary name of a file, and return its size afterwards.

        No notification lowers that size. `pack_entry` replies, even if the gate is closed.
        """
        name = b"%ssize-%d" % (INODE_NAME_PREFIX, next(self._lookup_numbers))
        self._own_lookups[name + b"\0"] = pack_entry
        try:
            return await self._lookup_threads.send_notification(name)
        finally:
            del self._own_lookups[name + b"\0"]
            self.invalidate_name((root, name))

    def invalidate_name(self, name: Name) -> None:
        """Have the kernel drop a directory entry soon."""

        async def send_notification(notification: bytes) -> None:
            await self._name_threads.send_notification(notification)

        for parent_id in self._node_ids.list_ids(name[0]):
            body = fuse.INVAL_ENTRY_OUT.pack(parent_id, len(name[1])) + name[1] + b"\0"
            notification = fuse.pack_notification(fuse.NOTIFY_INVAL_ENTRY, body)
            self._tasks.start_task(send_notification(notification))

    def _negotiate(self, body: bytes) -> bytes:
        low_flags, high_flags = fuse.INIT_IN.unpack_from(body)
        flags = (low_flags | high_flags << 32) & fuse.REQUESTED_FLAGS
        self.can_map_direct_files = bool(flags & InitFlag.DIRECT_IO_ALLOW_MMAP)
        if self.can_map_direct_files:
            flags &= ~int(InitFlag.AUTO_INVAL_DATA)  # See `PageCaches.finish_cached_write`.
        return fuse.INIT_OUT.pack(
            fuse.MAJOR_VERSION,
            fuse.MINOR_VERSION,
            fuse.MAX_TRANSFER_BYTES,
            flags & 0xFFFFFFFF,
            _MAX_BACKGROUND_REQUESTS,
            _MAX_BACKGROUND_REQUESTS,
            fuse.MAX_TRANSFER_BYTES,
            1,
            fuse.MAX_TRANSFER_BYTES // os.sysconf("SC_PAGE_SIZE"),
            0,
            flags >> 32,
        )

    def _dispatch(self, message: memoryview, *, may_start_eagerly: bool) -> None:
        opcode, unique, node_id, pid = fuse.IN_HEADER.unpack_from(message)
        end = fuse.IN_HEADER.size + fuse.TRANSFER_IN.size if opcode == _WRITE else len(message)
        body, data = bytes(message[fuse.IN_HEADER.size : end]), bytes(message[end:])
        request = Request(self._node_ids.get_inode(node_id), node_id, pid, body, data)
        if self._answer_early is None:
            self._handle_request(opcode, unique, request, may_start_eagerly=may_start_eagerly)
        elif (reply := self._answer_early(opcode, request)) is not None:
            self._send_reply(unique, 0, reply)
        else:
            self._held_requests.append((opcode, unique, request))

    def _handle_request(
        self, opcode: int, unique: int, request: Request, *, may_start_eagerly: bool
    ) -> None:
        if opcode == Opcode.INTERRUPT:
            # The kernel restarts an interrupted wait for a lock, but no other request.
            if event := self._lock_waits.get(fuse.UINT64.unpack_from(request.body)[0]):
                event.set()
            return
        if self._own_lookups and opcode == Opcode.LOOKUP and request.body in self._own_lookups:
            self._tasks.start_task(
                self._reply_to_own_lookup(unique, self._own_lookups[request.body]())
            )
            return
        if _may_wait_for_lock(opcode, request):
            request.interrupted = self._lock_waits[unique] = asyncio.Event()
        if opcode not in self.handlers:
            self._send_reply(unique, errno.ENOSYS, b"")
            return
        try:
            result = self.handlers[opcode](request)
        except PROGRAM_ERRORS as error:
            self._send_reply(unique, error.errno or errno.EACCES, b"")
        else:
            if not isinstance(result, bytes):
                reply = self._await_reply(opcode, unique, request, result)
                if opcode == _WRITE and fuse.is_mapped_write(request.body):
                    self._mapped_writes.add(task := self._tasks.start_task(reply))
                    task.add_done_callback(self._mapped_writes.remove)
                elif opcode in _RESIZING_OPCODES:
                    self.resize_counts[request.inode] += 1
                    task = self._tasks.start_task(reply)
                    task.add_done_callback(lambda _: self._end_resize(request.inode))
                elif may_start_eagerly and self.handlers[opcode] in self.eager_handlers:
                    self._tasks.start_eagerly(reply)
                else:
                    self._tasks.start_task(reply)
            elif opcode not in _OPCODES_WITHOUT_REPLY:
                self._send_reply(unique, 0, result)

    def _end_resize(self, inode: int) -> None:
        self.resize_counts -= collections.Counter([inode])

    async def _reply_to_own_lookup(self, unique: int, result: Coroutine[Any, Any, bytes]) -> None:
        try:
            self._send_reply(unique, 0, await result)
        except PROGRAM_ERRORS as error:
            self._send_reply(unique, error.errno or errno.EACCES, b"")

    async def _await_reply(
        self, opcode: int, unique: int, request: Request, result: Coroutine[Any, Any, bytes]
    ) -> None:
        is_gated = not request.interrupted and _may_call_peers(request)  # `Locks` has that gate.
        started_at = time.monotonic()
        while True:
            try:
                gated = self.gate.run_request(result, request.pid) if is_gated else result
                code, reply = 0, await gated
            except PROGRAM_ERRORS as error:
                code, reply = error.errno or errno.EACCES, b""
            if code != REFUSAL_ERRNO:
                break
            identity = (opcode, request.pid, request.inode, request.body)
            if not await self.refused_requests.wait_for_retry(*identity, started_at):
                code = errno.EINTR
                break
            repeated = self.handlers[opcode](request)
            assert not isinstance(repeated, bytes)
            result = repeated
        self._send_reply(unique, code, reply)

    def _send_reply(self, unique: int, code: int, body: bytes | memoryview) -> None:
        self._lock_waits.pop(unique, None)
        header = fuse.OUT_HEADER.pack(fuse.OUT_HEADER.size + len(body), -code, unique)
        try:  # noqa: SIM105  A context manager costs microseconds in cold caches.
            os.writev(self._descriptor, [header, body])
        except FileNotFoundError:  # The connection has been aborted.
            pass
