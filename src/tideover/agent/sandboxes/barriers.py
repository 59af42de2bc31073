"""Barriers at which each group learns all groups' values. Group 0's agent decides them."""

import asyncio
from typing import TypeVar

import msgspec

from tideover.agent.connections.requests import FenceRequest
from tideover.agent.context import NodeContext
from tideover.agent.sandboxes.fences import FenceResult
from tideover.agent.sandboxes.rank_links import RankLinks

Value = TypeVar("Value")

_result_decoder: msgspec.msgpack.Decoder[FenceResult] = msgspec.msgpack.Decoder(FenceResult)


class Barriers:
    """The barriers of one instance. A wait ends only with the decision or the task's cancellation.

    The coordinator notices a lost group and cancels the cut, so a wait needs no timeout.
    """

    def __init__(self, context: NodeContext, group: int, links: RankLinks) -> None:
        self._context = context
        self._group = group
        self._links = links

    async def exchange(self, scope: str, name: str, value: Value) -> list[Value]:
        """Enter the barrier (`scope`, `name`), and return the values of all groups, in order."""
        context, group_count = self._context, self._context.settings.parameters.group_count
        if group_count == 1:
            return [value]
        entry = {str(self._group): msgspec.json.encode(value).decode()}
        request = FenceRequest(scope, name, self._group, entry)
        while (entries := await self._enter(request)) is None:
            await asyncio.sleep(context.settings.parameters.heartbeat_seconds / 8)
        return [
            msgspec.json.decode(entries[str(group)], type=type(value))
            for group in range(group_count)
        ]

    async def _enter(self, request: FenceRequest) -> dict[str, str] | None:
        """Return None if the barrier is undecided. Group 0 may have moved since the last call."""
        if (root := self._links.plan.routes[0]) is None:
            return None
        try:
            network = self._context.network
            return (await network.call(root.node_id, root.address, request, _result_decoder))[1]
        except OSError:
            self._links.report_failure(root)
            await asyncio.sleep(self._context.settings.parameters.heartbeat_seconds)
            return None
