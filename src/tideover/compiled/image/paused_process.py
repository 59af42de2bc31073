"""A model's process while it waits in the stub of pause.c: its system calls and its memory."""

import contextlib
import ctypes
import enum
import fcntl
import os
import socket
import stat
import struct
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

# control.h has the same values.
DESCRIPTOR_VARIABLE = "TIDEOVER_CONTROL_DESCRIPTOR"
CONTROL_DESCRIPTOR, DIRECTORY_DESCRIPTOR = 1002, 1003
DIRECTORY_PATH = f"/proc/self/fd/{DIRECTORY_DESCRIPTOR}"
CONTROL_ADDRESS, CONTROL_SIZE = 0x200000000000, 0x8000000
SCRATCH_ADDRESS = CONTROL_ADDRESS + 0x2000
IDENTITIES_ADDRESS = CONTROL_ADDRESS + 0x10000
# Each slot holds one variable of the environment, as large as execve(2) allows.
VARIABLES_ADDRESS, VARIABLE_SIZE = CONTROL_ADDRESS + 0x200000, 0x20000
# The kernel's vDSO in a restored process.
VDSO_ADDRESS, VDSO_SIZE = CONTROL_ADDRESS + CONTROL_SIZE, 0x200000

WORD = struct.Struct("<q")
_COMMAND = struct.Struct("<7q")
_RESUME = -1
# The results of this many commands fit in the socket's buffer.
_MAX_BATCH_SIZE = 64
_MAX_VECTOR_COUNT = 1024  # IOV_MAX
_MAX_ERROR_NUMBER = 4095

_libc = ctypes.CDLL(None, use_errno=True)
for _function in (_libc.process_vm_readv, _libc.process_vm_writev):
    _function.restype = ctypes.c_ssize_t
    _function.argtypes = [ctypes.c_int, *[ctypes.c_size_t] * 5]

Ranges = NDArray[np.uint64]
"""Rows of an address and a byte count."""


class Call(enum.IntEnum):
    """The numbers of system calls on x86-64."""

    OPEN = 2
    CLOSE = 3
    LSEEK = 8
    MMAP = 9
    MPROTECT = 10
    MUNMAP = 11
    BRK = 12
    SIGACTION = 13
    MREMAP = 25
    MADVISE = 28
    GETITIMER = 36
    SETITIMER = 38
    FCNTL = 72
    FLOCK = 73
    CHDIR = 80
    UMASK = 95
    SIGALTSTACK = 131
    PRCTL = 157
    ARCH_PRCTL = 158
    SET_TID_ADDRESS = 218
    SET_ROBUST_LIST = 273
    GET_ROBUST_LIST = 274
    DUP3 = 292


