"""Lets concurrent callers share one slow call."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, Generic, TypeVar

Key = TypeVar("Key")
Result = TypeVar("Result")


class SharedCalls(Generic[Key, Result]):
    """At most one call for each key runs at a time. A caller's cancellation does not end it."""

    def __init__(self) -> None:
        self._tasks: dict[Key, asyncio.Task[Result]] = {}

    async def call(
        self, key: Key, function: Callable[[Key], Coroutine[Any, Any, Result]]
    ) -> Result:
        if (task := self._tasks.get(key)) is None:
            task = self._tasks[key] = asyncio.get_running_loop().create_task(function(key))
            task.add_done_callback(lambda _: self._tasks.pop(key))
        return await asyncio.shield(task)
