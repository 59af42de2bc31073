"""Continues the CPU clocks of restored processes, which the kernel starts at zero."""

import operator
import os
import resource
import secrets
import struct
import time
from collections.abc import Mapping

import msgspec

from tideover.support.libc import Call, call_kernel, read_memory, write_memory
from tideover.tracing.arch import Registers
from tideover.tracing.queries import ProcessAnswers

_TIMESPEC = struct.Struct("qq")
_USAGE = struct.Struct("18q")  # struct rusage: two timevals, ru_maxrss and 13 counters
_TIMES = struct.Struct("4q")  # struct tms
TICK_MICROSECONDS = 10**6 // os.sysconf("SC_CLK_TCK")
# See mpi/client/cpu_clocks.c.
_OFFSETS, _OFFSETS_MARKER = struct.Struct("54q"), 0x31766B636F6C6364
_PER_THREAD_BIT = 4  # CPUCLOCK_PERTHREAD_MASK


class Usage(msgspec.Struct, frozen=True, array_like=True):
    """What getrusage(2) reports, and the matching CPU clock."""

    clock_ns: int = 0
    user_microseconds: int = 0
    system_microseconds: int = 0
    max_resident_kib: int = 0
    counters: tuple[int, ...] = (0,) * 13


class CpuTimes(msgspec.Struct):
    """The usage of each process, of its reaped children, and of each thread, by their ids.

    Attributes:
        elapsed_ticks: The result of times(2), which no time namespace offsets.
    """

    processes: dict[int, Usage] = {}
    children: dict[int, Usage] = {}
    threads: dict[int, Usage] = {}
    elapsed_ticks: int = 0


