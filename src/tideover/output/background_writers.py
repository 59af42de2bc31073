"""Waits for the threads and child processes that a step left at work on its output files.

A checkpoint that missed their writes would lose them, since no replacement repeats that step.
"""

import contextlib
import os
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from tideover.errors import ProgramError

TIMEOUT_SECONDS = 30.0
_POLL_SECONDS = 0.002
# A thread whose innermost frame has one of these names waits for work.
_IDLE_FUNCTIONS = {
    ("threading", "wait"),
    ("selectors", "select"),
    ("concurrent.futures.thread", "_worker"),
}


def wait_for_background_writers(directory: Path) -> None:
    """Wait for this process's threads and children."""
    wait_for_writers(lambda: _describe_busy_thread() or _describe_writing_child(directory))


def may_write_to(process: psutil.Process, directory: Path) -> bool:
    """Return whether `process` names `directory` in its arguments, or has a file open in it."""
    prefix = f"{directory.resolve()}/"
    # A forked child inherits the open logs.
    files = (file for file in process.open_files() if file.mode not in ("r", "a"))
    is_named = any(str(directory) in argument for argument in process.cmdline())
    return is_named or any(file.path.startswith(prefix) for file in files)


def wait_for_writers(describe_writer: Callable[[], str | None]) -> None:
    """Raise `ProgramError` if `describe_writer` still finds one after `TIMEOUT_SECONDS`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while writer := describe_writer():
        if time.monotonic() > deadline:
            raise ProgramError(
                f"{writer} is still at work {TIMEOUT_SECONDS:g} s after the end of its step, so a "
                "checkpoint could miss its output. Wait for it within the step. A thread that "
                "writes no output can have daemon=True instead"
            )
        time.sleep(_POLL_SECONDS)


def _describe_busy_thread() -> str | None:
    for thread in threading.enumerate():
        is_candidate = not thread.daemon and thread is not threading.current_thread()
        if is_candidate and thread is not threading.main_thread() and not _is_idle(thread):
            return f"the thread {thread.name!r}"
    return None


def _is_idle(thread: threading.Thread) -> bool:
    if getattr(thread, "pending_work_items", None):  # The manager of a ProcessPoolExecutor.
        return False
    # A thread that was just woken still has its waiting frame, but the kernel shows it as running.
    try:
        is_sleeping = psutil.Process(thread.native_id).status() == psutil.STATUS_SLEEPING
    except psutil.NoSuchProcess:
        return True
    frame = sys._current_frames().get(thread.ident or 0)
    return frame is None or (
        is_sleeping and (frame.f_globals.get("__name__"), frame.f_code.co_name) in _IDLE_FUNCTIONS
    )


def _describe_writing_child(directory: Path) -> str | None:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:  # Without a child, the slow scan of all processes is not needed.
        return None
    for child in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            if may_write_to(child, directory):
                return f"the child process {child.name()!r}"
    return None
