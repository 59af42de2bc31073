"""The Python client of `tideover run --exec`, for programs that need the real mpi4py.

Every rank calls the same functions with the same steps, from one thread. Without tideover they do
nothing. The clients for C and Fortran are in this directory too.
"""

import os
import signal
import sys
from pathlib import Path
from typing import Any

from tideover.output.background_writers import wait_for_background_writers
from tideover.output.open_files import OpenFileTracker
from tideover.output.search_patterns import SEARCH_EVENTS, extract_pattern

DESCRIPTOR_VARIABLE = "TIDEOVER_CLIENT_DESCRIPTOR"
MAX_MESSAGE_BYTES = 4096
SEARCH_PREFIX = b"search "


def get_restart_directory() -> Path | None:
    """Return the directory with this rank's restart files, or None to start as usual."""
    if DESCRIPTOR_VARIABLE in os.environ:
        _report_searches(int(os.environ[DESCRIPTOR_VARIABLE]))
    return _call_driver("restart")


def begin_checkpoint(step: int, is_last: bool) -> Path | None:
    """Return the directory in which to write the restart files now, or None.

    Call after each step, with the number of completed steps and with no message in flight.
    """
    return _call_driver(f"step {step:d} {bool(is_last):d}")


def end_checkpoint() -> None:
    """Report that the restart files are complete. Waits for writers, and flushes open files."""
    if DESCRIPTOR_VARIABLE in os.environ:
        wait_for_background_writers(Path.cwd())
    request = "end"
    while path := _call_driver(request):
        tracker = OpenFileTracker(path.parent.resolve())
        files = [file for file in tracker.flush_files() if file.path == path.name]
        request = "flushed" if all(map(tracker.has_flushed, files)) else "end"


def _call_driver(request: str) -> Path | None:
    if DESCRIPTOR_VARIABLE not in os.environ:
        return None
    descriptor = int(os.environ[DESCRIPTOR_VARIABLE])
    sys.stdout.flush()
    os.write(descriptor, request.encode())
    if not (reply := os.read(descriptor, MAX_MESSAGE_BYTES)):
        raise ConnectionError("tideover: the connection to the rank's driver is closed")
    return Path(os.fsdecode(reply)) if reply.startswith(b"/") else None


def _report_searches(descriptor: int) -> None:
    """Send the pattern of each later search. It has no reply, so any thread may search."""
    pid = os.getpid()

    def handle_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event not in SEARCH_EVENTS or os.getpid() != pid:
            return
        # An import lists the working directory if that is in sys.path.
        caller = sys._getframe().f_back
        if caller and "importlib" in caller.f_code.co_filename:
            return
        if pattern := extract_pattern(event, arguments):
            os.write(descriptor, (SEARCH_PREFIX + os.fsencode(pattern))[:MAX_MESSAGE_BYTES])

    sys.addaudithook(handle_event)


def _allow_termination() -> None:
    """The model ignores SIGTERM, with which `multiprocessing` ends the workers that it forks."""
    if signal.getsignal(signal.SIGTERM) == signal.SIG_IGN:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


if DESCRIPTOR_VARIABLE in os.environ:
    os.register_at_fork(after_in_child=_allow_termination)
