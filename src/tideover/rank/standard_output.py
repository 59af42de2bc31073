"""A rank's standard output: a pipe, whose text moves to a memory file that the agent follows.

Opening /dev/stdout would truncate a file, but leaves a pipe as it is. The rank moves the text at
the end of a step, and the agent in between, so that the pipe has room. Both hold the file's lock.

After each step that printed something, the rank appends a marker with the step's number, and only
then publishes the next step. So every line gets a (step, index) that is the same when a rollback
repeats the step.
"""

import asyncio
import contextlib
import ctypes
import fcntl
import mmap
import os
import re
import select
import sys
from collections.abc import Callable, Iterator

from tideover.output.write_errors import may_have_buffered_data
from tideover.system_calls import create_memory_file

STDOUT_DESCRIPTOR = 1
# Text that overwrites itself with carriage returns may never end its line.
MAX_PROGRESS_BYTES = 1 << 16
_MARKER = b"\0\xfftideover %b %d\xff\0"
_MARKER_PATTERN = re.compile(b"\0\xfftideover (end|abort) (-?[0-9]+)\xff\0")
_PUNCH_HOLE = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
# The agent reads a pipe again after this delay, unless it got at least that many bytes.
_DRAIN_DELAY_SECONDS = 0.02
_BULK_BYTES = 4096
# Until a sample finds this many bytes in the pipe, the agent waits for the next sample instead.
_BACKLOG_BYTES = 16384
_MAX_SPLICE_BYTES = 1 << 30

_libc = ctypes.CDLL(None)
_libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


def _drain_pipe(pipe: int, file: int) -> int:
    """Append the pipe's content to the locked `file`, and return its size in bytes.

    splice(2) locks the pipe, so at any time each byte is visible in exactly one of the two.
    """
    try:
        offset = os.fstat(file).st_size
        return os.splice(pipe, file, _MAX_SPLICE_BYTES, None, offset, os.SPLICE_F_NONBLOCK)
    except BlockingIOError:
        return 0


class StepMarker:
    """The rank's side. Descriptor 1 is the pipe, and `descriptor` the memory file."""

    def __init__(self, descriptor: int) -> None:
        self._muted_descriptor: int | None = None
        self._pipe = os.open(f"/proc/self/fd/{STDOUT_DESCRIPTOR}", os.O_RDONLY | os.O_NONBLOCK)
        self._poller = select.poll()
        self._poller.register(self._pipe, select.POLLIN)
        self._partial_line = bytearray()
        self._descriptor = descriptor
        self._marked_size = 0
        self._stream = open(  # noqa: SIM115
            STDOUT_DESCRIPTOR, "w", buffering=1, errors=sys.stdout.errors, closefd=False
        )
        sys.stdout = sys.__stdout__ = self._stream  # type: ignore[misc]

    @property
    def partial_line(self) -> bytes:
        """The text after the last line end. It is part of the rank's checkpoint."""
        return bytes(self._partial_line)

    @property
    def byte_count(self) -> int:
        """How much has been written to standard output, markers included."""
        with self._lock_file() as size:
            return size

    def end_step(self, step: int) -> None:
        """Attribute everything printed since the last call to `step`."""
        self._flush()
        if self._poller.poll(0) or os.lseek(self._descriptor, 0, os.SEEK_END) != self._marked_size:
            with self._lock_file() as size:
                text = os.pread(self._descriptor, size - self._marked_size, self._marked_size)
                _, line_end, rest = text.rpartition(b"\n")
                if line_end:
                    self._partial_line.clear()
                self._partial_line += rest
                if b"\r" in rest and len(self._partial_line) >= MAX_PROGRESS_BYTES:
                    size += os.pwrite(self._descriptor, b"\n", size)
                    self._partial_line.clear()
                self._append_marker(b"end", step, size)

    def mute(self) -> None:
        """Discard what is printed while an interrupted step unwinds: its repeat prints it."""
        if self._muted_descriptor is not None:
            return
        self._flush()
        self._muted_descriptor = os.dup(STDOUT_DESCRIPTOR)  # The program may have redirected it.
        with open(os.devnull, "wb") as null_file:
            os.dup2(null_file.fileno(), STDOUT_DESCRIPTOR)

    def unmute(self) -> None:
        """Flush, and undo `mute` if it was called."""
        self._flush()
        if self._muted_descriptor is not None:
            os.dup2(self._muted_descriptor, STDOUT_DESCRIPTOR)
            os.close(self._muted_descriptor)
            self._muted_descriptor = None

    def abort_step(self, step: int) -> None:
        """End an interrupted step, and discard its unfinished line."""
        self.unmute()
        with self._lock_file() as size:
            self._append_marker(b"abort", step, size)
        self._partial_line.clear()

    def restore_partial_line(self, text: bytes) -> None:
        """Continue a checkpoint's unfinished line."""
        with self._lock_file() as size:
            os.pwrite(self._descriptor, text, size)

    @contextlib.contextmanager
    def _lock_file(self) -> Iterator[int]:
        """Yield the file's size, with everything that has been printed."""
        fcntl.lockf(self._descriptor, fcntl.LOCK_EX)
        try:
            _drain_pipe(self._pipe, self._descriptor)
            yield os.lseek(self._descriptor, 0, os.SEEK_END)
        finally:
            fcntl.lockf(self._descriptor, fcntl.LOCK_UN)

    def _append_marker(self, kind: bytes, step: int, size: int) -> None:
        self._marked_size = size + os.pwrite(self._descriptor, _MARKER % (kind, step), size)

    def _flush(self) -> None:
        # The program may have wrapped, detached, closed or removed the stream.
        for stream in (self._stream,) if sys.stdout is self._stream else (sys.stdout, self._stream):
            try:  # noqa: SIM105 -- contextlib.suppress is slow, and this runs in every step.
                stream.flush()
            except (AttributeError, ValueError):
                pass
        if may_have_buffered_data():
            _libc.fflush(None)


