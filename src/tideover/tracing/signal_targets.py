"""Passes a process's signal to the thread that Linux has chosen for it.

The kernel wakes one thread, but each thread that leaves a ptrace stop looks at the shared queue,
and a thread in a stop is never chosen. A handler in the wrong thread would leave the chosen one in
its blocking call, such as a main thread that waits with alarm(2) as its timeout.
"""

import contextlib
import signal
import struct
from collections.abc import Iterable

from tideover.support import procfs
from tideover.support.libc import Call, call_kernel
from tideover.tracing.signals import SI_QUEUE, SI_USER, encode_forwarded_info
from tideover.tracing.stopped import StoppedProcess
from tideover.tracing.tracee import Tracee

_SENDER = struct.Struct("i4xi4xi")  # si_signo, si_code and si_pid of siginfo_t
_SI_KERNEL = 0x80
_CALL_SIGNALS = (signal.SIGPIPE, signal.SIGXFSZ)  # A failed write sends these to its own thread.


class SignalTargets:
    """Knows the thread for the signals of kill(2), sigqueue(3), ITIMER_REAL and a child."""

    def __init__(self) -> None:
        self._parent_tids: dict[int, int] = {}  # By the child's pid. SIGCHLD follows its exit.
        self._named_tids: dict[tuple[int, int], int] = {}  # By pid and signal number.
        # The siginfo_t of pthread_sigqueue(3) equals that of sigqueue(3), so these are not passed.
        self._thread_signals: set[tuple[int, int]] = set()

    def record_thread_signal(self, pid: int, number: int) -> None:
        self._thread_signals.add((pid, number))

    def record_kill(self, receiver: Tracee, number: int) -> None:
        """Both calls also accept the id of a thread other than the main one, and then prefer it."""
        self._named_tids[receiver.pid, number] = receiver.tid

    def record_child(self, child_pid: int, parent_tid: int) -> None:
        self._parent_tids[child_pid] = parent_tid

    def read_children(self, processes: Iterable[StoppedProcess]) -> None:
        """Call after a restore."""
        for process in processes:
            for tid in process.threads if len(process.threads) > 1 else ():
                text = procfs.read_file(f"/proc/{process.pid}/task/{tid}/children")
                self._parent_tids |= dict.fromkeys(map(int, text.split()), tid)
                mask = int(procfs.read_status(tid)["SigPnd"], 16)
                for index in range(mask.bit_length()):
                    if mask >> index & 1:
                        self.record_thread_signal(process.pid, index + 1)

    def forward_signal(self, tracee: Tracee, info: bytes) -> bool:
        """Return whether another thread gets the signal that `tracee` has dequeued."""
        number, code, sender_pid = _SENDER.unpack_from(info)
        is_queued = code == SI_QUEUE and (tracee.pid, number) not in self._thread_signals
        if (number, code) == (signal.SIGALRM, _SI_KERNEL):
            tid = tracee.pid
        elif is_queued or (code == SI_USER and number not in _CALL_SIGNALS):
            tid = self._named_tids.pop((tracee.pid, number), tracee.pid)
        elif number == signal.SIGCHLD and code > 0:
            tid = self._parent_tids.get(sender_pid, tracee.tid)
        else:
            return False
        with contextlib.suppress(ProcessLookupError, FileNotFoundError, BlockingIOError):
            if tid != tracee.tid and _can_handle(tid, number):
                forwarded_info = encode_forwarded_info(info)
                call_kernel(Call.RT_TGSIGQUEUEINFO, tracee.pid, tid, number, forwarded_info)
                return True
        return False


def _can_handle(tid: int, number: int) -> bool:
    """At RLIMIT_SIGPENDING the kernel would queue the signal without its siginfo_t."""
    status = procfs.read_status(tid)
    queued_count, max_count = map(int, status["SigQ"].split("/"))
    handled_mask = int(status["SigCgt"], 16) & ~int(status["SigBlk"], 16)
    is_alive = status["State"][0] not in "ZX"
    return is_alive and queued_count < max_count and bool(handled_mask >> number - 1 & 1)
