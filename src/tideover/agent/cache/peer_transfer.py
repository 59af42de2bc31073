"""Copies bundles between nodes: `sendfile` to `recv_into`, over several streams, in threads.

Each stream carries one share of the parts:

1. Sender: the sizes of all pieces and the number of streams, or None if the bundle is missing.
2. Receiver: the digests that the share's parts have in its base, an earlier bundle of the group.
3. Sender: each part's digest, followed by its bytes unless the base has them. Then the entries.
4. Receiver: whether the bytes matched.
"""

import asyncio
import contextlib
import mmap
import os
import socket
import struct
import threading
from collections.abc import Callable

import msgspec

from tideover.agent.cache.buffers import Buffer, CacheTruncatedError, get_capacity
from tideover.agent.cache.bundles import Bundle, Part, create_entries, split_parts
from tideover.agent.cache.capacity import belongs_on_disk, check_replica_room
from tideover.agent.context import NodeContext
from tideover.connections.framing import (
    encode_frame,
    receive_frame,
    receive_frame_blocking,
    receive_into_blocking,
)
from tideover.connections.requests import PiecesRequest
from tideover.errors import CorruptDataError
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import Source
from tideover.store.checkpoints import PieceEntry
from tideover.store.digests import PART_BYTES, PART_DIGEST_BYTES, compute_part_digest, get_part
from tideover.support.alignment import round_up
from tideover.support.tasks import gather_all, run_in_thread

# On a capped link, a stream must not be silent for as long as a whole part takes.
PACED_BYTES = 512 << 10
# The receiver may have to allocate its buffers before it reads.
SENDER_TIMEOUTS = 12
_TC_PRIO_BULK = 2  # See tc-prio(8).

_Layout = tuple[list[int], int]
_layout_decoder: msgspec.msgpack.Decoder[_Layout | None] = msgspec.msgpack.Decoder(_Layout | None)
_digests_decoder = msgspec.msgpack.Decoder(list[bytes])
_entries_decoder = msgspec.msgpack.Decoder(list[PieceEntry])
_verdict_decoder = msgspec.msgpack.Decoder(bool)


class BundleMissingError(Exception):
    """The source does not hold the bundle."""


class _BaseCorruptError(Exception):
    """A part of the base no longer has its digest."""


async def send_pieces(
    context: NodeContext, connection: socket.socket, request: PiecesRequest
) -> None:
    """Serve one stream. `sendfile` reads the pages late, so they stay pinned until the verdict."""
    if request.key not in context.cache.bundles:
        await context.network.reply(connection, None)
        return
    bundle = context.cache.pin(request.key)
    bundle.share_count = bundle.share_count or context.cache.cores.choose_share_count()
    stream_count = bundle.share_count
    shares = split_parts(bundle.byte_counts, stream_count)
    parts = [part for share in shares[request.share_index :][:1] for part in share]
    call_bytes = PACED_BYTES if context.outbound.bytes_per_second else PART_BYTES

    def send_bytes() -> None:
        connection.sendall(encode_frame((bundle.byte_counts, stream_count)))
        base_digests = receive_frame_blocking(connection, _digests_decoder)
        for part, base_digest in zip(parts, base_digests, strict=False):
            digest = bundle.hash_part(part, bundle.part_digests)
            if digest == base_digest:
                connection.sendall(digest)
                continue
            offset = part[1] * PART_BYTES
            end = min(offset + PART_BYTES, bundle.byte_counts[part[0]])
            connection.sendall(digest, socket.MSG_MORE)
            descriptor = bundle.buffers[part[0]].descriptor
            while offset < end:
                byte_count = min(call_bytes, end - offset)
                context.outbound.consume(byte_count)
                sent_bytes = os.sendfile(connection.fileno(), descriptor, offset, byte_count)
                if not sent_bytes:
                    raise CacheTruncatedError(f"a file of the piece cache ends at byte {offset}")
                offset += sent_bytes

    def exchange_digests(entries: list[PieceEntry]) -> bool:
        connection.sendall(encode_frame(entries))
        return receive_frame_blocking(connection, _verdict_decoder)

    with connection, context.cache.unpinning(bundle):
        _make_blocking(connection, SENDER_TIMEOUTS * context.network.timeout_seconds)
        lower_priority(connection)
        await context.cache.cores.run_share(request.share_index, send_bytes)
        if not await run_in_thread(exchange_digests, await bundle.entries):
            await context.cache.verify(bundle)


