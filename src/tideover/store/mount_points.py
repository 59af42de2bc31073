"""Tells a store directory whose file system is not mounted from a new one."""

import os
from contextlib import suppress
from pathlib import Path

import xxhash

from tideover.support.job_token import get_default_token_file

_FSTAB_PATH = Path("/etc/fstab")
_MOUNTS_PATH = Path("/proc/self/mounts")


def describe_missing_mount(path: Path) -> str | None:
    """Name a mount point above `path` that has no file system, and how it is known."""
    parents = set(path.resolve().parents[:-1])
    with suppress(OSError):
        for parent in sorted(parents - _read_mount_points(_MOUNTS_PATH)):
            if _FSTAB_PATH.exists() and parent in _read_mount_points(_FSTAB_PATH):
                return f"{parent}, which {_FSTAB_PATH} lists and which is not mounted"
            note_path = _get_note_path(parent)
            # On another machine with this home directory, it may be a plain directory in use.
            if note_path.exists() and not (parent.is_dir() and any(parent.iterdir())):
                return (
                    f"{parent}, where an earlier job had a file system that is not mounted now; "
                    f"mount it, or delete {note_path} to use the plain directory"
                )
    return None


def remember_mount_point(path: Path) -> None:
    """Note the mount point above `path` in the user's state directory, if that is writable."""
    with suppress(OSError):
        mount_points = set(path.resolve().parents[:-1]) & _read_mount_points(_MOUNTS_PATH)
        if mount_points and not (note_path := _get_note_path(max(mount_points))).exists():
            note_path.parent.parent.mkdir(0o700, parents=True, exist_ok=True)
            note_path.parent.mkdir(exist_ok=True)
            note_path.write_bytes(bytes(max(mount_points)) + b"\n")


def _get_note_path(mount_point: Path) -> Path:
    try:
        directory = get_default_token_file().parent
    except RuntimeError as error:  # The user has no home directory.
        raise OSError(str(error)) from error
    return directory / "mounts" / xxhash.xxh3_64_hexdigest(bytes(mount_point))


def _read_mount_points(table_path: Path) -> set[Path]:
    rows = (line.split() for line in os.fsdecode(table_path.read_bytes()).splitlines())
    return {Path(row[1].replace("\\040", " ")) for row in rows if row[1:] and row[0][0] != "#"}
