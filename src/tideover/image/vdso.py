"""The vDSO, whose function addresses the C library remembers.

A restore on the same kernel moves the new process's vDSO to the former address. On another kernel
it puts the former code there as ordinary pages, with a jump to the new function at each entry.

The new vDSO then stays *parked* among the runtime's addresses. Where signal handlers return through
it, each offset of that code has its own slot there, so that a later restore can provide it again.
"""

import functools
import io
import mmap
import os
import struct
from collections.abc import Sequence
from typing import NamedTuple

from tideover.errors import RetryError
from tideover.image import arch
from tideover.image.contents import PagePlan, open_descriptor
from tideover.image.errors import RestoreError
from tideover.image.records import Vdso
from tideover.image.state import Restoration
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.libc import PAGE_SIZE, Call
from tideover.support.procfs import Mapping
from tideover.tracing.batch import CallBatch
from tideover.tracing.stopped import StoppedProcess

_CODE_NAME = b"[vdso]"
_NAME_PREFIXES = (b"[vvar", _CODE_NAME)
_AT_SYSINFO_EHDR = 33
_PARKING_ADDRESSES = RUNTIME_ADDRESSES[-1 << 30 :]
_SLOT_BYTES_PER_OFFSET = 1 << 14  # Instructions are 4 bytes apart, so a slot has 64 KiB.
_MREMAP_TO_ADDRESS = 3  # MREMAP_MAYMOVE | MREMAP_FIXED
_MAP_FIXED = 0x10

Part = tuple[bytes, int, int]


class ParkedVdso(NamedTuple):
    parts: list[Part]
    code: bytes


def is_vdso_part(mapping: Mapping) -> bool:
    return mapping.name.startswith(_NAME_PREFIXES)


def is_parked_part(mapping: Mapping) -> bool:
    """Return whether a restore on another kernel has left `mapping`: see `restore_vdso`."""
    is_return_code = mapping.permissions == "r-xs" and mapping.end - mapping.start == PAGE_SIZE
    return mapping.start in _PARKING_ADDRESSES and (is_vdso_part(mapping) or is_return_code)


def save_vdso(
    process: StoppedProcess,
    owner: str,
    mappings: Sequence[Mapping],
    auxiliary_vector: bytes,
    pages: PagePlan,
    section: int,
) -> Vdso:
    """`mappings` are those outside the runtime's addresses."""
    address = dict(struct.iter_unpack("QQ", auxiliary_vector)).get(_AT_SYSINFO_EHDR)
    code = next((mapping for mapping in mappings if mapping.start == address), None)
    if code is None:
        raise RetryError(f"{owner} has moved or unmapped its vDSO")
    runs = pages.add_memory(section, process, [(code.start, code.end)])
    vdso = Vdso(code.start, code.end - code.start, runs, _list_parts(mappings))
    if arch.SIGNAL_RETURN_CODE and not vdso.parts:
        vdso.return_addresses = [
            item.start + _find_return_code(process.read_memory(item.start, item.end - item.start))
            for item in procfs.read_mappings(process.pid)
            if item.start in _PARKING_ADDRESSES and "x" in item.permissions
        ]
    return vdso


def _find_return_code(code: bytes) -> int:
    return code.index(arch.SIGNAL_RETURN_CODE)


def is_whole_vdso(mappings: Sequence[Mapping]) -> bool:
    """Return whether `mappings` include the kernel's as an exec places them."""
    return _get_layout(mappings) == _read_own_layout()


@functools.cache
def _read_own_layout() -> list[Part]:
    return _get_layout(procfs.read_mappings("self"))


def _get_layout(mappings: Sequence[Mapping]) -> list[Part]:
    parts = _list_parts(mappings)
    return parts and _shift_parts(parts, -parts[0][1])


def park_vdso(process: StoppedProcess, batch: CallBatch, mappings: Sequence[Mapping]) -> ParkedVdso:
    """Move the vDSO of a process that has run no program code to the runtime's addresses."""
    parts = _list_parts(mappings)
    start, end = _find_code(parts)
    code = process.read_memory(start, end - start)
    offset = start - parts[0][1] + _find_return_code(code) if arch.SIGNAL_RETURN_CODE else 0
    address = _PARKING_ADDRESSES[offset * _SLOT_BYTES_PER_OFFSET]
    return ParkedVdso(_add_move_calls(batch, parts, address - parts[0][1]), code)


