"""Deletes the inodes that have no name, once no kernel knows them."""

import asyncio
import contextlib
import stat

from tideover.filesystem.concurrency import gather_results
from tideover.filesystem.context import ServerContext
from tideover.filesystem.directories import Directories
from tideover.filesystem.file_data import FileData
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.locks import Locks
from tideover.filesystem.page_caches import PageCaches
from tideover.filesystem.peers import repeatable

_BATCH_SECONDS, _RETRY_SECONDS = 0.05, 1.0


class OrphanCollector:
    """Its calls may overlap a cut or a takeover, so each is repeatable."""

    def __init__(
        self,
        context: ServerContext,
        inodes: Inodes,
        directories: Directories,
        data: FileData,
        caches: PageCaches,
        locks: Locks,
    ) -> None:
        self._context, self._inodes, self._directories = context, inodes, directories
        self._data, self._caches, self._locks = data, caches, locks
        context.peers.register_service(self)

    async def run(self) -> None:
        await self._context.peers.is_serving.wait()
        while True:
            with contextlib.suppress(asyncio.TimeoutError):
                timeout_seconds = _RETRY_SECONDS if self._inodes.orphans else None
                await asyncio.wait_for(self._inodes.has_new_orphan.wait(), timeout_seconds)
            await asyncio.sleep(_BATCH_SECONDS)
            self._inodes.has_new_orphan.clear()
            await self._delete_unused_orphans()

    @repeatable
    async def list_used_inodes(self, orphans: list[int]) -> list[int]:
        """Return those of `orphans` that this group may still use."""
        kernel = self._context.kernel
        for known in filter(None, map(kernel.find_inode, orphans)):
            # A stale directory entry would keep the file's bytes for as long as the kernel likes.
            if stat.S_ISREG(known.attributes.mode) and not known.session:
                for name in known.names:
                    self._context.device.invalidate_name(name)
        return [inode for inode in orphans if kernel.is_in_use(inode)]

    async def _delete_unused_orphans(self) -> None:
        unused = set(self._inodes.orphans)
        orphans_by_holder: dict[int, list[int]] = {}
        for inode in unused:
            for group in self._inodes.records[inode].holders:
                orphans_by_holder.setdefault(group, []).append(inode)
        calls = [
            self._context.peers.call(group, self.list_used_inodes, orphans)
            for group, orphans in orphans_by_holder.items()
        ]
        for used in await gather_results(calls):
            unused.difference_update(used)
        for inode in unused:
            mode = self._inodes.records[inode].mode
            if stat.S_ISDIR(mode):
                await self._directories.delete_directory(inode)
            elif stat.S_ISREG(mode):
                await self._data.delete_file(inode)
                self._caches.delete_file(inode)
            self._locks.delete_file(inode)
            del self._inodes.records[inode]
            self._inodes.orphans.remove(inode)
