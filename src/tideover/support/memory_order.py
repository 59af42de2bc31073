"""Orders the interpreter's accesses to memory that another process uses at the same time."""

import ctypes
import functools
import mmap
from collections.abc import Callable

from tideover.support.architecture import IS_AARCH64
from tideover.support.libc import PAGE_SIZE, Call, call_kernel

# dmb ish; ret, or mfence; ret
_FENCE_CODE = bytes.fromhex("bf3b03d5 c0035fd6" if IS_AARCH64 else "0faef0 c3")


def fence_memory() -> None:
    """Order every earlier load and store before every later one."""
    _load_fence()()


def fence_weak_memory() -> None:
    """Make earlier loads acquire and later stores release, as all do on x86-64."""
    if IS_AARCH64:
        fence_memory()


@functools.cache
def _load_fence() -> Callable[[], None]:
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    address = call_kernel(Call.MMAP, 0, PAGE_SIZE, mmap.PROT_WRITE, flags, -1, 0)
    ctypes.memmove(address, _FENCE_CODE, len(_FENCE_CODE))
    call_kernel(Call.MPROTECT, address, PAGE_SIZE, mmap.PROT_READ | mmap.PROT_EXEC)
    return ctypes.PYFUNCTYPE(None)(address)
