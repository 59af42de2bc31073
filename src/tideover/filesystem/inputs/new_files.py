"""Finds the files that a program has looked for, and that the host has only since their record."""

import asyncio
import contextlib
import os
from collections.abc import Callable, Container

MAX_MISSED_PATH_COUNT = 1024


class NewFileWatch:
    """Calls `report_path` for such a file, possibly more than once."""

    def __init__(self, report_path: Callable[[bytes], None]) -> None:
        self._report_path = report_path
        self._missed_paths: dict[bytes, None] = {}  # The most recent one is the last.
        self._listing_times: dict[bytes, int] = {}  # Each directory's mtime at its last check.
        self._check: asyncio.Task[None] | None = None

    def check_path(self, path: bytes, is_cached: bool) -> None:
        """A lookup has not found `path`. If that `is_cached`, the kernel never asks again."""
        if os.path.lexists(path):
            self._report_path(path)
        elif is_cached:
            self._missed_paths[path] = None
            if len(self._missed_paths) > MAX_MISSED_PATH_COUNT:
                del self._missed_paths[next(iter(self._missed_paths))]

    def check_listing(self, path: bytes, recorded_names: Container[bytes]) -> None:
        """A listing of the directory `path` has only `recorded_names`."""
        with contextlib.suppress(OSError):
            if (time_ns := os.stat(path).st_mtime_ns) != self._listing_times.get(path):
                self._listing_times[path] = time_ns
                for name in sorted(os.listdir(path)):
                    if name not in recorded_names:
                        self._report_path(os.path.join(path, name))

    def recheck_cached_paths(self) -> None:
        """Start a check in the background, unless one runs."""

        async def check_paths(paths: list[bytes]) -> None:
            for path in await asyncio.to_thread(lambda: list(filter(os.path.lexists, paths))):
                self._report_path(path)
            self._check = None

        if self._check is None and self._missed_paths:
            self._check = asyncio.ensure_future(check_paths(list(self._missed_paths)))
