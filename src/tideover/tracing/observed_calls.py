"""The system calls that the seccomp filter reports so that the tracer can correct their results."""

import contextlib
import errno
import functools
import os
from collections.abc import Iterable, Mapping

import msgspec

from tideover.errors import CorruptDataError
from tideover.support.libc import Call, read_memory, write_memory
from tideover.tracing import arch, file_calls, kills, ptrace, shared_calls, waits
from tideover.tracing.alarms import ALARM_CALLS
from tideover.tracing.arch import Registers
from tideover.tracing.cpu_clocks import CpuClocks, CpuTimes
from tideover.tracing.file_identities import (
    LISTING_CALLS,
    STATUS_CALLS,
    FileIdentities,
    SavedIdentities,
)
from tideover.tracing.process_statistics import ProcessStatistics
from tideover.tracing.queries import ProcessAnswers
from tideover.tracing.signals import get_signal_number
from tideover.tracing.socket_peers import PEER_CALLS, SavedPeers, SocketPeers
from tideover.tracing.stopped import TracedTrees
from tideover.tracing.tracee import Tracee

# These also need their deadline from the entry, since the kernel does not keep it.
TIMED_CALLS = (Call.EPOLL_WAIT, Call.EPOLL_PWAIT, Call.SEMTIMEDOP, Call.RT_SIGTIMEDWAIT)
_SLEEPING_CALLS = (Call.NANOSLEEP, Call.CLOCK_NANOSLEEP, Call.FUTEX)
SENDING_CALLS = (Call.KILL, Call.RT_SIGQUEUEINFO)
CPU_TIME_CALLS = (Call.CLOCK_GETTIME, Call.GETRUSAGE, Call.TIMES)

_STATE_VERSION = 1


class _SavedState(msgspec.Struct):
    version: int
    cpu_times: CpuTimes
    identities: SavedIdentities
    killed_pids: list[int] = []
    start_times: dict[int, int] = {}
    socket_peers: SavedPeers = []


