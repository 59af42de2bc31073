"""Every group gets the same decision on a fence."""

import asyncio

import pytest

from tideover.agent.connections.requests import FenceRequest
from tideover.agent.ranks.fences import FenceTable

UNDECIDED, REJECTED, ACCEPTED = (False, None), (True, None), (True, {"a": "1", "b": "2"})
FIRST, SECOND, WITHDRAWAL = (0, {"a": "1"}), (1, {"b": "2"}), (0, None)


@pytest.mark.parametrize(
    ("requests", "expected"),
    [
        ([FIRST, FIRST, SECOND, FIRST], [UNDECIDED, UNDECIDED, ACCEPTED, ACCEPTED]),
        ([FIRST, WITHDRAWAL, SECOND], [UNDECIDED, REJECTED, REJECTED]),
        ([WITHDRAWAL, FIRST, SECOND], [REJECTED, REJECTED, REJECTED]),
        ([FIRST, SECOND, WITHDRAWAL], [UNDECIDED, ACCEPTED, ACCEPTED]),
    ],
)
def test_first_decision_is_final(requests, expected):
    async def enter_in_order():
        table = FenceTable(group_count=2)
        await table.enter(FenceRequest("earlier world", "key", 1, None), 0)
        return [await table.enter(FenceRequest("world", "key", *item), 0) for item in requests]

    assert asyncio.run(enter_in_order()) == expected
