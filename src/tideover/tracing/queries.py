"""Asks all frozen processes at once for what only they can read, or read fastest.

A stop in the tracer costs more than many system calls, so each thread runs a single batch.
"""

import contextlib
import errno
import fcntl
import functools
import os
import resource
import signal
import struct
import time
from array import array
from collections.abc import Collection, Iterator
from typing import NamedTuple

from tideover.paging.kernel.process_scan import (
    BUFFER_BYTES,
    OWNED_DESCRIPTOR,
    OWNERLESS_DESCRIPTOR,
    RUNTIME_DESCRIPTOR,
    list_own_descriptors,
    scan_memory,
)
from tideover.paging.library import get_function
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_DESCRIPTION_MARK
from tideover.support.libc import Call, get_address
from tideover.tracing import arch
from tideover.tracing.batch import DATA_ADDRESS, CallBatch
from tideover.tracing.stopped import StoppedProcess, run_batches

SIGNAL_NUMBERS = [item for item in range(1, 65) if item not in (signal.SIGKILL, signal.SIGSTOP)]
ACTION_BYTES, SIGNAL_SET_BYTES = 32, 8
INTERVAL_TIMERS = (signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF)
_PR_GET_PDEATHSIG, _PR_GET_DUMPABLE, _PR_SET_DUMPABLE, _PR_GET_NAME = 2, 3, 4, 16
_PR_GET_TIMERSLACK, _PR_GET_CHILD_SUBREAPER, _PR_GET_TID_ADDRESS = 30, 37, 40
_PR_GET_THP_DISABLE, _QUERY_PERSONALITY = 42, 0xFFFF_FFFF
# The commands of membarrier(2) that fail until the process registers, and the registrations.
BARRIER_REGISTRATIONS = {1 << 3: 1 << 4, 1 << 5: 1 << 6, 1 << 7: 1 << 8}
_USAGE_BYTES, _TIMER_BYTES, _TIME_BYTES = 144, 32, 16
MODE_BYTES, MAX_NODE_COUNT = 8, 1024  # Of a memory policy.
POLICY_BYTES = MODE_BYTES + MAX_NODE_COUNT // 8
_OUTPUT = struct.Struct("3q")
# The outputs follow the batch's data: the buffer, then the descriptors, mappings and ranges.
_BUFFER_ADDRESS = DATA_ADDRESS + BUFFER_BYTES
_OUTPUT_BYTES = 4 << 20
_OUTPUT_ADDRESSES = [_BUFFER_ADDRESS + 2 * BUFFER_BYTES + item * _OUTPUT_BYTES for item in range(3)]


class ThreadAnswers(NamedTuple):
    """`alternate_stack`, `usage` and `cpu_time` are a stack_t, a rusage and a timespec.

    `memory_policy` has the outputs of get_mempolicy(2), which stay zero if that is unavailable.
    """

    name: bytes
    alternate_stack: bytes
    clear_tid_address: int
    parent_death_signal: int
    robust_list_address: int
    robust_list_bytes: int
    usage: bytes
    cpu_time: bytes
    memory_policy: bytes
    personality: int
    timer_slack_ns: int


class ProcessAnswers(NamedTuple):
    """What a process has answered.

    Attributes:
        signal_actions: For each of `SIGNAL_NUMBERS`.
        interval_timers: The itimerval of each of `INTERVAL_TIMERS`.
        permitted_components: The mask of XSAVE components, which is 0 on Linux 5.14.
        descriptors: The program's, in order. The engine has `runtime_descriptor_count` others.
        ownerless_descriptors: These are known to have no settings of F_SETOWN and F_SETSIG.
        mapping_text, page_ranges: The outputs of `scan_memory`.
    """

    signal_actions: bytes
    interval_timers: bytes
    is_subreaper: int
    permitted_components: int
    usage: bytes
    child_usage: bytes
    cpu_time: bytes
    is_dumpable: bool
    disables_huge_pages: bool
    break_address: int
    barrier_commands: list[int]
    descriptors: list[int]
    runtime_descriptor_count: int
    ownerless_descriptors: set[int]
    mapping_text: bytes
    page_ranges: "array[int]"
    threads: dict[int, ThreadAnswers]


class _Query:
    """A batch, and the layout of the data that its calls write."""

    def __init__(self) -> None:
        self.batch, self._format = CallBatch(), "<"

    def add_output(self, value_format: str) -> int:
        """Return the address of a new value, which `layout` unpacks."""
        offset = len(self.batch.data)
        self._format += f"{offset - struct.calcsize(self._format)}x{value_format}"
        return self.batch.add_data(bytes(struct.calcsize(value_format)))

    @functools.cached_property
    def layout(self) -> struct.Struct:
        return struct.Struct(self._format)


