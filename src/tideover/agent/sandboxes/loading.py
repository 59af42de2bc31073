"""Has a new sandbox restore a bundle, and supplies the pages that a partial bundle lacks."""

import asyncio
import contextlib
from array import array
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from typing import NoReturn

import msgspec

from tideover.agent.cache.bundle_pages import BundlePages
from tideover.agent.cache.bundles import Bundle, BundleCache
from tideover.agent.cache.spill import prepare_load
from tideover.agent.files.service import FileService
from tideover.errors import CorruptDataError
from tideover.protocol import events, instructions
from tideover.supervisor import messages
from tideover.support.async_channel import AsyncChannel
from tideover.support.channel import create_socket_pair

# Adds at least one page of these digests, by the index of their piece, to the partial bundle. With
# no digest, it waits for the pages that arrive by themselves.
PageSupplier = Callable[[dict[int, "array[int]"]], Awaitable[None]]

_decoder = msgspec.msgpack.Decoder(messages.PagesMissing)


class PageSupplyError(Exception):
    """The pages of a partial bundle cannot be fetched."""


@dataclass
class EarlyLoad:
    """The state of `instructions.StartEarlyLoad`, until a `Load` takes it over.

    Attributes:
        pages: Identifies the copy that it loads. None before its start and after a failure.
        result: Set when the sandbox has the bundle.
    """

    request: instructions.Load
    task: "asyncio.Task[None]"
    pages: BundlePages | None = None
    result: events.LoadDone | None = None


class BundleLoad:
    """One load of the pinned `bundle`, which is partial if there is `supply_pages`."""

    def __init__(
        self, cache: BundleCache, bundle: Bundle, supply_pages: PageSupplier | None
    ) -> None:
        self._cache, self._bundle, self._supply_pages = cache, bundle, supply_pages
        self._requests: asyncio.Queue[messages.PagesMissing] = asyncio.Queue()
        self._open_stores = contextlib.AsyncExitStack()

    async def verify_pieces(self) -> None:
        """Raise `CorruptDataError` unless the pieces are intact. The ranks verify the pages."""
        is_fetched_now = self._supply_pages is not None
        if not (is_fetched_now or await self._cache.verify(self._bundle, includes_pages=False)):
            raise CorruptDataError(
                f"the cached bundle {self._bundle.key} does not match its digest"
            )

    async def report_damage(self) -> None:
        """After a `CorruptDataError`, find the bad pages and report each bundle that has them."""
        if self._supply_pages is None and not self._bundle.is_corrupt:
            await self._cache.verify(self._bundle)

    @contextlib.asynccontextmanager
    async def open_pages(self, rank_count: int) -> AsyncIterator[list[int]]:
        """Yield the descriptors of `Restore`, and supply missing pages."""
        await prepare_load(self._cache, self._bundle)
        agent_end, supervisor_end = create_socket_pair()
        self._channel = AsyncChannel(agent_end, _decoder, self._requests.put_nowait)
        with supervisor_end, contextlib.closing(self._channel):
            async with self._open_stores:
                store_descriptors = await self._open_store()
                # The pieces of a last group's missing ranks are empty.
                pieces = [buffer.descriptor for buffer in self._bundle.buffers[:rank_count]]
                yield [supervisor_end.fileno(), *pieces, *store_descriptors]

    def create_request(self, rank_count: int, load: instructions.Load) -> messages.Restore:
        byte_counts = tuple(self._bundle.byte_counts[:rank_count])
        is_partial = self._supply_pages is not None
        return messages.Restore(
            load.checkpoint_id, byte_counts, is_partial, load.is_precopy, load.is_standby
        )

    async def wait_for_restore(
        self, reply: Awaitable[messages.Restored], files: FileService
    ) -> messages.Restored:
        """Raise `CorruptDataError`, `PageSupplyError`, or `ConnectionError` if the sandbox ends."""
        restore = asyncio.gather(reply, files.wait_until_ready())
        supply = asyncio.create_task(self._serve_requests())
        try:
            await asyncio.wait((restore, supply), return_when=asyncio.FIRST_COMPLETED)
            restored = restore.result()[0] if restore.done() else supply.result()
        finally:
            restore.cancel()
            supply.cancel()
            await asyncio.gather(restore, supply, return_exceptions=True)
        if restored.corruption is not None:
            raise CorruptDataError(restored.corruption)
        return restored

    async def _serve_requests(self) -> NoReturn:
        while True:
            indices = (await self._requests.get()).indices
            assert self._supply_pages is not None
            await self._open_stores.aclose()  # The sandbox has stopped reading their locations.
            try:
                await self._supply_pages({key: array("I", data) for key, data in indices.items()})
            except OSError as error:
                raise PageSupplyError(f"cannot fetch the missing pages: {error!r}") from error
            self._channel.send(messages.PagesSupplied(), await self._open_store())

    async def _open_store(self) -> list[int]:
        return await self._open_stores.enter_async_context(self._cache.open_pages(self._bundle))
