"""Tells whether a step wrote to a file, so that a shadow does not write the same again."""

import os
from collections.abc import Callable
from pathlib import Path

from tideover.output.open_files import list_writable_files


class WriteDetector:
    """Uses the kernel's count of written bytes, which covers native code and child processes.

    `count_own_bytes` returns how many of them are the runtime's own or standard output. Sockets
    written with `send` are not counted.
    """

    def __init__(self, count_own_bytes: Callable[[], int]) -> None:
        self._count_own_bytes = count_own_bytes
        self._descriptor = os.open("/proc/self/io", os.O_RDONLY)
        self._last_count = self._count_program_bytes()

    def has_written(self) -> bool:
        """Return whether the program wrote anything since the last call."""
        previous_count, self._last_count = self._last_count, self._count_program_bytes()
        return self._last_count != previous_count

    def close(self) -> None:
        os.close(self._descriptor)

    def _count_program_bytes(self) -> int:
        fields = os.pread(self._descriptor, 512, 0).split()
        return int(fields[fields.index(b"wchar:") + 1]) - self._count_own_bytes()


def find_open_outside_file(output_directory: Path) -> str | None:
    """Return a file outside the directory that is open for writing.

    Writes to it may go to a buffer or a mapping, where the kernel's count does not see them.
    """
    for file in list_writable_files(""):
        path = Path(file.path)
        is_regular = path.is_absolute() and path.is_file() and not file.is_deleted
        is_outside = not path.is_relative_to(output_directory.resolve())
        if file.descriptor > 2 and is_regular and is_outside:
            return file.path
    return None
