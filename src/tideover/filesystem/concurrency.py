"""Tasks and mutexes on the file server's event loop."""

import asyncio
import contextlib
import os
import traceback
import types
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Generator, Hashable
from typing import Any, Generic, TypeVar

from tideover.errors import CorruptDataError, TideoverError
from tideover.filesystem.records import SystemCallError
from tideover.support.limits import describe_shortage, print_failure

Result = TypeVar("Result")


class TaskSet:
    """Runs tasks, and reports the first one that fails. A failed task's caller gets no reply."""

    def __init__(self, report_failure: Callable[[str], None]) -> None:
        self.failure: str | None = None
        self._report_failure = report_failure
        self._tasks: set[asyncio.Task[None]] = set()

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> "asyncio.Task[None]":
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def start_eagerly(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run `coroutine` now, and create a task only if it waits. Until then it has no task."""

        async def resume(awaited: Any) -> None:
            await _resume_coroutine(coroutine, awaited)

        try:
            self.start_task(resume(coroutine.send(None)))
        except StopIteration:
            pass
        except Exception as error:
            self.record_failure(error)

    def record_failure(self, error: BaseException) -> None:
        """Stop the job. For a fault of the node, end the process, so that the job rolls back."""
        if isinstance(error, OSError | CorruptDataError) or describe_shortage(error):
            print_failure("a file server", error)
            os._exit(1)
        if self.failure is None:
            self.failure = str(error)
            if not isinstance(error, TideoverError):
                details = "".join(traceback.format_exception(error))
                self.failure = f"the file server has failed:\n{details}"
            self._report_failure(self.failure)

    def _finish_task(self, task: "asyncio.Task[None]") -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()):
            self.record_failure(error)


@types.coroutine
def _resume_coroutine(
    coroutine: Coroutine[Any, Any, None], awaited: Any
) -> Generator[Any, None, None]:
    """Continue `coroutine`, whose first `send` has returned `awaited`."""
    while True:
        try:
            try:
                yield awaited
            except BaseException as error:
                awaited = coroutine.throw(error)
            else:
                awaited = coroutine.send(None)
        except StopIteration:
            return


class KeyedMutexes:
    """One fair mutex for each key. Any task may release it."""

    def __init__(self) -> None:
        self._waiters: dict[Hashable, list[asyncio.Future[None]]] = {}

    def is_held(self, key: Hashable) -> bool:
        return key in self._waiters

    async def acquire(self, key: Hashable) -> None:
        if key in self._waiters:
            future = asyncio.get_running_loop().create_future()
            self._waiters[key].append(future)
            await future
        else:
            self._waiters[key] = []

    def release(self, key: Hashable) -> None:
        if self._waiters[key]:
            self._waiters[key].pop(0).set_result(None)
        else:
            del self._waiters[key]

    @contextlib.asynccontextmanager
    async def hold(self, key: Hashable) -> AsyncIterator[None]:
        await self.acquire(key)
        try:
            yield
        finally:
            self.release(key)


class BatchedReads(Generic[Result]):
    """Runs one read for each key at a time. The callers that arrive meanwhile share the next one.

    So each result is from a read that began after its caller's request.
    """

    def __init__(self) -> None:
        self._mutexes = KeyedMutexes()
        self._next_results: dict[Hashable, asyncio.Future[Result]] = {}

    async def read(self, key: Hashable, start_read: Callable[[], Awaitable[Result]]) -> Result:
        if key in self._next_results:
            return await asyncio.shield(self._next_results[key])
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._next_results[key] = future
        async with self._mutexes.hold(key):
            del self._next_results[key]
            try:
                future.set_result(await start_read())
            except Exception as error:
                future.set_exception(error)
        return future.result()


async def gather_results(coroutines: list[Coroutine[Any, Any, Any]]) -> list[Any]:
    """Await `coroutines` concurrently. A single one needs no task.

    An error for the program is raised once all have ended, so that no call outlives its request.
    """
    if len(coroutines) == 1:
        return [await coroutines[0]]
    tasks = list(map(asyncio.ensure_future, coroutines))
    try:
        return await asyncio.gather(*tasks) if tasks else []
    except SystemCallError:
        for result in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(result, BaseException) and not isinstance(result, SystemCallError):
                raise result from None
        raise
