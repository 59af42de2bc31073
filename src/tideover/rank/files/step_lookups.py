"""Records what the program's own code learns in steps about a file's existence and its end."""

import contextlib
import os
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

from tideover.output.search_patterns import SEARCH_EVENTS, extract_pattern
from tideover.rank.audit_hooks import add_audit_handler
from tideover.rank.files.decisive_tests import is_decisive
from tideover.rank.files.whole_reads import find_whole_reads
from tideover.rank.output_lookups import wrap_lookups
from tideover.rank.outside.search import is_own_module

_TRANSPARENT_PACKAGES = sys.stdlib_module_names - {"importlib"} | {"numpy", "pandas"}
_WRAPPER_MODULES = (
    "tideover.rank.output_lookups",
    "tideover.rank.files.lookups",
    "tideover.rank.files.renamed_files",
)


class StepLookups:
    """Paths below `output_directory` are left to `OutputSearches`.

    `check_search` gets the pattern of each search of the current directory, also after `stop`.
    """

    def __init__(self, output_directory: str, check_search: Callable[[bytes], None]) -> None:
        self._check_search, self._working_directory = check_search, os.getcwd()
        self._output_prefix = os.path.join(os.fsencode(output_directory), b"")
        self._is_active = False
        self._results: dict[bytes, bool] = {}
        self._whole_paths: set[bytes] = set()
        self._taken_results: dict[bytes, bool] = {}
        self._taken_whole_paths: set[bytes] = set()

    def start(self) -> None:
        """Call once, when set-up ends."""
        self._is_active = True
        wrap_lookups(("stat", "access"), self._look_up)
        add_audit_handler(self._handle_event)

    def stop(self) -> None:
        """Call after the last step."""
        self._is_active = False

    def clear(self) -> None:
        """Call at a restore."""
        self._results, self._whole_paths = {}, set()
        self._taken_results, self._taken_whole_paths = {}, set()

    def take_results(self) -> dict[bytes, bool]:
        """Return whether each path existed at its last test, if that is new since the last call."""
        if not self._results:
            return {}
        results, self._results, taken = self._results, {}, self._taken_results
        results = {path: item for path, item in results.copy().items() if taken.get(path) != item}
        taken |= results
        return results

    def take_whole_paths(self) -> list[bytes]:
        """Return the further files of which any appended record would change a result."""
        if not self._whole_paths:
            return []
        paths, self._whole_paths = self._whole_paths - self._taken_whole_paths, set()
        self._taken_whole_paths |= paths
        return list(paths)

    def _look_up(self, name: Any, call: Callable[[], Any]) -> Any:
        frame = self._find_caller(sys._getframe(1)) if self._is_active else None
        if not (frame and _is_decisive(frame) and (path := self._resolve_name(name))):
            return call()
        self._results[path] = False
        result = call()
        self._results[path] = result is not False or os.path.lexists(path)
        return result

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in SEARCH_EVENTS and self._find_caller(sys._getframe(1).f_back):
            pattern = extract_pattern(event, arguments)
            if pattern and str(pattern.parent) == self._working_directory:
                self._check_search(bytes(pattern))
        if event != "open" or not self._is_active or arguments[2] & (os.O_CREAT | os.O_WRONLY):
            return
        frame = self._find_caller(sys._getframe(1).f_back)
        if frame and (path := self._resolve_name(arguments[0])):
            # The monitor checks a file that exists at each open.
            is_known = path in self._results or path in self._taken_results
            if (is_known or not os.path.lexists(path)) and _is_decisive(frame):
                self._results[path] = os.path.exists(path)
            if frame.f_lineno in find_whole_reads(frame.f_code.co_filename):
                self._whole_paths.add(path)

    def _find_caller(self, frame: FrameType | None) -> FrameType | None:
        """Return the program's frame, unless the call is a library's or the runtime's own."""
        while frame is not None:
            name = str(frame.f_globals.get("__name__"))
            if not (name.partition(".")[0] in _TRANSPARENT_PACKAGES or name in _WRAPPER_MODULES):
                return frame if is_own_module(name) else None
            frame = frame.f_back
        return None

    def _resolve_name(self, name: Any) -> bytes:
        with contextlib.suppress(OSError, TypeError, ValueError):  # The program gets its own error.
            path = os.path.abspath(os.fsencode(name))
            if not (b"\0" in path or (path + b"/").startswith(self._output_prefix)):
                return path
        return b""


def _is_decisive(frame: FrameType) -> bool:
    return is_decisive(frame.f_code.co_filename, frame.f_lineno)
