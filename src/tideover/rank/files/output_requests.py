"""Prepares a rank's output directory for a system call, so that it behaves like a shared one."""

import contextlib
import os
from pathlib import Path

from tideover.output.sharing.client import Access, OutputClient
from tideover.rank.files.system_call_filter import FileRequest


class OutputRequests:
    """Creates the parent of a new path, since another rank may have created it in its directory.

    Attributes:
        is_shared: `job.run` has returned, so the agent can get the paths of other ranks.
    """

    def __init__(self, rank: int, directory: bytes) -> None:
        self.is_shared = False
        self._client = OutputClient(rank, Path(os.fsdecode(directory)))
        self._prefixes = tuple(os.fsencode(prefix[:-1]) for prefix in self._client.prefixes)

    def needs_preparation(self, request: FileRequest) -> bool:
        """Return whether `prepare` may have work. It touches only the node's own disk."""
        if self.is_shared:  # Any path may be a symbolic link into the directory.
            return True
        return _creates_path(request) and self._find_missing_parent(request.paths[0]) is not None

    def prepare(self, request: FileRequest, *, is_observed: bool) -> None:
        """Call before `request` proceeds."""
        if self.is_shared:
            source = request.paths[1] if len(request.paths) > 1 else b""
            paths = map(os.fsdecode, reversed(request.paths))
            for access, path in zip(_list_accesses(request), paths, strict=False):
                relative_path = self._client.get_relative_path(path)
                if relative_path is None and request.action == "open":
                    relative_path = self._client.get_relative_path(os.path.realpath(path))
                if relative_path is not None:
                    self._client.prepare_access(
                        access, relative_path, is_observed=is_observed, source=source
                    )
        if _creates_path(request) and (parent := self._find_missing_parent(request.paths[0])):
            with contextlib.suppress(OSError):  # The call then fails with its own error.
                os.makedirs(parent, exist_ok=True)

    def _find_missing_parent(self, path: bytes) -> bytes | None:
        if not path.startswith(self._prefixes):
            return None
        parent = os.path.dirname(os.path.normpath(path))
        is_below = self._client.get_relative_path(os.fsdecode(parent))
        # The directory itself is missing only after the instance has been stopped.
        is_missing = is_below and not os.path.lexists(parent) and os.path.isdir(self._prefixes[0])
        return parent if is_missing else None


def _creates_path(request: FileRequest) -> bool:
    is_creation = request.action in ("create", "replace") or request.flags & os.O_CREAT
    return bool(is_creation and request.paths)


def _list_accesses(request: FileRequest) -> tuple[Access, ...]:
    if request.action == "replace":
        return "move", "replace"
    if request.action != "open":
        return () if request.action == "connect" else (request.action,)
    if request.flags & os.O_PATH:
        return ("stat",)
    if request.flags & os.O_DIRECTORY:
        return ("list",)
    if request.flags & os.O_CREAT and request.flags & (os.O_TRUNC | os.O_EXCL):
        return ("create" if request.flags & os.O_EXCL else "overwrite",)
    return ("read" if request.flags & os.O_ACCMODE == os.O_RDONLY else "update",)
