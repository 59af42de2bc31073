"""A private tmpfs with huge pages, for the client's restart files.

With the 4 KiB pages of /dev/shm, writing, reading and deleting a file costs five copies of its
bytes instead of two. This file system also disappears with its driver, however that ends.
"""

import ctypes
import os
import socket
from pathlib import Path

_CLONE_NEWNS, _CLONE_NEWUSER = 0x20000, 0x10000000
_MS_NOSUID_NODEV = 0b110


def mount_memory_directory(path: Path) -> Path:
    """Return an empty directory, which is `path` itself if the system forbids user namespaces.

    The file system is mounted in a namespace of its own, so the model's privileges and mounts stay
    as they are, and the model reaches it through this process's descriptor in /proc.
    """
    parent_end, child_end = socket.socketpair()
    with parent_end:
        with child_end:
            if (pid := os.fork()) == 0:
                try:
                    socket.send_fds(child_end, [b"\0"], _mount_in_new_namespace(path))
                finally:
                    os._exit(0)
        descriptors = socket.recv_fds(parent_end, 1, 2, socket.MSG_CMSG_CLOEXEC)[1]
    os.waitpid(pid, 0)
    if not descriptors:
        return path
    # Resolving the result gives a path that does not exist, rather than another directory.
    return Path(f"/proc/{os.getpid()}/fd/{descriptors[0]}/files")


def _mount_in_new_namespace(path: Path) -> list[int]:
    """Return descriptors of the mount's root and of the namespace, which keeps it mounted."""
    libc, user_id, group_id = ctypes.CDLL(None, use_errno=True), os.geteuid(), os.getegid()
    if libc.unshare(_CLONE_NEWUSER | _CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "unshare")
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"{user_id} {user_id} 1")
    Path("/proc/self/gid_map").write_text(f"{group_id} {group_id} 1")
    flags, options = ctypes.c_ulong(_MS_NOSUID_NODEV), b"mode=700,huge=within_size"
    if libc.mount(b"tideover", os.fsencode(path), b"tmpfs", flags, options):
        raise OSError(ctypes.get_errno(), "mount")
    (path / "files").mkdir()
    return [os.open(item, os.O_RDONLY) for item in (path, "/proc/self/ns/mnt")]
