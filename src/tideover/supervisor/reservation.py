"""Reserves a CPU against the other ranks of this machine, whichever job they belong to."""

import contextlib
import re
import socket
from pathlib import Path

CPU_DIRECTORY = Path("/sys/devices/system/cpu")
NAME_PREFIX = "\0tideover-core-"


class CoreReservation:
    """An abstract socket name for one of `cpus`, which the kernel frees when the process ends."""

    def __init__(self, cpus: set[int]) -> None:
        self.cpus = cpus
        self._socket: socket.socket | None = None
        self._cores = {cpu: min(_read_siblings(cpu) & cpus) for cpu in cpus}
        self._numa_nodes = {cpu: _list_numa_nodes(cpu) for cpu in cpus}

    def acquire(self, current: int) -> int | None:
        """Return the reserved CPU, or None if all are taken. `release` must precede a second call.

        Whole cores precede further hardware threads. Among them the scheduler's choice, `current`,
        comes first, since it avoids other programs, and then its NUMA node, which has the memory.
        """

        def get_order(cpu: int) -> tuple[bool, bool, bool, int]:
            is_remote = self._numa_nodes[cpu] != self._numa_nodes.get(current)
            is_other_core = self._cores[cpu] != self._cores.get(current)
            return self._cores[cpu] != cpu, is_remote, is_other_core, cpu

        self._socket = socket.socket(socket.AF_UNIX)
        for cpu in sorted(self.cpus, key=get_order):
            with contextlib.suppress(OSError):
                self._socket.bind(f"{NAME_PREFIX}{cpu}")
                return cpu
        self.release()
        return None

    def release(self) -> None:
        """Let another rank have the CPU."""
        if self._socket is not None:
            self._socket.close()
            self._socket = None


def _read_siblings(cpu: int) -> set[int]:
    """Return the hardware threads of the core of `cpu`."""
    path, siblings = CPU_DIRECTORY / f"cpu{cpu}/topology/thread_siblings_list", {cpu}
    for first, last in re.findall(r"(\d+)-?(\d*)", path.read_text() if path.exists() else ""):
        siblings.update(range(int(first), int(last or first) + 1))
    return siblings


def _list_numa_nodes(cpu: int) -> list[str]:
    return [path.name for path in (CPU_DIRECTORY / f"cpu{cpu}").glob("node[0-9]*")]
