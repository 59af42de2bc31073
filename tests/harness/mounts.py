"""Small private file systems for the agents of a sandbox."""

import shutil
import subprocess

import pytest

INODE_COUNT = 200
UNSHARE = ("unshare", "--user", "--map-root-user", "--mount")


def require_mount_namespaces():
    if not shutil.which("unshare") or subprocess.run([*UNSHARE, "true"], check=False).returncode:
        pytest.skip("unshare cannot create a mount namespace")


def create_disk_prefix(directory, size):
    """Return a command prefix that mounts a private file system of `size` at `directory`/disk.

    The overlay hides the tmpfs below it, which tideover would count as memory.
    """
    for name in ("backing", "disk"):
        (directory / name).mkdir(parents=True)
    script = """
        set -e
        base=$1/backing
        mount -t tmpfs -o "$2" none "$base"
        mkdir "$base/lower" "$base/upper" "$base/work"
        mount -t overlay -o "lowerdir=$base/lower,upperdir=$base/upper,workdir=$base/work" \
            none "$1/disk"
        shift 2
        exec "$@"
    """
    return (*UNSHARE, "sh", "-c", script, "sh", directory, f"size={size},nr_inodes={INODE_COUNT}")
