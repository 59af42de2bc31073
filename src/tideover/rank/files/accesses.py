"""Records which paths of its working directory a model or its children use."""

import os
import re
from collections.abc import Iterable
from typing import Literal

from tideover.rank.files.system_call_filter import FileRequest

Access = tuple[bytes, Literal["lookup", "listing", "change", "empty read"]]
"""A relative path, which may start with "..", and its use. A lookup needs an existing file."""

# file_names.c opens a file with these flags when the model has tried to read it while it was empty.
_EMPTY_READ_FLAGS = os.O_RDONLY | os.O_NOCTTY | os.O_NONBLOCK | os.O_DSYNC


class AccessTracker:
    """`directories` are the names of one directory, in which a last component "*" matches any.

    The calls of `driver_pid` do not count.
    """

    def __init__(self, directories: Iterable[bytes], driver_pid: int) -> None:
        patterns = (re.escape(path + b"/").replace(rb"/\*/", b"/[^/]+/") for path in directories)
        self._prefix = re.compile(b"|".join(patterns))
        self._driver_pid = driver_pid
        self._accesses: set[Access] = set()

    def observe(self, request: FileRequest) -> bool:
        """Observe a waiting call, without I/O. Return whether `take_paths` has anything."""
        is_lookup = request.action in ("open", "stat") and not request.flags & os.O_CREAT
        for path in request.paths if request.thread_id != self._driver_pid else ():
            normalised_path = os.path.normpath(path) + b"/" * (request.action == "list")
            if match := self._prefix.match(normalised_path) or self._prefix.match(path):
                name = os.path.normpath(match.string[match.end() :].lstrip(b"/"))
                if request.action == "list":
                    self._accesses.add((name, "listing"))
                elif request.action == "open" and request.flags == _EMPTY_READ_FLAGS:
                    self._accesses.add((name, "empty read"))
                elif name != b".":
                    self._accesses.add((name, "lookup" if is_lookup else "change"))
        return bool(self._accesses)

    def take_paths(self) -> list[Access]:
        """Return the accesses since the last call."""
        accesses, self._accesses = self._accesses, set()
        return list(accesses)
