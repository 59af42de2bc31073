"""Gives transfers their share of the ranks' cores where the kernel schedules by session.

With autogroups (see sched(7)), each rank's session has the full weight on its core, while the
agent's one weight is divided among all cores on which it works. Beside 48 ranks, a checkpoint's
transfer would get 2% of each core. See journal/page-store.md.
"""

import contextlib
import math
import os
import time
from collections.abc import Callable, Iterable

from tideover.support import procfs

# On each core the agent's threads weigh this many times the rank, as they do without autogroups.
AGENT_WEIGHT_FACTOR = 3
POLL_SECONDS = 0.1  # Also the kernel's least time between two changes by unprivileged processes.
_WEIGHT_RATIO_PER_NICE, _MAX_NICE = 1.25, 19


def lower_rank_autogroups(
    pids: Iterable[int], core_count: int, is_needed: Callable[[], bool]
) -> None:
    """Raise the nice value of each sandboxed session among `pids`, while `is_needed`. Blocks.

    Meanwhile any other session takes most of a rank's core too.
    """
    with contextlib.ExitStack() as restorations:
        with contextlib.suppress(OSError, ValueError):  # The agent is in no autogroup.
            own_name, own_nice = procfs.read_file("/proc/self/autogroup").split()[::2]
            increment = round(math.log(AGENT_WEIGHT_FACTOR * core_count, _WEIGHT_RATIO_PER_NICE))
            nice = min(int(own_nice) + increment, _MAX_NICE)
            for pid in pids:
                with contextlib.suppress(OSError, ValueError):  # It has ended, or is not dumpable.
                    if is_needed() and _is_sandboxed(pid):
                        _raise_nice(pid, own_name, nice, restorations)
        while is_needed():
            time.sleep(POLL_SECONDS)


def _raise_nice(pid: int, own_name: bytes, nice: int, restorations: contextlib.ExitStack) -> None:
    """The open file keeps referring to this process, even if its pid is reused."""
    descriptor = os.open(f"/proc/{pid}/autogroup", os.O_RDWR)
    restorations.callback(os.close, descriptor)
    name, former_nice = os.read(descriptor, 256).split()[::2]
    if name != own_name and 0 <= int(former_nice) < nice:
        _write_nice(descriptor, nice)
        restorations.callback(_write_nice, descriptor, int(former_nice))


def _write_nice(descriptor: int, nice: int) -> None:
    while True:
        try:
            os.write(descriptor, b"%d" % nice)
            return
        except BlockingIOError:
            time.sleep(POLL_SECONDS)
        except ProcessLookupError:
            return


def _is_sandboxed(pid: int) -> bool:
    return os.stat(f"/proc/{pid}/ns/pid").st_ino != os.stat("/proc/self/ns/pid").st_ino
