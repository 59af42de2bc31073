"""The loaded shared objects: their variables, and the slots through which they call functions."""

import ctypes
import mmap
import os
import re
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from tideover.rank.compiled.process_files import list_mappings

# From elf.h and dlfcn.h.
_DT_PLTRELSZ, _DT_STRTAB, _DT_SYMTAB, _DT_RELA, _DT_RELASZ = 2, 5, 6, 7, 8
_DT_STRSZ, _DT_JMPREL = 10, 23
_SLOT_RELOCATIONS = (6, 7, 1025, 1026)  # GLOB_DAT and JUMP_SLOT, on x86-64 and on AArch64.
_STT_OBJECT = 1
_RTLD_DI_TLS_MODID, _RTLD_DI_TLS_DATA = 9, 10
_RELOCATION = np.dtype([("offset", "u8"), ("type", "u4"), ("symbol", "u4"), ("addend", "i8")])
_SYMBOL = np.dtype(
    [("name", "u4"), ("info", "u1"), ("other", "u1"), ("section", "u2"), ("value", "u8"),
     ("size", "u8")]
)  # fmt: skip
_DATA_SECTIONS = (".data", ".bss", ".ldata", ".lbss")

Bytes = NDArray[np.uint8]
Words = NDArray[np.int64]

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mprotect.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


class _LinkMap(ctypes.Structure):
    _fields_ = (
        ("base", ctypes.c_size_t),
        ("path", ctypes.c_char_p),
        ("dynamic", ctypes.c_size_t),
        ("next", ctypes.c_size_t),
    )


class StaticVariable(NamedTuple):
    """`offset` is from the object's base. `symbol` is empty for data that has none."""

    symbol: str
    offset: int
    byte_count: int


class ObjectLayout(NamedTuple):
    variables: list[StaticVariable]
    is_stripped: bool
    image_bytes: int
    thread_local_bytes: int


