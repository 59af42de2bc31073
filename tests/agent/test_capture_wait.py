"""A capture that waits for a suspended launcher, or is cancelled during a wait."""

import asyncio
from unittest.mock import AsyncMock, Mock

from tideover.agent.sandboxes.capture import Capture
from tideover.agent.sandboxes.cuts import SandboxCuts


def test_sandbox_is_not_awaited_while_the_launcher_takes_no_lines():
    """CORE-304."""

    async def run_capture():
        writing, waiting, written = asyncio.Event(), asyncio.Event(), asyncio.Event()

        async def write_pieces():
            writing.set()
            await written.wait()

        async def wait_for_lines():
            waiting.set()
            await asyncio.Event().wait()

        context = Mock(wait_for_lines=wait_for_lines, tasks=Mock(start=asyncio.create_task))
        cuts = SandboxCuts(context, "instance", Mock(), Mock(), Mock(), Mock())
        capture = Capture(context, Mock(), 0, Mock(), Mock())
        capture._write_pieces = write_pieces
        cuts.start_capture(Mock(), capture)
        await writing.wait()
        assert cuts.is_awaited
        written.set()
        await waiting.wait()
        assert not cuts.is_awaited

    asyncio.run(run_capture())


def test_cancelled_capture_asks_the_file_server_for_no_snapshot():
    """LIMIT-701. A killed sandbox's last reply still arrives, when the next server has no files."""

    async def run_capture():
        is_called, reply = asyncio.Event(), asyncio.get_running_loop().create_future()
        incarnation = Mock(call=lambda *_: is_called.set() or reply)
        context = Mock(tasks=Mock(start=asyncio.create_task), cache=AsyncMock())
        files = Mock(take_snapshot=AsyncMock(return_value=(Mock(), 0)))
        context.settings.parameters.group_size, context.cache.pool = 1, Mock()
        context.cache.open_staging.return_value = Mock()
        capture = Capture(context, Mock(is_output=False), 0, incarnation, files)
        task = asyncio.create_task(capture.run())
        await is_called.wait()
        capture.cancel()
        task.cancel()
        reply.set_result(Mock(byte_bounds=(), file_references=()))
        await asyncio.wait([task])
        files.take_snapshot.assert_not_called()

    asyncio.run(run_capture())
