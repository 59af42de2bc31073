"""All that an image assumes about the processor's architecture."""

from tideover.image.arch.x86_64 import (
    ARCHITECTURE,
    EPOLL_EVENT,
    INVALID_INSTRUCTION,
    USER_END_ADDRESS,
    VDSO_REPLACEMENTS,
    VDSO_SYMBOL_PREFIX,
    add_permission_calls,
    convert_extended_state,
    encode_jump,
    find_unsavable_registers,
    read_permitted_components,
    read_register_layout,
)

__all__ = [
    "ARCHITECTURE",
    "EPOLL_EVENT",
    "INVALID_INSTRUCTION",
    "USER_END_ADDRESS",
    "VDSO_REPLACEMENTS",
    "VDSO_SYMBOL_PREFIX",
    "add_permission_calls",
    "convert_extended_state",
    "encode_jump",
    "find_unsavable_registers",
    "read_permitted_components",
    "read_register_layout",
]
