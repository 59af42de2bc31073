"""The processes and threads of a frozen tree, and the execution of system calls in them."""

import contextlib
import mmap
import os
import signal
import struct
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field

from tideover.errors import ProgramError, RetryError
from tideover.paging.library import read_library_code
from tideover.support import libc, procfs
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing import arch, ptrace, waits
from tideover.tracing.alarms import Alarms
from tideover.tracing.batch import (
    CONTROL_ADDRESSES,
    DATA_ADDRESS,
    END_CALL,
    MAX_CALL_COUNT,
    RECORD,
    STACK_BYTES,
    STACK_COUNT,
    TABLE_ADDRESS,
    CallBatch,
)
from tideover.tracing.context import InterruptedWait, ThreadContext
from tideover.tracing.ptrace import Event, Request
from tideover.tracing.signals import SignalFilter, is_from_outside
from tideover.tracing.statuses import StatusQueue
from tideover.tracing.tracee import Tracee, Wait

_ALL_BITS = (1 << 64) - 1
_MAX_ERROR_NUMBER = 4095
_MAP_NORESERVE, _MAP_FIXED_NOREPLACE = 0x4000, 0x100000
_PR_SET_DUMPABLE = 4
_THREAD_FLAGS = 0x50F00  # CLONE_VM, FS, FILES, SIGHAND, THREAD and SYSVSEM
_END_RECORD = RECORD.pack(END_CALL, *(0,) * 7)
_MAX_TABLE_BYTES = MAX_CALL_COUNT * RECORD.size


@dataclass
class TracedTrees:
    """What the tracer shares with the stopped processes.

    Attributes:
        tracees: Every live thread, by its id.
        processes: The frozen processes, parents first. It is empty after a thaw.
    """

    statuses: StatusQueue
    signals: SignalFilter
    tracees: dict[int, Tracee]
    processes: "dict[int, StoppedProcess]"
    alarms: Alarms = field(default_factory=Alarms)


