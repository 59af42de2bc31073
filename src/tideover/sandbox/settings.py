"""The settings of one sandbox, and the directories that it mounts."""

import functools
import importlib.util
import os
import sys
from pathlib import Path

import msgspec

from tideover.tracing.virtual_cpu import VirtualCpu

RUNTIME_DIRECTORY = "/run/tideover"
NAME_SERVICE_DIRECTORY = "/run/nscd"
# Why a rank has exited with an error, as text.
FAILURE_PATH = RUNTIME_DIRECTORY + "/failure-{rank}"
SAVED_DIRECTORIES = ("/dev/shm", RUNTIME_DIRECTORY)
# The sandbox mounts its own file systems on these.
SPECIAL_DIRECTORIES = ("/dev", "/proc", RUNTIME_DIRECTORY, NAME_SERVICE_DIRECTORY)

_SYSTEM_DIRECTORIES = ("/bin", "/etc", "/lib", "/lib32", "/lib64", "/sbin", "/sys", "/usr")
# The supervisor may import these after it has entered the sandbox.
_RUNTIME_PACKAGES = ("elftools", "llvmlite", "msgspec", "numba", "numpy", "xxhash")


class SandboxSettings(msgspec.Struct, frozen=True, kw_only=True):
    """All paths are absolute and free of symbolic links.

    Attributes:
        mount_directory: An empty directory of the host, on which the root is mounted.
        read_only_directories: The host's directories that bypass the file server.
        writable_directories: The file server's shared and private directories, which stay writable
            below a read-only one. Without a file server, they are the host's own.
        hidden_paths: These do not exist below a read-only directory. The file server hides others.
        cpu: What the ranks see instead of the machine's.
    """

    mount_directory: str
    hostname: str
    read_only_directories: tuple[str, ...] = ()
    writable_directories: tuple[str, ...] = ()
    hidden_paths: tuple[str, ...] = ()
    cpu: VirtualCpu | None = None


@functools.cache
def list_read_only_directories() -> tuple[str, ...]:
    """Return the mount points: the system's directories, Python's prefixes and the runtime."""
    paths = [*_SYSTEM_DIRECTORIES, sys.prefix, sys.base_prefix, str(Path(__file__).parents[1])]
    for name in _RUNTIME_PACKAGES:
        if (spec := importlib.util.find_spec(name)) and spec.origin:
            paths.append(str(Path(spec.origin).parents[1]))
    directories = {os.path.realpath(path) for path in paths if os.path.isdir(path)} - {"/"}
    directories |= set(SPECIAL_DIRECTORIES)
    return tuple(
        path
        for path in sorted(directories)
        if path in SPECIAL_DIRECTORIES or not is_below_any(path, directories - {path})
    )


def is_below_any(path: str, directories: "set[str] | tuple[str, ...]") -> bool:
    """Return whether `path` is one of `directories`, or lies in one."""
    return any(f"{path}/".startswith(f"{item.rstrip(os.sep)}/") for item in directories)
