"""Two caches that are connected by socket pairs, and captures of pages without a sandbox."""

import asyncio
import os
import socket
import struct
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np

from tideover.agent.cache.buffers import BufferPool
from tideover.agent.cache.bundle_pages import get_page_digests
from tideover.agent.cache.bundles import Bundle, BundleCache
from tideover.agent.cache.page_index import list_slots
from tideover.agent.cache.page_store import create_scratch
from tideover.agent.cache.peer_sender import send_pieces
from tideover.agent.cache.send_control import SendControl
from tideover.agent.cache.transfers import Transfers
from tideover.checkpoint.pages import ABSENT, MAGIC, PAGE_BYTES, ZERO_DIGEST, ZERO_PAGE
from tideover.checkpoint.piece import PieceLabel, PieceWriter, compute_piece_bound
from tideover.paging import hash_pages
from tideover.paging.page_files import PageFiles
from tideover.paging.slots import DISK_SLOT, SLOT_MASK
from tideover.protocol.instructions import StartFetch
from tideover.store.throttle import TokenBucket
from tideover.support.libc import get_address


def create_pages(values):
    """Return a page for each value: zeros for 0, and random bytes that depend on any other."""
    return b"".join(
        np.random.default_rng(value).bytes(PAGE_BYTES) if value else bytes(PAGE_BYTES)
        for value in values
    )


def create_context(directory, memory_budget_bytes=1 << 30):
    async def call_store(function, *arguments):
        return function(*arguments)

    context = Mock(job_id="id", events=[], arrivals={}, received_bytes=0, call_store=call_store)
    context.outbound, context.inbound = TokenBucket(None), TokenBucket(None)
    context.submit, context.save_events = context.events.append, AsyncMock()
    context.cache = BundleCache(BufferPool(memory_budget_bytes, str(directory)), context.submit)
    context.send_control = SendControl(context.cache.cores, context.tasks)
    context.settings.parameters = Mock(heartbeat_seconds=0, replica_count=2)
    context.settings.memory_share = 1.0
    return context


async def add_bundle(cache, key, pieces, staging=None):
    byte_counts = list(map(len, pieces))
    bundle = Bundle(key, list(map(cache.pool.acquire, byte_counts)), byte_counts, staging)
    for index, piece in enumerate(pieces):
        bundle.get_view(index)[:] = piece
    cache.add_unhashed(bundle)
    await cache.compute_digests(bundle)
    return bundle


async def stage_pages(cache, key, *contents, step_word=0):
    """Copy pages as the ranks do. Return a piece for each of `contents`, and the staging."""
    staging = await cache.open_staging(key[1], sum(map(len, contents)) // PAGE_BYTES)
    table, *files = staging.descriptors
    extents = np.frombuffer(os.pread(table, 1 << 24, 16), np.uint32).reshape(-1, 2)
    free_slots, page, pieces = iter(list_slots(extents).tolist()), create_scratch(1), []
    for index, content in enumerate(contents):
        base = get_page_digests(staging.base.get_view(index)) if staging.base else ()
        known, digests, locations = {ZERO_DIGEST, *map(bytes, base)}, [], []
        for offset in range(0, len(content), PAGE_BYTES):
            page[:] = content[offset : offset + PAGE_BYTES]
            digests.append(hash_pages(get_address(page), 1))
            locations.append(slot := ABSENT if digests[-1] in known else next(free_slots))
            if slot != ABSENT:
                os.pwrite(files[slot >= DISK_SLOT], page, (slot & SLOT_MASK) * PAGE_BYTES)
        count = len(digests)
        sequence = [ZERO_PAGE if item == ZERO_DIGEST else at for at, item in enumerate(digests)]
        tables = struct.pack(f"<{2 * count}IQQQ8s", *locations, *sequence, 0, count, count, MAGIC)
        section = b"".join(digests) + tables
        buffer = memoryview(bytearray(compute_piece_bound(len(section), PAGE_BYTES)))
        writer = PieceWriter(buffer, PieceLabel("id", *key, index), 0)
        writer.add_section("pages", section)
        if step_word:
            writer.add_section("group", msgspec.msgpack.encode({"steps": [step_word]}))
        pieces.append(buffer[: writer.finish()])
    return pieces, staging


async def capture_pages(cache, key, *contents, **options):
    return await add_bundle(cache, key, *await stage_pages(cache, key, *contents, **options))


async def read_pages(cache, bundle):
    """Return the content of each piece, as a restore reads it."""
    async with cache.open_pages(bundle) as descriptors:
        files = PageFiles(descriptors)
        return [
            bytes(files.load_pages(index, 0, len(ids)))
            for index, ids in enumerate(bundle.pages.ids)
        ]


def damage_page(cache, bundle, page_index):
    """Overwrite a page of the first piece."""
    store = cache.page_store
    (slot,) = store.index.get_locations(bundle.pages.ids[0][[page_index]]).tolist()
    (page := create_scratch(1))[:] = b"\xee" * PAGE_BYTES
    os.pwrite(store.descriptors[slot >= DISK_SLOT], page, (slot & SLOT_MASK) * PAGE_BYTES)


class NodePair:
    def __init__(self, directory):
        self.senders = []
        self.source, self.target = (create_context(directory) for _ in range(2))
        self.source.network = self.target.network = SimpleNamespace(
            connect=self.connect, timeout_seconds=60
        )
        self.transfers = Transfers(self.target)

    async def connect(self, node_id, address, request):
        near, far = socket.socketpair()
        near.setblocking(False)
        self.senders.append(asyncio.create_task(send_pieces(self.source, far, request)))
        return near

    async def fetch(self, bundle):
        """Return the copy or None, and the number of pages that crossed the link."""
        target = self.target
        target.received_bytes, target.settings.piece_count = 0, len(bundle.buffers)
        self.transfers.start_fetch(StartFetch(bundle.key, Mock(), None))
        await target.tasks.start.call_args.args[0]
        await asyncio.gather(*self.senders, return_exceptions=True)
        page_count = (target.received_bytes - sum(bundle.byte_counts)) / PAGE_BYTES
        return target.cache.bundles.get(bundle.key), page_count
