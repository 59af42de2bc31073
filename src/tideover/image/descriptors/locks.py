"""The locks of flock(2) and fcntl(2). The file server lists those on the mount."""

import fcntl
import os
import re
import stat
import struct

from tideover.filesystem.references import FileLock, LockKind, list_locks
from tideover.image.descriptors.base import OpenDescription
from tideover.image.errors import refuse_object
from tideover.image.files import FileTable
from tideover.support.libc import Call
from tideover.tracing.batch import CallBatch

_LOCK_LINE = re.compile(r"^lock:\s+\d+: (\w+)\s+\w+\s+(\w+)\s+\S+ \S+ (\d+) (\w+)", re.MULTILINE)
_KINDS = {"FLOCK": LockKind.FLOCK, "POSIX": LockKind.POSIX, "OFDLCK": LockKind.OPEN_FILE}
_FLOCK = struct.Struct("hhqqi4x")


def save_locks(
    description: OpenDescription, pid: int, info: str, files: FileTable
) -> list[FileLock]:
    """Return the locks that `pid` has through `description`, for which its `fdinfo` is `info`."""
    status = description.status
    has_server_locks = files.is_on_mount(status.st_dev) and stat.S_ISREG(status.st_mode)
    locks = []
    for kind, access, start, end in _LOCK_LINE.findall(info):
        if kind not in _KINDS:
            refuse_object(description.label, f"a lease on {os.fsdecode(description.path)}")
        lock_type = fcntl.F_WRLCK if access == "WRITE" else fcntl.F_RDLCK
        length = 0 if end == "EOF" else int(end) + 1 - int(start)
        locks.append(FileLock(_KINDS[kind], lock_type, pid, int(start), length))
    if has_server_locks and not description.flags & os.O_PATH:
        locks = list_locks(description.descriptor) if files.has_server_locks else []
    return [lock for lock in locks if lock.kind != LockKind.POSIX or lock.pid == pid]


def add_lock_call(batch: CallBatch, number: int, lock: FileLock) -> None:
    """Call after the process's last close, which would release its POSIX locks on that file."""
    if lock.kind == LockKind.FLOCK:
        operation = fcntl.LOCK_EX if lock.lock_type == fcntl.F_WRLCK else fcntl.LOCK_SH
        batch.add_call(Call.FLOCK, number, operation | fcntl.LOCK_NB)
    else:
        command = fcntl.F_SETLK if lock.kind == LockKind.POSIX else fcntl.F_OFD_SETLK
        request = _FLOCK.pack(lock.lock_type, os.SEEK_SET, lock.start, lock.length, 0)
        batch.add_call(Call.FCNTL, number, command, request)
