"""The ptrace tracer of all processes in a sandbox."""

import contextlib
import os
import resource
import signal
import struct
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass

from tideover.errors import ProgramError, RetryError, StopTimeoutError
from tideover.support import procfs
from tideover.support.libc import Call
from tideover.tracing import arch, kills, ptrace, safe_points, shared_calls, virtual_cpu
from tideover.tracing.affinity import AFFINITY_CALLS, HiddenAffinities
from tideover.tracing.arch import BATCH_SYSTEM_CALL_OFFSET, Registers
from tideover.tracing.batch import CONTROL_ADDRESSES, CallBatch
from tideover.tracing.call_restarts import CallRestarts
from tideover.tracing.fault_actions import FaultActions
from tideover.tracing.injected_calls import AddedFilter, inject_calls
from tideover.tracing.interruptible_calls import CreateThreadFilter, InterruptibleCalls
from tideover.tracing.main_thread_exits import begin_exit, resume_exit
from tideover.tracing.memory_locks import MemoryLocks
from tideover.tracing.observed_calls import SENDING_CALLS, ObservedCalls
from tideover.tracing.ptrace import Event, Request
from tideover.tracing.queries import ProcessAnswers
from tideover.tracing.signal_targets import SignalTargets
from tideover.tracing.signals import SignalFilter, has_handler, is_fatal, is_forwarded
from tideover.tracing.statuses import StatusQueue
from tideover.tracing.stopped import StoppedProcess, TracedTrees
from tideover.tracing.tracee import Tracee

# Gets the thread's id, its registers, and the data of the filter's SECCOMP_RET_TRACE. It returns
# why the call is refused, or None.
CallPolicy = Callable[[int, Registers, int], str | None]

EXECUTION_FAILURE_CODE = 127
ENDING_CALLS = (Call.EXECVE, Call.EXECVEAT, Call.EXIT_GROUP)  # These give up the address space.
_EXIT_POLL_SECONDS = 0.05  # The exit of a main thread before its other threads sends no SIGCHLD.
_VDSO_LOOP_SECONDS = 0.001
_RESTART_SECONDS = 1.0  # A thread whose file call is interrupted has at least this time to stop.
_CONTINUATION_DESCRIPTION = "was stopped by the program, and continued by SIGCONT from outside"
_SIG_IGN_ACTION = struct.pack("4Q", 1, 0, 0, 0)


@dataclass(frozen=True)
class Exited:
    """A process that the tracer has started has ended."""

    pid: int
    wait_status: int


@dataclass(frozen=True)
class Refused:
    """A thread of `pid` has attempted a refused call. It stays stopped in that call."""

    pid: int
    description: str


@dataclass(frozen=True)
class Killed:
    """A signal from outside that cannot be dropped has ended or continued a process."""

    pid: int
    description: str = "was killed from outside with SIGKILL, as for lack of memory"


TracerEvent = Exited | Refused | Killed


