"""Creates the namespaces of a sandbox."""

import os
import socket
import time

from tideover.image.records import Clocks
from tideover.support import procfs
from tideover.support.channel import send_descriptors
from tideover.support.libc import Call, call_kernel

CLONE_NEWTIME, _CLONE_NEWNS, _CLONE_NEWUTS = 1 << 7, 1 << 17, 1 << 26
_CLONE_NEWIPC, _CLONE_NEWUSER, CLONE_NEWPID = 1 << 27, 1 << 28, 1 << 29
OTHER_NAMESPACES = _CLONE_NEWNS | _CLONE_NEWIPC | _CLONE_NEWUTS

# DAC_OVERRIDE, SETPCAP, IPC_OWNER, SYS_CHROOT, SYS_PTRACE, SYS_ADMIN, SYS_TIME, CHECKPOINT_RESTORE
_NEEDED_CAPABILITIES = sum(1 << number for number in (1, 8, 15, 18, 19, 21, 25, 40))


def needs_user_namespace() -> bool:
    """Return False for a root user with all the capabilities that the supervisor uses."""
    capabilities = int(procfs.read_status(os.getpid())["CapEff"], 16)
    return os.geteuid() != 0 or capabilities & _NEEDED_CAPABILITIES != _NEEDED_CAPABILITIES


def enter_user_namespace() -> None:
    """Gain all capabilities in a new namespace, in which the user and the group stay the same."""
    user_id, group_id = os.geteuid(), os.getegid()
    call_kernel(Call.UNSHARE, _CLONE_NEWUSER)
    procfs.write_file("/proc/self/setgroups", "deny")
    procfs.write_file("/proc/self/uid_map", f"{user_id} {user_id} 1")
    procfs.write_file("/proc/self/gid_map", f"{group_id} {group_id} 1")


def create_user_namespace() -> int:
    """Return the descriptor of a namespace as from `enter_user_namespace`, without entering it."""
    connection, child_connection = socket.socketpair()
    if (pid := os.fork()) == 0:
        try:
            enter_user_namespace()
            send_descriptors(child_connection, b"\0", [os.open("/proc/self/ns/user", os.O_RDONLY)])
        finally:
            os._exit(0)
    child_connection.close()
    with connection:
        descriptors = socket.recv_fds(connection, 1, 1)[1]
    os.waitpid(pid, 0)
    if not descriptors:
        raise OSError("cannot create a user namespace")
    os.set_inheritable(descriptors[0], False)
    return descriptors[0]


def prepare_child_namespaces() -> None:
    """Make the next child pid 1, with its own time namespace."""
    call_kernel(Call.UNSHARE, CLONE_NEWPID | CLONE_NEWTIME)


def continue_clocks(clocks: Clocks) -> None:
    """Give the caller, which has one thread, clocks that continue from the values of `clocks`."""
    call_kernel(Call.UNSHARE, CLONE_NEWTIME)
    monotonic_ns = clocks.monotonic_ns
    # An offset is relative to the initial namespace. The new one has inherited the caller's.
    lines = procfs.read_file("/proc/self/timens_offsets").decode().splitlines()
    offsets = {name: int(s) * 10**9 + int(ns) for name, s, ns in map(str.split, lines)}
    if clocks.monotonic_raw_ns:
        # The two clocks have one offset, and drift apart at another rate on each machine.
        drift_ns = -time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + time.monotonic_ns()
        monotonic_ns = max(monotonic_ns, clocks.monotonic_raw_ns + drift_ns)
    for name, clock, value_ns in (
        ("monotonic", time.CLOCK_MONOTONIC, monotonic_ns),
        ("boottime", time.CLOCK_BOOTTIME, clocks.boottime_ns),
    ):
        offset_ns = offsets[name] + value_ns - time.clock_gettime_ns(clock)
        seconds, nanoseconds = divmod(offset_ns, 10**9)
        procfs.write_file("/proc/self/timens_offsets", f"{clock} {seconds} {nanoseconds}")
    with open("/proc/self/ns/time_for_children", "rb") as namespace:
        call_kernel(Call.SETNS, namespace.fileno(), CLONE_NEWTIME)


def enter_other_namespaces(hostname: str) -> None:
    """Give the caller its own mounts, System V objects and `hostname`."""
    call_kernel(Call.UNSHARE, OTHER_NAMESPACES)
    name = hostname.encode()
    call_kernel(Call.SETHOSTNAME, name, len(name))
