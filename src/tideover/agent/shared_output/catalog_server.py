"""Serves the catalog, on the node of group 0."""

import asyncio

from tideover.agent.connections.requests import CatalogCall, HeldPathsCall
from tideover.agent.shared_output.peers import Peers, gather_limited
from tideover.agent.tasks import run_in_thread
from tideover.output.sharing.catalog import Catalog, Holding

# For each rank of a group: the rank, its empty files, and its other paths.
HeldPaths = list[tuple[int, list[str], list[str]]]
# The holdings, and the count of the catalog's changes that they cover.
CatalogAnswer = tuple[list[Holding], int]

# A survey gives a rank a placeholder for every path. Beyond this many in the whole job, only rank 0
# gets them, since the others would only slow down child processes that use their own files.
MAX_SURVEYED_PATH_COUNT = 2_000_000


class CatalogServer:
    """Collects the ranks' paths at the first call, so a job that only writes files pays nothing."""

    def __init__(self, peers: Peers, group_count: int, group_size: int) -> None:
        self._peers = peers
        self._group_count, self._rank_count = group_count, group_count * group_size
        self._catalog = Catalog()
        self._lock = asyncio.Lock()
        self._is_collected = False

    async def answer(self, call: CatalogCall) -> CatalogAnswer:
        """Apply one call."""
        async with self._lock:
            # Without the file monitor, the catalog is not told what native code creates.
            if not (self._is_collected and call.is_observed):
                await self._collect_paths()
        catalog, path = self._catalog, call.paths[-1]
        holdings = []
        if call.action == "look_up":
            holdings = catalog.look_up(call.paths)
        elif call.action == "list":
            holdings = catalog.list_directory(path)
        elif call.action == "survey":
            is_small = len(catalog.changed_paths) * self._rank_count <= MAX_SURVEYED_PATH_COUNT
            if is_small or not call.rank:
                holdings = catalog.look_up(catalog.changed_paths[call.change_count :])
        elif call.action == "acquire" or catalog.is_acquired(path):
            holdings = [catalog.acquire(call.rank, path)]
        else:
            catalog.add_holder(call.rank, path)
        return holdings, len(catalog.changed_paths)

    async def _collect_paths(self) -> None:
        calls = (
            self._peers.call(group, HeldPathsCall(), HeldPaths)
            for group in range(self._group_count)
        )
        listings = [item for answer in await gather_limited(calls) for item in answer]
        await run_in_thread(self._add_paths, sorted(listings))
        self._is_collected = True

    def _add_paths(self, listings: HeldPaths) -> None:
        """An empty file must not hide another rank's file of the same name."""
        empty = [(rank, paths) for rank, paths, _ in listings]
        for rank, paths in [*empty, *((rank, paths) for rank, _, paths in listings)]:
            for path in paths:
                if not self._catalog.is_acquired(path):
                    self._catalog.add_holder(rank, path)
