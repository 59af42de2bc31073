"""Reads and writes that wait for the store or a peer, and the watch over the servers' links."""

import asyncio
import itertools
import os
import random
import socket
from unittest.mock import Mock

import pytest

from tests.file_storage.harness import MIB, wait_until
from tideover.agent.files import service
from tideover.connections.partition import Partition
from tideover.connections.requests import FileRequest
from tideover.filesystem import waits
from tideover.filesystem.content import chunk_pool
from tideover.filesystem.inputs import view
from tideover.protocol import events
from tideover.protocol.messages import Plan, PlanHeader, Route


async def test_inputs_are_read_in_an_outage_and_stored_after_a_restore(job, monkeypatch):
    """FILE-118."""
    monkeypatch.setattr(view, "SPAN_TIMEOUT_SECONDS", 0.01)
    paths = [job.launch_directory / f"forcing-{index}" for index in range(3)]
    for path in paths:
        path.write_text(path.name)
    group = await job.start()
    assert await group.host.get_status(bytes(paths[0]))
    job.observed_store.is_reachable = False
    for path in paths:
        assert await group.host.read(bytes(path), 0, 100) == path.name.encode()
    group = await job.restore(await job.take_checkpoint())
    job.observed_store.is_reachable = True
    await wait_until(lambda: not group.host._records.unrecorded_spans)

    for path in paths:
        path.unlink()
        assert await group.host.read(bytes(path), 0, 100) == path.name.encode()


async def test_write_is_refused_during_a_freeze_and_its_overdraft_is_bounded(job, monkeypatch):
    monkeypatch.setattr(chunk_pool, "MAX_PENDING_BYTES", 4 * MIB)
    monkeypatch.setattr(waits, "OVERDRAFT_DELAY_SECONDS", 3600)
    monkeypatch.setattr(chunk_pool, "OUTAGE_SECONDS", 3600)
    monkeypatch.setattr(chunk_pool, "OUTAGE_OVERDRAFT_BYTES", 8 * MIB)
    group = await job.start()
    inode, generator = group.add_file("history", 0), random.Random(0)

    async def write_until_refused():
        with pytest.raises(OSError, match=os.strerror(waits.REFUSAL_ERRNO)):
            for _ in range(100):
                await group.append(inode, generator.randbytes(MIB))
        return group.inodes[inode].size

    job.observed_store.is_reachable = False
    writer = asyncio.create_task(write_until_refused())
    await wait_until(lambda: group.service.get_wait_cause() == "store")
    assert not writer.done()
    group.service.set_stopping(True)
    size = await writer
    monkeypatch.setattr(waits, "OVERDRAFT_DELAY_SECONDS", 0)
    assert await write_until_refused() == size + 4 * MIB
    monkeypatch.setattr(chunk_pool, "OUTAGE_SECONDS", 0)
    assert await write_until_refused() == size + 12 * MIB


@pytest.mark.parametrize("is_partitioned", [False, True])
async def test_link_fails_only_if_its_bytes_stay_unacknowledged(job, monkeypatch, is_partitioned):
    """CORE-103. The peer never reads, as that of a held group."""
    group, generation = await job.start(), (1, 0, 0)
    group.attach = group.drop_connections = Mock()
    group.add_connection = lambda group, generation, descriptor, is_outgoing: os.close(descriptor)
    group.service._generation = generation
    group.service.apply_plan(Plan(PlanHeader(generation=generation), (Route("peer", "n", "a"),)))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        connection = socket.create_connection(listener.getsockname())
        with listener.accept()[0] as peer:
            (partition := Partition()).add(peer)
            partition.set(is_partitioned, is_store_reachable=True)
            group.service.accept(connection, FileRequest(generation, "peer", 0, "instance-0"))
            connection.sendall(b"call")
            await wait_until(lambda: is_partitioned or not count_unacknowledged(connection))
            clock = Mock(monotonic=itertools.count(0, 150).__next__)
            with monkeypatch.context() as patch:
                patch.setattr(service, "time", clock)
                for _ in range(3):
                    group.service.check_links()
    failures = [item for item in job.events if isinstance(item, events.LinkFailed)]
    assert [item.failure.peer_instance_id for item in failures] == ["peer"] * is_partitioned


def count_unacknowledged(connection):
    data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 28)
    return int.from_bytes(data[24:], "little")
