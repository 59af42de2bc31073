"""Undoes what the fault of a CPUID does to a thread that blocks or ignores SIGSEGV.

The kernel then resets the signal's action and unblocks it, before the tracer sees the fault. So the
tracer records each action that the program sets.
"""

import contextlib
import functools
import os
import signal
import struct
from collections.abc import Iterable

from tideover.support import procfs
from tideover.support.libc import Call, read_memory, write_memory
from tideover.tracing import arch, ptrace, waits
from tideover.tracing.arch import Registers
from tideover.tracing.batch import CallBatch
from tideover.tracing.statuses import StatusQueue
from tideover.tracing.stopped import StoppedProcess, run_batches
from tideover.tracing.tracee import Tracee
from tideover.tracing.virtual_cpu import run_vdso_call

_ACTION = struct.Struct("QQ16x")  # The handler and the flags of the kernel's struct sigaction.
_SIGNAL_BIT, _SIGNAL_SET_BYTES, _SA_RESETHAND = 1 << signal.SIGSEGV - 1, 8, 1 << 31
_DEFAULT_ACTION = bytes(_ACTION.size)


class FaultActions:
    """The action of SIGSEGV in each process."""

    def __init__(self, statuses: StatusQueue) -> None:
        self._statuses = statuses
        self._actions: dict[int, bytes] = {}

    def read_actions(self, processes: Iterable[StoppedProcess]) -> None:
        """Call after a restore."""
        batches = {process: CallBatch() for process in processes}
        for batch in batches.values():
            batch.add_call(Call.RT_SIGACTION, signal.SIGSEGV, 0, _DEFAULT_ACTION, _SIGNAL_SET_BYTES)
        run_batches((process.leader, batch) for process, batch in batches.items())
        for process, batch in batches.items():
            self._actions[process.pid] = bytes(batch.data[: _ACTION.size])

    def add_process(self, pid: int, parent_pid: int) -> None:
        self._actions[pid] = self._actions.get(parent_pid, _DEFAULT_ACTION)

    def forget_process(self, pid: int) -> None:
        self._actions.pop(pid, None)

    def record_exec(self, pid: int) -> None:
        is_ignored = self._get_handler(pid) == signal.SIG_IGN
        self._actions[pid] = _ACTION.pack(signal.SIG_IGN if is_ignored else signal.SIG_DFL, 0)

    def record_delivery(self, pid: int) -> None:
        """Call when the program gets a SIGSEGV."""
        handler, flags = _ACTION.unpack(self._actions.get(pid, _DEFAULT_ACTION))
        if flags & _SA_RESETHAND and handler != signal.SIG_IGN:
            self.forget_process(pid)

    def begin_call(self, tracee: Tracee, registers: Registers) -> None:
        """Call at the entry of an rt_sigaction(2) that sets the action of SIGSEGV."""
        with contextlib.suppress(OSError):  # The call itself fails with an invalid address.
            action = read_memory(tracee.tid, registers.arguments[1], _ACTION.size)
            tracee.exit_handler = functools.partial(self._record_action, tracee.pid, action)

    def undo_reset(self, tracee: Tracee) -> None:
        """Call once the CPUID of `tracee` is answered."""
        pid, tid = tracee.pid, tracee.tid
        if (handler := self._get_handler(pid)) == signal.SIG_DFL:
            return
        status = procfs.read_status(tid)
        if (int(status["SigCgt"], 16) | int(status["SigIgn"], 16)) & _SIGNAL_BIT:
            return
        # With a handler, only a thread that has blocked the signal causes a reset.
        if handler != signal.SIG_IGN and not self._has_other_fault(pid, tid):
            ptrace.write_signal_mask(tid, ptrace.read_signal_mask(tid) | _SIGNAL_BIT)
        address = waits.get_scratch_address(arch.read_registers(tid))
        with contextlib.suppress(OSError):  # The stack is full.
            write_memory(tid, address, self._actions[pid])
            arguments = (signal.SIGSEGV, address, 0, _SIGNAL_SET_BYTES)
            run_vdso_call(self._statuses, tid, Call.RT_SIGACTION, arguments)

    def _get_handler(self, pid: int) -> int:
        return int(_ACTION.unpack(self._actions.get(pid, _DEFAULT_ACTION))[0])

    def _record_action(self, pid: int, action: bytes, registers: Registers) -> int:
        if registers.result == 0:
            self._actions[pid] = action
        return registers.result

    def _has_other_fault(self, pid: int, tid: int) -> bool:
        for other_tid in {*map(int, os.listdir(f"/proc/{pid}/task"))} - {tid}:
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                is_pending = int(procfs.read_status(other_tid)["SigPnd"], 16) & _SIGNAL_BIT
                if is_pending or self._statuses.peek_stop_code(other_tid) == signal.SIGSEGV:
                    return True
        return False
