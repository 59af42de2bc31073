"""Keeps the holes of a file that is written part by part."""

from collections.abc import Iterable
from typing import BinaryIO

_MIN_HOLE_BYTES = 4096
_ZEROS = bytes(1 << 20)  # No part of a file of the run directory is larger.


def can_be_hole(data: bytes | bytearray | memoryview) -> bool:
    """Return whether `data` is all zeros, and large enough to save a block."""
    return len(data) >= _MIN_HOLE_BYTES and _ZEROS.startswith(data)


def write_sparse_file(file: BinaryIO, parts: Iterable[bytes | bytearray | memoryview]) -> None:
    """Write `parts` to the empty `file`."""
    for data in parts:
        if can_be_hole(data):
            file.seek(len(data), 1)
        else:
            file.write(data)
    file.truncate()
