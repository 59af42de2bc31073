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


def report_searches(
    endpoint: Endpoint, directory: Path, send: Callable[[OutputSearched], None]
) -> None:
    """Send each new pattern below `directory` at once, since the program may call `os._exit`.

    Set-up is exempt: it only looks for the files of an earlier run.
    """
    pid = os.getpid()
    patterns: set[bytes] = set()

    def handle_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event not in _EVENTS or endpoint.matcher.step == SETUP_STEP or os.getpid() != pid:
            return
        pattern = _extract_pattern(directory, event, arguments)
        if pattern and pattern not in patterns and len(patterns) < MAX_PATTERN_COUNT:
            patterns.add(pattern)
            send(OutputSearched(pattern))

    if endpoint.size > 1:
        sys.addaudithook(handle_event)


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
