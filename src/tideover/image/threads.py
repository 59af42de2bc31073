"""A thread: its registers, what it has registered with the kernel, and its scheduling."""

import contextlib
import ctypes
import functools
import os
import struct

import msgspec

from tideover.errors import RetryError
from tideover.image import arch
from tideover.image.errors import refuse_object
from tideover.image.records import Thread
from tideover.image.state import InspectedProcess, Restoration
from tideover.support.libc import Call, call_kernel, get_address
from tideover.tracing.affinity import HiddenAffinities
from tideover.tracing.queries import MAX_NODE_COUNT, MODE_BYTES, POLICY_BYTES
from tideover.tracing.stopped import StoppedThread

_PR_SET_PDEATHSIG, _PR_SET_NAME, _PR_SET_TIMERSLACK = 1, 15, 29
_ALTERNATE_STACK = struct.Struct("QI4xQ")
_SS_ONSTACK = 1
_PTRACE_GET_RSEQ_CONFIGURATION, _RSEQ_CONFIGURATION = 0x420F, struct.Struct("QII8x")
_KCMP_RESOURCES = {2: "descriptor table", 3: "working directory"}
_CAPABILITY_HEADER, _NO_CAPABILITIES = struct.pack("Ii", 0x20080522, 0), bytes(24)


def save_threads(inspected: InspectedProcess, affinities: HiddenAffinities) -> list[Thread]:
    """Return the threads of a process, its leader first."""
    threads = inspected.process.threads
    return [
        _save_thread(threads[tid], inspected, affinities)
        for tid in sorted(threads, key=lambda tid: (tid != inspected.pid, tid))
    ]


def _save_thread(
    thread: StoppedThread, inspected: InspectedProcess, affinities: HiddenAffinities
) -> Thread:
    tid, context = thread.tid, thread.save_context()
    for resource, name in _KCMP_RESOURCES.items() if tid != inspected.pid else ():
        if call_kernel(Call.KCMP, inspected.pid, tid, resource):
            refuse_object(inspected.label, f"a thread with its own {name}")
    if registers := arch.find_unsavable_registers(context.extended_state):
        raise RetryError(f"{inspected.label} is using {registers}")
    answers = inspected.answers.threads[tid]
    rseq = ctypes.create_string_buffer(_RSEQ_CONFIGURATION.size)
    call_kernel(Call.PTRACE, _PTRACE_GET_RSEQ_CONFIGURATION, tid, len(rseq), rseq)
    node_cpus, (thread_cpus, policy) = (
        sorted(os.sched_getaffinity(0)),
        affinities.read_settings(tid),
    )
    cpu_indices = [index for index, cpu in enumerate(node_cpus) if cpu in thread_cpus]
    return Thread(
        tid,
        context,
        answers.name.rstrip(b"\0"),
        answers.alternate_stack,
        answers.clear_tid_address,
        (answers.robust_list_address, answers.robust_list_bytes),
        _RSEQ_CONFIGURATION.unpack(rseq.raw),
        answers.parent_death_signal,
        answers.personality,
        answers.timer_slack_ns,
        os.getpriority(os.PRIO_PROCESS, tid) - os.getpriority(os.PRIO_PROCESS, 0),
        policy,
        cpu_indices if 0 < len(cpu_indices) < len(node_cpus) else None,
        b"" if answers.memory_policy == _read_own_memory_policy() else answers.memory_policy,
    )


@functools.cache
def _read_own_memory_policy() -> bytes:
    address = get_address(policy := bytearray(POLICY_BYTES))
    with contextlib.suppress(OSError):  # The kernel has no NUMA, or a container forbids the call.
        call_kernel(Call.GET_MEMPOLICY, address, address + MODE_BYTES, MAX_NODE_COUNT, 0, 0)
    return bytes(policy)


def restore_thread(thread: StoppedThread, saved: Thread, restoration: Restoration) -> None:
    """Call once the memory is restored. It drops the capability that the restore has needed."""
    batch = restoration.calls.get_batch(thread)
    batch.add_call(Call.CAPSET, _CAPABILITY_HEADER, _NO_CAPABILITIES)
    batch.add_call(Call.PRCTL, _PR_SET_NAME, saved.name)
    stack_address, stack_flags, stack_bytes = _ALTERNATE_STACK.unpack(saved.alternate_stack)
    stack = _ALTERNATE_STACK.pack(stack_address, stack_flags & ~_SS_ONSTACK, stack_bytes)
    batch.add_call(Call.SIGALTSTACK, stack, 0)
    batch.add_call(Call.SET_TID_ADDRESS, saved.clear_tid_address)
    batch.add_call(Call.PRCTL, _PR_SET_PDEATHSIG, saved.parent_death_signal)
    batch.add_call(Call.SET_ROBUST_LIST, *saved.robust_list)
    batch.add_call(Call.PRCTL, _PR_SET_TIMERSLACK, saved.timer_slack_ns)
    rseq_address, rseq_bytes, rseq_signature = saved.rseq
    if rseq_address:
        batch.add_call(Call.RSEQ, rseq_address, rseq_bytes, 0, rseq_signature)
    # The filter of this node's container may forbid a flag.
    batch.add_optional_call(Call.PERSONALITY, saved.personality)
    if policy := saved.memory_policy:  # This node may lack its NUMA nodes.
        mode = int.from_bytes(policy[:MODE_BYTES], "little")
        batch.add_optional_call(Call.SET_MEMPOLICY, mode, policy[MODE_BYTES:], MAX_NODE_COUNT + 1)
    _restore_scheduling(saved)
    template = thread.get_extended_state()
    state = arch.convert_extended_state(
        saved.context.extended_state, restoration.image.register_layout, template
    )
    thread.load_context(msgspec.structs.replace(saved.context, extended_state=state))


def _restore_scheduling(saved: Thread) -> None:
    """The CPUs and the priority are relative to the supervisor's, which differ between nodes."""
    if saved.cpu_indices is not None:
        node_cpus = sorted(os.sched_getaffinity(0))
        cpus = {node_cpus[index % len(node_cpus)] for index in saved.cpu_indices}
        os.sched_setaffinity(saved.tid, cpus)
    with contextlib.suppress(PermissionError):  # Only the node's limits permit a higher priority.
        if saved.scheduling_policy & ~os.SCHED_RESET_ON_FORK in (os.SCHED_BATCH, os.SCHED_IDLE):
            os.sched_setscheduler(saved.tid, saved.scheduling_policy, os.sched_param(0))
        if saved.nice_increment:
            nice = os.getpriority(os.PRIO_PROCESS, 0) + saved.nice_increment
            os.setpriority(os.PRIO_PROCESS, saved.tid, nice)
