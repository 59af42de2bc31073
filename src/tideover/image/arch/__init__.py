"""All that an image assumes about the processor's architecture."""

from typing import TYPE_CHECKING

from tideover.support.architecture import IS_AARCH64, MACHINE

if TYPE_CHECKING or not IS_AARCH64:
    from tideover.image.arch import x86_64 as _module
else:
    from tideover.image.arch import aarch64 as _module

ARCHITECTURE = MACHINE
EPOLL_EVENT = _module.EPOLL_EVENT
INVALID_INSTRUCTION = _module.INVALID_INSTRUCTION
SIGNAL_RETURN_CODE = _module.SIGNAL_RETURN_CODE
USER_END_ADDRESS = _module.USER_END_ADDRESS
VDSO_REPLACEMENTS = _module.VDSO_REPLACEMENTS
VDSO_SYMBOL_PREFIX = _module.VDSO_SYMBOL_PREFIX
add_permission_calls = _module.add_permission_calls
convert_extended_state = _module.convert_extended_state
encode_jump = _module.encode_jump
find_unsavable_registers = _module.find_unsavable_registers
is_layout_compatible = _module.is_layout_compatible
list_permitted_components = _module.list_permitted_components
list_unsupported_features = _module.list_unsupported_features
read_register_layout = _module.read_register_layout
