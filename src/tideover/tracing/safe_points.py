"""Moves a stopped thread out of the code in which it can be neither saved nor made to run calls."""

import contextlib
import signal
import struct

from tideover.support import procfs
from tideover.support.libc import Call, read_memory
from tideover.tracing import arch, ptrace
from tideover.tracing.arch import Registers

_CRITICAL_SECTION_OFFSET = 8  # Of rseq_cs in struct rseq.
_CRITICAL_SECTION = struct.Struct("8xQQQ")  # start_ip, post_commit_offset and abort_ip
_TRAP_BIT = 1 << signal.SIGTRAP - 1
_ALL_SIGNALS = (1 << 64) - 1
_STEP_CODES = (1, 2)  # TRAP_BRKPT after a system call, and TRAP_TRACE
# The calls that the vDSO makes where it has no shortcut.
_VDSO_CALLS = (Call.CLOCK_GETTIME, Call.CLOCK_GETRES, Call.GETTIMEOFDAY, Call.GETRANDOM)


def abort_critical_section(tid: int, registers: Registers) -> Registers:
    """Do for an rseq(2) critical section what the kernel does at a preemption.

    During an injected call the kernel would see the thread outside of it, and forget the section.
    """
    if registers.call_number >= 0 or not (address := ptrace.read_rseq_address(tid)):
        return registers
    with contextlib.suppress(OSError):  # The pointer is 0 outside of a section.
        pointer = read_memory(tid, address + _CRITICAL_SECTION_OFFSET, 8)
        data = read_memory(tid, int.from_bytes(pointer, "little"), _CRITICAL_SECTION.size)
        start, size, abort_address = _CRITICAL_SECTION.unpack(data)
        if start <= registers.instruction_pointer < start + size:
            registers = registers._replace(instruction_pointer=abort_address)
            arch.write_registers(tid, registers)
    return registers


class VdsoExit:
    """Single steps of a thread, until it has left the vDSO.

    There it may hold the host's time without the namespace's offset, and another kernel has other
    code at that address.

    Attributes:
        was_trap_ignored: Whether SIGTRAP was ignored, which the first step resets.
        is_looping: The vDSO starts again whenever the kernel updates the clock, so on a loaded
            machine single steps may never get to its end.
    """

    def __init__(self, tid: int, addresses: range, blocks_signals: bool) -> None:
        self._tid, self._addresses = tid, addresses
        self.is_looping, self._visited_addresses = False, set[int]()
        self._signal_mask = ptrace.read_signal_mask(tid)
        self.was_trap_ignored = bool(int(procfs.read_status(tid)["SigIgn"], 16) & _TRAP_BIT)
        # A step's SIGTRAP resets the handler if it is blocked.
        mask = _ALL_SIGNALS if blocks_signals else self._signal_mask
        ptrace.write_signal_mask(tid, mask & ~_TRAP_BIT)

    def is_finished(self) -> bool:
        """Call once after each step. The steps end outside the vDSO, or when it `is_looping`."""
        address = arch.read_registers(self._tid).instruction_pointer
        self.is_looping = address in self._visited_addresses
        self._visited_addresses.add(address)
        return self.is_looping or address not in self._addresses

    def restore_signal_mask(self) -> None:
        ptrace.write_signal_mask(self._tid, self._signal_mask)


def begin_vdso_exit(tid: int, registers: Registers, *, blocks_signals: bool) -> VdsoExit | None:
    """Return None if the thread is not in the vDSO. With `blocks_signals`, they stay pending."""
    if registers.call_number >= 0 and registers.call_number not in _VDSO_CALLS:
        return None
    addresses = procfs.find_vdso(tid)
    is_inside = registers.instruction_pointer in addresses
    return VdsoExit(tid, addresses, blocks_signals) if is_inside else None


def is_step_signal(info: bytes) -> bool:
    number, _, code = struct.unpack_from("iii", info)
    return number == signal.SIGTRAP and code in _STEP_CODES
