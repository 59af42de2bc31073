"""Keeps a trial out of the job's directory if a file, such as a namelist, holds that path."""

import contextlib
import stat
from collections.abc import Iterator
from pathlib import Path

from tideover.output.scanner import list_tree

_MAX_SEARCHED_BYTES = 1 << 20  # At the start of each file.


@contextlib.contextmanager
def redirect_directory(job_path: Path, trial_path: Path) -> Iterator[None]:
    """Make `job_path` a link to `trial_path` if necessary. The job's process must be waiting."""
    if not _has_reference(trial_path, bytes(job_path)):
        yield
        return
    moved_path = job_path.rename(trial_path.with_name("job"))
    try:
        job_path.symlink_to(trial_path)
        yield
    finally:
        job_path.unlink(missing_ok=True)
        moved_path.rename(job_path)


def _has_reference(root: Path, text: bytes) -> bool:
    for path, status in list_tree(root).items():
        if stat.S_ISREG(status.st_mode):
            with contextlib.suppress(OSError), (root / path).open("rb") as file:
                if text in file.read(_MAX_SEARCHED_BYTES):
                    return True
    return False