class StoppedThread:
    """A thread in a PTRACE_EVENT_STOP. A method raises `ProcessLookupError` if it is killed.

    Attributes:
        registers: What the program continues with at the thaw.
    """

    def __init__(self, process: "StoppedProcess", tracee: Tracee) -> None:
        self.process, self.tid = process, tracee.tid
        self.registers = arch.read_registers(self.tid)
        self._tracee, self._trees = tracee, process.trees
        self._signal_mask: int | None = None  # The program's, while all signals are blocked.
        self._extended_state: bytes | None = None  # The program's, if calls can change it.
        self._has_reached_end = False
        tracee.record_wait(self.registers)

    def get_extended_state(self) -> bytes:
        """Return the program's floating-point and vector registers."""
        return self._extended_state or arch.read_extended_state(self.tid)

    def read_pending_signals(self, is_shared: bool) -> list[bytes]:
        """Return each siginfo_t of the program's in the thread's queue, or in its process's."""
        return self._trees.signals.read_pending(self.process.pid, self.tid, is_shared)

    def save_context(self) -> ThreadContext:
        wait = self._tracee.wait
        if wait is not None and self.registers.call_number == Call.RESTART_SYSCALL:
            if (number := waits.identify_restarted_call(self.registers)) is None:
                raise RetryError(f"thread {self.tid} is in a wait that the kernel has restarted")
            self.registers = self.registers._replace(call_number=number)
            wait.deadline_ns = waits.find_deadline(self.process.pid, self.registers, True)
        registers = self.registers._asdict()
        return ThreadContext(
            instruction_pointer=registers.pop("instruction_pointer"),
            registers=registers,
            extended_state=self.get_extended_state(),
            signal_mask=self._block_signals(),
            wait=None if wait is None else InterruptedWait(wait.deadline_ns),
        )

    def load_context(self, context: ThreadContext) -> None:
        """Make the thread continue as `context` at the thaw. Calls may still be run in it."""
        self._block_signals()
        self._signal_mask = context.signal_mask
        self.registers = arch.Registers(
            instruction_pointer=context.instruction_pointer, **context.registers
        )
        arch.write_extended_state(self.tid, context.extended_state)
        self._extended_state = None
        wait = context.wait
        self._tracee.wait = Wait(wait.deadline_ns, has_restart_block=False) if wait else None

    def write_context(self) -> None:
        """Give the program's registers and signal mask back to the thread, for the thaw."""
        arch.write_registers(self.tid, self.registers)
        if self._extended_state is not None:
            arch.write_extended_state(self.tid, self._extended_state)
        if self._signal_mask is not None:
            ptrace.write_signal_mask(self.tid, self._signal_mask)

    def run_system_call(self, number: int, *arguments: int) -> int:
        """Return the result of system call `number` in this thread, or raise `OSError`."""
        self.map_control_area()
        address = CONTROL_ADDRESSES.start + arch.BATCH_SYSTEM_CALL_OFFSET
        return self._run_call_at(address, number, arguments)

    def run_batch(self, batch: CallBatch, check: bool = True) -> None:
        """Run all calls of `batch`. With `check`, then raise `OSError` for the first failure."""
        run_batches([(self, batch)], check)

    def start_table(self, stack_index: int, has_function_calls: bool) -> None:
        """Let the thread execute the table of calls in its process. See `run_batches`."""
        self._preserve_context(has_function_calls)
        stack_end = CONTROL_ADDRESSES.stop - stack_index * STACK_BYTES
        registers = self.registers.prepare_batch(CONTROL_ADDRESSES.start, TABLE_ADDRESS, stack_end)
        arch.write_registers(self.tid, registers)
        self._has_reached_end = False
        ptrace.send_request(Request.CONT, self.tid)

    def continue_table(self, status: int) -> bool:
        """Handle a wait `status` after `start_table`. Return whether the thread has finished."""
        if self._check_status(status):
            self.process.owes_stop_signal = True
        if self._has_reached_end and status >> 16 == Event.STOP:
            return True
        if not self._has_reached_end and status >> 16 == Event.SECCOMP:
            self._has_reached_end = arch.read_registers(self.tid).call_number == END_CALL
        if self._has_reached_end:  # As in `run_to_event_stop`.
            self._tracee.interrupt()
        ptrace.send_request(Request.CONT, self.tid)
        return False

    def clone_process(self, flags: int) -> "StoppedProcess":
        """Call clone(2) with `flags`, and return the stopped child."""
        return self.wait_for_child(self.run_system_call(Call.CLONE, flags))

    def wait_for_child(self, pid: int) -> "StoppedProcess":
        """Return the stopped process that an injected call has created."""
        return StoppedProcess(self._trees, [self._wait_for_clone(pid, pid)])

    def clone_thread(self) -> "StoppedThread":
        """Add a stopped thread to the process."""
        tid = self.run_system_call(Call.CLONE, _THREAD_FLAGS)
        thread = StoppedThread(self.process, self._wait_for_clone(self.process.pid, tid))
        self.process.threads[tid] = thread
        return thread

    def map_control_area(self) -> None:
        """Map the code that runs a batch, unless the process has it from an earlier freeze."""
        start, size = CONTROL_ADDRESSES.start, len(CONTROL_ADDRESSES)
        with contextlib.suppress(OSError):
            if libc.read_memory(self.tid, start, len(arch.BATCH_CODE)) == arch.BATCH_CODE:
                return
        vdso = procfs.find_vdso(self.tid)
        code = libc.read_memory(self.tid, vdso.start, len(vdso))
        address = vdso.start + code.index(arch.SYSTEM_CALL_INSTRUCTION)
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_NORESERVE | _MAP_FIXED_NOREPLACE
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        try:
            self._run_call_at(address, Call.MMAP, (start, size, protection, flags, -1, 0))
        except FileExistsError:
            raise ProgramError(
                f"process {self.process.pid} has a mapping in the runtime's addresses from"
                f" {start:#x} to {start + size:#x} (mmap allocates there after about 25 TiB),"
                " which a checkpoint cannot hold"
            ) from None
        code = arch.BATCH_CODE.ljust(PAGE_SIZE, b"\0") + read_library_code()
        libc.write_memory(self.tid, start, code)
        protection = mmap.PROT_READ | mmap.PROT_EXEC
        self._run_call_at(address, Call.MPROTECT, (start, TABLE_ADDRESS - start, protection))

    def run_to_event_stop(self) -> None:
        """Leave a stop within a system call, for the one before the delivery of signals."""
        self._tracee.interrupt()
        while self._run_to_stop(Request.CONT) >> 16 != Event.STOP:
            self._tracee.interrupt()

    def _block_signals(self) -> int:
        """Return the program's signal mask."""
        if self._signal_mask is None:
            self._signal_mask = ptrace.read_signal_mask(self.tid)
            ptrace.write_signal_mask(self.tid, _ALL_BITS)
        return self._signal_mask

    def _preserve_context(self, has_function_calls: bool) -> None:
        """Call before the thread runs the tracer's code."""
        self._block_signals()
        if has_function_calls or not arch.CALLS_KEEP_EXTENDED_STATE:
            self._extended_state = self.get_extended_state()

    def _run_call_at(self, address: int, number: int, arguments: Sequence[int]) -> int:
        self._preserve_context(has_function_calls=False)
        registers = self.registers.prepare_call(address, number, (*arguments, *(0,) * 6))
        arch.write_registers(self.tid, registers)
        while True:
            is_call_stop = self._run_to_stop(Request.SYSCALL) >> 8 == ptrace.SYSTEM_CALL_SIGNAL
            if is_call_stop and ptrace.is_system_call_exit(self.tid):
                result = arch.read_registers(self.tid).result
                if result not in ptrace.RESTART_RESULTS:
                    break
        self.run_to_event_stop()
        return _check_result(self.tid, number, arguments, result)

    def _run_to_stop(self, request: Request) -> int:
        """Resume the thread with `request`, and return the wait status of its next stop."""
        ptrace.send_request(request, self.tid)
        status = self._trees.statuses.take_status(self.tid)
        if self._check_status(status):
            self.process.owes_stop_signal = True
            _repeat_stop_signals([self.process])
        return status

    def _check_status(self, status: int) -> bool:
        """Return whether the stop is for the program's SIGSTOP, which resuming discards."""
        if not os.WIFSTOPPED(status):
            self._trees.statuses.entries.append((self.tid, status))
            raise ProcessLookupError(f"thread {self.tid} ended with wait status {status:#x}")
        # Only SIGSTOP and faults pass the mask.
        if status >> 8 >= signal.NSIG or is_from_outside(ptrace.read_signal_info(self.tid)):
            return False
        if status >> 8 != signal.SIGSTOP:
            raise OSError(f"thread {self.tid} got signal {status >> 8} in an injected call")
        return not self._tracee.is_group_stopped  # SIGCONT would discard it too.

    def take_stop_signal(self, number: int) -> bool:
        """Return whether signal `number`, with the default action, has stopped the process."""
        self._block_signals()
        ptrace.write_signal_mask(self.tid, _ALL_BITS ^ 1 << number - 1)
        os.kill(self.process.pid, number)
        while self._run_with_signal(0) >> 8 != number:
            pass
        self._tracee.interrupt()  # For a stop even if the signal has no effect.
        status = self._run_with_signal(number)
        ptrace.write_signal_mask(self.tid, _ALL_BITS)
        return os.WSTOPSIG(status) == number

    def _run_with_signal(self, number: int) -> int:
        ptrace.send_request(Request.CONT, self.tid, 0, number)
        if not os.WIFSTOPPED(status := self._trees.statuses.take_status(self.tid)):
            self._check_status(status)
        return status

    def _wait_for_clone(self, pid: int, tid: int) -> Tracee:
        if not os.WIFSTOPPED(status := self._trees.statuses.take_status(tid)):
            raise ProcessLookupError(f"thread {tid} ended with wait status {status:#x}")
        tracee = self._trees.tracees[tid] = Tracee(pid, tid)
        tracee.is_held = True
        return tracee


