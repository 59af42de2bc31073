"""Barriers with an exchange of entries among all groups. The agent of group 0 decides each one."""

import asyncio
import contextlib
from dataclasses import dataclass, field

from tideover.agent.connections.requests import FenceRequest

# Decided fences are kept for the agents that must repeat their request.
MAX_FENCE_COUNT = 256

FenceResult = tuple[bool, dict[str, str] | None]
"""Whether the fence is decided, and all groups' entries unless one has withdrawn."""


@dataclass
class _Fence:
    entries: dict[str, str] | None = field(default_factory=dict)
    groups: set[int] = field(default_factory=set)
    is_decided: asyncio.Event = field(default_factory=asyncio.Event)


class FenceTable:
    """A fence is decided once: by the entry of its last group, or by an earlier withdrawal."""

    def __init__(self, group_count: int) -> None:
        self._group_count = group_count
        self._fences: dict[tuple[str, str], _Fence] = {}

    async def enter(self, request: FenceRequest, timeout_seconds: float) -> FenceResult:
        """Apply a request, which may be a repeat, and wait for the decision."""
        fence = self._fences.setdefault((request.world_id, request.key), _Fence())
        if len(self._fences) > MAX_FENCE_COUNT:
            del self._fences[next(iter(self._fences))]
        if not fence.is_decided.is_set() and fence.entries is not None:
            fence.groups.add(request.group)
            if request.entries is None:
                fence.entries = None
            else:
                fence.entries.update(request.entries)
            if fence.entries is None or len(fence.groups) == self._group_count:
                fence.is_decided.set()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await fence.is_decided.wait()
        return (True, fence.entries) if fence.is_decided.is_set() else (False, None)
