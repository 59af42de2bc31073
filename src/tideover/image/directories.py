"""The entries of the saved tmpfs directories."""

import os
import stat
from collections import defaultdict
from collections.abc import Sequence

from tideover.image.contents import open_descriptor
from tideover.image.files import FileTable, RestoredFiles
from tideover.image.records import MountFile
from tideover.tracing.shared_memory_mounts import create_mount_point, get_served_path, mount_entry

Link = tuple[bytes, int]  # A path and the index of its file.


def save_directories(directories: Sequence[str], files: FileTable) -> list[Link]:
    """Return every entry, parents first and in the order in which its directory lists it."""
    links, pending_paths = [], [os.fsencode(directory) for directory in directories]
    for path in pending_paths:
        status = os.lstat(path)
        is_mount = files.is_on_mount(status.st_dev)
        source = get_served_path(path) if is_mount else path
        links.append((path, files.add_file(path, source, status, 0)))
        if stat.S_ISDIR(status.st_mode) and not is_mount:
            pending_paths += (os.path.join(path, name) for name in _list_names(path))
    return links


def restore_directories(links: list[Link], files: RestoredFiles) -> None:
    """Create `links` so that each directory lists them in the same order."""
    names: dict[bytes, list[bytes]] = defaultdict(list)
    mount_sources = {}
    for path, index in links:
        if isinstance(files.files[index], MountFile):
            mount_sources[path] = files.get_path(index)
            create_mount_point(mount_sources[path], path)
        else:
            files.create_link(index, path)
        directory, name = os.path.split(path)
        names[directory].append(name)
    paths = {path for path, _ in links}
    for directory in names.keys() & paths:
        # tmpfs lists by the time of the last rename, ascending or descending by kernel version.
        for order in (names[directory][::-1], names[directory]):
            if _list_names(directory) != names[directory]:
                _rename_entries(directory, order)
    for path, source in mount_sources.items():
        mount_entry(source, path)


def _list_names(directory: bytes) -> list[bytes]:
    with open_descriptor(directory, os.O_RDONLY | os.O_NOATIME) as descriptor:
        return [os.fsencode(name) for name in os.listdir(descriptor)]


def _rename_entries(directory: bytes, names: list[bytes]) -> None:
    temporary_path = os.path.join(directory, b".tideover-renamed")
    for name in names:
        os.rename(os.path.join(directory, name), temporary_path)
        os.rename(temporary_path, os.path.join(directory, name))
