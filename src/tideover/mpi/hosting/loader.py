"""Loads the data plane's library at a given address. The dynamic linker never learns of it."""

import ctypes
import functools
import struct
from typing import NamedTuple

from elftools.elf.constants import P_FLAGS
from elftools.elf.elffile import ELFFile
from elftools.elf.relocation import RelocationSection
from elftools.elf.sections import SymbolTableSection

from tideover.mpi.data_plane.dispatch import attach_engine, enter_engine
from tideover.native import build
from tideover.native.functions import get_entry_symbol
from tideover.support.alignment import round_up
from tideover.support.libc import PAGE_SIZE

_WORD = struct.Struct("<q")


class EngineImage(NamedTuple):
    """The library's memory before relocation. All numbers are offsets in `memory`.

    Attributes:
        relocations: The offset of each word that holds an address, and that of its target.
        imports_offset: The client's `Import` table, which lists the C library's functions.
    """

    memory: bytes
    relocations: list[tuple[int, int]]
    code_pages: range
    imports_offset: int
    attach_offset: int
    entry_offset: int

    def load(self, address: int) -> None:
        memory = bytearray(self.memory)
        for offset, target in self.relocations:
            _WORD.pack_into(memory, offset, address + target)
        ctypes.memmove(address, bytes(memory), len(memory))


@functools.cache
def read_engine_image() -> EngineImage:
    memory, code_pages = bytearray(), range(0)
    relocations: list[tuple[int, int]] = []
    imports: list[tuple[int, str]] = []
    with build.build_library().open("rb") as file:
        library = ELFFile(file)
        for segment in library.iter_segments("PT_LOAD"):
            start = segment["p_vaddr"]
            memory += bytes(start - len(memory)) + segment.data().ljust(segment["p_memsz"], b"\0")
            if segment["p_flags"] & P_FLAGS.PF_X:
                code_pages = range(start & -PAGE_SIZE, round_up(len(memory), PAGE_SIZE))
        table = library.get_section_by_name(".dynsym")
        assert isinstance(table, SymbolTableSection)
        symbols = list(table.iter_symbols())
        sections = (item for item in library.iter_sections() if isinstance(item, RelocationSection))
        # A position-independent library has only words that hold a symbol's address plus an addend.
        for relocation in (item for section in sections for item in section.iter_relocations()):
            symbol, offset = symbols[relocation["r_info_sym"]], relocation["r_offset"]
            if symbol.name and symbol["st_shndx"] == "SHN_UNDEF":
                imports.append((offset, symbol.name))
            else:
                relocations.append((offset, symbol["st_value"] + relocation["r_addend"]))
    imports_offset = round_up(len(memory), 16)
    memory += bytes(imports_offset + 16 * (len(imports) + 1) - len(memory))
    for index, (offset, name) in enumerate(imports):
        entry = imports_offset + 16 * index
        relocations += [(entry, offset), (entry + 8, len(memory))]
        memory += name.encode() + b"\0"
    values = {symbol.name: symbol["st_value"] for symbol in symbols}
    return EngineImage(
        bytes(memory),
        relocations,
        code_pages,
        imports_offset,
        values[get_entry_symbol(attach_engine)],
        values[get_entry_symbol(enter_engine)],
    )
