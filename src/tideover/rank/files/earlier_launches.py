"""Refuses a compiled model's writes to the working directories of its earlier launches.

No checkpoint saves those directories. A restarted model can find their paths in a restored file.
"""

import os
from collections.abc import Sequence

from tideover.errors import ProgramError
from tideover.rank.files.scope import FileScope
from tideover.rank.files.system_call_filter import WRITE_FLAGS, FileRequest
from tideover.real_paths import resolve_path


class EarlierLaunches:
    """Checks the calls of the descendants of `driver_pid`. The driver deletes those directories."""

    def __init__(self, scope: FileScope, driver_pid: int) -> None:
        self._scope, self._driver_pid = scope, driver_pid
        self._prefixes: tuple[bytes, ...] = ()

    def set_directories(self, paths: Sequence[bytes]) -> None:
        """Call before each launch."""
        parents = {parent: os.path.realpath(parent) for parent in set(map(os.path.dirname, paths))}
        real_paths = [
            os.path.join(parents[parent], name) for parent, name in map(os.path.split, paths)
        ]
        self._prefixes = tuple({path + b"/" for path in (*paths, *real_paths)})

    def is_candidate(self, request: FileRequest) -> bool:
        """Return whether `request` names such a directory. It does no I/O."""
        return any(path.startswith(self._prefixes) for path in request.paths)

    def check_request(self, request: FileRequest) -> None:
        """Raise `ProgramError` if `request` writes, renames or removes a file in one of them."""
        is_open = request.action == "open"
        is_read = is_open and not request.flags & WRITE_FLAGS
        is_mkdir = request.action == "create" and request.mode
        if not self._prefixes or is_read or is_mkdir or request.thread_id == self._driver_pid:
            return
        for path in request.paths:
            parent, name = os.path.split(path)
            real_path = resolve_path(path) if is_open else os.path.join(resolve_path(parent), name)
            if real_path.startswith(self._prefixes) and not self._scope.is_exempt(real_path):
                raise ProgramError(
                    f"the model writes {self._scope.describe(real_path)}, in the working directory "
                    "of an earlier launch. Give it a relative path, or save the path at each launch"
                    + self._scope.describe_exemption(real_path)
                )
