"""The registers and the system call convention of AArch64. See journal/aarch64.md.

Unlike on x86-64, x0 holds both a call's first argument and its result. And before any stop outside
of a call, the kernel forgets the call's number and moves an interrupted thread back to its `svc`.
So the call is derived from the instructions around the program counter.
"""

import errno
import struct
from collections.abc import Sequence
from typing import NamedTuple, Self

from tideover.support.libc import Call, read_memory
from tideover.tracing import ptrace
from tideover.tracing.arch.words import convert_to_signed
from tideover.tracing.ptrace import ERESTART_RESTARTBLOCK, ERESTARTSYS, RESTART_RESULTS, CallStop

AUDIT_ARCHITECTURE = 0xC00000B7  # AUDIT_ARCH_AARCH64
RED_ZONE_BYTES = 0
COMPONENT_PERMISSION_CALL = (Call.SCHED_GETSCHEDULER, 0)  # There are none. It writes no memory.
SYSTEM_CALL_INSTRUCTION = bytes.fromhex("010000d4")  # svc #0
REPORTS_INTERRUPTIONS = False
CALLS_KEEP_EXTENDED_STATE = False  # A call clears the SVE registers beyond their first 128 bits.
# A handler can return to the instruction after an `svc`. The marker shows that no call has ended.
SIGNAL_RETURN_MARKER: int | None = 0x7469_6465


def encode_instructions(*words: int) -> bytes:
    return struct.pack(f"<{len(words)}I", *words)


# The records are at x19.
BATCH_CODE = encode_instructions(
    0xA9400268,  # loop: ldp x8, x0, [x19]
    0xA9410A61,  # ldp x1, x2, [x19, #16]
    0xA9421263,  # ldp x3, x4, [x19, #32]
    0xF9401A65,  # ldr x5, [x19, #48]
    0xF140051F,  # cmp x8, #4096
    0x540000A2,  # b.hs function
    0xD4000001,  # svc #0
    0xF9001E60,  # next: str x0, [x19, #56]
    0x91010273,  # add x19, x19, #64
    0x17FFFFF7,  # b loop
    0xD63F0100,  # function: blr x8
    0x17FFFFFC,  # b next
)
BATCH_SYSTEM_CALL_OFFSET = BATCH_CODE.index(SYSTEM_CALL_INSTRUCTION)
JUMP_CODE = encode_instructions(0x58000050, 0xD61F0200)  # ldr x16, .+8; br x16
SIGNAL_RETURN_CODE = encode_instructions(0xD2801168, 0xD4000001)  # mov x8, #139; svc #0

SVE_NOTE = 0x405
_FPSIMD_NOTE, _TLS_NOTE, _SYSTEM_CALL_NOTE = 2, 0x401, 0x404
# For pointer authentication. The mask has the bits that a signature uses, and cannot be set.
SIGNATURE_MASK_NOTE, _ADDRESS_KEYS_NOTE, _GENERIC_KEY_NOTE = 0x406, 0x407, 0x408
_SET_HEADER = struct.Struct("<II")  # Precedes each register set: its note and its size.
_SVE_ALIGNMENT = 16
_LAYOUT = struct.Struct("34q")
_INSTRUCTION_BYTES = len(SYSTEM_CALL_INSTRUCTION)
_BRANCH_TYPE_BITS = 0xC00  # Of pstate. They restrict the next instruction in a guarded page.
_FUTEX_COMMAND_MASK, _FUTEX_WAIT_COMMANDS = 0x7F, (0, 9)
_SLEEPING_CALLS = (Call.NANOSLEEP, Call.CLOCK_NANOSLEEP, Call.RESTART_SYSCALL)
_ARGUMENT_NAMES = ("first_argument", "x1", "x2", "x3", "x4", "x5")


