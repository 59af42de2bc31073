"""The processes and threads of a frozen tree, and the execution of system calls in them."""

import mmap
import os
import signal
import struct
from collections.abc import Sequence
from dataclasses import dataclass

from tideover.errors import RetryError
from tideover.support import libc, procfs
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing import arch, ptrace
from tideover.tracing.batch import (
    CONTROL_ADDRESSES,
    DATA_ADDRESS,
    END_CALL,
    MAX_CALL_COUNT,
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
_RECORD = struct.Struct("8Q")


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


class StoppedThread:
    """A thread in a PTRACE_EVENT_STOP. A method raises `ProcessLookupError` if it is killed.

    Attributes:
        registers: What the program continues with at the thaw.
    """

    def __init__(self, process: "StoppedProcess", tracee: Tracee) -> None:
        self.process, self.tid = process, tracee.tid
        self.registers = ptrace.read_registers(self.tid)
        self._tracee, self._trees = tracee, process.trees
        self._signal_mask: int | None = None  # The program's, while all signals are blocked.
        tracee.record_wait(self.registers)

    def get_extended_state(self) -> bytes:
        return ptrace.read_extended_state(self.tid)

    def read_pending_signals(self, is_shared: bool) -> list[bytes]:
        """Return each siginfo_t of the program's in the thread's queue, or in its process's."""
        return self._trees.signals.read_pending(self.process.pid, self.tid, is_shared)

    def save_context(self) -> ThreadContext:
        wait = self._tracee.wait
        if wait is not None and self.registers.call_number == Call.RESTART_SYSCALL:
            raise RetryError(f"thread {self.tid} is in a wait that the kernel has restarted")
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
        ptrace.write_extended_state(self.tid, context.extended_state)
        wait = context.wait
        self._tracee.wait = Wait(wait.deadline_ns, has_restart_block=False) if wait else None

    def write_context(self) -> None:
        """Give the program's registers and signal mask back to the thread, for the thaw."""
        ptrace.write_registers(self.tid, self.registers)
        if self._signal_mask is not None:
            ptrace.write_signal_mask(self.tid, self._signal_mask)

    def run_system_call(self, number: int, *arguments: int) -> int:
        """Return the result of system call `number` in this thread, or raise `OSError`."""
        self.map_control_area()
        address = CONTROL_ADDRESSES.start + arch.BATCH_SYSTEM_CALL_OFFSET
        return self._run_call_at(address, number, arguments)

    def run_batch(self, batch: CallBatch, check: bool = True) -> None:
        """Run all calls of `batch`. With `check`, then raise `OSError` for the first failure."""
        self.map_control_area()
        self._block_signals()
        libc.write_memory(self.tid, DATA_ADDRESS, batch.data)
        batch.results = []
        for start in range(0, len(batch.calls), MAX_CALL_COUNT):
            calls = batch.calls[start : start + MAX_CALL_COUNT]
            table = b"".join(_RECORD.pack(*(v & _ALL_BITS for v in call), 0) for call in calls)
            libc.write_memory(self.tid, TABLE_ADDRESS, table + _RECORD.pack(END_CALL, *(0,) * 7))
            registers = self.registers.prepare_batch(CONTROL_ADDRESSES.start, TABLE_ADDRESS)
            ptrace.write_registers(self.tid, registers)
            while (
                self._run_to_stop(Request.CONT) >> 16 != Event.SECCOMP
                or ptrace.read_registers(self.tid).call_number != END_CALL
            ):
                pass
            self.run_to_event_stop()
            table = libc.read_memory(self.tid, TABLE_ADDRESS, len(table))
            batch.results += memoryview(table).cast("q")[7::8]
        batch.data = bytearray(libc.read_memory(self.tid, DATA_ADDRESS, len(batch.data)))
        for (number, *arguments), result in zip(batch.calls, batch.results, strict=True):
            if check:
                self._check_result(number, arguments, result)

    def clone_process(self, flags: int) -> "StoppedProcess":
        """Call clone(2) with `flags`, and return the stopped child."""
        pid = self.run_system_call(Call.CLONE, flags)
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
        try:
            libc.read_memory(self.tid, start, 1)
            return
        except OSError:
            vdso = procfs.find_vdso(self.tid)
        code = libc.read_memory(self.tid, vdso.start, len(vdso))
        address = vdso.start + code.index(arch.SYSTEM_CALL_INSTRUCTION)
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_NORESERVE | _MAP_FIXED_NOREPLACE
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        self._run_call_at(address, Call.MMAP, (start, size, protection, flags, -1, 0))
        libc.write_memory(self.tid, start, arch.BATCH_CODE)
        protection = mmap.PROT_READ | mmap.PROT_EXEC
        self._run_call_at(address, Call.MPROTECT, (start, PAGE_SIZE, protection))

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

    def _run_call_at(self, address: int, number: int, arguments: Sequence[int]) -> int:
        self._block_signals()
        registers = self.registers.prepare_call(address, number, (*arguments, *(0,) * 6))
        ptrace.write_registers(self.tid, registers)
        while True:
            is_call_stop = self._run_to_stop(Request.SYSCALL) >> 8 == ptrace.SYSTEM_CALL_SIGNAL
            if is_call_stop and ptrace.is_system_call_exit(self.tid):
                result = ptrace.read_registers(self.tid).result
                if not -516 <= result <= -512:  # The kernel restarts such a call.
                    break
        self.run_to_event_stop()
        return self._check_result(number, arguments, result)

    def _run_to_stop(self, request: Request) -> int:
        """Resume the thread with `request`, and return the wait status of its next stop."""
        ptrace.send_request(request, self.tid)
        status = self._trees.statuses.take_status(self.tid)
        if not os.WIFSTOPPED(status):
            self._trees.statuses.entries.append((self.tid, status))
            raise ProcessLookupError(f"thread {self.tid} ended with wait status {status:#x}")
        # Only SIGSTOP and faults pass the mask.
        if status >> 8 < signal.NSIG and not is_from_outside(ptrace.read_signal_info(self.tid)):
            if status >> 8 == signal.SIGSTOP:
                os.kill(self.process.pid, signal.SIGSTOP)
                raise RetryError(f"process {self.process.pid} is being stopped by SIGSTOP")
            raise OSError(f"thread {self.tid} got signal {status >> 8} in an injected call")
        return status

    def _wait_for_clone(self, pid: int, tid: int) -> Tracee:
        if not os.WIFSTOPPED(status := self._trees.statuses.take_status(tid)):
            raise ProcessLookupError(f"thread {tid} ended with wait status {status:#x}")
        tracee = self._trees.tracees[tid] = Tracee(pid, tid)
        tracee.is_held = True
        return tracee

    def _check_result(self, number: int, arguments: Sequence[int], result: int) -> int:
        if -_MAX_ERROR_NUMBER <= result < 0:
            call = f"{Call(number).name.lower()}({', '.join(map(hex, arguments))})"
            raise OSError(-result, f"{call} in thread {self.tid}: {os.strerror(-result)}")
        return result


class StoppedProcess:
    """A process whose threads are all stopped.

    Attributes:
        threads: By their ids. The main thread is the first.
    """

    def __init__(self, trees: TracedTrees, tracees: Sequence[Tracee]) -> None:
        self.trees, self.pid = trees, tracees[0].pid
        self.threads = {tracee.tid: StoppedThread(self, tracee) for tracee in tracees}
        trees.processes[self.pid] = self

    @property
    def leader(self) -> StoppedThread:
        return self.threads[self.pid]

    def read_memory(self, address: int, size: int) -> bytes:
        return libc.read_memory(self.pid, address, size)

    def write_memory(self, address: int, data: bytes | bytearray | memoryview) -> None:
        libc.write_memory(self.pid, address, data)

    def execute(self, path: bytes) -> None:
        """Execute `path` in this single-threaded process, and stop before its first instruction."""
        self.leader.map_control_area()
        self.write_memory(DATA_ADDRESS, struct.pack("QQ", DATA_ADDRESS + 16, 0) + path + b"\0")
        self.leader.run_system_call(Call.EXECVE, DATA_ADDRESS + 16, DATA_ADDRESS, DATA_ADDRESS + 8)
        self.leader.registers = ptrace.read_registers(self.pid)
        self.leader.map_control_area()

    def terminate(self, wait_status: int) -> None:
        """End this single-threaded process with `wait_status`, except for its core dump bit."""
        number = os.WTERMSIG(wait_status) if os.WIFSIGNALED(wait_status) else 0
        batch = CallBatch()
        batch.add_call(Call.PRCTL, _PR_SET_DUMPABLE, 0)
        if number not in (0, signal.SIGKILL):
            batch.add_call(Call.RT_SIGACTION, number, bytes(32), 0, 8)
        self.leader.run_batch(batch)
        address = CONTROL_ADDRESSES.start + arch.BATCH_SYSTEM_CALL_OFFSET
        code = [os.WEXITSTATUS(wait_status)]
        ptrace.write_registers(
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
