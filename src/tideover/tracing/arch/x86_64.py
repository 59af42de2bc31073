"""The registers and the system call convention of x86-64."""

import struct
from collections.abc import Sequence
from typing import NamedTuple, Self

from tideover.support.call_numbers import Call
from tideover.tracing import ptrace
from tideover.tracing.arch.words import convert_to_signed

AUDIT_ARCHITECTURE = 0xC000003E  # AUDIT_ARCH_X86_64
RED_ZONE_BYTES = 128
COMPONENT_PERMISSION_CALL = (Call.ARCH_PRCTL, 0x1022)  # ARCH_GET_XCOMP_PERM
SYSTEM_CALL_INSTRUCTION = b"\x0f\x05"
REPORTS_INTERRUPTIONS = True
CALLS_KEEP_EXTENDED_STATE = True
SIGNAL_RETURN_MARKER: int | None = None

# The records are at %rbx.
BATCH_CODE = bytes.fromhex(
    "488b03"  # loop: mov (%rbx), %rax
    "488b7b08"  # mov 8(%rbx), %rdi
    "488b7310"  # mov 16(%rbx), %rsi
    "488b5318"  # mov 24(%rbx), %rdx
    "4c8b5320"  # mov 32(%rbx), %r10
    "4c8b4328"  # mov 40(%rbx), %r8
    "4c8b4b30"  # mov 48(%rbx), %r9
    "483d00100000"  # cmp $4096, %rax
    "730c"  # jae function
    "0f05"  # syscall
    "48894338"  # next: mov %rax, 56(%rbx)
    "4883c340"  # add $64, %rbx
    "ebd1"  # jmp loop
    "4c89d1"  # function: mov %r10, %rcx
    "ffd0"  # call *%rax
    "ebef"  # jmp next
)
BATCH_SYSTEM_CALL_OFFSET = BATCH_CODE.index(SYSTEM_CALL_INSTRUCTION)

_EXTENDED_STATE_NOTE = 0x202  # NT_X86_XSTATE
_MODE_FLAGS = 0x40500  # Of eflags: alignment checks, descending strings and single steps.
_LAYOUT = struct.Struct("27q")
_ARGUMENT_NAMES = ("rdi", "rsi", "rdx", "r10", "r8", "r9")


class Registers(NamedTuple):
    """struct user_regs_struct, with signed values."""

    r15: int
    r14: int
    r13: int
    r12: int
    rbp: int
    rbx: int
    r11: int
    r10: int
    r9: int
    r8: int
    result: int  # rax
    rcx: int
    rdx: int
    rsi: int
    rdi: int
    call_number: int  # orig_rax, which is -1 outside of a system call
    instruction_pointer: int
    cs: int
    eflags: int
    stack_pointer: int
    ss: int
    fs_base: int
    gs_base: int
    ds: int
    es: int
    fs: int
    gs: int

    @property
    def arguments(self) -> tuple[int, ...]:
        return self.rdi, self.rsi, self.rdx, self.r10, self.r8, self.r9

    def get_int_argument(self, index: int) -> int:
        """Return an argument of the type int, of which the kernel ignores the upper half."""
        return convert_to_signed(self.arguments[index], 32)

    def replace_arguments(self, arguments: Sequence[int]) -> Self:
        """Return a copy whose first system call arguments are `arguments`."""
        values = map(convert_to_signed, arguments)
        return self._replace(**dict(zip(_ARGUMENT_NAMES, values, strict=False)))

    def prepare_call(self, address: int, number: int, arguments: Sequence[int]) -> Self:
        """Return a copy that makes call `number` with the instruction at `address`."""
        registers = self._replace(instruction_pointer=address, result=number, call_number=-1)
        return registers.replace_arguments(arguments)

    def prepare_batch(self, code_address: int, table_address: int, stack_end: int) -> Self:
        """Return a copy that runs `BATCH_CODE` on the records at `table_address`."""
        return self._replace(
            instruction_pointer=code_address,
            rbx=table_address,
            call_number=-1,
            stack_pointer=stack_end,
            eflags=self.eflags & ~_MODE_FLAGS,
        )


def read_registers(tid: int) -> Registers:
    data = ptrace.read_register_set(tid, ptrace.GENERAL_REGISTERS_NOTE, _LAYOUT.size)
    return Registers._make(_LAYOUT.unpack(data))


def write_registers(tid: int, registers: Registers) -> None:
    ptrace.write_register_set(tid, ptrace.GENERAL_REGISTERS_NOTE, _LAYOUT.pack(*registers))


def read_extended_state(tid: int) -> bytes:
    """Return the XSAVE area."""
    return ptrace.read_register_set(tid, _EXTENDED_STATE_NOTE)


def write_extended_state(tid: int, state: bytes) -> None:
    ptrace.write_register_set(tid, _EXTENDED_STATE_NOTE, state)
