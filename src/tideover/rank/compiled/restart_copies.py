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
        has_leftovers: In a trial restart, the model has kept a copy that it otherwise removes.
        has_permanent_files: It has removed a restart file, and kept one of an earlier marker, or it
            has kept more files than `rolling_count`.
        rolling_count: The most files of its own that a process has had right after a removal.
    """

    paths: set[str] = set()
    has_leftovers: bool = False
    has_permanent_files: bool = False
    rolling_count: int = 0


class RestartCopies:
    """The copies wait in `directory` from the start of a launch until `MPI_Init`."""

    def __init__(self, directory: Path) -> None:
        self.record = CopyRecord()
        self._directory = directory
        # For each copy, the original's path and inode, and whether the next step reuses the path.
        self._originals: list[tuple[str, int, bool]] = []
        self._written_steps: dict[str, int] = {}  # For each restart file of this launch.

    def copy_files(self, root: Path, paths: Iterable[str], reused_paths: Collection[str]) -> None:
        """Call before the hook, with the regular restart files."""
        self._originals = [
            (path, (root / path).stat().st_ino, path in reused_paths) for path in paths
        ]
        self._written_steps.clear()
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

    def observe_marker(self, root: Path, step: int, paths: Iterable[str]) -> None:
        """Call with the restart files of each marker."""
        if self.record.has_permanent_files:
            return
        steps = self._written_steps
        kept_steps = {path: steps[path] for path in steps if os.path.lexists(root / path)}
        removed_step = max((steps[path] for path in steps.keys() - kept_steps), default=-1)
        self.record.has_permanent_files = min(kept_steps.values(), default=step) < removed_step
        self._written_steps = kept_steps | dict.fromkeys(paths, step)
        if removed_step >= 0:
            self.record.rolling_count = max(self.record.rolling_count, len(self._written_steps))
        self.record.has_permanent_files |= 0 < self.record.rolling_count < len(self._written_steps)

    def observe_trial(self, root: Path, trial_root: Path, trial_copies: "RestartCopies") -> None:
        """Call when a trial restart has reached the step of the job's own process."""
        self.record.has_leftovers |= any(
            (trial_root / path).exists() and not (root / path).exists()
            for path in trial_copies.record.paths
        )

    def list_ambiguous_paths(self, root: Path, last_paths: Collection[str]) -> set[str]:
        """Return the copies that an uninterrupted process may have either kept or removed."""
        if not (self.record.has_leftovers and self.record.has_permanent_files):
            return set()
        return {path for path in self.record.paths.difference(last_paths) if (root / path).exists()}

    def remove_outdated_files(self, root: Path, last_paths: Collection[str]) -> None:
        """A rolling model may remove only the files of its own process. Call after the exit."""
        if self.record.has_leftovers and not self.record.has_permanent_files:
            for path in self.record.paths.difference(last_paths):
                (root / path).unlink(missing_ok=True)
