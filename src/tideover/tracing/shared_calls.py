"""The calls that the kernel would decide from its own cache, and that the file server must decide.

See journal/atomic-file-calls.md.
"""

import contextlib
import errno
import fcntl
import functools
import mmap
import os
import re
import stat

from tideover.filesystem.call_control import (
    LOCK_DIRECTORY_IOCTL,
    PATH_ATTRIBUTE,
    Command,
    send_command,
)
from tideover.filesystem.kernel_protocol import MAX_TRANSFER_BYTES
from tideover.filesystem.records import is_private
from tideover.support import procfs
from tideover.support.libc import PAGE_SIZE, Call, read_file_identity, read_memory, write_memory
from tideover.tracing import file_calls
from tideover.tracing.arch import Registers
from tideover.tracing.file_calls import RENAMING_CALLS as RENAMING_CALLS
from tideover.tracing.ptrace import ERESTARTSYS
from tideover.tracing.tracee import RepeatedCall, Tracee
from tideover.tracing.transfers import list_buffers

APPENDING_CALLS = (Call.WRITE, Call.PWRITE64, Call.WRITEV, Call.PWRITEV, Call.PWRITEV2)
LOCK_COMMANDS = (
    *(fcntl.F_GETLK, fcntl.F_SETLK, fcntl.F_SETLKW),
    *(fcntl.F_OFD_GETLK, fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW),
)
# One buffer of up to this size takes one request, at any alignment.
MAX_UNSPLIT_BYTES = MAX_TRANSFER_BYTES - PAGE_SIZE
RWF_APPEND = 0x10
_RWF_NOAPPEND = 0x20
_FILE_FLAGS = re.compile(rb"^flags:\s*(\d+)", re.MULTILINE)
_PATH_ARGUMENTS = b".\0" + PATH_ATTRIBUTE + b"\0"


@functools.cache
def _is_file_server(root_device: int) -> bool:
    """Return whether the root directory, which is on `root_device`, is the mount."""
    with contextlib.suppress(OSError):
        send_command(Command.CHECK_RENAME, 0)
        return True
    return False


def _find_inode(link_path: bytes, file_type: int) -> int | None:
    """Return the inode at `link_path`, if it is the file server's and has `file_type`."""
    identity = read_file_identity(link_path)
    is_found = identity.file_type == file_type and _is_on_mount(identity.device)
    return identity.inode if is_found else None


def _is_on_mount(device: int) -> bool:
    return device == read_file_identity(b"/").device and _is_file_server(device)


def _find_shared_file(tid: int, descriptor: int) -> int | None:
    inode = _find_inode(b"/proc/%d/fd/%d" % (tid, descriptor), stat.S_IFREG)
    return None if inode is None or is_private(inode) else inode


def check_rename(tid: int, registers: Registers) -> int | RepeatedCall:
    """Repeat a rename that `filesystem/rename_races.py` has detected."""
    if registers.result not in (0, -errno.EEXIST):
        return file_calls.check_write(tid, registers)
    if not _is_on_mount(read_file_identity(b"/").device):
        return registers.result
    if not send_command(Command.CHECK_CONFLICT if registers.result else Command.CHECK_RENAME, tid):
        return registers.result
    # The lookups may be those of earlier calls, if this one was on another file system.
    with contextlib.suppress(OSError):  # Another group has moved the directory.
        path = file_calls.resolve_path(tid, registers, *RENAMING_CALLS[registers.call_number])
        if not _is_on_mount(read_file_identity(os.path.dirname(path)).device):
            return registers.result
    return RepeatedCall(registers.arguments)


def prepare_sized_call(tid: int, registers: Registers) -> int | None:
    """Prepare a call of `SIZED_CALLS`. Return the size, if it reads a file of the file server."""
    number = registers.call_number
    with contextlib.suppress(OSError):  # The call itself fails then.
        if number == Call.FCNTL:
            is_description_wait = registers.get_int_argument(1) == fcntl.F_OFD_SETLKW
            path = b"/proc/%d/fd/%d" % (tid, registers.get_int_argument(0))
            if is_description_wait and _find_inode(path, stat.S_IFREG):
                send_command(Command.BEGIN_DESCRIPTION_WAIT, tid)
            whence = read_memory(tid, registers.arguments[2] + 2, 2)  # Of struct flock.
            if int.from_bytes(whence, "little") != os.SEEK_END:
                return None
        elif number not in (Call.LSEEK, Call.IOCTL):
            descriptor = registers.get_int_argument(file_calls.SIZED_CALLS[number])
            inode = _find_inode(b"/proc/%d/fd/%d" % (tid, descriptor), stat.S_IFREG)
            is_shared_mapping = number == Call.MMAP and registers.arguments[3] & mmap.MAP_SHARED
            if inode and (is_shared_mapping or not is_private(inode)):
                command = Command.PREPARE_MAPPING if number == Call.MMAP else Command.PREPARE_COPY
                send_command(command, tid, inode)
    return file_calls.refresh_size(tid, registers)


