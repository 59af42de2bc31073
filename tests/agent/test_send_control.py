"""The pacing of copies against a model of their queues, and their compression."""

import asyncio
import contextlib
import socket
import statistics
import struct
from unittest.mock import Mock

import numpy as np
import pytest

from tests.agent.caches import NodePair, capture_pages, create_pages, damage_page, read_pages
from tideover.agent.cache import send_control
from tideover.agent.cache.cores import RankCores
from tideover.agent.cache.pacing import Pacer
from tideover.agent.cache.page_store import create_scratch, create_stream
from tideover.paging.kernel.page_streams import FRAME_BUFFER_BYTES, MIN_BACKLOG_BYTES
from tideover.paging.slots import PAGE_BYTES
from tideover.protocol import events

INTERVAL_SECONDS, SOCKET_BUFFER_BYTES = 0.1, 16 << 20
PAGE_COUNT = 3000


def simulate_copies(capacities, start_indices, foreign_seconds=0.0):
    """Return the mean share of its link of each copy, and their common mean delay."""
    pacers, queues = [Pacer() for _ in capacities], np.zeros(len(capacities))
    capacities, shares, delays = np.array(capacities), [], []
    for index in range(300):
        rates = [
            (pacer.rate or 1.5 * capacity) * (index >= start_index)
            for pacer, capacity, start_index in zip(pacers, capacities, start_indices, strict=True)
        ]
        previous_seconds, offered = sum(queues / capacities), np.array(rates) * INTERVAL_SECONDS
        delivered = np.minimum(queues + offered, capacities * INTERVAL_SECONDS)
        queues = np.minimum(queues + offered - delivered, SOCKET_BUFFER_BYTES)
        delays.append(foreign_seconds + min(previous_seconds, sum(queues / capacities)))
        for pacer, byte_count in zip(pacers, delivered, strict=True):
            if byte_count:
                pacer.update_rate(INTERVAL_SECONDS, byte_count / INTERVAL_SECONDS, delays[-1])
        shares.append(delivered / capacities / INTERVAL_SECONDS)
    return np.mean(shares[100:], axis=0), statistics.mean(delays[100:])


@pytest.mark.parametrize("rate", [20e6, 170e6, 3e9])
@pytest.mark.parametrize("start_indices", [(0,), (0, 0), (0, 3), (0, 40)])
def test_opposite_copies_fill_their_links_with_a_short_queue(rate, start_indices):
    shares, delay_seconds = simulate_copies([rate] * len(start_indices), start_indices)
    assert min(shares) > 0.8
    assert delay_seconds < 0.005 + 2e6 / rate


def test_copy_does_not_starve_behind_the_queue_of_other_traffic():
    assert simulate_copies([170e6], [0], foreign_seconds=0.2)[0] > 0.7


@pytest.mark.parametrize(
    ("is_urgent", "idle_seconds", "is_compressed"),
    [(False, 0, False), (False, 1e3, True), (True, 0, True)],
)
def test_stream_is_paced_unless_urgent_and_compresses_only_with_spare_time(
    monkeypatch, is_urgent, idle_seconds, is_compressed
):
    samples = []

    def read_sample(connection):
        samples.append(read_tcp_sample(connection))
        return send_control.TcpSample(100_000, len(samples) << 20, 1, 100)

    async def run(connection):
        control = send_control.SendControl(RankCores(), Mock(start=asyncio.create_task))
        control.is_urgent, stream = is_urgent, create_stream(connection)
        with control.control_stream(connection, stream):
            while len(samples) < 30:
                await asyncio.sleep(0.01)
        assert stream.min_backlog_bytes == (MIN_BACKLOG_BYTES if is_compressed else -1)

    read_tcp_sample = send_control.read_tcp_sample
    assert send_control.read_idle_seconds()
    monkeypatch.setattr(send_control, "read_tcp_sample", read_sample)
    monkeypatch.setattr(send_control, "read_idle_seconds", lambda: {0: idle_seconds * len(samples)})
    connection = Mock()
    listener = socket.create_server(("127.0.0.1", 0))
    with listener, socket.create_connection(listener.getsockname()) as real:
        assert send_control.get_remote_host(real) is None
        monkeypatch.setattr(send_control, "get_remote_host", lambda _: "peer")
        connection.getsockopt, connection.fileno = real.getsockopt, real.fileno
        connection.setsockopt.side_effect = real.setsockopt
        asyncio.run(run(connection))
    assert samples[-1].acknowledged_bytes == 1 and samples[-1].min_round_trip_microseconds < 1e7
    assert connection.setsockopt.called != is_urgent


def create_mixed_pages():
    """Return runs of pages that shrink to a tenth, and of pages that do not shrink."""
    pages = np.frombuffer(create_pages(range(1, PAGE_COUNT + 1)), np.uint8).reshape(PAGE_COUNT, -1)
    pages = pages.copy()
    pages[:1500, 400:] = pages[2001:2500:3, 400:] = 7
    return pages.tobytes()


@pytest.fixture
def nodes(tmp_path):
    """The source compresses every frame that it may."""

    def control_stream(connection, stream):
        stream.min_backlog_bytes = 0
        return contextlib.nullcontext()

    nodes = NodePair(tmp_path)
    nodes.source.send_control = Mock(control_stream=control_stream)
    return nodes


@pytest.mark.parametrize("budgets", [(1 << 30, 1 << 30), (4 << 20, 1 << 30), (1 << 30, 4 << 20)])
@pytest.mark.parametrize("capped_name", [None, "inbound", "outbound"])
def test_compressed_and_plain_frames_give_the_same_pages(nodes, budgets, capped_name):
    async def run():
        copy, page_count = await nodes.fetch(
            await capture_pages(nodes.source.cache, ("a", 0), data)
        )
        assert await read_pages(nodes.target.cache, copy) == [data]
        assert 1500 < page_count < 1800

    data = create_mixed_pages()
    for node, budget_bytes in zip((nodes.source, nodes.target), budgets, strict=True):
        node.cache.pool.memory_budget_bytes = budget_bytes
        if capped_name:
            getattr(node, capped_name).bytes_per_second = 1e12
    asyncio.run(run())


def test_damaged_page_in_a_compressed_frame_is_reported_on_both_sides(nodes):
    async def run():
        bundle = await capture_pages(nodes.source.cache, ("a", 0), create_mixed_pages())
        damage_page(nodes.source.cache, bundle, 5)
        assert (await nodes.fetch(bundle))[0] is None
        assert nodes.target.events[-1].cause == "corrupt"
        assert events.BundleCorrupt(bundle.key) in nodes.source.events

    asyncio.run(run())


@pytest.mark.parametrize(
    "frame",
    [
        struct.pack("II", 0, 0),
        struct.pack("II", 1, FRAME_BUFFER_BYTES + 1),
        struct.pack("IIB", 1, 1, 0),
        struct.pack("IIH", 1, 2, PAGE_BYTES),
        struct.pack("IIH3s", 1, 5, 3, b"\x0f\xff\xff"),
    ],
)
def test_malformed_frame_is_an_error_of_the_connection(nodes, frame):
    store, (near, far) = nodes.target.cache.page_store, socket.socketpair()
    with near, far, store.allocate_slots(1) as slots, pytest.raises(OSError, match="Protocol"):
        far.sendall(frame)
        store.receive_pages(create_stream(near), slots, np.frombuffer(create_scratch(1), np.int64))
