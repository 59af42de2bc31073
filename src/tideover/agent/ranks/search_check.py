"""Detects a rank that, in a step, searches its output directory for other ranks' files.

Under `mpiexec` the search finds them. Here it would silently find only the rank's own. The agents
exchange the patterns through the store, so ranks may exit in any way and in any order.
"""

import asyncio
import heapq
import itertools
import os
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor

import msgspec

from tideover.agent.context import NodeContext
from tideover.agent.tasks import run_in_thread
from tideover.checks import Check
from tideover.output.search_patterns import (
    LITERAL_PREFIX,
    REMOVED_PREFIX,
    PathIndex,
    decompress_paths,
    is_listing,
)
from tideover.store.keys import get_search_prefix

READER_THREAD_COUNT = 16
# The interval between early checks doubles from the first to the second value.
MIN_CHECK_INTERVAL_SECONDS, MAX_CHECK_INTERVAL_SECONDS = 0.5, 60.0
# An early check compares only this many patterns, and reports of removals per rank.
MAX_EARLY_ITEM_COUNT = 256

# The ranks that used each pattern, which is relative to the output directory.
Searches = dict[bytes, set[int]]
FilesByRank = Mapping[int, Collection[str]]

_decoder = msgspec.msgpack.Decoder(Searches)


class SearchCheck:
    """One instance's part of the check. `list_files` returns the files of its ranks."""

    def __init__(
        self, context: NodeContext, group: int, list_files: Callable[[], Awaitable[FilesByRank]]
    ) -> None:
        self._context, self._group, self._list_files = context, group, list_files
        self._is_compiled = context.settings.program.model is not None
        self._prefix = get_search_prefix(context.job_id)
        self._searches: Searches = {}
        self._search_count = self._stored_search_count = 0
        self._removed_paths: defaultdict[int, list[bytes]] = defaultdict(list)
        self._lock = asyncio.Lock()
        self._earlier_patterns: set[bytes] = set()
        self._check_time, self._interval_seconds = 0.0, MIN_CHECK_INTERVAL_SECONDS

    def add_search(self, rank: int, pattern: bytes) -> None:
        """Record a search by a rank of this instance."""
        if pattern.startswith(REMOVED_PREFIX):
            self._removed_paths[rank].append(pattern.removeprefix(REMOVED_PREFIX))
            return
        self._searches.setdefault(pattern, set()).add(rank)
        self._search_count += 1
        if self._search_count <= MAX_EARLY_ITEM_COUNT:  # The others wait for the ranks' exit.
            self._context.tasks.start(self.store_searches())

    async def store_searches(self) -> None:
        """Call when the ranks have exited, before that is reported."""
        async with self._lock:
            if (search_count := self._search_count) != self._stored_search_count:
                key, data = f"{self._prefix}/{self._group}", msgspec.msgpack.encode(self._searches)
                await self._context.call_store(self._context.store.put, key, data)
                self._stored_search_count = search_count

    async def describe_missed_file_early(self) -> str | None:
        """Call at each checkpoint. Reads only the searches of group 0 and of two neighbours."""
        settings = self._context.settings
        is_due = time.monotonic() >= self._check_time
        if self._is_compiled or not is_due or Check.SEARCHES in settings.ignored_checks:
            return None
        self._check_time = float("inf")
        groups = {0, max(0, self._group - 1), self._group, self._group + 1}
        keys = [f"{self._prefix}/{group}" for group in groups]
        searches = await self._context.call_store(self._read_searches, keys)
        self._check_time = time.monotonic() + self._interval_seconds
        self._interval_seconds = min(2 * self._interval_seconds, MAX_CHECK_INTERVAL_SECONDS)
        # The other ranks that list a directory may not have stored that yet, or be in other groups.
        earlier_patterns, self._earlier_patterns = self._earlier_patterns, set(searches)
        searches = {
            pattern: ranks
            for pattern, ranks in itertools.islice(searches.items(), MAX_EARLY_ITEM_COUNT)
            if not is_listing(os.fsdecode(pattern)) or (pattern in earlier_patterns and 0 in ranks)
        }
        return await self._find_missed_file(searches, MAX_EARLY_ITEM_COUNT)

    async def describe_missed_file(self) -> str | None:
        """Call when all instances have exited."""
        if Check.SEARCHES in self._context.settings.ignored_checks:
            return None
        keys = await self._context.call_store(self._context.store.list_keys, self._prefix)
        searches = await self._context.call_store(self._read_searches, keys)
        return await self._find_missed_file(searches)

    async def _find_missed_file(
        self, searches: Searches, report_count: int | None = None
    ) -> str | None:
        if not searches:
            return None
        files = await self._list_files()
        reports = {rank: self._removed_paths[rank][:report_count] for rank in files}

        def check_rank(rank: int) -> str | None:
            removed_paths = itertools.chain.from_iterable(map(decompress_paths, reports[rank]))
            paths = {*files[rank], *removed_paths}
            return find_missed_file(searches, {rank: paths}, self._is_compiled)

        return await run_in_thread(lambda: next(filter(None, map(check_rank, files)), None))

    def _read_searches(self, keys: Iterable[str]) -> Searches:
        searches: Searches = {}
        with ThreadPoolExecutor(READER_THREAD_COUNT) as executor:
            for data in filter(None, executor.map(self._context.store.get, keys)):
                for pattern, ranks in _decoder.decode(data).items():
                    searches.setdefault(pattern, set()).update(ranks)
        return searches


def find_missed_file(
    searches: Searches, files: FilesByRank, is_compiled: bool = False
) -> str | None:
    """Return an error message if a rank's search matches a file of another rank."""
    patterns = {os.fsdecode(pattern): ranks for pattern, ranks in searches.items()}
    indices = {rank: PathIndex(paths) for rank, paths in files.items()}
    for pattern, ranks in patterns.items():
        if len(ranks) > 1 and is_listing(pattern):
            continue  # Ranks that all list a directory select their own files from it.
        for rank, index in indices.items():
            searcher = next((item for item in heapq.nsmallest(2, ranks) if item != rank), None)
            if searcher is not None and (path := next(index.iterate_matches(pattern), None)):
                name = pattern.removeprefix(LITERAL_PREFIX)
                return _describe_miss(searcher, name, path, rank, is_compiled)
    return None


def _describe_miss(searcher: int, pattern: str, path: str, rank: int, is_compiled: bool) -> str:
    directory, limit, time_of_merge = (
        ("its working directory", "", "the job")
        if is_compiled
        else ("job.output_directory", " in a step", "job.run")
    )
    return (
        f"rank {searcher} searched {directory} for {pattern!r} and did not find {path!r} of rank "
        f"{rank}, since{limit} a rank sees only its own files. Gather the data with messages, "
        f"merge the files after {time_of_merge}, or put the rank into the pattern. If that is "
        f"harmless, resume with {Check.SEARCHES.option}"
    )
