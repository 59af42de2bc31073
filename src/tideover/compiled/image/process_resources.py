"""Decides which descriptors and mappings of a process an image can hold, and by which name.

The test for a boundary and the capture both use `ProcessResources`, so they cannot disagree.
"""

import os
import stat
from functools import cached_property
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec

from tideover.compiled.calls.protocol import CHANNEL_ADDRESS, DOORBELL_DESCRIPTOR, REPLY_DESCRIPTOR
from tideover.compiled.image.format import Lock
from tideover.compiled.image.outside_files import OutsideFiles
from tideover.compiled.image.paused_process import CONTROL_DESCRIPTOR, DIRECTORY_DESCRIPTOR
from tideover.errors import ProgramError
from tideover.output.scanner import list_tree
from tideover.rank.compiled.process_files import Mapping, list_mappings

RUNTIME_DESCRIPTORS = {
    DOORBELL_DESCRIPTOR,
    REPLY_DESCRIPTOR,
    CONTROL_DESCRIPTOR,
    DIRECTORY_DESCRIPTOR,
}
STANDARD_DESCRIPTORS = (0, 1, 2)
DELETED_SUFFIX = " (deleted)"
_STATELESS_DEVICES = {"/dev/null", "/dev/zero", "/dev/random", "/dev/urandom"}


class ObstacleError(ProgramError):
    """The process has something that no image can hold. `description` follows "the model"."""

    def __init__(self, description: str) -> None:
        super().__init__(f"the model {description}, which an image cannot hold")
        self.description = description


class OpenFile(NamedTuple):
    """A descriptor that an image can hold.

    Attributes:
        path: The file's current name, or its last one if `kind` is "unlinked".
        stream: The driver's standard descriptor that has the same file.
    """

    number: int
    kind: Literal["device", "stream", "named", "unlinked"]
    path: Path
    status: os.stat_result
    is_writable: bool
    stream: int | None = None


class MappedFile(NamedTuple):
    """The file of a mapping, by its current name or, if it has none, by a descriptor."""

    path: Path | None = None
    descriptor: int | None = None


class DescriptorState(NamedTuple):
    """The contents of /proc/PID/fdinfo/NUMBER."""

    offset: int
    flags: int
    locks: tuple[Lock, ...]


