"""Gives a process with threads an exit stop in each call that a signal can end early.

The kernel queues ignored signals for a tracee, and wakes one thread for each. Another thread can
dequeue the signal first, so the woken one would return EINTR or a short count without any stop.
A single thread always dequeues its own. So only a process with threads gets the second seccomp
filter that reports these calls. It reports reads and writes only on `watched_descriptors`, and a
further filter follows for each new one. See journal/thread-filter.md.
"""

import functools
import os
import signal
import stat
from collections.abc import Callable, Iterable

from tideover.errors import ProgramError
from tideover.support import procfs
from tideover.support.address_space import get_first_runtime_descriptor
from tideover.support.libc import Call, read_file_identity
from tideover.tracing import arch, ptrace
from tideover.tracing.arch import Registers
from tideover.tracing.injected_calls import AddedFilter, RunCall, inject_calls
from tideover.tracing.stopped import StoppedProcess, TracedTrees
from tideover.tracing.tracee import ExitHandler, RepeatedCall, Tracee
from tideover.tracing.transfers import READ_CALLS, WRITE_CALLS, find_remainder
from tideover.tracing.watched_descriptors import (
    CREATING_CALLS,
    REPLACING_CALLS,
    Descriptors,
    classify_descriptors,
    list_new_descriptors,
)

# The data of the second filter's SECCOMP_RET_TRACE, which the kernel prefers to the first one's.
THREAD_FILTER_DATA = 0x100
# Beyond this many, a process's filter reports all descriptors. That bounds the filters' size.
MAX_WATCHED_COUNT, _MAX_FILTER_DESCRIPTOR_COUNT = 32, 8
_WAITING_CALLS = (Call.ACCEPT, Call.ACCEPT4, Call.CONNECT, Call.RECVMSG)

# Gets the descriptors to report, or None for all, and whether the process has no such filter yet.
CreateThreadFilter = Callable[[Descriptors | None, bool], AddedFilter]


