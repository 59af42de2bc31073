"""LIMIT-101: no amount of printed text keeps the loop that sends the heartbeats."""

import asyncio
import select

import msgspec

from tideover.agent.logs.line_printer import LinePrinter
from tideover.agent.logs.log_recorder import LogRecorder
from tideover.agent.supervisor_messages import LinesPrinted
from tideover.store.directory import DirectoryStore
from tideover.support.async_channel import AsyncChannel
from tideover.support.channel import create_socket_pair, send_message


def test_channel_that_is_never_empty_leaves_turns_to_the_loop():
    async def run():
        sender, receiver = create_socket_pair()
        handled = asyncio.Event()

        def send_next(message):
            assert message < 1_000_000
            handled.set()
            send_message(sender, message + 1)

        channel = AsyncChannel(receiver, msgspec.msgpack.Decoder(int), send_next)
        send_message(sender, 0)
        await handled.wait()
        assert select.select([receiver], [], [], 0)[0]
        channel.close()
        sender.close()

    asyncio.run(run())


def test_lines_of_a_rollback_are_undone_in_many_turns(tmp_path):
    async def run():
        printer = LinePrinter(output.append, DirectoryStore(tmp_path), "id", 1)
        for index in range(1000):
            printer.add_lines(LinesPrinted(0, (1, 0, 1), index, [b"%d\n" % index]))
        await printer.flush()
        output.clear()
        printer.add_lines(LinesPrinted(0, (1, 0, 2), 0, [b"0\n", b"999\n", b"new\n"]))
        turn_count = 0
        while not output:
            turn_count += 1
            await asyncio.sleep(0)
        assert turn_count > 100

    output = []
    asyncio.run(run())
    assert output == [b"new\n"]


def test_lines_that_only_an_agent_has_logged_are_printed_after_a_resume(tmp_path):
    async def run():
        logs = LogRecorder(store, "id", 1)
        logs.add_lines(LinesPrinted(0, (1, 0, 1), 0, [b"printed\n"], (7, 0)))
        logs.add_lines(LinesPrinted(0, (1, 0, 1), 1, [b"logged\n"], (7, 1)), is_agent_copy=True)
        await logs.flush()
        printer = LinePrinter(output.append, store, "id", 1)
        printer.add_lines(LinesPrinted(0, (2, 0, 1), 0, [b"printed\n", b"logged\n"]))
        await printer.flush()

    store, output = DirectoryStore(tmp_path), []
    asyncio.run(run())
    assert output == [b"logged\n"]
