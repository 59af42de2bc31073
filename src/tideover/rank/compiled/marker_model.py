"""A model without the client, which prints a marker after it has written its restart files.

Its standard output is a pipe on which the kernel sends SIGSTOP inside every write. So the model
cannot touch a file between its marker and the driver's SIGCONT, however late the driver runs.
"""

import contextlib
import functools
import os
import re
import select
import selectors
import signal
from pathlib import Path
from types import FrameType

import psutil

from tideover.errors import ProgramError
from tideover.rank.compiled.model_process import (
    Boundary,
    Launch,
    ModelFailure,
    ModelProcess,
    create_no_pmi_error,
    signal_on_activity,
    wait_for_state,
)
from tideover.rank.compiled.process_files import (
    ENDED_PROCESS_ERRORS,
    is_closed_on_exec,
    iterate_writable_descriptors,
    list_mappings,
)
from tideover.rank.compiled.settings import ModelSettings
from tideover.rank.compiled.stdio_buffers import find_unflushed_file
from tideover.rank.standard_output import STDOUT_DESCRIPTOR

_READ_BYTES = 1 << 20
_STDERR_DESCRIPTOR = 2
# What the model wrote before a marker must be in its files. With only the first variable, gfortran
# still buffers unformatted stream files.
_UNBUFFERED_VARIABLES = {
    "GFORTRAN_UNBUFFERED_ALL": "y",
    "GFORTRAN_UNFORMATTED_BUFFER_SIZE": "1",
    "PYTHONUNBUFFERED": "1",
}
_STOPPED_STATES = b"Tt"


