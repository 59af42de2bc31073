"""Detects lost files if a wrapper script starts the model in a scratch directory of its node."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

import msgspec

_MAX_NAME_COUNT = 100


class OutsideDirectoryRecord(msgspec.Struct):
    """The directory's inode, and some names that steps have created. It is saved in the piece."""

    inode: int = 0
    names: list[bytes] = []


class OutsideDirectory:
    """Follows the model's current directory in `MPI_Init`, unless that is below `saved_roots`."""

    def __init__(self, saved_roots: Sequence[str]) -> None:
        self.record = OutsideDirectoryRecord()
        self._saved_roots = saved_roots
        self._path: bytes | None = None
        self._other_names: set[bytes] = set()

    def begin_launch(self, pid: int) -> list[bytes]:
        """Call in `MPI_Init`. Return the paths of the files that stayed in another directory."""
        self._path, lost_paths = None, []
        with contextlib.suppress(OSError):  # The process may have ended.
            path = Path(f"/proc/{pid}/cwd").readlink()
            if not any(path.is_relative_to(os.path.realpath(root)) for root in self._saved_roots):
                names, inode = set(os.listdir(bytes(path))), path.stat().st_ino
                if inode != self.record.inode:
                    lost_names = (name for name in self.record.names if name not in names)
                    lost_paths = [os.path.join(bytes(path), name) for name in lost_names]
                self._path, self.record.inode = bytes(path), inode
                self._other_names = names.difference(self.record.names)
        return lost_paths

    def update_record(self) -> None:
        """Call while the model waits at a checkpoint."""
        if self._path is not None:
            with contextlib.suppress(OSError):
                names = set(os.listdir(self._path)) - self._other_names
                self.record.names = sorted(names)[:_MAX_NAME_COUNT]
