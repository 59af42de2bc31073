"""The calls on files whose failure or stale size the file server cannot see.

The kernel itself fails a write to a read-only mount, and a program may ignore that error. It also
ends some reads at its cached size of a file, which another group may have extended.
"""

import contextlib
import ctypes
import errno
import os
import stat

from tideover.errors import ProgramError
from tideover.filesystem.kernel_protocol import RENAME_EXCHANGE
from tideover.filesystem.layout import BYTECODE_DIRECTORY_NAME
from tideover.filesystem.namespace import describe_outside_write
from tideover.filesystem.references import SHARED_MEMORY_PREFIX
from tideover.filesystem.references import UNCOVERED_ROOT as UNCOVERED_ROOT
from tideover.support.libc import (
    PAGE_SIZE,
    Call,
    call_kernel,
    read_cached_size,
    read_file_identity,
    read_memory,
    write_memory,
)
from tideover.tracing import shared_memory_mounts
from tideover.tracing.arch import RED_ZONE_BYTES, Registers
from tideover.tracing.tracee import RepeatedCall

WRITE_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
# For the file that a call changes: the indices of the arguments with its directory and its path.
WRITING_CALLS: dict[int, tuple[int | None, int | None]] = {
    Call[name.upper()]: indices
    for indices, names in {
        (None, 0): "chmod chown creat lchown lremovexattr lsetxattr mkdir mknod open removexattr"
        " rmdir setxattr truncate unlink utime utimes",
        (0, 1): "fchmodat fchmodat2 fchownat futimesat mkdirat mknodat openat openat2 unlinkat"
        " utimensat",
        (0, None): "fchmod fchown fremovexattr fsetxattr",
        (None, 1): "link rename symlink",
        (1, 2): "symlinkat",
        (2, 3): "linkat renameat renameat2",
    }.items()
    for name in names.split()
}
# For the source of a rename: the same indices.
RENAMING_CALLS: dict[int, tuple[int | None, int]] = {
    Call.RENAME: (None, 0),
    Call.RENAMEAT: (0, 1),
    Call.RENAMEAT2: (0, 1),
}
# The index of the descriptor that a call reads up to the kernel's cached size.
SIZED_CALLS: dict[int, int] = {
    Call.COPY_FILE_RANGE: 0,
    Call.FCNTL: 0,  # Only for a lock.
    Call.IOCTL: 0,  # Only FIONREAD.
    Call.LSEEK: 0,  # Only with SEEK_END.
    Call.MMAP: 4,
    Call.SENDFILE: 1,
    Call.SPLICE: 0,
}
_OPENING_CALLS = (Call.CREAT, Call.OPEN, Call.OPENAT)
_REMOVING_CALLS = (Call.RMDIR, Call.UNLINK, Call.UNLINKAT)
# The index of the new owner, which the new group follows.
_OWNER_INDICES: dict[int, int] = {Call.CHOWN: 1, Call.FCHOWN: 1, Call.LCHOWN: 1, Call.FCHOWNAT: 2}
_AT_FDCWD, _UNCHANGED_ID = -100, -1


def refresh_size(tid: int, registers: Registers) -> int | None:
    """Prepare a call of `SIZED_CALLS`. Return the size, if it reads a file of the file server."""
    descriptor = registers.get_int_argument(SIZED_CALLS[registers.call_number])
    link_path = b"/proc/%d/fd/%d" % (tid, descriptor)
    with contextlib.suppress(OSError):  # The call itself fails then.
        device, _, file_type = read_file_identity(link_path)
        if file_type == stat.S_IFREG and device == read_file_identity(b"/").device:
            low = high = size = os.stat(link_path).st_size
            # The kernel discards a reply if it has applied or dropped attributes since the request.
            while registers.call_number != Call.LSEEK and not (
                low <= read_cached_size(link_path) <= high
            ):
                size = os.stat(link_path).st_size
                low, high = min(low, size), max(high, size)
            return size
    return None


def check_mapping(tid: int, registers: Registers) -> int:
    """Raise `ProgramError` if the kernel cannot map a file of the file server."""
    if registers.result == -errno.ENODEV:
        path = os.readlink(f"/proc/{tid}/fd/{registers.get_int_argument(4)}")
        raise ProgramError(
            f"creates a shared mapping of {path!r}, which is an unchanged input or is open for "
            "update on another node; open it read-only, or use Linux 6.6 or later"
        )
    return registers.result


def check_write(tid: int, registers: Registers) -> int | RepeatedCall:
    """Raise `ProgramError` if a read-only mount has failed a call of `WRITING_CALLS`."""
    number, result = registers.call_number, registers.result
    if result == -errno.EBUSY and number in (*_REMOVING_CALLS, *RENAMING_CALLS):
        return _change_mount_point(tid, registers)
    if result in (-errno.ELOOP, -errno.EEXIST) and number in (Call.OPEN, Call.OPENAT):
        return _open_own_segment(tid, registers)
    if result in (-errno.EPERM, -errno.EINVAL) and number in _OWNER_INDICES:
        return _keep_owner(registers)
    if result not in (-errno.EROFS, -errno.EXDEV):
        return result
    path = resolve_path(tid, registers, *WRITING_CALLS[number])
    parent = os.path.dirname(path)
    is_read_only = os.path.isdir(parent) and os.statvfs(parent).f_flag & os.ST_RDONLY
    is_device = parent == b"/dev" and os.path.lexists(path)  # As for a user without privileges.
    if is_device or BYTECODE_DIRECTORY_NAME in path.split(b"/"):
        return result
    if result == -errno.EXDEV and not is_read_only:
        return result
    if number in _REMOVING_CALLS and not os.path.lexists(path):
        return -errno.ENOENT
    if not _has_permission(path) and not _has_permission(parent):
        return -errno.EACCES
    if number in _OPENING_CALLS and (repeated := _open_through_server(tid, registers, path)):
        return repeated
    raise ProgramError(describe_outside_write(path))


