"""Detects a rank that searches its output directory for other ranks' files, as a merge does.

Under `mpiexec` the search finds them. Here it would silently find only the rank's own.
"""

import glob
import itertools
import os
import sys
from pathlib import Path
from typing import Any

from tideover.comm.endpoint import Endpoint
from tideover.comm.messages import SETUP_STEP
from tideover.rank.failures import DivergenceError
from tideover.rank.runtime_collectives import reduce_over_job

# Bounds the message, and the searches that each rank repeats.
MAX_PATTERN_COUNT = 16
_LISTING_EVENTS = ("os.listdir", "os.walk")
_EVENTS = frozenset(("glob.glob/2", "pathlib.Path.glob", "pathlib.Path.rglob", *_LISTING_EVENTS))

# The two lowest ranks that used each pattern, which is relative to the output directory.
_Searches = dict[str, list[int]]


class OutputSearches:
    """Records this process's searches below `directory`, except those of set-up.

    Set-up only looks for the files of an earlier run.
    """

    def __init__(self, endpoint: Endpoint, directory: Path) -> None:
        self._endpoint = endpoint
        self._directory = directory
        self._searches: _Searches = {}

        def handle_event(event: str, arguments: tuple[Any, ...]) -> None:
            if event in _EVENTS and endpoint.matcher.step != SETUP_STEP:
                self._record_search(event, arguments)

        if endpoint.size > 1:
            sys.addaudithook(handle_event)

    def check_searches(self, *, is_fatal: bool) -> None:
        """Raise `DivergenceError` if another rank missed a file here. All ranks call this."""
        rank = self._endpoint.rank
        searches = reduce_over_job(self._endpoint, "exit", dict(self._searches), _merge_searches)
        for pattern, ranks in searches.items() if is_fatal else ():
            # Ranks that all list a directory select their own files from it.
            is_shared_listing = len(ranks) > 1 and os.path.basename(pattern) == "*"
            searcher = next((other for other in ranks if other != rank), None)
            if searcher is None or is_shared_listing:
                continue
            for name in glob.iglob(pattern, root_dir=self._directory, recursive=True):
                if (self._directory / name).is_file():
                    raise DivergenceError(
                        f"rank {searcher} searched job.output_directory for {pattern!r} and did "
                        f"not find {name!r} of rank {rank}, since a rank sees only its own files. "
                        "Gather the data with messages, merge the files after the job, or put "
                        "the rank into the pattern"
                    )

    def _record_search(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "glob.glob/2":
            parts = [arguments[2] or "", arguments[0]]
        elif event in _LISTING_EVENTS:
            parts = [arguments[0], "**/*" if event == "os.walk" else "*"]
        else:
            parts = [arguments[0], "**" if event.endswith("rglob") else "", arguments[1]]
        if all(isinstance(part, (str, bytes, os.PathLike)) for part in parts):
            path = Path(os.path.abspath(os.path.join(*map(os.fsdecode, parts))))
            if self._directory in path.parents and len(self._searches) < MAX_PATTERN_COUNT:
                self._searches[str(path.relative_to(self._directory))] = [self._endpoint.rank]


def _merge_searches(left: _Searches, right: _Searches) -> _Searches:
    patterns = itertools.islice(left | right, MAX_PATTERN_COUNT)
    return {pattern: (left.get(pattern, []) + right.get(pattern, []))[:2] for pattern in patterns}
