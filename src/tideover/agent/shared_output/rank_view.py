"""Keeps one rank's view in agreement with the other ranks, for the paths that the rank uses."""

import asyncio
import os
import stat
from collections import defaultdict, deque
from collections.abc import Iterator
from concurrent.futures import Future
from pathlib import Path

from tideover.agent.connections.requests import (
    BlockCall,
    CatalogAction,
    CatalogCall,
    CedeCall,
    CompletionCall,
    DescribeCall,
)
from tideover.agent.context import NodeContext
from tideover.agent.shared_output.catalog_server import CatalogAnswer
from tideover.agent.shared_output.peers import Peers, gather_limited
from tideover.agent.tasks import run_in_thread
from tideover.output.manifest import MAX_FOLLOWED_LINK_COUNT
from tideover.output.scanner import BLOCK_SIZE, list_tree
from tideover.output.sharing.catalog import Holding
from tideover.output.sharing.client import Access, AccessRequest
from tideover.output.sharing.view import Description, OutputView

Descriptions = list[Description | None]

# Bounds the size of a request.
MAX_DESCRIBED_PATH_COUNT = 2000
MAX_PENDING_BLOCK_COUNT = 4
# A file that its holder replaces during a transfer is fetched again.
MAX_ATTEMPT_COUNT = 100
CHANGED_MESSAGE = "another rank is changing it"


