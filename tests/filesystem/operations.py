"""File operations that run alike in a rank and on a plain directory, and a rank's image."""

import dataclasses
import fcntl
import hashlib
import os
import stat
import struct
from pathlib import Path

from tideover.filesystem import references
from tideover.filesystem.references import FileReference, LockKind
from tideover.support.libc import Call

FLOCK = struct.Struct("hhqqi4x")


@dataclasses.dataclass
class Image:
    references: list  # The working directory is the first.
    files: dict  # For each key: the reference, the flags, the offset and the locks.
    restore_source: str = "None"  # Runs in the rank before the restore is finished.


def create_reference(link):
    status, link = os.stat(link), os.fsencode(link)
    ancestors = references.list_ancestors(link) if stat.S_ISDIR(status.st_mode) else ()
    return FileReference(status.st_ino, os.readlink(link), ancestors)


def capture_image(files):
    image = Image([create_reference("/proc/self/cwd")], {})
    for key, descriptor in files.items():
        image.references.append(create_reference(f"/proc/self/fd/{descriptor}"))
        is_regular = stat.S_ISREG(os.fstat(descriptor).st_mode)
        os.fsync(descriptor)
        image.files[key] = (
            image.references[-1],
            fcntl.fcntl(descriptor, fcntl.F_GETFL),
            os.lseek(descriptor, 0, os.SEEK_CUR),
            references.list_locks(descriptor) if is_regular else [],
        )
    return image


def restore_image(image):
    os.chdir(references.resolve_reference(image.references[0]))
    files = {}
    for key, (reference, flags, offset, locks) in image.files.items():
        files[key] = os.open(references.resolve_reference(reference), flags)
        os.lseek(files[key], offset, os.SEEK_SET)
        for lock in locks:
            set_lock(files[key], lock.kind, lock.lock_type, lock.start, lock.length)
    return files


def set_lock(descriptor, kind, lock_type, start=0, length=0):
    """Raise `BlockingIOError` at a conflict."""
    if kind == LockKind.FLOCK:
        modes = {fcntl.F_RDLCK: fcntl.LOCK_SH, fcntl.F_WRLCK: fcntl.LOCK_EX}
        fcntl.flock(descriptor, modes.get(lock_type, fcntl.LOCK_UN) | fcntl.LOCK_NB)
    else:
        command = fcntl.F_SETLK if kind == LockKind.POSIX else fcntl.F_OFD_SETLK
        fcntl.fcntl(descriptor, command, FLOCK.pack(lock_type, 0, start, length, 0))


def get_state(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]


def is_waiting(pid, call_name):
    return Path(f"/proc/{pid}/syscall").read_text().split()[0] == str(Call[call_name].value)


def describe_status(status):
    if stat.S_ISDIR(status.st_mode):
        return oct(status.st_mode)
    return oct(status.st_mode), status.st_size, status.st_nlink


def describe_tree(directory):
    """Return the type, mode, size, link count and content of everything below `directory`."""
    tree = {}
    for entry in os.scandir(directory):
        status = entry.stat(follow_symlinks=False)
        if entry.is_symlink():
            content = os.readlink(entry.path)
        elif entry.is_dir():
            content = describe_tree(entry.path)
        else:
            with open(entry.path, "rb") as file:
                content = hashlib.file_digest(file, "md5").hexdigest()
        tree[entry.name] = describe_status(status), content
    return tree


def apply_operation(files, name, *arguments):
    """Return the result of an operation on paths or on `files`, or the name of its error."""
    try:
        return _apply_operation(files, name, *arguments)
    except OSError as error:
        return f"errno {error.errno}"


def _apply_operation(files, name, target, *arguments):
    match name:
        case "open":
            files[target] = os.open(*arguments)
        case "close":
            os.close(files.pop(target))
        case "write" | "pwrite" | "read" | "pread" | "ftruncate" | "posix_fallocate":
            return getattr(os, name)(files[target], *arguments)
        case "seek":
            return os.lseek(files[target], *arguments)
        case "fstat":
            return describe_status(os.fstat(files[target]))
        case "lock":
            set_lock(files[target], *arguments)
        case "stat" | "lstat":
            return describe_status(getattr(os, name)(target))
        case "listdir":
            return sorted(os.listdir(target))
        case "link":
            os.link(target, *arguments, follow_symlinks=False)
        case "utime":
            os.utime(target, ns=arguments)
            return os.stat(target).st_mtime_ns
        case _:
            return getattr(os, name)(target, *arguments)
    return None
