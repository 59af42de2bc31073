"""Samples what each core executes, with perf_event_open(2). This needs root or CAP_PERFMON.

CPU times from /proc cannot tell computing from waiting, since a rank polls while it waits in MPI.
"""

import bisect
import contextlib
import ctypes
import mmap
import os
import re
import struct
from collections import Counter
from pathlib import Path

SAMPLES_PER_SECOND = 49
RANK_ROLE = "rank"

_PERF_EVENT_OPEN = 298
_PERF_TYPE_SOFTWARE, _PERF_COUNT_SW_CPU_CLOCK, _PERF_RECORD_SAMPLE = 1, 0, 9
_PERF_SAMPLE_IP_TID_CALLCHAIN = 1 | 2 | 32
_EXCLUDE_IDLE_AND_USER_CALLCHAIN = 1 << 7 | 1 << 22
_PERF_FLAG_FD_CLOEXEC = 8
_DATA_HEAD_OFFSET, _DATA_TAIL_OFFSET = 1024, 1032
_RING_BYTES = 64 * mmap.PAGESIZE
_KERNEL_ADDRESS = 1 << 63

# The engine of tideover is an anonymous mapping.
_MPI_LIBRARY = re.compile(r"libmpi|libfabric|libuc[mpst]|/tideover/|^anonymous$|vdso|libc\.so")
# The innermost function of a call chain that matches decides.
_KERNEL_ACTIVITIES = {
    "network": re.compile(r"(tcp|udp)_(send|recv)msg$|net_rx_action|tun_"),
    "paging": re.compile(r"handle_mm_fault|exc_page_fault|unmap_vmas|shmem_(get_folio|undo|fall)"),
}


class _Ring:
    """The samples of one core."""

    def __init__(self, core):
        attributes = struct.pack(
            "IIQQQQQ80x",
            *(_PERF_TYPE_SOFTWARE, 128, _PERF_COUNT_SW_CPU_CLOCK, 10**9 // SAMPLES_PER_SECOND),
            *(_PERF_SAMPLE_IP_TID_CALLCHAIN, 0, _EXCLUDE_IDLE_AND_USER_CALLCHAIN),
        )
        call = ctypes.CDLL(None, use_errno=True).syscall
        descriptor = call(_PERF_EVENT_OPEN, attributes, -1, core, -1, _PERF_FLAG_FD_CLOEXEC)
        if descriptor < 0:
            reason = os.strerror(ctypes.get_errno())
            raise SystemExit(f"perf_event_open needs root or CAP_PERFMON; core {core}: {reason}")
        self._memory, self._tail = mmap.mmap(descriptor, mmap.PAGESIZE + _RING_BYTES), 0

    def read_samples(self):
        """Yield the pid, the instruction pointer and the kernel's call chain of each new sample."""
        (head,) = struct.unpack_from("Q", self._memory, _DATA_HEAD_OFFSET)
        start, size = mmap.PAGESIZE + self._tail % _RING_BYTES, head - self._tail
        data, offset, self._tail = self._memory[start : start + size], 0, head
        data += self._memory[mmap.PAGESIZE : mmap.PAGESIZE + size - len(data)]
        struct.pack_into("Q", self._memory, _DATA_TAIL_OFFSET, head)
        while offset < size:
            record_type, _, record_size = struct.unpack_from("IHH", data, offset)
            if record_type == _PERF_RECORD_SAMPLE:
                address, pid, _, depth = struct.unpack_from("QIIQ", data, offset + 8)
                # The chain's first item marks the kernel's context.
                yield pid, address, struct.unpack_from(f"{depth}Q", data, offset + 32)[1:]
            offset += record_size


class _AddressTable:
    """Names the range that contains an address, from (start, end, name) tuples."""

    def __init__(self, ranges):
        self._ranges = sorted(ranges)
        self._starts = [start for start, _, _ in self._ranges]

    def find_name(self, address):
        index = bisect.bisect(self._starts, address) - 1
        return self._ranges[index][2] if index >= 0 and address < self._ranges[index][1] else None


def _read_kernel_functions():
    rows = map(str.split, Path("/proc/kallsyms").read_text().splitlines())
    return _AddressTable((int(row[0], 16), 1 << 64, row[2]) for row in rows if row[1] in "tTW")


def _read_code_mappings(pid):
    lines = []
    with contextlib.suppress(OSError):
        lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    rows = [line.split(maxsplit=5) for line in lines if "xp " in line]
    return _AddressTable(
        (*(int(item, 16) for item in row[0].split("-")), row[5] if row[5:] else "anonymous")
        for row in rows
    )


class Profiler:
    """Counts samples by "ROLE/ACTIVITY".

    A role is "rank", the module of a process of tideover, "kernel", or "other". An activity is
    "user", "mpi" (a rank in MPI or in the C library), "network", "paging" or "kernel".

    Attributes:
        rank_pids: The ranks that were sampled. Some may have ended.
        hot_spots: The samples of the whole run by role, and by library or kernel function.
    """

    def __init__(self, executable_name):
        self.rank_pids = set()
        self.hot_spots = Counter()
        self._rank_name = executable_name[:15]
        self._functions = _read_kernel_functions()
        self._activities, self._mappings = {}, {}
        self._rings = [_Ring(core) for core in sorted(os.sched_getaffinity(0))]

    def count_samples(self):
        """Return the counts since the previous call."""
        counts, roles = Counter(), {}
        for ring in self._rings:
            for pid, address, chain in ring.read_samples():
                if pid not in roles:
                    roles[pid] = self._read_role(pid)
                role, name = roles[pid]
                if address >= _KERNEL_ADDRESS:
                    activity = next(filter(None, map(self._classify_address, chain)), "kernel")
                    location = self._functions.find_name(address) or "?"
                else:
                    location = self._find_mapping(pid, address)
                    is_mpi = role == RANK_ROLE and _MPI_LIBRARY.search(location)
                    activity = "mpi" if is_mpi else "user"
                counts[f"{role}/{activity}"] += 1
                self.hot_spots[f"{name} {os.path.basename(location)}"] += 1
        return counts

    def _read_role(self, pid):
        """Return the role, and a name that also tells other processes apart."""
        try:
            name = Path(f"/proc/{pid}/comm").read_text().strip()
            if name == self._rank_name:
                self.rank_pids.add(pid)
                return RANK_ROLE, RANK_ROLE
            words = Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")
        except OSError:
            return (RANK_ROLE, RANK_ROLE) if pid in self.rank_pids else ("other", "ended")
        if pid != os.getpid():
            for word in words[:6]:
                if word.startswith("tideover"):
                    return word, word
        return ("other", name) if words[0] else ("kernel", "kernel")

    def _classify_address(self, address):
        if address not in self._activities:
            name = self._functions.find_name(address) or ""
            matches = (key for key, pattern in _KERNEL_ACTIVITIES.items() if pattern.match(name))
            self._activities[address] = next(matches, None)
        return self._activities[address]

    def _find_mapping(self, pid, address):
        if pid not in self._mappings or not self._mappings[pid].find_name(address):
            self._mappings[pid] = _read_code_mappings(pid)
        return self._mappings[pid].find_name(address) or "anonymous"
