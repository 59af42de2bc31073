"""How an image refers to the files of the mount, and opens them again after a restore.

These functions run in a process whose root directory is the mount. A server that has loaded a
snapshot is *restoring* until `finish_restore`. It then calls no peer:

- It resolves only the paths that `resolve_reference` returns for the snapshot's references, and the
  directories of its settings.
- It checks no permission, and grants every lock.
- It reads zeros from a file that another group may have written. So a restore may overwrite whole
  pages of a private mapping, but must not use that file's bytes.
"""

import contextlib
import enum
import fcntl
import os
import struct
from typing import NamedTuple

import msgspec

from tideover.errors import RetryError
from tideover.support.libc import read_file_identity

INODE_NAME_PREFIX = b".tideover-inode-"
MAX_LOCK_OFFSET = (1 << 63) - 1
MAX_MESSAGE_BYTES = 1024
# The index, and in the reply: kind, type, pid, start and end.
LOCK_RECORD = struct.Struct("<IIIIQQ")
GET_LOCK_IOCTL = 3 << 30 | LOCK_RECORD.size << 16 | 0x7701  # _IOWR('w', 1, LOCK_RECORD)
FINISH_RESTORE_IOCTL = 0x7702  # _IO('w', 2)
PREPARE_SNAPSHOT_IOCTL = 2 << 30 | MAX_MESSAGE_BYTES << 16 | 0x7703  # _IOR('w', 3, char[])
CALL_RECORD = struct.Struct("<IIQQ")  # A `FileCall`. The reply is a boolean.
INTERRUPT_IOCTL = 3 << 30 | CALL_RECORD.size << 16 | 0x7704  # _IOWR('w', 4, CALL_RECORD)
# The file server's tree, without the mounts that cover parts of it.
UNCOVERED_ROOT = "/dev/tideover/root"
# The ranks' own tmpfs. Some entries are mounts of those that the file server has at the same path.
SHARED_MEMORY_PREFIX = b"/dev/shm/"
_FLOCK = struct.Struct("hhqqi4x")


class FileReference(msgspec.Struct, frozen=True, array_like=True):
    """A file that is open, mapped, executed or a working directory.

    `inode` is its `st_ino`. `path` is what `/proc` shows for it, with any " (deleted)". A
    directory has `ancestors`: the inodes to which `..` leads, from the root's child to the parent.
    """

    inode: int
    path: bytes
    ancestors: tuple[int, ...] = ()

    def get_mount_path(self) -> bytes:
        """Return the prefix of `path` above the outermost directory that `..` reaches."""
        if self.path.startswith(SHARED_MEMORY_PREFIX):
            return SHARED_MEMORY_PREFIX[:-1]
        root = os.fsencode(UNCOVERED_ROOT)
        return root if self.path.startswith(root + b"/") else b""

    def list_components(self) -> list[tuple[bytes | None, int]]:
        """Return the name and the inode of each ancestor, and of the file itself."""
        inodes = (*self.ancestors, self.inode)
        path = self.path.removeprefix(self.get_mount_path())
        names: list[bytes | None] = [name for name in path.split(b"/") if name]
        if len(names) != len(inodes):
            names = [None] * len(inodes)
        return list(zip(names, inodes, strict=True))


class LockKind(enum.IntEnum):
    FLOCK = 1
    POSIX = 2  # Belongs to a process.
    OPEN_FILE = 3  # F_OFD_SETLK


class FileLock(msgspec.Struct, frozen=True, array_like=True):
    """`lock_type` is `F_RDLCK` or `F_WRLCK`. A `length` of 0 reaches beyond any end of the file."""

    kind: LockKind
    lock_type: int
    pid: int
    start: int
    length: int


class CallKind(enum.IntEnum):
    READ = 1
    WRITE = 2
    APPEND = 3  # With RWF_APPEND. A request itself shows O_APPEND.
    NAMES = 4  # It resolves a path, or lists a directory.
    FAULT = 5  # No call, but an instruction's page fault.


class FileCall(NamedTuple):
    """The system call in which thread `tid` waits. `inode` and `byte_count` are a transfer's."""

    tid: int
    kind: CallKind
    inode: int = 0
    byte_count: int = 0


