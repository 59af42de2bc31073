"""Collects evidence that a model overwrites or removes a file also without a restart.

A restart that destroys a file's only record makes the same calls as a step that replaces the file.
Only a process that has written the file before shows which it is. The samples are taken while
buffers and child processes may be at work, so they never count against the model.
"""

import contextlib
import os
import re
import stat
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec

from tideover.rank.compiled.file_tails import FileTail, is_intact, read_tail
from tideover.rank.compiled.inputs import get_signature

SAMPLE_TIME_SHARE = 0.01
_MAX_TRANSIENT_PATH_COUNT = 1000


class EvidenceRecord(msgspec.Struct):
    """It is saved in the piece.

    Attributes:
        is_complete: False in a job that an earlier release began, which has no ambiguous files.
        rewritten_paths: One process has replaced its own content of these files.
        startup_paths: Every restart has written them by its first boundary. None before any.
        harmless_patterns: `create_name_pattern` of files that a step removed or a restart kept.
        updated_paths: The files in which a process has changed its own flushed content.
        returned_paths: Removed by a restart's first boundary, written again, and not yet checked.
        last_step_paths: At the job's last step, `WriteSampler.list_recent_paths`.
    """

    is_complete: bool = True
    rewritten_paths: set[str] = set()
    startup_paths: set[str] | None = None
    harmless_patterns: set[str] = set()
    updated_paths: set[str] = set()
    returned_paths: set[str] = set()
    last_step_paths: set[str] = set()


class WriteSampler:
    """Follows one process in `root`, and updates `record` and `transient_paths`.

    Create it before the process starts.
    """

    def __init__(self, root: Path, record: EvidenceRecord, transient_paths: set[str]) -> None:
        self._root, self._record, self._transient_paths = root, record, transient_paths
        self._signatures: dict[str, tuple[int, ...]] = {}
        self._own_tails: dict[str, FileTail] = {}
        self._recent_paths: set[str] = set()
        self._due_time = 0.0
        self._take_changes()

    @property
    def is_due(self) -> bool:
        """Whether a further sample stays within `SAMPLE_TIME_SHARE`."""
        return time.monotonic() >= self._due_time

    def sample_startup(self) -> set[str]:
        """Call at a restart's first boundary, or else at its exit. Return the changed files."""
        record, (sizes, _) = self._record, self._take_changes()
        earlier_paths = sizes.keys() if record.startup_paths is None else record.startup_paths
        record.startup_paths = sizes.keys() & earlier_paths
        record.harmless_patterns.update(map(create_name_pattern, self._signatures.keys() - sizes))
        self._compare_tails(sizes, is_flushed=False)
        return set(sizes)

    def sample_steps(self, *, is_flushed: bool = False) -> None:
        """Call at any other boundary. `is_flushed`: no data is in a buffer, as at a marker."""
        start_seconds = time.thread_time()
        sizes, removed_paths = self._take_changes()
        self.add_transient_paths(removed_paths)
        self._compare_tails(sizes, is_flushed=is_flushed)
        self._due_time = time.monotonic() + (time.thread_time() - start_seconds) / SAMPLE_TIME_SHARE

    def sample_checkpoint(self) -> None:
        """Call if the model has written only restart files since the last sample."""
        sizes, removed_paths = self._take_changes()
        self.add_transient_paths(removed_paths)
        self._record.rewritten_paths.update(sizes)

    def add_transient_paths(self, paths: Iterable[str]) -> None:
        """Note the files that steps have removed."""
        for path in paths:
            pattern, patterns = create_name_pattern(path), self._record.harmless_patterns
            if len(self._transient_paths) < _MAX_TRANSIENT_PATH_COUNT or pattern not in patterns:
                self._transient_paths.add(path)
            patterns.add(pattern)

    def clear_recent_paths(self) -> None:
        """Call at each boundary that a step follows, after any sample."""
        self._recent_paths.clear()

    def list_recent_paths(self) -> set[str]:
        """Return the files that have changed since the last sample before `clear_recent_paths`."""
        return self._recent_paths | {
            path
            for path, status in self._list_files().items()
            if get_signature(status) != self._signatures.get(path)
        }

    def _list_files(self) -> dict[str, os.stat_result]:
        tree = {}
        for parent, _, names in os.walk(self._root):
            for path in (f"{parent}/{name}" for name in names):
                with contextlib.suppress(FileNotFoundError):  # Another process has removed it.
                    tree[path.removeprefix(f"{self._root}/")] = os.lstat(path)
        return {path: item for path, item in tree.items() if stat.S_ISREG(item.st_mode)}

    def _take_changes(self) -> tuple[dict[str, int], set[str]]:
        """Return the sizes of the changed files, and the removed files."""
        tree, previous = self._list_files(), self._signatures
        self._signatures = current = {path: get_signature(item) for path, item in tree.items()}
        paths = [path for path in current if current[path] != previous.get(path)]
        self._recent_paths.update(paths)
        return {path: tree[path].st_size for path in paths}, previous.keys() - current.keys()

    def _compare_tails(self, sizes: dict[str, int], *, is_flushed: bool) -> None:
        tails = {path: tail for path, tail in self._own_tails.items() if path in self._signatures}
        for path, size in sizes.items():
            with contextlib.suppress(OSError):
                tail = tails.get(path)
                is_updated = tail and not is_intact(self._root, tail)
                if is_updated and is_flushed:
                    self._record.updated_paths.add(path)
                if is_updated or (tail and size == tail.size):
                    self._record.rewritten_paths.add(path)
                tails[path] = read_tail(self._root, path, size, "unknown")
        self._own_tails = tails


def create_name_pattern(path: str) -> str:
    """Return the same text for the paths that differ only in their numbers."""
    return re.sub(r"[0-9]+", "*", path)
