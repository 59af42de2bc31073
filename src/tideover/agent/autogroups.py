"""Gives the agent its share of the ranks' cores where the kernel schedules by session.

With autogroups (see sched(7)), each rank's session has the full weight on its core, while the
agent's one weight is divided among all cores on which it works. Beside 48 ranks, a checkpoint's
transfer would get 2% of each core. See journal/page-store.md.
"""

import contextlib
import math
import os
import time
from collections.abc import Iterable

from tideover.support import procfs

# On each core the agent's threads weigh this many times the rank, as they do without autogroups.
AGENT_WEIGHT_FACTOR = 3
_WEIGHT_RATIO_PER_NICE, _MAX_NICE = 1.25, 19
_RATE_LIMIT_SECONDS = 0.1  # Between two changes by unprivileged processes.


def lower_rank_autogroups(pids: Iterable[int], core_count: int) -> None:
    """Raise the nice value of each sandboxed session among `pids`. Blocks."""
    with contextlib.suppress(OSError, ValueError):  # The agent is in no autogroup.
        own_name, own_nice = _read_autogroup("self")
        increment = round(math.log(AGENT_WEIGHT_FACTOR * core_count, _WEIGHT_RATIO_PER_NICE))
        for pid in pids:
            with contextlib.suppress(OSError, ValueError):  # It has ended, or is not dumpable.
                _raise_nice(pid, own_name, min(own_nice + increment, _MAX_NICE))


def _raise_nice(pid: int, own_name: bytes, nice: int) -> None:
    name, current_nice = _read_autogroup(pid)
    while name != own_name and current_nice < nice and _is_sandboxed(pid):
        try:
            return procfs.write_file(f"/proc/{pid}/autogroup", str(nice))
        except BlockingIOError:
            time.sleep(_RATE_LIMIT_SECONDS)


def _is_sandboxed(pid: int) -> bool:
    return os.stat(f"/proc/{pid}/ns/pid").st_ino != os.stat("/proc/self/ns/pid").st_ino


def _read_autogroup(pid: int | str) -> tuple[bytes, int]:
    name, _, nice = procfs.read_file(f"/proc/{pid}/autogroup").split()
    return name, int(nice)
