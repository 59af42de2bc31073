"""Keeps the restart files that a hook or a wrapper script renames, since they may be output too."""

import os
import shutil
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec

from tideover.output.scanner import list_tree


class CopyRecord(msgspec.Struct):
    """It is saved in the piece.

    Attributes:
        paths: The files that have been put back.
        is_rolling: The model has removed a restart file that it wrote at an earlier marker.
    """

    paths: set[str] = set()
    is_rolling: bool = False


class RestartCopies:
    """The copies wait in `directory` from the start of a launch until `MPI_Init`."""

    def __init__(self, directory: Path) -> None:
        self.record = CopyRecord()
        self._directory = directory
        # For each copy, the original's path and inode, and whether the next step reuses the path.
        self._originals: list[tuple[str, int, bool]] = []
        self._written_paths: set[str] = set()

    def copy_files(self, root: Path, paths: Iterable[str], reused_paths: Collection[str]) -> None:
        """Call before the hook, with the regular restart files."""
        self._originals = [
            (path, (root / path).stat().st_ino, path in reused_paths) for path in paths
        ]
        self._written_paths.clear()
        self._directory.mkdir(parents=True, exist_ok=True)
        for index, (path, _, _) in enumerate(self._originals):
            shutil.copy2(root / path, self._directory / str(index))

    def put_back_files(self, root: Path) -> None:
        """A file with a reused path stays away if it was removed, and not renamed."""
        originals, self._originals = enumerate(self._originals), []
        missing = [
            (index, *item) for index, item in originals if not os.path.lexists(root / item[0])
        ]
        inodes = {status.st_ino for status in list_tree(root).values()} if missing else set()
        for index, path, inode, is_reused in missing:
            if inode in inodes or not is_reused:
                (root / path).parent.mkdir(parents=True, exist_ok=True)
                shutil.move(self._directory / str(index), root / path)
                self.record.paths.add(path)
        shutil.rmtree(self._directory, ignore_errors=True)

    def observe_marker(self, root: Path, paths: Iterable[str]) -> None:
        """Call with the restart files of each marker."""
        if not self.record.is_rolling:
            self.record.is_rolling = not all(
                os.path.lexists(root / path) for path in self._written_paths
            )
            self._written_paths.update(paths)

    def remove_outdated_files(self, root: Path, last_paths: Collection[str]) -> None:
        """A rolling model may remove only the files of its own process. Call after the exit."""
        for path in self.record.paths.difference(last_paths) if self.record.is_rolling else ():
            (root / path).unlink(missing_ok=True)
