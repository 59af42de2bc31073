"""x86-64: the XSAVE area, signal frames, the permission for AMX, and jumps for the vDSO."""

import ctypes
import functools
import mmap
import struct
from collections.abc import Iterator
from dataclasses import dataclass

from tideover.image.errors import RestoreError
from tideover.support.libc import PAGE_SIZE, Call, get_address
from tideover.tracing.batch import CallBatch
from tideover.tracing.stopped import StoppedProcess

USER_END_ADDRESS = 0x7FFF_FFFF_F000
EPOLL_EVENT = struct.Struct("<IQ")
INVALID_INSTRUCTION = bytes.fromhex("0f0b")
SIGNAL_RETURN_CODE = b""  # The C library has that, instead of the vDSO.
VDSO_SYMBOL_PREFIX = "__vdso_"
# The state that this function keeps in the process is particular to a kernel.
VDSO_REPLACEMENTS = {"__vdso_getrandom": bytes.fromhex("b83e010000 0f05 c3")}

Layout = dict[int, tuple[int, int]]

_XSAVE_LEAF = 0xD
# void read(leaf, subleaf, uint32_t registers[4]), which stores eax, ebx, ecx and edx.
_CPUID_CODE = bytes.fromhex("53 4989d0 89f8 89f1 0fa2 418900 41895804 41894808 4189500c 5b c3")
# The standard format: the x87 and SSE registers, bytes for software, and the header.
_REGISTER_RANGES = (slice(0, 28), slice(32, 464))  # Between them is the processor's MXCSR_MASK.
_USED_COMPONENTS = slice(512, 520)
_LEGACY_COMPONENTS = 0b11
_PROTECTION_KEYS, _TILE_DATA = 9, 18
_COMPONENT_NAMES = {2: "AVX", 5: "AVX-512", 6: "AVX-512", 7: "AVX-512", 17: "AMX", 19: "APX"}
_ARCH_REQ_XCOMP_PERM = 0x1023


# In `struct sigcontext`: rsp, rip, eflags, the segment registers, 32 bytes, and the address of the
# XSAVE area. That area has `struct _fpx_sw_bytes`, and a second magic number at its end.
_FRAME_REGISTERS = struct.Struct("<Q56xQ")
_USER_SEGMENTS, _SEGMENTS_OFFSET = struct.pack("<4H", 0x33, 0, 0, 0x2B), 24
_SOFTWARE_BYTES, _SOFTWARE_OFFSET = struct.Struct("<4sIQI28x"), 464
_FIRST_MAGIC, _SECOND_MAGIC = b"SXPF", b"EXPF"
_MIN_STATE_BYTES = 576


@dataclass
class SignalFrame:
    """The word at `state_pointer_address` points to the XSAVE area."""

    stack_pointer: int
    state_pointer_address: int
    extended_state: bytes


def find_signal_frames(
    process: StoppedProcess, stack: bytes, address: int
) -> Iterator[SignalFrame]:
    """Yield the intact frames in `stack`, which `process` has at `address`."""
    offset = _SEGMENTS_OFFSET - 1
    while (offset := stack.find(_USER_SEGMENTS, offset + 1)) >= 0:
        start = offset - _SEGMENTS_OFFSET
        try:
            stack_pointer, state = _FRAME_REGISTERS.unpack_from(stack, start)
            header = process.read_memory(state + _SOFTWARE_OFFSET, _SOFTWARE_BYTES.size)
            magic, _, _, size = _SOFTWARE_BYTES.unpack(header)
            if magic == _FIRST_MAGIC and process.read_memory(state + size, 4) == _SECOND_MAGIC:
                pointer_address = address + start + _FRAME_REGISTERS.size - 8
                data = process.read_memory(state, size)
                yield SignalFrame(stack_pointer, pointer_address, data)
        except (struct.error, OSError):  # Other data with the same bytes.
            continue


