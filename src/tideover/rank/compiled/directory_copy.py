"""A copy of a directory that can take the original's path while the model is stopped."""

import os
import shutil
import stat
from collections.abc import Collection
from pathlib import Path

from tideover.output.scanner import has_current_timestamp, list_tree


class DirectoryCopy:
    """Mirrors `root` in a sibling directory.

    Attributes:
        parent: Holds the copy. Its name is that of `root` with `suffix`.
        is_exchanged: The copy is at `root`.
    """

    def __init__(self, root: Path, suffix: str) -> None:
        self.parent = root.with_name(f"{root.name}.{suffix}")
        self.is_exchanged = False
        self._root, self._path = root, self.parent / "files"
        self._signatures: dict[str, tuple[int, ...]] = {}

    def update(self, excluded_paths: Collection[str] = ()) -> None:
        """Copy what has changed since the last call."""
        self._path.mkdir(parents=True, exist_ok=True)
        tree = {
            path: item for path, item in list_tree(self._root).items() if path not in excluded_paths
        }
        signatures: dict[str, tuple[int, ...]] = {
            path: (item.st_ino, item.st_size, item.st_mtime_ns, item.st_ctime_ns)
            for path, item in tree.items()
            if not has_current_timestamp(item)
        }
        unchanged_paths = {path for path, _ in signatures.items() & self._signatures.items()}
        for path, status in sorted(list_tree(self._path).items(), reverse=True):
            if not stat.S_ISDIR(status.st_mode):
                if path not in unchanged_paths:
                    (self._path / path).unlink()
            elif not (path in tree and stat.S_ISDIR(tree[path].st_mode)):
                (self._path / path).rmdir()
        first_paths: dict[int, str] = {}  # By inode.
        for path, status in sorted(tree.items()):
            first_path = first_paths.setdefault(status.st_ino, path)
            if stat.S_ISDIR(status.st_mode):
                (self._path / path).mkdir(stat.S_IMODE(status.st_mode) | 0o700, exist_ok=True)
            elif path in unchanged_paths:
                continue
            elif first_path != path:
                os.link(self._path / first_path, self._path / path, follow_symlinks=False)
            else:
                shutil.copy2(self._root / path, self._path / path, follow_symlinks=False)
        self._signatures = signatures

    def exchange(self) -> None:
        """Swap the two directories. A process keeps its working directory and its open files."""
        self._root.rename(self.parent / "moved")
        self._path.rename(self._root)
        (self.parent / "moved").rename(self._path)
        self.is_exchanged = not self.is_exchanged

    def discard(self) -> None:
        """Delete whichever of the two directories is not at `root`."""
        shutil.rmtree(self.parent, ignore_errors=True)
        self.is_exchanged, self._signatures = False, {}
