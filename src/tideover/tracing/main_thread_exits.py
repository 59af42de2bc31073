"""Defers the exit(2) of a main thread until it is the last thread of its process.

The kernel shows neither the memory nor the descriptors of a process whose main thread is a zombie,
so no image could hold it. The thread sleeps instead, with all signals blocked. Each stop restarts
its exit(2), so an image needs no further state. See journal/bugs/bug-field-16-main-thread-exit.md.
"""

import contextlib
import ctypes
from collections.abc import Mapping

from tideover.support.libc import Call, call_kernel, read_memory, write_memory
from tideover.tracing import arch, ptrace, waits
from tideover.tracing.arch import Registers
from tideover.tracing.injected_calls import inject_calls
from tideover.tracing.statuses import StatusQueue
from tideover.tracing.tracee import Tracee

_PR_GET_TID_ADDRESS, _FUTEX_WAKE, _FUTEX_WAIT_PRIVATE = 40, 1, 128
_ALL_SIGNALS = (1 << 64) - 1


def begin_exit(
    statuses: StatusQueue, tracees: Mapping[int, Tracee], tracee: Tracee, registers: Registers
) -> None:
    """`tracee` is in the seccomp stop of exit(2)."""
    if tracee.tid != tracee.pid or not (others := _list_other_threads(tracees, tracee.pid)):
        return
    if tracee.is_exit_deferred:
        address = registers.instruction_pointer & ~3  # No thread changes or wakes this word.
        value = int.from_bytes(read_memory(tracee.tid, address, 4), "little")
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


def _interrupt_thread(tracee: Tracee) -> None:
    if not tracee.is_held:
        with contextlib.suppress(ProcessLookupError):
            tracee.interrupt()


def _read_address(tid: int, address: int) -> int:
    return ctypes.c_uint64.from_buffer_copy(read_memory(tid, address, 8)).value


def _has_robust_mutex(tid: int) -> bool:
    """Also return True if the thread's list is unreadable."""
    head, size = ctypes.c_uint64(), ctypes.c_uint64()
    try:
        call_kernel(Call.GET_ROBUST_LIST, tid, ctypes.addressof(head), ctypes.addressof(size))
        return bool(head.value) and _read_address(tid, head.value) != head.value
    except OSError:
        return True


def _notify_joining_thread(statuses: StatusQueue, tracee: Tracee, registers: Registers) -> None:
    """Do what the kernel does for set_tid_address(2), which ignores an invalid address."""
    output_address = waits.get_scratch_address(registers)
    with inject_calls(statuses, tracee, registers) as run_call:
        run_call(Call.GETPID)  # This ends at the exit of the skipped call.
        if run_call(Call.PRCTL, _PR_GET_TID_ADDRESS, output_address) == 0:
            run_call(Call.SET_TID_ADDRESS, 0)
            with contextlib.suppress(OSError):
                address = _read_address(tracee.tid, output_address)
                write_memory(tracee.tid, address, bytes(4))
                run_call(Call.FUTEX, address, _FUTEX_WAKE, 1)
