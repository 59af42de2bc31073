"""Records on an outside file which rank of which job wrote it, since a lost step is in no piece."""

import contextlib
import os
import time
from collections.abc import Callable

_TIMEOUT_SECONDS = 2.0
_POLL_SECONDS = 0.0002


class FileOrigins:
    """Extended attributes with one number each. Without a `job_id`, none is written."""

    def __init__(self, job_id: str = "", rank: int = 0) -> None:
        self._job_id, self._prefix = job_id.encode(), f"user.tideover.{rank}."
        self._pending: list[tuple[bytes, str, int]] = []

    def add_value(self, path: bytes, name: str, value: int) -> None:
        """Call while a call that may create `path` waits. `write_values` completes this."""
        if self._job_id:
            self._pending.append((path, name, value))

    def write_values(self, has_call_ended: Callable[[], bool]) -> None:
        """Call when the waiting call has been answered."""
        deadline = time.monotonic() + _TIMEOUT_SECONDS
        while self._pending:
            path, name, value = self._pending.pop()
            while not (os.path.lexists(path) or has_call_ended() or time.monotonic() > deadline):
                time.sleep(_POLL_SECONDS)
            with contextlib.suppress(OSError):  # The file system may have no such attributes.
                data = b"%b %d" % (self._job_id, value)
                os.setxattr(path, self._prefix + name, data, follow_symlinks=False)

    def read_value(self, path: bytes, name: str) -> int | None:
        """Return the value that any process of the rank has written."""
        with contextlib.suppress(OSError, ValueError):
            job_id, value = os.getxattr(path, self._prefix + name, follow_symlinks=False).split()
            if job_id == self._job_id:
                return int(value)
        return None

    def remove_value(self, path: bytes, name: str) -> None:
        """Remove the value, if `path` has one."""
        with contextlib.suppress(OSError):
            os.removexattr(path, self._prefix + name)