class Registers(NamedTuple):
    """struct user_pt_regs, with signed values, and then the call."""

    result: int  # x0
    x1: int
    x2: int
    x3: int
    x4: int
    x5: int
    x6: int
    x7: int | None  # The kernel hides it in a system call stop. None leaves it unchanged.
    x8: int
    x9: int
    x10: int
    x11: int
    x12: int
    x13: int
    x14: int
    x15: int
    x16: int
    x17: int
    x18: int
    x19: int
    x20: int
    x21: int
    x22: int
    x23: int
    x24: int
    x25: int
    x26: int
    x27: int
    x28: int
    x29: int
    x30: int
    stack_pointer: int
    instruction_pointer: int
    pstate: int
    call_number: int = -1
    first_argument: int = 0

    @property
    def arguments(self) -> tuple[int, ...]:
        return self.first_argument, self.x1, self.x2, self.x3, self.x4, self.x5

    def get_int_argument(self, index: int) -> int:
        """Return an argument of the type int, of which the kernel ignores the upper half."""
        return convert_to_signed(self.arguments[index], 32)

    def replace_arguments(self, arguments: Sequence[int]) -> Self:
        """Return a copy whose first system call arguments are `arguments`."""
        values = map(convert_to_signed, arguments)
        return self._replace(**dict(zip(_ARGUMENT_NAMES, values, strict=False)))

    def prepare_call(self, address: int, number: int, arguments: Sequence[int]) -> Self:
        """Return a copy that makes call `number` with the instruction at `address`."""
        registers = self.replace_arguments(arguments)._move_to(address)
        return registers._replace(result=registers.first_argument, x8=number)

    def prepare_batch(self, code_address: int, table_address: int, stack_end: int) -> Self:
        """Return a copy that runs `BATCH_CODE` on the records at `table_address`."""
        return self._move_to(code_address)._replace(x19=table_address, stack_pointer=stack_end)

    def _move_to(self, address: int) -> Self:
        pstate = self.pstate & ~_BRANCH_TYPE_BITS
        return self._replace(instruction_pointer=address, pstate=pstate, call_number=-1)


# For each thread that the tracer has put behind an `svc`: the result of `_describe_return`, and the
# call's number and first argument. The kernel's own first argument may be an injected call's.
_written_returns: dict[int, tuple[tuple[int, ...], tuple[int, int]]] = {}


def read_registers(tid: int) -> Registers:
    registers, stop = _read_plain_registers(tid), ptrace.read_call_stop(tid)
    if stop == CallStop.NONE:
        return _find_call(tid, registers)
    if stop == CallStop.EXIT:
        number, argument = ptrace.read_call_entry(tid)
        return registers._replace(x7=None, call_number=number, first_argument=argument)
    return registers._replace(
        result=-errno.ENOSYS,
        x7=registers.x7 if stop == CallStop.SECCOMP else None,
        call_number=convert_to_signed(registers.x8, 32),
        first_argument=registers.result,
    )


def write_registers(tid: int, registers: Registers) -> None:
    """At the entry of a call, `registers` without a call make the kernel skip it."""
    stop = ptrace.read_call_stop(tid)
    if registers.x7 is None:
        registers = registers._replace(x7=_read_plain_registers(tid).x7)
    if registers.call_number < 0:
        if stop != CallStop.NONE:
            ptrace.write_register_set(tid, _SYSTEM_CALL_NOTE, struct.pack("i", -1))
    elif stop in (CallStop.ENTRY, CallStop.SECCOMP):
        registers = registers._replace(result=registers.first_argument)
        ptrace.write_register_set(tid, _SYSTEM_CALL_NOTE, struct.pack("i", registers.call_number))
    elif stop == CallStop.NONE and registers.result in RESTART_RESULTS:
        address = registers.instruction_pointer - _INSTRUCTION_BYTES
        registers = registers.prepare_call(address, registers.x8, ())
    ptrace.write_register_set(tid, ptrace.GENERAL_REGISTERS_NOTE, _LAYOUT.pack(*registers[:-2]))
    _written_returns.pop(tid, None)
    if stop in (CallStop.NONE, CallStop.EXIT) and _may_end_early(tid, registers):
        call = registers.call_number, registers.first_argument
        _written_returns[tid] = _describe_return(tid, registers), call


def _read_plain_registers(tid: int) -> Registers:
    data = ptrace.read_register_set(tid, ptrace.GENERAL_REGISTERS_NOTE, _LAYOUT.size)
    return Registers(*_LAYOUT.unpack(data))


