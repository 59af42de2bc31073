"""Detects a model that recreates a history file at a restart, which would lose earlier records.

A model may also rewrite a file, such as a progress indicator. The checkpoints tell the two apart: a
history file grows from one to the next, and keeps the bytes that it had. A model may open a file
only when it has a record for it, so a restart is judged by its first change to each file.
"""

import contextlib
import stat
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec

from tideover.checks import Check
from tideover.errors import ProgramError
from tideover.output.scanner import list_tree
from tideover.rank.compiled.file_tails import (
    FileTail,
    WritePattern,
    has_only_more_digits,
    is_intact,
    read_tail,
)
from tideover.rank.compiled.write_evidence import EvidenceRecord, create_name_pattern


class HistoryMonitor:
    """Follows the files of a run directory. Its attributes are saved in the piece.

    `is_shared`: other ranks may be writing to the directory during `check_restart`.
    `has_trials`: other processes of the model decide about `evidence.returned_paths`.
    """

    def __init__(
        self,
        tails: Iterable[FileTail] = (),
        *,
        is_shared: bool,
        is_fatal: bool,
        has_trials: bool = False,
    ) -> None:
        self.tails = {tail.path: tail for tail in tails}
        self.transient_paths: set[str] = set()  # A step has removed them, so a removal is no loss.
        self.evidence = EvidenceRecord()
        self._is_shared, self._is_fatal, self._may_use_trials = is_shared, is_fatal, has_trials
        self._signatures: dict[str, tuple[int, int]] = {}
        self._unchanged_paths: set[str] = set()
        self._deleted_paths: list[str] = []

    @property
    def has_trials(self) -> bool:
        """Whether ambiguous files are checked."""
        return self._may_use_trials and self.evidence.is_complete

    def record_tails(
        self, root: Path, open_paths: Collection[Path], ignored_paths: Collection[str]
    ) -> None:
        """Read the tails of the files that have changed."""
        tails = {path: tail for path, tail in self.tails.items() if tail.write_pattern == "removed"}
        signatures = {}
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
            tails[path] = read_tail(root, path, status.st_size, pattern)
        self.transient_paths.update(
            path
            for path in self.tails.keys() - tails.keys()
            if self.tails[path].write_pattern == "appended" and path not in self._unchanged_paths
        )
        self.tails, self._signatures = tails, signatures
        self.evidence.rewritten_paths &= tails.keys()
        self.evidence.updated_paths &= tails.keys()

    def list_ambiguous_paths(self) -> set[str]:
        """Return the files that only a restarted process is known to overwrite or remove."""
        evidence = self.evidence
        replaced_paths = evidence.rewritten_paths.union(
            evidence.startup_paths or (), self.transient_paths
        )
        return evidence.returned_paths | {
            path
            for path, tail in self.tails.items()
            if (tail.write_pattern == "recreated" and path not in replaced_paths)
            or (
                tail.write_pattern == "removed"
                and create_name_pattern(path) not in evidence.harmless_patterns
            )
        }

    def record_deletions(self, root: Path) -> None:
        """Call in `MPI_Init`, when only the hook and a wrapper script have run."""
        self._deleted_paths = [
            path
            for path, tail in self.tails.items()
            if tail.write_pattern != "removed" and not (root / path).exists()
        ]

    def check_restart(self, root: Path, open_paths: Collection[Path]) -> None:
        """Call at a launch's first boundary. Raise `ProgramError` if a history file was lost."""
        for path in self._deleted_paths:
            if not (root / path).exists():
                self._report_loss(
                    f"the restart deleted the output file {path!r} before MPI_Init; the hook and "
                    "a wrapper script must keep earlier output. The checkpoint is intact"
                )
        self._record_removals(root)
        self._signatures.clear()
        self._deleted_paths, self._unchanged_paths = [], set(self.tails)
        for path, tail in list(self.tails.items()):
            if not (root / path).is_file():
                continue
            size = (root / path).stat().st_size
            if self._is_shared and not is_intact(root, tail):
                self._classify(root, self.tails.pop(path), size)
            elif not self._is_shared:
                self.tails[path] = read_tail(root, path, size, self._classify(root, tail, size))
        self._unchanged_paths -= {str(path.relative_to(root)) for path in open_paths}

    def _record_removals(self, root: Path) -> None:
        """The model may also have renamed or compressed a history file."""
        patterns = ("appended", "unknown", "open") if self.has_trials else ("appended",)
        for path, tail in self.tails.items():
            is_missing = tail.write_pattern in patterns and not (root / path).exists()
            is_transient = path in self.transient_paths
            if is_missing and not (is_transient or self._has_successor(root, tail)):
                self.tails[path] = msgspec.structs.replace(tail, write_pattern="removed")

    def _has_successor(self, root: Path, tail: FileTail) -> bool:
        for item in root.rglob("*"):
            path = str(item.relative_to(root))
            with contextlib.suppress(FileNotFoundError):  # Removed by another rank.
                if item.is_file() and (
                    (path not in self.tails and item.name.startswith(f"{Path(tail.path).name}."))
                    or is_intact(root, msgspec.structs.replace(tail, path=path))
                ):
                    return True
        return False

    def _classify(self, root: Path, previous: FileTail, size: int) -> WritePattern:
        path, pattern = previous.path, previous.write_pattern
        if pattern == "removed" and self.has_trials:
            self.evidence.returned_paths.add(path)
            self._unchanged_paths.discard(path)
            return "unknown"
        if pattern == "removed":
            self._report_loss(
                f"the restarted model removed {path!r} and has written it again; it must append to "
                f"that file after a restart. Its first {previous.size} bytes are lost"
            )
            return "unknown"
        has_records = is_intact(root, previous)
        if pattern == "rewritten" or (has_records and size == previous.size):
            return pattern
        if has_records and has_only_more_digits(root, previous, size):
            return pattern
        is_first_change = path in self._unchanged_paths
        self._unchanged_paths.discard(path)
        if has_records:
            if pattern == "recreated":
                self._report_loss(
                    f"the restarted model overwrote {path!r} and has appended to it since; it "
                    "must append to that file after a restart. Its first records are lost"
                )
            return "appended"
        if path in self.evidence.updated_paths:
            return "rewritten"
        if is_first_change and pattern in ("open", "appended"):
            self._report_loss(
                f"the restarted model overwrote {path!r}, which had {previous.size} bytes at the "
                "checkpoint; it must append to that file after a restart. The checkpoint is intact"
            )
        return "recreated" if is_first_change else "rewritten"

    def _report_loss(self, message: str) -> None:
        if self._is_fatal:
            raise ProgramError(
                f"{message}. If the loss is harmless, resume with {Check.LOST_OUTPUT.option}"
            )
