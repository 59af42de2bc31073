"""Keeps the start time and the CPU times in /proc/PID/stat of restored processes.

psutil and others identify a process by its id and its start time. A thread that opens the file gets
a corrected copy, which does not change while it is open.
"""

import contextlib
import os
import re
from collections.abc import Iterator

from tideover.support import procfs
from tideover.tracing.cpu_clocks import TICK_MICROSECONDS, CpuClocks

STATISTICS_PATH = re.compile(rb"/proc/(self|thread-self|\d+)(?:/task/(\d+))?/stat")
_FIRST_SPLIT_FIELD, _USER_TIME_FIELD, _START_TIME_FIELD = 3, 14, 22  # As numbered in proc(5).


class ProcessStatistics:
    def __init__(self, clocks: CpuClocks) -> None:
        self._clocks = clocks
        # By thread id and the kernel's start time.
        self._start_times: dict[tuple[int, int], int] = {}

    def save(self) -> dict[int, int]:
        """Return the start time of each thread and zombie, in clock ticks."""
        return {key[0]: self._start_times.get(key, key[1]) for key in _list_start_times()}

    def restore(self, start_times: dict[int, int]) -> None:
        self._start_times = {
            key: start_times[key[0]] for key in _list_start_times() if key[0] in start_times
        }

    def read_corrected(self, pid: int, tid: int, path: bytes) -> bytes | None:
        """Return the text of `path` for the thread `tid`, or None if the kernel's is right."""
        if not (match := STATISTICS_PATH.fullmatch(path)):
            return None
        owner = int(match[1]) if match[1].isdigit() else pid
        thread = tid if match[1] == b"thread-self" else int(match[2] or 0)
        try:
            text = procfs.read_file(f"/proc/{owner}{f'/task/{thread}' if thread else ''}/stat")
        except OSError:
            return None
        head, _, tail = text.rpartition(b") ")
        fields = dict(enumerate(tail.split(), _FIRST_SPLIT_FIELD))
        if (key := (thread or owner, int(fields[_START_TIME_FIELD]))) not in self._start_times:
            return None
        fields[_START_TIME_FIELD] = b"%d" % self._start_times[key]
        offsets = self._clocks.list_time_offsets(owner, thread)
        for index, microseconds in enumerate(offsets, _USER_TIME_FIELD):
            fields[index] = b"%d" % (int(fields[index]) - (-microseconds // TICK_MICROSECONDS))
        return b"%s) %s\n" % (head, b" ".join(fields.values()))


def _list_start_times() -> Iterator[tuple[int, int]]:
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):  # The process has been reaped.
            for tid in procfs.list_threads(pid):
                yield tid, int(procfs.read_stat_fields(pid, tid)[_START_TIME_FIELD])
