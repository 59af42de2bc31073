"""Copies into the output directory the files outside it that a fault would destroy.

These are the files on a node's own disk, and the logs that every set-up erases. The monitor has
the `WriteJournal`, and the rank the `FileKeeper`.
"""

import contextlib
import os
import shutil
from collections.abc import Callable, Iterable
from pathlib import Path

import msgspec
import psutil

from tideover.console import print_message
from tideover.rank.messages import RankSpecification
from tideover.rank.runtime_collectives import reduce_over_job
from tideover.transport.endpoint import Endpoint

KEPT_DIRECTORY_NAME = "outside-files"
_LOCAL_FILE_SYSTEMS = frozenset(
    {"btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "ramfs", "rootfs", "tmpfs", "xfs", "zfs"}
)


class FileChange(msgspec.Struct, frozen=True):
    """The real `path` was appended to from the offset `start` to `end`, or else is new or gone."""

    path: bytes
    start: int | None = None
    end: int = 0


class WriteJournal:
    """The changes of a process's files that its rank has yet to copy."""

    def __init__(self) -> None:
        self._replaced_paths: set[bytes] = set()
        self._log_offsets: dict[bytes, int] = {}  # A log may stay open, so it stays here.
        self._erased_offsets: dict[bytes, int] = {}
        self.is_local: Callable[[bytes], bool] = lambda _: True

    @property
    def has_erased_logs(self) -> bool:
        """Whether `take_erased_logs` would return anything."""
        return bool(self._erased_offsets)

    def select_local_files(self, prefix: bytes) -> None:
        """Keep only the files below `prefix` on a disk of this node, or none if it is empty."""
        partitions = psutil.disk_partitions(all=True) if prefix else []
        kinds = {
            os.path.join(os.fsencode(item.mountpoint), b""): item.fstype for item in partitions
        }

        def is_local(path: bytes) -> bool:
            mount_point = max(filter(path.startswith, kinds), key=len, default=b"")
            return path.startswith(prefix) and kinds.get(mount_point) in _LOCAL_FILE_SYSTEMS

        self.is_local = is_local
        self._replaced_paths = set(filter(is_local, self._replaced_paths))
        self._log_offsets = {path: 0 for path in self._log_offsets if is_local(path)}

    def replace(self, path: bytes) -> None:
        """Observe that `path` is about to be created, overwritten, updated or removed."""
        if self.is_local(path):
            self._log_offsets.pop(path, None)
            self._replaced_paths.add(path)

    def append(self, path: bytes, size: int | None, *, is_erased: bool) -> None:
        """Observe an append to `path` at `size`, or at its end. `is_erased`: set-up erases it."""
        size = _get_size(path) if size is None else size
        if is_erased:
            self._replaced_paths.discard(path)
            self._erased_offsets.setdefault(path, size)
        elif path not in self._log_offsets and self.is_local(path):
            self._log_offsets[path] = size

    def take_erased_logs(self) -> list[FileChange]:
        """Return the appends since the last call. A spare may erase them at any time."""
        offsets, self._erased_offsets = self._erased_offsets, {}
        return [FileChange(path, start, _get_size(path)) for path, start in offsets.items()]

    def take_changes(self) -> list[FileChange]:
        """Return the other changes since the last call."""
        changes = [FileChange(path) for path in sorted(self._replaced_paths)]
        for path, start in self._log_offsets.items():
            end = self._log_offsets[path] = _get_size(path)
            if end > start and path not in self._replaced_paths:
                changes.append(FileChange(path, start, end))
        self._replaced_paths.clear()
        return changes

    def discard_changes(self) -> None:
        """The output directory is restored, with the copies that it had at the checkpoint."""
        self.take_changes()
        self._erased_offsets.clear()


class FileKeeper:
    """Applies `FileChange`s to the copies of one rank."""

    def __init__(self, output_directory: str, rank: int) -> None:
        self._directory = Path(output_directory, KEPT_DIRECTORY_NAME, f"rank-{rank}")
        self._working_prefix = os.path.join(os.getcwdb(), b"")
        self._rank, self._has_warned = rank, False

    def copy_changes(self, changes: Iterable[FileChange]) -> None:
        """Update the copies. Raise `OSError` if one cannot be written."""
        for change in changes:
            name = os.fsdecode(change.path.removeprefix(self._working_prefix))
            copy_path = self._directory / name.lstrip("/")
            if not os.path.isfile(change.path):
                if change.start is None and copy_path.is_file():
                    copy_path.unlink()
                continue
            self._warn(name)
            copy_path.parent.mkdir(parents=True, exist_ok=True)
            start = change.start if copy_path.exists() or change.start is None else 0
            # The filter exempts this `dir_fd`, so the copy is not the program's read.
            with (
                contextlib.suppress(FileNotFoundError),  # Another rank has removed it.
                open(os.open(change.path, os.O_RDONLY, dir_fd=-1), "rb") as source,
                copy_path.open("wb" if start is None else "ab") as copy,
            ):
                if start is None:
                    shutil.copyfileobj(source, copy)
                else:
                    source.seek(start)
                    copy.write(source.read(max(0, change.end - start)))

    def _warn(self, name: str) -> None:
        if not self._has_warned:
            self._has_warned = True
            print_message(
                f"warning: rank {self._rank} writes {name!r} outside job.output_directory, where a "
                f"reclaim would destroy it. Such files are copied to {KEPT_DIRECTORY_NAME}/ in the "
                "job's output, unless --ignore-file names them"
            )


def find_local_prefix(endpoint: Endpoint, specification: RankSpecification) -> bytes:
    """Return the directory below which the nodes have different files, or nothing.

    All ranks call this at the end of set-up. A network file system below it is still shared.
    """
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
    own_ids = [f"{boot_id} {item.st_dev} {item.st_ino}" for item in map(os.stat, ("/", "."))]
    root_id, directory_id = reduce_over_job(endpoint, "job.run", own_ids, _intersect_ids)
    is_single_node = specification.rank_count == specification.group_size
    if not root_id or (is_single_node and not specification.is_loopback):
        return b"/"
    return b"" if directory_id else os.path.join(os.getcwdb(), b"")


def _intersect_ids(ids: list[str], other_ids: list[str]) -> list[str]:
    return [own if own == other else "" for own, other in zip(ids, other_ids, strict=True)]


def _get_size(path: bytes) -> int:
    try:
        return os.path.getsize(path)
    except OSError:
        return 0
