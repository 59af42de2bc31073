"""Uploads an instance's files after the job's failure. The outcome waits for that."""

import asyncio
import functools
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Any, TypeVar

from tideover.agent.context import NodeContext
from tideover.errors import StoreError, TideoverError
from tideover.protocol import events, history
from tideover.store.base import Bytes, FileAttributes
from tideover.store.evidence import EvidenceStore
from tideover.store.keys import InvalidKeyError
from tideover.support.tasks import run_in_thread

Result = TypeVar("Result")

# A request is repeated for this many failure timeouts. The job must end even with a full store.
RETRY_TIMEOUTS = 4
CONCURRENT_FILE_COUNT = 8
# The outcome waits for the upload, so it must end even if a file server never answers.
TIMEOUT_SECONDS = 3600.0


class EvidenceUpload:
    """Writes files below the directory of the failed run."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._semaphore = asyncio.Semaphore(CONCURRENT_FILE_COUNT)
        self._store_error: StoreError | None = None

    @functools.cached_property
    def _store(self) -> EvidenceStore:
        return EvidenceStore(self._context.store)

    async def put_file(
        self, path: str, read_parts: Callable[[], Iterable[Bytes]], byte_count: int
    ) -> None:
        """Upload one file, or raise `StoreError`. `read_parts` runs in a thread, at each attempt.

        A file that cannot be read or named is reported, and the others are still uploaded.
        """
        async with self._semaphore:
            try:
                await self._call(lambda: self._store.put_file(path, read_parts(), byte_count))
            except (InvalidKeyError, OSError) as error:
                message = f"the failed run's file {path!a} was not saved: {error!a}"
                self._context.record(history.Problem(message=message))

    async def set_attributes(self, attributes: Mapping[str, FileAttributes]) -> None:
        """Give the uploaded files their modes and times, or raise `StoreError`."""
        await self._call(lambda: self._store.set_attributes(attributes))

    async def _call(self, function: Callable[[], Result]) -> Result:
        parameters, deadline = self._context.settings.parameters, None
        while self._store_error is None:
            try:
                return await run_in_thread(function)
            except InvalidKeyError:
                raise
            except StoreError as error:
                now = time.monotonic()
                deadline = deadline or now + RETRY_TIMEOUTS * parameters.failure_timeout_seconds
                if now > deadline:
                    self._store_error = error
                await asyncio.sleep(parameters.heartbeat_seconds)
        raise self._store_error


async def report_evidence(context: NodeContext, instance_id: str, upload: Awaitable[Any]) -> None:
    """Await `upload`, and then answer `StopInstance.saves_evidence`, whatever the result."""
    try:
        await asyncio.wait_for(upload, TIMEOUT_SECONDS)
    except (OSError, TideoverError) as error:
        reason = str(error) or f"the upload has not ended in {TIMEOUT_SECONDS:g} s"
        message = f"not all files of the failed run were saved: {reason}"
        context.record(history.Problem(message=message))
    finally:
        context.submit(events.EvidenceSaved(instance_id))
