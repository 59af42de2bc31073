"""Serves one stream of another node's fetch of a bundle.

1. Sender: the `Layout`, or None if the bundle is missing.
2. Receiver: a `PartOrder` or a `PageOrder`, which the sender answers with the bare bytes or
   with the frames of `page_streams`. It repeats this, and may be one order ahead.
3. Receiver: the `Verdict`.
"""

import os
import socket
import struct

import msgspec
import numpy as np

from tideover.agent.cache.buffers import CacheTruncatedError
from tideover.agent.cache.bundles import Bundle
from tideover.agent.cache.page_store import create_stream
from tideover.agent.context import NodeContext
from tideover.connections.framing import ProtocolError, encode_frame, receive_frame_blocking
from tideover.connections.requests import PiecesRequest
from tideover.paging.kernel.page_streams import Stream
from tideover.paging.slots import PAGE_BYTES
from tideover.store.checkpoints import PieceEntry
from tideover.store.digests import PART_BYTES
from tideover.store.throttle import TokenBucket

# On a capped link, a stream must not be silent for as long as a whole order takes.
PACED_BYTES = 512 << 10
UNPACED_BYTES = 1 << 30
# The receiver may have to allocate its buffers before it reads.
SENDER_TIMEOUTS = 12
# For a bundle that is being captured. The receiver waits one failure timeout longer.
CAPTURE_TIMEOUTS = 4
_TC_PRIO_BULK = 2  # See tc-prio(8).


class Layout(msgspec.Struct, frozen=True, array_like=True):
    """See `BundlePages.changed_count`."""

    entries: list[PieceEntry]
    changed_count: int | None


class PartOrder(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Asks for one part of a piece. See `store.digests`."""

    piece_index: int
    part_index: int


class PageOrder(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Asks for pages by the 32-bit `indices` of their digests in a piece."""

    piece_index: int
    indices: bytes


class Verdict(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Ends the stream. The sender verifies its own copy unless the bytes were valid."""

    is_valid: bool


_Order = PartOrder | PageOrder | Verdict
_order_decoder: msgspec.msgpack.Decoder[_Order] = msgspec.msgpack.Decoder(_Order)


async def send_pieces(
    context: NodeContext, connection: socket.socket, request: PiecesRequest
) -> None:
    """Serve one stream. `sendfile` reads the pages late, so they stay pinned until the verdict."""
    cache = context.cache
    if request.awaits_capture:
        await cache.wait_for_bundle(request.key, CAPTURE_TIMEOUTS * context.network.timeout_seconds)
    if request.key not in cache.bundles:
        await context.network.reply(connection, None)
        return
    with connection, cache.unpinning(bundle := cache.pin(request.key)), cache.count_transfer():
        entries = await bundle.entries
        if bundle.is_corrupt:
            await context.network.reply(connection, None)
            return
        make_blocking(connection, SENDER_TIMEOUTS * context.network.timeout_seconds)
        lower_priority(connection)
        layout, stream = Layout(entries, bundle.pages.changed_count), create_stream(connection)
        arguments = (context, connection, stream, bundle, layout)
        with context.send_control.control_stream(connection, stream):
            is_valid = await cache.cores.run_share(request.share_index, _serve_orders, *arguments)
        if not is_valid:
            await cache.verify(bundle)


def _serve_orders(
    context: NodeContext, connection: socket.socket, stream: Stream, bundle: Bundle, layout: Layout
) -> bool:
    """Return the verdict."""
    store = context.cache.page_store
    call_pages = get_call_bytes(context.outbound) // PAGE_BYTES
    connection.sendall(encode_frame(layout))
    with store.index.hold_locations():
        while True:
            order = receive_frame_blocking(connection, _order_decoder)
            if isinstance(order, Verdict):
                return order.is_valid
            try:
                if isinstance(order, PartOrder):
                    _send_part(context, connection, bundle, order)
                    continue
                ids = bundle.pages.ids[order.piece_index][np.frombuffer(order.indices, np.int32)]
            except (IndexError, ValueError) as error:
                raise ProtocolError(f"an order exceeds the bundle {bundle.key}: {error}") from error
            locations = store.index.get_locations(ids)
            for start in range(0, len(ids), call_pages):
                context.outbound.consume(min(call_pages, len(ids) - start) * PAGE_BYTES)
                store.send_pages(stream, locations[start : start + call_pages])


def _send_part(
    context: NodeContext, connection: socket.socket, bundle: Bundle, order: PartOrder
) -> None:
    offset = order.part_index * PART_BYTES
    end = min(offset + PART_BYTES, bundle.byte_counts[order.piece_index])
    descriptor = bundle.buffers[order.piece_index].descriptor
    while offset < end:
        byte_count = min(get_call_bytes(context.outbound), end - offset)
        context.outbound.consume(byte_count)
        sent_bytes = os.sendfile(connection.fileno(), descriptor, offset, byte_count)
        if not sent_bytes:
            raise CacheTruncatedError(f"a file of the piece cache ends at byte {offset}")
        offset += sent_bytes


def get_call_bytes(bucket: TokenBucket) -> int:
    """Return the most that one call may move on the link that `bucket` limits."""
    return PACED_BYTES if bucket.bytes_per_second else UNPACED_BYTES


def lower_priority(connection: socket.socket) -> None:
    """Let the ranks' messages pass this connection's packets in a queue that has priorities."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_PRIORITY, _TC_PRIO_BULK)


def make_blocking(connection: socket.socket, timeout_seconds: float) -> None:
    """Use the kernel's timeouts, with which one call can move many pages."""
    connection.setblocking(True)
    timeout = struct.pack("ll", int(timeout_seconds), int(timeout_seconds % 1 * 1e6))
    for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
        connection.setsockopt(socket.SOL_SOCKET, option, timeout)