def _check_result(tid: int, number: int, arguments: Sequence[int], result: int) -> int:
    if -_MAX_ERROR_NUMBER <= result < 0:
        name = "a native function" if number in CONTROL_ADDRESSES else Call(number).name.lower()
        call = f"{name}({', '.join(map(hex, arguments))})"
        raise OSError(-result, f"{call} in thread {tid}: {os.strerror(-result)}")
    return result


class StoppedProcess:
    """A process whose threads are all stopped.

    Attributes:
        threads: By their ids. The main thread is the first.
        owes_stop_signal: A running batch has discarded the program's SIGSTOP.
    """

    def __init__(self, trees: TracedTrees, tracees: Sequence[Tracee]) -> None:
        self.trees, self.pid = trees, tracees[0].pid
        self.threads = {tracee.tid: StoppedThread(self, tracee) for tracee in tracees}
        self.owes_stop_signal = False
        trees.processes[self.pid] = self

    @property
    def leader(self) -> StoppedThread:
        return self.threads[self.pid]

    @property
    def is_group_stopped(self) -> bool:
        """Whether a signal has stopped the process, which then stays stopped after the thaw."""
        return self.trees.tracees[self.pid].is_group_stopped

    def enter_group_stop(self, number: int) -> None:
        """Stop this new process by signal `number`, which sends SIGCHLD. Calls can still run."""
        # In an orphaned process group, only SIGSTOP has that effect.
        is_stopped = any(map(self.leader.take_stop_signal, (number, signal.SIGSTOP)))
        assert is_stopped
        self._set_group_stop(True)

    def leave_group_stop(self) -> None:
        """Continue this new process, which sends SIGCHLD and leaves SIGCONT pending."""
        os.kill(self.pid, signal.SIGCONT)
        self._set_group_stop(False)

    def _set_group_stop(self, is_stopped: bool) -> None:
        for thread in self.threads.values():
            self.trees.tracees[thread.tid].is_group_stopped = is_stopped
            thread.run_to_event_stop()

    def read_memory(self, address: int, size: int) -> bytes:
        return libc.read_memory(self.pid, address, size)

    def write_memory(self, address: int, data: bytes | bytearray | memoryview) -> None:
        libc.write_memory(self.pid, address, data)

    def execute(self, path: bytes) -> None:
        """Execute `path` in this single-threaded process, and stop before its first instruction."""
        self.leader.map_control_area()
        self.write_memory(DATA_ADDRESS, struct.pack("QQ", DATA_ADDRESS + 16, 0) + path + b"\0")
        self.leader.run_system_call(Call.EXECVE, DATA_ADDRESS + 16, DATA_ADDRESS, DATA_ADDRESS + 8)
        self.leader.registers = arch.read_registers(self.pid)
        self.leader.map_control_area()

    def terminate(self, wait_status: int) -> None:
        """End this single-threaded process with `wait_status`, except for its core dump bit."""
        number = os.WTERMSIG(wait_status) if os.WIFSIGNALED(wait_status) else 0
        batch = CallBatch()
        if number not in (0, signal.SIGKILL):
            batch.add_call(Call.PRCTL, _PR_SET_DUMPABLE, 0)
            batch.add_call(Call.RT_SIGACTION, number, bytes(32), 0, 8)
        self.leader.run_batch(batch)
        address = CONTROL_ADDRESSES.start + arch.BATCH_SYSTEM_CALL_OFFSET
        code = [os.WEXITSTATUS(wait_status)]
        arch.write_registers(
            self.pid, self.leader.registers.prepare_call(address, Call.EXIT_GROUP, code)
        )
        if number:
            ptrace.write_signal_mask(self.pid, _ALL_BITS ^ 1 << number - 1)
            os.kill(self.pid, number)
        if number != signal.SIGKILL:
            ptrace.send_request(Request.CONT, self.pid)
        while os.WIFSTOPPED(status := self.trees.statuses.take_status(self.pid)):
            ptrace.send_request(Request.CONT, self.pid, 0, number if status >> 8 == number else 0)
        del self.trees.tracees[self.pid], self.trees.processes[self.pid]