def _change_mount_point(tid: int, registers: Registers) -> int | RepeatedCall:
    """Complete a removal or a rename, if it has failed for a mount in /dev/shm."""
    number, is_mounted = registers.call_number, shared_memory_mounts.is_mounted_entry
    if number == Call.RENAMEAT2 and registers.get_int_argument(4) & RENAME_EXCHANGE:
        return registers.result
    try:
        if is_mounted(path := resolve_path(tid, registers, *WRITING_CALLS[number])):
            shared_memory_mounts.release_mount_point(path)
            return RepeatedCall(registers.arguments)
        if number in RENAMING_CALLS and is_mounted(
            old_path := resolve_path(tid, registers, *RENAMING_CALLS[number])
        ):
            shared_memory_mounts.move_mount_point(old_path, path)
            return 0
    except OSError as error:
        return -(error.errno or errno.EIO)
    return registers.result


def _open_own_segment(tid: int, registers: Registers) -> int | RepeatedCall:
    """Repeat a call of `shm_open` or `sem_open` that has found a link to the host's segment."""
    index = get_path_index(registers)
    if registers.arguments[index + 1] & os.O_NOFOLLOW:
        path = read_text(tid, registers.arguments[index])
        if os.path.dirname(path) + b"/" == SHARED_MEMORY_PREFIX:
            shared_memory_mounts.remove_host_link(path)
            # The call of another process may have removed the link, and created the segment.
            is_same = os.path.islink if registers.result == -errno.ELOOP else os.path.lexists
            if not is_same(path):
                return RepeatedCall(registers.arguments)
    return registers.result


def _keep_owner(registers: Registers) -> int | RepeatedCall:
    """All files belong to the job's user, so a permitted change succeeds without an effect.

    A user namespace hides the user's further groups, so each group is permitted.
    """
    index, arguments = _OWNER_INDICES[registers.call_number], registers.arguments
    user_id, group_id = map(registers.get_int_argument, (index, index + 1))
    if user_id == group_id == _UNCHANGED_ID:
        return registers.result
    if os.geteuid() and user_id not in (_UNCHANGED_ID, ctypes.c_int32(os.geteuid()).value):
        return -errno.EPERM
    return RepeatedCall((*arguments[:index], _UNCHANGED_ID, _UNCHANGED_ID, *arguments[index + 2 :]))


def _has_permission(path: bytes) -> bool:
    """Return whether the job's user could write the host's `path`."""
    try:
        call_kernel(Call.FACCESSAT, _AT_FDCWD, path, os.W_OK)
    except OSError as error:  # The kernel checks the mode before the mount.
        return error.errno == errno.EROFS
    return True


def _open_through_server(tid: int, registers: Registers, path: bytes) -> RepeatedCall | None:
    """The file server permits an open for update, and stops the job at the first write."""
    path = os.path.realpath(path)
    uncovered_path = os.fsencode(UNCOVERED_ROOT) + path
    if path.startswith((b"/dev/", b"/proc/", b"/sys/")) or not os.path.isfile(uncovered_path):
        return None
    try:
        return RepeatedCall(replace_path(tid, registers, uncovered_path))
    except OSError:  # The stack is full.
        return None


def replace_path(tid: int, registers: Registers, path: bytes) -> tuple[int, ...]:
    """Return the arguments of a call that opens a file, with `path` on the thread's stack."""
    index, arguments = get_path_index(registers), list(registers.arguments)
    arguments[index] = registers.stack_pointer - RED_ZONE_BYTES - len(path) - 1
    write_memory(tid, arguments[index], path + b"\0")
    return tuple(arguments)


def get_path_index(registers: Registers) -> int:
    return int(registers.call_number == Call.OPENAT)


def is_reading_open(registers: Registers) -> bool:
    is_open = registers.call_number in (Call.OPEN, Call.OPENAT)
    return is_open and not registers.arguments[get_path_index(registers) + 1] & WRITE_FLAGS


def resolve_path(
    tid: int, registers: Registers, directory_index: int | None, path_index: int | None
) -> bytes:
    """Return the absolute path in these arguments. Only its last name may be a link."""
    path = b"" if path_index is None else read_text(tid, registers.arguments[path_index])
    if not path.startswith(b"/"):
        descriptor = _AT_FDCWD
        if directory_index is not None:
            descriptor = registers.get_int_argument(directory_index)
        link_name = b"cwd" if descriptor == _AT_FDCWD else b"fd/%d" % descriptor
        path = os.path.join(os.readlink(b"/proc/%d/%s" % (tid, link_name)), path)
    if path.startswith(b"/proc/self/"):
        path = b"/proc/%d%s" % (tid, path.removeprefix(b"/proc/self"))
    directory, name = os.path.split(path.rstrip(b"/"))
    return os.path.join(os.path.realpath(directory), name)


def read_text(tid: int, address: int) -> bytes:
    """Return the C string at `address`, which may be null."""
    text = b""
    while address and b"\0" not in text:
        position = address + len(text)
        text += read_memory(tid, position, PAGE_SIZE - position % PAGE_SIZE)
    return text.partition(b"\0")[0]
