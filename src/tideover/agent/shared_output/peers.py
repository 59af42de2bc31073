"""Calls to the instances of other groups, which all keep their nodes after `job.run`."""

import asyncio
import math
from collections.abc import Awaitable, Iterable
from functools import cache
from typing import Any, TypeVar

import msgspec

from tideover.agent.connections.framing import receive_frame
from tideover.agent.connections.requests import SharedOutputCall, SharedOutputRequest
from tideover.agent.context import NodeContext
from tideover.agent.ranks.rank_links import RankLinks
from tideover.protocol import events
from tideover.protocol.messages import LinkFailure

Result = TypeVar("Result")

MAX_CONCURRENT_CALL_COUNT = 32
RETRY_SECONDS = 0.02
# In failure timeouts. An answer may wait for the listings of all nodes.
ANSWER_TIMEOUT_COUNT = 20
# All ranks may call the catalog's node at once, so one timeout does not show a broken link.
REPORTED_FAILURE_COUNT = 3


class Peers:
    """A call is repeated until it is answered, or until a relaunch stops the instance."""

    def __init__(self, context: NodeContext, instance_id: str, links: RankLinks) -> None:
        self._context, self._instance_id, self._links = context, instance_id, links

    async def call(self, group: int, call: SharedOutputCall, answer_type: Any) -> Any:
        """Return the answer of `group`. It answers None while it is not ready."""
        network, failure_count = self._context.network, 0
        while True:
            route, generation = self._links.plan.routes[group], self._links.generation
            if route is not None and generation is not None:
                request = SharedOutputRequest(route.instance_id, generation, call)
                try:
                    with await network.connect(route.node_id, route.address, request) as connection:
                        async with asyncio.timeout(ANSWER_TIMEOUT_COUNT * network.timeout_seconds):
                            decoder = _create_decoder(answer_type)
                            answer = await receive_frame(connection, decoder, math.inf)
                    if answer is not None:
                        return answer
                except OSError:
                    failure_count += 1
                    if failure_count >= REPORTED_FAILURE_COUNT:
                        failure = LinkFailure(
                            route.node_id, generation, route.instance_id, self._instance_id
                        )
                        self._context.submit(events.LinkFailed(failure))
                    await asyncio.sleep(self._context.settings.parameters.heartbeat_seconds)
            await asyncio.sleep(RETRY_SECONDS)


async def gather_limited(awaitables: Iterable[Awaitable[Result]]) -> list[Result]:
    """Await `MAX_CONCURRENT_CALL_COUNT` items at a time. Return the results in any order."""
    iterator, results = iter(awaitables), []

    async def work() -> None:
        results.extend([await item for item in iterator])

    await asyncio.gather(*(work() for _ in range(MAX_CONCURRENT_CALL_COUNT)))
    return results


@cache
def _create_decoder(answer_type: Any) -> "msgspec.msgpack.Decoder[Any]":
    return msgspec.msgpack.Decoder(answer_type | None)
