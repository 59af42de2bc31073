"""The Linux calls that `mmap` lacks: huge pages for memory files, and mappings at a set address."""

import mmap
import os

from tideover.support.alignment import round_up
from tideover.support.libc import Call, call_kernel, get_address

HUGE_PAGE_BYTES = 2 << 20

_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000
_MADV_COLLAPSE = 25


class AlignedMemory(mmap.mmap):
    """Private memory that has `byte_count` bytes from a huge page boundary on.

    Whatever is mapped over it is unmapped with it.

    Attributes:
        start: The boundary's offset.
        address: The boundary's address.
    """

    start: int
    address: int

    def __new__(cls, byte_count: int) -> "AlignedMemory":
        flags = mmap.MAP_PRIVATE | _MAP_NORESERVE
        memory = super().__new__(cls, -1, byte_count + HUGE_PAGE_BYTES, flags=flags)
        address = get_address(memory)
        memory.address = round_up(address, HUGE_PAGE_BYTES)
        memory.start = memory.address - address
        return memory


def map_file_at(address: int, byte_count: int, flags: int, descriptor: int, offset: int) -> None:
    """Atomically replace the mapping at `address`."""
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    call_kernel(Call.MMAP, address, byte_count, protection, flags | _MAP_FIXED, descriptor, offset)


def map_file(descriptor: int, byte_count: int, *, is_populated: bool) -> memoryview:
    """Return a shared mapping that is aligned for the file's huge pages."""
    memory = AlignedMemory(byte_count)
    flags = mmap.MAP_SHARED | (mmap.MAP_POPULATE if is_populated else 0)
    map_file_at(memory.address, byte_count, flags, descriptor, 0)
    return memoryview(memory)[memory.start : memory.start + byte_count]


def allocate_huge_pages(descriptor: int, start: int, end: int) -> bool:
    """Back the whole huge pages of a memory file's unused range. Return whether the kernel could.

    Unlike MADV_HUGEPAGE, MADV_COLLAPSE (Linux 6.1) works with the default `shmem_enabled`.
    """
    start, end = round_up(start, HUGE_PAGE_BYTES), end - end % HUGE_PAGE_BYTES
    if (byte_count := end - start) <= 0:
        return False
    for offset in range(start, end, HUGE_PAGE_BYTES):
        os.pwrite(descriptor, b"\0", offset)  # The kernel does not collapse an empty range.
    with AlignedMemory(byte_count) as memory:
        map_file_at(memory.address, byte_count, mmap.MAP_SHARED, descriptor, start)
        try:  # mmap.madvise would hold the interpreter's lock.
            call_kernel(Call.MADVISE, memory.address, byte_count, _MADV_COLLAPSE)
        except OSError:
            return False
    return True