def _create_thread_query() -> _Query:
    """The results start with the last fields of `ThreadAnswers`, and the outputs are the others."""
    query = _Query()
    add_call, add_output = query.batch.add_call, query.add_output
    add_call(Call.PERSONALITY, _QUERY_PERSONALITY)
    add_call(Call.PRCTL, _PR_GET_TIMERSLACK)
    add_call(Call.PRCTL, _PR_GET_NAME, add_output("16s"))
    add_call(Call.SIGALTSTACK, 0, add_output("24s"))
    add_call(Call.PRCTL, _PR_GET_TID_ADDRESS, add_output("Q"))
    add_call(Call.PRCTL, _PR_GET_PDEATHSIG, add_output("i"))
    add_call(Call.GET_ROBUST_LIST, 0, add_output("Q"), add_output("Q"))
    add_call(Call.GETRUSAGE, resource.RUSAGE_THREAD, add_output(f"{_USAGE_BYTES}s"))
    add_call(Call.CLOCK_GETTIME, time.CLOCK_THREAD_CPUTIME_ID, add_output(f"{_TIME_BYTES}s"))
    address = add_output(f"{POLICY_BYTES}s")
    query.batch.add_optional_call(Call.GET_MEMPOLICY, address, address + MODE_BYTES, MAX_NODE_COUNT)
    return query


_THREAD_QUERY = _create_thread_query()
_THREAD_RESULT_COUNT = 2
_THREAD_OUTPUT_COUNT = len(ThreadAnswers._fields) - _THREAD_RESULT_COUNT
# The last calls of a leader's batch: these may fail, and `_read_process_answers` names them.
_LAST_RESULT_COUNT = 6 + len(BARRIER_REGISTRATIONS)


@functools.cache
def _create_leader_query() -> _Query:
    """The outputs continue with the first fields of `ProcessAnswers`, and three sizes."""
    query = _create_thread_query()
    batch, add_call, add_output = query.batch, query.batch.add_call, query.add_output
    address = add_output(f"{ACTION_BYTES * len(SIGNAL_NUMBERS)}s")
    for index, number in enumerate(SIGNAL_NUMBERS):
        add_call(Call.RT_SIGACTION, number, 0, address + index * ACTION_BYTES, SIGNAL_SET_BYTES)
    address = add_output(f"{_TIMER_BYTES * len(INTERVAL_TIMERS)}s")
    for index, which in enumerate(INTERVAL_TIMERS):
        add_call(Call.GETITIMER, which, address + index * _TIMER_BYTES)
    add_call(Call.PRCTL, _PR_GET_CHILD_SUBREAPER, add_output("i"))
    permission_address = add_output("Q")
    for selector in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN):
        add_call(Call.GETRUSAGE, selector, add_output(f"{_USAGE_BYTES}s"))
    add_call(Call.CLOCK_GETTIME, time.CLOCK_PROCESS_CPUTIME_ID, add_output(f"{_TIME_BYTES}s"))
    numbers, text, ranges = outputs = [add_output("16xq") for _ in _OUTPUT_ADDRESSES]
    for output, address in zip(outputs, _OUTPUT_ADDRESSES, strict=True):
        _OUTPUT.pack_into(batch.data, output - DATA_ADDRESS, address, _OUTPUT_BYTES, 0)
    add_call(*arch.COMPONENT_PERMISSION_CALL, permission_address)
    add_call(Call.PRCTL, _PR_GET_DUMPABLE)
    add_call(Call.PRCTL, _PR_GET_THP_DISABLE)
    add_call(Call.BRK, 0)
    batch.add_function_call(list_own_descriptors, b"/proc/self/fd", _BUFFER_ADDRESS, numbers)
    paths = (b"/proc/self/smaps", b"/proc/self/pagemap")
    batch.add_function_call(scan_memory, *paths, _BUFFER_ADDRESS, text, ranges)
    for command in BARRIER_REGISTRATIONS:
        add_call(Call.MEMBARRIER, command)
    return query


