"""Raw system calls, for those that `os` lacks or that depend on the glibc of Python's build."""

import ctypes
import errno
import os
import signal
import stat
import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

from tideover.support.call_numbers import Call

__all__ = [
    "PAGE_SIZE",
    "Call",
    "FileIdentity",
    "adopt_orphans",
    "call_kernel",
    "copy_descriptor",
    "create_memory_file",
    "flush_streams",
    "get_address",
    "open_process_descriptor",
    "open_signal_descriptor",
    "read_birth_time",
    "read_cached_size",
    "read_file_identity",
    "read_memory",
    "transfer_memory",
    "write_memory",
]

PAGE_SIZE = 4096
_MAX_RANGE_COUNT = 1024  # IOV_MAX
_MAX_TRANSFER_BYTES = 1 << 30  # Below MAX_RW_COUNT, at which the kernel shortens a transfer.
_AT_FDCWD, _AT_STATX_DONT_SYNC, _STATX_TYPE, _STATX_INO = -100, 0x4000, 0x1, 0x100
_STATX_SIZE = 0x200
_STATX_FIELDS = struct.Struct("28xH2xQ96xII112x")  # stx_mode, stx_ino and stx_dev of struct statx
_STATX_BTIME, _STATX_BIRTH_TIME = 0x800, struct.Struct("I76xqI164x")  # stx_mask and stx_btime
_VECTOR = struct.Struct("QQ")  # struct iovec
_MFD_CLOEXEC, _PR_SET_CHILD_SUBREAPER = 1, 36

_libc = ctypes.CDLL(None, use_errno=True)
_system_call = _libc.syscall
_system_call.restype = ctypes.c_long
_system_call.argtypes = [ctypes.c_long] + [ctypes.c_void_p] * 6


class FileIdentity(NamedTuple):
    device: int
    inode: int
    file_type: int  # Such as stat.S_IFREG.


def call_kernel(number: int, *arguments: Any) -> int:
    """Return the result of system call `number`, or raise `OSError`.

    An argument is an int, None, bytes that the kernel only reads, or a ctypes array or pointer.
    """
    result: int = _system_call(number, *arguments, *(0,) * (6 - len(arguments)))
    if result == -1:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{Call(number).name.lower()}: {os.strerror(error_number)}")
    return result


def flush_streams() -> None:
    """Write the buffers of the C library's streams."""
    _libc.fflush(None)


def get_address(buffer: Any) -> int:
    """Return the address of the writable, non-empty `buffer`."""
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def create_memory_file(name: str) -> int:
    """Return the close-on-exec descriptor of an empty anonymous file."""
    return call_kernel(Call.MEMFD_CREATE, name.encode(), _MFD_CLOEXEC)


def open_process_descriptor(pid: int) -> int:
    """Return a descriptor that becomes readable when `pid` exits."""
    return call_kernel(Call.PIDFD_OPEN, pid, 0)


def adopt_orphans() -> None:
    """Make this process the parent of each descendant whose own parent ends."""
    call_kernel(Call.PRCTL, _PR_SET_CHILD_SUBREAPER, 1)


def copy_descriptor(pid: int, descriptor: int) -> int:
    """Return a close-on-exec duplicate of `descriptor` of process `pid`."""
    process_descriptor = open_process_descriptor(pid)
    try:
        return call_kernel(Call.PIDFD_GETFD, process_descriptor, descriptor, 0)
    finally:
        os.close(process_descriptor)


def open_signal_descriptor(number: int) -> int:
    """Block signal `number`, and return a non-blocking signalfd for it."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [number])
    mask = struct.pack("Q", 1 << number - 1)
    return call_kernel(Call.SIGNALFD4, -1, mask, len(mask), os.O_CLOEXEC | os.O_NONBLOCK)


def read_file_identity(path: bytes) -> FileIdentity:
    """Return what never changes of the file at `path`, for which FUSE needs no GETATTR."""
    buffer = ctypes.create_string_buffer(_STATX_FIELDS.size)
    call_kernel(Call.STATX, _AT_FDCWD, path, _AT_STATX_DONT_SYNC, _STATX_TYPE | _STATX_INO, buffer)
    mode, inode, major, minor = _STATX_FIELDS.unpack(buffer)
    return FileIdentity(os.makedev(major, minor), inode, stat.S_IFMT(mode))


def read_cached_size(path: bytes) -> int:
    """Return the kernel's size of the file at `path`, which FUSE may not have updated."""
    buffer = ctypes.create_string_buffer(_STATX_FIELDS.size)
    call_kernel(Call.STATX, _AT_FDCWD, path, _AT_STATX_DONT_SYNC, _STATX_SIZE, buffer)
    return int.from_bytes(buffer.raw[40:48], "little")


def read_birth_time(path: bytes) -> int:
    """Return when `path` was created, in nanoseconds, or 0 if that is not recorded."""
    buffer = ctypes.create_string_buffer(_STATX_BIRTH_TIME.size)
    _libc.statx(_AT_FDCWD, path, 0, _STATX_BTIME, buffer)  # A store may be on any architecture.
    mask, seconds, nanoseconds = _STATX_BIRTH_TIME.unpack(buffer)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else 0


def transfer_memory(
    call: Call, pid: int, local_address: int, ranges: Sequence[tuple[int, int]]
) -> None:
    """Copy between contiguous local memory and the (address, size) `ranges` of `pid`.

    `call` is `PROCESS_VM_READV` or `PROCESS_VM_WRITEV`. A partial copy raises `OSError`.
    """
    pending = [(address, size) for address, size in reversed(ranges) if size]
    while pending:
        vector, byte_count = bytearray(), 0
        while pending and len(vector) < 16 * _MAX_RANGE_COUNT and byte_count < _MAX_TRANSFER_BYTES:
            address, size = pending.pop()
            if (part_size := min(size, _MAX_TRANSFER_BYTES - byte_count)) < size:
                pending.append((address + part_size, size - part_size))
            vector += struct.pack("QQ", address, part_size)
            byte_count += part_size
        local = struct.pack("QQ", local_address, byte_count)
        copied_count = call_kernel(call, pid, local, 1, bytes(vector), len(vector) // 16, 0)
        if copied_count != byte_count:
            message = f"{call.name.lower()} copied {copied_count} of {byte_count} bytes"
            raise OSError(errno.EFAULT, f"{message} of pid {pid}")
        local_address += byte_count


def read_memory(pid: int, address: int, size: int) -> bytes:
    """Return `size` bytes at `address` of `pid`, which must be readable there."""
    buffer = bytearray(size)
    _transfer_buffer(Call.PROCESS_VM_READV, pid, buffer, address)
    return bytes(buffer)


def write_memory(pid: int, address: int, data: bytes | bytearray | memoryview) -> None:
    """Write `data` at `address` of `pid`, which must be writable there."""
    _transfer_buffer(Call.PROCESS_VM_WRITEV, pid, bytearray(data), address)


def _transfer_buffer(call: Call, pid: int, buffer: bytearray, address: int) -> None:
    if size := len(buffer):
        local_address = get_address(buffer)
        local, remote = _VECTOR.pack(local_address, size), _VECTOR.pack(address, size)
        if _system_call(call, pid, local, 1, remote, 1, 0) != size:  # It is large, or invalid.
            transfer_memory(call, pid, local_address, [(address, size)])
