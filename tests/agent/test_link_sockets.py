"""Rank sockets beyond the agent's descriptors, which holders keep."""

import asyncio
import errno
import os
import select
import socket
from unittest.mock import Mock

from tests.agent.test_rank_links import GENERATION, create_plan
from tideover.agent.sandboxes import link_sockets, rank_links
from tideover.agent.sandboxes.link_sockets import LinkSockets
from tideover.connections.partition import Partition
from tideover.support.socket_holder import RESERVED_DESCRIPTOR_COUNT, HeldSocket, HolderLink


def create_connection():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def test_holders_count_lend_and_release_sockets(monkeypatch):
    monkeypatch.setattr(link_sockets, "get_descriptor_limit", lambda: RESERVED_DESCRIPTOR_COUNT + 2)

    async def run():
        holders, peers, held = [], [], []
        sockets = LinkSockets(1, Partition(), lambda end: holders.append(HolderLink(end.dup())))
        for index in range(4):
            near, far = create_connection()
            far.sendall(bytes(index + 1))
            select.select([near], [], [])
            peers.append(far)
            socket_id = sockets.add_socket(near, index // 3, index, is_initiator=True)
            assert (socket_id is None) == (index == 0) == (near.fileno() >= 0)
            if socket_id is not None:
                held.append(HeldSocket(holders[-1], socket_id))
        assert len(holders) == 2
        assert sockets.count_bytes([1], 5.0) == {0: [0, 6, 6, 2], 1: [0, 4, 4, 0]}

        sockets.close_groups([0, 1])  # The supervisor's references outlast the agent's.
        for item in held:
            assert item.socket_id in item.holder.list_readable()
            with item.borrow_socket() as connection:
                assert connection.recv(9) == bytes(held.index(item) + 2)
            assert item.socket_id not in item.holder.list_readable()
            item.close()
        assert [peer.recv(1) for peer in peers[1:]] == [b""] * 3
        assert [holder.channel.recv(1) for holder in holders] == [b""] * 2
        for connection in (*peers, *(holder.channel for holder in holders)):
            connection.close()

    asyncio.run(run())


def create_links(monkeypatch, connect):
    monkeypatch.setattr(rank_links, "MAX_CONNECTING_COUNT", 4)
    context, ranks = Mock(), [Mock(rank=rank) for rank in range(8)]
    context.settings.parameters.group_size, context.tasks.start = 8, asyncio.create_task
    context.settings.parameters.heartbeat_seconds, context.network.connect = 0, connect
    links = rank_links.RankLinks(context, "own", ranks, create_plan("peer"))
    links.attach(GENERATION, [])
    return links, context, ranks


def test_handshakes_are_bounded_and_skip_the_pairs_that_the_peer_has_connected(monkeypatch):
    async def run():
        source_ranks, may_finish, far_ends = [], asyncio.Event(), []

        def create_end():
            near, far = socket.socketpair()
            far_ends.append(far)
            return near

        async def connect(_node_id, _address, request):
            source_ranks.append(request.source_rank)
            await may_finish.wait()
            return create_end()

        links, _, ranks = create_links(monkeypatch, connect)
        for rank in ranks[:4]:
            links.connect(rank, 8)
        await asyncio.sleep(0)
        assert source_ranks == [0, 1]
        links.accept(create_end(), Mock(source_rank=8, target_rank=2))
        may_finish.set()
        await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})
        assert source_ranks == [0, 1, 3]
        links.detach()
        for connection in far_ends:
            connection.close()

    asyncio.run(run())


def test_lack_of_descriptors_is_no_failure_of_the_link(monkeypatch):
    async def run():
        near, far = socket.socketpair()
        errors = [OSError(errno.EMFILE, os.strerror(errno.EMFILE))]

        async def connect(*_):
            if errors:
                raise errors.pop()
            return near

        links, context, ranks = create_links(monkeypatch, connect)
        links.connect(ranks[0], 8)
        await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})
        assert not errors
        assert not context.submit.called
        links.detach()
        far.close()

    asyncio.run(run())
