"""Fetches a bundle's pieces for one load, and then only the pages that the ranks lack."""

import asyncio
from collections.abc import Coroutine, Mapping, Sequence
from typing import Any, Self, TypeVar

import numpy as np

from tideover.agent.cache.buffers import CacheError
from tideover.agent.cache.bundles import Bundle
from tideover.agent.cache.peer_fetch import BundleMissingError, PeerFetch
from tideover.agent.context import NodeContext
from tideover.errors import CorruptDataError
from tideover.protocol.identifiers import BundleKey
from tideover.protocol.messages import Source
from tideover.store.checkpoints import PieceEntry

Result = TypeVar("Result")


class PartialFetch:
    """The cache never holds the bundle, which lasts until the end of the `async with` block.

    Every failure is an `OSError`.
    """

    def __init__(self, context: NodeContext, key: BundleKey, source: Source) -> None:
        self._context, self._key = context, key
        self._fetch = PeerFetch(context, key, source, awaits_capture=True)
        self._task: asyncio.Task[Any] | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        """A cancelled step's threads may still write to the buffers."""
        if self._task is not None and not self._task.done():
            self.cancel()
            self._task.add_done_callback(lambda task: self._release(task.exception()))
        else:
            self._release()

    def cancel(self) -> None:
        """Make the running step, and any later one, fail soon."""
        self._fetch.cancel()

    async def fetch_pieces(self) -> Bundle:
        """Return the bundle, whose pages may be missing. The source may still be capturing it."""
        entries = await self._run_step(self._fetch.fetch_pieces(self._verify_entries))
        bundle = self._fetch.create_bundle(entries)
        bundle.entries.set_result(entries)
        return bundle

    async def fetch_pages(self, indices: Mapping[int, Sequence[int]] | None = None) -> None:
        """Add the pages of the digests `indices`, by piece index. None means all pages."""
        piece_indices, arrays = range(len(self._fetch.buffers)), None
        if indices is not None:
            arrays = [np.array(indices.get(index, ()), np.int32) for index in piece_indices]
        await self._run_step(self._fetch.fetch_pages(arrays))

    def _verify_entries(self, entries: list[PieceEntry]) -> None:
        if len(entries) != self._context.settings.piece_count:
            raise CorruptDataError(f"the bundle {self._key} has {len(entries)} pieces")

    async def _run_step(self, step: Coroutine[Any, Any, Result]) -> Result:
        async def run() -> Result:
            with self._context.cache.count_transfer():
                return await step

        self._task = task = asyncio.create_task(run())
        try:
            return await asyncio.shield(task)
        except (BundleMissingError, CacheError, CorruptDataError) as error:
            raise ConnectionError(str(error)) from error

    def _release(self, _: BaseException | None = None) -> None:
        self._fetch.close()
        for buffer in self._fetch.buffers.values():
            self._context.cache.pool.release(buffer)
        self._fetch.pages.release()
