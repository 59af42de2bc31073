"""Detects a model that recreates a history file at a restart, which would lose earlier records.

A model may also rewrite a file, such as a progress indicator. The checkpoints tell the two apart: a
history file grows from one to the next, and keeps the bytes that it had.
"""

import os
import stat
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Literal

import msgspec
import xxhash

from tideover.errors import ProgramError
from tideover.output.scanner import list_tree

TAIL_BYTES = 256
# HDF5 updates metadata anywhere in a file when it appends, so only the size can be compared.
_HDF5_MAGIC = b"\x89HDF"

WritePattern = Literal["unknown", "open", "appended", "rewritten", "recreated"]
"""`unknown`, `open` and `recreated` (by a restart) last until the file changes within a launch."""


class FileTail(msgspec.Struct, frozen=True, array_like=True):
    """The size of a file at a checkpoint, and a digest of its last bytes."""

    path: str
    size: int
    digest: int
    write_pattern: WritePattern


class HistoryMonitor:
    """Follows the files of a run directory. `tails` is saved in the piece.

    `is_shared`: other ranks may be writing to the directory during `check_restart`.
    """

    def __init__(self, tails: Iterable[FileTail] = (), *, is_shared: bool, is_fatal: bool) -> None:
        self.tails = {tail.path: tail for tail in tails}
        self._is_shared, self._is_fatal = is_shared, is_fatal
        self._signatures: dict[str, tuple[int, int]] = {}

    def record_tails(
        self, root: Path, open_paths: Collection[Path], ignored_paths: Collection[str]
    ) -> None:
        """Read the tails of the files that have changed."""
        tails, signatures = {}, {}
        for path, status in list_tree(root).items():
            if path in ignored_paths or not stat.S_ISREG(status.st_mode):
                continue
            signatures[path], previous = (status.st_size, status.st_mtime_ns), self.tails.get(path)
            if previous and signatures[path] == self._signatures.get(path):
                tails[path] = previous
                continue
            pattern = self._classify(root, previous, status.st_size) if previous else "unknown"
            if pattern == "unknown" and root / path in open_paths:
                pattern = "open"
            tails[path] = _read_tail(root, path, status.st_size, pattern)
        self.tails, self._signatures = tails, signatures

    def check_restart(self, root: Path) -> None:
        """Call at a launch's first boundary. Raise `ProgramError` if a history file was lost."""
        self._signatures.clear()
        for path, tail in list(self.tails.items()):
            if tail.write_pattern == "rewritten" or not (root / path).is_file():
                continue
            if _is_intact(root, tail):
                continue
            if tail.write_pattern in ("open", "appended"):
                self._report_loss(
                    f"{path!r}, which had {tail.size} bytes at the checkpoint",
                    "The checkpoint is intact",
                )
            if self._is_shared:
                del self.tails[path]
            else:
                self.tails[path] = _read_tail(root, path, (root / path).stat().st_size, "recreated")

    def _classify(self, root: Path, previous: FileTail, size: int) -> WritePattern:
        if previous.write_pattern == "rewritten" or not _is_intact(root, previous):
            return "rewritten"
        if size == previous.size or not previous.size:
            return previous.write_pattern
        if previous.write_pattern == "recreated":
            self._report_loss(
                f"{previous.path!r} and has appended to it since", "Its first records are lost"
            )
        return "appended"

    def _report_loss(self, subject: str, consequence: str) -> None:
        if self._is_fatal:
            raise ProgramError(
                f"the restarted model overwrote {subject}; it must append to that file after a "
                f"restart. {consequence}. If the loss is harmless, resume with --ignore-divergence"
            )


def _read_tail(root: Path, path: str, size: int, write_pattern: WritePattern) -> FileTail:
    with (root / path).open("rb", buffering=0) as file:
        is_hdf5 = file.read(len(_HDF5_MAGIC)) == _HDF5_MAGIC
        byte_count = 0 if is_hdf5 else min(size, TAIL_BYTES)
        data = os.pread(file.fileno(), byte_count, size - byte_count)
    return FileTail(path, size, xxhash.xxh3_64_intdigest(data), write_pattern)


def _is_intact(root: Path, tail: FileTail) -> bool:
    return (root / tail.path).stat().st_size >= tail.size and tail == _read_tail(
        root, tail.path, tail.size, tail.write_pattern
    )
