"""Tells the program's own signals from those that were sent from outside of the PID namespace."""

import contextlib
import os
import signal
import struct
from collections.abc import Iterable

from tideover.support import procfs
from tideover.support.libc import Call, read_memory
from tideover.tracing import ptrace
from tideover.tracing.arch import Registers

_SENDER = struct.Struct("iii4xiI")  # si_signo, si_errno, si_code, si_pid and si_uid of siginfo_t
SI_USER, SI_QUEUE, _SI_TKILL = 0, -1, -6
# Only a negative si_code can be sent to another process. si_errno then has the original one.
_SI_FORWARDED, _CODES = -0x7464, struct.Struct("4xii")
_FIRST_QUEUED_SIGNAL = 32  # The kernel merges a lower signal into a pending one of its number.


def get_signal_number(info: bytes) -> int:
    return int.from_bytes(info[:4], "little")


def encode_forwarded_info(info: bytes) -> bytes:
    """Return what the tracer sends to pass `info`, whose si_errno is 0, to another thread."""
    return info[:4] + struct.pack("ii", _CODES.unpack_from(info)[1], _SI_FORWARDED) + info[12:]


def is_forwarded(info: bytes) -> bool:
    return bool(_CODES.unpack_from(info)[1] == _SI_FORWARDED)


def _decode_info(info: bytes) -> bytes:
    return info[:4] + bytes(4) + info[4:8] + info[12:] if is_forwarded(info) else info


def is_from_outside(info: bytes) -> bool:
    """The kernel clears si_pid if the sender has no pid in the receiver's namespace."""
    _, _, code, sender_pid, _ = _SENDER.unpack_from(info)
    return code in (SI_USER, SI_QUEUE, _SI_TKILL) and sender_pid == 0


def has_handler(pid: int, number: int) -> bool:
    return bool(int(procfs.read_status(pid)["SigCgt"], 16) >> number - 1 & 1)


def is_fatal(pid: int, number: int) -> bool:
    """Return whether the delivery of signal `number` ends the process."""
    status = procfs.read_status(pid)
    is_default = not (int(status["SigCgt"], 16) | int(status["SigIgn"], 16)) >> number - 1 & 1
    return (
        is_default and not signal.SIGCHLD <= number <= signal.SIGURG and number != signal.SIGWINCH
    )


class SignalFilter:
    """Drops signals from outside, without losing one that the kernel has merged into them.

    A process that is sent SIGTERM from outside and then by its parent has one pending SIGTERM, with
    the first sender. So each signal that the program sends is recorded until its delivery.
    """

    def __init__(self) -> None:
        self._undelivered: dict[int, dict[int, bytes]] = {}  # By pid and signal number.

    def record_call(self, sender_pid: int, registers: Registers, pids: Iterable[int]) -> None:
        """Record the successful kill or rt_sigqueueinfo in `registers`. `pids` are all traced."""
        target, number = registers.get_int_argument(0), registers.get_int_argument(1)
        if not 0 < number < _FIRST_QUEUED_SIGNAL:
            return
        if registers.call_number == Call.RT_SIGQUEUEINFO:
            info = read_memory(sender_pid, registers.arguments[2], ptrace.SIGNAL_INFO_BYTES)
            info = struct.pack("i", number) + info[4:]
        else:
            info = _SENDER.pack(number, 0, SI_USER, sender_pid, os.getuid())
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                if _is_receiver(pid, sender_pid, target):
                    entries = self._undelivered.setdefault(pid, {})
                    for cancelled_number in _list_cancelled_signals(number):
                        entries.pop(cancelled_number, None)
                    entries.setdefault(number, info.ljust(ptrace.SIGNAL_INFO_BYTES, b"\0"))

    def forget_process(self, pid: int) -> None:
        self._undelivered.pop(pid, None)

    def filter_dequeued(self, pid: int, tid: int, info: bytes) -> bytes | None:
        """Return what the program gets for the signal that the stopped `tid` has dequeued."""
        if is_forwarded(info):
            return _decode_info(info)
        number, entries = get_signal_number(info), self._undelivered.get(pid, {})
        own_info = None
        if number in entries and number not in map(get_signal_number, _read_own_signals(tid, True)):
            own_info = entries.pop(number)
        return own_info if is_from_outside(info) else info

    def is_continued_from_outside(self, pid: int, tid: int) -> bool:
        """Return whether the stopped `tid` has a pending SIGCONT that is not the program's."""
        return signal.SIGCONT not in self._undelivered.get(pid, {}) and any(
            get_signal_number(info) == signal.SIGCONT and is_from_outside(info)
            for info in ptrace.read_queued_signals(tid, is_shared=True)
        )

    def read_pending(self, pid: int, tid: int, is_shared: bool) -> list[bytes]:
        """Return the program's signals in the queue of the stopped `tid`, or of its process."""
        entries = self._undelivered.get(pid, {}) if is_shared else {}
        infos = (
            entries.get(get_signal_number(info)) if is_from_outside(info) else _decode_info(info)
            for info in ptrace.read_queued_signals(tid, is_shared)
        )
        return [info for info in infos if info is not None]


def _read_own_signals(tid: int, is_shared: bool) -> list[bytes]:
    return [
        item for item in ptrace.read_queued_signals(tid, is_shared) if not is_from_outside(item)
    ]


def _is_receiver(pid: int, sender_pid: int, target: int) -> bool:
    """`target` is the first argument of kill(2)."""
    if target > 0:
        return pid == target
    if target == -1:
        return pid != sender_pid
    return os.getpgid(pid) == (-target or os.getpgid(sender_pid))


def _list_cancelled_signals(number: int) -> tuple[int, ...]:
    """SIGCONT and the stop signals remove each other from the queue."""
    stop_signals = signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU
    if number in stop_signals:
        return (signal.SIGCONT,)
    return stop_signals if number == signal.SIGCONT else ()