def query_processes(processes: Collection[StoppedProcess]) -> dict[int, ProcessAnswers]:
    """Return the answers of each pid."""
    query = _create_leader_query()
    batches = {
        thread: (query if tid == process.pid else _THREAD_QUERY).batch.copy()
        for process in processes
        for tid, thread in sorted(process.threads.items(), key=lambda item: item[0] == process.pid)
    }
    run_batches(batches.items(), check=False)
    answers = {}
    for process in processes:
        threads = {}
        for tid, thread in process.threads.items():
            batch = batches[thread]
            required_results = batch.results[: -_LAST_RESULT_COUNT if tid == process.pid else None]
            for index in batch.optional_indices:
                required_results[index] = 0
            if (result := min(required_results)) < 0:
                raise OSError(-result, f"a query of thread {tid} failed: {os.strerror(-result)}")
            outputs = _THREAD_QUERY.layout.unpack_from(batch.data)
            threads[tid] = ThreadAnswers(*outputs, *batch.results[:_THREAD_RESULT_COUNT])
        answers[process.pid] = _read_process_answers(
            process, query, batches[process.leader], threads
        )
    return answers


def _read_process_answers(
    process: StoppedProcess, query: _Query, batch: CallBatch, threads: dict[int, ThreadAnswers]
) -> ProcessAnswers:
    outputs = query.layout.unpack_from(batch.data)[_THREAD_OUTPUT_COUNT:]
    results = batch.results[-_LAST_RESULT_COUNT:]
    _, dumpable, huge_page_mode, break_address, list_error, scan_error, *barrier_results = results
    if list_error or scan_error:  # As if it is not dumpable, or has no free descriptor.
        with make_dumpable([process] if dumpable != 1 else []):
            pairs = _classify_other_descriptors(process)
            text, ranges = _scan_other_memory(process.pid)
    else:
        numbers, text, ranges = map(process.read_memory, _OUTPUT_ADDRESSES, outputs[-3:])
        pairs = sorted(struct.iter_unpack("2q", numbers))
    descriptors = [number for number, kind in pairs if kind != RUNTIME_DESCRIPTOR]
    ownerless = {number for number, kind in pairs if kind == OWNERLESS_DESCRIPTOR}
    registrations = zip(BARRIER_REGISTRATIONS.values(), barrier_results, strict=True)
    return ProcessAnswers._make(
        (
            *outputs[:-3],
            dumpable == 1,
            huge_page_mode > 0,
            break_address,
            [command for command, result in registrations if result == 0],
            descriptors,
            len(pairs) - len(descriptors),
            ownerless,
            text,
            array("q", ranges),
            threads,
        )
    )


def _classify_other_descriptors(process: StoppedProcess) -> list[tuple[int, int]]:
    """Like `list_own_descriptors`, but any descriptor of the program may have an owner."""
    numbers, batch = procfs.list_descriptors(process.pid), CallBatch()
    for number in numbers:
        batch.add_call(Call.FCNTL, number, fcntl.F_GETSIG)
    process.leader.run_batch(batch, check=False)
    return [
        (number, RUNTIME_DESCRIPTOR if result == RUNTIME_DESCRIPTION_MARK else OWNED_DESCRIPTOR)
        for number, result in zip(numbers, batch.results, strict=True)
    ]


def _scan_other_memory(pid: int) -> tuple[bytes, bytes]:
    paths = [bytearray(b"/proc/%d/%s\0" % (pid, name)) for name in (b"smaps", b"pagemap")]
    buffer, capacity = bytearray(2 * BUFFER_BYTES), BUFFER_BYTES
    while True:
        memories = [bytearray(capacity), bytearray(capacity)]
        outputs = [bytearray(_OUTPUT.pack(get_address(item), capacity, 0)) for item in memories]
        result = get_function(scan_memory)(*map(get_address, (*paths, buffer, *outputs)))
        text_bytes, range_bytes = (_OUTPUT.unpack(output)[2] for output in outputs)
        if not result:
            return bytes(memories[0][:text_bytes]), bytes(memories[1][:range_bytes])
        if result != -errno.ENOBUFS or max(text_bytes, range_bytes) <= capacity:
            raise OSError(
                -result, f"cannot read the mappings of process {pid}: {os.strerror(-result)}"
            )
        capacity = max(text_bytes, range_bytes)


@contextlib.contextmanager
def make_dumpable(processes: Collection[StoppedProcess]) -> Iterator[None]:
    """`processes` are not dumpable, so root owns their /proc, which a user cannot read."""
    with contextlib.ExitStack() as stack:
        for process in processes:
            process.leader.run_system_call(Call.PRCTL, _PR_SET_DUMPABLE, 1)
            stack.callback(process.leader.run_system_call, Call.PRCTL, _PR_SET_DUMPABLE, 0)
        yield
