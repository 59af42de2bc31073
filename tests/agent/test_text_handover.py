"""The ranks' text while the store does not take it, and while their group moves between nodes."""

import asyncio
import threading
from unittest.mock import Mock

import msgspec
import pytest

from tideover.agent.logs.durability import LineDurability
from tideover.agent.logs.line_printer import LinePrinter
from tideover.agent.logs.log_recorder import LogRecorder
from tideover.agent.supervisor_messages import LinesPrinted
from tideover.connections.framing import MAX_FRAME_BYTES
from tideover.launcher.log_observer import LogObserver
from tideover.protocol.messages import Route
from tideover.protocol.records import Leader
from tideover.store.directory import DirectoryStore
from tideover.store.rank_logs import RankLogReader

LEADER = Leader((1, 0), "coordinator", "address")


def hand_over_line(tmp_path, line, host_ids):
    """Return the lines that each node can write for a source without the store."""

    async def call(node_id, address, request, decoder):
        if len(msgspec.msgpack.encode(request)) > MAX_FRAME_BYTES:
            raise ConnectionError
        receivers[node_id].add_batch_part(request)

    async def run():
        context, logs = Mock(), LogRecorder(Mock(spec=[]), "id", 2)
        context.settings.node_id, context.network.call = "source", call
        routes = [Route("1-0-1", node_id, "address") for node_id in host_ids]
        logs.add_lines(LinesPrinted(0, (1, 0, 1), 0, [line]))
        await LineDurability(context, logs, lambda: LEADER, lambda: routes).hand_over_lines()
        for recorder in recorders.values():
            await recorder.flush()

    stores = {node_id: DirectoryStore(tmp_path / node_id) for node_id in ("coordinator", "host")}
    for store in stores.values():
        store.root.mkdir()
    recorders = {node_id: LogRecorder(store, "id", 2) for node_id, store in stores.items()}
    receivers = {
        key: LineDurability(Mock(), item, lambda: LEADER) for key, item in recorders.items()
    }
    asyncio.run(run())
    return {
        node_id: [record.lines for record in RankLogReader(store, "id").read_new_records()]
        for node_id, store in stores.items()
    }


def test_line_beyond_the_frame_limit_reaches_the_coordinator(tmp_path):
    """CORE-606."""
    line = b"0123456" * (MAX_FRAME_BYTES // 6) + b"\n"
    result = hand_over_line(tmp_path, line, ["source", "host", "coordinator"])
    assert result == {"coordinator": [[line]], "host": []}


def test_node_with_ranks_gets_the_lines_if_a_spare_coordinates(tmp_path):
    result = hand_over_line(tmp_path, b"line\n", ["source", "host"])
    assert result == {"coordinator": [[b"line\n"]], "host": [[b"line\n"]]}


def test_launcher_declines_text_while_the_store_hangs(tmp_path, monkeypatch):
    """CORE-603."""

    async def run():
        task = asyncio.create_task(logs.run())
        logs.add_lines(LinesPrinted(0, (1, 0, 1), 0, [b"line\n"]))
        try:
            async with asyncio.timeout(60):
                assert not await LogObserver.write_text(Mock(_recorder=logs))
        finally:
            is_released.set()
            task.cancel()

    logs, is_released = LogRecorder(DirectoryStore(tmp_path), "id", 1), threading.Event()
    monkeypatch.setattr(logs._writer, "flush", is_released.wait)
    asyncio.run(run())


@pytest.mark.parametrize("has_moved", [True, False])
def test_new_instance_repeats_no_line_of_any_node(tmp_path, has_moved):
    """CORE-602. Without a move, the store has none of the lines."""

    async def run():
        printer = LinePrinter(output.append, store, "id", 1)
        printer.add_lines(first := LinesPrinted(0, (1, 0, 1), 0, [b"0\n"]))
        await printer.flush()
        if has_moved:
            logs = LogRecorder(store, "id", 1)
            logs.add_lines(first)
            logs.add_lines(LinesPrinted(0, (1, 0, 2), 0, [b"0\n", b"1\n"]))
            await logs.flush()
        printer.invalidate_filter(0)
        printer.add_lines(LinesPrinted(0, (1, 0, 3), 0, [b"0\n", b"1\n", b"2\n"]))
        await printer.flush()

    store, output = DirectoryStore(tmp_path), []
    asyncio.run(run())
    assert output == [b"0\n", b"2\n" if has_moved else b"1\n2\n"]
