"""The entries of the saved tmpfs directories."""

import os
import stat
from collections import defaultdict
from collections.abc import Sequence

from tideover.image.contents import open_descriptor
from tideover.image.files import FileTable, RestoredFiles

Link = tuple[bytes, int]  # A path and the index of its file.


def save_directories(directories: Sequence[str], files: FileTable) -> list[Link]:
    """Return every entry, parents first and in the order in which its directory lists it."""
    links, pending_paths = [], [os.fsencode(directory) for directory in directories]
    for path in pending_paths:
        status = os.lstat(path)
        links.append((path, files.add_file(path, path, status, 0)))
        if stat.S_ISDIR(status.st_mode):
            pending_paths += (os.path.join(path, name) for name in _list_names(path))
    return links


def restore_directories(links: list[Link], files: RestoredFiles) -> None:
    """Create `links` so that each directory lists them in the same order."""
    names: dict[bytes, list[bytes]] = defaultdict(list)
    for path, index in links:
        files.create_link(index, path)
        directory, name = os.path.split(path)
        names[directory].append(name)
    paths = {path for path, _ in links}
    for directory in names.keys() & paths:
        # tmpfs lists by the time of the last rename, ascending or descending by kernel version.
        for order in (names[directory][::-1], names[directory]):
            if _list_names(directory) != names[directory]:
                _rename_entries(directory, order)


def _list_names(directory: bytes) -> list[bytes]:
    with open_descriptor(directory, os.O_RDONLY | os.O_NOATIME) as descriptor:
        return [os.fsencode(name) for name in os.listdir(descriptor)]


def _rename_entries(directory: bytes, names: list[bytes]) -> None:
    temporary_path = os.path.join(directory, b".tideover-renamed")
    for name in names:
        os.rename(os.path.join(directory, name), temporary_path)
        os.rename(temporary_path, os.path.join(directory, name))