class RankView:
    """Prepares the accesses of one rank, one at a time.

    Attributes:
        is_catalogued: The catalog has listed the rank's paths, so it must be told of new ones.
    """

    def __init__(self, context: NodeContext, peers: Peers, view: OutputView) -> None:
        self.view = view
        self.is_catalogued = False
        self._context, self._peers = context, peers
        self._group_size = context.settings.parameters.group_size
        self._real_root = view.root.resolve()
        self._lock, self._fetch_lock = asyncio.Lock(), asyncio.Lock()
        self._is_observed = True
        self._surveyed_change_count = 0
        # The path that is being acquired, and its `acquisition_count`, or 0 until that is known.
        self._acquisition = ("", 0)

    def is_acquiring(self, holding: Holding) -> bool:
        """Return whether the acquisition that `holding` follows from may not be complete."""
        path, count = self._acquisition
        return path == holding.path and count <= holding.acquisition_count

    async def prepare_access(self, request: AccessRequest) -> None:
        """Return when the rank's directory gives the result that a shared one would."""
        async with self._lock:
            self._is_observed = request.is_observed
            for _ in range(MAX_ATTEMPT_COUNT):
                if await self._prepare(request.access, request.path):
                    break
            else:
                raise OSError(CHANGED_MESSAGE)
            source = Path(os.fsdecode(request.source))
            if request.access == "replace" and source.is_dir() and not source.is_symlink():
                for path in await run_in_thread(list_tree, source):
                    await self._announce("overwrite", f"{request.path}/{path}")

    async def fetch_contents(self, file: Path) -> bool:
        """Fill `file` if it is a placeholder. Return False if its source has changed."""
        if self.view.find_source(file) is None:
            return True
        async with self._fetch_lock:
            source = self.view.find_source(file)
            blocks = self._read_blocks(source, asyncio.get_running_loop()) if source else None
            return not blocks or await run_in_thread(self.view.fill_placeholder, file, blocks)

    async def _prepare(self, access: Access, path: str) -> bool:
        view = self.view
        if access == "barrier":
            view.barrier_count += 1
            return True
        if access == "survey":
            holdings, change_count = await self._call_catalog("survey", [""])
            self._surveyed_change_count = change_count if self._is_observed else 0
            return await self._import(holdings)
        is_blind = access in ("create", "overwrite")
        for _ in range(MAX_FOLLOWED_LINK_COUNT):
            if path and not self._is_current(access, path):
                names = path.split("/")
                paths = ["/".join(names[: index + 1]) for index in range(len(names))]
                await self._import((await self._call_catalog("look_up", paths))[0], fetches=False)
            follows_link = access not in ("create", "remove", "replace", "move")
            target = self._resolve(path, follows_link=follows_link)
            if target is None:
                return True
            if target == path:
                break
            path = target
        # `shutil.rmtree` and `os.fwalk` open a directory without O_DIRECTORY, and then list it.
        if access == "list" or (access == "read" and (view.root / path).is_dir()):
            return await self._import((await self._call_catalog("list", [path]))[0])
        if not path:
            return True
        if is_blind:
            await self._announce(access, path)
        elif access in ("read", "stat"):
            is_fetched = access == "read" or not self._is_observed
            return not is_fetched or await self.fetch_contents(view.root / path)
        elif access != "update" or not self._is_own_file(path):
            await self._acquire_tree(path, is_copied=access in ("update", "move"))
        if access in ("update", "overwrite", "replace"):
            view.begin_update(path)
        return access != "update" or await self.fetch_contents(view.root / path)

    def _is_own_file(self, path: str) -> bool:
        """Another rank can change the rank's file only after it has been ceded."""
        status = self.view.get_own_status(path)
        return status is not None and not stat.S_ISDIR(status.st_mode) and status.st_size > 0

    def _is_current(self, access: Access, path: str) -> bool:
        """No rank has removed a path until the catalog exists."""
        if self.is_catalogued:
            return self._is_own_file(path)
        if access in ("create", "overwrite"):
            return True
        return self._is_own_file(path) or (self.view.root / path).is_dir()

    def _resolve(self, path: str, *, follows_link: bool) -> str | None:
        """Return None if a symbolic link leads out of the directory."""
        file = self.view.root / path
        if follows_link or not path:
            real_path = Path(os.path.realpath(file))
        else:
            real_path = Path(os.path.realpath(file.parent), file.name)
        if not real_path.is_relative_to(self._real_root):
            return None
        return "/".join(real_path.relative_to(self._real_root).parts)

    async def _announce(self, access: Access, path: str) -> None:
        """Ranks may write equal files under one name, which the publication verifies."""
        if path in self.view.acquired_paths:
            return
        if access == "create" and os.path.lexists(self.view.root / path):
            return
        # The rank rewrites what it has read, or what a barrier separates from this write.
        if self.view.has_fetched(path) or (access == "overwrite" and await self._is_complete(path)):
            await self._acquire(path, "acquire", is_copied=False, is_rewritten=True)
            return
        self.view.announce(path)
        if self.is_catalogued:
            await self._acquire(path, "add", is_copied=False, is_rewritten=True)

    async def _is_complete(self, path: str) -> bool:
        """Return whether only another rank has `path`, and wrote it before a barrier."""
        view = self.view
        if not view.barrier_count or view.get_own_status(path) is not None:
            return False
        for holding in (await self._call_catalog("look_up", [path]))[0]:
            call = CompletionCall(rank := holding.ranks[0], path, view.barrier_count)
            answer: tuple[bool] = await self._peers.call(self._get_group(rank), call, tuple[bool])
            return answer[0]
        return False

    async def _acquire_tree(self, path: str, *, is_copied: bool) -> None:
        await self._acquire(path, "acquire", is_copied=is_copied)
        file = self.view.root / path
        if file.is_dir() and not file.is_symlink():
            holdings, _ = await self._call_catalog("list", [path])
            await self._import(holdings, fetches=False)
            for name in await run_in_thread(os.listdir, file) if is_copied else ():
                await self._acquire_tree(f"{path}/{name}", is_copied=True)

    async def _acquire(
        self, path: str, action: CatalogAction, *, is_copied: bool, is_rewritten: bool = False
    ) -> None:
        view = self.view
        try:
            if path not in view.acquired_paths:
                self._acquisition = path, 0
                for holding in (await self._call_catalog(action, [path]))[0]:
                    self._acquisition = path, holding.acquisition_count
                    await self._take_over(holding, is_continued=is_copied or is_rewritten)
            if is_copied and not await self.fetch_contents(view.root / path):
                raise OSError(CHANGED_MESSAGE)
        finally:
            self._acquisition = "", 0

    async def _take_over(self, holding: Holding, *, is_continued: bool) -> None:
        """With `is_continued`, a later write by an earlier holder is an error."""
        view, path = self.view, holding.path
        ranks = [rank for rank in dict.fromkeys(reversed(holding.ranks)) if rank != view.rank]

        async def request_cession(rank: int) -> Description | None:
            previous = Holding(path, (rank,), holding.acquisition_count - 1)
            call = CedeCall(previous, is_continued)
            answer: Descriptions = await self._peers.call(self._get_group(rank), call, Descriptions)
            return answer[0]

        if ranks:
            description = await request_cession(ranks[0])
            await gather_limited(map(request_cession, ranks[1:]))
            if holding.ranks[-1] != view.rank:
                await run_in_thread(view.import_paths, {path: description})
        view.complete_acquisition(path, is_transferred=bool(ranks))

    async def _import(self, holdings: list[Holding], *, fetches: bool = True) -> bool:
        """With `fetches`, fill the placeholders if the file monitor would miss their opening."""
        by_group = defaultdict(list)
        for holding in holdings:
            if holding.ranks[0] != self.view.rank:
                by_group[self._get_group(holding.ranks[0])].append(holding)

        async def describe(group: int, batch: list[Holding]) -> dict[str, Description | None]:
            answer = await self._peers.call(group, DescribeCall(batch), Descriptions)
            return dict(zip((holding.path for holding in batch), answer, strict=True))

        batches = await gather_limited(
            describe(group, items[start : start + MAX_DESCRIBED_PATH_COUNT])
            for group, items in by_group.items()
            for start in range(0, len(items), MAX_DESCRIBED_PATH_COUNT)
        )
        descriptions = {path: item for batch in batches for path, item in batch.items()}
        if descriptions:
            await run_in_thread(self.view.import_paths, descriptions)
        for path in descriptions if fetches and not self._is_observed else ():
            if not await self.fetch_contents(self.view.root / path):
                return False
        return True

    async def _call_catalog(self, action: CatalogAction, paths: list[str]) -> CatalogAnswer:
        call = CatalogCall(
            action, self.view.rank, paths, self._surveyed_change_count, self._is_observed
        )
        answer: CatalogAnswer = await self._peers.call(0, call, CatalogAnswer)
        return answer

    def _read_blocks(
        self, source: Description, loop: asyncio.AbstractEventLoop
    ) -> Iterator[bytes | None]:
        """Runs in another thread."""
        size, pending = source.version[1], deque[Future[tuple[bytes | None]]]()
        for offset in range(0, size, BLOCK_SIZE):
            call = BlockCall(source, offset, min(BLOCK_SIZE, size - offset))
            self._context.inbound.consume(call.size)
            answer = self._peers.call(self._get_group(source.rank), call, tuple[bytes | None])
            pending.append(asyncio.run_coroutine_threadsafe(answer, loop))
            if len(pending) == MAX_PENDING_BLOCK_COUNT:
                yield pending.popleft().result()[0]
        yield from (future.result()[0] for future in pending)

    def _get_group(self, rank: int) -> int:
        return rank // self._group_size
