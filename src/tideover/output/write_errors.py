"""Reports the failed writes that C's streams and Python's finalisers would ignore."""

import ctypes
import errno
import io
import os
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from tideover.errors import ProgramError

_STORAGE_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO)
# `dev_mode` is the fourth int of `PyConfig` (cpython/initconfig.h) in Python 3.11 and 3.12.
_DEV_MODE_OFFSET = 3 * ctypes.sizeof(ctypes.c_int)
# The word indices of `_IO_write_base`, `_IO_write_ptr`, `_chain` and `_mode` in glibc's
# `struct _IO_FILE`, which is part of the 64-bit ABI.
_WRITE_BASE, _WRITE_POINTER, _CHAIN, _MODE = 4, 5, 13, 24

_libc = ctypes.CDLL(None, use_errno=True)
_libc.ferror.argtypes = _libc.fileno.argtypes = [ctypes.c_void_p]


def _view_words(symbol: str, word_count: int) -> memoryview:
    return memoryview((ctypes.c_uint64 * word_count).in_dll(_libc, symbol)).cast("B").cast("Q")


_STANDARD_SYMBOLS = ("_IO_2_1_stderr_", "_IO_2_1_stdout_", "_IO_2_1_stdin_")
_first_stream = _view_words("_IO_list_all", 1)
_stderr, _stdout, _stdin = (_view_words(symbol, _MODE + 1) for symbol in _STANDARD_SYMBOLS)
# The list of streams in a process that has opened no other.
_STANDARD_CHAIN = (
    *(ctypes.addressof(ctypes.c_char.in_dll(_libc, symbol)) for symbol in _STANDARD_SYMBOLS),
    0,
)


def may_have_buffered_data() -> bool:
    """Return False if no C stream needs a flush. With cold caches a foreign call is slow."""
    return (
        (_first_stream[0], _stderr[_CHAIN], _stdout[_CHAIN], _stdin[_CHAIN]) != _STANDARD_CHAIN
        or _stdout[_WRITE_POINTER] != _stdout[_WRITE_BASE]
        or _stderr[_WRITE_POINTER] != _stderr[_WRITE_BASE]
        or 1 in (_stdout[_MODE] & 0xFFFFFFFF, _stderr[_MODE] & 0xFFFFFFFF)  # Wide characters.
    )


def flush_c_streams() -> None:
    """Flush all C streams. Raise `ProgramError` if the storage refuses data, which glibc drops."""
    if not may_have_buffered_data():
        return
    if _libc.fflush(None) and (error_number := ctypes.get_errno()) in _STORAGE_ERRORS:
        paths = [os.readlink(f"/proc/self/fd/{item}") for item in iterate_failed_descriptors()]
        raise create_write_error(", ".join(map(repr, paths)), os.strerror(error_number))


def iterate_c_streams() -> Iterator[tuple[int, int]]:
    """Yield the address and the descriptor of each C stream of a file."""
    address = ctypes.c_void_p.in_dll(_libc, "_IO_list_all").value
    while address:
        if (descriptor := _libc.fileno(address)) >= 0:
            yield address, descriptor
        address = ctypes.c_void_p.from_address(address + 8 * _CHAIN).value


def iterate_failed_descriptors() -> Iterator[int]:
    """Yield the descriptor of each C stream whose error indicator is set."""
    return (descriptor for address, descriptor in iterate_c_streams() if _libc.ferror(address))


def create_write_error(name: str, reason: str) -> ProgramError:
    """Return the error for the file `name`."""
    return ProgramError(
        f"buffered data could not be written to {name}: {reason}. Free space in the node's work "
        "directory, and resume the job"
    )


def report_finalizer_errors(handle_error: Callable[[ProgramError], None]) -> None:
    """Call `handle_error` if a file that is closed by its finaliser loses its data.

    An example is `open(path, "w").write(text)` on a full disk.
    """
    default_hook = sys.unraisablehook

    def handle_unraisable(details: Any) -> None:
        error = details.exc_value
        if isinstance(error, OSError) and error.errno in _STORAGE_ERRORS:
            name = getattr(details.object, "name", None)
            handle_error(create_write_error(repr(str(name)) if name else "a file", str(error)))
        elif not isinstance(details.object, io.IOBase):
            default_hook(details)

    sys.unraisablehook = handle_unraisable
    if sys.version_info < (3, 13):  # These versions call the hook for a file only in this mode.
        get_configuration = ctypes.PYFUNCTYPE(ctypes.c_void_p)(("_Py_GetConfig", ctypes.pythonapi))
        ctypes.c_int.from_address(get_configuration() + _DEV_MODE_OFFSET).value = 1


def is_disk_full(directory: Path) -> bool:
    """Return whether no block is left. Libraries and child processes ignore errors at exit."""
    try:
        status = os.statvfs(directory)
    except FileNotFoundError:
        return False
    return status.f_blocks > 0 and status.f_bavail == 0
