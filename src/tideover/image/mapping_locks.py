"""The locks of descriptions that only a mapping keeps open, on the files that an image holds.

No `fdinfo` lists them, and /proc/locks omits those of an exited process. So the files are probed.
"""

import contextlib
import fcntl
import os
import stat
import struct
from collections import defaultdict
from collections.abc import Iterator

from tideover.filesystem.references import FileLock, LockKind
from tideover.image.contents import open_descriptor
from tideover.image.records import Image, OpenFile, SavedFile
from tideover.support.libc import copy_descriptor

_FLOCK = struct.Struct("hhqqi4x")
_DESCRIPTION_OWNER = -1  # The l_pid of a lock of F_OFD_SETLK.
_Holder = tuple[int, int, list[FileLock]]  # A process, its descriptor, and the description's locks.


def save_mapping_locks(image: Image) -> None:
    """Set `mapping_locks` of each mapped file that a name or a descriptor reaches."""
    paths = {index: path for path, index in image.links}
    holders: dict[int, dict[int, _Holder]] = defaultdict(dict)  # By file, then by description.
    mapped_indices: set[int | None] = set()
    for process in image.processes:
        if process.state is None:
            continue
        mapped_indices.update(area.file for area in process.state.address_space.areas)
        for entry in process.state.descriptors:
            if isinstance(state := image.descriptions[entry.description].state, OpenFile):
                paths.setdefault(state.file, b"/proc/%d/fd/%d" % (process.pid, entry.number))
                if locks := [lock for lock in entry.locks if lock.kind != LockKind.POSIX]:
                    holders[state.file][entry.description] = process.pid, entry.number, locks
    for index in paths.keys() & mapped_indices:
        if isinstance(file := image.files[index], SavedFile) and stat.S_ISREG(file.mode):
            with contextlib.ExitStack() as stack:
                for holder in holders[index].values():
                    stack.enter_context(_suspend_locks(*holder))
                descriptor = stack.enter_context(open_descriptor(paths[index], os.O_RDONLY))
                file.mapping_locks = [*_probe_whole_file(descriptor), *_probe_ranges(descriptor)]


def take_mapping_locks(descriptor: int, locks: list[FileLock]) -> None:
    for lock in locks:
        if lock.kind == LockKind.FLOCK:
            operation = fcntl.LOCK_EX if lock.lock_type == fcntl.F_WRLCK else fcntl.LOCK_SH
            fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
        else:
            request = _FLOCK.pack(lock.lock_type, os.SEEK_SET, lock.start, lock.length, 0)
            fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request)


def needs_write_access(locks: list[FileLock]) -> bool:
    return any(lock.kind != LockKind.FLOCK and lock.lock_type == fcntl.F_WRLCK for lock in locks)


@contextlib.contextmanager
def _suspend_locks(pid: int, number: int, locks: list[FileLock]) -> Iterator[None]:
    """Release the `locks` of a frozen process's descriptor, which could hide equal shared ones."""

    @contextlib.contextmanager
    def borrow_descriptor() -> Iterator[int]:
        descriptor = copy_descriptor(pid, number)
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    with borrow_descriptor() as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, _FLOCK.pack(fcntl.F_UNLCK, os.SEEK_SET, 0, 0, 0))
    try:
        yield
    finally:
        with borrow_descriptor() as descriptor:
            take_mapping_locks(descriptor, locks)


def _probe_whole_file(descriptor: int) -> list[FileLock]:
    """The close of `descriptor` releases what this has acquired."""
    for operation, lock_type in ((fcntl.LOCK_SH, fcntl.F_WRLCK), (fcntl.LOCK_EX, fcntl.F_RDLCK)):
        try:
            fcntl.flock(descriptor, operation | fcntl.LOCK_NB)
        except BlockingIOError:
            return [FileLock(LockKind.FLOCK, lock_type, 0, 0, 0)]
    return []


def _probe_ranges(descriptor: int) -> list[FileLock]:
    """F_OFD_GETLK reports one lock of a range, so the parts on both its sides are probed next."""
    locks, ranges = [], [(0, 0)]  # Starts and ends. An end of 0 is beyond any offset.
    for start, end in ranges:
        request = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, start, end and end - start, 0)
        reply = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, request)
        lock_type, _, lock_start, length, owner = _FLOCK.unpack(reply)
        if lock_type == fcntl.F_UNLCK:
            continue
        if owner == _DESCRIPTION_OWNER:
            locks.append(FileLock(LockKind.OPEN_FILE, lock_type, 0, lock_start, length))
        if start < lock_start:
            ranges.append((start, lock_start))
        if length and (not end or lock_start + length < end):
            ranges.append((lock_start + length, end))
    return locks