def begin_append(tracee: Tracee, registers: Registers) -> None:
    """Announce a call of `APPENDING_CALLS`, unless it is one request that shows its purpose."""
    tid, number, descriptor = tracee.tid, registers.call_number, registers.get_int_argument(0)
    call_flags = registers.get_int_argument(5) if number == Call.PWRITEV2 else 0
    with contextlib.suppress(OSError):  # The call itself fails then.
        if call_flags & _RWF_NOAPPEND or not (inode := _find_shared_file(tid, descriptor)):
            return
        if not call_flags & RWF_APPEND:
            match = _FILE_FLAGS.search(procfs.read_file(f"/proc/{tid}/fdinfo/{descriptor}"))
            if not match or not int(match[1], 8) & os.O_APPEND:
                return
        if number not in (Call.WRITE, Call.PWRITE64) and not _is_valid_count(registers):
            return
        buffers = list_buffers(tid, number, registers.arguments)
        page_count = sum(-(-(address % PAGE_SIZE + size) // PAGE_SIZE) for address, size in buffers)
        if not call_flags & RWF_APPEND and page_count * PAGE_SIZE <= MAX_TRANSFER_BYTES:
            return
        byte_count = min(sum(size for _, size in buffers), 1 << 63)
        send_command(Command.BEGIN_APPEND, tid, inode, byte_count)
        tracee.is_appending = True
        tracee.exit_handler = functools.partial(_finish_append, tracee)


def _finish_append(tracee: Tracee, registers: Registers) -> int:
    end_append(tracee)
    return registers.result


def _is_valid_count(registers: Registers) -> bool:
    return 0 <= registers.get_int_argument(2) <= os.sysconf("SC_IOV_MAX")


def end_append(tracee: Tracee) -> None:
    """Call when the call of `tracee` has returned, or the thread has died."""
    if tracee.is_appending:
        tracee.is_appending, tracee.exit_handler = False, None
        with contextlib.suppress(OSError):  # The server has ended, and the job rolls back.
            send_command(Command.END_APPEND, tracee.tid)


def is_served_directory(tid: int, descriptor: int) -> bool:
    return _find_inode(b"/proc/%d/fd/%d" % (tid, descriptor), stat.S_IFDIR) is not None


def redirect_directory_lock(tracee: Tracee, registers: Registers) -> None:
    """Make `flock` on a directory of the mount a request to the file server."""
    descriptor, operation = registers.get_int_argument(0), registers.get_int_argument(1)
    with contextlib.suppress(OSError):  # The call itself fails then.
        if is_served_directory(tracee.tid, descriptor):
            arguments = (descriptor, LOCK_DIRECTORY_IOCTL, operation)
            tracee.replace_arguments(registers, arguments, Call.IOCTL)
            tracee.exit_handler = _restart_if_interrupted


def _restart_if_interrupted(registers: Registers) -> int:
    """As for `flock`, only a handler without SA_RESTART makes the program see `EINTR`."""
    return -ERESTARTSYS if registers.result == -errno.EINTR else registers.result


def redirect_path_query(tracee: Tracee, registers: Registers) -> None:
    """Make `getcwd` a request to the file server. The program's buffer holds its arguments."""
    address, size = registers.arguments[:2]
    with contextlib.suppress(OSError):  # The call itself fails then.
        is_served = _find_inode(b"/proc/%d/cwd" % tracee.tid, stat.S_IFDIR)
        if is_served and size >= len(_PATH_ARGUMENTS):
            write_memory(tracee.tid, address, _PATH_ARGUMENTS)
            arguments = (address, address + 2, address, min(size, PAGE_SIZE))
            tracee.replace_arguments(registers, arguments, Call.GETXATTR)
