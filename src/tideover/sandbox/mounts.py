"""Builds the ranks' file tree. The caller has its own mount namespace."""

import contextlib
import os
import socket
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path

from tideover.sandbox.accounts import list_missing_entries
from tideover.sandbox.name_service import send_listener
from tideover.sandbox.settings import (
    NAME_SERVICE_DIRECTORY,
    RUNTIME_DIRECTORY,
    SPECIAL_DIRECTORIES,
    SandboxSettings,
    is_below_any,
)
from tideover.support.libc import Call, call_kernel
from tideover.support.procfs import read_file
from tideover.tracing.file_calls import UNCOVERED_ROOT

FUSE_DEVICE = "/dev/fuse"

_MS_NOSUID, _MS_NODEV, _MS_NOEXEC = 2, 4, 8
_MS_REC, _MS_UNBINDABLE, _MS_PRIVATE = 1 << 14, 1 << 17, 1 << 18
_AT_FDCWD, _AT_EMPTY_PATH, _AT_RECURSIVE = -100, 0x1000, 0x8000
_OPEN_TREE_CLONE, _MOVE_MOUNT_F_EMPTY_PATH, _FSCONFIG_CMD_CREATE = 1, 4, 6
_READ_ONLY_ATTRIBUTES = struct.pack("4Q", 1, 0, 0, 0)  # struct mount_attr with MOUNT_ATTR_RDONLY

# Devices without state. No rank has a controlling terminal, so /dev/tty never opens.
_DEVICE_NAMES = ("full", "null", "random", "tty", "urandom", "zero")
_DEVICE_LINKS = {
    "fd": "/proc/self/fd",
    "stdin": "/proc/self/fd/0",
    "stdout": "/proc/self/fd/1",
    "stderr": "/proc/self/fd/2",
}
# User 0 may write these even without capabilities.
_HOST_SETTINGS = ("/proc/bus", "/proc/fs", "/proc/irq", "/proc/sys", "/proc/sysrq-trigger")
_CPU_INFO = "/proc/cpuinfo"
_LAST_PID_SETTING = "/proc/sys/kernel/ns_last_pid"  # This one needs a capability.


def make_mounts_private() -> None:
    """Keep this namespace's mounts from propagating to the host."""
    call_kernel(Call.MOUNT, None, b"/", None, _MS_REC | _MS_PRIVATE)


def mount_fuse(directory: str, descriptor: int) -> None:
    """Mount the connection `descriptor`. Its requests have the pids of the caller's namespace."""
    options = f"fd={descriptor},rootmode=40000,user_id={os.geteuid()},group_id={os.getegid()}"
    _mount("fuse.tideover", directory, _MS_NOSUID | _MS_NODEV, options)


def mount_proc(directory: str) -> None:
    _mount("proc", directory, _MS_NOSUID | _MS_NODEV | _MS_NOEXEC)


def create_detached_proc() -> int:
    """Return the root of a new /proc of the caller's PID namespace, which has no mount point."""
    context = call_kernel(Call.FSOPEN, b"proc", 0)
    try:
        call_kernel(Call.FSCONFIG, context, _FSCONFIG_CMD_CREATE, None, None, 0)
        return call_kernel(Call.FSMOUNT, context, 0, _MS_NOSUID | _MS_NODEV | _MS_NOEXEC)
    finally:
        os.close(context)


def build_root(settings: SandboxSettings, has_fuse_root: bool) -> None:
    """Mount everything else below `settings.mount_directory`.

    Without a FUSE root, all of the host is read-only but `settings.writable_directories`.
    """
    root, hidden_paths = settings.mount_directory, settings.hidden_paths
    read_only = set(settings.read_only_directories if has_fuse_root else ["/"])
    read_only -= {*SPECIAL_DIRECTORIES, *settings.writable_directories}
    writable = {path for path in settings.writable_directories if is_below_any(path, read_only)}
    # The sources are cloned first, since a later mount may cover them.
    sources = {path: _clone_tree(path, is_read_only=True) for path in read_only}
    for path in writable:
        sources[path] = _clone_tree(root + path if has_fuse_root else path, is_read_only=False)
    uncovered_root = _clone_tree(root, is_read_only=False) if has_fuse_root else None
    if "/" in sources:
        _attach_tree(sources.pop("/"), root)
    # A bind of a directory that contains the root must not copy the root.
    call_kernel(Call.MOUNT, None, os.fsencode(root), None, _MS_UNBINDABLE)

    def is_from_host(path: str) -> bool:
        mounts = [item for item in read_only | writable if is_below_any(path, {item})]
        return bool(mounts) and max(mounts, key=len) in read_only

    # A mount point that the host lacks needs a copy of its parent too.
    absent = [path for path in (*writable, RUNTIME_DIRECTORY) if not os.path.isdir(path)]
    copied = {_find_host_parent(path) for path in (*hidden_paths, *absent)}
    copied = {path for path in copied if is_from_host(path)}
    copied = {path for path in copied if not is_below_any(path, hidden_paths + SPECIAL_DIRECTORIES)}
    for path in sorted(copied | sources.keys(), key=len):
        if path in sources:
            if not os.path.isdir(root + path):
                os.makedirs(root + path)
            _attach_tree(sources[path], root + path)
        if path in copied:
            _copy_directory(path, root, hidden_paths)
    if not os.path.isdir(root + RUNTIME_DIRECTORY):
        os.makedirs(root + RUNTIME_DIRECTORY)
    for path in copied:
        _set_read_only(root + path)
    _mount("tmpfs", root + RUNTIME_DIRECTORY, _MS_NOSUID | _MS_NODEV, "mode=755")
    _mount("tmpfs", root + "/dev", _MS_NOSUID, "mode=755")
    # The sandbox's name resolves, as a node's own name does.
    added_lines = {
        "/etc/hosts": f"127.0.0.1 {settings.hostname}\n".encode(),
        **list_missing_entries(),
    }
    for path, lines in added_lines.items():
        if is_from_host(path := os.path.realpath(path)) and os.path.isfile(root + path):
            _cover_file(root, path, Path(path).read_bytes() + b"\n" + lines)
    if uncovered_root is not None:
        os.makedirs(root + UNCOVERED_ROOT)
        os.chmod(root + os.path.dirname(UNCOVERED_ROOT), 0o111)  # No walk of /dev enters it.
        _attach_tree(uncovered_root, root + UNCOVERED_ROOT)
    _mount_sandbox_proc(root)
    if settings.cpu:
        text = settings.cpu.convert_cpuinfo(read_file(_CPU_INFO).decode())
        _cover_file(root, _CPU_INFO, text.encode())
    _populate_devices(root)


