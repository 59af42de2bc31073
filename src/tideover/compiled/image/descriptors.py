"""Saves and restores a process's open files, with their offsets, locks and inode numbers."""

import contextlib
import fcntl
import itertools
import os
import stat
import struct
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tideover.compiled.calls.protocol import DOORBELL_DESCRIPTOR, REPLY_DESCRIPTOR
from tideover.compiled.image.address_space import DELETED_SUFFIX
from tideover.compiled.image.format import (
    ANY_SIZE,
    DescriptorEntry,
    FileReference,
    Lock,
    RestoreRefusedError,
)
from tideover.compiled.image.paused_process import (
    CONTROL_DESCRIPTOR,
    DIRECTORY_DESCRIPTOR,
    IDENTITIES_ADDRESS,
    Call,
    PausedProcess,
)
from tideover.compiled.image.requirements import create_reference, locate_file
from tideover.errors import ProgramError

RUNTIME_DESCRIPTORS = {
    DOORBELL_DESCRIPTOR,
    REPLY_DESCRIPTOR,
    CONTROL_DESCRIPTOR,
    DIRECTORY_DESCRIPTOR,
}
_STANDARD_DESCRIPTORS = (0, 1, 2)
_STATELESS_DEVICES = {"/dev/null", "/dev/zero", "/dev/random", "/dev/urandom"}
_RESTORE_COUNT_SHIFT = 40  # As in file_names.c.
# In a shared directory the rank's previous process may hold a lock, at most for an NFS lease.
_LOCK_TIMEOUT_SECONDS = 120.0
_FILE_LOCK = struct.Struct("<hh4xqqi4x")

Identity = tuple[int, int]
"""A device number and an inode number."""


