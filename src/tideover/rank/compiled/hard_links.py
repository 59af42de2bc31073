"""Keeps the hard links of the files that the output section omits: inputs and restart files."""

import os
import stat
from collections.abc import Container, Mapping
from pathlib import Path


def find_hard_links(
    tree: Mapping[str, os.stat_result],
    input_paths: Container[str] = (),
    restart_paths: Container[str] = (),
) -> dict[str, str]:
    """Return, for each further path of a file, the path that a restore creates first."""
    paths = [
        path for path, item in tree.items() if item.st_nlink > 1 and stat.S_ISREG(item.st_mode)
    ]
    paths.sort(key=lambda path: (path in input_paths, path in restart_paths, path))
    inodes = {path: (tree[path].st_dev, tree[path].st_ino) for path in paths}
    first_paths = {inodes[path]: path for path in reversed(paths)}
    return {
        path: first_paths[inode] for path, inode in inodes.items() if first_paths[inode] != path
    }


def create_hard_link(root: Path, first_path: str | None, path: str) -> bool:
    """Return False if there is no file `first_path` below `root`."""
    if first_path is None or not (root / first_path).is_file() or (root / first_path).is_symlink():
        return False
    os.link(root / first_path, root / path)
    return True
