"""Lets other users read a job's published output in a directory store.

The job's umask is an object, so that every writer applies it: each node, and the file server.
"""

import errno
import os
import stat
from contextlib import suppress
from pathlib import Path

from tideover.errors import StoreError
from tideover.store.base import FileAttributes, Store

UMASK_KEY = "options/output-umask"
OUTPUT_DIRECTORY_NAME = "output"
UNKNOWN_OUTPUT_DIRECTORY_NAME = "unknown-output"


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
    """Give all users the owner's permissions, less `umask`. A symbolic link is skipped."""
    with suppress(FileNotFoundError, NotADirectoryError):
        mode = path.lstat().st_mode
        if stat.S_ISDIR(mode):
            # The set-group-ID bit passes a project's group on to new files.
            path.chmod(0o777 & ~umask | mode & stat.S_ISGID)
        elif stat.S_ISREG(mode):
            path.chmod((mode >> 6 & 0o7) * 0o111 & ~umask)


def apply_attributes(path: Path, attributes: FileAttributes) -> None:
    """Set the permissions and the time, if `path` exists and its file system can store them.

    The owner keeps the access that a later publication needs. `output/` itself keeps others out.
    """
    try:
        mode = path.lstat().st_mode
        if stat.S_IFMT(mode) == stat.S_IFMT(attributes.mode):
            kept_bits = 0o700 | mode & stat.S_ISGID if stat.S_ISDIR(mode) else 0o400
            path.chmod(attributes.mode & 0o777 | kept_bits)
            os.utime(path, ns=(attributes.mtime_ns, attributes.mtime_ns))
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.EPERM, errno.EOPNOTSUPP):
            raise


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
