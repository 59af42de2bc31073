"""Keeps a client from creating a symbolic link between the check of a path and its use."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from tideover.store.output_access import OUTPUT_DIRECTORY_NAME, UNKNOWN_OUTPUT_DIRECTORY_NAME

_LOCKED_DIRECTORY_NAMES = ("", OUTPUT_DIRECTORY_NAME, UNKNOWN_OUTPUT_DIRECTORY_NAME)


def may_reach_link(key: str) -> bool:
    """Return whether a client can have put a link on the path of `key`, which may be a prefix."""
    return key.partition("/")[0] in _LOCKED_DIRECTORY_NAMES


class LinkLock:
    """A job's readers-writer lock. An operation that creates or moves a link runs alone."""

    def __init__(self) -> None:
        self._mutex, self._is_idle, self._shared_count = asyncio.Lock(), asyncio.Event(), 0
        self._is_idle.set()

    @contextlib.asynccontextmanager
    async def hold_shared(self) -> AsyncIterator[None]:
        async with self._mutex:
            self._shared_count += 1
            self._is_idle.clear()
        try:
            yield
        finally:
            self._shared_count -= 1
            if not self._shared_count:
                self._is_idle.set()

    @contextlib.asynccontextmanager
    async def hold_exclusive(self) -> AsyncIterator[None]:
        async with self._mutex:
            await self._is_idle.wait()
            yield