def _find_code(parts: list[Part]) -> tuple[int, int]:
    return next(part[1:] for part in parts if part[0] == _CODE_NAME)


def restore_vdso(
    process: StoppedProcess, vdso: Vdso, parked: ParkedVdso, restoration: Restoration
) -> None:
    """Make the functions of `vdso` work."""
    saved_code = bytearray(vdso.size)
    for address, data in restoration.sections.iterate_data(vdso.pages):
        saved_code[address - vdso.address : address - vdso.address + len(data)] = data
    (parts, code), leader = parked, process.leader
    start = _find_code(parts)[0]
    if code == saved_code and _shift_parts(parts, vdso.address - start) == vdso.parts:
        _add_move_calls(restoration.calls.get_batch(leader), parts, vdso.address - start)
        return
    restoration.calls.run()
    for offset, jump in _plan_jumps(bytes(saved_code), code, start):
        saved_code[offset : offset + len(jump)] = jump
    _map_code(process, vdso.address, bytes(saved_code))
    for address in vdso.return_addresses:
        if not start <= address < start + len(code):
            _map_code(
                process, address & -PAGE_SIZE, bytes(address % PAGE_SIZE) + arch.SIGNAL_RETURN_CODE
            )


def _map_code(process: StoppedProcess, address: int, code: bytes) -> None:
    # The mapping of a file stays apart from its neighbours, so the next capture finds its size.
    flags, leader = mmap.MAP_SHARED | mmap.MAP_ANONYMOUS | _MAP_FIXED, process.leader
    leader.run_system_call(Call.MMAP, address, len(code), mmap.PROT_WRITE, flags, -1, 0)
    with open_descriptor(f"/proc/{process.pid}/mem", os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, code, address)
    leader.run_system_call(Call.MPROTECT, address, len(code), mmap.PROT_READ | mmap.PROT_EXEC)


def _list_parts(mappings: Sequence[Mapping]) -> list[Part]:
    return [(item.name, item.start, item.end) for item in mappings if is_vdso_part(item)]


def _shift_parts(parts: list[Part], shift: int) -> list[Part]:
    return [(name, start + shift, end + shift) for name, start, end in parts]


def _add_move_calls(batch: CallBatch, parts: list[Part], shift: int) -> list[Part]:
    for _, start, end in parts if shift else ():
        size = end - start
        batch.add_call(Call.MREMAP, start, size, size, _MREMAP_TO_ADDRESS, start + shift)
    return _shift_parts(parts, shift)


@functools.cache
def _plan_jumps(saved_code: bytes, code: bytes, address: int) -> list[tuple[int, bytes]]:
    """Return what to write at offsets of `saved_code`, so that it runs `code` at `address`."""
    saved_offsets, offsets = _read_entry_points(saved_code), _read_entry_points(code)
    jumps = []
    for name, offset in saved_offsets.items():
        if name in arch.VDSO_REPLACEMENTS:
            jump = arch.VDSO_REPLACEMENTS[name]
        elif name in offsets:
            jump = arch.encode_jump(address + offsets[name])
        else:  # Every supported kernel has the functions that the C library uses.
            jump = arch.INVALID_INSTRUCTION
        if any(offset < other < offset + len(jump) for other in saved_offsets.values()):
            raise RestoreError(f"the first kernel's {name} is too short to be redirected")
        jumps.append((offset, jump))
    return jumps


def _read_entry_points(code: bytes) -> dict[str, int]:
    # Only a change of the kernel needs the library, which would enlarge every supervisor.
    from elftools.elf.elffile import ELFFile
    from elftools.elf.sections import SymbolTableSection

    table = ELFFile(io.BytesIO(code)).get_section_by_name(".dynsym")
    assert isinstance(table, SymbolTableSection)
    return {
        symbol.name: symbol["st_value"]
        for symbol in table.iter_symbols()
        if symbol.name.startswith(arch.VDSO_SYMBOL_PREFIX)
    }
