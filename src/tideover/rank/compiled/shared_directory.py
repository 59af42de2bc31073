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


def delete_unused_directory(root: str, job_id: str) -> None:
    """Delete the job's copies below `root`, unless a rank runs in one from a copy of the store."""
    parent = get_shared_job_directory(root, job_id)
    try:
        with open(parent / _LOCK_NAME, "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return
    except OSError:
        pass  # This machine need not mount the directory, and its file system need not have locks.
    shutil.rmtree(parent, ignore_errors=True)


class SharedDirectory:
    """One directory for all ranks, below `root`. It is rank 0's output directory.

    Each restore uses a new copy, so that a process of an earlier launch, on a node that is merely
    cut off, cannot write to it.

    Attributes:
        parent: Holds the job's copies.
    """

    def __init__(self, specification: RankSpecification, root: str, link: AgentLink) -> None:
        self.parent = get_shared_job_directory(root, specification.job_id)
        self._local_path = Path(specification.output_directory)
        self._link = link
        self._lock_file: BinaryIO | None = None

    @property
    def exists(self) -> bool:
        """Whether `renew` has been called."""
        return self._link.output.path != self._local_path

    def renew(self) -> None:
        """Make a new copy the output directory."""
        previous, path = self._link.output, self.parent / secrets.token_hex(8)
        self._link.output = OutputDirectory(path)
        if self._lock_file is None:
            self._lock_file = (self.parent / _LOCK_NAME).open("a+b")
            with contextlib.suppress(OSError):
                fcntl.flock(self._lock_file, fcntl.LOCK_SH)
        # The restore verifies the copy, and fetches what it lacks.
        with contextlib.suppress(OSError):
            shutil.copytree(previous.path, path, symlinks=True, dirs_exist_ok=True)
        shutil.rmtree(previous.path, ignore_errors=True)
        self._local_path.unlink(missing_ok=True)
        self._local_path.symlink_to(path)  # The agent serves a replacement from this path.

    def list_stale_copies(self) -> list[Path]:
        """Delete them only once all ranks have joined this one, later than this call."""
        kept_paths = (self._link.output.path, self.parent / _LOCK_NAME)
        return [item for item in self.parent.iterdir() if item not in kept_paths]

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
        if self._lock_file:
            self._lock_file.close()
        with contextlib.suppress(OSError):
            (self.parent / _LOCK_NAME).unlink()
            self.parent.rmdir()
