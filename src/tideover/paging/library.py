"""Loads the variant of the paging library that is the fastest on this processor."""

import ctypes
import functools
import struct
from collections.abc import Callable
from typing import Any

from tideover.native import build
from tideover.native.functions import get_entry_symbol
from tideover.paging.kernel.hashing import DIGEST_BYTES, hash_page_range

_ELF_HEADER = struct.Struct("32xQ16xH")  # e_phoff and e_phnum
_SEGMENT_HEADER = struct.Struct("II8xQ8xQ16x")  # p_type, p_flags, p_vaddr and p_filesz
_PT_LOAD, _PF_W = 1, 2


@functools.cache
def load_library(variant: build.Library | None = None) -> ctypes.CDLL:
    """A checkout compiles the library first, so call this before a sandbox makes it read-only."""
    variant = variant or build.list_supported_paging_variants()[0]
    return ctypes.CDLL(str(build.build_library(variant)))


@functools.cache
def get_function(
    function: Callable[..., Any], variant: build.Library | None = None
) -> Callable[..., int]:
    """Return the compiled callback `function`, which takes integers and runs without the GIL."""
    library = load_library(variant) if variant else load_library()
    prototype = ctypes.CFUNCTYPE(ctypes.c_int64, *[ctypes.c_int64] * function.__code__.co_argcount)
    return prototype((get_entry_symbol(function), library))


@functools.cache
def read_library_code() -> bytes:
    """Return the library's read-only segments, which work at any aligned address."""
    start, code = _locate_function(hash_page_range)[0], b""
    offset, count = _ELF_HEADER.unpack(ctypes.string_at(start, _ELF_HEADER.size))
    headers = ctypes.string_at(start + offset, count * _SEGMENT_HEADER.size)
    for kind, flags, address, size in _SEGMENT_HEADER.iter_unpack(headers):
        if kind == _PT_LOAD and not flags & _PF_W:
            code = code.ljust(address, b"\0") + ctypes.string_at(start + address, size)
    return code


@functools.cache
def get_code_offset(function: Callable[..., Any]) -> int:
    """Return the offset of the callback `function` in the result of `read_library_code`."""
    start, address = _locate_function(function)
    return address - start


def _locate_function(function: Callable[..., Any]) -> tuple[int, int]:
    """Return the address of the library in this process, and that of its callback `function`."""
    info = (ctypes.c_int64 * 4)()  # Dl_info
    ctypes.CDLL(None).dladdr(get_function(function), info)
    return info[1], info[3]


def hash_pages(address: int, page_count: int) -> bytes:
    """Return the digests of the pages from `address` in this process."""
    digests = ctypes.create_string_buffer(page_count * DIGEST_BYTES)
    get_function(hash_page_range)(address, page_count, ctypes.addressof(digests))
    return digests.raw