def convert_frame_state(state: bytes, layout: Layout, template: bytes) -> bytes:
    """Like `convert_extended_state`, but for the XSAVE area of a signal frame."""
    result = bytearray(convert_extended_state(state, layout, template))
    used_mask = _get_used_mask(bytes(result))
    ends = (sum(item) for index, item in read_register_layout().items() if used_mask >> index & 1)
    size = max(ends, default=_MIN_STATE_BYTES)
    mask = used_mask | _LEGACY_COMPONENTS
    _SOFTWARE_BYTES.pack_into(result, _SOFTWARE_OFFSET, _FIRST_MAGIC, size + 4, mask, size)
    return bytes(result[:size]) + _SECOND_MAGIC


def list_unsupported_features() -> list[str]:
    return []


def is_layout_compatible(layout: Layout) -> bool:
    """Return whether this CPU can load an XSAVE area of `layout` unchanged."""
    return layout.items() <= read_register_layout().items()


def encode_jump(target_address: int) -> bytes:
    """Return `jmp *0(%rip)` and its target: one instruction, so no capture falls inside it."""
    return bytes.fromhex("ff2500000000") + struct.pack("<Q", target_address)


@functools.cache
def read_register_layout() -> Layout:
    """Return the offset and size of each XSAVE component from 2 on. Vendors' offsets differ."""
    protection = mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC
    with mmap.mmap(-1, PAGE_SIZE, mmap.MAP_PRIVATE, protection) as code:
        code.write(_CPUID_CODE)
        signature = ctypes.CFUNCTYPE(None, ctypes.c_uint32, ctypes.c_uint32, ctypes.c_void_p)
        execute_cpuid, registers = signature(get_address(code)), (ctypes.c_uint32 * 4)()
        execute_cpuid(_XSAVE_LEAF, 0, registers)
        supported_mask, layout = registers[3] << 32 | registers[0], {}
        for component in range(2, 63):
            if supported_mask >> component & 1:
                execute_cpuid(_XSAVE_LEAF, component, registers)
                layout[component] = (registers[1], registers[0])
        return layout


def find_unsavable_registers(state: bytes) -> str | None:
    """Name the registers of `state` that ptrace cannot set in a thread that never used them."""
    if not _get_used_mask(state) >> _TILE_DATA & 1:
        return None
    components = _list_used_components(state, read_register_layout())
    return "the AMX tile registers" if _TILE_DATA in components else None


def convert_extended_state(state: bytes, layout: Layout, template: bytes) -> bytes:
    """Return the registers of `state` in the format of `template`, which a new thread has here."""
    local_layout, result = read_register_layout(), bytearray(template)
    for part in _REGISTER_RANGES:
        result[part] = state[part]
    used_mask = _get_used_mask(state) & _LEGACY_COMPONENTS
    used_mask |= _get_used_mask(template) & 1 << _PROTECTION_KEYS  # The kernel's default stays.
    for component, data in _list_used_components(state, layout).items():
        offset, size = local_layout.get(component, (0, 0))
        if size != len(data) or offset + size > len(template):
            name = _COMPONENT_NAMES.get(component, f"XSAVE component {component}")
            raise RestoreError(f"a thread uses the registers of {name}, which this CPU lacks")
        result[offset : offset + size] = data
        used_mask |= 1 << component
    result[_USED_COMPONENTS] = used_mask.to_bytes(8, "little")
    return bytes(result)


def list_permitted_components(permitted_mask: int) -> list[int]:
    """Return the XSAVE components of `permitted_mask` that a process has to request."""
    return [_TILE_DATA] if permitted_mask >> _TILE_DATA & 1 else []


def add_permission_calls(batch: CallBatch, components: list[int]) -> None:
    """Request the result of `list_permitted_components` again."""
    for component in components:
        if component not in read_register_layout():
            raise RestoreError("a process has the permission for AMX, which this CPU lacks")
        batch.add_call(Call.ARCH_PRCTL, _ARCH_REQ_XCOMP_PERM, component)


def _get_used_mask(state: bytes) -> int:
    return int.from_bytes(state[_USED_COMPONENTS], "little")


def _list_used_components(state: bytes, layout: Layout) -> dict[int, bytes]:
    """Return the components that differ from their initial state, which is all zeros."""
    return {
        component: data
        for component, (offset, size) in layout.items()
        if _get_used_mask(state) >> component & 1
        and component != _PROTECTION_KEYS
        and any(data := state[offset : offset + size])
    }
