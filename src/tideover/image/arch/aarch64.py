"""AArch64: the CPU's features, the length of its SVE vectors, and jumps for the vDSO."""

import ctypes
import functools
import struct

from tideover.image.errors import RestoreError
from tideover.tracing.arch import aarch64
from tideover.tracing.arch.aarch64 import encode_instructions, split_extended_state
from tideover.tracing.batch import CallBatch

USER_END_ADDRESS = 1 << 48
EPOLL_EVENT = struct.Struct("<I4xQ")
INVALID_INSTRUCTION = encode_instructions(0)  # udf #0
SIGNAL_RETURN_CODE = aarch64.SIGNAL_RETURN_CODE
VDSO_SYMBOL_PREFIX = "__kernel_"
VDSO_REPLACEMENTS = {
    # The state that this function keeps in the process is particular to a kernel.
    "__kernel_getrandom": encode_instructions(0xD28022C8, 0xD4000001, 0xD65F03C0),
    "__kernel_rt_sigreturn": SIGNAL_RETURN_CODE,
}

# For AT_HWCAP and AT_HWCAP2, the lower and the upper 32 bits.
Layout = dict[int, tuple[int, int]]

_AT_HWCAP, _AT_HWCAP2 = 16, 26
_CAPABILITY_NAMES = {_AT_HWCAP: "AT_HWCAP", _AT_HWCAP2: "AT_HWCAP2"}
_EVENT_STREAM_BIT = 1 << 2  # A setting of the kernel, by which no library selects code.
# Bits of AT_HWCAP2, for registers that an image does not hold.
_UNSAVED_FEATURES = {23: "SME", 48: "FP8"}
_VECTOR_BYTES = struct.Struct("<8xH")  # `vl` of struct user_sve_header


@functools.cache
def read_register_layout() -> Layout:
    """Return the features by which the libraries of an image have selected their code."""
    read_value = ctypes.CFUNCTYPE(ctypes.c_ulong, ctypes.c_ulong)(("getauxval", ctypes.CDLL(None)))
    masks = {
        _AT_HWCAP: read_value(_AT_HWCAP) & ~_EVENT_STREAM_BIT,
        _AT_HWCAP2: read_value(_AT_HWCAP2),
    }
    return {key: (mask & 0xFFFF_FFFF, mask >> 32) for key, mask in masks.items()}


def list_unsupported_features() -> list[str]:
    """Name the features of this CPU with which a program could hold state that no image has."""
    mask = _get_mask(read_register_layout(), _AT_HWCAP2)
    return [name for bit, name in _UNSAVED_FEATURES.items() if mask >> bit & 1]


def is_layout_compatible(layout: Layout) -> bool:
    """A signal frame never needs a conversion: `convert_extended_state` refuses such a CPU."""
    return True


def convert_extended_state(state: bytes, layout: Layout, template: bytes) -> bytes:
    """Return `state`, if a thread with the registers `template` can continue it."""
    for key, name in _CAPABILITY_NAMES.items():
        if missing_mask := _get_mask(layout, key) & ~_get_mask(read_register_layout(), key):
            raise RestoreError(
                f"the image's CPU had features that this one lacks: {missing_mask:#x} of {name}"
            )
    saved, local = _describe_registers(state), _describe_registers(template)
    if saved != local:
        raise RestoreError(f"the image's node had {saved}, and this one has {local}")
    return state


def _describe_registers(state: bytes) -> str:
    """A return address on a stack is valid only with the kind of signature that it has."""
    sets = split_extended_state(state)
    vectors = "no SVE"
    if aarch64.SVE_NOTE in sets:
        vectors = f"SVE vectors of {8 * _VECTOR_BYTES.unpack_from(sets[aarch64.SVE_NOTE])[0]} bits"
    if aarch64.SIGNATURE_MASK_NOTE not in sets:
        return f"{vectors} and no pointer authentication"
    mask = int.from_bytes(sets[aarch64.SIGNATURE_MASK_NOTE][-8:], "little")
    bit_count = (mask & -mask).bit_length() - 1
    return f"{vectors} and pointer authentication for addresses of {bit_count} bits"


def _get_mask(layout: Layout, key: int) -> int:
    lower, upper = layout[key]
    return upper << 32 | lower


def encode_jump(target_address: int) -> bytes:
    return aarch64.JUMP_CODE + struct.pack("<Q", target_address)


def find_unsavable_registers(state: bytes) -> str | None:
    return None


def list_permitted_components(permitted_mask: int) -> list[int]:
    """No registers need a permission."""
    return []


def add_permission_calls(batch: CallBatch, components: list[int]) -> None:
    assert not components
