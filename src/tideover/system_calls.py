"""Linux system calls that `os` lacks if Python was built against an old glibc, as conda's is."""

import contextlib
import ctypes
import fcntl
import os
import signal
import struct
from collections.abc import Iterator
from pathlib import Path

_MFD_CLOEXEC = 1
_PR_SET_CHILD_SUBREAPER = 36
# glibc wraps this call only from version 2.36. Its number is the same on x86-64, Arm and POWER.
_SYS_PIDFD_OPEN = 434

# From linux/stat.h: the mask bit, and `stx_mask` and `stx_btime` in the 256 bytes of a result.
_STATX_BTIME = 0x800
_STATX_BIRTH_TIME = struct.Struct("I76xqI164x")

_libc = ctypes.CDLL(None, use_errno=True)


def create_memory_file(name: str) -> int:
    """Return the close-on-exec descriptor of an empty anonymous file, as memfd_create(2) does."""
    return _check_descriptor(_libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def open_process_descriptor(pid: int) -> int:
    """Return a descriptor that becomes readable when `pid` exits, as pidfd_open(2) does."""
    return _check_descriptor(_libc.syscall(*map(ctypes.c_long, (_SYS_PIDFD_OPEN, pid, 0))))


def adopt_orphans() -> None:
    """Make this process the parent of each descendant whose own parent ends."""
    _libc.prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))


def list_child_pids(pid: int) -> list[int]:
    """psutil would read the status of every process of the machine."""
    pids: list[int] = []
    with contextlib.suppress(OSError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                pids += map(int, Path(f"/proc/{pid}/task/{thread_id}/children").read_text().split())
    return pids


def has_writer(path: Path) -> bool:
    """Return whether any process has the file open for writing, which refuses a read lease."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    except OSError:
        return False
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)  # A broken lease sends SIGIO.
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    finally:
        os.close(descriptor)
    return False


def _check_descriptor(result: int) -> int:
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number))
    return result


@contextlib.contextmanager
def scan_directory(path: str | os.PathLike[str]) -> Iterator[Iterator[os.DirEntry[str]]]:
    """Like `os.scandir`, but without a wait for the file monitor, whose filter exempts `dir_fd=-1`.

    An entry's `path` is only its name.
    """
    descriptor = os.open(os.path.abspath(path), os.O_RDONLY | os.O_DIRECTORY, dir_fd=-1)
    try:
        with os.scandir(descriptor) as entries:
            yield entries
    finally:
        os.close(descriptor)


def list_descriptor_paths(pid: int) -> dict[int, bytes]:
    """Return what each descriptor of `pid` refers to, or nothing if it has exited."""
    paths = {}
    with contextlib.suppress(OSError), os.scandir(b"/proc/%d/fd" % pid) as entries:
        for entry in entries:
            with contextlib.suppress(OSError):
                paths[int(entry.name)] = os.readlink(entry)
    return paths


def read_descriptor_flags(pid: int, descriptor: int) -> int:
    """Return the flags with which `pid` has opened `descriptor`, or 0 if that is closed."""
    try:
        fields = Path(f"/proc/{pid}/fdinfo/{descriptor}").read_bytes().split()
    except OSError:
        return 0
    return int(fields[fields.index(b"flags:") + 1], 8)


def read_birth_time(path: bytes) -> int:
    """Return when the absolute `path` was created, in nanoseconds, or 0 if that is not recorded."""
    result = ctypes.create_string_buffer(_STATX_BIRTH_TIME.size)
    _libc.statx(-1, path, 0, _STATX_BTIME, result)
    mask, seconds, nanoseconds = _STATX_BIRTH_TIME.unpack(result)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else 0


@contextlib.contextmanager
def open_socket_address(directory: Path) -> Iterator[str]:
    """Yield the socket's address. It fits in 108 bytes however long the directory's path is."""
    descriptor = os.open(directory, os.O_PATH)
    try:
        yield f"/proc/self/fd/{descriptor}/socket"
    finally:
        os.close(descriptor)