class PausedProcess:
    """Waits for the process `pid` to enter the stub. Raises `ProcessLookupError` if it has ended.

    Attributes:
        stack_pointer: That of the stub's caller. `resume` returns there.
    """

    def __init__(self, pid: int, connection: socket.socket) -> None:
        self.pid = pid
        self.proc_directory = f"/proc/{pid}"
        self._connection = connection
        (self.stack_pointer,) = self._receive_words(1)

    def resume(self) -> None:
        """Let the process leave the stub."""
        self._send_commands([(_RESUME, self.stack_pointer)])

    def invoke(self, call: Call, *arguments: int) -> int:
        """Execute one system call. Raise `OSError` if it fails."""
        return self.invoke_all([(call, *arguments)])[0]

    def invoke_all(self, commands: Sequence[tuple[int, ...]]) -> list[int]:
        """Execute system calls in order, with few context switches."""
        results: list[int] = []
        for start in range(0, len(commands), _MAX_BATCH_SIZE):
            batch = commands[start : start + _MAX_BATCH_SIZE]
            self._send_commands(batch)
            for command, result in zip(batch, self._receive_words(len(batch)), strict=True):
                if -_MAX_ERROR_NUMBER <= result < 0:
                    call = f"{Call(command[0]).name.lower()}({', '.join(map(hex, command[1:]))})"
                    raise OSError(-result, f"{os.strerror(-result)} in {call}")
                results.append(result)
        return results

    def open_file(self, path: bytes, flags: int) -> int:
        """Return a new descriptor of the process."""
        try:
            return self.invoke(Call.OPEN, self.write_scratch(path + b"\0"), flags, 0o600)
        except OSError as error:
            raise OSError(error.errno, os.strerror(error.errno or 0), os.fsdecode(path)) from None

    def open_own_file(self, path: bytes, flags: int) -> int:
        """Like `open_file`, also if the file's mode has changed since its first open."""
        with contextlib.suppress(PermissionError):
            return self.open_file(path, flags)
        directory = os.open(os.path.dirname(path), os.O_RDONLY)
        try:
            fcntl.flock(directory, fcntl.LOCK_EX)  # Another rank may do the same.
            mode = stat.S_IMODE(os.stat(path).st_mode)
            os.chmod(path, mode | stat.S_IRUSR | stat.S_IWUSR)
            try:
                return self.open_file(path, flags)
            finally:
                os.chmod(path, mode)
        finally:
            os.close(directory)

    def write_scratch(self, data: bytes) -> int:
        """Copy `data` to `SCRATCH_ADDRESS`, and return that address."""
        self.write_bytes(SCRATCH_ADDRESS, data)
        return SCRATCH_ADDRESS

    def read_bytes(self, address: int, byte_count: int) -> bytes:
        """Return a part of the process's memory."""
        buffer = memoryview(bytearray(byte_count))
        self.read_ranges(np.array([[address, byte_count]], np.uint64), buffer)
        return bytes(buffer)

    def write_bytes(self, address: int, data: bytes) -> None:
        """Overwrite a writable part of the process's memory."""
        self.write_ranges(np.array([[address, len(data)]], np.uint64), memoryview(data))

    def read_ranges(self, ranges: Ranges, buffer: memoryview) -> None:
        """Concatenate the readable `ranges` in `buffer`."""
        self._transfer(_libc.process_vm_readv, ranges, buffer)

    def write_ranges(self, ranges: Ranges, buffer: memoryview) -> None:
        """Distribute `buffer` over the writable `ranges`."""
        self._transfer(_libc.process_vm_writev, ranges, buffer)

    def _transfer(self, function: Any, ranges: Ranges, buffer: memoryview) -> None:
        data, remaining = np.frombuffer(buffer, np.uint8), np.array(ranges, np.uint64, order="C")
        while len(remaining):
            ends = np.cumsum(remaining[:_MAX_VECTOR_COUNT, 1])
            local = np.array([data.ctypes.data, len(data)], np.uint64)
            count = function(self.pid, local.ctypes.data, 1, remaining.ctypes.data, len(ends), 0)
            if count <= 0:
                number = ctypes.get_errno()
                location = f"{function.__name__} at {int(remaining[0, 0]):#x}"
                raise OSError(number, f"{os.strerror(number)} in {location}")
            # One call copies 2 GiB at most.
            done_count = int(np.searchsorted(ends, count, side="right"))
            data, remaining = data[count:], remaining[done_count:]
            if partial_bytes := count - (int(ends[done_count - 1]) if done_count else 0):
                remaining[0, 0] += partial_bytes
                remaining[0, 1] -= partial_bytes

    def _send_commands(self, commands: Sequence[tuple[int, ...]]) -> None:
        data = b"".join(_COMMAND.pack(*(*command, *[0] * 6)[:7]) for command in commands)
        try:
            self._connection.sendall(data)
        except ConnectionError as error:
            raise ProcessLookupError from error

    def _receive_words(self, count: int) -> tuple[int, ...]:
        data = b""
        while missing_bytes := count * WORD.size - len(data):
            try:
                part = self._connection.recv(missing_bytes, socket.MSG_WAITALL)
            except ConnectionError:
                part = b""
            if not part:
                raise ProcessLookupError
            data += part
        return struct.unpack(f"<{count}q", data)
