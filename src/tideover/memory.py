"""The memory that this process may use. Slurm and Kubernetes limit it with a control group."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil

MEMBERSHIP_FILE = Path("/proc/self/cgroup")
CGROUP_ROOT = Path("/sys/fs/cgroup")
# By controller name, which is empty in version 2: the limit's file, the usage's file, and the
# prefix of the statistics that include descendants.
_INTERFACES = {
    "": ("memory.max", "memory.current", ""),
    "memory": ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
}


@dataclass(frozen=True)
class Memory:
    """Sizes in bytes. The page cache counts as available."""

    total_bytes: int
    available_bytes: int


def read_memory() -> Memory:
    """Return the lowest values among the machine and this process's control groups."""
    machine = psutil.virtual_memory()
    limits = [Memory(machine.total, machine.available), *_read_cgroup_limits(machine.total)]
    return Memory(
        min(limit.total_bytes for limit in limits), min(limit.available_bytes for limit in limits)
    )


def _read_cgroup_limits(machine_bytes: int) -> Iterator[Memory]:
    for line in MEMBERSHIP_FILE.read_text().splitlines() if MEMBERSHIP_FILE.exists() else ():
        _, controller, group = line.split(":", 2)
        if controller not in _INTERFACES:
            continue
        limit_name, usage_name, prefix = _INTERFACES[controller]
        group_path = Path(group.lstrip("/"))
        for ancestor in (group_path, *group_path.parents):
            directory = CGROUP_ROOT / controller / ancestor
            # A container sees only part of the hierarchy, and the root group has no limit.
            with contextlib.suppress(OSError):
                limit = (directory / limit_name).read_text().strip()
                if limit == "max" or int(limit) >= machine_bytes:
                    continue
                statistics = dict(
                    map(str.split, (directory / "memory.stat").read_text().splitlines())
                )
                used_bytes = int((directory / usage_name).read_text()) - sum(
                    int(statistics.get(prefix + name, 0))
                    for name in ("active_file", "inactive_file")
                )
                yield Memory(int(limit), max(0, int(limit) - used_bytes))