class ProcessResources:
    """Those of a process that waits in an MPI call. `root` is its working directory's real path.

    Raises:
        ObstacleError: From the constructor, for the first one that an image cannot hold.
    """

    def __init__(self, pid: int, root: Path, outside_files: OutsideFiles) -> None:
        self.root, self.outside_files = root, outside_files
        self._directory = Path(f"/proc/{pid}")
        self._streams = [os.fstat(number) for number in STANDARD_DESCRIPTORS]
        numbers = set(map(int, os.listdir(self._directory / "fd"))) - RUNTIME_DESCRIPTORS
        self.open_files = [self._inspect_descriptor(number) for number in sorted(numbers)]
        self.mappings = list_mappings(pid)
        for mapping in self.mappings:
            is_shared = mapping.permissions.endswith("s") and mapping.start != CHANNEL_ADDRESS
            if is_shared and ("w" in mapping.permissions or not self.find_mapped_file(mapping)):
                raise ObstacleError(f"has a shared mapping of {mapping.name!r}")
        if (self._directory / "timers").read_bytes():
            raise ObstacleError("has a POSIX timer (timer_create)")

    def find_mapped_file(self, mapping: Mapping) -> MappedFile | None:
        """Return None for anonymous memory, and for a file with neither name nor descriptor."""
        if not mapping.name.startswith("/"):
            return None
        if not _is_unlinked(mapping.name):
            return MappedFile(Path(mapping.name))
        for file in self.open_files:
            # On some file systems the device numbers of a mapping and of `stat` differ.
            is_same_disk = file.status.st_dev == mapping.device or str(file.path) == mapping.name
            if file.status.st_ino == mapping.inode and is_same_disk and file.kind == "unlinked":
                return MappedFile(descriptor=file.number)
        is_inside = mapping.name.startswith(f"{self.root}/")
        path = self._paths_by_inode.get(mapping.inode) if is_inside else None
        return MappedFile(path) if path else None

    def may_write(self, mapping: Mapping, file: MappedFile) -> bool:
        """Return whether `mprotect` can make `mapping` write to `file`, and the model may do so."""
        if not mapping.permissions.endswith("s"):
            return False
        link = self._directory / "map_files" / f"{mapping.start:x}-{mapping.end:x}"
        return _is_writable(link) and (
            file.path is None
            or file.path.is_relative_to(self.root)
            or self.outside_files.may_write(file.path)
        )

    def list_unlinked_files(self) -> list[tuple[int, str, bool]]:
        """Return the inode, name and writability of those that were in the working directory."""
        files = [
            (file.status.st_ino, str(file.path), file.is_writable)
            for file in self.open_files
            if file.kind == "unlinked"
        ]
        files += [
            (item.inode, item.name, False)
            for item in self.mappings
            if _is_unlinked(item.name) and not self.find_mapped_file(item)
        ]
        return [item for item in files if item[1].startswith(f"{self.root}/")]

    def read_state(self, number: int) -> DescriptorState:
        """Raise `ObstacleError` for a lease."""
        text = (self._directory / "fdinfo" / str(number)).read_text()
        lines = [line.split() for line in text.splitlines()]
        locks = []
        for _, _, kind, _, mode, _, _, start, end in (line for line in lines if line[0] == "lock:"):
            if kind not in ("FLOCK", "POSIX", "OFDLCK"):
                raise ObstacleError(f"holds a {kind} on a file")
            length = 0 if end == "EOF" else int(end) - int(start) + 1
            locks.append(msgspec.convert((kind, mode == "WRITE", int(start), length), Lock))
        return DescriptorState(int(lines[0][1]), int(lines[1][1], 8), tuple(locks))

    @cached_property
    def _paths_by_inode(self) -> dict[int, Path]:
        tree = list_tree(self.root).items()
        return {item.st_ino: self.root / name for name, item in tree if stat.S_ISREG(item.st_mode)}

    def _inspect_descriptor(self, number: int) -> OpenFile:
        link = self._directory / "fd" / str(number)
        status, path = link.stat(), link.readlink()
        file = OpenFile(number, "named", path, status, _is_writable(link))
        if str(path) in _STATELESS_DEVICES:
            return file._replace(kind="device")
        for stream, stream_status in enumerate(self._streams):
            if os.path.samestat(status, stream_status):
                return file._replace(kind="stream", stream=stream)
        is_directory = stat.S_ISDIR(status.st_mode) and status.st_nlink
        is_empty_listing = is_directory and not self.read_state(number).offset
        if not (stat.S_ISREG(status.st_mode) or is_empty_listing) or path.is_relative_to("/proc"):
            raise ObstacleError(f"keeps {path} open as descriptor {number}")
        is_unlinked, is_inside = _is_unlinked(str(path)), path.is_relative_to(self.root)
        if not status.st_nlink:
            return file._replace(kind="unlinked")
        if is_unlinked or (status.st_nlink > 1 and file.is_writable and not is_inside):
            other_path = self._paths_by_inode.get(status.st_ino)
            if other_path and os.path.samestat(other_path.lstat(), status):
                return file._replace(path=other_path)
        if is_unlinked and file.is_writable:
            raise ObstacleError(f"writes {path}, which has a link outside its working directory")
        if is_unlinked:
            return file._replace(kind="unlinked")
        if not is_inside:
            self._check_outside_file(file)
        return file

    def _check_outside_file(self, file: OpenFile) -> None:
        """The file monitor finds the writes to a file that is open for reading too."""
        _, flags, locks = self.read_state(file.number)
        is_changed = flags & os.O_ACCMODE == os.O_WRONLY or any(item.is_exclusive for item in locks)
        if is_changed and not self.outside_files.may_write(file.path):
            raise ObstacleError(
                f"keeps {file.path}, outside its working directory, open for writing or locked"
            )


def _is_unlinked(name: str) -> bool:
    return name.endswith(DELETED_SUFFIX) and not os.path.lexists(name)


def _is_writable(link: Path) -> bool:
    """The mode of a link in /proc shows how its file was opened."""
    return bool(link.lstat().st_mode & stat.S_IWUSR)
