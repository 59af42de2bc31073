"""What a model may do with files outside its working directory, and its scratch files there.

A scratch file or directory is one from `mkstemp` or `mkdtemp`. An image holds it whole.
"""

import contextlib
import os
import shutil
import stat
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from tideover.compiled.image.format import ScratchEntry, ScratchTree
from tideover.output.scanner import list_tree
from tideover.rank.files.scope import FileScope
from tideover.rank.files.watch import FileWatch

_CHUNK_BYTES = 1 << 26  # MessagePack limits one value to 4 GiB.
_MAX_MISSING_PATH_COUNT = 1000  # Each scratch unit of Fortran leaves one.


class OutsideFiles:
    """Takes real paths. `ignored_patterns` are the values of `--ignore-file`."""

    def __init__(self, watch: FileWatch, ignored_patterns: Sequence[str]) -> None:
        self._watch = watch
        self._scope = FileScope([], []).exclude([], [], ignored_patterns)

    def is_exempt(self, path: bytes) -> bool:
        """Return whether `--ignore-file` names `path`."""
        return self._scope.is_exempt(path)

    def may_write(self, path: Path) -> bool:
        """Return whether `path` is exempt or a scratch file."""
        scratch_paths = map(os.fsdecode, self._watch.get_scratch_paths())
        return self.is_exempt(bytes(path)) or any(map(path.is_relative_to, scratch_paths))

    def may_grow(self, path: Path) -> bool:
        """Return whether the file monitor compares the start of `path` with what the model read."""
        return self._watch.is_filtered and self._scope.includes(bytes(path))

    def capture_scratch_files(self) -> tuple[ScratchTree, ...]:
        """A model may remove a scratch file and use its name later, so such names count too."""
        trees = [_read_tree(path) for path in self._watch.get_scratch_paths()]
        missing_paths = [tree.path for tree in trees if not tree.entries]
        if old_paths := set(missing_paths[:-_MAX_MISSING_PATH_COUNT]):
            trees = [tree for tree in trees if tree.path not in old_paths]
            self._watch.set_scratch_paths([tree.path for tree in trees])
        return tuple(trees)

    def restore_scratch_files(self, trees: Sequence[ScratchTree]) -> None:
        """A tree that differs gets new inodes, which the rank's previous process cannot reach."""
        later_paths = set(self._watch.get_scratch_paths()) - {tree.path for tree in trees}
        trees = [*(ScratchTree(path, ()) for path in later_paths), *trees]
        self._watch.set_scratch_paths([tree.path for tree in trees])
        for tree in trees:
            if _read_tree(tree.path) != tree:
                _replace_tree(tree)


def _read_tree(real_path: bytes) -> ScratchTree:
    root = Path(os.fsdecode(real_path))
    try:
        statuses = {".": root.lstat()}
    except FileNotFoundError:
        return ScratchTree(real_path, ())
    if stat.S_ISDIR(statuses["."].st_mode):
        statuses |= sorted(list_tree(root).items())
    entries, first_names = [], dict[int, str]()  # By inode.
    for name, item in statuses.items():
        is_first = first_names.setdefault(item.st_ino, name) == name
        chunks = _read(root / name, item) if is_first else ()
        original = None if is_first else os.fsencode(first_names[item.st_ino])
        entries.append(
            ScratchEntry(os.fsencode(name), item.st_mode, item.st_mtime_ns, chunks, original)
        )
    return ScratchTree(real_path, tuple(entries))


def _read(path: Path, status: os.stat_result) -> tuple[bytes, ...]:
    if stat.S_ISLNK(status.st_mode):
        return (os.readlink(bytes(path)),)
    if not stat.S_ISREG(status.st_mode):
        return ()
    with path.open("rb") as file:
        return tuple(iter(partial(file.read, min(status.st_size, _CHUNK_BYTES)), b""))


def _replace_tree(tree: ScratchTree) -> None:
    root = Path(os.fsdecode(tree.path))
    root.parent.mkdir(parents=True, exist_ok=True)
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(root) if stat.S_ISDIR(root.lstat().st_mode) else root.unlink()
    paths = [root / os.fsdecode(entry.name) for entry in tree.entries]
    for path, entry in zip(paths, tree.entries, strict=True):
        if entry.original is not None:
            os.link(root / os.fsdecode(entry.original), path, follow_symlinks=False)
        elif stat.S_ISDIR(entry.mode):
            path.mkdir(0o700)
        elif stat.S_ISLNK(entry.mode):
            os.symlink(entry.chunks[0], path)
        elif not stat.S_ISREG(entry.mode):
            os.mknod(path, entry.mode)
        else:
            with open(path, "xb", opener=partial(os.open, mode=0o600)) as file:
                file.writelines(entry.chunks)
    for path, entry in reversed(list(zip(paths, tree.entries, strict=True))):
        if not stat.S_ISLNK(entry.mode):
            path.chmod(stat.S_IMODE(entry.mode))
        os.utime(path, ns=(entry.modified_ns, entry.modified_ns), follow_symlinks=False)
