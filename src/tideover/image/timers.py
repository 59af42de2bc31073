"""The timers that send signals: those of setitimer(2) and of timer_create(2)."""

import re
import struct
import time

from tideover.image.errors import RestoreError, refuse_object
from tideover.image.records import PosixTimer
from tideover.image.state import InspectedProcess
from tideover.support import procfs
from tideover.support.libc import Call
from tideover.tracing.batch import CallBatch
from tideover.tracing.queries import INTERVAL_TIMERS
from tideover.tracing.stopped import StoppedProcess

NANOSECONDS_PER_SECOND = 10**9
_TIMER_VALUE = struct.Struct("4q")  # The interval and the remaining time, each in two parts.
TIMER_VALUE_BYTES = _TIMER_VALUE.size
IDLE_INTERVAL_TIMERS = [bytes(TIMER_VALUE_BYTES)] * len(INTERVAL_TIMERS)
_TIMER_ENTRY = re.compile(
    rb"ID: (\d+)\nsignal: (\d+)/(\w+)\nnotify: (\w+)/(\w+)\.(\d+)\nClockID: (-?\d+)"
)
_NOTIFICATIONS = {b"signal": 0, b"none": 1, b"thread": 2}
_SIGEV_NONE, _SIGEV_THREAD_ID = 1, 4
_SIGNAL_EVENT = struct.Struct("Qiii44x")
# A clock id below 0 has a pid, this bit if it is a thread's, and a type. See clock_getcpuclockid.
_CPUCLOCK_PERTHREAD, _CPUCLOCK_PID_SHIFT = 4, 3
_MAX_SKIPPED_IDENTIFIER_COUNT = 2048


def encode_timer_value(remaining_ns: int, interval_ns: int) -> bytes:
    """Return a `struct itimerspec`."""
    return _TIMER_VALUE.pack(
        *divmod(interval_ns, NANOSECONDS_PER_SECOND), *divmod(remaining_ns, NANOSECONDS_PER_SECOND)
    )


def has_timers(inspected: InspectedProcess) -> bool:
    """Return whether a timer can have sent a signal since the process's answers."""
    return any(inspected.answers.interval_timers) or bool(_list_posix_timers(inspected))


def save_timers(inspected: InspectedProcess) -> tuple[list[bytes], list[PosixTimer]]:
    """Return the three interval timers and the POSIX timers."""
    timers, batch = _list_posix_timers(inspected), CallBatch()
    addresses = [batch.add_data(bytes(TIMER_VALUE_BYTES)) for _ in (*timers, *INTERVAL_TIMERS)]
    for timer, address in zip(timers, addresses, strict=False):
        batch.add_call(Call.TIMER_GETTIME, timer.identifier, address)
    for which, address in zip(INTERVAL_TIMERS, addresses[len(timers) :], strict=True):
        batch.add_call(Call.GETITIMER, which, address)
    inspected.leader.run_batch(batch)
    values = [batch.get_data(address, TIMER_VALUE_BYTES) for address in addresses]
    for timer, value in zip(timers, values, strict=False):
        parts = _TIMER_VALUE.unpack(value)
        timer.interval_ns = parts[0] * NANOSECONDS_PER_SECOND + parts[1]
        timer.remaining_ns = parts[2] * NANOSECONDS_PER_SECOND + parts[3]
    real_timer, *cpu_timers = values[len(timers) :]
    interval, remaining = real_timer[:16], real_timer[16:]
    # A periodic ITIMER_REAL is stopped while its signal is pending, and setitimer would clear it.
    return [interval + (remaining if any(remaining) else interval), *cpu_timers], timers


def _list_posix_timers(inspected: InspectedProcess) -> list[PosixTimer]:
    timers = []
    for entry in _TIMER_ENTRY.findall(procfs.read_file(f"/proc/{inspected.pid}/timers")):
        identifier, signal_number, value, method, target_type, target_id, clock = entry
        notification = _NOTIFICATIONS[method] | _SIGEV_THREAD_ID * (target_type == b"tid")
        timer = PosixTimer(
            int(identifier),
            int(clock),
            notification,
            int(signal_number),
            int(value, 16),
            int(target_id),
        )
        if timer.tid not in inspected.process.threads:  # The thread to be signalled has exited.
            timer.notification, timer.tid = _SIGEV_NONE, inspected.pid
        is_ambiguous = target_type != b"tid" and len(inspected.process.threads) > 1
        if is_ambiguous and _counts_own_thread(timer.clock):
            refuse_object(inspected.label, "a timer on the CPU clock of a thread that is not named")
        timers.append(timer)
    return sorted(timers, key=lambda timer: timer.identifier)


def _counts_own_thread(clock: int) -> bool:
    is_own_clock = clock < 0 and ~(clock >> _CPUCLOCK_PID_SHIFT) == 0
    is_thread_clock = is_own_clock and bool(clock & _CPUCLOCK_PERTHREAD)
    return is_thread_clock or clock == time.CLOCK_THREAD_CPUTIME_ID


def counts_cpu_time(clock: int) -> bool:
    return clock < 0 or clock in (time.CLOCK_PROCESS_CPUTIME_ID, time.CLOCK_THREAD_CPUTIME_ID)


def restore_timers(
    process: StoppedProcess, interval_timers: list[bytes], timers: list[PosixTimer]
) -> None:
    """Create the timers with their former ids, and start them."""
    leader, next_identifier = process.leader, 0
    for timer in timers:
        _skip_identifiers(process, range(next_identifier, timer.identifier))
        batch, next_identifier = CallBatch(), timer.identifier + 1
        event = _SIGNAL_EVENT.pack(timer.value, timer.signal_number, timer.notification, timer.tid)
        address = batch.add_data(bytes(4))
        batch.add_call(Call.TIMER_CREATE, timer.clock, event, address)
        process.threads[timer.tid].run_batch(batch)
        identifier = struct.unpack("i", batch.get_data(address, 4))[0]
        if identifier != timer.identifier:
            raise RestoreError(
                f"a POSIX timer got the id {identifier}, expected {timer.identifier}"
            )
    batch = CallBatch()
    values = {
        item.identifier: encode_timer_value(item.remaining_ns, item.interval_ns) for item in timers
    }
    for identifier, value in values.items():
        batch.add_call(Call.TIMER_SETTIME, identifier, 0, value, 0)
    for which, value in zip(INTERVAL_TIMERS, interval_timers, strict=True):
        batch.add_call(Call.SETITIMER, which, value, 0)
    leader.run_batch(batch)
    process.trees.alarms.record_value(process.pid, interval_timers[0])
    for identifier, value in values.items():
        process.trees.alarms.record_posix_value(process.pid, identifier, value)


def _skip_identifiers(process: StoppedProcess, identifiers: range) -> None:
    """The kernel numbers a process's timers in sequence."""
    for first in range(0, len(identifiers), _MAX_SKIPPED_IDENTIFIER_COUNT):
        batch = CallBatch()
        address = batch.add_data(bytes(4))
        for identifier in identifiers[first : first + _MAX_SKIPPED_IDENTIFIER_COUNT]:
            batch.add_call(Call.TIMER_CREATE, time.CLOCK_MONOTONIC, 0, address)
            batch.add_call(Call.TIMER_DELETE, identifier)
        process.leader.run_batch(batch)
