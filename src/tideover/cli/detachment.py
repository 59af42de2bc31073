"""`tideover run --detach`: moves the launcher into a session of its own."""

import contextlib
import os
import signal
import stat
import sys
import tempfile
from pathlib import Path

from tideover.errors import ConfigurationError
from tideover.launcher.cluster import Observer
from tideover.protocol.status import JobStatus
from tideover.support.console import print_message


class StartReporter(Observer):
    """Tells the waiting command when the ranks run."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor: int | None = descriptor

    def handle_status(self, status: JobStatus) -> None:
        if status.state == "running" and self._descriptor is not None:
            with contextlib.suppress(BrokenPipeError):  # The command was killed.
                os.write(self._descriptor, b"1")
            os.close(self._descriptor)
            self._descriptor = None


def detach_launcher(job_name: str) -> StartReporter:
    """Return in a new process. This one exits when the ranks run, or as the new one has.

    A standard stream stays if it is a file. Call this before any thread starts.
    """
    if stat.S_IFMT(_get_mode(0)) in (stat.S_IFIFO, stat.S_IFSOCK):
        raise ConfigurationError(
            "--detach cannot keep a pipe as standard input; redirect it from a file or /dev/null"
        )
    message_path = None if stat.S_ISREG(_get_mode(2)) else _create_message_file(job_name)
    reader, writer = os.pipe()
    if pid := os.fork():
        os.close(writer)
        sys.exit(_wait_for_start(pid, reader, job_name, message_path))
    os.close(reader)
    os.setsid()
    for number, path in enumerate((os.devnull, os.devnull, message_path)):
        if path and not stat.S_ISREG(_get_mode(number)):
            descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
            if descriptor != number:
                os.dup2(descriptor, number)
                os.close(descriptor)
            os.set_inheritable(number, True)
    return StartReporter(writer)


def _get_mode(descriptor: int) -> int:
    try:
        return os.fstat(descriptor).st_mode
    except OSError:  # It is closed.
        return 0


def _create_message_file(job_name: str) -> str:
    directory = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state", "tideover")
    try:
        directory.mkdir(parents=True, exist_ok=True)
        descriptor, path = tempfile.mkstemp(".log", f"{job_name}-", directory)
    except OSError as error:
        raise ConfigurationError(
            f"--detach cannot create a file for its messages: {error}; redirect standard error"
        ) from error
    os.close(descriptor)
    return path


def _wait_for_start(pid: int, reader: int, job_name: str, message_path: str | None) -> int:
    """Return the command's exit code. Until the start, Ctrl-C reaches the launcher."""
    signal.signal(signal.SIGINT, lambda number, _: os.kill(pid, number))
    if os.read(reader, 1):
        detail = f", and its messages go to {message_path}" if message_path else ""
        print_message(
            f"the job {job_name!r} runs in the background as process {pid}{detail}. Use "
            "`tideover status`, `logs` and `stop`"
        )
        return 0
    exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    if message_path:
        sys.stderr.buffer.write(Path(message_path).read_bytes())
        os.unlink(message_path)
    return exit_code if exit_code >= 0 else 128 - exit_code
