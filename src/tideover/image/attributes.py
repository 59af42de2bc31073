"""A process's working directory, limits, and the settings that it has asked the kernel for."""

import os
import resource

from tideover.image import arch
from tideover.image.errors import RestoreError
from tideover.image.records import Attributes, ProcessState
from tideover.image.state import InspectedProcess, Inspection, Restoration
from tideover.support import procfs
from tideover.support.libc import Call
from tideover.tracing.stopped import StoppedProcess

_PR_SET_DUMPABLE, _PR_SET_CHILD_SUBREAPER, _PR_SET_THP_DISABLE = 4, 36, 41
_LIMIT_COUNT = 16
# An earlier release's image may have left the engine no room. With fewer, it gets the node's limit.
_ENGINE_DESCRIPTOR_COUNT = 512


def save_attributes(inspected: InspectedProcess, inspection: Inspection) -> Attributes:
    pid, answers = inspected.pid, inspected.answers
    return Attributes(
        inspection.files.add_link_target(b"/proc/%d/cwd" % pid, inspected.section),
        int(procfs.read_file(f"/proc/{pid}/status").partition(b"\nUmask:")[2].split(None, 1)[0], 8),
        [resource.prlimit(pid, index) for index in range(_LIMIT_COUNT)],
        answers.is_dumpable,
        bool(answers.is_subreaper),
        answers.disables_huge_pages,
        _read_oom_adjustment(pid) - _read_oom_adjustment(os.getpid()),
        answers.barrier_commands,
        arch.list_permitted_components(answers.permitted_components),
        inspection.context.tracer.layout_stack_limits.get(pid),
        inspection.context.tracer.memory_locks.future_flags.get(pid, 0),
    )


def _read_oom_adjustment(pid: int) -> int:
    return int(procfs.read_file(f"/proc/{pid}/oom_score_adj"))


def raise_soft_limits(process: StoppedProcess) -> None:
    """The program may have raised its soft limits, so its restore needs the hard ones."""
    for index in range(_LIMIT_COUNT):
        soft_limit, hard_limit = resource.prlimit(process.pid, index)
        if soft_limit != hard_limit and index != resource.RLIMIT_STACK:
            resource.prlimit(process.pid, index, (hard_limit, hard_limit))


def restore_attributes(
    process: StoppedProcess, attributes: Attributes, restoration: Restoration
) -> None:
    """Call before the memory and the descriptors are restored."""
    restoration.context.tracer.layout_stack_limits[process.pid] = get_stack_limits(attributes)[0]
    restoration.context.tracer.memory_locks.set_flags(process.pid, attributes.future_lock_flags)
    restoration.pass_files(process.leader, [(attributes.working_directory, os.O_PATH)])
    batch = restoration.calls.get_batch(process.leader)
    batch.add_call(Call.FCHDIR, 0)
    batch.add_call(Call.UMASK, attributes.umask)
    batch.add_call(Call.PRCTL, _PR_SET_CHILD_SUBREAPER, attributes.is_subreaper)
    batch.add_call(Call.PRCTL, _PR_SET_THP_DISABLE, attributes.disables_huge_pages)
    for command in attributes.barrier_commands:
        batch.add_call(Call.MEMBARRIER, command)
    arch.add_permission_calls(batch, attributes.permitted_components)
    adjustment = _read_oom_adjustment(os.getpid()) + max(attributes.oom_score_adjustment, 0)
    if (adjustment := min(adjustment, 1000)) != _read_oom_adjustment(process.pid):
        procfs.write_file(f"/proc/{process.pid}/oom_score_adj", str(adjustment))


def restore_restrictions(process: StoppedProcess, state: ProcessState) -> None:
    """Call last, since the restore itself may exceed the limits. This node's hard limits apply."""
    attributes = state.attributes
    for index, limits in enumerate(attributes.limits):
        node_limit = resource.prlimit(process.pid, index)[1]
        soft_limit, hard_limit = (min(limit, node_limit, key=_order_limit) for limit in limits)
        is_unchecked = index == resource.RLIMIT_NOFILE and state.runtime_descriptor_count is None
        if is_unchecked and hard_limit - len(state.descriptors) < _ENGINE_DESCRIPTOR_COUNT:
            hard_limit = node_limit
        resource.prlimit(process.pid, index, (soft_limit, hard_limit))
    if not attributes.is_dumpable:
        process.leader.run_system_call(Call.PRCTL, _PR_SET_DUMPABLE, 0)


def get_stack_limits(attributes: Attributes) -> tuple[int, int]:
    """Return the limits for the execve of a restore, which leaves that much room for the stack."""
    present_limit = attributes.limits[resource.RLIMIT_STACK][0]
    layout_limit = attributes.layout_stack_limit or present_limit
    limit = max(present_limit, layout_limit, key=_order_limit)
    node_limit = resource.getrlimit(resource.RLIMIT_STACK)[1]
    if _order_limit(limit) > _order_limit(node_limit):
        expected = "unlimited" if limit == resource.RLIM_INFINITY else f"{limit} bytes"
        raise RestoreError(
            f"a stack limit was {expected}, and this node allows {node_limit} bytes (ulimit -Hs)"
        )
    return layout_limit, node_limit


def _order_limit(limit: int) -> int:
    """Python shows no limit as -1."""
    return limit % (1 << 64)
