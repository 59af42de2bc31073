"""Tells directories on a disk from those in memory."""

import os
import tempfile

import psutil

_MEMORY_FILE_SYSTEMS = ("tmpfs", "ramfs")
# By the Filesystem Hierarchy Standard it outlasts a reboot, so it is on a disk.
PERSISTENT_TEMPORARY_DIRECTORY = "/var/tmp"


def is_in_memory(directory: str) -> bool:
    """Return whether files in `directory` take memory."""
    device = os.stat(directory).st_dev
    # A later mount hides an earlier one at the same path.
    mounts = {item.mountpoint: item for item in psutil.disk_partitions(all=True)}
    return any(
        os.path.exists(item.mountpoint) and os.stat(item.mountpoint).st_dev == device
        for item in mounts.values()
        if item.fstype in _MEMORY_FILE_SYSTEMS
    )


def select_work_directory() -> str:
    """Return the temporary directory, or /var/tmp instead of a /tmp in memory."""
    directory, persistent = tempfile.gettempdir(), PERSISTENT_TEMPORARY_DIRECTORY
    if directory == "/tmp" and is_in_memory(directory) and os.access(persistent, os.W_OK):
        return persistent
    return directory
