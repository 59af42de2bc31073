"""Records which paths of its working directory a model or its children use."""

import contextlib
import os
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import psutil

from tideover.rank.files.system_call_filter import ACCESS_FLAGS, FileRequest

Use = Literal["lookup", "missed read", "empty read", "listing", "tool listing", "change"]
Access = tuple[bytes, Use]
"""A relative path, which may start with "..", and its use.

The last component of a listing is the pattern of the names that matter to its process. A tool
is a child process whose pattern is unknown, such as an interpreter that looks for its modules.
"""

# file_names.c opens a file with these flags when the model has tried to read it while it was empty.
_EMPTY_READ_FLAGS = os.O_RDONLY | os.O_NOCTTY | os.O_NONBLOCK | os.O_DSYNC
# The model has removed the last component from the result of getcwd.
_PARENT_PATH = re.compile(rb"/proc/self/fd/(?![0-9]+(?:/|$))(.+)")
# The command line of system() or popen(), without a variable, a quote or a substitution.
_PLAIN_SHELL_COMMAND = re.compile(
    rb"(?:.*/)?(?:ba|da)?sh\0-c\0(?:--\0)?([\w\s./*?<>|&;=,:+%@\[\]!-]*)\0"
)
_SHELL_NAMES = ("sh", "bash", "dash")
_FIND_COMMAND = re.compile(
    rb"(?:[^\0]*/)?find\0(?!(?:.*\0)?-or?\0)(?:(?!!|-not)[^\0]*\0)*?-name\0([^\0/]*)\0"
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
        self._replaced_names: set[bytes] = set()  # Opened for reading too, without their content.
        self._queries: set[tuple[int, bytes, int]] = set()  # Each thread, name and flags.

    def observe(self, request: FileRequest) -> bool:
        """Observe a waiting call. Return whether `take_paths` has anything."""
        for path in request.paths if request.thread_id != self._driver_pid else ():
            normalised_path = os.path.normpath(path) + b"/" * (request.action == "list")
            if match := self._prefix.match(normalised_path) or self._prefix.match(path):
                name = os.path.normpath(match.string[match.end() :].lstrip(b"/"))
                if request.action == "list":
                    self._observe_listing(name, request.thread_id)
                elif name != b".":
                    self._observe_use(name, _classify_use(request, path), request)
            elif match := _PARENT_PATH.fullmatch(normalised_path):
                self._observe_use(b"../" + match[1], _classify_use(request, path), request)
        return bool(self._accesses)

    def take_paths(self) -> list[Access]:
        """Return the accesses since the last call."""
        accesses, self._accesses = self._accesses, set()
        self._queries.clear()
        return list(accesses)

    def _observe_use(self, name: bytes, use: Use, request: FileRequest) -> None:
        if request.action == "stat":
            self._queries.add((request.thread_id, name, request.flags))
            if _is_missing(request.paths[0], request.thread_id) and _is_shell(request.thread_id):
                use = "missed read"  # An explicit test, whichever process then creates the file.
        elif request.flags & os.O_CREAT and self._follows_existence_test(name, request):
            self._accesses.add((name, "missed read"))
        is_read_write = request.action == "open" and request.flags & os.O_RDWR
        if is_read_write and request.flags & (os.O_TRUNC | os.O_EXCL):
            self._replaced_names.add(name)
            # nc_create tries to read the file first. Unlike libgfortran, it omits O_CLOEXEC.
            if not request.flags & os.O_CLOEXEC:
                self._accesses.discard((name, "missed read"))
        # NetCDF reads the first page of a file that it has just truncated.
        if use != "empty read" or name not in self._replaced_names:
            self._accesses.add((name, use))

    def _follows_existence_test(self, name: bytes, request: FileRequest) -> bool:
        """Each OPEN of libgfortran, NetCDF and a tool such as `cp` make a query of their own."""
        thread_id, flags = request.thread_id, request.flags
        query_flags = [ACCESS_FLAGS] if flags & os.O_CLOEXEC else [ACCESS_FLAGS, 0]
        is_tested = any((thread_id, name, item) in self._queries for item in query_flags)
        if not (is_tested and flags & (os.O_CLOEXEC | os.O_WRONLY | os.O_APPEND)):
            return False
        with contextlib.suppress(psutil.Error):
            is_model = psutil.Process(thread_id).ppid() == self._driver_pid
            return is_model and _is_missing(request.paths[0], thread_id)
        return False

    def _observe_listing(self, name: bytes, thread_id: int) -> None:
        patterns, is_tool = _list_search_patterns(thread_id), False
        with contextlib.suppress(psutil.Error):
            is_tool = patterns is None and psutil.Process(thread_id).ppid() != self._driver_pid
        for pattern in [b"*"] if patterns is None else patterns:
            self._accesses.add(
                (os.path.join(name, pattern), "tool listing" if is_tool else "listing")
            )


def _classify_use(request: FileRequest, path: bytes) -> Use:
    """A lookup may precede the creation of an output file. A missed read expects content."""
    flags = request.flags
    if request.action == "open" and flags == _EMPTY_READ_FLAGS:
        return "empty read"
    if request.action in ("open", "stat") and not flags & os.O_CREAT:
        # With O_RDWR, HDF5 and Fortran programs look for an old output file in order to replace it.
        is_read = not flags & (os.O_ACCMODE | os.O_NONBLOCK | os.O_DIRECTORY)
        expects_content = request.action == "open" and is_read
        use: Use = "lookup"
    else:
        expects_content, use = request.action == "replace" and path == request.paths[-1], "change"
    return "missed read" if expects_content and _is_missing(path, request.thread_id) else use


def _is_shell(thread_id: int) -> bool:
    with contextlib.suppress(psutil.Error):
        return psutil.Process(thread_id).name() in _SHELL_NAMES
    return False


def _is_missing(path: bytes, thread_id: int) -> bool:
    return not os.path.lexists(path.replace(b"/proc/self/", b"/proc/%d/" % thread_id, 1))


def _list_search_patterns(thread_id: int) -> set[bytes] | None:
    """Return the wildcards of a shell's command or of `find -name`, or None if they are unknown."""
    try:
        command = Path(f"/proc/{thread_id}/cmdline").read_bytes()
    except OSError:
        return None
    if match := _FIND_COMMAND.match(command):
        return {re.sub(rb"\[.*\]|\\.", b"*", match[1])}
    match = _PLAIN_SHELL_COMMAND.fullmatch(command)
    words = re.split(rb"[\s<>|&;]", match[1]) if match else []
    if not words or {b".", b"source", b"eval"}.intersection(words):
        return None
    parts = (re.sub(rb"\[.*\]", b"*", part) for word in words for part in word.split(b"/"))
    return {part for part in parts if re.search(rb"[*?]", part)}
