"""Tells the user's files from those of the system, of libraries and of the runtime."""

import copy
import os
import sys
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path

from tideover.library_directories import INSTALLATION_DIRECTORY_NAMES, list_cache_directories

_SYSTEM_DIRECTORIES = (
    *("/bin", "/etc", "/lib", "/lib32", "/lib64", "/sbin", "/usr"),
    *("/run/user", "/run/lock", "/run/systemd", "/var/cache", "/var/db", "/var/lib"),
)
_LIBRARY_NAMES = frozenset(map(os.fsencode, INSTALLATION_DIRECTORY_NAMES | {"__pycache__"}))


class FileScope:
    """Classifies absolute, normalised paths.

    Args:
        arguments: The program's. Below a path among them, and below the current directory, a file
            is the user's even if that path is hidden or in a system directory.
        excluded_directories: The runtime's, such as the output directory.
    """

    def __init__(self, arguments: Sequence[str], excluded_directories: Iterable[Path]) -> None:
        self.working_prefix = os.path.join(os.getcwdb(), b"")
        # Veros downloads its forcing files to a hidden directory, also before `run_setup`.
        assets = os.environ.get("VEROS_ASSET_DIR") or str(Path.home() / ".veros" / "assets")
        self._asset_prefixes = _list_prefixes([assets])
        names = [".", assets, *(argument.rpartition("=")[2] for argument in arguments)]
        self._temporary_prefixes = _list_prefixes([tempfile.gettempdir()])
        self._root_prefixes = tuple(set(_list_prefixes(names)) - {b"/", *self._temporary_prefixes})
        installations = {sys.prefix, sys.base_prefix}
        self._system_prefixes = _list_prefixes([*_SYSTEM_DIRECTORIES, *installations])
        self._excluded_prefixes = _list_prefixes(
            [
                *("/proc", "/sys", "/dev/fd", Path(__file__).parents[2]),
                *excluded_directories,
                *list_cache_directories(),
                *(Path(installation, "lib") for installation in installations),
            ]
        )
        self._run_prefixes: tuple[bytes, ...] = ()
        self._home = os.fsencode(Path.home())

    def exclude(
        self, directories: Iterable[Path], run_directories: Iterable[Path] = ()
    ) -> "FileScope":
        """Return a copy that excludes more. Links in `run_directories` are followed."""
        scope = copy.copy(self)
        scope._run_prefixes = _list_prefixes(run_directories)
        scope._excluded_prefixes += _list_prefixes(directories) + scope._run_prefixes
        return scope

    def follow_links(self, path: bytes) -> bytes:
        """Return the real path of a file in a run directory, and any other `path` unchanged."""
        return os.path.realpath(path) if path.startswith(self._run_prefixes) else path

    def is_excluded(self, path: bytes) -> bool:
        """Return whether `path` is the kernel's, the runtime's or the interpreter's."""
        return path.startswith(self._excluded_prefixes)

    def includes(self, path: bytes) -> bool:
        """Return whether `path` is the user's."""
        directory, _, name = path.rpartition(b"/")
        is_setting = directory == self._home and name.startswith(b".")
        is_asset_lock = name.endswith(b".lock") and path.startswith(self._asset_prefixes)
        if self.is_excluded(path) or directory == b"/dev" or is_setting or is_asset_lock:
            return False
        root_length = 0
        if (prefix := path + b"/").startswith(self._root_prefixes):
            root_length = max(len(root) for root in self._root_prefixes if prefix.startswith(root))
        elif path.startswith(self._system_prefixes) or directory == b"/dev/shm":
            return False
        # Libraries and tools keep their caches in hidden directories.
        relative = directory[max(0, root_length - 1) :]
        return b"/." not in relative and _LIBRARY_NAMES.isdisjoint(relative.split(b"/"))

    def is_ignored(self, path: bytes) -> bool:
        """Return whether the unnormalised `path` is surely not the user's. It does no I/O."""
        if b"/../" in path:
            return False
        path = os.path.normpath(path)
        return not (path.startswith(self._run_prefixes) or self.includes(path))

    def is_temporary(self, path: bytes) -> bool:
        """Return whether `path` is in the temporary directory, and in no root inside that."""
        temporary_roots = [root for root in self._temporary_prefixes if path.startswith(root)]
        return bool(temporary_roots) and not any(
            (path + b"/").startswith(root) and not temporary_roots[0].startswith(root)
            for root in self._root_prefixes
        )

    def describe(self, path: bytes) -> str:
        """Return the quoted name of `path` for a message."""
        return repr(path.removeprefix(self.working_prefix).decode(errors="backslashreplace"))


def _list_prefixes(directories: Iterable[str | Path]) -> tuple[bytes, ...]:
    functions = (os.path.abspath, os.path.realpath)
    paths = {resolve(os.fsencode(name)) for name in directories for resolve in functions}
    return tuple(os.path.join(path, b"") for path in paths)
