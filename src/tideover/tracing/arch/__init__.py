"""What the tracer needs to know of the CPU's architecture. Only x86-64 is implemented."""

from tideover.tracing.arch.x86_64 import (
    AUDIT_ARCHITECTURE,
    BATCH_CODE,
    BATCH_SYSTEM_CALL_OFFSET,
    COMPONENT_PERMISSION_CALL,
    EXTENDED_STATE_NOTE,
    MACHINE,
    RED_ZONE_BYTES,
    SYSTEM_CALL_INSTRUCTION,
    Registers,
)

__all__ = [
    "AUDIT_ARCHITECTURE",
    "BATCH_CODE",
    "BATCH_SYSTEM_CALL_OFFSET",
    "COMPONENT_PERMISSION_CALL",
    "EXTENDED_STATE_NOTE",
    "MACHINE",
    "RED_ZONE_BYTES",
    "SYSTEM_CALL_INSTRUCTION",
    "Registers",
]
