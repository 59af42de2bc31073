"""Supports a file, such as a namelist, that holds the absolute path of the working directory."""

import contextlib
import os
import shutil
import stat
from collections.abc import Iterator
from pathlib import Path

from tideover.output.scanner import list_tree

_MAX_SEARCHED_BYTES = 1 << 20  # At the start of each file.


@contextlib.contextmanager
def redirect_directory(job_path: Path, trial_path: Path) -> Iterator[None]:
    """Make `job_path` a link to `trial_path` if necessary. The job's process must be waiting."""
    if not _has_reference(trial_path, os.fsencode(job_path.name)):  # Also that of the real path.
        yield
        return
    moved_path = job_path.rename(trial_path.with_name("job"))
    try:
        job_path.symlink_to(trial_path)
        yield
    finally:
        job_path.unlink(missing_ok=True)
        moved_path.rename(job_path)


def replace_reference(path: Path, former_root: bytes, root: bytes) -> None:
    """Update a text file. A binary one may have fields of fixed length."""
    if former_root == root or path.stat().st_size > _MAX_SEARCHED_BYTES:
        return
    if former_root in (text := path.read_bytes()) and b"\0" not in text:
        copy_path = path.with_name(".tideover-edit")  # The file may be read-only.
        copy_path.write_bytes(text.replace(former_root, root))
        shutil.copystat(path, copy_path)
        copy_path.replace(path)


def _has_reference(root: Path, text: bytes) -> bool:
    for path, status in list_tree(root).items():
        if stat.S_ISREG(status.st_mode):
            with contextlib.suppress(OSError), (root / path).open("rb") as file:
                if text in file.read(_MAX_SEARCHED_BYTES):
                    return True
    return False
