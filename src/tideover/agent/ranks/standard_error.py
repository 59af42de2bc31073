"""A rank's standard error: a pipe that its agent reads."""

import asyncio
import fcntl
import os
from collections.abc import Callable


class ErrorPipe:
    """Passes on text until the rank and its child processes have closed `write_descriptor`.

    The caller closes its own copy of `write_descriptor`.
    """

    def __init__(self, handle_text: Callable[[bytes], None]) -> None:
        self._descriptor, self.write_descriptor = os.pipe()
        self._capacity_bytes = fcntl.fcntl(self._descriptor, fcntl.F_GETPIPE_SZ)
        self._handle_text = handle_text
        self._is_open = True
        os.set_blocking(self._descriptor, False)
        asyncio.get_running_loop().add_reader(self._descriptor, self.read_available)

    def read_available(self) -> None:
        """Pass on what the pipe holds."""
        try:
            text = os.read(self._descriptor, self._capacity_bytes) if self._is_open else b""
        except BlockingIOError:
            return
        if text:
            self._handle_text(text)
        elif self._is_open:
            self._is_open = False
            asyncio.get_running_loop().remove_reader(self._descriptor)
            os.close(self._descriptor)
