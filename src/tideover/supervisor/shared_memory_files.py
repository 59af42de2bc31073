"""Connects the ranks' own /dev/shm with the host's, which the file server has as a private one."""

import os
import re
import shutil
from collections.abc import Iterable
from pathlib import Path

from tideover.filesystem.settings import SHARED_MEMORY_DIRECTORY, FileServerSettings
from tideover.sandbox.settings import RUNTIME_DIRECTORY

# Part of the image, since a later node may have other variables. The paths are separated by NUL.
_DIRECTORY_LIST_PATH = Path(RUNTIME_DIRECTORY, "shared-memory-directories")
_ENTRY_NAME = re.compile(rf"{SHARED_MEMORY_DIRECTORY}/+([\w.+@-]+)")


def link_host_entries(settings: FileServerSettings, texts: Iterable[str]) -> None:
    """Before the launch, link the host's entries that the arguments and variables `texts` name.

    The others are other programs' segments, unless /dev/shm itself is the temporary directory.
    """
    host_directory = settings.uncovered_root + SHARED_MEMORY_DIRECTORY
    directories = settings.shared_memory_directories
    names = {name for text in (*texts, *directories) for name in _ENTRY_NAME.findall(text)}
    other_names = os.listdir(host_directory) if SHARED_MEMORY_DIRECTORY in directories else ()
    for name in sorted(names.union(other_names) - {".", ".."}):
        if os.path.lexists(target := os.path.join(host_directory, name)):
            path = os.path.join(SHARED_MEMORY_DIRECTORY, name)
            # `cp -r`, `tar` and `rmtree` do not follow a link. Other programs' trees may vanish.
            if name in names and _has_only_directories(target):
                shutil.copytree(target, path)
            else:
                os.symlink(target, path)
    if directories:
        _DIRECTORY_LIST_PATH.write_bytes(b"\0".join(map(os.fsencode, directories)))


def _has_only_directories(path: str) -> bool:
    try:
        return not os.path.islink(path) and all(
            _has_only_directories(os.path.join(path, name)) for name in os.listdir(path)
        )
    except OSError:  # It is a file, or another user's directory.
        return False


def move_temporary_files(settings: FileServerSettings) -> None:
    """After the last process, give the file server the files of temporary directories in tmpfs."""
    if not _DIRECTORY_LIST_PATH.exists():
        return
    directories = map(os.fsdecode, _DIRECTORY_LIST_PATH.read_bytes().split(b"\0"))
    for directory in directories:
        if os.path.realpath(directory) != directory:  # It leads to the file server already.
            continue
        for parent, _, names in os.walk(directory):
            for path in (Path(parent, name) for name in names):
                if path.is_file() and not path.is_symlink():
                    _move_file(path, Path(settings.uncovered_root + str(path)))
    _DIRECTORY_LIST_PATH.unlink()


def _move_file(path: Path, target: Path) -> None:
    """The program may have replaced the link to a file or a directory of the host's."""
    for ancestor in reversed(target.parents):
        if ancestor.is_symlink() or ancestor.is_file():
            ancestor.unlink()
    target.parent.mkdir(parents=True, exist_ok=True)
    if target.is_dir() and not target.is_symlink():
        shutil.rmtree(target)
    target.unlink(missing_ok=True)
    path.chmod(0o600)
    shutil.copyfile(path, target)
    path.unlink()
