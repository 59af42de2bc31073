"""Makes the run directory, which set-up has changed, that of an import's directory."""

import contextlib
import os
import shutil
import stat
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from tideover.errors import ProgramError
from tideover.filesystem.records import HOST_BIT, compute_host_inode, is_private
from tideover.job.records import ImportDescription

_COPY_BYTES = 1 << 20


class UsedPaths(NamedTuple):
    """The shared files that one rank has open after set-up.

    Attributes:
        new_outputs: They continue none of the source's open files.
        positioned_outputs: Those of `new_outputs` that are not written by appending.
        continued: They keep their path.
        detached: The source's steps have removed them, so another file of that path is distinct.
        mapped: Only the group that maps a file may write it.
    """

    new_outputs: list[bytes]
    positioned_outputs: list[bytes]
    continued: list[bytes]
    detached: list[bytes]
    mapped: list[bytes]


class _Move(NamedTuple):
    source: Path
    target: Path
    source_inode: int
    target_inode: int | None  # If that file can take the source's bytes.


class FileReplacement:
    """Runs in rank 0. `roots` has the import's directory for each of the job's."""

    def __init__(
        self, roots: dict[Path, Path], description: ImportDescription, reports: list[UsedPaths]
    ) -> None:
        self._roots, self._rank_count = roots, len(reports)
        self._is_checked = description.checks_set_up
        self._removed_paths = _convert_paths([description.removed_paths])
        self._former_paths = _convert_paths([description.former_paths])
        self._former_names = description.former_names
        self._uncertain_directories = _convert_paths([description.uncertain_directories])
        self._new_outputs = _convert_paths(item.new_outputs for item in reports)
        self._positioned_outputs = _convert_paths(item.positioned_outputs for item in reports)
        self._continued_paths = _convert_paths(item.continued for item in reports)
        self._detached_paths = _convert_paths(item.detached for item in reports)
        self._writers = {
            path: rank
            for rank, item in enumerate(reports)
            for path in _convert_paths([item.mapped])
        }
        self._directories: list[tuple[Path, Path, os.stat_result]] = []

    def _check_new_outputs(self) -> None:
        """Raise `ProgramError` if a descriptor of set-up would overwrite the source's bytes."""
        for path in sorted(self._positioned_outputs - self._writers.keys()):
            for target, source in self._roots.items():
                own_path = (
                    source / path.relative_to(target) if path.is_relative_to(target) else None
                )
                if own_path and own_path.is_file() and own_path.stat().st_size:
                    raise ProgramError(
                        f"set-up has {path} open for writing, but the source of --restart-from has "
                        "written that file without keeping it open, so its position is unknown. "
                        "Open it for appending, or under another name"
                    )

    def replace_names(self) -> list[tuple[int, Path, Path]]:
        """Return the arguments of the remaining calls of `overwrite_file`, and who makes each."""
        moves: list[_Move] = []
        if self._is_checked:
            self._check_new_outputs()
        for target, source in self._roots.items():
            source.mkdir(exist_ok=True)
            self._remove_own_files(source, target, is_in_place=True)
        for target, source in self._roots.items():
            self._create_directories(source, target, moves)
        # A file that set-up has created keeps its inode, above all if it is mapped or open.
        used_paths = self._continued_paths | self._new_outputs
        moves.sort(
            key=lambda item: (item.target not in self._writers, item.target not in used_paths)
        )
        kept: dict[int, _Move] = {}
        kept_inodes: set[int | None] = {None}
        for move in moves:
            if move.source_inode not in kept and move.target_inode not in kept_inodes:
                kept[move.source_inode] = move
                kept_inodes.add(move.target_inode)
        for move in moves:
            self._move_file(move, kept.get(move.source_inode))
        return [
            (self._writers.get(move.target, index % self._rank_count), move.source, move.target)
            for index, move in enumerate(kept.values())
        ]

    def restore_directory_attributes(self) -> None:
        """Call once all files are in place."""
        for source, target, status in reversed(self._directories):
            _copy_attributes(source, target, status)

    def _remove_own_files(self, source: Path, target: Path, *, is_in_place: bool) -> None:
        """Remove what set-up has created or moved below `target`, unless `source` has it too."""
        with contextlib.suppress(PermissionError):
            parent_inode = target.stat().st_ino
            former_names = map(os.fsdecode, self._former_names.get(parent_inode, ()))
            self._former_paths.update(target / name for name in former_names)
            for entry in list(os.scandir(target)):
                path, inode = target / entry.name, entry.inode()
                if path in self._new_outputs or path in self._roots or is_private(inode):
                    continue
                host_inode = compute_host_inode(parent_inode, os.fsencode(entry.name), False)
                is_input = is_in_place and inode == host_inode
                is_own = not (is_input or os.path.lexists(source / entry.name))
                is_removed = path in self._removed_paths or (
                    is_own and entry.name != "__pycache__" and self._is_obsolete(entry, path)
                )
                if is_removed and not self._has_output(path):
                    remove_path(path)
                elif entry.is_dir(follow_symlinks=False) and entry.name != "__pycache__":
                    self._remove_own_files(source / entry.name, path, is_in_place=is_input)

    def _is_obsolete(self, entry: os.DirEntry[str], path: Path) -> bool:
        """A changed program may need a new directory or FIFO, which the source has never had."""
        if entry.inode() & HOST_BIT or entry.is_symlink() or entry.is_file():
            return True
        paths = {path, *path.parents}
        if not paths.isdisjoint(self._former_paths):
            return True
        if self._is_checked and not self._uncertain_directories.isdisjoint(path.parents):
            raise ProgramError(
                f"set-up has created {path}, which the source of --restart-from lacks. That job "
                "has removed too many directories to tell whether this is one of them. Create it "
                "in a step, or pass --fresh --state-only to keep it"
            )
        return False

    def _has_output(self, directory: Path) -> bool:
        return any(path.is_relative_to(directory) for path in self._new_outputs)

    def _create_directories(self, source: Path, target: Path, moves: list[_Move]) -> None:
        """Add the other files below `source` to `moves`."""
        self._directories.append((source, target, source.stat()))
        source.chmod(stat.S_IRWXU)
        if not os.access(target, os.W_OK):
            target.chmod(stat.S_IRWXU)
        for path in sorted(source.iterdir()):
            status, own_path = path.lstat(), target / path.name
            own_status = own_path.lstat() if os.path.lexists(own_path) else None
            kind, own_kind = (
                stat.S_IFMT(status.st_mode),
                own_status and stat.S_IFMT(own_status.st_mode),
            )
            if kind == stat.S_IFDIR:
                if own_kind != kind:
                    remove_path(own_path)
                    own_path.mkdir()
                self._create_directories(path, own_path, moves)
            elif kind == own_kind and kind in (stat.S_IFIFO, stat.S_IFSOCK):
                continue  # It has no bytes, and set-up may have it open.
            else:
                is_reusable = kind == own_kind == stat.S_IFREG and os.access(own_path, os.W_OK)
                is_reusable &= own_path not in self._detached_paths
                own_inode = own_status.st_ino if own_status and is_reusable else None
                moves.append(_Move(path, own_path, status.st_ino, own_inode))

    def _move_file(self, move: _Move, kept: _Move | None) -> None:
        """`kept` is the name of the same file whose target keeps its inode."""
        if kept and kept.target_inode == move.target_inode:
            return
        if move.target_inode is not None and move.target in self._writers:
            raise ProgramError(
                f"set-up has mapped {move.target}, whose hard links the source of --restart-from "
                "has changed; map it after the links are made, or within each step"
            )
        remove_path(move.target)
        if kept:
            move.target.hardlink_to(kept.target)
        else:
            move.source.rename(move.target)


def _convert_paths(lists: Iterable[list[bytes]]) -> set[Path]:
    return {Path(os.fsdecode(path)) for paths in lists for path in paths}


def remove_path(path: Path) -> None:
    """Remove a file or a tree, if it exists."""
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def overwrite_file(source: Path, target: Path) -> None:
    """Descriptors and mappings of `target` stay valid."""
    status = source.stat()
    source.chmod(stat.S_IRUSR)
    with source.open("rb") as reader, target.open("r+b") as writer:
        shutil.copyfileobj(reader, writer, _COPY_BYTES)
        writer.truncate()
    _copy_attributes(source, target, status)


def _copy_attributes(source: Path, target: Path, status: os.stat_result) -> None:
    """Give `target` the extended attributes of `source`, and the mode and times of `status`."""
    names = os.listxattr(source)
    for name in set(os.listxattr(target)).difference(names):
        os.removexattr(target, name)
    for name in names:
        os.setxattr(target, name, os.getxattr(source, name))
    target.chmod(stat.S_IMODE(status.st_mode))
    os.utime(target, ns=(status.st_atime_ns, status.st_mtime_ns))
