"""Saves and restores signal actions, timers, the thread's registrations and the heap's bounds."""

import resource
import signal
import struct
from pathlib import Path

from tideover.compiled.image.descriptors import get_current_directory
from tideover.compiled.image.format import KernelState, RestoreRefusedError
from tideover.compiled.image.paused_process import SCRATCH_ADDRESS, Call, PausedProcess

_ARCH_SET_FS, _ARCH_GET_FS = 0x1002, 0x1003
_PR_SET_MM, _PR_SET_MM_MAP, _PR_GET_TID_ADDRESS = 35, 14, 40
_SIGNAL_SET_BYTES = 8
_SIGNAL_NUMBERS = sorted(set(range(1, 65)) - {signal.SIGKILL, signal.SIGSTOP})
_TIMERS = (signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF)

# `KernelState.structures` has slots of 32 bytes: the thread's words, the alternate signal stack,
# the timers and the signal actions.
_SLOT_BYTES = 32
_THREAD_WORDS = struct.Struct("<4Q")  # FS base, thread id's address, robust list's head and size.
_SLOT_COUNT = 2 + len(_TIMERS) + len(_SIGNAL_NUMBERS)
_THREAD_SLOT, _STACK_SLOT, *_OTHER_SLOTS = (
    SCRATCH_ADDRESS + index * _SLOT_BYTES for index in range(_SLOT_COUNT)
)
_TIMER_SLOTS = dict(zip(_TIMERS, _OTHER_SLOTS, strict=False))
_ACTION_SLOTS = dict(zip(_SIGNAL_NUMBERS, _OTHER_SLOTS[len(_TIMERS) :], strict=True))

# The fields of /proc/PID/stat that precede and follow `brk` in `struct prctl_mm_map`.
_FIELDS_BEFORE_BREAK, _FIELDS_AFTER_BREAK = (26, 27, 45, 46, 47), (28, 48, 49, 50, 51)
_FIELD_AFTER_NAME = 3
_MEMORY_MAP = struct.Struct("<11QQIi")  # The bounds, no auxiliary vector and no new executable.


def capture_kernel_state(process: PausedProcess, root: Path) -> KernelState:
    """`root` is the real path of the rank's working directory."""
    directory = Path(process.proc_directory)
    process.write_scratch(bytes(_SLOT_COUNT * _SLOT_BYTES))
    heap_end, umask, *_ = process.invoke_all(
        [
            (Call.BRK, 0),
            (Call.UMASK, 0),
            (Call.ARCH_PRCTL, _ARCH_GET_FS, _THREAD_SLOT),
            (Call.PRCTL, _PR_GET_TID_ADDRESS, _THREAD_SLOT + 8),
            (Call.GET_ROBUST_LIST, 0, _THREAD_SLOT + 16, _THREAD_SLOT + 24),
            (Call.SIGALTSTACK, 0, _STACK_SLOT),
            *((Call.GETITIMER, timer, slot) for timer, slot in _TIMER_SLOTS.items()),
            *(
                (Call.SIGACTION, number, 0, slot, _SIGNAL_SET_BYTES)
                for number, slot in _ACTION_SLOTS.items()
            ),
        ]
    )
    process.invoke(Call.UMASK, umask)
    fields = (directory / "stat").read_bytes().rpartition(b")")[2].split()
    before, after = (
        [int(fields[number - _FIELD_AFTER_NAME]) for number in numbers]
        for numbers in (_FIELDS_BEFORE_BREAK, _FIELDS_AFTER_BREAK)
    )
    return KernelState(
        stack_pointer=process.stack_pointer,
        stack_limit=resource.prlimit(process.pid, resource.RLIMIT_STACK)[0],
        descriptor_limit=resource.prlimit(process.pid, resource.RLIMIT_NOFILE)[0],
        umask=umask,
        directory=bytes(get_current_directory(process, root)),
        memory_bounds=(*before, heap_end, *after),
        structures=process.read_bytes(SCRATCH_ADDRESS, _SLOT_COUNT * _SLOT_BYTES),
    )


def adopt_stack_limit(state: KernelState) -> None:
    """Call before the new process starts: the limit decides how much room its stack gets."""
    hard_limit = resource.getrlimit(resource.RLIMIT_STACK)[1]
    try:
        resource.setrlimit(resource.RLIMIT_STACK, (state.stack_limit, hard_limit))
    except ValueError:
        expected = "unlimited" if state.stack_limit < 0 else f"{state.stack_limit} bytes"
        raise RestoreRefusedError(
            f"its stack limit was {expected}, and this node allows {hard_limit} bytes (ulimit -Hs)"
        ) from None


def restore_descriptor_limit(process: PausedProcess, state: KernelState) -> None:
    """Call before the descriptors are restored. The model may have raised its limit."""
    soft_limit, hard_limit = resource.prlimit(process.pid, resource.RLIMIT_NOFILE)
    limit = max(soft_limit, min(state.descriptor_limit, hard_limit))
    resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (limit, hard_limit))


def restore_kernel_state(process: PausedProcess, state: KernelState) -> None:
    """Call last, since it changes the current directory and starts the timers."""
    memory_map = _MEMORY_MAP.pack(*state.memory_bounds, 0, 0, -1)
    address = process.write_scratch(memory_map)
    process.invoke(Call.PRCTL, _PR_SET_MM, _PR_SET_MM_MAP, address, len(memory_map))
    process.invoke(Call.CHDIR, process.write_scratch(state.directory + b"\0"))
    fs_base, thread_id_address, *robust_list = _THREAD_WORDS.unpack_from(state.structures)
    process.write_scratch(state.structures)
    process.invoke_all(
        [
            (Call.UMASK, state.umask),
            (Call.ARCH_PRCTL, _ARCH_SET_FS, fs_base),
            (Call.SET_TID_ADDRESS, thread_id_address),
            (Call.SET_ROBUST_LIST, *robust_list),
            (Call.SIGALTSTACK, _STACK_SLOT, 0),
            *(
                (Call.SIGACTION, number, slot, 0, _SIGNAL_SET_BYTES)
                for number, slot in _ACTION_SLOTS.items()
            ),
            *((Call.SETITIMER, timer, slot, 0) for timer, slot in _TIMER_SLOTS.items()),
        ]
    )
    # glibc keeps the thread's id there, and would otherwise name another process in system calls.
    process.write_bytes(thread_id_address, struct.pack("<i", process.pid))
    process.stack_pointer = state.stack_pointer
