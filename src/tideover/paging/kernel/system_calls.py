"""System calls without the C library. Each returns the negated error number if it fails."""

from tideover.native.functions import call_system, native
from tideover.support.call_numbers import Call

_MMAP, _MUNMAP, _CLOSE = int(Call.MMAP), int(Call.MUNMAP), int(Call.CLOSE)
_OPENAT, _AT_FDCWD, _O_RDONLY = int(Call.OPENAT), -100, 0


@native
def map_memory(
    address: int, size: int, access: int, flags: int, descriptor: int, offset: int
) -> int:
    return call_system(_MMAP, address, size, access, flags, descriptor, offset)


@native
def unmap_memory(address: int, size: int) -> None:
    """Do nothing unless `address` is the result of a successful `map_memory`."""
    if address > 0:
        call_system(_MUNMAP, address, size, 0, 0, 0, 0)


@native
def open_file(path: int) -> int:
    """Open the file with the C string `path` for reading."""
    return call_system(_OPENAT, _AT_FDCWD, path, _O_RDONLY, 0, 0, 0)


@native
def close_descriptor(descriptor: int) -> None:
    """Do nothing if `descriptor` is negative."""
    if descriptor >= 0:
        call_system(_CLOSE, descriptor, 0, 0, 0, 0, 0)
