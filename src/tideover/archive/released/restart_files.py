"""The state section of a compiled rank's piece: its restart files.

Layout: the files' bytes, each at a multiple of the page size, then the index (MessagePack), the
magic, and the index's size as a little-endian 64-bit integer.
"""

import mmap
import os
import stat
import struct
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Literal

import msgspec

from tideover.archive.released.manifest import is_valid_path
from tideover.errors import CorruptDataError
from tideover.support.alignment import round_up

_MAGIC = b"TDFILES\x01"  # The last byte is the format version.
_SUFFIX = struct.Struct("<8sQ")

Location = Literal["restart", "run"]
"""The client's restart directory, or the run directory."""


class RestartFile(msgspec.Struct, frozen=True, array_like=True):
    """A file, directory or symbolic link. `mode` includes its type.

    `is_rooted` is that of `SymbolicLinkEntry`. A further hard link has the file's `first_path`.
    """

    location: Location
    path: str
    mode: int
    size: int
    link_target: str | None
    modified_ns: int | None = None
    is_rooted: bool = False
    first_path: str | None = None


class FileTail(msgspec.Struct, frozen=True, array_like=True):
    """An output file's size, a digest of its last bytes, and how the model was writing it."""

    path: str
    size: int
    digest: int
    write_pattern: str


class InputState(msgspec.Struct, frozen=True, array_like=True):
    """How an input appears in the run directory. `first_path` is that of a further hard link."""

    modified_ns: int | None = None
    link_target: str | None = None
    first_path: str | None = None


class RestartIndex(msgspec.Struct, frozen=True):
    """`is_beginning`: the model starts without restart files. `is_final`: no step follows.

    Attributes:
        inputs: Those that the model has not removed. None stands for all.
        restart_check: The next interval that the release would have compared with a restart.
        variables: The digests of the environment variables that the model may read.
    """

    is_beginning: bool
    is_final: bool
    files: tuple[RestartFile, ...] = ()
    tails: tuple[FileTail, ...] = ()
    inputs: dict[str, InputState] | None = None
    restart_check: str = "none"
    variables: dict[str, str | None] | None = None


def is_restart_section(section: memoryview) -> bool:
    """Return whether a piece's state section holds restart files."""
    return section[-_SUFFIX.size :][: len(_MAGIC)] == _MAGIC


def read_restart_index(section: memoryview) -> RestartIndex:
    """Return the index at the end of `section`, or raise `CorruptDataError`."""
    magic, index_bytes = _SUFFIX.unpack(section[-_SUFFIX.size :])
    if magic != _MAGIC:
        raise CorruptDataError(f"the restart section ends with {magic!r}, expected {_MAGIC!r}")
    encoded = section[-_SUFFIX.size - index_bytes : -_SUFFIX.size]
    index = msgspec.msgpack.decode(encoded, type=RestartIndex)
    for file in index.files:
        if not (is_valid_path(file.path) and is_valid_path(file.first_path or file.path)):
            raise CorruptDataError(f"the restart section has the invalid path {file.path!r}")
    return index


def iterate_contents(section: memoryview) -> Iterator[tuple[RestartFile, memoryview]]:
    """Yield each entry of a verified section with its bytes."""
    offset = 0
    for file in read_restart_index(section).files:
        yield file, section[offset : offset + file.size]
        offset += round_up(file.size, mmap.PAGESIZE)


def extract_files(
    section: memoryview, roots: Mapping[Location, Path], *, has_links: bool = True
) -> RestartIndex:
    """Create the files of a verified section, none of which may exist, and their directories."""
    index = read_restart_index(section)
    for file, data in iterate_contents(section):
        path = roots[file.location] / file.path
        if file.link_target is None or has_links:
            path.parent.mkdir(parents=True, exist_ok=True)
        if file.link_target is not None:
            if has_links:
                path.symlink_to(f"{roots[file.location]}/" * file.is_rooted + file.link_target)
        elif stat.S_ISDIR(file.mode):
            path.mkdir()
        elif not (
            has_links and _create_hard_link(roots[file.location], file.first_path, file.path)
        ):
            with open(path, "xb") as target:
                target.write(data)
            path.chmod(stat.S_IMODE(file.mode))
    for file in index.files:
        if file.modified_ns is not None and (file.link_target is None or has_links):
            times = file.modified_ns, file.modified_ns
            os.utime(roots[file.location] / file.path, ns=times, follow_symlinks=False)
    return index


def _create_hard_link(root: Path, first_path: str | None, path: str) -> bool:
    """Return False if there is no file `first_path` below `root`."""
    if first_path is None or not (root / first_path).is_file() or (root / first_path).is_symlink():
        return False
    os.link(root / first_path, root / path)
    return True
