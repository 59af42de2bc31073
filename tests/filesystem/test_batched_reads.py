"""Concurrent reads of a directory share calls, and none gets a result from before its start."""

import asyncio

import pytest

from tideover.filesystem.concurrency import BatchedReads


@pytest.mark.parametrize("second_result", ["new", PermissionError()])
def test_callers_during_a_read_share_the_next_one(second_result):
    asyncio.run(check_reads(second_result))


async def check_reads(second_result):
    reads, replies = BatchedReads(), asyncio.Queue()

    async def start_read():
        replies.put_nowait(reply := asyncio.get_running_loop().create_future())
        if isinstance(result := await reply, Exception):
            raise result
        return result

    first = asyncio.create_task(reads.read(1, start_read))
    first_reply = await replies.get()
    later = asyncio.gather(*(reads.read(1, start_read) for _ in range(47)), return_exceptions=True)
    await asyncio.sleep(0)
    first_reply.set_result("old")
    (await replies.get()).set_result(second_result)

    assert await first == "old"
    assert await later == [second_result] * 47
    assert replies.empty()
