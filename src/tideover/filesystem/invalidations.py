"""Sends invalidations to the kernel, from threads.

An invalidation waits, uninterruptibly, for locks that other requests hold. If the server were
killed meanwhile and that thread shared its descriptors, `/dev/fuse` would stay open, those requests
would never end, and nothing could end the process. So these threads have a descriptor table of
their own, with a clone of the device. The kernel then fails the server's requests as soon as its
other threads have exited. The same holds for a lookup in the server's own mount.
"""

import asyncio
import contextlib
import itertools
import os
import threading
from collections.abc import Callable

from tideover.filesystem.kernel_protocol import UINT64
from tideover.support.channel import create_socket_pair
from tideover.support.libc import Call, call_kernel

_CLONE_FILES = 0x400
_MAX_MESSAGE_BYTES = 2048


class InvalidationThreads:
    """`thread_count` threads that call `apply_message` with `descriptor` and each message."""

    def __init__(
        self,
        descriptor: int,
        thread_count: int,
        apply_message: Callable[[int, bytes], int] = os.write,
    ) -> None:
        self._socket, thread_socket = create_socket_pair()
        self._socket.setblocking(False)
        self._futures: dict[bytes, asyncio.Future[int]] = {}
        self._ids = itertools.count()
        self._send_mutex = asyncio.Lock()
        with thread_socket:
            _start_threads(thread_socket.fileno(), descriptor, thread_count, apply_message)
        asyncio.get_running_loop().add_reader(self._socket, self._receive_result)

    async def send_notification(self, notification: bytes) -> int:
        """Return the result once the kernel has applied `notification`, or 0 after an error."""
        loop, notification_id = asyncio.get_running_loop(), UINT64.pack(next(self._ids))
        self._futures[notification_id] = loop.create_future()
        future = self._futures[notification_id]
        async with self._send_mutex:  # The loop has one writer for each socket.
            await loop.sock_sendall(self._socket, notification_id + notification)
        return await future

    def _receive_result(self) -> None:
        reply = self._socket.recv(2 * UINT64.size)
        self._futures.pop(reply[: UINT64.size]).set_result(*UINT64.unpack(reply[UINT64.size :]))


def _start_threads(
    channel: int, device: int, thread_count: int, apply_message: Callable[[int, bytes], int]
) -> None:
    has_own_table = threading.Event()

    def start_thread(function: Callable[[], None]) -> None:
        threading.Thread(target=function, daemon=True).start()

    def write_notifications() -> None:
        while message := os.read(channel, _MAX_MESSAGE_BYTES):
            result = 0
            # It fails if the kernel has nothing cached, or if the connection has ended.
            with contextlib.suppress(OSError):
                result = apply_message(device, message[UINT64.size :])
            os.write(channel, message[: UINT64.size] + UINT64.pack(result))

    def run_first_thread() -> None:
        call_kernel(Call.UNSHARE, _CLONE_FILES)
        low, high = sorted((channel, device))
        for start, stop in ((3, low), (low + 1, high), (high + 1, (1 << 31) - 1)):
            os.closerange(start, stop)
        for _ in range(thread_count - 1):
            start_thread(write_notifications)
        has_own_table.set()
        write_notifications()

    start_thread(run_first_thread)
    has_own_table.wait()
