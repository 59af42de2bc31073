"""Copies bundles between nodes: `sendfile` to `recv_into`, over several streams, in threads."""

import asyncio
import contextlib
import os
import socket
import struct
from collections.abc import Callable, Sequence

import msgspec
import xxhash

from tideover.errors import CorruptDataError
from tideover.node.buffers import Buffer
from tideover.node.bundles import split_indices
from tideover.node.context import NodeContext
from tideover.node.framing import (
    encode_frame,
    receive_frame,
    receive_frame_blocking,
    receive_into_blocking,
)
from tideover.node.requests import PiecesRequest
from tideover.node.tasks import gather_all, run_in_thread
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import Source
from tideover.store.checkpoints import PieceEntry

STREAM_COUNT = 4
# Small enough that the receiver hashes each part while it is still in the CPU's cache.
PART_BYTES = 512 << 10
# The receiver may have to allocate its buffers before it reads.
SENDER_TIMEOUTS = 12

_sizes_decoder: msgspec.msgpack.Decoder[list[int] | None] = msgspec.msgpack.Decoder(
    list[int] | None
)
_entries_decoder = msgspec.msgpack.Decoder(list[PieceEntry])
_verdict_decoder = msgspec.msgpack.Decoder(bool)


class BundleMissingError(Exception):
    """The source does not hold the bundle."""


async def send_pieces(
    context: NodeContext, connection: socket.socket, request: PiecesRequest
) -> None:
    """Serve one stream. `sendfile` reads the pages late, so they stay pinned until the verdict."""
    if request.key not in context.cache.bundles:
        await context.network.reply(connection, None)
        return
    bundle = context.cache.pin(request.key)
    if bundle.is_wave:
        context.cache.release(request.key)
    shares = split_indices(bundle.byte_counts, STREAM_COUNT)
    indices = [index for share in shares[request.share_index :][:1] for index in share]

    def send_bytes() -> None:
        connection.sendall(encode_frame(bundle.byte_counts))
        for index in indices:
            offset, end = 0, bundle.byte_counts[index]
            while offset < end:
                byte_count = min(PART_BYTES, end - offset)
                context.outbound.consume(byte_count)
                descriptor = bundle.buffers[index].descriptor
                offset += os.sendfile(connection.fileno(), descriptor, offset, byte_count)

    def exchange_digests(entries: list[PieceEntry]) -> bool:
        connection.sendall(encode_frame(entries))
        return receive_frame_blocking(connection, _verdict_decoder)

    with connection, context.cache.unpinning(bundle):
        _make_blocking(connection, SENDER_TIMEOUTS * context.network.timeout_seconds)
        await run_in_thread(send_bytes)
        if not await run_in_thread(exchange_digests, await bundle.entries):
            await context.cache.verify(bundle)


class PeerFetch:
    """Fetches one bundle from one node.

    Attributes:
        buffers: The buffers acquired so far, by piece index. The caller owns them.
    """

    def __init__(self, context: NodeContext, key: BundleKey, source: Source) -> None:
        self.buffers: dict[int, Buffer] = {}
        self._context = context
        self._key = key
        self._source = source
        self._connections: list[socket.socket] = []
        self._is_cancelled = False

    def cancel(self) -> None:
        """Make `run` raise `OSError` soon."""
        self._is_cancelled = True
        for connection in self._connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    async def run(self, verify_entries: Callable[[list[PieceEntry]], None]) -> list[PieceEntry]:
        """Return the entries of the verified pieces."""
        try:
            first, byte_counts = await self._open_stream(0)
            shares = split_indices(byte_counts, STREAM_COUNT)

            async def receive_share(share_index: int) -> list[PieceEntry]:
                connection = (await self._open_stream(share_index))[0] if share_index else first
                return await run_in_thread(
                    self._receive, connection, shares[share_index], byte_counts
                )

            results: list[list[PieceEntry]] = await gather_all(
                map(receive_share, range(len(shares)))
            )
            verify_entries(results[0])
            return results[0]
        finally:
            for connection in self._connections:
                connection.close()

    async def _open_stream(self, share_index: int) -> tuple[socket.socket, list[int]]:
        network, request = self._context.network, PiecesRequest(self._key, share_index)
        connection = await network.connect(self._source.node_id, self._source.address, request)
        self._connections.append(connection)
        if self._is_cancelled:
            raise ConnectionAbortedError("the fetch was cancelled")
        async with asyncio.timeout(network.timeout_seconds):
            byte_counts = await receive_frame(connection, _sizes_decoder)
        if byte_counts is None:
            raise BundleMissingError(f"{self._source.node_id} does not hold it")
        _make_blocking(connection, network.timeout_seconds)
        return connection, byte_counts

    def _receive(
        self, connection: socket.socket, indices: Sequence[int], byte_counts: list[int]
    ) -> list[PieceEntry]:
        digests = {}
        for index in indices:
            buffer = self.buffers[index] = self._context.cache.pool.acquire(byte_counts[index])
            view, hasher = buffer.view[: byte_counts[index]], xxhash.xxh3_128()
            for offset in range(0, len(view), PART_BYTES):
                part = view[offset : offset + PART_BYTES]
                self._context.inbound.consume(len(part))
                receive_into_blocking(connection, part)
                hasher.update(part)
            digests[index] = hasher.hexdigest()
        entries = receive_frame_blocking(connection, _entries_decoder)
        is_valid = all(entries[index].digest == digest for index, digest in digests.items())
        connection.sendall(encode_frame(is_valid))
        if not is_valid:
            raise CorruptDataError(f"the copy from {self._source.node_id} has a wrong digest")
        return entries


def _make_blocking(connection: socket.socket, timeout_seconds: float) -> None:
    """Use the kernel's timeouts, with which one call can move a whole part."""
    connection.setblocking(True)
    timeout = struct.pack("ll", int(timeout_seconds), int(timeout_seconds % 1 * 1e6))
    for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
        connection.setsockopt(socket.SOL_SOCKET, option, timeout)
