"""The Linux calls that `mmap` lacks: huge pages for memory files, and aligned mappings."""

import ctypes
import mmap
import os
import weakref

from tideover.support.alignment import round_up
from tideover.support.libc import Call, call_kernel

HUGE_PAGE_BYTES = 2 << 20

_MAP_FIXED, _PROT_NONE = 0x10, 0
_MADV_COLLAPSE = 25


def _map_aligned(descriptor: int, offset: int, byte_count: int, flags: int) -> int:
    """Return the address of a shared mapping that starts at a huge page boundary."""
    # Memory that is inaccessible or shared is not charged, even with strict overcommit.
    size, access = round_up(byte_count, mmap.PAGESIZE), mmap.PROT_READ | mmap.PROT_WRITE
    anonymous, flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, flags | mmap.MAP_SHARED | _MAP_FIXED
    start = call_kernel(Call.MMAP, 0, size + HUGE_PAGE_BYTES, _PROT_NONE, anonymous, -1, 0)
    address = round_up(start, HUGE_PAGE_BYTES)
    if address > start:
        call_kernel(Call.MUNMAP, start, address - start)
    call_kernel(Call.MUNMAP, address + size, start + HUGE_PAGE_BYTES - address)
    try:
        return call_kernel(Call.MMAP, address, size, access, flags, descriptor, offset)
    except OSError:
        call_kernel(Call.MUNMAP, address, size)
        raise


def map_file(descriptor: int, byte_count: int, *, is_populated: bool) -> memoryview:
    """Return a shared mapping that is aligned for the file's huge pages. It ends with its views."""
    address = _map_aligned(descriptor, 0, byte_count, mmap.MAP_POPULATE if is_populated else 0)
    memory = (ctypes.c_ubyte * byte_count).from_address(address)
    weakref.finalize(memory, call_kernel, Call.MUNMAP, address, byte_count).atexit = False
    return memoryview(memory).cast("B")


def allocate_huge_pages(descriptor: int, start: int, end: int) -> bool:
    """Back the whole huge pages of a memory file's unused range. Return whether the kernel could.

    Unlike MADV_HUGEPAGE, MADV_COLLAPSE (Linux 6.1) works with the default `shmem_enabled`.
    """
    start, end = round_up(start, HUGE_PAGE_BYTES), end - end % HUGE_PAGE_BYTES
    if (byte_count := end - start) <= 0:
        return False
    for offset in range(start, end, HUGE_PAGE_BYTES):
        os.pwrite(descriptor, b"\0", offset)  # The kernel does not collapse an empty range.
    try:
        address = _map_aligned(descriptor, start, byte_count, 0)
        try:  # mmap.madvise would hold the interpreter's lock.
            call_kernel(Call.MADVISE, address, byte_count, _MADV_COLLAPSE)
        finally:
            call_kernel(Call.MUNMAP, address, byte_count)
    except OSError:
        return False
    return True
