"""The launcher's output: the ranks' lines on stdout, and messages and progress on stderr."""

import contextlib
import errno
import functools
import os
import time
from collections.abc import Callable

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn
from rich.segment import Segment, Segments

from tideover.agent.logs.descriptions import describe_entry, describe_progress
from tideover.agent.logs.failure_announcer import FailureAnnouncer
from tideover.agent.logs.line_writer import (
    OUTPUT_READER,
    LineWriter,
    describe_output_error,
    write_all,
)
from tideover.agent.supervisor_messages import ErrorTextPrinted
from tideover.launcher.cluster import Observer
from tideover.protocol import history
from tideover.protocol.status import JobStatus
from tideover.support.console import report_long_wait

PROGRESS_LINE_SECONDS = 10.0


class Display(Observer):
    """Shows a job. On a terminal a live progress bar stays below all other output.

    Args:
        output_descriptor: Where the ranks' lines go.
        describe_status: Returns the text of the progress line.
    """

    def __init__(
        self,
        output_descriptor: int = 1,
        describe_status: Callable[[JobStatus], str] = describe_progress,
    ) -> None:
        self.is_terminal = os.isatty(output_descriptor)
        self._describe_status = describe_status
        self._progress_line_time = time.monotonic()
        self._partial_error_lines: dict[int, bytes] = {}
        self._has_started = False
        self._is_waiting_reported = False
        self._announcer = FailureAnnouncer(self.show_message)
        self._console = Console(stderr=True)
        self._is_live = os.isatty(2) and self._console.is_interactive
        self._progress = Progress(
            BarColumn(bar_width=20),
            TextColumn("{task.description}", markup=False),
            console=self._console,
            transient=True,
            refresh_per_second=4,  # In its own thread, since a terminal can block or fail.
            redirect_stdout=False,
            redirect_stderr=False,
        )
        self._task_id = self._progress.add_task("starting", total=None)
        self._messages = self._create_writer(2)
        self._output = self._create_writer(output_descriptor)
        if self._is_live:
            self._progress.start()

    @property
    def has_lost_output(self) -> bool:
        """Whether lines were discarded, although their reader has not left."""
        error = self._output.error
        return error is not None and error.errno != errno.EPIPE and not self.is_terminal

    def show_message(self, text: str) -> None:
        """Show a message of the runtime."""
        self._messages.add(f"tideover: {text}\n".encode(errors="backslashreplace"))

    def close(self) -> None:
        """Write what is queued, and remove the progress bar."""
        self._messages.add(b"".join(line + b"\n" for line in self._partial_error_lines.values()))
        try:
            with report_long_wait(OUTPUT_READER):
                self._output.close()
            self._messages.close()
        finally:
            if self._is_live:
                with contextlib.suppress(OSError):  # The terminal may have been closed.
                    self._progress.stop()

    def handle_entry(self, entry: history.AnyEntry) -> None:
        self._has_started |= isinstance(entry, history.RecoveryFinished)
        if isinstance(entry, history.CapacityChanged):
            # Every job waits for its first nodes.
            if entry.is_waiting == self._is_waiting_reported or not self._has_started:
                return
            self._is_waiting_reported = entry.is_waiting
        if text := describe_entry(entry):
            self.show_message(text)

    def handle_status(self, status: JobStatus) -> None:
        self._announcer.handle_status(status)
        if self._is_live:
            self._progress.update(
                self._task_id,
                description=self._describe_status(status),
                completed=status.step,
                total=status.step_count,
            )
        elif time.monotonic() - self._progress_line_time >= PROGRESS_LINE_SECONDS:
            self._progress_line_time = time.monotonic()
            self.show_message(self._describe_status(status))

    def show_output(self, data: bytes) -> None:
        """Show lines of the ranks' standard output."""
        self._output.add(data)

    async def handle_error_text(self, text: ErrorTextPrinted) -> None:
        data = text.text
        if self._is_live:  # The progress bar would overwrite an unfinished line.
            *lines, rest = (self._partial_error_lines.pop(text.rank, b"") + data).split(b"\n")
            data = b"".join(line + b"\n" for line in lines)
            if rest := rest[rest.rfind(b"\r", 0, -1) + 1 :]:
                self._partial_error_lines[text.rank] = rest
        self._messages.add(data)

    def _create_writer(self, descriptor: int) -> LineWriter:
        is_shared = self._is_live and os.path.sameopenfile(descriptor, 2)
        write = self._print_above if is_shared else functools.partial(write_all, descriptor)
        return LineWriter(write, None if descriptor == 2 else self._report_output_error)

    def _print_above(self, data: bytes) -> None:
        """A raw segment is neither parsed as markup nor wrapped."""
        self._console.print(Segments([Segment(data.decode(errors="replace"))]), crop=False)

    def _report_output_error(self, error: OSError) -> None:
        self.show_message(describe_output_error(error))
