"""A process's signal actions and pending signals, saved at one instant with its timers."""

import signal
import struct

from tideover.errors import RetryError
from tideover.image.call_queue import CallQueue
from tideover.image.records import PosixTimer, Signals
from tideover.image.state import InspectedProcess
from tideover.image.timers import (
    IDLE_INTERVAL_TIMERS,
    counts_cpu_time,
    has_timers,
    restore_timers,
    save_timers,
)
from tideover.support.libc import Call
from tideover.tracing.queries import ACTION_BYTES, SIGNAL_NUMBERS, SIGNAL_SET_BYTES
from tideover.tracing.stopped import StoppedProcess

_SIGNAL_INFO = struct.Struct("i4xi4xi")  # si_signo, si_code, and si_timerid if a timer sent it.
_SI_TIMER = -2
_PROCESS_QUEUE = 0
_MAX_ATTEMPT_COUNT = 100


def save_signals(inspected: InspectedProcess) -> Signals:
    actions, pending = inspected.answers.signal_actions, _read_pending_signals(inspected.process)
    if not has_timers(inspected):
        return Signals(actions, pending, IDLE_INTERVAL_TIMERS, [])
    # Timers run on in a frozen process. One that expires between the reads would count twice.
    for _ in range(_MAX_ATTEMPT_COUNT):
        interval_timers, posix_timers = save_timers(inspected)
        previous, pending = pending, _read_pending_signals(inspected.process)
        if sum(map(len, previous.values())) == sum(map(len, pending.values())):
            _return_signals_to_timers(pending, posix_timers)
            return Signals(actions, pending, interval_timers, posix_timers)
    raise RetryError(f"{inspected.label} keeps receiving signals while it is frozen")


def _read_pending_signals(process: StoppedProcess) -> dict[int, list[bytes]]:
    pending = {tid: item.read_pending_signals(False) for tid, item in process.threads.items()}
    pending[_PROCESS_QUEUE] = process.leader.read_pending_signals(True)
    return {tid: queue for tid, queue in pending.items() if queue}


def _return_signals_to_timers(pending: dict[int, list[bytes]], timers: list[PosixTimer]) -> None:
    """Let a periodic timer send its pending signal again: it has at most one in the queue."""
    periodic_timers = {
        timer.identifier: timer
        for timer in timers
        if timer.interval_ns and timer.remaining_ns and not counts_cpu_time(timer.clock)
    }
    for queue in pending.values():
        for info in list(queue):
            _, code, identifier = _SIGNAL_INFO.unpack_from(info)
            if code == _SI_TIMER and identifier in periodic_timers:
                periodic_timers[identifier].remaining_ns = 1
                queue.remove(info)


def restore_signals(process: StoppedProcess, signals: Signals, calls: CallQueue) -> None:
    """Call after the process's zombies exist. All its signals are blocked until the thaw."""
    batch = calls.get_batch(process.leader)
    # The default action discards these signals, which `restore_hierarchy` has caused.
    for discarded in (signal.SIGCHLD, signal.SIGCONT):
        batch.add_call(Call.RT_SIGACTION, discarded, bytes(ACTION_BYTES), 0, SIGNAL_SET_BYTES)
    for index, number in enumerate(SIGNAL_NUMBERS):
        action = signals.actions[index * ACTION_BYTES : (index + 1) * ACTION_BYTES]
        if any(action):  # A new process has the default.
            batch.add_call(Call.RT_SIGACTION, number, action, 0, SIGNAL_SET_BYTES)
    # Only the receiver itself may queue a signal that names the kernel or another sender.
    for tid, queue in signals.pending.items():
        batch = calls.get_batch(process.threads[tid or process.pid])
        for info in queue:
            number = _SIGNAL_INFO.unpack_from(info)[0]
            if tid == _PROCESS_QUEUE:
                batch.add_call(Call.RT_SIGQUEUEINFO, process.pid, number, info)
            else:
                batch.add_call(Call.RT_TGSIGQUEUEINFO, process.pid, tid, number, info)
    if signals.posix_timers or any(map(any, signals.interval_timers)):
        calls.run()
        restore_timers(process, signals.interval_timers, signals.posix_timers)
