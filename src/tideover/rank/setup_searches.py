"""Detects a set-up that searches its output directory for a file of another rank, and misses it.

A search counts only if a collective call or a message lies between it and the file's creation.
Otherwise it looks for the files of an earlier run.
"""

import contextlib
import glob
import math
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
from tideover.rank.setup_order import Counts, SetupOrder
from tideover.transport.endpoint import Endpoint
from tideover.transport.messages import WORLD_CONTEXT

# By pattern, further pattern of a listing's used files, and time: up to two of the searching
# ranks, and the matches that all of them had.
_Key = tuple[str, str, int]
_Searches = dict[_Key, tuple[list[int], set[str]]]
# By rank: its searches in their order, each with what it has received since the one before.
_Sequences = dict[int, list[tuple[Counts, _Key]]]
_Report = tuple[_Searches, _Sequences]


class SetupSearches:
    """A time is the count of the collective calls that the rank has begun in set-up."""

    def __init__(self, endpoint: Endpoint, directory: Path) -> None:
        self._endpoint, self._directory = endpoint, directory
        self._client = OutputClient(endpoint.rank, directory)
        self._is_active = endpoint.size > 1
        self._barrier_count = 0
        self._creation_times: dict[str, int] = {}
        self._removal_times: dict[str, int] = {}
        self._order = SetupOrder()
        self._creation_positions: dict[str, int] = {}
        self._removal_positions: dict[str, int] = {}
        self._searches: dict[tuple[str, int], int] = {}  # The last position of each.
        self._visible_paths: dict[int, PathIndex] = {}  # By time.
        self._read_patterns: set[str] = set()  # Of the files that were read after a listing.
        self._has_listed = False
        if self._is_active:
            add_audit_handler(self._handle_event)
            watch_failed_lookups(self._note_lookup)
            endpoint.note_call = self._note_call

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
        self._endpoint.note_call = None
        report = reduce_over_job(self._endpoint, "job.run", self._create_report(), _join_reports)
        index = PathIndex(self._creation_times)
        for searcher, key, position in self._iterate_searches(report):
            (pattern, used_pattern, time), (ranks, found_paths) = key, report[0][key]
            # Ranks that all list a directory select their own files from it. After a mere
            # exchange of halos, so do ranks that all use a wildcard.
            has_wildcard = glob.has_magic(pattern) and not pattern.startswith(LITERAL_PREFIX)
            if len(ranks) > 1 and (is_listing(pattern) or (has_wildcard and position >= 0)):
                continue
            for path in index.iterate_matches(pattern):
                is_used = not used_pattern or match_pattern(used_pattern, path)
                if self._is_present(path, time, position) and is_used and path not in found_paths:
                    return _create_error(searcher, pattern, path, rank)
        return None

    def _iterate_searches(self, report: _Report) -> Iterator[tuple[int, _Key, int]]:
        """Yield other ranks' searches, with the last position of this rank that precedes each."""
        for key, (ranks, _) in sorted(report[0].items()):
            if searchers := {*ranks} - {self._endpoint.rank}:
                yield min(searchers), key, -1
        for searcher, sequence in sorted(report[1].items()):
            position = -1
            for counts, key in sequence if searcher != self._endpoint.rank else ():
                if (position := max(position, self._order.find_sent_position(counts))) >= 0:
                    yield searcher, key, position

    def _is_present(self, path: str, time: int, position: int) -> bool:
        if position < 0:
            return self._creation_times[path] < time <= self._removal_times.get(path, time)
        is_created = self._creation_positions.get(path, math.inf) <= position
        is_kept = position < self._removal_positions.get(path, math.inf)
        return is_created and is_kept and time <= self._removal_times.get(path, time)

    def _create_report(self) -> _Report:
        searches = self._list_searches()
        items = sorted((self._searches[key[0], key[2]], key) for key in searches)
        counts = self._order.iterate_received_counts(position for position, _ in items)
        sequence = [(item, key) for item, (_, key) in zip(counts, items, strict=True)]
        is_ordered = any(item for item, _ in sequence)
        return searches, {self._endpoint.rank: sequence} if is_ordered else {}

    def _note_call(self, kind: str, channel: tuple[int, ...]) -> None:
        if kind != "collective" or channel[0] != WORLD_CONTEXT + 1:
            self._order.note_call(kind, channel)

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
            patterns = describe_search(event, arguments, self._directory, self._endpoint)
            time = self._get_time()
            for pattern in patterns if time or self._order.position else ():
                self._searches[pattern, time] = self._order.position
                self._has_listed |= is_listing(pattern)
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
                self._removal_positions[path] = self._order.position
            if is_rename and os.path.isfile(arguments[0]):
                self._note_creation(self._client.locate(arguments[1], arguments[3]))

    def _note_creation(self, path: str | None) -> None:
        if path:
            self._creation_times.setdefault(path, self._get_time())
            self._creation_positions.setdefault(path, self._order.position)
            self._removal_times.pop(path, None)
            self._removal_positions.pop(path, None)

    def _note_lookup(self, name: Any) -> None:
        path = self._client.locate(name) if self._is_active else None
        if not path or os.path.lexists(self._directory / path):
            return
        if (time := self._get_time()) or self._order.position:
            self._searches[LITERAL_PREFIX + path, time] = self._order.position


def _join_reports(left: _Report, right: _Report) -> _Report:
    return _join_searches(left[0], right[0]), left[1] | right[1]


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
