"""Fetches a bundle from another node: its pieces, and then the pages that this node lacks.

Each stream has a thread on one rank's core, and takes its orders from a common queue. `peer_sender`
describes the messages.
"""

import asyncio
import contextlib
import itertools
import mmap
import socket
import threading
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator
from typing import TypeVar

import msgspec

from tideover.agent.cache.arrivals import Arrival
from tideover.agent.cache.buffers import Buffer, get_capacity
from tideover.agent.cache.bundle_pages import Batch, BundlePages, interleave_batches, split_batches
from tideover.agent.cache.bundles import Bundle, Part, create_entries, list_parts
from tideover.agent.cache.capacity import belongs_on_disk, check_replica_room
from tideover.agent.cache.fetch_meter import FetchMeter
from tideover.agent.cache.page_index import PageIds, Positions
from tideover.agent.cache.page_store import create_scratch, create_stream
from tideover.agent.cache.peer_sender import (
    CAPTURE_TIMEOUTS,
    Layout,
    PageOrder,
    PartOrder,
    Verdict,
    get_call_bytes,
    make_blocking,
)
from tideover.agent.context import NodeContext
from tideover.connections.framing import encode_frame, receive_frame, receive_into_blocking
from tideover.connections.requests import PiecesRequest
from tideover.errors import CorruptDataError
from tideover.paging.kernel.page_streams import Stream
from tideover.paging.slots import MISSING, PAGE_BYTES
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import Source
from tideover.store.checkpoints import PieceEntry
from tideover.store.digests import PART_BYTES, compute_part_digest, get_part
from tideover.support.alignment import round_up
from tideover.support.tasks import gather_all

Item = TypeVar("Item")

_layout_decoder: msgspec.msgpack.Decoder[Layout | None] = msgspec.msgpack.Decoder(Layout | None)


class BundleMissingError(Exception):
    """The source does not hold the bundle."""