def mount_name_service(root: str, connection: socket.socket) -> None:
    """`connection` leads to `name_service.serve_lookups`."""
    _mount("tmpfs", root + NAME_SERVICE_DIRECTORY, _MS_NOSUID | _MS_NODEV, "mode=755")
    send_listener(root + NAME_SERVICE_DIRECTORY, connection)
    _set_read_only(root + NAME_SERVICE_DIRECTORY)


def _find_host_parent(path: str) -> str:
    """Return the nearest directory above `path` that the host has."""
    while not os.path.isdir(path := os.path.dirname(path)):
        pass
    return path


def _copy_directory(directory: str, root: str, hidden_paths: Iterable[str]) -> None:
    """Replace the host's `directory` by a tmpfs with a bind of each entry that is not hidden.

    A mount on the hidden file itself would vanish when the host replaces that file.
    """
    _mount("tmpfs", root + directory, _MS_NOSUID | _MS_NODEV, "mode=755")
    for entry in _scan_directory(directory):
        if entry.path in hidden_paths or entry.path == root:
            continue
        with contextlib.suppress(FileNotFoundError):  # The host has removed it since.
            if entry.is_symlink():
                os.symlink(os.readlink(entry), root + entry.path)
            else:
                _bind_on_new_entry(entry.path, root + entry.path)


def _scan_directory(directory: str) -> Iterator[os.DirEntry[str]]:
    with contextlib.suppress(PermissionError), os.scandir(directory) as entries:
        yield from entries


def _cover_file(root: str, path: str, data: bytes) -> None:
    copy_path = f"{root}/dev/{os.path.basename(path)}"
    Path(copy_path).write_bytes(data)
    _attach_tree(_clone_tree(copy_path, is_read_only=True), root + path)


def _populate_devices(root: str) -> None:
    for name in _DEVICE_NAMES:
        if os.path.exists(f"/dev/{name}"):
            _bind_on_new_entry(f"/dev/{name}", f"{root}/dev/{name}")
    for name, target in _DEVICE_LINKS.items():
        os.symlink(target, f"{root}/dev/{name}")
    os.mkdir(root + "/dev/shm")
    _set_read_only(root + "/dev")
    _mount("tmpfs", root + "/dev/shm", _MS_NOSUID | _MS_NODEV, "mode=1777")


def _mount_sandbox_proc(root: str) -> None:
    mount_proc(root + "/proc")
    last_pid = _clone_tree(root + _LAST_PID_SETTING, is_read_only=False)
    for path in _HOST_SETTINGS:
        if os.path.exists(root + path):
            _attach_tree(_clone_tree(root + path, is_read_only=True), root + path)
    _attach_tree(last_pid, root + _LAST_PID_SETTING)


def _bind_on_new_entry(source: str, target: str) -> None:
    descriptor = _clone_tree(source, is_read_only=True)
    if os.path.isdir(source):
        os.mkdir(target)
    else:
        os.close(os.open(target, os.O_CREAT | os.O_WRONLY, 0o644))
    _attach_tree(descriptor, target)


def _mount(file_system: str, directory: str, flags: int, options: str = "") -> None:
    name = file_system.encode()
    with _name_path(directory):
        call_kernel(Call.MOUNT, name, os.fsencode(directory), name, flags, options.encode())


def _clone_tree(path: str, is_read_only: bool) -> int:
    """Return a descriptor of a detached bind of `path` and the mounts below it."""
    flags = _OPEN_TREE_CLONE | _AT_RECURSIVE | os.O_CLOEXEC
    with _name_path(path):
        descriptor = call_kernel(Call.OPEN_TREE, _AT_FDCWD, os.fsencode(path), flags)
        if is_read_only:
            flags = _AT_EMPTY_PATH | _AT_RECURSIVE
            call_kernel(Call.MOUNT_SETATTR, descriptor, b"", flags, _READ_ONLY_ATTRIBUTES, 32)
    return descriptor


def _attach_tree(descriptor: int, target: str) -> None:
    """Mount the result of `_clone_tree` on `target`, and close it."""
    try:
        with _name_path(target):
            path = os.fsencode(target)
            call_kernel(Call.MOVE_MOUNT, descriptor, b"", _AT_FDCWD, path, _MOVE_MOUNT_F_EMPTY_PATH)
    finally:
        os.close(descriptor)


def _set_read_only(directory: str) -> None:
    """This changes only the mount on `directory`, and none below it."""
    with _name_path(directory):
        path = os.fsencode(directory)
        call_kernel(Call.MOUNT_SETATTR, _AT_FDCWD, path, 0, _READ_ONLY_ATTRIBUTES, 32)


@contextlib.contextmanager
def _name_path(path: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise OSError(error.errno, error.strerror, path) from None
