"""Reports a rank's searches of its output directory to the agent's `SearchCheck`."""

import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tideover.comm.endpoint import Endpoint
from tideover.comm.messages import SETUP_STEP
from tideover.rank.messages import OutputSearched

# Bounds the searches that the agents repeat.
MAX_PATTERN_COUNT = 16
_LISTING_EVENTS = ("os.listdir", "os.walk")
_EVENTS = frozenset(("glob.glob/2", "pathlib.Path.glob", "pathlib.Path.rglob", *_LISTING_EVENTS))


class OutputSearches:
    """Sends each new pattern below `directory` at once, since the program may call `os._exit`.

    Set-up is exempt: it only looks for the files of an earlier run.

    Attributes:
        patterns: Pieces carry them, since a replacement does not repeat the steps that searched.
    """

    def __init__(
        self, endpoint: Endpoint, directory: Path, send: Callable[[OutputSearched], None]
    ) -> None:
        self.patterns: list[bytes] = []
        self._endpoint, self._directory, self._send = endpoint, directory, send
        self._pid = os.getpid()
        if endpoint.size > 1:
            sys.addaudithook(self._handle_event)

    def add_pattern(self, pattern: bytes) -> None:
        """Record and report `pattern`, unless it is known."""
        if pattern not in self.patterns and len(self.patterns) < MAX_PATTERN_COUNT:
            self.patterns.append(pattern)
            self._send(OutputSearched(pattern))

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in _EVENTS or self._endpoint.matcher.step == SETUP_STEP:
            return
        pattern = _extract_pattern(self._directory, event, arguments)
        if pattern and os.getpid() == self._pid:
            self.add_pattern(pattern)


def _extract_pattern(directory: Path, event: str, arguments: tuple[Any, ...]) -> bytes | None:
    if event == "glob.glob/2":
        parts = [arguments[2] or "", arguments[0]]
    elif event in _LISTING_EVENTS:
        parts = [arguments[0], "**/*" if event == "os.walk" else "*"]
    else:
        parts = [arguments[0], "**" if event.endswith("rglob") else "", arguments[1]]
    if not all(isinstance(part, (str, bytes, os.PathLike)) for part in parts):
        return None
    path = Path(os.path.abspath(os.path.join(*map(os.fsdecode, parts))))
    return os.fsencode(path.relative_to(directory)) if directory in path.parents else None