class Descriptors:
    """Those of one process. `root` is the real path of the rank's working directory.

    Attributes:
        restore_count: The restores that the process has been through.
    """

    def __init__(self, root: Path, is_exempt: Callable[[bytes], bool]) -> None:
        self._is_exempt = is_exempt
        self.restore_count = 0
        self._root = root
        self._started_ns = time.time_ns()
        self._reported_identities: dict[Identity, Identity] = {}

    def capture(self, process: PausedProcess) -> tuple[DescriptorEntry, ...]:
        """Raise `ProgramError` for a descriptor that an image cannot hold."""
        numbers = set(map(int, os.listdir(f"{process.proc_directory}/fd"))) - RUNTIME_DESCRIPTORS
        entries: list[DescriptorEntry] = []
        for number in sorted(numbers):
            entries.append(self._describe(process, number, entries))
        return tuple(entries)

    def restore(
        self, process: PausedProcess, entries: Sequence[DescriptorEntry], restore_count: int
    ) -> None:
        """Give a new process, which has only the standard descriptors, those of `entries`."""
        numbers = {entry.number for entry in entries} | RUNTIME_DESCRIPTORS
        free_numbers = (item for item in itertools.count(3) if item not in numbers)
        streams = dict(zip(_STANDARD_DESCRIPTORS, free_numbers, strict=False))
        process.invoke_all([(Call.DUP3, source, target, 0) for source, target in streams.items()])
        process.invoke_all([(Call.CLOSE, number) for number in streams])
        for entry in entries:
            source = entry.original if entry.stream is None else streams[entry.stream]
            if source is None:
                self._reopen(process, entry)
            else:
                process.invoke(Call.DUP3, source, entry.number, entry.flags & os.O_CLOEXEC)
        process.invoke_all([(Call.CLOSE, number) for number in streams.values()])
        self._finish_restore(process, entries, restore_count)

    def move(self, process: PausedProcess, root: Path) -> None:
        """Point the process's descriptors and its current directory at a copy of its directory."""
        entries, current = self.capture(process), get_current_directory(process, self._root)
        self._root, moved_numbers = root, set[int | None]()
        # First, since the file monitor redirects the paths of any other copy to this descriptor.
        number = process.open_file(bytes(root), os.O_PATH)
        process.invoke_all([(Call.DUP3, number, DIRECTORY_DESCRIPTOR, 0), (Call.CLOSE, number)])
        for entry in entries:
            if entry.file and not os.path.isabs(entry.file.path):
                self._reopen(process, entry)
            elif entry.original in moved_numbers:
                process.invoke(
                    Call.DUP3, entry.original or 0, entry.number, entry.flags & os.O_CLOEXEC
                )
            else:
                continue
            moved_numbers.add(entry.number)
        process.invoke(Call.CHDIR, process.write_scratch(bytes(root / current) + b"\0"))
        self._finish_restore(process, entries, self.restore_count)

    def _finish_restore(
        self, process: PausedProcess, entries: Sequence[DescriptorEntry], restore_count: int
    ) -> None:
        for entry in entries:  # Last, since any close of a file releases its POSIX locks.
            for lock in entry.locks:
                _acquire_lock(process, entry, lock)
        self.restore_count = restore_count + 1
        self._reported_identities = {
            _get_identity(os.stat(f"{process.proc_directory}/fd/{entry.number}")): entry.identity
            for entry in entries
        }
        words = [self.restore_count, len(self._reported_identities)]
        for actual, reported in self._reported_identities.items():
            words += [*actual, *reported]
        process.write_bytes(IDENTITIES_ADDRESS, struct.pack(f"<{len(words)}Q", *words))

    def _describe(
        self, process: PausedProcess, number: int, lower_entries: Sequence[DescriptorEntry]
    ) -> DescriptorEntry:
        link = Path(process.proc_directory, "fd", str(number))
        status, path = link.stat(), link.readlink()
        offset, flags, locks = _read_information(process, number)
        device, inode = identity = _get_identity(status)
        new_identity = device + (self.restore_count << _RESTORE_COUNT_SHIFT), inode
        entry = DescriptorEntry(
            number,
            flags,
            offset,
            self._reported_identities.get(identity, new_identity),
            locks=locks,
        )
        if str(path) in _STATELESS_DEVICES:
            return replace(entry, file=create_reference(path, self._root))
        for stream in _STANDARD_DESCRIPTORS:
            if os.path.samestat(status, os.fstat(stream)):
                return replace(entry, stream=stream)
        is_empty_listing = stat.S_ISDIR(status.st_mode) and not offset and status.st_nlink
        if not (stat.S_ISREG(status.st_mode) or is_empty_listing) or path.is_relative_to("/proc"):
            raise ProgramError(
                f"the model keeps {path} open as descriptor {number}, and an image can hold only "
                "regular files. Close it before the next MPI call"
            )
        for other in lower_entries:
            is_candidate = (other.identity, other.offset) == (entry.identity, offset)
            if is_candidate and _is_duplicate(process, entry, other):
                return replace(entry, original=other.number)
        if not status.st_nlink or (path.name.endswith(DELETED_SUFFIX) and not path.exists()):
            is_first = all(other.identity != entry.identity for other in lower_entries)
            if not is_first:
                raise ProgramError(f"the model has opened {path} twice, which an image cannot hold")
            return replace(entry, content=link.read_bytes())
        if not path.is_relative_to(self._root):
            if self._is_exempt(bytes(path)):
                return replace(entry, file=FileReference(bytes(path), ANY_SIZE))
            self._check_outside_file(path, status, entry)
        return replace(entry, file=create_reference(path, self._root))

    def _check_outside_file(
        self, path: Path, status: os.stat_result, entry: DescriptorEntry
    ) -> None:
        """Fortran opens inputs for reading and writing too, so only a change shows a write."""
        mode = entry.flags & os.O_ACCMODE
        is_changed = self._started_ns <= status.st_mtime_ns <= time.time_ns()
        is_locked = any(lock.is_exclusive for lock in entry.locks)
        if mode == os.O_WRONLY or (mode == os.O_RDWR and is_changed) or is_locked:
            raise ProgramError(
                f"the model keeps {path} open and writes to it or locks it, but a file outside its "
                "working directory cannot roll back or move with its rank. Give it a relative path"
            )

    def _reopen(self, process: PausedProcess, entry: DescriptorEntry) -> None:
        flags = entry.flags & ~(os.O_TMPFILE | os.O_NOFOLLOW)
        if entry.file is not None and entry.file.size == ANY_SIZE:
            is_writable = flags & os.O_ACCMODE == os.O_WRONLY  # A log may be on another disk.
            number = process.open_file(entry.file.path, flags | os.O_CREAT * is_writable)
        elif entry.file is not None:
            number = process.open_file(locate_file(entry.file, self._root, {}), flags)
        else:
            unnamed = process.open_file(bytes(self._root), os.O_TMPFILE | os.O_RDWR)
            Path(process.proc_directory, "fd", str(unnamed)).write_bytes(entry.content or b"")
            number = process.open_file(b"/proc/self/fd/%d" % unnamed, flags)
            process.invoke(Call.CLOSE, unnamed)
        if number != entry.number:
            process.invoke(Call.DUP3, number, entry.number, flags & os.O_CLOEXEC)
            process.invoke(Call.CLOSE, number)
        if entry.offset:
            process.invoke(Call.LSEEK, entry.number, entry.offset, os.SEEK_SET)


