"""The state section of a compiled rank's piece: its restart files.

Layout: the files' bytes, each at a multiple of the page size, then the index (MessagePack), the
magic, and the index's size as a little-endian 64-bit integer.
"""

import mmap
import os
import stat
import struct
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Literal

import msgspec

from tideover.alignment import round_up
from tideover.errors import CorruptDataError, ProgramError
from tideover.output.manifest import is_valid_path
from tideover.output.scanner import read_symbolic_link
from tideover.rank.compiled.file_tails import FileTail
from tideover.rank.compiled.hard_links import create_hard_link
from tideover.rank.compiled.inputs import InputState
from tideover.rank.compiled.outside_directory import OutsideDirectoryRecord
from tideover.rank.compiled.restart_copies import CopyRecord
from tideover.rank.compiled.write_evidence import EvidenceRecord
from tideover.store.digests import PartDigests, fill_and_hash

_MAGIC = b"TDFILES\x01"  # The last byte is the format version.
_SUFFIX = struct.Struct("<8sQ")

Location = Literal["restart", "run"]
"""The client's restart directory, or the run directory."""
PendingCheck = Literal["early", "last", "none"]
"""The next interval that `RestartCheck` compares. The job of an earlier release has none."""


class RestartFile(msgspec.Struct, frozen=True, array_like=True):
    """A file, directory or symbolic link. `mode` includes its type.

    `is_rooted` is that of `SymbolicLinkEntry`, and `first_path` is from `find_hard_links`.
    """

    location: Location
    path: str
    mode: int
    size: int
    link_target: str | None
    modified_ns: int | None = None
    is_rooted: bool = False
    first_path: str | None = None


class RestartIndex(msgspec.Struct, frozen=True):
    """`is_beginning`: the model starts without restart files. `is_final`: no step follows.

    `startup_searches` is `ModelSearches.startup_patterns`, `inputs` is
    `RunDirectory.input_states`, `transient_paths` and `evidence` are those of `HistoryMonitor`,
    and `run_seconds` is the time that the model took for all steps so far.
    """

    is_beginning: bool
    is_final: bool
    files: tuple[RestartFile, ...] = ()
    tails: tuple[FileTail, ...] = ()
    startup_searches: tuple[bytes, ...] = ()
    inputs: dict[str, InputState] | None = None
    restart_check: PendingCheck = "none"
    copies: CopyRecord = msgspec.field(default_factory=CopyRecord)
    transient_paths: tuple[str, ...] = ()
    evidence: EvidenceRecord = msgspec.field(
        default_factory=lambda: EvidenceRecord(is_complete=False)
    )
    run_seconds: float = 0.0
    variables: dict[str, str | None] | None = None  # A `VariableRecord`.
    edited_inputs: tuple[str, ...] = ()  # See `RunDirectory`.
    launch_paths: tuple[bytes, ...] = ()  # Likewise.
    outside_directory: OutsideDirectoryRecord = msgspec.field(
        default_factory=OutsideDirectoryRecord
    )
    removed_inputs: dict[str, str] = {}  # See `RunDirectory`.


def describe_files(
    location: Location,
    root: Path,
    tree: Mapping[str, os.stat_result],
    hard_links: Mapping[str, str] = {},
) -> Iterable[RestartFile]:
    """Describe the entries of `tree`, parents first."""
    for path, status in sorted(tree.items()):
        is_link = stat.S_ISLNK(status.st_mode)
        if not (is_link or stat.S_ISREG(status.st_mode) or stat.S_ISDIR(status.st_mode)):
            raise ProgramError(f"restart file {path!r} is a special file")
        if not is_valid_path(path):
            raise ProgramError(f"restart file {path!r} has a name that cannot be stored")
        size = status.st_size if stat.S_ISREG(status.st_mode) else 0
        link = read_symbolic_link(root, path) if is_link else None
        target, is_rooted = (link.target, link.is_rooted) if link else (None, False)
        yield RestartFile(
            location,
            path,
            status.st_mode,
            size,
            target,
            status.st_mtime_ns,
            is_rooted,
            hard_links.get(path),
        )


class RestartSection:
    """A section of `byte_count` bytes. The files must not change before `write_to` returns."""

    def __init__(self, index: RestartIndex, roots: Mapping[Location, Path]) -> None:
        self._index = index
        self._roots = roots
        encoded = msgspec.msgpack.encode(index)
        self._trailer = encoded + _SUFFIX.pack(_MAGIC, len(encoded))
        self.byte_count = sum(_get_padded_size(file) for file in index.files) + len(self._trailer)

    def write_to(self, buffer: memoryview) -> PartDigests:
        """Write the section to the start of `buffer`."""
        offset = 0
        digests: PartDigests = {}
        for file in self._index.files:
            end, padded_end = offset + file.size, offset + _get_padded_size(file)
            if file.size:
                digests |= self._read_file(file, buffer, offset)
            buffer[end:padded_end] = bytes(padded_end - end)
            offset = padded_end
        buffer[offset : self.byte_count] = self._trailer
        return digests

    def _read_file(self, file: RestartFile, buffer: memoryview, start: int) -> PartDigests:
        def read_range(offset: int, byte_count: int) -> None:
            source.readinto(buffer[offset : offset + byte_count])

        with open(self._roots[file.location] / file.path, "rb") as source:
            digests = fill_and_hash(buffer, start, start + file.size, read_range)
            if source.tell() != file.size or source.read(1):
                raise ProgramError(
                    f"restart file {file.path!r} changed during a checkpoint; threads and "
                    "child processes must finish their writes first"
                )
        return digests


def is_restart_section(section: memoryview) -> bool:
    """Return whether a piece's state section holds restart files."""
    return section[-_SUFFIX.size :][: len(_MAGIC)] == _MAGIC


def extract_files(
    section: memoryview, roots: Mapping[Location, Path], *, has_links: bool = True
) -> RestartIndex:
    """Create the files of a verified section, none of which may exist, and their directories."""
    magic, index_bytes = _SUFFIX.unpack(section[-_SUFFIX.size :])
    if magic != _MAGIC:
        raise CorruptDataError(f"the restart section ends with {magic!r}, expected {_MAGIC!r}")
    encoded = section[-_SUFFIX.size - index_bytes : -_SUFFIX.size]
    index, offset = msgspec.msgpack.decode(encoded, type=RestartIndex), 0
    for file in index.files:
        if not (is_valid_path(file.path) and is_valid_path(file.first_path or file.path)):
            raise CorruptDataError(f"the restart section has the invalid path {file.path!r}")
        path = roots[file.location] / file.path
        if file.link_target is None or has_links:
            path.parent.mkdir(parents=True, exist_ok=True)
        if file.link_target is not None:
            if has_links:
                path.symlink_to(f"{roots[file.location]}/" * file.is_rooted + file.link_target)
        elif stat.S_ISDIR(file.mode):
            path.mkdir()
        elif not (has_links and create_hard_link(roots[file.location], file.first_path, file.path)):
            with open(path, "xb") as target:
                target.write(section[offset : offset + file.size])
            path.chmod(stat.S_IMODE(file.mode))
        offset += _get_padded_size(file)
    for file in index.files:
        if file.modified_ns is not None and (file.link_target is None or has_links):
            times = file.modified_ns, file.modified_ns
            os.utime(roots[file.location] / file.path, ns=times, follow_symlinks=False)
    return index


def _get_padded_size(file: RestartFile) -> int:
    return round_up(file.size, mmap.PAGESIZE)
