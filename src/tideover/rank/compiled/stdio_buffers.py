"""Finds data that a waiting process has written to a C or C++ stream and not yet to its file."""

import contextlib
import ctypes
import functools
import io
import os
import re
import struct
from collections.abc import Iterator
from pathlib import Path

from tideover.rank.compiled.process_files import iterate_writable_descriptors, list_mappings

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
# The memory of a process that has just died reads as empty.
_INSPECTION_ERRORS = (OSError, LookupError, ValueError, struct.error)


def find_unflushed_file(pid: int, directory: Path) -> str | None:
    """Return the path, relative to `directory`, of a file below it that has such data.

    Only a process with the same C library as this one, and whose memory is readable, is examined.
    """
    root = directory.resolve()
    with contextlib.suppress(*_INSPECTION_ERRORS), _open_memory(pid) as memory:
        paths = dict(iterate_writable_descriptors(pid))
        for address, start, end, descriptor in _iterate_streams(pid, memory.fileno()):
            if (path := paths.get(descriptor)) is None or not path.is_relative_to(root):
                continue
            if end > start or (
                not start and _has_unflushed_owner(pid, memory.fileno(), address, path)
            ):
                return str(path.relative_to(root))
    return None


def list_stream_paths(pid: int) -> set[Path]:
    """Return the files that `find_unflushed_file` can examine."""
    with contextlib.suppress(*_INSPECTION_ERRORS), _open_memory(pid) as memory:
        descriptors = {stream[-1] for stream in _iterate_streams(pid, memory.fileno())}
        return {path for item, path in iterate_writable_descriptors(pid) if item in descriptors}
    return set()


def _open_memory(pid: int) -> io.FileIO:
    return io.FileIO(f"/proc/{pid}/mem")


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


def _has_unflushed_owner(pid: int, memory: int, file_address: int, path: Path) -> bool:
    for address in _find_pointers(pid, file_address, path):
        with contextlib.suppress(OSError, struct.error):  # Not every pointer is in a filebuf.
            data = os.pread(memory, _FILE_BUFFER.size, address - _FILE_POINTER_OFFSET)
            start, end, pointer, buffer = _FILE_BUFFER.unpack(data)
            if pointer == file_address and 0 < buffer == start < end:
                return True
    return False


@functools.lru_cache(maxsize=1024)
def _find_pointers(pid: int, target: int, _path: Path) -> list[int]:
    """Search the stack, the heap and the static data. `_path` is part of the cache's key."""
    addresses, executable, previous_name = [], os.readlink(f"/proc/{pid}/exe"), ""
    pattern = re.compile(re.escape(_POINTER.pack(target)))
    with _open_memory(pid) as memory:
        for start, end, permissions, name, *_ in list_mappings(pid):
            # The unnamed mapping after the executable holds its zero-initialised data.
            is_searched = (name or previous_name) in ("[stack]", "[heap]", executable)
            previous_name = name
            if not (is_searched and "w" in permissions):
                continue
            for offset in range(start, min(end, start + _MAX_SEARCH_OFFSET), _SEARCH_BYTES):
                data = os.pread(memory.fileno(), min(_SEARCH_BYTES, end - offset), offset)
                addresses += [offset + match.start() for match in pattern.finditer(data)]
    return addresses


def _read_libc_bases(pid: int) -> dict[str, int]:
    bases: dict[str, int] = {}
    for mapping in list_mappings(pid):
        if os.path.basename(mapping.name).startswith(("libc.", "libc-")):
            bases.setdefault(mapping.name, mapping.start)
    return bases
