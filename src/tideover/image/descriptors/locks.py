"""The locks of flock(2) and fcntl(2). The file server lists those on the mount."""

import fcntl
import os
import re
import stat
import struct

from tideover.filesystem.call_control import LOCK_DIRECTORY_IOCTL
from tideover.filesystem.references import FileLock, LockKind, list_locks
from tideover.image.descriptors.base import OpenDescription
from tideover.image.errors import refuse_object
from tideover.image.files import FileTable
from tideover.support.libc import Call
from tideover.tracing.batch import CallBatch
from tideover.tracing.shared_calls import is_served_directory

_LOCK_LINE = re.compile(r"^lock:\s+\d+: (\w+)\s+\w+\s+(\w+)\s+\S+ \S+ (\d+) (\w+)", re.MULTILINE)
_KINDS = {"FLOCK": LockKind.FLOCK, "POSIX": LockKind.POSIX, "OFDLCK": LockKind.OPEN_FILE}
_FLOCK = struct.Struct("hhqqi4x")


def save_locks(
    description: OpenDescription, pid: int, info: str, files: FileTable
) -> list[FileLock]:
    """Return the locks that `pid` has through `description`, for which its `fdinfo` is `info`."""
    status = description.status
    is_directory = stat.S_ISDIR(status.st_mode)
    is_served = files.is_on_mount(status.st_dev) and (is_directory or stat.S_ISREG(status.st_mode))
    locks = []
    for kind, access, start, end in _LOCK_LINE.findall(info):
        if kind not in _KINDS:
            refuse_object(description.label, f"a lease on {os.fsdecode(description.path)}")
        lock_type = fcntl.F_WRLCK if access == "WRITE" else fcntl.F_RDLCK
        length = 0 if end == "EOF" else int(end) + 1 - int(start)
        locks.append(FileLock(_KINDS[kind], lock_type, pid, int(start), length))
    if is_served and not description.flags & os.O_PATH:
        server_locks = list_locks(description.descriptor) if files.has_server_locks else []
        locks = locks + server_locks if is_directory else server_locks  # See `add_lock_call`.
    return [lock for lock in locks if lock.kind != LockKind.POSIX or lock.pid == pid]


def add_lock_call(batch: CallBatch, pid: int, number: int, lock: FileLock) -> None:
    """Call after the process's last close, which would release its POSIX locks on that file.

    On a directory of the mount, the server has the locks of `flock`, and the kernel the others.
    """
    if lock.kind == LockKind.FLOCK:
        operation = fcntl.LOCK_EX if lock.lock_type == fcntl.F_WRLCK else fcntl.LOCK_SH
        if is_served_directory(pid, number):
            batch.add_call(Call.IOCTL, number, LOCK_DIRECTORY_IOCTL, operation | fcntl.LOCK_NB)
        else:
            batch.add_call(Call.FLOCK, number, operation | fcntl.LOCK_NB)
    else:
        command = fcntl.F_SETLK if lock.kind == LockKind.POSIX else fcntl.F_OFD_SETLK
        request = _FLOCK.pack(lock.lock_type, os.SEEK_SET, lock.start, lock.length, 0)
        batch.add_call(Call.FCNTL, number, command, request)