class PeerFetch:
    """Fetches one bundle from one node. Unchanged parts are not transferred.

    Attributes:
        buffers: The buffers acquired so far, by piece index. The caller owns them.
        part_digests: Those of the parts in the buffers.
    """

    def __init__(self, context: NodeContext, key: BundleKey, source: Source) -> None:
        self.buffers: dict[int, Buffer] = {}
        self.part_digests: dict[Part, bytes] = {}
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
        cache = self._context.cache
        if base := cache.pin_newest(self._key[1]):
            with cache.unpinning(base):
                try:
                    return await self._fetch(base, verify_entries)
                except _BaseCorruptError:
                    cache.report_corruption(base)
        return await self._fetch(None, verify_entries)

    async def _fetch(
        self, base: Bundle | None, verify_entries: Callable[[list[PieceEntry]], None]
    ) -> list[PieceEntry]:
        try:
            first, (byte_counts, stream_count) = await self._open_stream(0)
            if self._key[1] not in self._context.cache.local_groups:
                bundle_bytes = sum(map(get_capacity, byte_counts))
                check_replica_room(self._context, bundle_bytes)
                self._context.cache.incoming_bytes[self] = bundle_bytes
            shares = split_parts(byte_counts, stream_count)
            locks = [threading.Lock() for _ in byte_counts]
            pool = self._context.cache.pool
            is_for_disk = belongs_on_disk(self._context, self._key[1], byte_counts)
            acquire = pool.acquire_preferring_disk if is_for_disk else pool.acquire

            def get_target(part: Part) -> memoryview:
                index, byte_count = part[0], byte_counts[part[0]]
                with locks[index]:
                    if index not in self.buffers:
                        self.buffers[index] = acquire(byte_count)
                return get_part(self.buffers[index].view[:byte_count], part[1])

            async def receive_share(share_index: int) -> list[PieceEntry]:
                connection = (await self._open_stream(share_index))[0] if share_index else first
                arguments = (connection, shares[share_index], base, get_target)
                cores = self._context.cache.cores
                return await cores.run_share(share_index, self._receive, *arguments)

            results = await gather_all(map(receive_share, range(len(shares))))
            entries = create_entries(byte_counts, self.part_digests)
            is_valid = entries == results[0]
            for connection in self._connections:
                with contextlib.suppress(OSError):  # The sender may have stopped waiting.
                    connection.sendall(encode_frame(is_valid or connection is not first))
            if not is_valid:
                raise CorruptDataError(f"the copy from {self._source.node_id} has a wrong digest")
            verify_entries(entries)
            return entries
        finally:
            self._context.cache.incoming_bytes.pop(self, None)
            while self._connections:
                self._connections.pop().close()

    async def _open_stream(self, share_index: int) -> tuple[socket.socket, _Layout]:
        network, request = self._context.network, PiecesRequest(self._key, share_index)
        connection = await network.connect(self._source.node_id, self._source.address, request)
        self._connections.append(connection)
        if self._is_cancelled:
            raise ConnectionAbortedError("the fetch was cancelled")
        async with asyncio.timeout(network.timeout_seconds):
            layout = await receive_frame(connection, _layout_decoder)
        if layout is None:
            raise BundleMissingError(f"{self._source.node_id} does not hold it")
        _make_blocking(connection, network.timeout_seconds)
        return connection, layout

    def _receive(
        self,
        connection: socket.socket,
        parts: list[Part],
        base: Bundle | None,
        get_target: Callable[[Part], memoryview],
    ) -> list[PieceEntry]:
        """Return the sender's entries."""
        base_digests = [base.part_digests.get(part, b"") if base else b"" for part in parts]
        connection.sendall(encode_frame(base_digests))
        digest = bytearray(PART_DIGEST_BYTES)
        staging = memoryview(mmap.mmap(-1, PART_BYTES, flags=mmap.MAP_PRIVATE))
        for part, base_digest in zip(parts, base_digests, strict=True):
            target, buffer = get_target(part), self.buffers[part[0]]
            if not buffer.is_in_memory:
                target = staging[: len(target)]
            receive_into_blocking(connection, memoryview(digest))
            if base is not None and digest == base_digest:
                # A reused buffer may still have the part from an even earlier checkpoint.
                if compute_part_digest(target) != digest:
                    target[:] = base.get_part(part)
                    if compute_part_digest(target) != digest:
                        raise _BaseCorruptError
                self.part_digests[part] = base_digest
            else:
                self._context.inbound.consume(len(target))
                receive_into_blocking(connection, target)
                self._context.received_bytes += len(target)
                self.part_digests[part] = compute_part_digest(target)
            if not buffer.is_in_memory:
                padded = staging[: round_up(len(target), mmap.PAGESIZE)]
                buffer.write_to_disk(part[1] * PART_BYTES, padded)
        return receive_frame_blocking(connection, _entries_decoder)


def lower_priority(connection: socket.socket) -> None:
    """Let the ranks' messages pass this connection's packets in a queue that has priorities."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_PRIORITY, _TC_PRIO_BULK)


def _make_blocking(connection: socket.socket, timeout_seconds: float) -> None:
    """Use the kernel's timeouts, with which one call can move a whole part."""
    connection.setblocking(True)
    timeout = struct.pack("ll", int(timeout_seconds), int(timeout_seconds % 1 * 1e6))
    for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
        connection.setsockopt(socket.SOL_SOCKET, option, timeout)
