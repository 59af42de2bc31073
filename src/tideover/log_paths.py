"""Finds the files to which a shell or a batch system sends the messages of a command."""

import contextlib
import os
from pathlib import Path

import psutil


def list_log_paths() -> set[Path]:
    """Return the real paths of the output streams of the processes of this terminal or batch job.

    That includes the files that a filter, such as `tee`, writes.
    """
    session_ids, paths = {os.getsid(0)}, set()
    for ancestor in psutil.Process().parents():
        with contextlib.suppress(OSError):
            session_ids.add(os.getsid(ancestor.pid))
    for pid in psutil.pids():
        with contextlib.suppress(OSError, psutil.Error):
            if os.getsid(pid) in session_ids:
                is_filter = Path(f"/proc/{pid}/fd/0").is_fifo()
                paths |= {
                    Path(file.path)
                    for file in psutil.Process(pid).open_files()
                    if file.fd in (1, 2) or (is_filter and file.mode in ("w", "a"))
                }
    return paths
