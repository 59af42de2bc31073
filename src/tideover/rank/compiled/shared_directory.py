"""Rank 0's side of `--shared-directory`."""

import contextlib
import fcntl
import secrets
import shutil
from pathlib import Path
from typing import BinaryIO

from tideover.errors import ProgramError
from tideover.output.directory import OutputDirectory
from tideover.rank.agent_link import AgentLink
from tideover.rank.compiled.settings import get_shared_job_directory
from tideover.rank.messages import RankSpecification

_LOCK_NAME = "lock"
_LOCK_SUFFIX = ".lock"


def delete_unused_directory(root: str, job_id: str) -> None:
    """Delete the job's copies below `root`, unless a rank runs in one from a copy of the store."""
    parent = get_shared_job_directory(root, job_id)
    if not _is_locked(parent / _LOCK_NAME):
        shutil.rmtree(parent, ignore_errors=True)


def _is_locked(path: Path) -> bool:
    try:
        with open(path, "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    except OSError:
        pass  # This machine need not mount the directory, and its file system need not have locks.
    return False


def _acquire_lock(path: Path) -> BinaryIO:
    file = path.open("a+b")
    with contextlib.suppress(OSError):
        fcntl.flock(file, fcntl.LOCK_SH)
    return file


class SharedDirectory:
    """One directory for all ranks, below `root`. It is rank 0's output directory.

    Each restore uses a new copy, so that a process of an earlier launch, on a node that is merely
    cut off, cannot write to it. A copy in use has a lock, since it may belong to a job that runs
    from a backup of the store.

    Attributes:
        parent: Holds the job's copies.
    """

    def __init__(self, specification: RankSpecification, root: str, link: AgentLink) -> None:
        self.parent = get_shared_job_directory(root, specification.job_id)
        self._local_path = Path(specification.output_directory)
        self._link = link
        self._lock_file: BinaryIO | None = None
        self._copy_lock = contextlib.ExitStack()

    @property
    def exists(self) -> bool:
        """Whether `renew` has been called."""
        return self._link.output.path != self._local_path

    def renew(self) -> None:
        """Make a new copy the output directory."""
        previous, path = self._link.output, self.parent / secrets.token_hex(8)
        self._link.output = OutputDirectory(path)
        self._lock_file = self._lock_file or _acquire_lock(self.parent / _LOCK_NAME)
        self._copy_lock.close()
        self._copy_lock.enter_context(_acquire_lock(path.with_suffix(_LOCK_SUFFIX)))
        # The restore verifies the copy, and fetches what it lacks.
        with contextlib.suppress(OSError):
            shutil.copytree(previous.path, path, symlinks=True, dirs_exist_ok=True)
        shutil.rmtree(previous.path, ignore_errors=True)
        self._local_path.unlink(missing_ok=True)
        self._local_path.symlink_to(path)  # The agent serves a replacement from this path.

    def list_stale_copies(self) -> list[Path]:
        """Delete them only once all ranks have joined this one, later than this call."""
        kept_paths = (self._link.output.path, self.parent / _LOCK_NAME)
        return [
            item
            for item in self.parent.iterdir()
            if item not in kept_paths
            and not _is_locked(item.with_suffix(_LOCK_SUFFIX))
            and item.stem != self._link.output.path.name
        ]

    def delete_copies(self, paths: list[Path]) -> None:
        """Delete the result of `list_stale_copies`."""
        for path in paths:
            shutil.rmtree(path, ignore_errors=True)
            path.with_suffix(_LOCK_SUFFIX).unlink(missing_ok=True)

    def locate_copy(self, name: str) -> Path:
        """Return the path of rank 0's directory, on any rank."""
        path = self.parent / name
        if not path.is_dir():
            raise ProgramError(
                f"rank 0's run directory {path} does not exist on this node; "
                "--shared-directory must be on a file system that all nodes mount"
            )
        return path

    def finish(self) -> None:
        """Move the files to the node, where the agent publishes them."""
        self._local_path.unlink()
        shutil.move(self._link.output.path, self._local_path)
        self._copy_lock.close()
        self.delete_copies([self._link.output.path, *self.list_stale_copies()])
        if self._lock_file:
            self._lock_file.close()
        with contextlib.suppress(OSError):
            (self.parent / _LOCK_NAME).unlink(missing_ok=True)
            self.parent.rmdir()
