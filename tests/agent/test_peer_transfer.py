"""Copies between two caches over socket pairs."""

import asyncio
import socket
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from tideover.agent.cache.buffers import BufferPool
from tideover.agent.cache.bundles import Bundle, BundleCache
from tideover.agent.cache.cores import MIN_SHARE_COUNT
from tideover.agent.cache.peer_transfer import PeerFetch, send_pieces
from tideover.errors import CorruptDataError
from tideover.protocol import events
from tideover.store.digests import PART_BYTES, compute_piece_digest

PIECE = np.random.default_rng(0).bytes(9 * PART_BYTES + 11)
CHANGED_PIECE = PIECE[:PART_BYTES] + b"changed" + PIECE[PART_BYTES + 7 :]


class NodePair:
    def __init__(self, directory):
        self.senders = []
        network = SimpleNamespace(connect=self.connect, timeout_seconds=60)
        self.source, self.target = (
            Mock(network=network, events=[], received_bytes=0) for _ in range(2)
        )
        for node in (self.source, self.target):
            node.cache = BundleCache(BufferPool(1 << 30, directory), node.events.append)
            node.settings.parameters.replica_count = 2
            node.settings.memory_share = 1.0

    async def connect(self, node_id, address, request):
        near, far = socket.socketpair()
        near.setblocking(False)
        self.senders.append(asyncio.create_task(send_pieces(self.source, far, request)))
        return near

    async def capture(self, checkpoint_id, piece, is_wave=False):
        cache = self.source.cache
        bundle = Bundle((checkpoint_id, 0), [cache.pool.acquire(len(piece))], [len(piece)])
        bundle.is_wave = is_wave
        bundle.get_view(0)[:] = piece
        cache.add_unhashed(bundle)
        await cache.compute_digests(bundle)
        return bundle

    async def fetch(self, source_bundle):
        """Return the copy, and the number of bytes that crossed the link."""
        self.source.outbound.reset_mock()
        fetch = PeerFetch(self.target, source_bundle.key, Mock())
        try:
            entries = await fetch.run(lambda entries: None)
        finally:
            await asyncio.gather(*self.senders, return_exceptions=True)
        bundle = Bundle(source_bundle.key, [fetch.buffers[0]], source_bundle.byte_counts)
        bundle.part_digests = fetch.part_digests
        self.target.cache.add_verified(bundle, entries)
        assert entries[0].digest == compute_piece_digest(bundle.get_view(0))
        return bundle, sum(call.args[0] for call in self.source.outbound.consume.call_args_list)


@pytest.fixture
def nodes(tmp_path):
    return NodePair(str(tmp_path))


def test_only_the_changed_parts_cross_the_link(nodes):
    async def run():
        first, sent_bytes = await nodes.fetch(await nodes.capture("a", PIECE))
        assert (bytes(first.get_view(0)), sent_bytes) == (PIECE, len(PIECE))
        assert len(nodes.senders) == MIN_SHARE_COUNT
        grown_piece = CHANGED_PIECE + bytes(PART_BYTES)
        second, sent_bytes = await nodes.fetch(await nodes.capture("b", grown_piece))
        assert (bytes(second.get_view(0)), sent_bytes) == (grown_piece, 2 * PART_BYTES + 11)

    asyncio.run(run())


def test_corrupt_base_is_reported_and_not_copied(nodes):
    async def run():
        base, _ = await nodes.fetch(await nodes.capture("a", PIECE))
        base.get_view(0)[5] ^= 1
        copy, _ = await nodes.fetch(await nodes.capture("b", CHANGED_PIECE))
        assert bytes(copy.get_view(0)) == CHANGED_PIECE
        assert events.BundleCorrupt(base.key) in nodes.target.events

    asyncio.run(run())


def test_corruption_in_the_last_stream_is_reported_on_both_sides(nodes):
    async def run():
        bundle = await nodes.capture("a", PIECE)
        bundle.get_view(0)[-1] ^= 1
        with pytest.raises(CorruptDataError, match="wrong digest"):
            await nodes.fetch(bundle)
        assert nodes.source.events.count(events.BundleCorrupt(bundle.key)) == 1

    asyncio.run(run())
