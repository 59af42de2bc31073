import asyncio
from functools import partial
from unittest.mock import Mock

import pytest

from tests.harness.commands import poll_until
from tideover.agent.context import NodeContext
from tideover.agent.store_access import StoreAccess
from tideover.errors import StoreError
from tideover.protocol import events

OWN, RIVAL = Mock(index=12), Mock(index=12)


@pytest.mark.parametrize(("found", "expected_append_count"), [(RIVAL, 1), (OWN, 2), (None, 2)])
def test_failed_append_is_repeated_unless_a_rival_has_its_slot(found, expected_append_count):
    context, record = Mock(store_failure_counts={}), OWN
    context.settings.parameters.heartbeat_seconds = 0
    context.settings.parameters.store_poll_seconds = 0
    context.call_store = partial(NodeContext.call_store, context)
    access = StoreAccess(context, {})
    access.log = Mock()
    access.log.append.side_effect = [StoreError("timed out"), record]
    access.log.read.return_value = found

    asyncio.run(access.append(record))

    assert access.log.append.call_count == expected_append_count
    context.submit.assert_called_once_with(events.SlotFilled(found or record))


def test_long_attempt_after_short_failures_does_not_count_as_failing():
    context, counts = Mock(store_failure_counts={}), []
    context.settings.parameters.heartbeat_seconds = 0.01
    context.settings.parameters.store_poll_seconds = 0.01

    def transfer():
        counts.extend(context.store_failure_counts.values())
        if len(counts) < 4:
            raise StoreError("connection refused")
        return poll_until(lambda: not any(context.store_failure_counts.values()), 30)

    assert asyncio.run(NodeContext.call_store(context, transfer))