def _find_call(tid: int, registers: Registers) -> Registers:
    """Add the call that the thread has been interrupted in, is about to make, or has just left."""
    address = registers.instruction_pointer
    if _has_code(tid, address, SIGNAL_RETURN_CODE):  # A single step must not make this call.
        address += _INSTRUCTION_BYTES
        registers = registers.prepare_call(address, Call.RT_SIGRETURN, (registers.result,))
    if _has_code(tid, address, SYSTEM_CALL_INSTRUCTION):
        return registers._replace(
            result=-ERESTART_RESTARTBLOCK if _uses_restart_block(registers) else -ERESTARTSYS,
            instruction_pointer=address + _INSTRUCTION_BYTES,
            call_number=registers.x8 & 0xFFFF_FFFF,
            first_argument=registers.result,
        )
    if _has_code(tid, address - _INSTRUCTION_BYTES, JUMP_CODE):  # A restore replaces the target.
        return registers._replace(instruction_pointer=address - _INSTRUCTION_BYTES)
    if not _may_end_early(tid, registers):
        return registers
    description = _describe_return(tid, registers)
    written_description, call = _written_returns.get(tid, ((), (-1, 0)))
    if description != written_description:
        if description[0] == SIGNAL_RETURN_MARKER:
            return registers
        call = convert_to_signed(registers.x8, 32), description[0]
    return registers._replace(call_number=call[0], first_argument=call[1])


def _uses_restart_block(registers: Registers) -> bool:
    if registers.x8 == Call.FUTEX:
        return registers.x1 & _FUTEX_COMMAND_MASK in _FUTEX_WAIT_COMMANDS and registers.x3 != 0
    return registers.x8 in _SLEEPING_CALLS


def _may_end_early(tid: int, registers: Registers) -> bool:
    """Return whether the thread is behind an `svc`, with a result that a stop can have caused."""
    if registers.result <= 0 and registers.result != -errno.EINTR:
        return False
    address = registers.instruction_pointer - _INSTRUCTION_BYTES
    return _has_code(tid, address, SYSTEM_CALL_INSTRUCTION)


def _describe_return(tid: int, registers: Registers) -> tuple[int, ...]:
    """Return the first argument of the last call that the kernel has seen, then some registers."""
    positions = registers.instruction_pointer, registers.stack_pointer
    values = registers.result, registers.x8, *registers.arguments[1:]
    return ptrace.read_call_entry(tid)[1], *positions, *values


def _has_code(tid: int, address: int, code: bytes) -> bool:
    try:
        return read_memory(tid, address % (1 << 64), len(code)) == code
    except ProcessLookupError:
        raise
    except OSError:  # The address is not mapped.
        return False


def read_extended_state(tid: int) -> bytes:
    """Return the vector registers, the thread pointer and the keys of pointer authentication."""
    if vectors := _read_optional_set(tid, SVE_NOTE):
        size = int.from_bytes(vectors[:4], "little")
        sets = {SVE_NOTE: vectors[: size + -size % _SVE_ALIGNMENT]}
    else:
        sets = {_FPSIMD_NOTE: ptrace.read_register_set(tid, _FPSIMD_NOTE)}
    sets[_TLS_NOTE] = ptrace.read_register_set(tid, _TLS_NOTE, 8)
    for note in (SIGNATURE_MASK_NOTE, _ADDRESS_KEYS_NOTE, _GENERIC_KEY_NOTE):
        sets[note] = _read_optional_set(tid, note)
    return b"".join(_SET_HEADER.pack(note, len(data)) + data for note, data in sets.items() if data)


def write_extended_state(tid: int, state: bytes) -> None:
    for note, data in split_extended_state(state).items():
        if note != SIGNATURE_MASK_NOTE:
            ptrace.write_register_set(tid, note, data)


def split_extended_state(state: bytes) -> dict[int, bytes]:
    """Return each register set of a result of `read_extended_state`, by its note."""
    sets, offset = {}, 0
    while offset < len(state):
        note, size = _SET_HEADER.unpack_from(state, offset)
        offset += _SET_HEADER.size + size
        sets[note] = state[offset - size : offset]
    return sets


def _read_optional_set(tid: int, note: int) -> bytes:
    """Return nothing if the CPU or the kernel lacks the registers."""
    try:
        return ptrace.read_register_set(tid, note)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return b""
