"""Background work of the agent. No exception of it goes unnoticed."""

import asyncio
import contextlib
import threading
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

Result = TypeVar("Result")


class Tasks:
    """Keeps tasks alive, and passes their exceptions to `handle_error`."""

    def __init__(self, handle_error: Callable[[BaseException], None]) -> None:
        self._handle_error = handle_error
        self._tasks: set[asyncio.Task[Any]] = set()

    def start(self, coroutine: Coroutine[Any, Any, Result]) -> "asyncio.Task[Result]":
        """Run `coroutine` in the background."""
        task = asyncio.get_running_loop().create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish)
        return task

    def _finish(self, task: "asyncio.Task[Any]") -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()) is not None:
            self._handle_error(error)


def run_in_thread(function: Callable[..., Result], *arguments: Any) -> "asyncio.Future[Result]":
    """Call a blocking function in a thread of its own.

    Unlike a pool, this never queues a log append behind a transfer, and a call that is stuck in the
    store does not keep the process from exiting.
    """
    loop = asyncio.get_running_loop()
    future: asyncio.Future[Result] = loop.create_future()

    def resolve(setter: Callable[[Any], None], value: Any) -> None:
        if not future.done():
            setter(value)

    def run() -> None:
        outcome: tuple[Callable[[Any], None], Any]
        try:
            outcome = future.set_result, function(*arguments)
        except BaseException as error:
            outcome = future.set_exception, error
        with contextlib.suppress(RuntimeError):  # The loop is closed: the agent is exiting.
            loop.call_soon_threadsafe(resolve, *outcome)

    threading.Thread(target=run, daemon=True).start()
    return future


async def gather_all(awaitables: Iterable[Any]) -> list[Any]:
    """Like `asyncio.gather`, but raise only after all have finished, so buffers can be reused."""
    results = await asyncio.gather(*awaitables, return_exceptions=True)
    for result in results:
        if isinstance(result, BaseException):
            raise result
    return results
