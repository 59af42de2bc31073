"""Makes each system call that could change a file wait for another process's decision.

This is seccomp's user notification (seccomp_unotify(2)). It needs no privilege, and covers native
code and child processes. It guards against accidents and is no security boundary.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import platform
import struct
from typing import NamedTuple

from tideover.errors import ConfigurationError


class _SystemCall(NamedTuple):
    """`paths` has the argument indices of each changed path and of its directory descriptor."""

    x86_64: int
    aarch64: int | None
    action: str
    paths: tuple[tuple[int, int | None], ...]
    flags_index: int | None = None


_SYSTEM_CALLS = {
    "open": _SystemCall(2, None, "write", ((0, None),), flags_index=1),
    "openat": _SystemCall(257, 56, "write", ((1, 0),), flags_index=2),
    "creat": _SystemCall(85, None, "write", ((0, None),)),
    "truncate": _SystemCall(76, 45, "write", ((0, None),)),
    "mkdir": _SystemCall(83, None, "create", ((0, None),)),
    "mkdirat": _SystemCall(258, 34, "create", ((1, 0),)),
    "link": _SystemCall(86, None, "create", ((1, None),)),
    "linkat": _SystemCall(265, 37, "create", ((3, 2),)),
    "symlink": _SystemCall(88, None, "create", ((1, None),)),
    "symlinkat": _SystemCall(266, 36, "create", ((2, 1),)),
    "rmdir": _SystemCall(84, None, "remove", ((0, None),)),
    "unlink": _SystemCall(87, None, "remove", ((0, None),)),
    "unlinkat": _SystemCall(263, 35, "remove", ((1, 0),)),
    "rename": _SystemCall(82, None, "replace", ((1, None), (0, None))),
    "renameat": _SystemCall(264, 38, "replace", ((3, 2), (1, 0))),
    "renameat2": _SystemCall(316, 276, "replace", ((3, 2), (1, 0))),
}
# The number of seccomp(2), and the AUDIT_ARCH value.
_ARCHITECTURES = {"x86_64": (317, 0xC000003E), "aarch64": (277, 0xC00000B7)}
# A filter cannot read this call's flags. Its callers fall back to openat.
_OPENAT2 = 437
_WRITE_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC

# From linux/filter.h, linux/seccomp.h, linux/prctl.h and linux/fcntl.h.
_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x45, 0x06
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 16
_ALLOW, _NOTIFY, _FAIL = 0x7FFF0000, 0x7FC00000, 0x00050000
_SET_MODE_FILTER, _NEW_LISTENER, _CONTINUE = 1, 8, 1
_RECEIVE, _SEND = 0xC0502100, 0xC0182101
_PR_SET_NO_NEW_PRIVS = 38
_AT_FDCWD = -100
_INSTRUCTION = struct.Struct("HBBI")
_NOTIFICATION = struct.Struct("QIIiIQ6Q")
_RESPONSE = struct.Struct("QqiI")
_MAX_PATH_BYTES = 4096


class WriteRequest(NamedTuple):
    """A waiting call. `action` is write, create, remove or replace. `paths` are absolute."""

    request_id: int
    action: str
    paths: list[str]


def install_write_filter() -> int:
    """Filter this thread and its future threads and children. Return the listener's descriptor."""
    machine = platform.machine()
    if machine not in _ARCHITECTURES:
        raise ConfigurationError(f"verify supports x86_64 and aarch64, not {machine}")
    seccomp_number, architecture = _ARCHITECTURES[machine]
    instructions = [
        (_LOAD, 0, 0, _ARCHITECTURE_OFFSET),
        (_JUMP_IF_EQUAL, 1, 0, architecture),
        (_RETURN, 0, 0, _ALLOW),
        (_LOAD, 0, 0, _NUMBER_OFFSET),
        (_JUMP_IF_EQUAL, 0, 1, _OPENAT2),
        (_RETURN, 0, 0, _FAIL | errno.ENOSYS),
    ]
    for number, call in _get_calls_by_number().items():
        branch = [(_RETURN, 0, 0, _NOTIFY)]
        if call.flags_index is not None:
            load_flags = (_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8 * call.flags_index)
            test_flags = (_JUMP_IF_ANY_BIT, 0, 1, _WRITE_FLAGS)
            branch = [load_flags, test_flags, *branch, (_RETURN, 0, 0, _ALLOW)]
        instructions += [(_JUMP_IF_EQUAL, 0, len(branch), number), *branch]
    instructions.append((_RETURN, 0, 0, _ALLOW))
    code = ctypes.create_string_buffer(b"".join(_INSTRUCTION.pack(*i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    libc = ctypes.CDLL(None, use_errno=True)
    libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    arguments = map(ctypes.c_long, (seccomp_number, _SET_MODE_FILTER, _NEW_LISTENER))
    listener: int = libc.syscall(*arguments, program)
    if listener < 0:
        raise ConfigurationError(
            "verify needs seccomp's user notification (Linux 5.5 or later) to keep the program "
            f"from changing files, but the kernel refused it: {os.strerror(ctypes.get_errno())}"
        )
    return listener


def receive_write_request(listener: int) -> WriteRequest | None:
    """Return the waiting call, or None if it was interrupted or its arguments are invalid.

    The listener must be readable, and this process an ancestor of the caller.
    """
    notification = bytearray(_NOTIFICATION.size)
    try:
        fcntl.ioctl(listener, _RECEIVE, notification)
    except FileNotFoundError:
        return None
    request_id, pid, _, number, _, _, *arguments = _NOTIFICATION.unpack(notification)
    call, paths = _get_calls_by_number()[number], []
    try:
        with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
            for path_index, directory_index in call.paths:
                data = os.pread(memory.fileno(), _MAX_PATH_BYTES, arguments[path_index])
                path = os.fsdecode(data.partition(b"\0")[0])
                if not os.path.isabs(path):
                    descriptor = _AT_FDCWD
                    if directory_index is not None:
                        descriptor = ctypes.c_int(arguments[directory_index]).value
                    link = "cwd" if descriptor == _AT_FDCWD else f"fd/{descriptor}"
                    path = os.path.join(os.readlink(f"/proc/{pid}/{link}"), path)
                paths.append(path)
    except OSError:
        answer_write_request(listener, request_id, is_allowed=False)
        return None
    return WriteRequest(request_id, call.action, paths)


def answer_write_request(listener: int, request_id: int, *, is_allowed: bool) -> None:
    """Let the call proceed, or fail it with EACCES."""
    error, flags = (0, _CONTINUE) if is_allowed else (-errno.EACCES, 0)
    with contextlib.suppress(FileNotFoundError):  # The caller was interrupted or killed.
        fcntl.ioctl(listener, _SEND, _RESPONSE.pack(request_id, 0, error, flags))


def _get_calls_by_number() -> dict[int, _SystemCall]:
    numbered = ((getattr(call, platform.machine()), call) for call in _SYSTEM_CALLS.values())
    return {number: call for number, call in numbered if number is not None}
