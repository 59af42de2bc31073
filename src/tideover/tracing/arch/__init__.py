"""What the tracer needs to know of the CPU's architecture.

In every stop, `Registers` show a system call as Linux does on x86-64: with its number and its
arguments, the address after its instruction, and the result so far.

Attributes:
    BATCH_CODE: Executes the records of `batch.RECORD`. A number from 4096 on is the address of a
        function. Only that uses the stack.
    CALLS_KEEP_EXTENDED_STATE: Whether a system call leaves all vector registers unchanged.
    REPORTS_INTERRUPTIONS: Whether the kernel itself shows which of `ptrace.RESTART_RESULTS` a call
        has, and acts on one that the tracer writes. Otherwise such a call may not have started.
    SIGNAL_RETURN_MARKER: The first argument that rt_sigreturn must be given, or None.
"""

from typing import TYPE_CHECKING

from tideover.support.architecture import IS_AARCH64

if TYPE_CHECKING or not IS_AARCH64:
    from tideover.tracing.arch import x86_64 as _module
else:
    from tideover.tracing.arch import aarch64 as _module

AUDIT_ARCHITECTURE = _module.AUDIT_ARCHITECTURE
BATCH_CODE = _module.BATCH_CODE
BATCH_SYSTEM_CALL_OFFSET = _module.BATCH_SYSTEM_CALL_OFFSET
CALLS_KEEP_EXTENDED_STATE = _module.CALLS_KEEP_EXTENDED_STATE
COMPONENT_PERMISSION_CALL = _module.COMPONENT_PERMISSION_CALL
RED_ZONE_BYTES = _module.RED_ZONE_BYTES
REPORTS_INTERRUPTIONS = _module.REPORTS_INTERRUPTIONS
SIGNAL_RETURN_MARKER = _module.SIGNAL_RETURN_MARKER
SYSTEM_CALL_INSTRUCTION = _module.SYSTEM_CALL_INSTRUCTION
Registers = _module.Registers
read_extended_state = _module.read_extended_state
read_registers = _module.read_registers
write_extended_state = _module.write_extended_state
write_registers = _module.write_registers