class CpuClocks:
    """Adds the times at the last restore to the results of the calls that read CPU time.

    Attributes:
        cookie: The last argument of a call whose thread has the present offsets, and adds them.
    """

    def __init__(self) -> None:
        self.cookie = secrets.randbits(30) | 1 << 31
        self._offsets = CpuTimes()
        self._unreaped: dict[int, list[Usage]] = {}  # An ended process's offsets, by its pid.

    def save(self, answers: Mapping[int, ProcessAnswers]) -> CpuTimes:
        """Return what the program would read."""
        offsets = self._offsets
        times = CpuTimes(elapsed_ticks=call_kernel(Call.TIMES, None) + offsets.elapsed_ticks)
        for pid, process in answers.items():
            for tid, thread in process.threads.items():
                offset = offsets.threads.get(tid, Usage())
                times.threads[tid] = _add_usage(thread.usage, _decode_time(thread.cpu_time), offset)
            clock_ns = _decode_time(process.cpu_time)
            times.processes[pid] = _add_usage(
                process.usage, clock_ns, offsets.processes.get(pid, Usage())
            )
            times.children[pid] = _add_usage(
                process.child_usage, clock_ns, offsets.children.get(pid, Usage())
            )
        return times

    def restore(self, times: CpuTimes) -> None:
        self._offsets = times
        times.elapsed_ticks -= call_kernel(Call.TIMES, None)

    def list_time_offsets(self, pid: int, tid: int) -> list[int]:
        """Return the user and system microseconds of `tid`, or else `pid`, and of the children."""
        offsets = self._offsets
        own = offsets.threads.get(tid) if tid else offsets.processes.get(pid)
        usages = (own or Usage(), offsets.children.get(pid, Usage()))
        return [time for u in usages for time in (u.user_microseconds, u.system_microseconds)]

    def adjust_child_usage(self, tid: int, registers: Registers) -> int:
        """Add the offsets to the output of the wait4 in `registers`."""
        address = registers.arguments[3]
        for offset in self._unreaped.pop(registers.result, ()) if address else ():
            usage = _add_usage(read_memory(tid, address, _USAGE.size), 0, offset)
            write_memory(tid, address, _encode_usage(usage))
        return registers.result

    def forget_thread(self, tid: int) -> None:
        self._unreaped.pop(tid, None)
        if tid in self._offsets.processes:
            self._unreaped[tid] = [self._offsets.processes[tid], self._offsets.children[tid]]
        for usages in (self._offsets.processes, self._offsets.children, self._offsets.threads):
            usages.pop(tid, None)

    def supply_offsets(self, pid: int, tid: int, registers: Registers) -> bool:
        """At the entry of a call, return whether its thread adds the offsets itself."""
        address, marker, _ = registers.arguments[3:]
        if marker != _OFFSETS_MARKER:
            return False
        offsets = self._offsets
        values = [self.cookie, tid, offsets.elapsed_ticks]
        for found in (
            offsets.processes.get(pid),
            offsets.threads.get(tid),
            offsets.children.get(pid),
        ):
            usage = found or Usage()
            values += (*msgspec.structs.astuple(usage)[:-1], *usage.counters)
        write_memory(tid, address, _OFFSETS.pack(*values))
        return True

    def adjust_result(self, pid: int, tid: int, registers: Registers) -> int:
        """Add the offsets to the output of the clock_gettime, getrusage or times in `registers`."""
        number, result, offsets = registers.call_number, registers.result, self._offsets
        if result < 0:
            return result
        selector, address = registers.get_int_argument(0), registers.arguments[1]
        if number == Call.CLOCK_GETTIME:
            seconds, nanoseconds = _TIMESPEC.unpack(read_memory(tid, address, _TIMESPEC.size))
            nanoseconds += seconds * 10**9 + self._get_clock_offset(pid, tid, selector).clock_ns
            write_memory(tid, address, _TIMESPEC.pack(*divmod(nanoseconds, 10**9)))
        elif number == Call.GETRUSAGE:
            offset = {
                resource.RUSAGE_SELF: offsets.processes.get(pid),
                resource.RUSAGE_CHILDREN: offsets.children.get(pid),
            }.get(selector, offsets.threads.get(tid))
            usage = _add_usage(read_memory(tid, address, _USAGE.size), 0, offset or Usage())
            write_memory(tid, address, _encode_usage(usage))
        else:
            if address := registers.arguments[0]:
                values = list(_TIMES.unpack(read_memory(tid, address, _TIMES.size)))
                for index, usages in ((0, offsets.processes), (2, offsets.children)):
                    usage = usages.get(pid, Usage())
                    values[index] += usage.user_microseconds // TICK_MICROSECONDS
                    values[index + 1] += usage.system_microseconds // TICK_MICROSECONDS
                write_memory(tid, address, _TIMES.pack(*values))
            result += offsets.elapsed_ticks
        return result

    def _get_clock_offset(self, pid: int, tid: int, clock: int) -> Usage:
        """A negative `clock` encodes a process or thread id, of which 0 is the caller."""
        owner = ~(clock >> 3) if clock < 0 else 0
        if clock == time.CLOCK_THREAD_CPUTIME_ID or (clock < 0 and clock & _PER_THREAD_BIT):
            return self._offsets.threads.get(owner or tid, Usage())
        return self._offsets.processes.get(owner or pid, Usage())


def _decode_time(data: bytes) -> int:
    seconds, nanoseconds = _TIMESPEC.unpack(data)
    return int(seconds * 10**9 + nanoseconds)


def _add_usage(data: bytes, clock_ns: int, offset: Usage) -> Usage:
    values = _USAGE.unpack(data)
    return Usage(
        clock_ns + offset.clock_ns,
        values[0] * 10**6 + values[1] + offset.user_microseconds,
        values[2] * 10**6 + values[3] + offset.system_microseconds,
        max(values[4], offset.max_resident_kib),
        tuple(map(operator.add, values[5:], offset.counters)),
    )


def _encode_usage(usage: Usage) -> bytes:
    return _USAGE.pack(
        *divmod(usage.user_microseconds, 10**6),
        *divmod(usage.system_microseconds, 10**6),
        usage.max_resident_kib,
        *usage.counters,
    )