class SharedObject(NamedTuple):
    """`handle` is what dlopen(3) returns. The executable has an empty `path`."""

    handle: int
    base: int
    path: str
    dynamic: int

    @property
    def name(self) -> str:
        return os.path.basename(self.path)

    def has_symbol(self, pattern: bytes) -> bool:
        """Return whether the object imports or exports a symbol whose name ends with `pattern`."""
        return re.search(b"(?:%s)\0" % pattern, self._read_strings()) is not None

    def list_slots(self, names: Mapping[str, int]) -> Iterator[tuple[int, int]]:
        """Yield the address of each slot for a function in `names`, and that name's value."""
        tags, strings = self._read_tags(), self._read_strings()
        values = {
            match.start(): value
            for name, value in names.items()
            for match in re.finditer(name.encode() + b"\0", strings)
        }
        for table_tag, size_tag in ((_DT_JMPREL, _DT_PLTRELSZ), (_DT_RELA, _DT_RELASZ)):
            if not (values and tags.get(size_tag)):
                continue
            slots = view_memory(self._locate(tags[table_tag]), tags[size_tag]).view(_RELOCATION)
            slots = slots[np.isin(slots["type"], _SLOT_RELOCATIONS)]
            table_bytes = (int(slots["symbol"].max(initial=0)) + 1) * _SYMBOL.itemsize
            symbols = view_memory(self._locate(tags[_DT_SYMTAB]), table_bytes).view(_SYMBOL)
            offsets = symbols["name"][slots["symbol"]]
            for index in np.flatnonzero(np.isin(offsets, list(values))):
                yield self.base + int(slots["offset"][index]), values[int(offsets[index])]

    def read_layout(self) -> ObjectLayout:
        """Read the file. The variables cover all writable data but the padding between symbols."""
        from elftools.elf.elffile import ELFFile

        with open(self.path, "rb") as stream:
            file: Any = ELFFile(stream)
            sections = {section.name: section for section in file.iter_sections()}
            table = sections.get(".symtab", sections.get(".dynsym"))
            symbols = np.frombuffer(table.data() if table else b"", _SYMBOL)
            strings = table.stringtable.data() if table else b""
            segments = [segment.header for segment in file.iter_segments()]
        is_stripped = not np.any(symbols["info"] == _STT_OBJECT)  # It has no local variable.
        symbols = np.sort(symbols[symbols["info"] & 15 == _STT_OBJECT], order="value")
        variables = []
        for section in filter(None, map(sections.get, _DATA_SECTIONS)):
            offset = section["sh_addr"]
            end = offset + section["sh_size"]
            for name_offset, *_, start, size in symbols.tolist():
                if offset <= start < end and size:
                    if is_stripped and offset < start:
                        variables.append(StaticVariable("", offset, start - offset))
                    name = strings[name_offset : strings.index(0, name_offset)]
                    variables.append(StaticVariable(os.fsdecode(name), start, size))
                    offset = start + size
            if is_stripped and offset < end:
                variables.append(StaticVariable("", offset, end - offset))
        return ObjectLayout(
            variables,
            is_stripped,
            max(item.p_vaddr + item.p_memsz for item in segments),
            sum(item.p_memsz for item in segments if item.p_type == "PT_TLS"),
        )

    def compute_layout_digest(self, *, is_stripped: bool) -> int:
        """Hash the addresses of the sections and symbols. With `is_stripped`, hash the code too."""
        from elftools.elf.elffile import ELFFile

        hasher = xxhash.xxh3_64()
        with open(self.path, "rb") as stream:
            file: Any = ELFFile(stream)
            for section in file.iter_sections():
                if section["sh_addr"]:
                    hasher.update(b"%d %d " % (section["sh_addr"], section["sh_size"]))
                if section.name in (".symtab", ".strtab", ".dynsym", ".dynstr") or (
                    is_stripped and section.name == ".text"
                ):
                    hasher.update(section.data())
        return hasher.intdigest()

    def read_constants(self) -> bytes:
        """Return the section `.rodata` of the file."""
        from elftools.elf.elffile import ELFFile

        with open(self.path, "rb") as stream:
            file: Any = ELFFile(stream)
            return section.data() if (section := file.get_section_by_name(".rodata")) else b""

    def locate_thread_locals(self) -> int:
        """Return the address of the calling thread's block, or 0 if it has not used that yet."""
        address = ctypes.c_size_t()
        _libc.dlinfo(ctypes.c_void_p(self.handle), _RTLD_DI_TLS_DATA, ctypes.byref(address))
        return address.value

    def allocate_thread_locals(self) -> int:
        """Return the address of the calling thread's block, which this creates if necessary."""
        index = (ctypes.c_size_t * 2)()
        _libc.dlinfo(ctypes.c_void_p(self.handle), _RTLD_DI_TLS_MODID, index)
        get_address = _libc["__tls_get_addr"]
        get_address.restype = ctypes.c_size_t
        return int(get_address(index)) if index[0] else 0

    def _read_tags(self) -> dict[int, int]:
        tags, address = {}, self.dynamic
        while (entry := (ctypes.c_size_t * 2).from_address(address))[0]:
            tags[entry[0]], address = entry[1], address + ctypes.sizeof(entry)
        return tags

    def _read_strings(self) -> bytes:
        tags = self._read_tags()
        return ctypes.string_at(self._locate(tags[_DT_STRTAB]), tags[_DT_STRSZ])

    def _locate(self, value: int) -> int:
        """The loader relocates the dynamic section only if that is writable."""
        return value if value >= self.base else self.base + value


def list_shared_objects() -> list[SharedObject]:
    """Return the objects in the order of their loading."""
    objects, handle = [], _libc._handle
    while handle:
        entry = _LinkMap.from_address(handle)
        objects.append(SharedObject(handle, entry.base, os.fsdecode(entry.path), entry.dynamic))
        handle = entry.next
    return objects


def write_slots(slots: list[tuple[int, int]]) -> list[tuple[int, int]]:
    """Store each value at its address, which may be read-only. Return the previous values."""
    read_only = [
        item for item in (list_mappings(os.getpid()) if slots else ()) if item.permissions == "r--p"
    ]
    previous_slots = []
    for address, value in slots:
        page = address - address % mmap.PAGESIZE
        is_protected = any(item.start <= page < item.end for item in read_only)
        if is_protected:
            protect_memory(page, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE)
        slot = ctypes.c_size_t.from_address(address)
        previous_slots.append((address, slot.value))
        slot.value = value
        if is_protected:
            protect_memory(page, mmap.PAGESIZE, mmap.PROT_READ)
    return previous_slots


def protect_memory(address: int, byte_count: int, protection: int) -> None:
    if _libc.mprotect(address, byte_count, protection):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def view_memory(address: int, byte_count: int) -> Bytes:
    """Return a writable array of these bytes."""
    return np.frombuffer(_create_memoryview(address, byte_count, _PYBUF_WRITE), np.uint8)


_PYBUF_WRITE = 0x200
_create_memoryview: Callable[[int, int, int], memoryview] = ctypes.PYFUNCTYPE(
    ctypes.py_object, ctypes.c_void_p, ctypes.c_ssize_t, ctypes.c_int
)(("PyMemoryView_FromMemory", ctypes.pythonapi))
