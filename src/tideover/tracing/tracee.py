"""One traced thread, and the system call that the tracer continues for it.

A stop interrupts a blocking system call as a signal does. The tracer then makes the thread execute
the rest of that call. At the next stop it first puts back the program's own registers, with the
result so far, so an image and a signal's handler see only those.
"""

import contextlib
import errno
import time
from collections.abc import Callable
from dataclasses import dataclass

from tideover.support.libc import Call
from tideover.tracing import arch, ptrace, waits
from tideover.tracing.arch import SYSTEM_CALL_INSTRUCTION, Registers
from tideover.tracing.ptrace import ERESTART_RESTARTBLOCK, ERESTARTNOINTR, RESTART_RESULTS
from tideover.tracing.transfers import find_remainder

_ALL_SIGNALS = (1 << 64) - 1


@dataclass(frozen=True)
class RepeatedCall:
    """The thread must make its call again, with these `arguments`."""

    arguments: tuple[int, ...]


# Gets the registers after a call. It may change the output in memory, and returns the result.
# It raises `ProgramError` if the job must stop.
ExitHandler = Callable[[Registers], int | RepeatedCall]


@dataclass
class Wait:
    """A call that waits, from its first stop until it returns to the program.

    Attributes:
        has_restart_block: Whether the kernel holds the exact deadline. Not so after a restore.
    """

    deadline_ns: int | None
    has_restart_block: bool = True


@dataclass
class _Substitution:
    """The program's registers while the thread executes a call with other arguments.

    Attributes:
        byte_count: For a transfer, how many bytes the call is to add; otherwise None.
    """

    registers: Registers
    byte_count: int | None = None


