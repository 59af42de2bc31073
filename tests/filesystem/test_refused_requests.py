"""Which calls a freeze restarts."""

import asyncio
import time

from tideover.filesystem import refused_requests
from tideover.filesystem.kernel_protocol import Opcode
from tideover.filesystem.references import CallKind, FileCall
from tideover.filesystem.waits import Waits


def test_only_an_outage_restarts_a_read_for_a_second_time(monkeypatch):
    """CORE-302."""
    monkeypatch.setattr(refused_requests, "STALL_SECONDS", 3600)
    requests = refused_requests.RefusedRequests(Waits(lambda cause: None))
    call = FileCall(tid=2, kind=CallKind.READ, inode=5, byte_count=1 << 30)

    async def interrupt_read(call, wait_seconds):
        identity = (Opcode.READ, call.tid, call.inode, b"")
        started_at = time.monotonic() - wait_seconds
        request = asyncio.create_task(requests.wait_for_retry(*identity, started_at))
        await asyncio.sleep(0)
        is_interrupted = requests.interrupt_call(call)
        assert await request != is_interrupted
        return is_interrupted

    async def run_reads():
        assert await interrupt_read(call, 0)
        assert not await interrupt_read(call, 0)
        assert await interrupt_read(call._replace(tid=3), 0)
        assert await interrupt_read(call, 3600)
        assert await interrupt_read(call._replace(inode=6), 0)

    asyncio.run(run_reads())