_Queue = dict[CallBatch, list[StoppedThread]]  # A process's batches, and the threads of each.
_QueueRun = Iterator[list[StoppedThread]]


def run_batches(pairs: Iterable[tuple[StoppedThread, CallBatch]], check: bool = True) -> None:
    """Run each batch in its thread: in all processes at once, and within a process in order.

    Up to `STACK_COUNT` threads of a process that get the same batch object run it together, and it
    has the results of any of them. With `check`, then raise `OSError` for the first failed call.
    """
    queues: dict[StoppedProcess, _Queue] = {}
    for thread, batch in pairs:
        queues.setdefault(thread.process, {}).setdefault(batch, []).append(thread)
    runs = [_run_queue(process, queue) for process, queue in queues.items()]
    running: dict[int, tuple[StoppedThread, _QueueRun, set[int]]] = {}
    errors: list[Exception] = []

    def advance_run(run: _QueueRun) -> None:
        tids: set[int] = set()
        for thread in next(run, ()):
            tids.add(thread.tid)
            running[thread.tid] = thread, run, tids

    # After an error the other processes finish, so that no thread is left running.
    for run in runs:
        try:
            advance_run(run)
        except (OSError, RetryError) as error:
            errors.append(error)
    while running:
        tid, status = next(iter(queues)).trees.statuses.take_any_status(running)
        thread, run, tids = running[tid]
        try:
            if thread.continue_table(status):
                del running[tid]
                tids.remove(tid)
                if not tids:
                    advance_run(run)
        except (OSError, RetryError) as error:
            running.pop(tid, None)
            errors.append(error)
    _repeat_stop_signals(queues)
    if errors:
        raise errors[0]
    for queue in queues.values() if check else ():
        for batch, threads in queue.items():
            _check_results(batch, threads[0].tid)


