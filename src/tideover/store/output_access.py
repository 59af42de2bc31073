"""Lets other users read a job's published output in a directory store.

The job's umask is an object, so that every writer applies it: each node, and the file server.
"""

import os
import stat
from contextlib import suppress
from pathlib import Path

from tideover.errors import StoreError
from tideover.store.base import Store

UMASK_KEY = "options/output-umask"
OUTPUT_DIRECTORY_NAME = "output"


def share_output(store: Store, umask: int | None) -> None:
    """Apply `umask` to the job's existing and future output files. None changes nothing."""
    if umask is None:
        return
    data = f"{umask:03o}".encode()
    if store.get(UMASK_KEY) != data:
        store.put(UMASK_KEY, data)


def read_umask(path: Path) -> int | None:
    """Return the umask in the file `path`, or None if the output is private."""
    with suppress(FileNotFoundError, NotADirectoryError, ValueError):
        return int(path.read_bytes(), 8) & 0o077  # The owner needs every permission.
    return None


def apply_umask(path: Path, umask: int) -> None:
    """Give a file or directory the mode of a new one. A symbolic link is skipped."""
    with suppress(FileNotFoundError, NotADirectoryError):
        mode = path.lstat().st_mode
        if stat.S_ISDIR(mode):
            # The set-group-ID bit passes a project's group on to new files.
            path.chmod(0o777 & ~umask | mode & stat.S_ISGID)
        elif stat.S_ISREG(mode):
            path.chmod(0o666 & ~umask)


def apply_umask_to_job(root: Path, umask: int) -> None:
    """Change the existing output. Others may list `root`, but never replace what it holds."""
    apply_umask(root, umask | 0o022)
    if not (root / OUTPUT_DIRECTORY_NAME).is_symlink():
        for parent, _, file_names in os.walk(root / OUTPUT_DIRECTORY_NAME):
            for name in ("", *file_names):
                apply_umask(Path(parent, name), umask)


def has_output(store: Store) -> bool:
    """Return False if the store shows that the job has published no file."""
    with suppress(StoreError):
        return OUTPUT_DIRECTORY_NAME in store.list_directories("")
    return True
