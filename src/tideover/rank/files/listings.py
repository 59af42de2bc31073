"""Infers the searches of native code, of which system calls show listings and failed opens."""

import contextlib
import os

import psutil

from tideover.output.search_patterns import infer_pattern
from tideover.rank.files.system_call_filter import FileRequest


class MissTracker:
    """Finds the paths below `directory` that steps read or test for, and that do not exist.

    It also finds those that are opened for appending.
    """

    def __init__(self, directory: bytes) -> None:
        self._prefixes = _list_prefixes(directory)
        self._paths: dict[bytes, None] = {}
        self._appended_paths: set[bytes] = set()

    def observe(self, request: FileRequest, step: int) -> None:
        """Observe a waiting call. It reads only the node's own disk."""
        path = request.paths[0] if request.action in ("open", "stat") and request.paths else b""
        if not path.startswith(self._prefixes):
            return
        if request.flags & os.O_APPEND:
            self._appended_paths.add(path)
        if step >= 0 and not (request.flags & os.O_CREAT or os.path.lexists(path)):
            self._paths[path] = None

    def take_paths(self) -> tuple[list[bytes], list[bytes]]:
        """Return the missing and the appended paths since the last call."""
        paths = list(self._paths), list(self._appended_paths)
        self._paths, self._appended_paths = {}, set()
        return paths


def _list_prefixes(directory: bytes) -> tuple[bytes, ...]:
    return tuple(os.path.join(path, b"") for path in (directory, os.path.realpath(directory)))


class ListingTracker:
    """Finds the files below `directory` that a process or its child reads after a listing.

    A listing alone is no evidence of a merge, since `rm old_*` makes one too. Those of a Python
    interpreter are ignored, since an import lists each directory in `sys.path`.
    """

    def __init__(self, directory: bytes) -> None:
        self._prefixes = _list_prefixes(directory)
        self._step = -1
        self._listing_thread_ids: set[int] = set()
        self._patterns: set[bytes] = set()

    def observe(self, request: FileRequest, step: int) -> None:
        """Observe a waiting call. It reads only /proc."""
        if step != self._step:
            self._step, self._listing_thread_ids = step, set()
        is_listing = request.flags & os.O_DIRECTORY
        is_read = request.action == "open" and request.flags & os.O_ACCMODE == os.O_RDONLY
        is_use = is_read or request.action == "replace"  # As in `mv part_* archive`.
        if not (is_use and request.paths and (is_listing or self._listing_thread_ids)):
            return
        path = os.path.normpath(request.paths[-1])
        prefix = next(filter((path + b"/").startswith, self._prefixes), None)
        if prefix is None:
            return
        with contextlib.suppress(OSError, psutil.Error):  # The caller was killed.
            if is_listing:
                executable = os.readlink(f"/proc/{request.thread_id}/exe")
                if not os.path.basename(executable).startswith("python"):
                    self._listing_thread_ids.add(request.thread_id)
            elif self._follows_listing(request.thread_id):
                pattern = infer_pattern(os.fsdecode(path.removeprefix(prefix)))
                if "[0-9]" in pattern:
                    self._patterns.add(os.fsencode(pattern))

    def take_patterns(self) -> list[bytes]:
        """Return the patterns since the last call, and forget the listings."""
        patterns, self._patterns, self._listing_thread_ids = self._patterns, set(), set()
        return sorted(patterns)

    def _follows_listing(self, thread_id: int) -> bool:
        thread_ids = self._listing_thread_ids
        return thread_id in thread_ids or psutil.Process(thread_id).ppid() in thread_ids
