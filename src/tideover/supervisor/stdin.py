"""Writes a piped standard input to rank 0, from where the rank was at the restored cut."""

import fcntl
import os
import select
import struct
import termios

from tideover.errors import ProgramError
from tideover.support.units import format_size

_WRITE_BYTES = 1 << 16


class StdinPipe:
    """Starts at `offset` of the input. Call `write_available` when `fileno` is readable."""

    def __init__(self, offset: int) -> None:
        self.read_descriptor, self._write_descriptor = os.pipe()
        os.set_blocking(self._write_descriptor, False)
        self._written_offset = offset
        self._source_descriptor = -1
        self._is_truncated = False
        self._poller = select.epoll()

    def fileno(self) -> int:
        return self._poller.fileno()

    def get_offset(self) -> int:
        """Return how many bytes of the input the ranks have read. They must be frozen."""
        count = fcntl.ioctl(self.read_descriptor, termios.FIONREAD, bytes(4))
        return self._written_offset - int(struct.unpack("i", count)[0])

    def supply(self, descriptor: int, *, is_truncated: bool) -> None:
        """Take ownership of `descriptor`, a file with the input."""
        self._source_descriptor, self._is_truncated = descriptor, is_truncated
        self._poller.register(self._write_descriptor, select.EPOLLOUT)

    def write_available(self) -> None:
        """Fill the pipe, and close it at the end of the input."""
        if data := os.pread(self._source_descriptor, _WRITE_BYTES, self._written_offset):
            self._written_offset += os.write(self._write_descriptor, data)
        elif self._is_truncated:
            raise ProgramError(
                f"rank 0 reads more than {format_size(self._written_offset)} of standard input "
                "from a pipe. Give it a file with `< FILE`, and start again with --fresh"
            )
        else:
            self._poller.unregister(self._write_descriptor)
            os.close(self._write_descriptor)
            os.close(self._source_descriptor)
