"""Connects the ranks' own /dev/shm with the host's, which the file server has as a private one."""

import os
import re
import shutil
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from tideover.filesystem.settings import SHARED_MEMORY_DIRECTORY, FileServerSettings
from tideover.sandbox.settings import RUNTIME_DIRECTORY
from tideover.tracing.shared_memory_mounts import (
    create_mount_point,
    list_own_entries,
    mount_entry,
    prepare_served_path,
)

# Part of the image, since a later node may have other variables. The paths are separated by NUL.
_DIRECTORY_LIST_PATH = Path(RUNTIME_DIRECTORY, "shared-memory-directories")
_ENTRY_NAME = re.compile(rf"{SHARED_MEMORY_DIRECTORY}/+([\w.+@-]+)")


def link_host_entries(settings: FileServerSettings, texts: Iterable[str]) -> None:
    """Before the launch, add the host's entries. `texts` are the arguments and the variables.

    A tree without files is created in the tmpfs, which is faster than the file server. A file that
    no text names is probably another program's segment, and gets a link, which costs no request.
    """
    directories = settings.shared_memory_directories
    names = {name for text in (*texts, *directories) for name in _ENTRY_NAME.findall(text)}
    with os.scandir(settings.uncovered_root + SHARED_MEMORY_DIRECTORY) as iterator:
        entries = list(iterator)
    empty_trees = defaultdict(list)
    for item in map(os.fsdecode, settings.empty_directories):
        empty_trees[Path(item).relative_to(SHARED_MEMORY_DIRECTORY).parts[0]].append(item)
    for entry in entries:
        path, is_named = os.path.join(SHARED_MEMORY_DIRECTORY, entry.name), entry.name in names
        if entry.is_symlink() or not (is_named or entry.is_dir()):
            os.symlink(entry.path, path)
        elif is_named and list_empty_tree(entry.path):
            shutil.copytree(entry.path, path)
        elif not is_named and entry.name in empty_trees:
            for item in empty_trees[entry.name]:
                os.mkdir(item)
        else:
            create_mount_point(os.fsencode(entry.path), os.fsencode(path))
            mount_entry(os.fsencode(entry.path), os.fsencode(path))
    if directories:
        _DIRECTORY_LIST_PATH.write_bytes(b"\0".join(map(os.fsencode, directories)))


def list_empty_tree(path: str) -> list[str]:
    """Return `path` and the directories below it, parents first, or none if the tree has a file."""
    paths = [path]
    try:
        for directory in paths:
            with os.scandir(directory) as entries:
                for entry in entries:
                    if not entry.is_dir(follow_symlinks=False):
                        return []
                    paths.append(entry.path)
    except OSError:  # It is a file, or another user's directory.
        return []
    return paths


def move_temporary_files() -> None:
    """After the last process, give the file server the files of temporary directories in tmpfs."""
    if not _DIRECTORY_LIST_PATH.exists():
        return
    device = os.stat(SHARED_MEMORY_DIRECTORY).st_dev
    for directory in _DIRECTORY_LIST_PATH.read_bytes().split(b"\0"):
        is_own = os.path.realpath(directory) == directory and os.path.isdir(directory)
        if not is_own or os.stat(directory).st_dev != device:  # The file server has it already.
            continue
        for path in list_own_entries(directory):
            if os.path.isfile(path):
                os.chmod(path, 0o600)
                shutil.copyfile(path, prepare_served_path(path))
                os.unlink(path)
    _DIRECTORY_LIST_PATH.unlink()
