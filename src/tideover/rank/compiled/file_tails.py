"""Shows cheaply whether a file still has the content of an earlier time as its beginning."""

import os
from pathlib import Path
from typing import Literal

import msgspec
import xxhash

TAIL_BYTES = 256
_MAX_ADDED_DIGIT_COUNT = 18
# HDF5 updates metadata anywhere in a file when it appends, so only the size can be compared.
_HDF5_MAGIC = b"\x89HDF"

WritePattern = Literal["unknown", "open", "appended", "rewritten", "recreated", "removed"]
"""`unknown`, `open` and `recreated` (by a restart) last until the file changes within a launch.

`removed` is a history file that a restarted model has removed. It may have been done with it, so
only the file's return shows a loss.
"""


class FileTail(msgspec.Struct, frozen=True, array_like=True):
    """The size of a file at a checkpoint, and a digest of its last bytes."""

    path: str
    size: int
    digest: int
    write_pattern: WritePattern


def read_tail(root: Path, path: str, size: int, write_pattern: WritePattern) -> FileTail:
    """Describe the first `size` bytes of the file."""
    with (root / path).open("rb", buffering=0) as file:
        is_hdf5 = file.read(len(_HDF5_MAGIC)) == _HDF5_MAGIC
        byte_count = 0 if is_hdf5 else min(size, TAIL_BYTES)
        data = os.pread(file.fileno(), byte_count, size - byte_count)
    return FileTail(path, size, xxhash.xxh3_64_intdigest(data), write_pattern)


def has_only_more_digits(root: Path, tail: FileTail, size: int) -> bool:
    """Return whether only the file's last number has grown, as a counter from "1" to "104"."""
    if not (tail.size and 0 < size - tail.size <= _MAX_ADDED_DIGIT_COUNT):
        return False
    with (root / tail.path).open("rb", buffering=0) as file:
        return os.pread(file.fileno(), size - tail.size + 1, tail.size - 1).isdigit()


def is_intact(root: Path, tail: FileTail) -> bool:
    """Return whether the file still has the bytes of `tail`."""
    return (root / tail.path).stat().st_size >= tail.size and tail == read_tail(
        root, tail.path, tail.size, tail.write_pattern
    )
