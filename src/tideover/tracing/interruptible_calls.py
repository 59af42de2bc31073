"""Gives a process with threads an exit stop in each call that a signal can end early.

The kernel queues ignored signals for a tracee, and wakes one thread for each. Another thread can
dequeue the signal first, so the woken one would return EINTR or a short count without any stop.
A single thread always dequeues its own. So only a process with threads gets the second seccomp
filter that reports these calls. See journal/thread-filter.md.
"""

import functools
import mmap
import os
import signal
import stat
from collections.abc import Callable, Iterable
from typing import NamedTuple

from tideover.support.libc import PAGE_SIZE, Call, read_file_identity, write_memory
from tideover.tracing import arch, ptrace
from tideover.tracing.arch import Registers
from tideover.tracing.batch import DATA_ADDRESS, CallBatch
from tideover.tracing.stopped import StoppedProcess, TracedTrees, run_batches
from tideover.tracing.tracee import ExitHandler, RepeatedCall, Tracee
from tideover.tracing.transfers import READ_CALLS, WRITE_CALLS, find_remainder
from tideover.tracing.virtual_cpu import run_to_call_exit

# The data of the second filter's SECCOMP_RET_TRACE, which the kernel prefers to the first one's.
THREAD_FILTER_DATA = 0x100
_FLAG_SYNCHRONIZE_THREADS = 1  # SECCOMP_FILTER_FLAG_TSYNC
_ALL_SIGNALS = (1 << 64) - 1


class ThreadFilter(NamedTuple):
    """`encode` returns the `struct sock_fprog` and its program for an address, at most a page."""

    flags: int
    encode: Callable[[int], bytes]

    def get_arguments(self, address: int) -> tuple[int, int, int]:
        """Return those of seccomp(2), for SECCOMP_SET_MODE_FILTER."""
        return 1, self.flags | _FLAG_SYNCHRONIZE_THREADS, address


class InterruptibleCalls:
    """Installs `thread_filter`, and handles the calls that it reports."""

    def __init__(self, trees: TracedTrees, thread_filter: ThreadFilter | None) -> None:
        self._trees, self._filter = trees, thread_filter

    def install_in_restored(self, processes: Iterable[StoppedProcess]) -> None:
        """Call once all `processes` exist, since a child would inherit the filter."""
        threaded = [process for process in processes if len(process.threads) > 1]
        if threaded:
            assert self._filter is not None
            batch = CallBatch()
            address = batch.add_data(self._filter.encode(DATA_ADDRESS))
            batch.add_call(Call.SECCOMP, *self._filter.get_arguments(address))
            run_batches((process.leader, batch.copy()) for process in threaded)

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
        tid, owes_stop_signal = tracee.tid, False
        call_address = registers.instruction_pointer - len(arch.SYSTEM_CALL_INSTRUCTION)

        def run_call(number: int, *arguments: int) -> int:
            nonlocal owes_stop_signal
            arch.write_registers(tid, registers.prepare_call(call_address, number, arguments))
            owes_stop_signal |= run_to_call_exit(self._trees.statuses, tid)
            return arch.read_registers(tid).result

        mask = ptrace.read_signal_mask(tid)
        ptrace.write_signal_mask(tid, _ALL_SIGNALS)
        run_call(Call.GETPID)  # This ends at the exit of the skipped clone.
        protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        if (result := run_call(Call.MMAP, 0, PAGE_SIZE, protection, flags, -1, 0)) >= 0:
            write_memory(tid, address := result, self._filter.encode(address))
            result = run_call(Call.SECCOMP, *self._filter.get_arguments(address))
            run_call(Call.MUNMAP, address, PAGE_SIZE)
        if result < 0:  # ENOMEM, which clone(2) can return too.
            arch.write_registers(tid, registers._replace(result=result))
        else:
            arguments = registers.arguments
            arch.write_registers(tid, registers.prepare_call(call_address, Call.CLONE, arguments))
        ptrace.write_signal_mask(tid, mask)
        if owes_stop_signal:
            os.kill(tracee.pid, signal.SIGSTOP)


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
