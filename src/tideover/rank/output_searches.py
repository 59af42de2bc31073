"""Reports a rank's searches of its output directory to the agent's `SearchCheck`."""

import glob
import itertools
import os
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tideover.output.search_patterns import (
    INFERRED_PREFIX,
    LITERAL_PREFIX,
    REMOVED_PREFIX,
    SEARCH_EVENTS,
    compress_paths,
    extract_pattern,
)
from tideover.output.sharing.client import OutputClient
from tideover.rank.audit_hooks import add_audit_handler
from tideover.rank.listing_filters import find_listing_filter
from tideover.rank.messages import OutputSearched
from tideover.rank.output_lookups import wrap_lookups
from tideover.rank.outside.search import is_own_module
from tideover.rank.search_uses import classify_search
from tideover.transport.endpoint import Endpoint
from tideover.transport.messages import SETUP_STEP

_STEP_SEARCH_EVENTS = SEARCH_EVENTS | {"os.scandir"}
_WATCHED_EVENTS = _STEP_SEARCH_EVENTS | {"open", "os.remove", "os.rename", "shutil.rmtree"}
_SPAWN_EVENTS = frozenset(("subprocess.Popen", "os.system", "os.posix_spawn", "os.fork"))


class ReportedSearches:
    """Sends each new pattern, which is relative to the output directory.

    Attributes:
        patterns: Pieces carry them, since a replacement does not repeat the steps that searched.
    """

    def __init__(self, send: Callable[[OutputSearched], None]) -> None:
        self.patterns: dict[bytes, None] = {}
        self._send = send

    def add_pattern(self, pattern: bytes) -> None:
        """Record and report `pattern`, unless it is known."""
        if pattern not in self.patterns:
            self.patterns[pattern] = None
            self._send(OutputSearched(pattern))


class OutputSearches(ReportedSearches):
    """Sends each new pattern below `directory` at once, since the program may call `os._exit`.

    A path that a step looks up in vain is sent at the next checkpoint, unless the rank has created
    it since. `SetupSearches` checks set-up.
    """

    def __init__(
        self, endpoint: Endpoint, directory: Path, send: Callable[[OutputSearched], None]
    ) -> None:
        super().__init__(send)
        self._endpoint, self._directory = endpoint, directory
        self._pid = os.getpid()
        self._has_spawned = False
        self._client = OutputClient(endpoint.rank, directory)
        self._missed_paths: set[str] = set()
        self._removed_paths: dict[str, None] = {}
        self._reported_removals: set[str] = set()  # Those of the last report.
        self._renamed_paths: set[str] = set()
        if endpoint.size > 1:
            add_audit_handler(self._handle_event)
            watch_failed_lookups(self._note_lookup)

    def add_child_searches(self, take_searches: Callable[[], list[bytes]]) -> None:
        """Add the patterns that the file monitor inferred. Only a child has any."""
        self._add_paths()
        for pattern in take_searches() if self._has_spawned else ():
            if self._endpoint.step != SETUP_STEP:
                self.add_pattern(pattern)

    def add_miss(self, name: Any, directory_descriptor: int | None = None) -> None:
        """Remember a path that a step has looked for, if it is missing."""
        path = self._client.locate(name, directory_descriptor)
        if path and not os.path.lexists(self._directory / path):
            self._missed_paths.add(path)

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        self._has_spawned |= event in _SPAWN_EVENTS
        if event not in _WATCHED_EVENTS or self._endpoint.step == SETUP_STEP:
            return
        if event in _STEP_SEARCH_EVENTS:
            for pattern in describe_search(event, arguments, self._directory, self._endpoint):
                self._add_search(pattern)
        elif event == "open":
            if not arguments[2] & os.O_CREAT:
                self._note_lookup(arguments[0])
        elif event == "os.remove":
            self._note_lookup(arguments[0], arguments[1])
            path = self._client.locate(arguments[0], arguments[1])
            if path and self._endpoint.step >= 0 and os.path.lexists(self._directory / path):
                self._removed_paths[path] = None
        elif self._endpoint.step >= 0 and (path := self._client.locate(arguments[0])):
            if os.path.isdir(self._directory / path):
                # Under MPI the call removes or renames the files of all ranks below the path.
                self._add_search(Path(glob.escape(path), "**", "*"))
            elif os.path.lexists(self._directory / path):
                self._renamed_paths.add(path)

    def _add_search(self, pattern: Path | str) -> None:
        if os.getpid() == self._pid:
            self.add_pattern(os.fsencode(pattern))

    def _note_lookup(self, name: Any, directory_descriptor: int | None = None) -> None:
        if self._endpoint.step >= 0:
            self.add_miss(name, directory_descriptor)

    def _add_paths(self) -> None:
        """Report the misses, and the removed files, which no checkpoint may have seen."""
        for path in sorted(self._missed_paths.difference(self._removed_paths, self._renamed_paths)):
            if not os.path.lexists(self._directory / path):
                self.add_pattern(os.fsencode(LITERAL_PREFIX + path))
        if paths := [path for path in self._removed_paths if path not in self._reported_removals]:
            self.add_pattern(REMOVED_PREFIX + compress_paths(paths))
            self._reported_removals = set(self._removed_paths)
        self._missed_paths, self._removed_paths, self._renamed_paths = set(), {}, set()


def describe_search(
    event: str, arguments: tuple[Any, ...], directory: Path, endpoint: Endpoint
) -> list[str]:
    """Return the patterns, relative to `directory`, of an audit event in `SEARCH_EVENTS`."""
    pattern = extract_pattern(event, arguments)
    if not (pattern and directory in pattern.parents):
        return []
    if event == "os.scandir" and not _is_called_by_program():
        return []  # It is a checkpoint's, or a part of another search.
    if event == "os.listdir":
        pattern = pattern.with_name(find_listing_filter() or pattern.name)
    is_setup = endpoint.step == SETUP_STEP
    use = classify_search(pattern, endpoint.rank, endpoint.size, is_setup=is_setup)
    pattern, is_filtered = pattern.relative_to(directory), pattern.name != "*"
    if use.is_only_printed and is_setup and is_filtered:
        return []
    prefix = INFERRED_PREFIX if use.selects_own_files and is_filtered else ""
    merged_paths = [str(pattern.with_name(use.merged_names))] if use.merged_names else []
    return [f"{prefix}{pattern}", *merged_paths]


def watch_failed_lookups(note_lookup: Callable[[Any], None]) -> None:
    """Pass on the path of each `os.stat` and `os.access` that fails."""

    def look_up(name: Any, call: Callable[[], Any]) -> Any:
        result = False
        try:
            result = call()
        finally:
            if result is False and not _is_called_by("resolve"):
                note_lookup(name)
        return result

    wrap_lookups(("stat", "access"), look_up)


def _is_called_by_program() -> bool:
    """Return whether the program's own code has raised the running audit event."""
    names = (frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(sys._getframe()))
    callers = itertools.dropwhile(add_audit_handler.__module__.__ne__, names)
    return any(map(is_own_module, itertools.islice(callers, 1, 2)))


def _is_called_by(function_name: str) -> bool:
    """`Path.resolve` looks its result up, and ignores the answer."""
    frames = itertools.islice(traceback.walk_stack(sys._getframe()), 12)
    return any(frame.f_code.co_name == function_name for frame, _ in frames)
