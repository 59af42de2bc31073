"""Asks a rank's agent to prepare the rank's output directory for a system call."""

import contextlib
import os
import socket
from pathlib import Path
from typing import Any, Literal

import msgspec

from tideover.system_calls import open_socket_address

MAX_REQUEST_BYTES = 16384

# A rename is a "move" of its source and a "replace" of its target. "survey" looks up every path.
# "barrier" only reports that the rank has passed one.
Access = Literal[
    "stat",
    "list",
    "survey",
    "read",
    "overwrite",
    "update",
    "create",
    "remove",
    "replace",
    "move",
    "barrier",
]

_read_link = os.readlink  # A rank wraps the function later.


class AccessRequest(msgspec.Struct, frozen=True, array_like=True):
    """`path` is relative to the output directory. Answered by the end of the connection.

    Attributes:
        is_observed: The file monitor sees all calls. Otherwise no placeholder may stay empty.
        source: For "replace", the absolute path that is renamed to `path`.
    """

    rank: int
    access: Access
    path: str
    is_observed: bool
    source: bytes


class OutputClient:
    """Any thread or process may use it."""

    def __init__(self, rank: int, directory: Path) -> None:
        self._rank = rank
        self._socket_directory = directory.parent
        self.prefixes = (f"{directory}/", f"{directory.resolve()}/")

    def get_relative_path(self, path: str) -> str | None:
        """Return None unless the absolute `path` is the output directory or below it."""
        path = os.path.normpath(path) + "/"
        for prefix in self.prefixes:
            if path.startswith(prefix):
                return path[len(prefix) : -1]
        return None

    def locate(self, name: Any, directory_descriptor: int | None = None) -> str | None:
        """Like `get_relative_path`, for any path argument of a call in this process."""
        try:
            path = os.fsdecode(name)
            if directory_descriptor is not None and directory_descriptor >= 0:
                path = os.path.join(_read_link(f"/proc/self/fd/{directory_descriptor}"), path)
            return self.get_relative_path(os.path.abspath(path))
        except (OSError, TypeError, ValueError):  # The call reports a bad path itself.
            return None

    def prepare_access(
        self, access: Access, path: str, *, is_observed: bool, source: bytes = b""
    ) -> None:
        """Return when the relative `path` is ready for `access`."""
        request = AccessRequest(self._rank, access, path, is_observed, source)
        try:
            data = msgspec.msgpack.encode(request)
        except UnicodeEncodeError:  # No rank can publish this name.
            return
        if len(data) > MAX_REQUEST_BYTES:  # The call fails, since the path is too long.
            return
        # The agent closes its socket only with the instance, whose results are then discarded.
        with (
            contextlib.suppress(FileNotFoundError, ConnectionError),
            socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection,
        ):
            connection.settimeout(None)  # The program may have set a default.
            with open_socket_address(self._socket_directory) as address:
                connection.connect(address)
            connection.send(data)
            connection.recv(1)
