"""MPICH's files in /dev/shm. It removes them only in `MPI_Finalize`, so SIGKILL would leak them."""

from pathlib import Path

from tideover.rank.compiled.process_files import list_mappings
from tideover.removal_guard import RemovalGuard

_SEGMENT_PREFIX = "/dev/shm/mpich_"


class SharedSegments:
    """The segments of one MPI process, which keep their names until all ranks have mapped them."""

    def __init__(self, kvs_name: str, group: int, guard: RemovalGuard) -> None:
        self._paths: set[str] = set()
        self._guard = guard
        # MPICH 5 creates this one after its last PMI request, so `record` would see it too late.
        self._add_path(f"{_SEGMENT_PREFIX}shm_{_compute_fnv1a_hash(kvs_name):x}_{group}")

    def record(self, pid: int | None) -> None:
        """Remember the segments that `pid` has mapped, also in case the whole node is killed."""
        for path in {mapping.name for mapping in list_mappings(pid)} - self._paths:
            if path.startswith(_SEGMENT_PREFIX) and not path.endswith(" (deleted)"):
                self._add_path(path)

    def unlink(self, pid: int | None) -> None:
        """Remove the names of all segments. The mappings stay valid."""
        self.record(pid)
        while self._paths:
            Path(self._paths.pop()).unlink(missing_ok=True)

    def _add_path(self, path: str) -> None:
        self._paths.add(path)
        self._guard.add_path(path)


def _compute_fnv1a_hash(text: str) -> int:
    value = 0x811C9DC5
    for byte in text.encode():
        value = (value ^ byte) * 0x01000193 & 0xFFFFFFFF
    return value