def get_inode_path(inode: int, parent_path: bytes = b"") -> bytes:
    """Return a path of a file that is in use, even after a rename or an unlink.

    Only a restore may pass `parent_path`.
    """
    return b"%s/%s%d" % (parent_path, INODE_NAME_PREFIX, inode)


def list_ancestors(link_path: bytes) -> tuple[int, ...]:
    """Return `FileReference.ancestors` of the directory at `link_path`. That needs no request."""
    root, child = read_file_identity(b"/"), read_file_identity(link_path)
    ancestors: list[int] = []
    descriptor = os.open(link_path, os.O_PATH)
    try:
        while True:
            parent_descriptor = os.open("..", os.O_PATH, dir_fd=descriptor)
            os.close(descriptor)
            descriptor = parent_descriptor
            parent = read_file_identity(b"/proc/self/fd/%d" % descriptor)
            if parent in (root, child) or parent.device != root.device:
                return tuple(reversed(ancestors))
            ancestors.append((child := parent).inode)
    finally:
        os.close(descriptor)


def resolve_reference(reference: FileReference) -> bytes:
    """Return the path to open: the former one if possible, which `/proc` then shows."""
    if not reference.ancestors:
        is_named = _has_inode(reference.path, reference.inode)
        return reference.path if is_named else get_inode_path(reference.inode)
    path = reference.get_mount_path()
    for name, inode in reference.list_components():
        is_named = name is not None and _has_inode(named_path := path + b"/" + name, inode)
        path = named_path if is_named else get_inode_path(inode, path)
    return path


def _has_inode(path: bytes, inode: int) -> bool:
    with contextlib.suppress(OSError):
        return os.lstat(path).st_ino == inode
    return False


def list_locks(descriptor: int) -> list[FileLock]:
    """Return the locks that were taken through the open file description of a file or a directory.

    The kernel does not list them in `/proc`. A restore takes each again before `finish_restore`.
    """
    # This request tells the server which lock owner the description itself is.
    fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, _FLOCK.pack(fcntl.F_RDLCK, 0, MAX_LOCK_OFFSET, 1, 0))
    locks: list[FileLock] = []
    while True:
        reply = fcntl.ioctl(descriptor, GET_LOCK_IOCTL, LOCK_RECORD.pack(len(locks), 0, 0, 0, 0, 0))
        _, kind, lock_type, pid, start, end = LOCK_RECORD.unpack(reply)
        if not kind:
            return locks
        length = 0 if end == MAX_LOCK_OFFSET else end + 1 - start
        locks.append(FileLock(LockKind(kind), lock_type, pid, start, length))


def has_locks() -> bool:
    """Return whether `list_locks` is needed. `prepare_snapshot` notices if this has missed one."""
    return bool(control_server(PREPARE_SNAPSHOT_IOCTL).rstrip(b"\0"))


def prepare_snapshot() -> None:
    """Wait for the kernel's writes of pages that were mapped, which can outlast `munmap`.

    Call it on a frozen group, after `list_locks` and before any group takes its snapshot. Raise
    `RetryError` if a lock is held that `list_locks` has not returned.
    """
    if path := control_server(PREPARE_SNAPSHOT_IOCTL).rstrip(b"\0"):
        raise RetryError(
            f"{os.fsdecode(path)!r} is locked through a descriptor that is closed, but whose file "
            "is still mapped; keep that descriptor open, or unlock it"
        )


def finish_restore() -> None:
    """Tell the server that every reference is open and locked again. Call it before the thaw."""
    control_server(FINISH_RESTORE_IOCTL)


def interrupt_call(call: FileCall) -> bool:
    """Return whether `call` waits for the store and now fails. The caller must restart it."""
    return bool(control_server(INTERRUPT_IOCTL, CALL_RECORD.pack(*call))[0])


def control_server(command: int, argument: bytes = bytes(MAX_MESSAGE_BYTES)) -> bytes:
    descriptor = os.open("/", os.O_RDONLY | os.O_DIRECTORY)
    try:
        return fcntl.ioctl(descriptor, command, argument)
    finally:
        os.close(descriptor)
