"""This node's limits of descriptors, address space and disk, and the names of their shortages.

`doctor`, the preflight checks and the budgets all use these functions.
"""

import ctypes
import errno
import functools
import os
import resource
import shutil
import threading
import traceback

from tideover.support import procfs
from tideover.support.console import print_message
from tideover.support.units import format_size

# Measured in journal/preflight.md.
BASE_DESCRIPTOR_COUNT = 64
DESCRIPTORS_PER_RANK = 14
DESCRIPTORS_PER_NODE = 2
# A node's files leave this share of the disk's free space to other programs.
DISK_RESERVE_SHARE = 0.05
# By default the kubelet evicts pods when less than 15% of the disk of images is free.
KUBERNETES_DISK_RESERVE_SHARE = 0.2
# Under `ulimit -v`, the agent's cache maps at most this share of what its code leaves.
CACHE_ADDRESS_SPACE_SHARE = 0.5
# The MPI library of a rank maps at least this much.
MIN_ARENA_BYTES = 32 << 20

_M_ARENA_MAX, _LIMITED_ARENA_COUNT = -8, 2
_LIMITED_STACK_BYTES = 2 << 20  # The default of glibc under `ulimit -s unlimited`.
_THREAD_START_MESSAGE = "can't start new thread"


def get_descriptor_limit() -> int:
    """Return the hard limit, to which the runtime's processes raise their soft one."""
    return resource.getrlimit(resource.RLIMIT_NOFILE)[1]


def count_required_descriptors(rank_count: int, node_count: int) -> int:
    """Return what an agent of `rank_count` ranks needs, whichever ranks communicate."""
    return (
        BASE_DESCRIPTOR_COUNT
        + DESCRIPTORS_PER_RANK * rank_count
        + DESCRIPTORS_PER_NODE * node_count
    )


def count_spare_descriptors(rank_count: int, node_count: int) -> int:
    """Return what the limit leaves beyond the required ones and the file server's connections."""
    return max(0, get_descriptor_limit() - count_required_descriptors(rank_count, 2 * node_count))


def get_address_space_limit(pid: int = 0) -> int | None:
    """Return the soft `ulimit -v` of process `pid` in bytes, or None if it has none."""
    limit = resource.prlimit(pid, resource.RLIMIT_AS)[0]
    return None if limit == resource.RLIM_INFINITY else limit


def limit_cache_size(byte_count: int) -> int:
    """Return `byte_count`, or the lower size that the address space leaves to the piece cache."""
    if (limit := get_address_space_limit()) is None:
        return byte_count
    free_bytes = max(0, limit - measure_initial_address_space())
    return min(byte_count, int(CACHE_ADDRESS_SPACE_SHARE * free_bytes))


@functools.cache
def measure_initial_address_space() -> int:
    """Return this process's virtual size at the first call. NumPy's part grows with the cores."""
    return int(procfs.read_status(os.getpid())["VmSize"].split()[0]) << 10


def limit_thread_reservations() -> None:
    """Under `ulimit -v`, give no new thread a heap of 64 MiB or a stack of `ulimit -s`."""
    if get_address_space_limit() is not None:
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, _LIMITED_ARENA_COUNT)
        threading.stack_size(_LIMITED_STACK_BYTES)


def measure_usable_disk(directory: str) -> int:
    """Return how many more bytes the runtime may write to the disk of `directory`. Blocks."""
    usage = shutil.disk_usage(directory)
    if "KUBERNETES_SERVICE_HOST" in os.environ:
        return max(0, usage.free - int(KUBERNETES_DISK_RESERVE_SHARE * usage.total))
    return int(usage.free * (1 - DISK_RESERVE_SHARE))


def describe_shortage(error: BaseException) -> str | None:
    """Return the resource of this machine whose lack `error` reports, or None for other errors."""
    number = error.errno if isinstance(error, OSError) else None
    if number == errno.EMFILE:
        return f"too many open files: the hard limit (`ulimit -Hn`) is {get_descriptor_limit()}"
    if number == errno.ENFILE:
        return "too many open files on this machine: raise fs.file-max"
    if number == errno.ETOOMANYREFS:
        return (
            "this user's processes have more descriptors in flight than the hard limit "
            f"(`ulimit -Hn`) of {get_descriptor_limit()}"
        )
    if number in (errno.ENOMEM, errno.ENOBUFS) or isinstance(error, MemoryError):
        return f"cannot allocate memory{_describe_address_space_limit()}"
    if isinstance(error, RuntimeError) and str(error) == _THREAD_START_MESSAGE:
        return (
            "cannot start a thread: check `ulimit -u` and the control group's pids.max"
            f"{_describe_address_space_limit()}"
        )
    return None


def print_failure(process_name: str, error: BaseException) -> None:
    """Print the shortage that ends a process of the runtime, or the traceback of another error."""
    if shortage := describe_shortage(error):
        print_message(f"{process_name} cannot work: {shortage}")
    else:
        traceback.print_exception(error)


def _describe_address_space_limit() -> str:
    limit = get_address_space_limit()
    return "" if limit is None else f"; the address space (`ulimit -v`) is {format_size(limit)}"
