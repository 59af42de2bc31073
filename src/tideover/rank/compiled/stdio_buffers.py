"""Finds data that a stopped process has written to a C stream and not yet to its file."""

import contextlib
import ctypes
import os
import struct
from collections.abc import Iterator
from pathlib import Path

# glibc's `struct _IO_FILE` (bits/types/struct_FILE.h): _IO_write_base, _IO_write_ptr, _chain and
# _fileno. The layout is part of the 64-bit ABI.
_FILE = struct.Struct("32xQQ56xQi")
_POINTER = struct.Struct("Q")


def find_unflushed_file(pid: int, directory: Path) -> str | None:
    """Return the path, relative to `directory`, of a file below it that has such data.

    Only a process with the same C library as this one, and whose memory is readable, is examined.
    """
    prefix = f"{directory.resolve()}/"
    with contextlib.suppress(OSError, LookupError, ValueError):
        for descriptor in _iterate_unflushed_descriptors(pid):
            if (path := os.readlink(f"/proc/{pid}/fd/{descriptor}")).startswith(prefix):
                return path.removeprefix(prefix)
    return None


def _iterate_unflushed_descriptors(pid: int) -> Iterator[int]:
    own_address = ctypes.addressof(ctypes.c_void_p.in_dll(ctypes.CDLL("libc.so.6"), "_IO_list_all"))
    own_bases, bases = _read_libc_bases(os.getpid()), _read_libc_bases(pid)
    path = next(iter(own_bases))
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        list_address = own_address - own_bases[path] + bases[path]
        (address,) = _POINTER.unpack(os.pread(memory.fileno(), _POINTER.size, list_address))
        while address:
            start, end, address, descriptor = _FILE.unpack(
                os.pread(memory.fileno(), _FILE.size, address)
            )
            if end > start and descriptor >= 0:
                yield descriptor


def _read_libc_bases(pid: int) -> dict[bytes, int]:
    bases: dict[bytes, int] = {}
    for line in Path(f"/proc/{pid}/maps").read_bytes().splitlines():
        if (
            (path := line.split(maxsplit=5)[-1])
            .rpartition(b"/")[2]
            .startswith((b"libc.", b"libc-"))
        ):
            bases.setdefault(path, int(line.partition(b"-")[0], 16))
    return bases