class Tracer:
    """Reaps all children of this process, which must call every method from the same thread.

    Attributes:
        release_addresses: Gets a process that has set its RLIMIT_AS, and returns a range of the
            runtime's addresses that is to be unmapped in it.
        layout_stack_limits: For each process, the soft RLIMIT_STACK at the exec that has laid its
            address space out. mmap(2) allocates below that much room for the stack.
    """

    def __init__(
        self,
        policy: CallPolicy,
        cpu: virtual_cpu.VirtualCpu | None = None,
        create_thread_filter: CreateThreadFilter | None = None,
        lock_filter: AddedFilter | None = None,
    ) -> None:
        self._policy, self._cpu = policy, cpu
        self._statuses, self._signals = StatusQueue(), SignalFilter()
        self._tracees: dict[int, Tracee] = {}
        self._trees = TracedTrees(self._statuses, self._signals, self._tracees, {})
        self._calls = ObservedCalls(self._trees)
        self._restarts = CallRestarts(self._statuses)
        self._interruptible = InterruptibleCalls(self._trees, create_thread_filter)
        self._fault_actions = FaultActions(self._statuses)
        self._signal_targets = SignalTargets()
        self.memory_locks = MemoryLocks(self._statuses, lock_filter)
        self.layout_stack_limits: dict[int, int] = {}
        self.release_addresses: Callable[[int], range] = lambda pid: range(0)
        self.alarms = self._trees.alarms
        self.clock_cookie = self._calls.clocks.cookie
        self.affinities = HiddenAffinities(self._tracees)
        self._events: list[TracerEvent] = []
        self._root_pids: set[int] = set()
        self._starting_pids: set[int] = set()  # These are still copies of this process.
        self._refusals: dict[int, str] = {}
        self._vdso_exits: dict[int, safe_points.VdsoExit] = {}
        self._trap_ignoring_pids: set[int] = set()
        self._exit_callbacks: dict[int, Callable[[], None]] = {}
        self._is_freezing = False

    def fileno(self) -> int:
        """Return a descriptor that is readable when `handle_events` has work."""
        return self._statuses.descriptor

    def handle_events(self) -> list[TracerEvent]:
        """Resume the threads that wait for the tracer, and return what has happened."""
        self._handle_statuses()
        events, self._events = self._events, []
        return events

    def list_pids(self) -> list[int]:
        """Return the live processes."""
        return sorted({tracee.pid for tracee in self._tracees.values()})

    def start_process(self, execute: Callable[[], None]) -> int:
        """Return the pid of a traced child that calls `execute`, which must end in an exec.

        If that raises, the child prints the error and exits with `EXECUTION_FAILURE_CODE`.
        """
        reader, writer = os.pipe()
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        if (pid := os.fork()) == 0:
            try:
                os.close(writer)
                if os.read(reader, 1):
                    execute()
            except BaseException as error:
                os.write(2, os.fsencode(f"tideover: {error}\n"))
            finally:
                os._exit(EXECUTION_FAILURE_CODE)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        try:
            ptrace.seize_process(pid)
            os.write(writer, b"\0")
        finally:
            os.close(reader)
            os.close(writer)
        self._tracees[pid] = Tracee(pid, pid)
        self._root_pids.add(pid)
        self._starting_pids.add(pid)
        return pid

    def create_stopped_process(self, path: bytes, prepare: Callable[[], None]) -> StoppedProcess:
        """Execute `path` in a child after `prepare`, and stop it before its first instruction.

        `prepare` must install the seccomp filter. The process stays frozen until `thaw`.
        """

        def execute() -> None:
            prepare()
            os.execve(path, [path], {})

        self._is_freezing = True
        pid = self.start_process(execute)
        self._starting_pids.remove(pid)
        while (status := self._statuses.take_status(pid)) >> 16 != Event.EXEC:
            if not os.WIFSTOPPED(status):
                self._root_pids.remove(pid)
                del self._tracees[pid]
                raise OSError(f"cannot execute {os.fsdecode(path)}: wait status {status:#x}")
            ptrace.send_request(Request.CONT, pid)
        self._tracees[pid].is_held = True
        process = StoppedProcess(self._trees, [self._tracees[pid]])
        process.leader.run_to_event_stop()
        process.leader.registers = arch.read_registers(pid)
        process.leader.map_control_area()
        return process

    def watch_child(self, pid: int) -> None:
        """Report the exit of the child `pid`, as if `start_process` had returned it."""
        self._root_pids.add(pid)

    def is_stopped(self, process: StoppedProcess) -> bool:
        """Return whether `process` is still frozen, and has not been killed."""
        is_frozen = self._trees.processes.get(process.pid) is process
        return is_frozen and self._confirm_hold(self._tracees[process.pid])

    def kill_processes(self, processes: Collection[StoppedProcess]) -> None:
        """End the single-threaded `processes`, without an event."""
        for process in processes:
            os.kill(process.pid, signal.SIGKILL)
        for process in processes:
            while os.WIFSTOPPED(self._statuses.take_status(process.pid)):
                pass
            self._forget_thread(process.pid)

    def detach_process(self, process: StoppedProcess) -> None:
        """Leave the single-threaded `process`, whose signals are blocked, to `attach_process`."""
        address = CONTROL_ADDRESSES.start + BATCH_SYSTEM_CALL_OFFSET
        registers = process.leader.registers.prepare_call(address, Call.PPOLL, (0,) * 5)
        arch.write_registers(process.pid, registers)
        ptrace.send_request(Request.DETACH, process.pid)
        self._forget_thread(process.pid)

    def attach_process(self, pid: int) -> StoppedProcess:
        """Trace a process that another tracer has detached. It stays frozen until `thaw`."""
        self._is_freezing = True
        ptrace.seize_process(pid)
        tracee = self._tracees[pid] = Tracee(pid, pid)
        tracee.interrupt()
        if not os.WIFSTOPPED(status := self._statuses.take_status(pid)):
            raise ProcessLookupError(f"process {pid} ended with wait status {status:#x}")
        tracee.is_held = True
        return StoppedProcess(self._trees, [tracee])

    def call_before_exit(self, pid: int, callback: Callable[[], None]) -> None:
        """Call `callback` once, before the restored process `pid` gives up its address space.

        Only after a SIGKILL from outside, or the exit(2) of its last thread, does the call follow.
        """
        self._exit_callbacks[pid] = callback

    def freeze(
        self, timeout_seconds: float, *, restarts_calls: bool = False
    ) -> dict[int, StoppedProcess]:
        """Stop every thread, and return the live processes, parents first.

        After a `RetryError` they run again. Frozen trees can be frozen again. With
        `restarts_calls`, threads leave the file calls that wait for the store. That asks the file
        server, for whose answer `timeout_seconds` does not hold.
        """
        self._is_freezing = True
        try:
            self._hold_threads(timeout_seconds, restarts_calls)
            return self._collect_processes()
        except RetryError:
            self.thaw()
            raise
        except (ProcessLookupError, FileNotFoundError) as error:
            procfs.read_status(os.getpid())  # A sandbox without /proc is a fault of the node.
            self.thaw()
            raise RetryError(f"a process was killed during the freeze: {error}") from error
        finally:
            self._statuses.make_readable()

    def thaw(self) -> None:
        """Resume all threads. The `StoppedProcess` objects become invalid."""
        self._is_freezing = False
        for process in self._trees.processes.values():
            for thread in process.threads.values():
                with contextlib.suppress(ProcessLookupError):
                    thread.write_context()
        self._trees.processes.clear()
        for tracee in self._tracees.values():
            if tracee.is_held:
                self._release(tracee)
        self._statuses.make_readable()

    def save_state(
        self,
        saved_directories: Iterable[str],
        answers: Mapping[int, ProcessAnswers],
        mapped_paths: Iterable[tuple[int, bytes]],
    ) -> bytes:
        """Return the CPU times and the file identities of the frozen trees.

        `mapped_paths` has the device and the name of each mapped file.
        """
        return self._calls.save(saved_directories, answers, mapped_paths)

    def restore_state(self, data: bytes, scratch_directory: str) -> None:
        """Continue `save_state`'s values, once all descriptors, mappings and files exist again.

        `scratch_directory` is a saved directory, in which the tracer creates files for the program.
        """
        self._calls.restore(data, scratch_directory)
        processes = self._trees.processes.values()
        self._interruptible.install_in_restored(processes)
        self.memory_locks.install_in_restored(processes)
        self._signal_targets.read_children(processes)
        if self._cpu:
            self._fault_actions.read_actions(processes)
            virtual_cpu.enable_faulting(item for one in processes for item in one.threads.values())

    def _hold_threads(self, timeout_seconds: float, restarts_calls: bool) -> None:
        deadline, refreshed_pids = time.monotonic() + timeout_seconds, set(self._trees.processes)
        while True:
            self._handle_statuses()
            for description in self._refusals.values():
                raise RetryError(description)
            for event in self._events:  # The caller must handle these before any capture.
                if isinstance(event, Killed):
                    raise RetryError(f"process {event.pid} {event.description}")
            # A thread in vfork cannot stop before its child has called exec.
            running_pids = self._list_running_pids()
            for tracee in list(self._tracees.values()):
                if tracee.pid in running_pids and tracee.is_held:
                    self._release(tracee)
                elif tracee.pid not in running_pids:
                    self._request_stop(tracee)
            running = [tracee for tracee in self._tracees.values() if not tracee.is_held]
            # A held thread can have been killed since, as by another one's exit.
            if not running and all(map(self._confirm_hold, self._tracees.values())):
                if self._refresh_group_stops(refreshed_pids):
                    continue
                break
            if not self._statuses.wait_until_readable(_EXIT_POLL_SECONDS):
                self._check_main_threads(running)
                if restarts_calls and self._restarts.interrupt_calls(running):
                    deadline = max(deadline, time.monotonic() + _RESTART_SECONDS)
            if running and time.monotonic() > deadline:
                raise StopTimeoutError(
                    f"thread {running[0].tid} of process {running[0].pid} did not stop"
                    f" within {timeout_seconds:g} s"
                )

    def _refresh_group_stops(self, refreshed_pids: set[int]) -> bool:
        """Give the threads of each stopped process a new stop. Return whether there was any.

        Since a thread was held, another one may have stopped or continued its process. Now all
        are held, so the new stops show the final state.
        """
        pids = {item.pid for item in self._tracees.values() if item.is_group_stopped}
        pids -= refreshed_pids
        refreshed_pids |= pids
        for tracee in self._tracees.values():
            if tracee.pid in pids:
                tracee.is_held = False
                with contextlib.suppress(ProcessLookupError):
                    self._resume(tracee)
        return bool(pids)

    def _list_running_pids(self) -> set[int | None]:
        """Return the processes that a freeze cannot hold yet."""
        return {tracee.vfork_child for tracee in self._tracees.values()} | self._starting_pids

    def _request_stop(self, tracee: Tracee) -> None:
        if tracee.is_held or tracee.is_interrupted or tracee.tid in self._vdso_exits:
            return
        try:
            tracee.interrupt()
        except ProcessLookupError:
            if not self._statuses.is_unreaped(tracee.tid):  # Its exec has given it another id.
                self._forget_thread(tracee.tid)

    def _confirm_hold(self, tracee: Tracee) -> bool:
        try:
            ptrace.read_signal_mask(tracee.tid)
        except ProcessLookupError:
            tracee.is_held = False
        return tracee.is_held

    def _check_main_threads(self, running: list[Tracee]) -> None:
        """Raise `RetryError` if a process lives on without its main thread."""
        for tracee in running:
            if tracee.tid == tracee.pid and procfs.read_stat_fields(tracee.pid)[3] == b"Z":
                threads = [other for other in self._tracees.values() if other.pid == tracee.pid]
                if any(other.is_held and self._confirm_hold(other) for other in threads):
                    raise RetryError(
                        f"the main thread of process {tracee.pid} has exited before its others"
                    )

    def _collect_processes(self) -> dict[int, StoppedProcess]:
        threads: dict[int, list[Tracee]] = defaultdict(list)
        for tracee in sorted(self._tracees.values(), key=lambda t: (t.tid != t.pid, t.tid)):
            threads[tracee.pid].append(tracee)
        children: dict[int, list[int]] = defaultdict(list)
        for pid in threads:
            children[int(procfs.read_stat_fields(pid)[4])].append(pid)
        pids = [pid for parent in children if parent not in threads for pid in children[parent]]
        for pid in pids:
            pids += children.get(pid, ())
        frozen = self._trees.processes
        processes = {
            pid: frozen.get(pid) or StoppedProcess(self._trees, threads[pid]) for pid in pids
        }
        for pid in self._trap_ignoring_pids & processes.keys():
            batch = CallBatch()
            batch.add_call(Call.RT_SIGACTION, signal.SIGTRAP, _SIG_IGN_ACTION, 0, 8)
            processes[pid].leader.run_batch(batch)
        self._trap_ignoring_pids.clear()
        return processes

    def _handle_statuses(self) -> None:
        self._statuses.collect(self._interrupt_parent)
        while self._statuses.entries:
            tid, status = self._statuses.entries.popleft()
            if not os.WIFSTOPPED(status):
                self._handle_death(tid, status)
                continue
            # A thread that has been killed during its stop reports its death next.
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                self._handle_stop(self._get_tracee(tid), status)

    def _interrupt_parent(self, tid: int) -> None:
        """Give a stop to each thread that the SIGCHLD of `tid` can wake, if it has siblings.

        A sibling may dequeue the signal. The kernel would then continue the woken thread's sleep
        as a restart_syscall(2), which no capture can save.
        """
        if self._is_freezing or tid not in self._tracees or self._tracees[tid].pid != tid:
            return
        try:
            parent_pid = int(procfs.read_stat_fields(tid)[4])
        except (ProcessLookupError, FileNotFoundError):
            return
        threads = [tracee for tracee in self._tracees.values() if tracee.pid == parent_pid]
        for tracee in threads if len(threads) > 1 else ():
            if not (tracee.is_interrupted or tracee.needs_exit_stop):
                with contextlib.suppress(ProcessLookupError):
                    tracee.interrupt()

    def _handle_death(self, tid: int, status: int) -> None:
        self._run_exit_callbacks([tid])
        pid = self._tracees[tid].pid if tid in self._tracees else 0
        if tid in self._root_pids:
            self._events.append(Exited(tid, status))
        elif pid == tid and status == signal.SIGKILL and tid not in self._calls.killed_pids:
            self._events.append(Killed(tid))
        self._forget_thread(tid)
        resume_exit(self._tracees, pid)

    def _run_exit_callbacks(self, pids: Iterable[int]) -> None:
        for pid in self._exit_callbacks.keys() & pids:
            self._exit_callbacks.pop(pid)()

    def _get_tracee(self, tid: int) -> Tracee:
        if tid not in self._tracees:
            status = procfs.read_status(tid)
            self._tracees[tid] = Tracee(pid := int(status["Tgid"]), tid)
            if pid == tid:
                self._fault_actions.add_process(pid, parent_pid := int(status["PPid"]))
                if parent_pid in self.layout_stack_limits:
                    self.layout_stack_limits[pid] = self.layout_stack_limits[parent_pid]
            self.affinities.add_thread(tid)
            self._root_pids.discard(tid)  # An earlier process with this id may have been one.
        return self._tracees[tid]

    def _forget_thread(self, tid: int) -> None:
        if tid in self._tracees:
            shared_calls.end_append(self._tracees[tid])
        for table in (self._tracees, self._refusals, self._vdso_exits, self._trees.processes):
            table.pop(tid, None)
        self.layout_stack_limits.pop(tid, None)
        self.memory_locks.set_flags(tid, 0)
        self._fault_actions.forget_process(tid)
        self._interruptible.forget_process(tid)
        self._root_pids.discard(tid)
        self._starting_pids.discard(tid)
        self._calls.forget_thread(tid)
        self._restarts.forget_thread(tid)
        self.affinities.bound_cpus.pop(tid, None)

    def _handle_stop(self, tracee: Tracee, status: int) -> None:
        tid, event, number = tracee.tid, status >> 16, os.WSTOPSIG(status)
        tracee.is_interrupted = tracee.is_held = False
        if self._restarts.restart_call(tracee, status):
            return
        if event == Event.STOP:
            tracee.may_be_woken = False
            was_stopped, tracee.is_group_stopped = tracee.is_group_stopped, number != signal.SIGTRAP
            if was_stopped and self._signals.is_continued_from_outside(tracee.pid, tid):
                self._events.append(Killed(tracee.pid, _CONTINUATION_DESCRIPTION))
            self._handle_event_stop(tracee)
        elif event == Event.SECCOMP:
            self._handle_seccomp_stop(tracee)
        elif number == ptrace.SYSTEM_CALL_SIGNAL:
            try:
                if ptrace.is_system_call_exit(tid):
                    tracee.finish_call()
                else:
                    tracee.accept_signals()
            except ProgramError as error:
                self._refuse_call(tracee, str(error))
            else:
                self._resume(tracee)
        elif event == Event.NONE:
            self._handle_signal(tracee, number)
        elif event == Event.EXEC:
            if (former_tid := ptrace.read_event_message(tid)) != tid:
                self._forget_thread(former_tid)
            self._starting_pids.discard(tid)
            self._vdso_exits.pop(tid, None)
            shared_calls.end_append(tracee)  # Another thread's exec has killed the main thread.
            self._tracees[tid] = Tracee(tid, tid)
            self.layout_stack_limits[tid] = resource.prlimit(tid, resource.RLIMIT_STACK)[0]
            self.memory_locks.set_flags(tid, 0)
            if self._cpu:
                self._fault_actions.record_exec(tid)
                virtual_cpu.enable_faulting_after_exec(self._statuses, tid)
            self._resume(self._tracees[tid])
        else:
            child = ptrace.read_event_message(tid)
            self._signal_targets.record_child(child, tid)
            tracee.vfork_child = child if event == Event.VFORK else None
            if event != Event.VFORK_DONE and self._statuses.is_unreaped(child):
                with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                    self._get_tracee(child)
            self._resume(tracee)

    def _handle_event_stop(self, tracee: Tracee) -> None:
        tid = tracee.tid
        if tid in self._vdso_exits:
            self._resume(tracee)
            return
        registers = tracee.restore_registers()
        if not self._is_freezing or tracee.pid in self._starting_pids:
            self._continue_program(tracee, registers)
            return
        tracee.accept_signals()
        if steps := safe_points.begin_vdso_exit(
            tid, registers, blocks_signals=tracee.is_group_stopped
        ):
            self._vdso_exits[tid] = steps
            if steps.was_trap_ignored:
                self._trap_ignoring_pids.add(tracee.pid)
            self._resume(tracee)
        else:
            safe_points.abort_critical_section(tid, registers)
            tracee.is_held = True

    def _refuse_call(self, tracee: Tracee, description: str) -> None:
        self._refusals[tracee.tid] = description
        self._events.append(Refused(tracee.pid, description))

    def _handle_seccomp_stop(self, tracee: Tracee) -> None:
        tid = tracee.tid
        registers = arch.read_registers(tid)
        filter_data = ptrace.read_event_message(tid)
        if description := self._policy(tid, registers, filter_data):
            self._refuse_call(tracee, description)
            return
        if registers.call_number == Call.EXIT:
            begin_exit(self._statuses, self._tracees, tracee, registers)
            self._resume(tracee)
            return
        if self._interruptible.repeat_woken_call(tracee, registers, filter_data):
            self._resume(tracee)
            return
        if registers.call_number in AFFINITY_CALLS:
            self.affinities.begin_call(tracee, registers.call_number, registers.arguments[0])
        elif registers.call_number == Call.RT_SIGACTION and self._cpu:
            self._fault_actions.begin_call(tracee, registers)
        elif registers.call_number in (Call.SETRLIMIT, Call.PRLIMIT64):
            tracee.exit_handler = lambda registers: self._unmap_released_range(tracee, registers)
        elif registers.call_number == Call.RT_TGSIGQUEUEINFO:
            self._signal_targets.record_thread_signal(*map(registers.get_int_argument, (0, 2)))
        elif registers.call_number in SENDING_CALLS:
            target, number = map(registers.get_int_argument, (0, 1))
            if target in self._tracees:
                self._signal_targets.record_kill(self._tracees[target], number)
        self._calls.begin_call(tracee, registers)
        self._interruptible.begin_call(tracee, registers, filter_data)
        self.memory_locks.begin_call(tracee, registers, filter_data)
        kill_target = kills.find_kill_target(tracee.pid, registers)
        self._calls.record_kill(kill_target)
        if registers.call_number in ENDING_CALLS:
            self._run_exit_callbacks([tracee.pid])
        elif kill_target is not None:
            self._run_exit_callbacks(self._calls.killed_pids)
        self._resume(tracee)
        if registers.call_number in SENDING_CALLS:
            # The signal must be recorded before its delivery is handled. The call does not block.
            self._statuses.entries.appendleft((tid, self._statuses.take_status(tid)))
            self._calls.record_kill(kill_target)  # A process group may have grown meanwhile.

    def _unmap_released_range(self, tracee: Tracee, registers: Registers) -> int:
        if addresses := self.release_addresses(tracee.pid):
            with inject_calls(self._statuses, tracee, registers) as run_call:
                run_call(Call.MUNMAP, addresses.start, len(addresses))
        return registers.result

    def _handle_signal(self, tracee: Tracee, number: int) -> None:
        tid = tracee.tid
        info = ptrace.read_signal_info(tid)
        if steps := self._vdso_exits.get(tid):
            is_step = safe_points.is_step_signal(info)
            if not is_step or steps.is_finished():
                self._vdso_exits.pop(tid).restore_signal_mask()
            if is_step and steps.is_looping and not tracee.is_group_stopped:
                # The freeze interrupts it again, somewhere else.
                ptrace.send_request(Request.CONT, tid)
                time.sleep(_VDSO_LOOP_SECONDS)
                return
            if is_step:
                self._resume(tracee)
                return
        if self._cpu and self._cpu.answer_instruction(tid, info):
            self._fault_actions.undo_reset(tracee)
            self._resume(tracee)
            return
        registers = tracee.restore_registers()
        own_info = self._signals.filter_dequeued(tracee.pid, tid, info)
        may_forward = not is_forwarded(info)
        if own_info and may_forward and self._signal_targets.forward_signal(tracee, own_info):
            own_info = None
        if own_info is not None and own_info != info:
            ptrace.send_request(Request.SETSIGINFO, tid, 0, own_info)
        # For a tracee the kernel also interrupts a call with a signal that is ignored.
        if tracee.continue_call(registers) and own_info is not None and has_handler(tid, number):
            tracee.restore_registers()
            tracee.wait = None
        self._notify_other_threads(
            tracee, own_info is None or bool(ptrace.read_queued_signals(tid, is_shared=True))
        )
        if own_info is not None and number == signal.SIGSEGV:
            self._fault_actions.record_delivery(tracee.pid)
        if own_info is not None and tracee.pid in self._exit_callbacks and is_fatal(tid, number):
            self._run_exit_callbacks([tracee.pid])
        self._resume(tracee, 0 if own_info is None else number)

    def _notify_other_threads(self, tracee: Tracee, needs_stops: bool) -> None:
        """`tracee` may have dequeued a signal that has woken another thread.

        With `needs_stops` the tracer sees their sleeps, which the kernel would restart as a
        restart_syscall(2) that delays a capture.
        """
        for other in self._tracees.values():
            if other.pid == tracee.pid and not (other is tracee or other.is_held):
                other.may_be_woken = True
                if needs_stops:
                    with contextlib.suppress(ProcessLookupError):
                        other.interrupt()

    def _release(self, tracee: Tracee) -> None:
        tracee.is_held = tracee.is_interrupted = False
        with contextlib.suppress(ProcessLookupError):
            registers = arch.read_registers(tracee.tid)
            tracee.defer_signals(registers)
            self._continue_program(tracee, registers)

    def _continue_program(self, tracee: Tracee, registers: Registers) -> None:
        """Resume `tracee` from a PTRACE_EVENT_STOP."""
        if tracee.is_group_stopped:
            ptrace.send_request(Request.LISTEN, tracee.tid)
        else:
            tracee.continue_call(registers)
            self._resume(tracee)

    def _resume(self, tracee: Tracee, signal_number: int = 0) -> None:
        request = Request.SYSCALL if tracee.needs_call_stops else Request.CONT
        if tracee.tid in self._vdso_exits:
            request = request if tracee.needs_exit_stop else Request.SINGLESTEP
        elif tracee.is_group_stopped or (
            self._is_freezing and tracee.pid not in self._list_running_pids()
        ):
            tracee.interrupt()  # Any other stop cancels an earlier request.
        ptrace.send_request(request, tracee.tid, 0, signal_number)
