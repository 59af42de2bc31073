"""The files that another process has open or mapped, and its children, from /proc."""

import contextlib
import os
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

# From /proc/PID/fd. That of a zombie belongs to root.
ENDED_PROCESS_ERRORS = (FileNotFoundError, ProcessLookupError, PermissionError)


class Mapping(NamedTuple):
    """One line of /proc/PID/maps. `name` is a path, a name in brackets, or empty."""

    start: int
    end: int
    permissions: str
    name: str
    offset: int
    device: int
    inode: int


def list_mappings(pid: int | None) -> list[Mapping]:
    """Return the mappings in the order of their addresses, or none if there is no such process."""
    mappings = []
    with contextlib.suppress(*ENDED_PROCESS_ERRORS):
        for line in Path(f"/proc/{pid}/maps").read_bytes().splitlines():
            fields = [*os.fsdecode(line).split(None, 5), ""]
            bounds, permissions, offset, device_numbers, inode, name = fields[:6]
            start, end = (int(address, 16) for address in bounds.split("-"))
            device = os.makedev(*(int(number, 16) for number in device_numbers.split(":")))
            mapping = Mapping(start, end, permissions, name, int(offset, 16), device, int(inode))
            mappings.append(mapping)
    return mappings


def iterate_writable_descriptors(pid: int) -> Iterator[tuple[int, Path]]:
    """Yield each descriptor that is open for writing, and its path.

    Raise one of `ENDED_PROCESS_ERRORS` if the process has ended.
    """
    for link in list(Path(f"/proc/{pid}/fd").iterdir()):
        with contextlib.suppress(*ENDED_PROCESS_ERRORS):  # Or another thread has closed it.
            # The link's own mode shows how the file was opened.
            if link.lstat().st_mode & stat.S_IWUSR:
                yield int(link.name), link.readlink()


def is_closed_on_exec(pid: int, descriptor: int) -> bool:
    """Return whether `descriptor` has O_CLOEXEC. Raise one of `ENDED_PROCESS_ERRORS`."""
    words = Path(f"/proc/{pid}/fdinfo/{descriptor}").read_text().split()
    return bool(int(words[words.index("flags:") + 1], 8) & os.O_CLOEXEC)