class Tracee:
    """A thread of process `pid`. All methods but `interrupt` need it in a ptrace stop.

    Attributes:
        is_held: Whether the thread stays in a PTRACE_EVENT_STOP for a freeze.
        is_interrupted: Whether PTRACE_INTERRUPT has been sent since its last stop.
        is_group_stopped: Whether a stop signal of the program has stopped its process.
        is_appending: Whether the file server has been told that its call is an append.
        is_exiting: Whether it is no main thread, and has called exit(2).
        is_exit_deferred: Whether it is a main thread that sleeps in place of its exit.
        vfork_child: The process for whose exec or exit the thread waits.
        may_be_woken: Whether an interrupt, or a signal that another thread has dequeued, can end
            its present or next call early.
        has_repeated_entry: Whether its next call is one that the tracer has skipped for that.
    """

    def __init__(self, pid: int, tid: int) -> None:
        self.pid, self.tid = pid, tid
        self.is_held = self.is_interrupted = self.is_group_stopped = False
        self.is_appending = self.is_exiting = self.is_exit_deferred = False
        self.vfork_child: int | None = None
        self.may_be_woken = self.has_repeated_entry = False
        self.wait: Wait | None = None
        self.exit_handler: ExitHandler | None = None
        self._substitution: _Substitution | None = None
        self._deferred_mask: int | None = None  # The program's, after `defer_signals`.

    @property
    def needs_exit_stop(self) -> bool:
        return self._substitution is not None or self.exit_handler is not None

    @property
    def needs_call_stops(self) -> bool:
        return self.needs_exit_stop or self._deferred_mask is not None

    def interrupt(self) -> None:
        ptrace.send_request(ptrace.Request.INTERRUPT, self.tid)
        self.is_interrupted = self.may_be_woken = True

    def restore_registers(self) -> Registers:
        """Cancel a call that has been prepared but not entered. Return the program's registers."""
        if self._substitution is None:
            return arch.read_registers(self.tid)
        registers, self._substitution = self._substitution.registers, None
        arch.write_registers(self.tid, registers)
        return registers

    def defer_signals(self, registers: Registers) -> None:
        """At a thaw, block all signals until an interrupted call has been entered again.

        If the registers cannot tell the kernel of the interruption, a handler would not end it.
        """
        is_interrupted = registers.call_number >= 0 and registers.result in RESTART_RESULTS
        if is_interrupted and not arch.REPORTS_INTERRUPTIONS:
            self._deferred_mask = ptrace.read_signal_mask(self.tid)
            ptrace.write_signal_mask(self.tid, _ALL_SIGNALS)

    def accept_signals(self) -> None:
        """Undo `defer_signals`."""
        if self._deferred_mask is not None:
            ptrace.write_signal_mask(self.tid, self._deferred_mask)
            self._deferred_mask = None

    def begin_wait(self, registers: Registers) -> None:
        """At the entry of a call with a relative timeout, record its exact deadline."""
        if self._substitution is None:
            deadline_ns = waits.find_deadline(self.pid, registers, has_started=False)
            self.wait = Wait(deadline_ns, has_restart_block=arch.REPORTS_INTERRUPTIONS)
            self._substitution = _Substitution(registers)

    def replace_arguments(
        self, registers: Registers, arguments: tuple[int, ...], number: int | None = None
    ) -> None:
        """At the entry of a call, change its arguments, and perhaps its number, until its exit."""
        self._substitution = _Substitution(registers)
        if number is not None:
            registers = registers._replace(call_number=number)
        arch.write_registers(self.tid, registers.replace_arguments(arguments))

    def record_wait(self, registers: Registers) -> Wait | None:
        """Return the wait that the stop has interrupted, if the kernel cannot restart it alone."""
        number, error_number = registers.call_number, -registers.result
        is_waiting = number >= 0 and (
            error_number == ERESTART_RESTARTBLOCK
            or (error_number == errno.EINTR and number in waits.UNRESTARTED_CALLS)
        )
        if is_waiting or (error_number == errno.EINTR and number in waits.SOCKET_TIMEOUT_OPTIONS):
            if self.wait is None:
                has_started = arch.REPORTS_INTERRUPTIONS
                deadline_ns = waits.find_deadline(self.pid, registers, has_started)
                if is_waiting or deadline_ns is not None:
                    self.wait = Wait(deadline_ns, has_restart_block=has_started)
        else:
            self.wait = None
        return self.wait

    def continue_call(self, registers: Registers) -> bool:
        """Prepare the rest of the call that the stop has interrupted. Return False if none is."""
        if wait := self.record_wait(registers):
            self._continue_wait(registers, wait)
        elif remainder := find_remainder(self.pid, registers):
            self._prepare_call(registers, remainder.number, remainder.arguments)
            self._substitution = _Substitution(registers, remainder.byte_count or None)
        return self._substitution is not None

    def finish_call(self) -> None:
        """At the exit of a call, give its result to the program, or prepare its next part."""
        registers = arch.read_registers(self.tid)
        result, substitution, handler = registers.result, self._substitution, self.exit_handler
        self._substitution = self.exit_handler = None
        if handler is not None:
            try:
                outcome = handler(registers)
            except OSError as error:
                if error.errno != errno.EFAULT:
                    raise
                outcome = -errno.EFAULT  # The program's address is invalid.
            if isinstance(outcome, RepeatedCall):
                # After a stop before its entry, the kernel restarts the program's own call.
                self._substitution = _Substitution(registers._replace(result=-ERESTARTNOINTR))
                self._prepare_call(registers, registers.call_number, outcome.arguments)
                return
            result = outcome
        is_interrupted = result == -errno.EINTR or result in RESTART_RESULTS
        if substitution is not None and substitution.byte_count is not None:
            registers = substitution.registers
            registers = registers._replace(result=registers.result + max(result, 0))
            arch.write_registers(self.tid, registers)
            if result == substitution.byte_count:
                self.continue_call(registers)
        elif substitution is not None:
            arch.write_registers(self.tid, substitution.registers._replace(result=result))
        elif result != registers.result:
            arch.write_registers(self.tid, registers._replace(result=result))
        if is_interrupted:
            self.interrupt()  # Another thread may take the signal, and leave this one no stop.
        else:
            self.wait = None

    def _continue_wait(self, registers: Registers, wait: Wait) -> None:
        number, arguments = registers.call_number, list(registers.arguments)
        if registers.result == -ERESTART_RESTARTBLOCK and wait.has_restart_block:
            number = Call.RESTART_SYSCALL
        elif number in waits.SOCKET_TIMEOUT_OPTIONS:
            # A socket's timeout is no argument. It starts again, until a stop finds it expired.
            if wait.deadline_ns is not None and time.monotonic_ns() >= wait.deadline_ns:
                error_number = errno.EINPROGRESS if number == Call.CONNECT else errno.EAGAIN
                arch.write_registers(self.tid, registers._replace(result=-error_number))
                self.wait = None
                return
        else:
            with contextlib.suppress(OSError):  # A full stack makes the timeout start again.
                arguments = waits.replace_timeout(self.pid, registers, wait.deadline_ns)
        self._prepare_call(registers, number, tuple(arguments))
        self._substitution = _Substitution(registers)

    def _prepare_call(self, registers: Registers, number: int, arguments: tuple[int, ...]) -> None:
        address = registers.instruction_pointer - len(SYSTEM_CALL_INSTRUCTION)
        arch.write_registers(self.tid, registers.prepare_call(address, number, arguments))
