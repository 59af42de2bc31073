"""Handles the system calls that a replica's filter traps: native code may open an output file."""

import ctypes
import platform
import signal
from collections.abc import Callable
from typing import Any

from tideover.native.functions import retain_object
from tideover.rank.rehearsal.output_overlay import OutputOverlay, resolve_path

# The word indices in `ucontext_t` of a system call's first three arguments, and of its result.
_REGISTER_INDICES = {"x86_64": (13, 14, 17, 18), "aarch64": (23, 24, 25, 23)}
_SYSTEM_CALL_OFFSET = 24  # Of `si_syscall` in `siginfo_t`.
_SA_SIGINFO = 4
_Handler = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.c_size_t, ctypes.POINTER(ctypes.c_int64))


class _SignalAction(ctypes.Structure):
    _fields_ = (
        ("handler", _Handler),
        ("mask", ctypes.c_char * 128),
        ("flags", ctypes.c_int),
        ("restorer", ctypes.c_void_p),
    )


def redirect_native_writes(
    openat_number: int, overlay: OutputOverlay, abort: Callable[[str], None]
) -> None:
    """Answer a trapped openat(2) from `overlay`, and call `abort` at any other trapped call."""
    *argument_indices, result_index = _REGISTER_INDICES[platform.machine()]

    def handle_trap(signal_number: int, information: int, registers: Any) -> None:
        number = ctypes.c_int.from_address(information + _SYSTEM_CALL_OFFSET).value
        if number != openat_number:
            abort(f"a step started a process, or had another outside effect (system call {number})")
        directory, path_address, flags = (registers[index] for index in argument_indices)
        try:
            path = resolve_path(ctypes.string_at(path_address), ctypes.c_int(directory).value)
            registers[result_index] = overlay.open_for_writing(path, ctypes.c_int(flags).value)
        except OSError as error:
            registers[result_index] = -(error.errno or 1)

    retain_object(handler := _Handler(handle_trap))
    action = _SignalAction(handler=handler, flags=_SA_SIGINFO)
    ctypes.CDLL(None).sigaction(signal.SIGSYS, ctypes.byref(action), None)
