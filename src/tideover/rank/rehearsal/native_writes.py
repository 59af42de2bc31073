"""Lets native code in a replica open a file for writing, by giving it a copy in memory."""

import ctypes
import os
import platform
import signal
from typing import Any

from tideover.system_calls import create_memory_file

# The total size of the copies, above which the replica exits.
MAX_COPIED_BYTES = 256 << 20
# The word indices in `ucontext_t` of a system call's first three arguments, and of its result.
_REGISTER_INDICES = {"x86_64": (13, 14, 17, 18), "aarch64": (23, 24, 25, 23)}
_SYSTEM_CALL_OFFSET = 24  # Of `si_syscall` in `siginfo_t`.
_SA_SIGINFO = 4
_Handler = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.c_size_t, ctypes.POINTER(ctypes.c_int64))

_handlers: list[object] = []


class _SignalAction(ctypes.Structure):
    _fields_ = (
        ("handler", _Handler),
        ("mask", ctypes.c_char * 128),
        ("flags", ctypes.c_int),
        ("restorer", ctypes.c_void_p),
    )


def redirect_native_writes(openat_number: int, output_directory: str) -> None:
    """Emulate a trapped openat(2) below `output_directory`, and exit at any other trapped call."""
    *argument_indices, result_index = _REGISTER_INDICES[platform.machine()]
    copies: dict[bytes, int] = {}

    def open_copy(directory: int, path_address: int, flags: int) -> int:
        path = ctypes.string_at(path_address)
        if ctypes.c_int(directory).value >= 0:
            path = os.path.join(b"/proc/self/fd/%d" % directory, path)
        if not (path := os.path.realpath(path)).startswith(os.fsencode(f"{output_directory}/")):
            os._exit(0)
        if flags & (os.O_TRUNC | os.O_EXCL):
            copies[path] = create_memory_file("tideover-rehearsal")
        elif path not in copies:
            copy = create_memory_file("tideover-rehearsal")
            if os.path.exists(path) or not flags & os.O_CREAT:
                if (
                    os.path.getsize(path) + sum(map(os.path.getsize, copies.values()))
                    > MAX_COPIED_BYTES
                ):
                    os._exit(0)
                with open(path, "rb") as source:
                    while data := source.read(1 << 20):
                        os.write(copy, data)
            copies[path] = copy
        os.lseek(copies[path], 0, os.SEEK_END if flags & os.O_APPEND else os.SEEK_SET)
        return os.dup(copies[path])

    def handle_trap(signal_number: int, information: int, registers: Any) -> None:
        if ctypes.c_int.from_address(information + _SYSTEM_CALL_OFFSET).value != openat_number:
            os._exit(0)
        try:
            registers[result_index] = open_copy(*(registers[index] for index in argument_indices))
        except OSError as error:
            registers[result_index] = -(error.errno or 1)

    _handlers.append(handler := _Handler(handle_trap))
    action = _SignalAction(handler=handler, flags=_SA_SIGINFO)
    ctypes.CDLL(None).sigaction(signal.SIGSYS, ctypes.byref(action), None)