class InterruptibleCalls:
    """Installs the filters of `create_filter`, and handles the calls that they report."""

    def __init__(self, trees: TracedTrees, create_filter: CreateThreadFilter | None) -> None:
        self._trees, self._create_filter = trees, create_filter
        # For each process that has had a thread. None stands for all descriptors.
        self._watched: dict[int, Descriptors | None] = {}

    def install_in_restored(self, processes: Iterable[StoppedProcess]) -> None:
        groups: dict[tuple[tuple[int, int], ...] | None, list[StoppedProcess]] = {}
        for process in processes:
            if len(process.threads) > 1:
                descriptors = self._find_unwatched(process.pid, process.pid, None)
                self._watched[process.pid] = descriptors
                key = None if descriptors is None else tuple(descriptors.items())
                groups.setdefault(key, []).append(process)
        for group in groups.values():
            assert self._create_filter is not None
            self._create_filter(self._watched[group[0].pid], True).install_in_restored(group)

    def forget_process(self, pid: int) -> None:
        self._watched.pop(pid, None)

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
        number, has_filter = registers.call_number, filter_data == THREAD_FILTER_DATA
        if number == Call.CLONE:  # Only that of a thread is reported.
            if not has_filter or tracee.pid not in self._watched:
                descriptors = self._find_unwatched(tracee.pid, tracee.tid, None)
                self._install_before_call(tracee, registers, descriptors, not has_filter)
            return
        if not has_filter:
            return
        has_unwatched = self._watched.get(tracee.pid) is not None
        if (
            number in REPLACING_CALLS and has_unwatched
        ):  # Another thread may use the target at once.
            source, target = map(registers.get_int_argument, (0, 1))
            if (
                descriptors := self._find_unwatched(tracee.pid, tracee.tid, [source], target)
            ) != {}:
                self._install_before_call(tracee, registers, descriptors, False)
        elif number in CREATING_CALLS and has_unwatched:
            tracee.exit_handler = functools.partial(self._watch_result, tracee, tracee.exit_handler)
        if _can_end_early(tracee.tid, registers):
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

    def _find_unwatched(
        self, pid: int, tid: int, numbers: Iterable[int] | None, target: int | None = None
    ) -> Descriptors | None:
        """Return those of `numbers`, or of all, that need a filter. None asks for one for all.

        With `target`, the descriptor is about to get that number.
        """
        watched = self._watched.get(pid) or {}
        try:
            numbers = procfs.list_descriptors(tid) if numbers is None else numbers
            found = classify_descriptors(pid, tid, numbers)
        except PermissionError:  # The process is not dumpable.
            return None
        if target is not None:
            found = {target: max(found.values())} if found else {}
        found = {
            number: kind
            for number, kind in found.items()
            # The first filter reports all of the runtime's numbers.
            if kind > watched.get(number, 0) and 0 <= number < get_first_runtime_descriptor()
        }
        is_small = len(found) <= min(_MAX_FILTER_DESCRIPTOR_COUNT, MAX_WATCHED_COUNT - len(watched))
        return found if is_small else None

    def _watch_result(
        self, tracee: Tracee, handler: ExitHandler | None, registers: Registers
    ) -> int | RepeatedCall:
        if registers.result >= 0 and self._watched[tracee.pid] is not None:
            try:
                numbers = list_new_descriptors(tracee.tid, registers)
                descriptors = self._find_unwatched(tracee.pid, tracee.tid, numbers)
            except PermissionError:
                descriptors = None
            if descriptors != {}:
                with inject_calls(self._trees.statuses, tracee, registers) as run_call:
                    result = self._install_filter(tracee, run_call, descriptors, False)
                if result < 0:
                    raise ProgramError(
                        f"created a descriptor, whose seccomp filter failed: {os.strerror(-result)}"
                    )
        return registers.result if handler is None else handler(registers)

    def _install_before_call(
        self, tracee: Tracee, registers: Registers, descriptors: Descriptors | None, is_first: bool
    ) -> None:
        """Leave the thread before its call, or behind it with an error."""
        with inject_calls(self._trees.statuses, tracee, registers) as run_call:
            run_call(Call.GETPID)  # This ends at the exit of the skipped call.
            result = self._install_filter(tracee, run_call, descriptors, is_first)
        if result < 0:  # ENOMEM, which the call can return too.
            arch.write_registers(tracee.tid, registers._replace(result=result))
        else:
            address = registers.instruction_pointer - len(arch.SYSTEM_CALL_INSTRUCTION)
            repeated = registers.prepare_call(address, registers.call_number, registers.arguments)
            arch.write_registers(tracee.tid, repeated)

    def _install_filter(
        self, tracee: Tracee, run_call: RunCall, descriptors: Descriptors | None, is_first: bool
    ) -> int:
        assert self._create_filter is not None
        result = self._create_filter(descriptors, is_first).install_in_thread(tracee.tid, run_call)
        if result == 0:
            watched = self._watched.get(tracee.pid) or {}
            self._watched[tracee.pid] = None if descriptors is None else watched | descriptors
        return result


def _can_end_early(tid: int, registers: Registers) -> bool:
    """The kernel itself restarts a read of a pipe. Only SIGKILL ends a regular file's transfer."""
    number = registers.call_number
    if number not in READ_CALLS and number not in WRITE_CALLS:
        return number in _WAITING_CALLS or not (
            number in CREATING_CALLS or number in REPLACING_CALLS
        )
    try:
        path = b"/proc/%d/fd/%d" % (tid, registers.get_int_argument(0))
        file_type = read_file_identity(path).file_type
    except OSError:  # The call itself fails, or the process is not dumpable.
        return True
    is_pipe_write = file_type == stat.S_IFIFO and number in WRITE_CALLS
    return is_pipe_write or file_type in (stat.S_IFSOCK, stat.S_IFCHR)
