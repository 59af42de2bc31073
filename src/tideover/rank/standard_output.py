"""A rank's standard output: a memory file that the rank appends to and the agent follows.

After each step that printed something, the rank appends a marker with the step's number, and only
then publishes the next step. So every line gets a (step, index) that is the same when a rollback
repeats the step, and printing never waits for the agent.
"""

import contextlib
import ctypes
import fcntl
import mmap
import os
import re
import sys
from collections.abc import Callable, Iterator

from tideover.system_calls import create_memory_file

STDOUT_DESCRIPTOR = 1
_MARKER = b"\0\xfftideover %b %d\xff\0"
_MARKER_PATTERN = re.compile(b"\0\xfftideover (end|abort) (-?[0-9]+)\xff\0")
_PUNCH_HOLE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE

_libc = ctypes.CDLL(None)
_libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


class StepMarker:
    """The rank's side. Redirects descriptor 1, so that native code is covered too.

    Attributes:
        partial_line: The text after the last line end. It is part of the rank's checkpoint.
    """

    def __init__(self, descriptor: int) -> None:
        os.dup2(descriptor, STDOUT_DESCRIPTOR)
        self.partial_line = b""
        self._descriptor = descriptor
        self._marked_size = 0
        self._stream = open(  # noqa: SIM115
            STDOUT_DESCRIPTOR, "w", buffering=1, errors=sys.stdout.errors, closefd=False
        )
        sys.stdout = sys.__stdout__ = self._stream  # type: ignore[misc]

    @property
    def byte_count(self) -> int:
        """How much has been written to standard output, markers included."""
        return os.lseek(self._descriptor, 0, os.SEEK_END)

    def end_step(self, step: int) -> None:
        """Attribute everything printed since the last call to `step`."""
        self._flush()
        size = os.lseek(self._descriptor, 0, os.SEEK_END)
        if size != self._marked_size:
            text = os.pread(self._descriptor, size - self._marked_size, self._marked_size)
            self.partial_line = (self.partial_line + text).rpartition(b"\n")[2]
            self._marked_size = size + os.write(self._descriptor, _MARKER % (b"end", step))

    def mute(self) -> None:
        """Discard what is printed while an interrupted step unwinds: its repeat prints it."""
        self._flush()
        with open(os.devnull, "wb") as null_file:
            os.dup2(null_file.fileno(), STDOUT_DESCRIPTOR)

    def abort_step(self, step: int) -> None:
        """End an interrupted step, and discard its unfinished line."""
        self._flush()
        os.dup2(self._descriptor, STDOUT_DESCRIPTOR)
        os.write(self._descriptor, _MARKER % (b"abort", step))
        self._marked_size = os.lseek(self._descriptor, 0, os.SEEK_END)
        self.partial_line = b""

    def restore_partial_line(self, text: bytes) -> None:
        """Continue a checkpoint's unfinished line."""
        os.write(self._descriptor, text)

    def _flush(self) -> None:
        # The program may have wrapped, detached, closed or removed the stream.
        for stream in (sys.stdout, self._stream):
            with contextlib.suppress(AttributeError, ValueError):
                stream.flush()
        _libc.fflush(None)


class LineFollower:
    """The agent's side. `get_step` returns the step that the rank has published."""

    def __init__(self, get_step: Callable[[], int]) -> None:
        self.descriptor = create_memory_file("tideover-stdout")
        fcntl.fcntl(self.descriptor, fcntl.F_SETFL, os.O_APPEND)
        self._get_step = get_step
        self._offset = 0
        self._partial_line = b""
        self._line_count = 0

    def read_lines(self, *, is_last: bool = False) -> Iterator[tuple[int, int, list[bytes]]]:
        """Yield the new whole lines as (step, index of the first in its step, lines).

        `is_last` also ends the unfinished line, so pass it only if no repeat can complete that.
        """
        step = self._get_step()
        size = os.fstat(self.descriptor).st_size
        if size == self._offset and not is_last:
            return
        text = os.pread(self.descriptor, size - self._offset, self._offset)
        is_step_certain = step == self._get_step()
        start = 0
        for marker in _MARKER_PATTERN.finditer(text):
            yield from self._split(int(marker[2]), text[start : marker.start()])
            start, self._line_count = marker.end(), 0
            if marker[1] == b"abort":
                self._partial_line = b""
        if start:
            # The rank reads back only what follows its last marker.
            freed_bytes = (self._offset + start) // mmap.PAGESIZE * mmap.PAGESIZE
            _libc.fallocate(self.descriptor, _PUNCH_HOLE, 0, freed_bytes)
        self._offset += start
        if is_step_certain:
            rest = text[start:] if is_last else text[start : text.rfind(b"\n") + 1]
            self._offset += len(rest)
            yield from self._split(step, rest)
        if is_last and self._partial_line:
            yield from self._split(step, b"\n")

    def take_partial_line(self) -> bytes:
        """Return and discard the text after the last line that `read_lines` has yielded."""
        size = os.fstat(self.descriptor).st_size
        text = self._partial_line + os.pread(self.descriptor, size - self._offset, self._offset)
        self._offset, self._partial_line = size, b""
        return text

    def close(self) -> None:
        """Free the file."""
        os.close(self.descriptor)

    def _split(self, step: int, text: bytes) -> Iterator[tuple[int, int, list[bytes]]]:
        *lines, self._partial_line = (self._partial_line + text).split(b"\n")
        if lines:
            yield step, self._line_count, lines
            self._line_count += len(lines)
