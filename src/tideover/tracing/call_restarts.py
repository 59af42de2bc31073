"""Takes threads out of the file calls in which they wait for the store, for a freeze.

The file server fails the waiting request. At the thread's next stop, the tracer moves the file's
position back, and the thread to its system call instruction. The whole call is then made again,
with the same bytes at the same offsets, so neither the program nor an image sees a partial one.
A call on a path has no effect before the path is resolved. A page fault fails with SIGBUS, which
the tracer drops, so the instruction is executed again.
"""

import contextlib
import errno
import os
import signal
import stat
import struct
from collections.abc import Collection
from typing import NamedTuple

from tideover.filesystem.references import CallKind, FileCall, interrupt_call
from tideover.support import procfs
from tideover.support.libc import Call, call_kernel, read_file_identity
from tideover.tracing import arch, ptrace, shared_calls
from tideover.tracing.arch import SYSTEM_CALL_INSTRUCTION
from tideover.tracing.file_calls import WRITING_CALLS
from tideover.tracing.file_identities import LISTING_CALLS, STATUS_CALLS
from tideover.tracing.statuses import StatusQueue
from tideover.tracing.tracee import Tracee
from tideover.tracing.transfers import list_buffers
from tideover.tracing.virtual_cpu import run_to_call_exit

_READ_CALLS = (Call.READ, Call.READV, Call.PREAD64, Call.PREADV, Call.PREADV2)
_WRITE_CALLS = (Call.WRITE, Call.WRITEV, Call.PWRITE64, Call.PWRITEV, Call.PWRITEV2)
_CALLS_WITHOUT_OFFSET = (Call.READ, Call.READV, Call.WRITE, Call.WRITEV)
_NAME_CALLS = {
    *WRITING_CALLS, *STATUS_CALLS, *LISTING_CALLS, Call.ACCESS, Call.CHDIR, Call.EXECVE,
    Call.EXECVEAT, Call.FACCESSAT, Call.FACCESSAT2, Call.READLINK, Call.READLINKAT,
}  # fmt: skip
_KCMP_FILE, _ALL_BITS = 0, (1 << 64) - 1
_BUS_BIT = 1 << signal.SIGBUS - 1
_BUS_ERROR_PREFIX = struct.pack("iii", signal.SIGBUS, 0, 2)  # The siginfo_t of BUS_ADRERR.


class _BlockedCall(NamedTuple):
    """A line of `/proc/TID/syscall`. `return_address` follows the call's instruction."""

    tid: int
    number: int
    arguments: tuple[int, ...]
    return_address: int

    @property
    def descriptor(self) -> int:
        return self.arguments[0] & 0xFFFFFFFF

    @property
    def moves_position(self) -> bool:
        has_no_offset = self.arguments[3] == _ALL_BITS
        is_optional = self.number in (Call.PREADV2, Call.PWRITEV2)
        return self.number in _CALLS_WITHOUT_OFFSET or (is_optional and has_no_offset)


def _read_blocked_call(tid: int) -> _BlockedCall | None:
    """Return None if the thread runs. Outside a call, as in a page fault, the number is -1."""
    number, *words = procfs.read_file(f"/proc/{tid}/syscall").split()
    if not words:
        return None
    values = [int(word, 16) for word in words]
    return _BlockedCall(tid, int(number), (*values[:-2], *(0,) * 6)[:6], values[-1])


def _shares_position(call: _BlockedCall, other: _BlockedCall | None) -> bool:
    """Return whether `other` may use the position of `call` before that has been moved back."""
    if other is None:
        return True
    if other.number < 0:
        return False
    try:
        return not call_kernel(
            Call.KCMP, call.tid, other.tid, _KCMP_FILE, call.descriptor, other.descriptor
        )
    except OSError:  # Its first argument is no descriptor.
        return False


