"""Notices that after a fault a merge would have a temporary file twice, or would lack one."""

import fnmatch
import functools
import os
import re
import time
from collections.abc import Iterable

from tideover.errors import ProgramError
from tideover.rank.files.renamed_files import mark_earlier_path, read_current_path, resolve_parent
from tideover.rank.files.scope import FileScope

# Those of HHMMSS and of a Unix time.
_EXACT_DIGIT_COUNTS = (6, 10)


class TemporaryMerges:
    """Those of one process. Create this when its set-up starts. Paths are real paths."""

    def __init__(self, scope: FileScope) -> None:
        self._scope, self._start_time = scope, int(time.time())
        # The digits of each second of set-up, and those of its minutes and days too.
        self._exact_times: set[bytes] = set()
        self._times: set[bytes] = set()
        self._current_paths: dict[bytes, bytes] = {}  # By earlier path.
        self._are_paths_marked = True
        self._searched_directory = b""  # Its next listing is for a `GlobFilter`.
        self._listed_prefixes: set[bytes] = set()
        self._read_paths: dict[bytes, bytes] = {}  # By current path.
        self._found_paths: set[bytes] = set()

    def finish_setup(self) -> None:
        """Note the end of step 0."""
        self._times = _list_times(self._start_time, int(time.time()))
        self._exact_times = {item for item in self._times if len(item) in _EXACT_DIGIT_COUNTS}

    def begin_step(self) -> None:
        """Forget the listings and the reads."""
        self._searched_directory, self._listed_prefixes, self._read_paths = b"", set(), {}

    def add_earlier_path(self, earlier_path: bytes, path: bytes, *, is_marked: bool) -> None:
        """Note another name of `path`. With `is_marked`, a glob omits it."""
        self._current_paths[earlier_path] = path
        if is_marked:
            self._are_paths_marked &= mark_earlier_path(earlier_path, path)

    def observe_search(self, pattern: bytes) -> None:
        """Observe a glob whose results are filtered."""
        self._searched_directory = os.path.dirname(pattern) if self._are_paths_marked else b""

    def observe_listing(self, directory: bytes) -> None:
        """Observe the opening of `directory`."""
        if directory == self._searched_directory:
            self._searched_directory = b""
        elif self._scope.is_temporary(directory + b"/_"):
            self._listed_prefixes.add(directory + b"/")

    def diagnose_read(self, name: bytes) -> str | None:
        """Return an error message if the program has read a listed file by its other path."""
        prefixes = tuple(self._listed_prefixes)
        if not (prefixes and (path := resolve_parent(name)).startswith(prefixes)):
            return None
        if not os.path.isfile(path):
            return None
        other_path = self._read_paths.setdefault(self._find_current_path(path), path)
        parent = os.path.commonpath([path, other_path]) + b"/"
        if other_path == path or not parent.startswith(prefixes):
            return None
        return (
            f"the program lists and reads {self._scope.describe(other_path)} and "
            f"{self._scope.describe(path)}, which are one temporary file's paths before and after "
            "a fault. Write such files below job.output_directory"
            + self._scope.describe_exemption(os.path.commonpath([path, other_path]))
        )

    def check_final_search(self, pattern: bytes, paths: Iterable[bytes]) -> None:
        """Raise `ProgramError` if `pattern` misses `paths` because it has this set-up's time."""
        if not (times := _select_times(self._times, pattern)):
            return
        # A number may be a part of a character class.
        general_pattern = re.sub(rb"\[[^]]*\]", b"?", pattern)
        expression = fnmatch.translate(os.fsdecode(re.sub(rb"[0-9]+", b"\0", general_pattern)))
        match_path = re.compile(os.fsencode(expression).replace(b"\0", b"[0-9]+")).match
        earlier_paths = [
            path
            for path in filter(match_path, paths)
            if _select_times(times, path) != times
            and os.path.lexists(path)
            and not (_select_times(self._exact_times, path) or self._scope.is_exempt(path))
        ]
        self._found_paths.update(fnmatch.filter(earlier_paths, pattern))
        if earlier_paths and self._found_paths.isdisjoint(earlier_paths):
            raise ProgramError(
                f"the search for {self._scope.describe(pattern)} has the time of a repeated "
                f"set-up, so it misses {self._scope.describe(earlier_paths[0])} from before a "
                "fault. Write such files below job.output_directory"
                + self._scope.describe_exemption(os.path.dirname(earlier_paths[0]))
            )

    def _find_current_path(self, path: bytes) -> bytes:
        parent = path
        while parent and parent not in self._current_paths:
            parent = parent.rpartition(b"/")[0]
        if parent:
            return self._current_paths[parent] + path.removeprefix(parent)
        return read_current_path(path) or path


def has_current_time(name: bytes) -> bool:
    """Return whether `name` has a Unix time or a time of day of the last minute."""
    now = int(time.time())
    return any(
        len(item) in _EXACT_DIGIT_COUNTS for item in _select_times(_list_times(now - 60, now), name)
    )


@functools.lru_cache(maxsize=1)
def _list_times(start: int, end: int) -> set[bytes]:
    """Return the Unix times of the interval, and their forms HHMMSS, HHMM and YYYYMMDD."""
    times = set()
    for seconds in range(start, end + 1):
        times.add(b"%d" % seconds)
        for fields in (time.localtime(seconds), time.gmtime(seconds)):
            time_of_day = b"%02d%02d%02d" % fields[3:6]
            times |= {time_of_day, time_of_day[:4], b"%d%02d%02d" % fields[:3]}
    return times


def _select_times(times: set[bytes], path: bytes) -> set[bytes]:
    digits = re.sub(rb"[^0-9]", b"", path)
    return {item for item in times if item in digits}