class PeerFetch:
    """Fetches one bundle from one node. The caller owns `buffers`, by piece index, and `pages`.

    Once `arrival` has a bundle, that owns them, and the caller has one reference to it.
    """

    def __init__(
        self, context: NodeContext, key: BundleKey, source: Source, *, awaits_capture: bool = False
    ) -> None:
        self.buffers: dict[int, Buffer] = {}
        self.pages = BundlePages(context.cache.page_store.index)
        self.meter = FetchMeter(0, time.monotonic())
        self.arrival = Arrival(context.cache, lambda: self.meter.remaining_count, self._prioritize)
        self._context = context
        self._key = key
        self._source = source
        self._connections: list[socket.socket] = []
        self._streams: list[socket.socket] = []  # The connections that have had the layout.
        self._is_cancelled, self._awaits_capture = False, awaits_capture
        self._reused: list[Positions] = []  # The pages that the node had before.
        self._piece_bytes = 0
        self._urgent_batches: deque[Batch] = deque()

    def cancel(self) -> None:
        """Make `run` raise `OSError` soon."""
        self._is_cancelled = True
        for connection in self._connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    async def run(self, verify_entries: Callable[[list[PieceEntry]], None]) -> list[PieceEntry]:
        """Return the entries of the verified pieces.

        The pages that the node already has are verified while the others arrive. A damaged one is
        missing afterwards, so the next fetch gets it.
        """

        def start_arrival() -> None:
            self.arrival.start_pages(self.create_bundle(entries))

        async def fetch_and_close() -> None:
            try:
                async with self._reporting_corruption():
                    await self._fetch_pages(None, start_arrival)
            except BaseException:
                self._is_cancelled = True
                raise
            finally:
                self.close()

        cache = self._context.cache
        try:
            entries = await self.fetch_pieces(verify_entries, expects_pages=True)
            verification = cache.verify_pages(self.pages, self._reused, lambda: self._is_cancelled)
            await gather_all([fetch_and_close(), verification])
            if self._is_cancelled:
                raise ConnectionAbortedError("the fetch was cancelled")
            return entries
        finally:
            self.close()

    async def fetch_pieces(
        self, verify_entries: Callable[[list[PieceEntry]], None], *, expects_pages: bool = False
    ) -> list[PieceEntry]:
        """Return the entries of the verified pieces. The caller ends with `close`.

        With `expects_pages`, the streams for the changed pages open meanwhile.
        """
        layout = await self._open_stream(0)
        verify_entries(layout.entries)
        self.pages.changed_count = layout.changed_count
        self._piece_bytes = sum(get_capacity(entry.byte_count) for entry in layout.entries)
        check_replica_room(self._context, self, self._key[1], self._piece_bytes)
        await self._add_streams(sum(entry.byte_count for entry in layout.entries))

        def add_pieces(pieces: list[memoryview]) -> None:
            self.pages.add_pieces(pieces)
            if expects_pages:
                self._reused = self.pages.select_present()

        async def index_pieces() -> None:
            pieces = await self._fetch_pieces(layout.entries)
            await self._context.cache.run_table_work(lambda: add_pieces(pieces), self._piece_bytes)

        page_count = layout.changed_count
        if page_count is None:
            page_count = sum(entry.page_count for entry in layout.entries)
        async with self._reporting_corruption():
            opening = self._add_streams(expects_pages * page_count * PAGE_BYTES)
            await gather_all([index_pieces(), opening])
        return layout.entries

    async def fetch_pages(self, indices: list[Positions] | None = None) -> None:
        """Fetch the pages that the node lacks, among the digests `indices` of each piece."""
        async with self._reporting_corruption():
            await self._fetch_pages(indices)

    def create_bundle(self, entries: list[PieceEntry]) -> Bundle:
        """Return a bundle of the fetched pieces, which is not hashed."""
        buffers = [self.buffers[index] for index in range(len(entries))]
        bundle = Bundle(self._key, buffers, [entry.byte_count for entry in entries])
        bundle.pages = self.pages
        return bundle

    def close(self) -> None:
        """No fetch is running."""
        self._context.cache.incoming_bytes.pop(self, None)
        self._close_streams(is_valid=True)

    def _prioritize(self, batches: list[Batch]) -> None:
        """Their pages are skipped when their first batches are due."""
        self.meter.add_pages(-sum(len(indices) for _, indices in batches), 0)
        self._urgent_batches += batches

    def _insert_urgent(self, batches: Iterator[Batch]) -> Iterator[Batch]:
        for batch in batches:
            with contextlib.suppress(IndexError):
                while True:
                    yield self._urgent_batches.popleft()
            yield batch

    async def _add_streams(self, byte_count: int) -> None:
        share_count = self._context.cache.cores.count_even_shares(byte_count)
        await gather_all(map(self._open_stream, range(len(self._connections), share_count)))

    @contextlib.asynccontextmanager
    async def _reporting_corruption(self) -> AsyncIterator[None]:
        try:
            yield
        except CorruptDataError as error:
            await self._report_corruption()
            message = f"the copy from {self._source.node_id} has a wrong digest"
            raise CorruptDataError(message) from error

    async def _report_corruption(self) -> None:
        """Use a new stream, since the sender may be writing to the others."""
        self._close_streams(is_valid=True)
        with contextlib.suppress(OSError, BundleMissingError):
            await self._open_stream(0)
        self._close_streams(is_valid=False)

    def _close_streams(self, *, is_valid: bool) -> None:
        self._streams.clear()
        while self._connections:
            with self._connections.pop() as connection, contextlib.suppress(OSError):
                connection.setblocking(False)
                connection.send(encode_frame(Verdict(is_valid)))

    async def _open_stream(self, share_index: int) -> Layout:
        network = self._context.network
        request = PiecesRequest(self._key, share_index, self._awaits_capture)
        connection = await network.connect(self._source.node_id, self._source.address, request)
        self._connections.append(connection)
        if self._is_cancelled:
            raise ConnectionAbortedError("the fetch was cancelled")
        timeout_count = 1 + CAPTURE_TIMEOUTS * self._awaits_capture
        async with asyncio.timeout(timeout_count * network.timeout_seconds):
            layout = await receive_frame(connection, _layout_decoder)
        if layout is None:
            raise BundleMissingError(f"{self._source.node_id} does not hold it")
        make_blocking(connection, network.timeout_seconds)
        self._streams.append(connection)
        return layout

    async def _run_streams(
        self, receive: Callable[[socket.socket, Iterator[Item]], None], items: list[Item]
    ) -> None:
        """Divide `items` among the streams as they become free. One failure ends all."""
        queue = deque(items[len(self._streams) :])

        def take_items() -> Iterator[Item]:
            with contextlib.suppress(IndexError):
                while True:
                    yield queue.popleft()

        def run_stream(connection: socket.socket, first_item: Item) -> None:
            try:
                receive(connection, itertools.chain([first_item], take_items()))
            except BaseException:
                queue.clear()
                raise

        streams = enumerate(zip(self._streams, items, strict=False))
        run_share = self._context.cache.cores.run_share
        await gather_all(run_share(index, run_stream, *pair) for index, pair in streams)

    async def _fetch_pieces(self, entries: list[PieceEntry]) -> list[memoryview]:
        context, byte_counts = self._context, [entry.byte_count for entry in entries]
        pool, locks = context.cache.pool, [threading.Lock() for _ in entries]
        is_for_disk = belongs_on_disk(context, self._key[1], byte_counts)
        acquire = pool.acquire_preferring_disk if is_for_disk else pool.acquire
        part_digests: dict[Part, bytes] = {}

        def receive_parts(connection: socket.socket, parts: Iterator[Part]) -> None:
            scratch = create_scratch(PART_BYTES // PAGE_BYTES)
            for index, part_index in parts:
                connection.sendall(encode_frame(PartOrder(index, part_index)))
                with locks[index]:
                    if index not in self.buffers:
                        self.buffers[index] = acquire(byte_counts[index])
                buffer = self.buffers[index]
                target = get_part(buffer.view[: byte_counts[index]], part_index)
                target = target if buffer.is_in_memory else scratch[: len(target)]
                context.inbound.consume(len(target))
                receive_into_blocking(connection, target)
                context.received_bytes += len(target)
                part_digests[index, part_index] = compute_part_digest(target)
                if not buffer.is_in_memory:
                    padded = scratch[: round_up(len(target), mmap.PAGESIZE)]
                    buffer.write_to_disk(part_index * PART_BYTES, padded)

        await self._run_streams(receive_parts, list_parts(byte_counts))
        page_counts = [entry.page_count for entry in entries]
        if create_entries(byte_counts, page_counts, part_digests) != entries:
            raise CorruptDataError("a piece has a wrong digest")
        return [self.buffers[index].view[:count] for index, count in enumerate(byte_counts)]

    async def _fetch_pages(
        self, indices: list[Positions] | None, handle_start: Callable[[], None] = lambda: None
    ) -> None:
        context, store = self._context, self._context.cache.page_store

        def select_missing() -> list[PageIds]:
            if indices is None:
                store.index.collect_garbage()
                return self.pages.select_missing()
            return self.pages.select_missing_among(indices)

        def send_order(connection: socket.socket, batch: Batch) -> PageIds:
            piece_index, indices = batch
            ids = self.pages.ids[piece_index][indices]
            # A concurrent fetch may have brought some meanwhile.
            is_missing = store.index.get_locations(ids) == MISSING
            connection.sendall(encode_frame(PageOrder(piece_index, indices[is_missing].tobytes())))
            missing_ids: PageIds = ids[is_missing]
            self.meter.add_pages(len(ids) - len(missing_ids), 0)
            return missing_ids

        def receive_batches(connection: socket.socket, batches: Iterator[Batch]) -> None:
            stream, ordered = create_stream(connection), None
            for batch in self._insert_urgent(batches):
                previous, ordered = ordered, send_order(connection, batch)
                if previous is not None:
                    self._receive_pages(stream, previous)
            if ordered is not None:
                self._receive_pages(stream, ordered)

        selections = await context.cache.run_table_work(select_missing)
        context.cache.note_fetch(self._key[1], self.pages)
        missing_count = sum(map(len, selections))
        missing_bytes = missing_count * PAGE_BYTES
        check_replica_room(context, self, self._key[1], self._piece_bytes + missing_bytes)
        await self._add_streams(missing_bytes)
        # The whole job waits for a capture, whose slots and cores the pages would take.
        await context.cache.wait_for_captures(context.network.timeout_seconds)
        self.meter = FetchMeter(missing_count, time.monotonic())
        handle_start()
        batches = interleave_batches(split_batches(selections, len(self._streams)))
        await self._run_streams(receive_batches, batches)

    def _receive_pages(self, stream: Stream, ids: PageIds) -> None:
        context, store = self._context, self._context.cache.page_store
        call_pages = get_call_bytes(context.inbound) // PAGE_BYTES
        digests = store.index.get_digests(ids)
        with store.allocate_slots(len(ids)) as slots:
            for start in range(0, len(ids), call_pages):
                part = slots[start : start + call_pages]
                context.inbound.consume(len(part) * PAGE_BYTES)
                stream.saved_bytes = 0
                store.receive_pages(stream, part, digests[start:])
                context.received_bytes += len(part) * PAGE_BYTES - stream.saved_bytes
                self.meter.add_pages(len(part), stream.saved_bytes)
            store.confirm_pages(ids, slots)
        if self in context.cache.incoming_bytes:
            context.cache.incoming_bytes[self] -= len(ids) * PAGE_BYTES