class MarkerModel(ModelProcess):
    """Passes the model's lines on, and keeps it stopped at each marker."""

    def __init__(self, launch: Launch, settings: ModelSettings) -> None:
        super().__init__(launch)
        link = launch.link
        self._pattern = re.compile(settings.restart_marker or "")
        self._final_step = settings.final_step or 0
        self._partial_line = b""
        self._was_continued = False
        self._pipe, model_end = self._create_pipe()
        os.set_blocking(self._pipe, False)
        link.selector.register(self._pipe, selectors.EVENT_READ, self._read_lines)
        self._cleanup.callback(link.selector.unregister, self._pipe)
        # A trial's process runs while the job's own process waits at a marker.
        self._cleanup.callback(setattr, link, "handle_idle", link.handle_idle)
        link.handle_idle = self._continue_if_idle
        self._previous_handler = signal.signal(signal.SIGCONT, self._note_continuation)
        self._cleanup.callback(signal.signal, signal.SIGCONT, self._previous_handler)
        environment = {**_UNBUFFERED_VARIABLES, **launch.environment}
        self._start(["stdbuf", "-oL", *launch.command], environment, stdout=model_end)

    def write_restart(self, directory: Path) -> None:
        self.check_still_waiting()

    def has_flushed(self, path: Path) -> bool:
        if not self._has_unbuffered_runtime:
            return False
        # libgfortran opens each unit with O_CLOEXEC, so any other descriptor is another library's.
        try:
            return all(
                descriptor <= _STDERR_DESCRIPTOR or is_closed_on_exec(self.pid, descriptor)
                for descriptor, target in iterate_writable_descriptors(self.pid)
                if target == path.resolve()
            )
        except ENDED_PROCESS_ERRORS as error:
            raise ModelFailure("ended during a checkpoint") from error

    def release(self) -> None:
        self.boundary = None
        self._continue()

    def check_still_waiting(self) -> None:
        super().check_still_waiting()
        if self._was_continued:
            raise ModelFailure("was resumed by SIGCONT while its restart files were being read")

    def wait_for_boundary(self) -> Boundary | None:
        if (boundary := super().wait_for_boundary()) is None:
            self._copy_text()
        return boundary

    @functools.cached_property
    def _has_unbuffered_runtime(self) -> bool:
        """gfortran's buffers are turned off. NumPy maps that library too, for its BLAS."""
        names = {os.path.basename(mapping.name) for mapping in list_mappings(self.pid)}
        is_python = any(name.startswith(("python", "libpython")) for name in names)
        return not is_python and any(name.startswith("libgfortran") for name in names)

    def _adopt_mpi_process(self, pid: int) -> None:
        super()._adopt_mpi_process(pid)
        self._check_output_is_direct(pid)
        signal_on_activity(self._pipe, pid, signal.SIGSTOP)

    def _check_output_is_direct(self, pid: int) -> None:
        """Through a filter, a marker would arrive when the model has already gone on."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            path = f"/proc/{pid}/fd/{STDOUT_DESCRIPTOR}"
            if not os.path.samestat(os.stat(path), os.fstat(self._pipe)):
                raise ProgramError(
                    f"the model's standard output is redirected to {os.readlink(path)}, so the "
                    "model cannot be stopped at its --restart-marker; remove the redirection or "
                    "the filter, such as `| tee`. `tideover logs` keeps the printed lines"
                )

    def _read_lines(self) -> None:
        if self.mpi_pid is not None:
            # The pipe is readable just before the kernel's SIGSTOP, which must precede SIGCONT.
            self._send_signal(signal.SIGSTOP)
            wait_for_state(self.mpi_pid, _STOPPED_STATES)
        *lines, self._partial_line = (self._partial_line + self._copy_text()).split(b"\n")
        for index, line in enumerate(lines if self.boundary is None else ()):
            if match := self._pattern.search(line.decode(errors="replace")):
                following = b"".join([*lines[index + 1 :], self._partial_line])
                self.boundary = self._parse_marker(match, following)
                return
        if self.boundary is None:
            self._continue()

    def _parse_marker(self, match: re.Match[str], following_text: bytes) -> Boundary:
        if self.mpi_pid is None:
            raise create_no_pmi_error()
        if following_text.strip():
            raise ProgramError(
                f"the restart marker {match.string!r} arrived together with later text, so the "
                "model buffers its standard output and its files may have changed since; the "
                "model must flush standard output after the marker, or use the client"
            )
        if path := find_unflushed_file(self.mpi_pid, self.directory):
            raise ProgramError(
                f"the model printed its restart marker while data for {path!r} was still in a "
                "stream's buffer, so a restart would lose that data; the model must flush or close "
                "the stream before the marker. The client flushes C streams itself"
            )
        if not re.fullmatch(r"\s*[0-9]{1,18}\s*", match[1] or ""):
            raise ProgramError(
                f"the first group of --restart-marker matched {match[1]!r} in the line "
                f"{match.string!r}; expected the step as an integer"
            )
        if (step := int(match[1])) > self._final_step:
            raise ProgramError(
                f"the model printed a restart marker for step {step}, and none for "
                f"--final-step {self._final_step}"
            )
        return Boundary(step, step == self._final_step)

    def _copy_text(self) -> bytes:
        try:
            text = os.read(self._pipe, _READ_BYTES)
        except BlockingIOError:
            return b""
        if not self._is_trial:
            os.write(STDOUT_DESCRIPTOR, text)
        return text

    def _continue(self) -> None:
        self._was_continued = False
        self._send_signal(signal.SIGCONT)

    def _continue_if_idle(self) -> None:
        """Another process's write can stop the model just after the pipe was read."""
        if self.boundary is not None or self.mpi_pid is None:
            return
        with contextlib.suppress(psutil.NoSuchProcess):
            is_stopped = psutil.Process(self.mpi_pid).status() == psutil.STATUS_STOPPED
            poller = select.poll()
            poller.register(self._pipe, select.POLLIN)
            if not poller.poll(0):
                self._was_continued = False
                if is_stopped:
                    self._continue()

    def _note_continuation(self, signal_number: int, frame: FrameType | None) -> None:
        """A scheduler that resumes a suspended job signals the driver along with the model."""
        self._was_continued = True
        if callable(self._previous_handler):
            self._previous_handler(signal_number, frame)

    def _send_signal(self, signal_number: int) -> None:
        if self.mpi_pid is not None and not self.has_ended:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.mpi_pid, signal_number)
