"""Locks a process's new mappings after mlockall(2) with MCL_FUTURE, in place of the kernel.

The kernel would count the runtime's mappings, which a capture and the engine add at any time,
against the program's RLIMIT_MEMLOCK. So the tracer keeps the flag, and such a process gets a
seccomp filter that reports the calls which add a mapping or clear the flag.
"""

import errno
import functools
import resource
from collections.abc import Iterable

from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing.arch import Registers
from tideover.tracing.injected_calls import AddedFilter, RunCall, inject_calls
from tideover.tracing.statuses import StatusQueue
from tideover.tracing.stopped import StoppedProcess
from tideover.tracing.tracee import ExitHandler, RepeatedCall, Tracee

LOCK_FILTER_DATA = 0x200  # Of that filter's SECCOMP_RET_TRACE.
MAPPING_CALLS = (Call.MMAP, Call.BRK, Call.SHMAT)
FLAG_CALLS = (Call.MLOCKALL, Call.MUNLOCKALL)
MCL_FUTURE, _MCL_ONFAULT = 2, 4
_MAP_LOCKED, _MLOCK_ONFAULT = 0x2000, 1


class MemoryLocks:
    """A child does not inherit the flags, and an exec clears them.

    Attributes:
        future_flags: MCL_FUTURE, perhaps with MCL_ONFAULT, for each process that has set it.
    """

    def __init__(self, statuses: StatusQueue, lock_filter: AddedFilter | None) -> None:
        self._statuses, self._filter = statuses, lock_filter
        self.future_flags: dict[int, int] = {}

    def set_flags(self, pid: int, flags: int) -> None:
        """`flags` are those of mlockall(2), or 0."""
        if flags & MCL_FUTURE:
            self.future_flags[pid] = flags & (MCL_FUTURE | _MCL_ONFAULT)
        else:
            self.future_flags.pop(pid, None)

    def install_in_restored(self, processes: Iterable[StoppedProcess]) -> None:
        if locking := [process for process in processes if process.pid in self.future_flags]:
            assert self._filter is not None
            self._filter.install_in_restored(locking)

    def begin_call(self, tracee: Tracee, registers: Registers, filter_data: int) -> None:
        """Call in each seccomp stop, after any other exit handler is set."""
        number, arguments = registers.call_number, registers.arguments
        if number in FLAG_CALLS:
            flags = registers.get_int_argument(0) if number == Call.MLOCKALL else 0
            tracee.replace_arguments(registers, (flags & ~MCL_FUTURE,))
            has_filter = filter_data == LOCK_FILTER_DATA
            tracee.exit_handler = functools.partial(self._record_flags, tracee, flags, has_filter)
        elif number not in MAPPING_CALLS or tracee.pid not in self.future_flags:
            return
        elif number == Call.BRK:
            tracee.replace_arguments(registers, (0,))
            tracee.exit_handler = functools.partial(self._move_break, tracee, arguments[0])
        elif number == Call.MMAP and arguments[0] in RUNTIME_ADDRESSES:
            return
        elif number == Call.MMAP and not self.future_flags[tracee.pid] & _MCL_ONFAULT:
            tracee.replace_arguments(registers, (*arguments[:3], arguments[3] | _MAP_LOCKED))
        else:
            tracee.exit_handler = functools.partial(self._lock_mapping, tracee, tracee.exit_handler)

    def _record_flags(
        self, tracee: Tracee, flags: int, has_filter: bool, registers: Registers
    ) -> int:
        result = registers.result
        if flags & ~_MCL_ONFAULT == MCL_FUTURE:  # Without the flag, the call was invalid.
            may_lock = resource.prlimit(tracee.pid, resource.RLIMIT_MEMLOCK)[0] != 0
            result = 0 if may_lock else -errno.EPERM
        if result == 0 and not has_filter:
            assert self._filter is not None
            with inject_calls(self._statuses, tracee, registers) as run_call:
                result = self._filter.install_in_thread(tracee.tid, run_call)
        if result == 0:
            self.set_flags(tracee.pid, flags)
        return result

    def _move_break(self, tracee: Tracee, address: int, registers: Registers) -> int:
        """The call in `registers` has only read the former break."""
        former_address = registers.result
        with inject_calls(self._statuses, tracee, registers) as run_call:
            result = run_call(Call.BRK, address)
            start = former_address + -former_address % PAGE_SIZE
            if result > start and not self._lock_range(tracee.pid, run_call, start, result - start):
                result = run_call(Call.BRK, former_address)
        return result

    def _lock_mapping(
        self, tracee: Tracee, handler: ExitHandler | None, registers: Registers
    ) -> int | RepeatedCall:
        if (address := registers.result) < 0:
            return address if handler is None else handler(registers)
        size = registers.arguments[1]
        if registers.call_number == Call.SHMAT:
            mappings = procfs.read_mappings(tracee.tid)
            size = sum(item.end - item.start for item in mappings if item.start == address)
        with inject_calls(self._statuses, tracee, registers) as run_call:
            if not (is_locked := self._lock_range(tracee.pid, run_call, address, size)):
                run_call(Call.MUNMAP, address, size)
        return address if is_locked else -errno.EAGAIN

    def _lock_range(self, pid: int, run_call: RunCall, address: int, size: int) -> bool:
        """Return False if RLIMIT_MEMLOCK is exceeded. An inaccessible page is no error."""
        if run_call(Call.MLOCK2, address, size, _MLOCK_ONFAULT) < 0:
            return False
        if not self.future_flags.get(pid, 0) & _MCL_ONFAULT:
            run_call(Call.MLOCK, address, size)
        return True
