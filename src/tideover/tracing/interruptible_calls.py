"""Gives a process with threads an exit stop in each call that a signal can end early.

The kernel queues ignored signals for a tracee, and wakes one thread for each. Another thread can
dequeue the signal first, so the woken one would return EINTR or a short count without any stop.
A single thread always dequeues its own. So only a process with threads gets the second seccomp
filter that reports these calls. See journal/thread-filter.md.
"""

import functools
import os
import signal
import stat
from collections.abc import Iterable

from tideover.support.libc import Call, read_file_identity
from tideover.tracing import arch, ptrace
from tideover.tracing.arch import Registers
from tideover.tracing.injected_calls import AddedFilter, inject_calls
from tideover.tracing.stopped import StoppedProcess, TracedTrees
from tideover.tracing.tracee import ExitHandler, RepeatedCall, Tracee
from tideover.tracing.transfers import READ_CALLS, WRITE_CALLS, find_remainder

# The data of the second filter's SECCOMP_RET_TRACE, which the kernel prefers to the first one's.
THREAD_FILTER_DATA = 0x100


class InterruptibleCalls:
    """Installs `thread_filter`, and handles the calls that it reports."""

    def __init__(self, trees: TracedTrees, thread_filter: AddedFilter | None) -> None:
        self._trees, self._filter = trees, thread_filter

    def install_in_restored(self, processes: Iterable[StoppedProcess]) -> None:
        if threaded := [process for process in processes if len(process.threads) > 1]:
            assert self._filter is not None
            self._filter.install_in_restored(threaded)

    def repeat_woken_call(self, tracee: Tracee, registers: Registers, filter_data: int) -> bool:
        """Return whether the call is skipped, and made again after a return to user mode.

        Only that return ends the kernel's wake-up. `may_be_woken` then concerns the call alone.
        It happens once, so that no storm of signals starves the thread.
        """
        is_repeated, tracee.has_repeated_entry = tracee.has_repeated_entry, False
        if filter_data != THREAD_FILTER_DATA or is_repeated or tracee.needs_call_stops:
            return False
        if not tracee.may_be_woken:
            return False
        tracee.may_be_woken, tracee.has_repeated_entry = False, True
        address = registers.instruction_pointer - len(arch.SYSTEM_CALL_INSTRUCTION)
        repeated = registers.prepare_call(address, registers.call_number, registers.arguments)
        arch.write_registers(tracee.tid, repeated)
        return True

    def begin_call(self, tracee: Tracee, registers: Registers, filter_data: int) -> None:
        """Call in each seccomp stop, after any other exit handler is set."""
        if filter_data != THREAD_FILTER_DATA:
            if registers.call_number == Call.CLONE:  # Only that of a thread is reported.
                self._install_before_clone(tracee, registers)
        elif _can_end_early(tracee.tid, registers):
            tracee.exit_handler = functools.partial(self._finish_call, tracee, tracee.exit_handler)

    def _finish_call(
        self, tracee: Tracee, handler: ExitHandler | None, registers: Registers
    ) -> int | RepeatedCall:
        """The next stop continues a shortened transfer. `Tracee` requests that for EINTR itself."""
        was_woken, tracee.may_be_woken = tracee.may_be_woken, False
        if find_remainder(tracee.pid, registers) and (was_woken or self._has_new_signal(tracee)):
            tracee.interrupt()
        return registers.result if handler is None else handler(registers)

    def _has_new_signal(self, tracee: Tracee) -> bool:
        """Return whether the process has a signal whose delivery the tracer has yet to handle.

        The kernel dequeues a signal and stops its thread under the lock that the peek takes.
        """
        queued_infos = ptrace.read_queued_signals(tracee.tid, is_shared=True)
        mask = ptrace.read_signal_mask(tracee.tid)
        if any(not mask >> info[0] - 1 & 1 for info in queued_infos):
            return True
        tids = map(int, os.listdir(f"/proc/{tracee.pid}/task"))
        return any(0 < self._trees.statuses.peek_stop_code(tid) < signal.NSIG for tid in tids)

    def _install_before_clone(self, tracee: Tracee, registers: Registers) -> None:
        """Leave the process's only thread before its clone(2), or behind it with an error."""
        assert self._filter is not None
        with inject_calls(self._trees.statuses, tracee, registers) as run_call:
            run_call(Call.GETPID)  # This ends at the exit of the skipped clone.
            result = self._filter.install_in_thread(tracee.tid, run_call)
        if result < 0:  # ENOMEM, which clone(2) can return too.
            arch.write_registers(tracee.tid, registers._replace(result=result))
        else:
            address = registers.instruction_pointer - len(arch.SYSTEM_CALL_INSTRUCTION)
            repeated = registers.prepare_call(address, Call.CLONE, registers.arguments)
            arch.write_registers(tracee.tid, repeated)


def _can_end_early(tid: int, registers: Registers) -> bool:
    """The kernel itself restarts a read of a pipe. Only SIGKILL ends a regular file's transfer."""
    number = registers.call_number
    if number not in READ_CALLS and number not in WRITE_CALLS:
        return number != Call.CLONE
    try:
        path = b"/proc/%d/fd/%d" % (tid, registers.get_int_argument(0))
        file_type = read_file_identity(path).file_type
    except OSError:  # The call itself fails, or the process is not dumpable.
        return True
    is_pipe_write = file_type == stat.S_IFIFO and number in WRITE_CALLS
    return is_pipe_write or file_type in (stat.S_IFSOCK, stat.S_IFCHR)
