"""Finds data that a waiting process has written to a C or C++ stream and not yet to its file."""

import contextlib
import ctypes
import functools
import os
import re
import stat
import struct
from collections.abc import Iterator
from pathlib import Path

# glibc's `struct _IO_FILE` (bits/types/struct_FILE.h): _IO_write_base, _IO_write_ptr, _chain and
# _fileno. The layout is part of the 64-bit ABI.
_FILE = struct.Struct("32xQQ56xQi")
# libstdc++'s `basic_filebuf` (<fstream>) on x86-64: _M_out_beg, _M_out_cur, _M_file._M_cfile and
# _M_buf. It opens a `FILE`, and bypasses that stream's buffer.
_FILE_BUFFER = struct.Struct("32xQQ56xQ40xQ")
_FILE_POINTER_OFFSET = 104
_POINTER = struct.Struct("Q")
_SEARCH_BYTES = 1 << 20
# The search stops at this offset in each mapping, so that it does not read the model's arrays.
_MAX_SEARCH_OFFSET = 64 << 20


def find_unflushed_file(pid: int, directory: Path) -> str | None:
    """Return the path, relative to `directory`, of a file below it that has such data.

    Only a process with the same C library as this one, and whose memory is readable, is examined.
    """
    prefix = f"{directory.resolve()}/"
    with (
        # The memory of a process that has just died reads as empty.
        contextlib.suppress(OSError, LookupError, ValueError, struct.error),
        open(f"/proc/{pid}/mem", "rb", buffering=0) as file,
    ):
        for address, start, end, descriptor in _iterate_streams(pid, file.fileno()):
            link = Path(f"/proc/{pid}/fd/{descriptor}")
            if descriptor < 0 or not link.is_symlink():
                continue
            path = os.readlink(link)
            if not (path.startswith(prefix) and link.lstat().st_mode & stat.S_IWUSR):
                continue
            if end > start or (
                not start and _has_unflushed_owner(pid, file.fileno(), address, path)
            ):
                return path.removeprefix(prefix)
    return None


def _iterate_streams(pid: int, memory: int) -> Iterator[tuple[int, int, int, int]]:
    """Yield each `FILE`'s address, the bounds of its unwritten data, and its descriptor."""
    own_address = ctypes.addressof(ctypes.c_void_p.in_dll(ctypes.CDLL("libc.so.6"), "_IO_list_all"))
    own_bases, bases = _read_libc_bases(os.getpid()), _read_libc_bases(pid)
    path = next(iter(own_bases))
    list_address = own_address - own_bases[path] + bases[path]
    (address,) = _POINTER.unpack(os.pread(memory, _POINTER.size, list_address))
    while address:
        start, end, next_address, descriptor = _FILE.unpack(os.pread(memory, _FILE.size, address))
        yield address, start, end, descriptor
        address = next_address


def _has_unflushed_owner(pid: int, memory: int, file_address: int, path: str) -> bool:
    for address in _find_pointers(pid, file_address, path):
        with contextlib.suppress(OSError, struct.error):  # Not every pointer is in a filebuf.
            data = os.pread(memory, _FILE_BUFFER.size, address - _FILE_POINTER_OFFSET)
            start, end, pointer, buffer = _FILE_BUFFER.unpack(data)
            if pointer == file_address and 0 < buffer == start < end:
                return True
    return False


@functools.lru_cache(maxsize=1024)
def _find_pointers(pid: int, target: int, _path: str) -> list[int]:
    """Search the stack, the heap and the static data. `_path` is part of the cache's key."""
    addresses, executable, previous_name = [], os.readlink(f"/proc/{pid}/exe"), ""
    pattern = re.compile(re.escape(_POINTER.pack(target)))
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for line in os.fsdecode(Path(f"/proc/{pid}/maps").read_bytes()).splitlines():
            bounds, permissions, _, _, _, name = [*line.split(maxsplit=5), ""][:6]
            # The unnamed mapping after the executable holds its zero-initialised data.
            is_searched = (name or previous_name) in ("[stack]", "[heap]", executable)
            previous_name = name
            if not (is_searched and "w" in permissions):
                continue
            start, end = (int(item, 16) for item in bounds.split("-"))
            for offset in range(start, min(end, start + _MAX_SEARCH_OFFSET), _SEARCH_BYTES):
                data = os.pread(memory.fileno(), min(_SEARCH_BYTES, end - offset), offset)
                addresses += [offset + match.start() for match in pattern.finditer(data)]
    return addresses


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
