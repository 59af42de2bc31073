"""Loads the variant of the paging library that is the fastest on this processor."""

import ctypes
import functools
from collections.abc import Callable
from typing import Any, NamedTuple

from tideover.native import build
from tideover.native.functions import get_entry_symbol
from tideover.paging.kernel.hashing import DIGEST_BYTES, hash_page_range


class LibraryCode(NamedTuple):
    """The read-only segments, which work at any aligned address, and the callbacks' offsets."""

    memory: bytes
    offsets: dict[str, int]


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
def read_library_code() -> LibraryCode:
    """Return the library as a frozen process gets it."""
    # The agent needs no ELF reader, which would enlarge it.
    from elftools.elf.constants import P_FLAGS
    from elftools.elf.elffile import ELFFile
    from elftools.elf.sections import SymbolTableSection

    memory = b""
    with open(load_library()._name, "rb") as file:
        library = ELFFile(file)
        for segment in library.iter_segments("PT_LOAD"):
            if not segment["p_flags"] & P_FLAGS.PF_W:
                memory = memory.ljust(segment["p_vaddr"], b"\0") + segment.data()
        table = library.get_section_by_name(".dynsym")
        assert isinstance(table, SymbolTableSection)
        return LibraryCode(memory, {item.name: item["st_value"] for item in table.iter_symbols()})


def hash_pages(address: int, page_count: int) -> bytes:
    """Return the digests of the pages from `address` in this process."""
    digests = ctypes.create_string_buffer(page_count * DIGEST_BYTES)
    get_function(hash_page_range)(address, page_count, ctypes.addressof(digests))
    return digests.raw