class CallRestarts:
    """The calls whose requests the file server has failed, until their threads stop."""

    def __init__(self, statuses: StatusQueue) -> None:
        self._statuses = statuses
        self._calls: dict[int, tuple[_BlockedCall, FileCall]] = {}  # By the thread's id.
        self._fault_masks: dict[int, int] = {}  # The signal mask of each thread in a page fault.

    def interrupt_calls(self, tracees: Collection[Tracee]) -> bool:
        """Return whether a call is interrupted. `tracees` are all threads that are not held."""
        has_interrupted = False
        # A thread may end meanwhile, and the caller tries again.
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            calls = {tracee.tid: _read_blocked_call(tracee.tid) for tracee in tracees}
            for tracee in tracees:
                call = calls[tracee.tid]
                if call is None or not tracee.is_interrupted:
                    continue
                if call.number < 0:
                    has_interrupted |= self._interrupt_fault(tracee.tid)
                    continue
                others = (item for tid, item in calls.items() if tid != tracee.tid)
                if call.number in _NAME_CALLS:
                    file_call = FileCall(tracee.tid, CallKind.NAMES)
                elif (tracee.needs_exit_stop and not tracee.is_appending) or (
                    transfer := _describe_transfer(call)
                ) is None:
                    continue
                else:
                    file_call = transfer
                is_shared = call.moves_position and any(
                    _shares_position(call, other) for other in others
                )
                if not is_shared and interrupt_call(file_call):
                    self._calls[tracee.tid] = call, file_call
                    has_interrupted = True
        return has_interrupted

    def forget_thread(self, tid: int) -> None:
        self._calls.pop(tid, None)
        self._fault_masks.pop(tid, None)

    def restart_call(self, tracee: Tracee, status: int) -> bool:
        """Call at each stop. Return whether it is consumed, and the thread is to stop again."""
        if (mask := self._fault_masks.pop(tracee.tid, None)) is not None:
            return self._drop_bus_error(tracee, status, mask)
        if (entry := self._calls.pop(tid := tracee.tid, None)) is None:
            return False
        (call, file_call), registers = entry, arch.read_registers(tid)
        is_exit = status >> 8 == ptrace.SYSTEM_CALL_SIGNAL and ptrace.is_system_call_exit(tid)
        is_after_call = is_exit or status >> 16 == ptrace.Event.STOP
        if not is_after_call or registers.instruction_pointer != call.return_address:
            return False
        if file_call.kind == CallKind.NAMES:
            if registers.result != -errno.EINTR:
                return False
            if is_exit:  # `Tracee.finish_call` puts back the program's own arguments.
                arch.write_registers(tid, registers._replace(result=-ptrace.ERESTARTNOINTR))
                return False
        elif registers.result in (file_call.byte_count, *ptrace.RESTART_RESULTS):
            return False  # Only a readahead has failed.
        shared_calls.end_append(tracee)
        address = call.return_address - len(SYSTEM_CALL_INSTRUCTION)
        if call.moves_position and registers.result > 0:
            arguments = (call.descriptor, -registers.result, os.SEEK_CUR)
            self._run_seek(tracee, registers.prepare_call(address, Call.LSEEK, arguments))
        arch.write_registers(tid, registers.prepare_call(address, call.number, call.arguments))
        tracee.interrupt()
        ptrace.send_request(ptrace.Request.CONT, tid)
        return True

    def _interrupt_fault(self, tid: int) -> bool:
        """A SIGBUS that is blocked or ignored resets its action, which must not change."""
        status = procfs.read_status(tid)
        blocked, ignored, caught = (int(status[key], 16) for key in ("SigBlk", "SigIgn", "SigCgt"))
        if (ignored | blocked & caught) & _BUS_BIT:
            return False
        if is_interrupted := interrupt_call(FileCall(tid, CallKind.FAULT)):
            self._fault_masks.setdefault(tid, blocked)
        return is_interrupted

    def _drop_bus_error(self, tracee: Tracee, status: int, mask: int) -> bool:
        """The kernel delivers that signal before any other. It also has unblocked it."""
        tid = tracee.tid
        infos = ptrace.read_queued_signals(tid, is_shared=False)
        if status >> 8 == signal.SIGBUS:
            infos.append(ptrace.read_signal_info(tid))
        if not any(info.startswith(_BUS_ERROR_PREFIX) for info in infos):
            return False  # The kernel itself repeats the fault.
        while status >> 8 != signal.SIGBUS:
            ptrace.send_request(ptrace.Request.CONT, tid)
            if not os.WIFSTOPPED(status := self._statuses.take_status(tid)):
                self._statuses.entries.append((tid, status))
                return True
        ptrace.write_signal_mask(tid, mask)
        tracee.interrupt()
        ptrace.send_request(ptrace.Request.CONT, tid)
        return True

    def _run_seek(self, tracee: Tracee, registers: arch.Registers) -> None:
        """The close of a copy of the descriptor would wait for the other writers of the file."""
        mask = ptrace.read_signal_mask(tid := tracee.tid)
        ptrace.write_signal_mask(tid, _ALL_BITS)
        arch.write_registers(tid, registers)
        owes_stop_signal = run_to_call_exit(self._statuses, tid)
        if (result := arch.read_registers(tid).result) < 0:
            raise OSError(-result, f"cannot restart a file call of thread {tid}")
        ptrace.write_signal_mask(tid, mask)
        if owes_stop_signal:
            os.kill(tracee.pid, signal.SIGSTOP)


def _describe_transfer(call: _BlockedCall) -> FileCall | None:
    """Return None unless `call` reads or writes a regular file of the file server."""
    if call.number not in _READ_CALLS + _WRITE_CALLS:
        return None
    try:
        identity = read_file_identity(b"/proc/%d/fd/%d" % (call.tid, call.descriptor))
        byte_count = sum(size for _, size in list_buffers(call.tid, call.number, call.arguments))
    except OSError:  # Another thread has closed the descriptor, or unmapped the vector.
        return None
    device, inode, file_type = identity
    if file_type != stat.S_IFREG or device != read_file_identity(b"/").device:
        return None
    kind = CallKind.WRITE if call.number in _WRITE_CALLS else CallKind.READ
    if call.number == Call.PWRITEV2 and call.arguments[5] & shared_calls.RWF_APPEND:
        kind = CallKind.APPEND
    return FileCall(call.tid, kind, inode, byte_count)
