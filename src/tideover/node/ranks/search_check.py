"""Detects a rank that searches its output directory for other ranks' files, as a merge does.

Under `mpiexec` the search finds them. Here it would silently find only the rank's own. The agents
exchange the patterns through the store, so ranks may exit in any way and in any order.
"""

import glob
import itertools
import os
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from tideover.node.context import NodeContext
from tideover.node.tasks import run_in_thread
from tideover.output.search_patterns import INFERRED_PREFIX
from tideover.rank.output_searches import MAX_PATTERN_COUNT

READER_THREAD_COUNT = 16
_PYTHON_DIRECTORY_NAME = "job.output_directory"

# The ranks that used each pattern, which is relative to the output directory.
Searches = dict[bytes, set[int]]

_decoder = msgspec.msgpack.Decoder(Searches)


class SearchCheck:
    """One instance's part of the check."""

    def __init__(self, context: NodeContext, group: int) -> None:
        self._context = context
        self._prefix = f"claims/searches/{context.job_id}"
        self._key = f"{self._prefix}/{group}"
        self._searches: Searches = {}

    def add_search(self, rank: int, pattern: bytes) -> None:
        """Record a search by a rank of this instance."""
        self._searches.setdefault(pattern, set()).add(rank)

    async def store_searches(self) -> None:
        """Call when the ranks have exited, before that is reported."""
        if self._searches:
            data = msgspec.msgpack.encode(self._searches)
            await self._context.call_store(self._context.store.put, self._key, data)

    async def describe_missed_file(self, directories: Mapping[int, Path]) -> str | None:
        """Call when all instances have exited. `directories` has each own rank's directory."""
        if not self._context.settings.is_divergence_fatal:
            return None
        is_compiled = self._context.settings.program.model is not None
        directory_name = "its working directory" if is_compiled else _PYTHON_DIRECTORY_NAME
        searches = await self._context.call_store(self._read_searches)
        return await run_in_thread(find_missed_file, searches, directories, directory_name)

    def _read_searches(self) -> Searches:
        store = self._context.store
        searches: Searches = {}
        with ThreadPoolExecutor(READER_THREAD_COUNT) as executor:
            for data in filter(None, executor.map(store.get, store.list_keys(self._prefix))):
                for pattern, ranks in _decoder.decode(data).items():
                    searches.setdefault(pattern, set()).update(ranks)
        return searches


def find_missed_file(
    searches: Searches,
    directories: Mapping[int, Path],
    directory_name: str = _PYTHON_DIRECTORY_NAME,
) -> str | None:
    """Return an error message if a rank's search matches a file in another rank's directory."""
    for encoded_pattern, ranks in itertools.islice(searches.items(), MAX_PATTERN_COUNT):
        pattern = os.fsdecode(encoded_pattern)
        is_listing = os.path.basename(pattern) == "*" or pattern.startswith(INFERRED_PREFIX)
        if len(ranks) > 1 and is_listing:
            continue  # Ranks that all list a directory select their own files from it.
        for rank, directory in directories.items():
            if (searcher := min(ranks - {rank}, default=None)) is None:
                continue
            for name in glob.iglob(pattern, root_dir=directory, recursive=True):
                if (directory / name).is_file():
                    return (
                        f"rank {searcher} searched {directory_name} for {pattern!r} and did "
                        f"not find {name!r} of rank {rank}, since a rank sees only its own files. "
                        "Gather the data with messages, merge the files after the job, or put the "
                        "rank into the pattern. If that is harmless, resume with "
                        "--ignore-divergence"
                    )
    return None
