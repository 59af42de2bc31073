"""Removes a process's temporary files after SIGKILL, when the process itself cannot."""

import contextlib
import os
import subprocess


class RemovalGuard:
    """A child in a session of its own, which removes the added paths when its pipe closes.

    The owner still removes them itself, before `close`: a scheduler may signal the child too.
    """

    def __init__(self) -> None:
        self._process = subprocess.Popen(
            ["xargs", "-0", "rm", "-rf", "--"],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )

    def add_path(self, path: str) -> None:
        """Remove the file or directory `path` if the owner and its forks end before `close`."""
        assert self._process.stdin is not None
        with contextlib.suppress(BrokenPipeError):
            self._process.stdin.write(os.fsencode(path) + b"\0")

    def close(self) -> None:
        """End the child, which then removes nothing."""
        with self._process:
            self._process.kill()