class LineFollower:
    """The agent's side. `get_step` returns the step that the rank has published."""

    def __init__(self, get_step: Callable[[], int]) -> None:
        self.descriptor = create_memory_file("tideover-stdout")
        self._pipe, self.pipe_descriptor = os.pipe()
        self._loop = asyncio.get_running_loop()
        self._timer = self._loop.call_soon(self._watch_pipe)
        self._get_step = get_step
        self._offset = 0
        self._partial_line = bytearray()
        self._line_count = 0
        self._is_watching = self._has_had_backlog = False

    def read_lines(self, *, is_last: bool = False) -> Iterator[tuple[int, int, list[bytes]]]:
        """Yield the new whole lines as (step, index of the first in its step, lines).

        `is_last` also ends the unfinished line, so pass it only if no repeat can complete that.
        """
        step = self._get_step()
        self._has_had_backlog |= self._drain() >= _BACKLOG_BYTES
        self._watch_pipe()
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
                self._partial_line.clear()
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
        self._drain()
        size = os.fstat(self.descriptor).st_size
        text = self._partial_line + os.pread(self.descriptor, size - self._offset, self._offset)
        self._offset, self._partial_line = size, bytearray()
        return bytes(text)

    def close(self) -> None:
        """Free the file and the pipe."""
        self._timer.cancel()
        self._loop.remove_reader(self._pipe)
        for descriptor in (self.descriptor, self._pipe, self.pipe_descriptor):
            os.close(descriptor)

    def _watch_pipe(self) -> None:
        if not self._is_watching:
            self._is_watching = True
            self._timer.cancel()
            self._loop.add_reader(self._pipe, self._handle_text)

    def _handle_text(self) -> None:
        if self._drain() >= _BULK_BYTES:
            return
        self._is_watching = False
        self._loop.remove_reader(self._pipe)
        if self._has_had_backlog:
            self._timer = self._loop.call_later(_DRAIN_DELAY_SECONDS, self._watch_pipe)

    def _drain(self) -> int:
        try:
            fcntl.lockf(self.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):  # The rank is draining the pipe.
            return 0
        try:
            return _drain_pipe(self._pipe, self.descriptor)
        finally:
            fcntl.lockf(self.descriptor, fcntl.LOCK_UN)

    def _split(self, step: int, text: bytes) -> Iterator[tuple[int, int, list[bytes]]]:
        self._partial_line += text
        if b"\n" in text:
            *lines, rest = bytes(self._partial_line).split(b"\n")
            self._partial_line = bytearray(rest)
            yield step, self._line_count, lines
            self._line_count += len(lines)
