"""Finds the files to which a shell or a batch system sends the messages of this command."""

import contextlib
import os
from pathlib import Path

import psutil


def list_log_paths() -> set[str]:
    """Return the real paths that get the output streams of this process and of its ancestors.

    A pipe stands for the files that its readers, such as `tee`, have open for writing.
    """
    process = psutil.Process()
    pending = {name for item in (process, *process.parents()) for name in _list_streams(item.pid)}
    names = set(pending)
    while pipes := {name for name in pending if name.startswith("pipe:")}:
        pending = set()
        for pid in (pid for pid in psutil.pids() if _read_descriptor(pid, 0) in pipes):
            with contextlib.suppress(psutil.Error):
                files = psutil.Process(pid).open_files()
                pending |= {file.path for file in files if file.mode in ("w", "a")}
                pending |= _list_streams(pid)
        pending -= names
        names |= pending
    return {name for name in names if Path(name).is_absolute() and os.path.isfile(name)}


def _list_streams(pid: int) -> set[str]:
    return {_read_descriptor(pid, number) for number in (1, 2)}


def _read_descriptor(pid: int, number: int) -> str:
    try:
        return os.readlink(f"/proc/{pid}/fd/{number}")
    except OSError:  # The process has ended, or is another user's.
        return ""
