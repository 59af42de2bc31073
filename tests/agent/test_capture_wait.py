"""A capture that waits for a suspended launcher is no hang of its sandbox."""

import asyncio
from unittest.mock import Mock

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