def get_current_directory(process: PausedProcess, root: Path) -> Path:
    """Return the process's current directory, relative to `root` if it is inside."""
    path = Path(process.proc_directory, "cwd").readlink()
    return path.relative_to(root) if path.is_relative_to(root) else path


def _get_identity(status: os.stat_result) -> Identity:
    return status.st_dev, status.st_ino


def _read_information(process: PausedProcess, number: int) -> tuple[int, int, tuple[Lock, ...]]:
    """Return a descriptor's offset, flags and locks."""
    text = Path(process.proc_directory, "fdinfo", str(number)).read_text()
    lines = [line.split() for line in text.splitlines()]
    locks = []
    for _, _, kind, _, mode, _, _, start, end in (line for line in lines if line[0] == "lock:"):
        if kind not in ("FLOCK", "POSIX", "OFDLCK"):
            raise ProgramError(f"the model holds a {kind} on a file, which an image cannot hold")
        length = 0 if end == "EOF" else int(end) - int(start) + 1
        locks.append(msgspec.convert((kind, mode == "WRITE", int(start), length), Lock))
    return int(lines[0][1]), int(lines[1][1], 8), tuple(locks)


def _is_duplicate(process: PausedProcess, entry: DescriptorEntry, other: DescriptorEntry) -> bool:
    """Return whether the two share their offset. Containers often forbid kcmp(2)."""
    if (entry.flags | other.flags) & os.O_PATH:
        return False
    offsets = process.invoke_all(
        [
            (Call.LSEEK, entry.number, entry.offset + 1, os.SEEK_SET),
            (Call.LSEEK, other.number, 0, os.SEEK_CUR),
            (Call.LSEEK, entry.number, entry.offset, os.SEEK_SET),
        ]
    )
    return offsets[0] == offsets[1]


def _acquire_lock(process: PausedProcess, entry: DescriptorEntry, lock: Lock) -> None:
    if lock.kind == "FLOCK":
        operation = fcntl.LOCK_EX if lock.is_exclusive else fcntl.LOCK_SH
        arguments: tuple[int, ...] = (Call.FLOCK, entry.number, operation | fcntl.LOCK_NB)
    else:
        mode = fcntl.F_WRLCK if lock.is_exclusive else fcntl.F_RDLCK
        description = _FILE_LOCK.pack(mode, os.SEEK_SET, lock.start, lock.length, 0)
        command = fcntl.F_SETLK if lock.kind == "POSIX" else fcntl.F_OFD_SETLK
        arguments = (Call.FCNTL, entry.number, command, process.write_scratch(description))
    deadline = time.monotonic() + _LOCK_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(BlockingIOError, PermissionError):
            process.invoke_all([arguments])
            return
        time.sleep(0.01)
    path = os.readlink(f"{process.proc_directory}/fd/{entry.number}")
    raise RestoreRefusedError(f"another process holds its lock on {path}")
