"""The memory that this process may use. Slurm and Kubernetes limit it with a control group."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import psutil

MEMBERSHIP_FILE = Path("/proc/self/cgroup")
CGROUP_ROOT = Path("/sys/fs/cgroup")
# By controller name, which is empty in version 2: the limits' files, the usage's file, and the
# prefix of the statistics that include descendants. Above memory.high, a group is throttled.
_INTERFACES = {
    "": (("memory.max", "memory.high"), "memory.current", ""),
    "memory": (("memory.limit_in_bytes",), "memory.usage_in_bytes", "total_"),
}
_OOM_FILE_NAMES = {"": "memory.events", "memory": "memory.oom_control"}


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


def count_oom_kills() -> int:
    """Return how many processes of this process's control group were killed for lack of memory."""
    for controller, directory in _iterate_cgroups():
        with contextlib.suppress(OSError, KeyError):
            return _read_counters(directory / _OOM_FILE_NAMES[controller])["oom_kill"]
    return 0


def _iterate_cgroups() -> Iterator[tuple[str, Path]]:
    """Yield the controller and directory of this process's groups, and then of their ancestors.

    A container sees only part of the hierarchy, so a directory may not exist.
    """
    for line in MEMBERSHIP_FILE.read_text().splitlines() if MEMBERSHIP_FILE.exists() else ():
        _, controller, group = line.split(":", 2)
        if controller in _INTERFACES:
            group_path = Path(group.lstrip("/"))
            for ancestor in (group_path, *group_path.parents):
                yield controller, CGROUP_ROOT / controller / ancestor


def _read_counters(path: Path) -> dict[str, int]:
    return {name: int(value) for name, value in map(str.split, path.read_text().splitlines())}


def _read_cgroup_limits(machine_bytes: int) -> Iterator[Memory]:
    for controller, directory in _iterate_cgroups():
        limit_names, usage_name, prefix = _INTERFACES[controller]
        with contextlib.suppress(OSError):  # The root group has no limit.
            paths = filter(Path.exists, (directory / name for name in limit_names))
            texts = (path.read_text().strip() for path in paths)
            limit = min((int(text) for text in texts if text != "max"), default=machine_bytes)
            if limit >= machine_bytes:
                continue
            statistics = _read_counters(directory / "memory.stat")
            used_bytes = int((directory / usage_name).read_text()) - sum(
                statistics.get(prefix + name, 0) for name in ("active_file", "inactive_file")
            )
            yield Memory(limit, max(0, limit - used_bytes))
