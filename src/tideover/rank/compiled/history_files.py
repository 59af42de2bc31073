"""Detects a model that recreates a history file at a restart, which would lose earlier records."""

import os
from collections.abc import Iterable
from pathlib import Path

import msgspec

from tideover.errors import ProgramError

TAIL_BYTES = 256
# HDF5 updates metadata anywhere in a file when it appends, so only the size can be compared.
_HDF5_MAGIC = b"\x89HDF"


class FileTail(msgspec.Struct, frozen=True, array_like=True):
    """The size and the last bytes of a file that was open for writing at a checkpoint."""

    path: str
    size: int
    data: bytes


def read_tails(root: Path, paths: Iterable[Path]) -> tuple[FileTail, ...]:
    """Describe those of `paths` that are regular files below `root`."""
    tails = []
    for path in paths:
        if path.is_relative_to(root) and path.is_file():
            with path.open("rb") as file:
                size = os.fstat(file.fileno()).st_size
                is_hdf5 = file.read(len(_HDF5_MAGIC)) == _HDF5_MAGIC
                file.seek(size if is_hdf5 else max(0, size - TAIL_BYTES))
                tails.append(FileTail(str(path.relative_to(root)), size, file.read()))
    return tuple(tails)


def check_tails(root: Path, tails: Iterable[FileTail]) -> None:
    """Raise `ProgramError` if a file exists and has lost its tail."""
    for tail in tails:
        if not (root / tail.path).is_file():
            continue
        with (root / tail.path).open("rb") as file:
            file.seek(tail.size - len(tail.data))
            is_intact = os.fstat(file.fileno()).st_size >= tail.size
            if not is_intact or file.read(len(tail.data)) != tail.data:
                raise ProgramError(
                    f"the restarted model overwrote {tail.path!r}, which had {tail.size} bytes at "
                    "the checkpoint; it must append to that file after a restart. The checkpoint "
                    "is intact. If the loss is harmless, resume with --ignore-divergence"
                )