class ObservedCalls:
    """The state behind the corrections.

    Attributes:
        killed_pids: The program has sent SIGKILL to these, or they get it at their parent's death.
    """

    def __init__(self, trees: TracedTrees) -> None:
        self._trees = trees
        self.killed_pids: set[int] = set()
        self.clocks, self._identities = CpuClocks(), FileIdentities()
        self._statistics, self._peers = ProcessStatistics(self.clocks), SocketPeers()
        self._scratch_directory = ""

    def save(
        self,
        saved_directories: Iterable[str],
        answers: Mapping[int, ProcessAnswers],
        mapped_paths: Iterable[tuple[int, bytes]],
    ) -> bytes:
        cpu_times = self.clocks.save(answers)
        descriptors = {pid: item.descriptors for pid, item in answers.items()}
        identities = self._identities.save(descriptors, saved_directories, mapped_paths)
        killed_pids = sorted(self.killed_pids & answers.keys())
        start_times, peers = self._statistics.save(), self._peers.save(descriptors)
        return msgspec.msgpack.encode(
            _SavedState(_STATE_VERSION, cpu_times, identities, killed_pids, start_times, peers)
        )

    def restore(self, data: bytes, scratch_directory: str) -> None:
        try:
            state = msgspec.msgpack.decode(data, type=_SavedState)
        except msgspec.DecodeError as error:
            raise CorruptDataError(f"the tracer's saved state is invalid: {error}") from error
        if state.version != _STATE_VERSION:
            raise CorruptDataError(
                f"the tracer's saved state has version {state.version}, expected {_STATE_VERSION}"
            )
        self.clocks.restore(state.cpu_times)
        self._identities.restore(state.identities)
        self._statistics.restore(state.start_times)
        self._peers.restore(state.socket_peers)
        self._scratch_directory = scratch_directory
        self.killed_pids = set(state.killed_pids)

    def forget_thread(self, tid: int) -> None:
        self.clocks.forget_thread(tid)
        self._trees.signals.forget_process(tid)
        self._trees.alarms.forget_process(tid)
        self.killed_pids.discard(tid)

    def record_kill(self, target: int | None) -> None:
        """`target` is a result of `kills.find_kill_target`."""
        if target is not None:
            self.killed_pids.update(kills.list_targets(target))

    def begin_call(self, tracee: Tracee, registers: Registers) -> None:
        """Prepare `tracee`, which is in the seccomp stop of the call in `registers`."""
        number, pid, tid = registers.call_number, tracee.pid, tracee.tid
        if number in STATUS_CALLS:
            tracee.exit_handler = functools.partial(self._identities.adjust_result, tid)
        elif number in LISTING_CALLS:
            if self._identities.is_listing_changed(tid, registers.get_int_argument(0)):
                tracee.exit_handler = functools.partial(self._identities.adjust_listing, tid)
        elif number in PEER_CALLS:
            tracee.exit_handler = self._peers.create_exit_handler(tid, registers)
        elif number == Call.WAIT4:
            tracee.exit_handler = functools.partial(self.clocks.adjust_child_usage, tid)
        elif file_calls.is_reading_open(registers):
            with contextlib.suppress(OSError):  # The call itself fails with an invalid address.
                self._open_corrected_file(tracee, registers)
        elif number in shared_calls.APPENDING_CALLS:
            shared_calls.begin_append(tracee, registers)
        elif number in shared_calls.RENAMING_CALLS:
            tracee.exit_handler = functools.partial(shared_calls.check_rename, tid)
        elif number == Call.FLOCK:
            shared_calls.redirect_directory_lock(tracee, registers)
        elif number in ALARM_CALLS:
            self._trees.alarms.record_call(pid, tid, registers)
        elif number == Call.TIMER_SETTIME:
            tracee.exit_handler = self._trees.alarms.begin_posix_call(pid, tid, registers)
        elif number == Call.GETCWD:
            shared_calls.redirect_path_query(tracee, registers)
        elif number in file_calls.WRITING_CALLS:
            tracee.exit_handler = functools.partial(file_calls.check_write, tid)
        elif number in file_calls.SIZED_CALLS:
            size = shared_calls.prepare_sized_call(tid, registers)
            if size is not None and number == Call.LSEEK:
                descriptor, offset = registers.arguments[:2]
                tracee.replace_arguments(registers, (descriptor, size + offset, os.SEEK_SET))
            elif size is not None and number == Call.MMAP:
                tracee.exit_handler = functools.partial(file_calls.check_mapping, tid)
        elif number in CPU_TIME_CALLS:
            if not self.clocks.supply_offsets(pid, tid, registers):
                tracee.exit_handler = functools.partial(self.clocks.adjust_result, pid, tid)
        elif number == Call.RT_SIGPENDING:
            tracee.exit_handler = functools.partial(self._filter_pending_set, tracee)
        elif number in SENDING_CALLS:
            tracee.exit_handler = functools.partial(self._record_signal, pid)
        elif number == Call.RT_SIGRETURN and arch.SIGNAL_RETURN_MARKER:
            address = registers.instruction_pointer - len(arch.SYSTEM_CALL_INSTRUCTION)
            arguments = (arch.SIGNAL_RETURN_MARKER,)
            arch.write_registers(tid, registers.prepare_call(address, number, arguments))
        elif number in TIMED_CALLS or (
            number in _SLEEPING_CALLS and not arch.REPORTS_INTERRUPTIONS
        ):
            tracee.begin_wait(registers)
        if number == Call.RT_SIGTIMEDWAIT:
            signal_set, address = registers.arguments[:2]
            info_address = waits.get_scratch_address(registers) + ptrace.SIGNAL_INFO_BYTES
            arch.write_registers(tid, registers.replace_arguments((signal_set, info_address)))
            tracee.exit_handler = functools.partial(self._filter_accepted_signal, tracee, address)

    def _open_corrected_file(self, tracee: Tracee, registers: Registers) -> None:
        tid, address = tracee.tid, registers.arguments[file_calls.get_path_index(registers)]
        text = self._statistics.read_corrected(tracee.pid, tid, file_calls.read_text(tid, address))
        if text is None:
            return
        path = os.fsencode(f"{self._scratch_directory}/.stat-{tid}")
        arguments = file_calls.replace_path(tid, registers, path)
        with open(path, "wb") as file:
            file.write(text)

        def remove_file(registers: Registers) -> int:
            os.unlink(path)
            return registers.result

        tracee.replace_arguments(registers, arguments)
        tracee.exit_handler = remove_file

    def _record_signal(self, sender_pid: int, registers: Registers) -> int:
        if registers.result == 0:
            pids = {tracee.pid for tracee in self._trees.tracees.values()}
            self._trees.signals.record_call(sender_pid, registers, pids)
        return registers.result

    def _filter_accepted_signal(self, tracee: Tracee, address: int, registers: Registers) -> int:
        """`address` is where the program expects the siginfo_t, or 0."""
        if registers.result < 0:
            return registers.result
        accepted = read_memory(tracee.tid, registers.arguments[1], ptrace.SIGNAL_INFO_BYTES)
        info = self._trees.signals.filter_dequeued(tracee.pid, tracee.tid, accepted)
        if info is None:
            return -errno.EINTR  # The tracer continues the wait, as after any stop.
        if address:
            write_memory(tracee.tid, address, info)
        return registers.result

    def _filter_pending_set(self, tracee: Tracee, registers: Registers) -> int:
        if registers.result == 0:
            address, size = registers.arguments[:2]
            own_numbers = {
                get_signal_number(info)
                for is_shared in (False, True)
                for info in self._trees.signals.read_pending(tracee.pid, tracee.tid, is_shared)
            }
            mask = int.from_bytes(read_memory(tracee.tid, address, size), "little")
            mask &= sum(1 << number - 1 for number in own_numbers)
            write_memory(tracee.tid, address, mask.to_bytes(size, "little"))
        return registers.result
