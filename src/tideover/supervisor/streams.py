"""A rank's standard output and standard error: pipes that the supervisor reads.

A line's index counts the rank's lines since its launch, and is part of the checkpoint. So the
first index after a rollback tells which printed lines it has undone.
"""

import contextlib
import fcntl
import os
from collections.abc import Callable

import msgspec

from tideover.supervisor import messages

# Text that overwrites itself with carriage returns may never end its line.
MAX_PROGRESS_BYTES = 1 << 16
# A runtime library prints its backtrace after the cause.
MAX_QUOTED_LINE_COUNT = 20
MAX_QUOTED_BYTES = 3000
# Linux limits the total of a user's pipes to 64 MiB.
MAX_PIPE_BYTES = 512 << 10
# What a line costs its receivers, besides its text.
LINE_OVERHEAD_BYTES = 16


class LinePosition(msgspec.Struct, frozen=True):
    """The number of whole lines so far, and the text after the last."""

    line_count: int = 0
    partial_line: bytes = b""


class LineSplitter:
    """Splits text into lines that do not depend on how it is divided into reads."""

    def __init__(self, position: LinePosition) -> None:
        self.line_count = position.line_count
        self._text = bytearray(position.partial_line)

    def get_position(self) -> LinePosition:
        """Return the state that a checkpoint holds."""
        return LinePosition(self.line_count, bytes(self._text))

    def add_text(self, text: bytes) -> list[bytes]:
        """Return the lines that `text` completes, each with its last byte: LF or CR."""
        if b"\n" in text and b"\r" not in text:  # Nearly all text, and ten times as fast.
            lines = text.splitlines(keepends=True)
            lines[0] = bytes(self._text) + lines[0]
            self._text = bytearray(b"" if text.endswith(b"\n") else lines.pop())
            self.line_count += len(lines)
            return lines
        lines, start, searched_end = [], 0, len(self._text)
        self._text += text
        while True:
            end = self._text.find(b"\n", max(start, searched_end))
            search_start = max(start + MAX_PROGRESS_BYTES, searched_end)
            carriage_return = self._text.find(b"\r", search_start, end if end >= 0 else None)
            if carriage_return >= 0:
                end = carriage_return
            elif end < 0:
                break
            lines.append(bytes(self._text[start : end + 1]))
            start = end + 1
        del self._text[:start]
        self.line_count += len(lines)
        return lines

    def end_text(self) -> list[bytes]:
        """Return the text after the last line as a line of its own, if there is any."""
        lines = [bytes(self._text)] if self._text else []
        self._text.clear()
        self.line_count += len(lines)
        return lines


class Pipe:
    """The supervisor keeps both ends open, so the read end never reports an end of file."""

    def __init__(self) -> None:
        self.read_descriptor, self.write_descriptor = os.pipe()
        os.set_blocking(self.read_descriptor, False)
        self.filled_share = 0.0  # At the last read.

    def read_available(self) -> bytes:
        """Return all that the pipe holds."""
        capacity_bytes = fcntl.fcntl(self.read_descriptor, fcntl.F_GETPIPE_SZ)
        try:
            text = os.read(self.read_descriptor, capacity_bytes)
        except BlockingIOError:
            text = b""
        self.filled_share = len(text) / capacity_bytes
        return text

    def grow(self) -> None:
        """Double the capacity, up to `MAX_PIPE_BYTES` and the user's limit."""
        capacity_bytes = fcntl.fcntl(self.read_descriptor, fcntl.F_GETPIPE_SZ)
        if capacity_bytes < MAX_PIPE_BYTES:
            with contextlib.suppress(PermissionError):
                fcntl.fcntl(self.read_descriptor, fcntl.F_SETPIPE_SZ, 2 * capacity_bytes)


class RankStreams:
    """Passes the text of one rank to `send`."""

    def __init__(
        self, rank: int, position: LinePosition, send: Callable[[messages.Event], None]
    ) -> None:
        self.pipes = self.stdout, self.stderr = Pipe(), Pipe()
        self.lines = LineSplitter(position)
        self._error_tail = b""
        self._rank = rank
        self._send = send

    def forward_text(self) -> int:
        """Empty both pipes. Return the size of their text, with the overhead of its lines."""
        output = self.stdout.read_available()
        self._send_lines(lines := self.lines.add_text(output))
        if text := self.stderr.read_available():
            self._error_tail = (self._error_tail + text)[-MAX_QUOTED_BYTES:]
            self._send(messages.ErrorTextRead(self._rank, text))
        return len(output) + len(text) + LINE_OVERHEAD_BYTES * len(lines)

    def list_last_error_lines(self) -> list[str]:
        """Return the last lines of standard error that are not blank."""
        self.forward_text()
        lines = (line.strip().decode(errors="replace") for line in self._error_tail.splitlines())
        return list(filter(None, lines))[-MAX_QUOTED_LINE_COUNT:]

    def end_line(self) -> None:
        """Send the last bytes of a rank that has exited without an error, and add none."""
        self.forward_text()
        self._send_lines(self.lines.end_text())

    def report_partial_line(self) -> None:
        """On standard output, a failed rank's fragment would displace the line of the repeat."""
        self.forward_text()
        if text := self.lines.get_position().partial_line:
            self._send(messages.ErrorTextRead(self._rank, text + b"\n"))

    def _send_lines(self, lines: list[bytes]) -> None:
        if lines:
            first_index = self.lines.line_count - len(lines)
            self._send(messages.LinesRead(self._rank, first_index, lines))
