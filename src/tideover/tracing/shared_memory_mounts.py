"""The entries of the ranks' /dev/shm that lead to the file server's version of the host's.

Each is a bind mount, or for a file that nothing has named a link. The kernel refuses to remove or
rename a mount point, and `shm_open` refuses a link, so the tracer completes those calls.
"""

import contextlib
import errno
import os
import shutil

from tideover.filesystem.references import SHARED_MEMORY_PREFIX, UNCOVERED_ROOT
from tideover.support.libc import Call, call_kernel, read_file_identity

_MS_BIND, _MNT_DETACH = 1 << 12, 2


def get_served_path(path: bytes) -> bytes:
    return os.fsencode(UNCOVERED_ROOT) + path


def create_mount_point(source: bytes, path: bytes) -> None:
    (os.mkdir if os.path.isdir(source) else os.mknod)(path)


def mount_entry(source: bytes, path: bytes) -> None:
    call_kernel(Call.MOUNT, source, path, None, _MS_BIND, None)


def is_mounted_entry(path: bytes) -> bool:
    """`path` is an entry of the tmpfs, or lies outside /dev/shm."""
    if not path.startswith(SHARED_MEMORY_PREFIX) or os.path.islink(path):
        return False
    with contextlib.suppress(OSError):
        device = read_file_identity(SHARED_MEMORY_PREFIX).device
        parent_device = read_file_identity(os.path.dirname(path)).device
        return parent_device == device != read_file_identity(path).device
    return False


def list_own_entries(directory: bytes) -> list[bytes]:
    """Return the paths below `directory` of a tmpfs, without links and mounts."""
    paths, directories = [], [directory]
    for parent in directories:
        with contextlib.suppress(OSError), os.scandir(parent) as entries:
            for entry in entries:
                if not entry.is_symlink() and not is_mounted_entry(entry.path):
                    paths.append(entry.path)
                    directories += [entry.path] * entry.is_dir()
    return paths


def remove_served_entry(path: bytes) -> None:
    """Remove the file server's file or tree at `path`, if there is one."""
    if os.path.isdir(target := get_served_path(path)) and not os.path.islink(target):
        shutil.rmtree(target, ignore_errors=True)  # A directory of the settings stays.
    elif os.path.lexists(target):
        os.unlink(target)


def prepare_served_path(path: bytes) -> bytes:
    """Return where the file server gets the tmpfs's `path`. It may have replaced a host's entry."""
    if (parent := os.path.dirname(path)) != SHARED_MEMORY_PREFIX[:-1]:
        served_parent = get_served_path(parent)
        if os.path.islink(served_parent) or not os.path.isdir(served_parent):
            os.mkdir(prepare_served_path(parent))
    remove_served_entry(path)
    return get_served_path(path)


def release_mount_point(path: bytes) -> None:
    """Unmount `path` for a call that removes or replaces it. Raise that call's error."""
    if os.path.isdir(path) and os.listdir(path):
        raise OSError(errno.ENOTEMPTY, os.strerror(errno.ENOTEMPTY))
    remove_served_entry(path)
    call_kernel(Call.UMOUNT2, path, _MNT_DETACH)


def move_mount_point(old_path: bytes, new_path: bytes) -> None:
    """Rename a mount point within the tmpfs, and its source likewise."""
    call_kernel(Call.UMOUNT2, old_path, _MNT_DETACH)
    path = old_path
    try:
        os.rename(old_path, new_path)
        path = new_path
        os.rename(get_served_path(old_path), prepare_served_path(new_path))
    finally:
        mount_entry(get_served_path(path), path)


def remove_host_link(path: bytes) -> None:
    """Let the ranks have their own segment `path`, if the host's is another program's."""
    with contextlib.suppress(OSError):
        if os.readlink(path) == get_served_path(path):
            os.unlink(path)
