"""Saves and restores a process's open files, with their offsets, locks and inode numbers."""

import contextlib
import fcntl
import itertools
import os
import stat
import struct
import time
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from tideover.compiled.image.format import (
    ANY_SIZE,
    DescriptorEntry,
    FileReference,
    Lock,
    RestoreRefusedError,
)
from tideover.compiled.image.outside_files import OutsideFiles
from tideover.compiled.image.paused_process import (
    DIRECTORY_DESCRIPTOR,
    IDENTITIES_ADDRESS,
    Call,
    PausedProcess,
)
from tideover.compiled.image.process_resources import (
    RUNTIME_DESCRIPTORS,
    STANDARD_DESCRIPTORS,
    OpenFile,
    ProcessResources,
)
from tideover.compiled.image.requirements import create_reference, locate_file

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

    def __init__(self, root: Path, outside_files: OutsideFiles) -> None:
        self._outside_files = outside_files
        self.restore_count = 0
        self._root = root
        self._reported_identities: dict[Identity, Identity] = {}

    def capture(
        self, process: PausedProcess, resources: ProcessResources
    ) -> tuple[DescriptorEntry, ...]:
        """Describe the open files of `resources`."""
        entries: list[DescriptorEntry] = []
        for file in resources.open_files:
            entries.append(self._describe(process, resources, file, entries))
        return tuple(entries)

    def restore(self, process: PausedProcess, entries: Sequence[DescriptorEntry]) -> None:
        """Give a new process, which has only the standard descriptors, those of `entries`."""
        numbers = {entry.number for entry in entries} | RUNTIME_DESCRIPTORS
        free_numbers = (item for item in itertools.count(3) if item not in numbers)
        streams = dict(zip(STANDARD_DESCRIPTORS, free_numbers, strict=False))
        process.invoke_all([(Call.DUP3, source, target, 0) for source, target in streams.items()])
        process.invoke_all([(Call.CLOSE, number) for number in streams])
        for entry in entries:
            source = entry.original if entry.stream is None else streams[entry.stream]
            if source is None:
                self._reopen(process, entry)
            else:
                process.invoke(Call.DUP3, source, entry.number, entry.flags & os.O_CLOEXEC)
        process.invoke_all([(Call.CLOSE, number) for number in streams.values()])

    def move(self, process: PausedProcess, entries: Sequence[DescriptorEntry], root: Path) -> None:
        """Point the process's descriptors and its current directory at a copy of its directory."""
        current = get_current_directory(process, self._root)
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

    def finish_restore(
        self, process: PausedProcess, entries: Sequence[DescriptorEntry], restore_count: int
    ) -> None:
        """Call after `restore` or `move`, and the mappings: any close releases POSIX locks."""
        for entry in entries:
            if entry.content is not None:
                os.chmod(f"{process.proc_directory}/fd/{entry.number}", entry.mode)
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
        self,
        process: PausedProcess,
        resources: ProcessResources,
        file: OpenFile,
        lower_entries: Sequence[DescriptorEntry],
    ) -> DescriptorEntry:
        number, path = file.number, file.path
        offset, flags, locks = resources.read_state(number)
        device, inode = identity = _get_identity(file.status)
        new_identity = device + (self.restore_count << _RESTORE_COUNT_SHIFT), inode
        entry = DescriptorEntry(
            number,
            flags,
            offset,
            self._reported_identities.get(identity, new_identity),
            locks=locks,
        )
        if file.kind == "device":
            return replace(entry, file=create_reference(path, self._root))
        if file.kind == "stream":
            return replace(entry, stream=file.stream)
        siblings = [other for other in lower_entries if other.identity == entry.identity]
        for other in siblings:
            if other.offset == offset and _is_duplicate(process, entry, other):
                return replace(entry, original=other.number)
        if file.kind == "unlinked":
            if first := next((other for other in siblings if other.content is not None), None):
                return replace(entry, sibling=first.number)
            content = Path(process.proc_directory, "fd", str(number)).read_bytes()
            return replace(entry, content=content, mode=stat.S_IMODE(file.status.st_mode))
        if not path.is_relative_to(self._root) and self._outside_files.is_exempt(bytes(path)):
            return replace(entry, file=FileReference(bytes(path), ANY_SIZE))
        return replace(entry, file=create_reference(path, self._root))

    def _reopen(self, process: PausedProcess, entry: DescriptorEntry) -> None:
        flags = entry.flags & ~(os.O_TMPFILE | os.O_NOFOLLOW)
        if entry.file is not None and entry.file.size == ANY_SIZE:
            is_writable = flags & os.O_ACCMODE == os.O_WRONLY  # A log may be on another disk.
            number = process.open_file(entry.file.path, flags | os.O_CREAT * is_writable)
        elif entry.file is not None:
            path = locate_file(entry.file, self._root, {}, self._outside_files.may_grow)
            is_own = not os.path.isabs(entry.file.path)
            number = (process.open_own_file if is_own else process.open_file)(path, flags)
        elif entry.sibling is not None:
            number = process.open_file(b"/proc/self/fd/%d" % entry.sibling, flags)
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
