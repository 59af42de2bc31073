"""Defers the exit(2) of a main thread until it is the last thread of its process.

The kernel shows neither the memory nor the descriptors of a process whose main thread is a zombie,
so no image could hold it. The thread sleeps instead, with all signals blocked. Each stop restarts
its exit(2), so an image needs no further state. See journal/bugs/bug-field-16-main-thread-exit.md.
"""

import contextlib
import ctypes
from collections.abc import Mapping

from tideover.support.libc import Call, call_kernel
from tideover.tracing import arch, ptrace, waits
from tideover.tracing.arch import Registers
from tideover.tracing.injected_calls import inject_calls
from tideover.tracing.statuses import StatusQueue
from tideover.tracing.tracee import Tracee

_PR_GET_TID_ADDRESS, _FUTEX_WAKE_OP, _FUTEX_WAIT_PRIVATE = 40, 5, 128
_STORE_ZERO = 0  # FUTEX_OP(FUTEX_OP_SET, 0, FUTEX_OP_CMP_EQ, 0)
_ALL_SIGNALS = (1 << 64) - 1


def begin_exit(
    statuses: StatusQueue, tracees: Mapping[int, Tracee], tracee: Tracee, registers: Registers
) -> None:
    """`tracee` is in the seccomp stop of exit(2)."""
    if tracee.tid != tracee.pid:
        tracee.is_exiting, leader = True, tracees.get(tracee.pid)
        if leader and leader.is_exit_deferred and _are_others_exiting(tracees, tracee.pid):
            # A process has the status of its last thread, which must not be the deferred one.
            arch.write_registers(tracee.tid, registers._replace(call_number=Call.EXIT_GROUP))
        return
    if not (others := _list_other_threads(tracees, tracee.pid)):
        return
    if tracee.is_exit_deferred:
        address = registers.instruction_pointer & ~7  # No thread changes or wakes this word.
        value = ctypes.c_uint32(ptrace.read_word(tracee.tid, address)).value
        tracee.replace_arguments(registers, (address, _FUTEX_WAIT_PRIVATE, value, 0), Call.FUTEX)
    elif not _has_robust_mutex(tracee.tid):  # Only a real exit hands it on.
        _notify_joining_thread(statuses, tracee, registers)
        ptrace.write_signal_mask(tracee.tid, _ALL_SIGNALS)
        address = registers.instruction_pointer - len(arch.SYSTEM_CALL_INSTRUCTION)
        repeated = registers.prepare_call(address, Call.EXIT, registers.arguments)
        arch.write_registers(tracee.tid, repeated)
        tracee.is_exit_deferred = True
        for other in others:  # The kernel may have chosen the main thread for a queued signal.
            _interrupt_thread(other)


def resume_exit(tracees: Mapping[int, Tracee], pid: int) -> None:
    """Call after the death of a thread of `pid`."""
    leader = tracees.get(pid)
    if leader and leader.is_exit_deferred and not _list_other_threads(tracees, pid):
        _interrupt_thread(leader)


def _list_other_threads(tracees: Mapping[int, Tracee], pid: int) -> list[Tracee]:
    return [item for item in tracees.values() if item.pid == pid != item.tid]


def _are_others_exiting(tracees: Mapping[int, Tracee], pid: int) -> bool:
    return all(item.is_exiting for item in _list_other_threads(tracees, pid))


def _interrupt_thread(tracee: Tracee) -> None:
    if not tracee.is_held:
        with contextlib.suppress(ProcessLookupError):
            tracee.interrupt()


def _has_robust_mutex(tid: int) -> bool:
    """Also return True if the thread's list is unreadable."""
    head, size = ctypes.c_uint64(), ctypes.c_uint64()
    try:
        call_kernel(Call.GET_ROBUST_LIST, tid, ctypes.addressof(head), ctypes.addressof(size))
        return bool(head.value) and ptrace.read_word(tid, head.value) != head.value
    except OSError:
        return True


def _notify_joining_thread(statuses: StatusQueue, tracee: Tracee, registers: Registers) -> None:
    """Do what the kernel does for set_tid_address(2), which ignores an invalid address."""
    output_address = waits.get_scratch_address(registers)
    with inject_calls(statuses, tracee, registers) as run_call:
        run_call(Call.GETPID)  # This ends at the exit of the skipped call.
        if run_call(Call.PRCTL, _PR_GET_TID_ADDRESS, output_address) == 0:
            run_call(Call.SET_TID_ADDRESS, 0)
            address = ptrace.read_word(tracee.tid, output_address)
            run_call(Call.FUTEX, address, _FUTEX_WAKE_OP, 1, 0, address, _STORE_ZERO)