def _run_queue(process: StoppedProcess, queue: _Queue) -> _QueueRun:
    """Yield the threads that have been started. Continue when they have all finished."""
    for batch, threads in queue.items():
        assert len(threads) <= STACK_COUNT
        threads[0].map_control_area()
        process.write_memory(DATA_ADDRESS, batch.data)
        batch.results = []
        for start in range(0, len(batch.table), _MAX_TABLE_BYTES):
            table = batch.table[start : start + _MAX_TABLE_BYTES]
            process.write_memory(TABLE_ADDRESS, table + _END_RECORD)
            for stack_index, thread in enumerate(threads):
                thread.start_table(stack_index, batch.has_function_calls)
            yield threads
            records = process.read_memory(TABLE_ADDRESS, len(table))
            batch.results += memoryview(records).cast("q")[7::8]
        batch.data = bytearray(process.read_memory(DATA_ADDRESS, len(batch.data)))


def _repeat_stop_signals(processes: Iterable[StoppedProcess]) -> None:
    """Send each SIGSTOP again that an injected call has discarded, and then raise `RetryError`."""
    stopping = [process for process in processes if process.owes_stop_signal]
    for process in stopping:
        process.owes_stop_signal = False
        os.kill(process.pid, signal.SIGSTOP)
    if stopping:
        raise RetryError(f"process {stopping[0].pid} is being stopped by SIGSTOP")


def _check_results(batch: CallBatch, tid: int) -> None:
    if min(batch.results, default=0) < 0:
        pairs = zip(RECORD.iter_unpack(batch.table), batch.results, strict=True)
        for index, (record, result) in enumerate(pairs):
            if result < 0 and index not in batch.optional_indices:
                _check_result(tid, record[0], record[1:-1], result)
