"""Records which paths of its working directory a model or its children use."""

import os
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

from tideover.rank.files.system_call_filter import FileRequest

Use = Literal["lookup", "missed read", "empty read", "listing", "change"]
Access = tuple[bytes, Use]
"""A relative path, which may start with "..", and its use.

The last component of a listing is the pattern of the names that matter to its process.
"""

# file_names.c opens a file with these flags when the model has tried to read it while it was empty.
_EMPTY_READ_FLAGS = os.O_RDONLY | os.O_NOCTTY | os.O_NONBLOCK | os.O_DSYNC
# The command line of system() or popen(), without a variable, a quote or a substitution.
_PLAIN_SHELL_COMMAND = re.compile(
    rb"(?:.*/)?(?:ba|da)?sh\0-c\0(?:--\0)?([\w\s./*?<>|&;=,:+%@\[\]!-]*)\0"
)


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
        """Observe a waiting call. Return whether `take_paths` has anything."""
        for path in request.paths if request.thread_id != self._driver_pid else ():
            normalised_path = os.path.normpath(path) + b"/" * (request.action == "list")
            if match := self._prefix.match(normalised_path) or self._prefix.match(path):
                name = os.path.normpath(match.string[match.end() :].lstrip(b"/"))
                if request.action == "list":
                    patterns = _list_search_patterns(request.thread_id)
                    self._accesses |= {(os.path.join(name, item), "listing") for item in patterns}
                elif name != b".":
                    self._accesses.add((name, _classify_use(request, path)))
        return bool(self._accesses)

    def take_paths(self) -> list[Access]:
        """Return the accesses since the last call."""
        accesses, self._accesses = self._accesses, set()
        return list(accesses)


def _classify_use(request: FileRequest, path: bytes) -> Use:
    """A lookup may precede the creation of an output file. A missed read expects content."""
    flags = request.flags
    if request.action == "open" and flags == _EMPTY_READ_FLAGS:
        return "empty read"
    if request.action in ("open", "stat") and not flags & os.O_CREAT:
        # libgfortran reads with O_RDWR and O_CLOEXEC. HDF5 tries O_RDWR before it creates a file.
        is_fortran = flags & os.O_RDWR and flags & os.O_CLOEXEC
        is_read = is_fortran or not flags & (os.O_ACCMODE | os.O_NONBLOCK | os.O_DIRECTORY)
        expects_content = request.action == "open" and is_read
        use: Use = "lookup"
    else:
        expects_content, use = request.action == "replace" and path == request.paths[-1], "change"
    own_path = path.replace(b"/proc/self/", b"/proc/%d/" % request.thread_id, 1)
    return "missed read" if expects_content and not os.path.lexists(own_path) else use


def _list_search_patterns(thread_id: int) -> set[bytes]:
    """A shell lists a directory only for the wildcards of its command. Others may use any name."""
    try:
        match = _PLAIN_SHELL_COMMAND.fullmatch(Path(f"/proc/{thread_id}/cmdline").read_bytes())
    except OSError:
        match = None
    words = re.split(rb"[\s<>|&;]", match[1]) if match else [b"*"]
    if {b".", b"source", b"eval"}.intersection(words):
        return {b"*"}
    parts = (re.sub(rb"\[.*\]", b"*", part) for word in words for part in word.split(b"/"))
    return {part for part in parts if re.search(rb"[*?]", part)}
