"""Finds the processes to which the program itself sends SIGKILL.

SIGKILL cannot be dropped, and a wait status does not name its sender. A checkpoint after a child's
death by the out-of-memory killer or by the node's shutdown would keep that damage.
"""

import contextlib
import os
import signal

from tideover.support import procfs
from tideover.support.libc import Call
from tideover.tracing.arch import Registers

PR_SET_PDEATHSIG = 1
# The index of the argument with the signal's number.
SIGNAL_INDICES: dict[int, int] = {
    Call.KILL: 1,
    Call.TKILL: 1,
    Call.TGKILL: 2,
    Call.RT_SIGQUEUEINFO: 1,
    Call.RT_TGSIGQUEUEINFO: 2,
    Call.PIDFD_SEND_SIGNAL: 1,
    Call.PRCTL: 1,
}


def find_kill_target(pid: int, registers: Registers) -> int | None:
    """Return whom the call of `pid` can kill: a pid, a negated group id, -1 for all, or None."""
    number, target = registers.call_number, registers.get_int_argument(0)
    index = SIGNAL_INDICES.get(number)
    if index is None or registers.get_int_argument(index) != signal.SIGKILL:
        return None
    if number == Call.PRCTL:
        return pid if target == PR_SET_PDEATHSIG else None
    if number == Call.KILL and target <= 0:
        return target or -os.getpgid(pid)
    with contextlib.suppress(OSError, KeyError):  # The call itself fails then.
        if number == Call.PIDFD_SEND_SIGNAL:
            target = int(procfs.read_descriptor_info(pid, target)["Pid"])
        return int(procfs.read_status(target)["Tgid"])
    return None


def list_targets(target: int) -> list[int]:
    """Return the processes that a result of `find_kill_target` means now, zombies included."""
    if target > 0:
        return [target]
    pids = []
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError):
            if target in (-1, -os.getpgid(pid)):
                pids.append(pid)
    return pids
