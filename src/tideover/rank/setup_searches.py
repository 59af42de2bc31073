"""Detects a set-up that searches its output directory for a file of another rank, and misses it.

A search counts only if a collective call of all ranks lies between it and the file's creation.
Otherwise it looks for the files of an earlier run.
"""

import contextlib
import os
import stat
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from tideover.checks import Check
from tideover.errors import ProgramError
from tideover.output.scanner import list_tree
from tideover.output.search_patterns import (
    LITERAL_PREFIX,
    SEARCH_EVENTS,
    PathIndex,
    infer_pattern,
    is_listing,
    match_pattern,
)
from tideover.output.sharing.client import OutputClient
from tideover.rank.audit_hooks import add_audit_handler
from tideover.rank.output_searches import describe_search, watch_failed_lookups
from tideover.rank.runtime_collectives import reduce_over_job
from tideover.transport.endpoint import Endpoint
from tideover.transport.messages import WORLD_CONTEXT

# By pattern, further pattern of a listing's used files, and time: up to two of the searching
# ranks, and the matches that all of them had.
_Searches = dict[tuple[str, str, int], tuple[list[int], set[str]]]


class SetupSearches:
    """A time is the count of the collective calls that the rank has begun in set-up."""

    def __init__(self, endpoint: Endpoint, directory: Path) -> None:
        self._endpoint, self._directory = endpoint, directory
        self._client = OutputClient(endpoint.rank, directory)
        self._is_active = endpoint.size > 1
        self._barrier_count = 0
        self._creation_times: dict[str, int] = {}
        self._removal_times: dict[str, int] = {}
        self._searches: set[tuple[str, int]] = set()
        self._visible_paths: dict[int, PathIndex] = {}  # By time.
        self._read_patterns: set[str] = set()  # Of the files that were read after a listing.
        self._has_listed = False
        if self._is_active:
            add_audit_handler(self._handle_event)
            watch_failed_lookups(self._note_lookup)

    @contextlib.contextmanager
    def pause(self) -> Iterator[None]:
        """Ignore the runtime's own use of the directory."""
        was_active, self._is_active = self._is_active, False
        try:
            yield
        finally:
            self._is_active = was_active

    def enter_barrier(self, own_paths: Iterable[str]) -> None:
        """Note the rank's files, which include those of native code."""
        for path in own_paths:
            self._creation_times.setdefault(path, self._get_time())
        self._barrier_count += 1

    def find_miss(self) -> ProgramError | None:
        """End set-up on all ranks. Return an error if a search has missed a file of this rank."""
        if not self._is_active:
            return None
        self._is_active, rank = False, self._endpoint.rank
        searches = reduce_over_job(self._endpoint, "job.run", self._list_searches(), _join_searches)
        index = PathIndex(self._creation_times)
        for (pattern, used_pattern, time), (ranks, found_paths) in sorted(searches.items()):
            # Ranks that all list a directory select their own files from it.
            if ranks == [rank] or (len(ranks) > 1 and is_listing(pattern)):
                continue
            for path in index.iterate_matches(pattern):
                is_present = (
                    self._creation_times[path] < time <= self._removal_times.get(path, time)
                )
                is_used = not used_pattern or match_pattern(used_pattern, path)
                if is_present and is_used and path not in found_paths:
                    return _create_error(min({*ranks} - {rank}), pattern, path, rank)
        return None

    def _list_searches(self) -> _Searches:
        searches: _Searches = {}
        for pattern, time in self._searches:
            if pattern.startswith(LITERAL_PREFIX):
                if self._creation_times.get(pattern.removeprefix(LITERAL_PREFIX), -1) < time:
                    searches[pattern, "", time] = [self._endpoint.rank], set()
                continue
            paths = set(self._visible_paths[time].iterate_matches(pattern))
            # What a plain listing is for shows only in the files that are read.
            read_patterns = self._read_patterns.intersection(map(infer_pattern, paths))
            for used_pattern in read_patterns if is_listing(pattern) else [""]:
                searches[pattern, used_pattern, time] = [self._endpoint.rank], paths
        return searches

    def _get_time(self) -> int:
        world = self._endpoint.communicators[WORLD_CONTEXT].communicator
        return int(world.call_count) + self._barrier_count

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not self._is_active:
            return
        if event in SEARCH_EVENTS:
            pattern = describe_search(event, arguments, self._directory)
            if pattern and (time := self._get_time()):
                self._searches.add((str(pattern), time))
                self._has_listed |= is_listing(str(pattern))
                if time not in self._visible_paths:
                    tree = list_tree(self._directory)
                    self._visible_paths[time] = PathIndex(
                        path for path, status in tree.items() if not stat.S_ISDIR(status.st_mode)
                    )
        elif event == "open" and (path := self._client.locate(arguments[0])):
            if arguments[2] & os.O_CREAT:
                self._note_creation(path)
            else:
                if self._has_listed:
                    self._read_patterns.add(infer_pattern(path))
                self._note_lookup(arguments[0])
        elif event in ("os.remove", "os.rename"):
            is_rename = event == "os.rename"
            if path := self._client.locate(arguments[0], arguments[2 if is_rename else 1]):
                self._removal_times[path] = self._get_time()
            if is_rename and os.path.isfile(arguments[0]):
                self._note_creation(self._client.locate(arguments[1], arguments[3]))

    def _note_creation(self, path: str | None) -> None:
        if path:
            self._creation_times.setdefault(path, self._get_time())
            self._removal_times.pop(path, None)

    def _note_lookup(self, name: Any) -> None:
        path = self._client.locate(name) if self._is_active else None
        if path and (time := self._get_time()) and not os.path.lexists(self._directory / path):
            self._searches.add((LITERAL_PREFIX + path, time))


def _join_searches(left: _Searches, right: _Searches) -> _Searches:
    common = {
        key: ((left[key][0] + right[key][0])[:2], left[key][1] & right[key][1])
        for key in left.keys() & right.keys()
    }
    return left | right | common


def _create_error(searcher: int, pattern: str, path: str, rank: int) -> ProgramError:
    return ProgramError(
        f"the set-up of rank {searcher} searched job.output_directory for "
        f"{pattern.removeprefix(LITERAL_PREFIX)!r} and did not find {path!r} of rank {rank}. There "
        "a rank sees only its own files, and the first 16 MiB that rank 0 wrote before a Barrier. "
        "Send the data in a message, or read the file after job.run. If the search is harmless, "
        f"pass {Check.SEARCHES.option}"
    )
