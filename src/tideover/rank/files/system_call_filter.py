"""Makes each system call that uses a file wait for another process's decision.

This is seccomp's user notification (seccomp_unotify(2)). It needs no privilege, and covers native
code and child processes. It guards against accidents and is no security boundary.
"""

import ctypes
import errno
import fcntl
import io
import os
import platform
import re
import struct
from typing import Literal, NamedTuple

from tideover.system_calls import create_memory_file

Action = Literal["open", "create", "remove", "replace", "stat", "list", "connect"]

WRITE_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
ACCESS_FLAGS = os.O_NOCTTY  # Those of a "stat" that is a call of access(2).


class _SystemCall(NamedTuple):
    """`paths` has the argument indices of each path and of its directory descriptor.

    `flags` applies if the call has no `flags_index`. A "list" has only a descriptor.
    """

    x86_64: int
    aarch64: int | None
    action: Action
    paths: tuple[tuple[int, int | None], ...]
    flags_index: int | None = None
    mode_index: int | None = None
    flags: int = os.O_WRONLY


_OPENAT2 = 437
_SYSTEM_CALLS = {
    "open": _SystemCall(2, None, "open", ((0, None),), flags_index=1, mode_index=2),
    "openat": _SystemCall(257, 56, "open", ((1, 0),), flags_index=2, mode_index=3),
    # Its flags are in memory, which a filter cannot read.
    "openat2": _SystemCall(_OPENAT2, _OPENAT2, "open", ((1, 0),)),
    "creat": _SystemCall(85, None, "open", ((0, None),), flags=WRITE_FLAGS & ~os.O_RDWR),
    "truncate": _SystemCall(76, 45, "open", ((0, None),), flags=os.O_WRONLY | os.O_TRUNC),
    "execve": _SystemCall(59, 221, "open", ((0, None),), flags=os.O_RDONLY),
    "mkdir": _SystemCall(83, None, "create", ((0, None),), mode_index=1),
    "mkdirat": _SystemCall(258, 34, "create", ((1, 0),), mode_index=2),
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
    "connect": _SystemCall(42, 203, "connect", (), flags=0),
}
_SOCKET_PATH_OFFSET = 2  # In sockaddr_un.
# gfortran's INQUIRE uses these.
_ACCESS_CALLS = {
    "access": _SystemCall(21, None, "stat", ((0, None),), flags=ACCESS_FLAGS),
    "faccessat": _SystemCall(269, 48, "stat", ((1, 0),), flags=ACCESS_FLAGS),
    "faccessat2": _SystemCall(439, 439, "stat", ((1, 0),), flags=ACCESS_FLAGS),
}
# Only a model that is protected by images needs these, and that runs only on x86-64.
_QUERY_CALLS = {
    "stat": _SystemCall(4, None, "stat", ((0, None),), flags=0),
    "lstat": _SystemCall(6, None, "stat", ((0, None),), flags=0),
    "newfstatat": _SystemCall(262, None, "stat", ((1, 0),), flags=0),
    "statx": _SystemCall(332, None, "stat", ((1, 0),), flags=0),
    **_ACCESS_CALLS,
    "readlink": _SystemCall(89, None, "stat", ((0, None),), flags=0),
    "readlinkat": _SystemCall(267, None, "stat", ((1, 0),), flags=0),
    "statfs": _SystemCall(137, None, "stat", ((0, None),), flags=0),
    "chmod": _SystemCall(90, None, "stat", ((0, None),), flags=0),
    "fchmodat": _SystemCall(268, None, "stat", ((1, 0),), flags=0),
    "utimensat": _SystemCall(280, None, "stat", ((1, 0),), flags=0),
    "chdir": _SystemCall(80, None, "stat", ((0, None),), flags=0),
    "getdents": _SystemCall(78, None, "list", (), flags=0),
    "getdents64": _SystemCall(217, None, "list", (), flags=0),
}
# The index of the flags of the calls that implement fstat, with AT_EMPTY_PATH.
_QUERY_FLAGS_INDICES = {262: 3, 332: 2}
# As the sixth argument it exempts a query. compiled/image/file_names.c has the same value.
_UNFILTERED_MARK = 0x7D1DE0FE
# The C library has these calls within this distance of `access`. A miss would only cost time.
_QUERY_CODE_BYTES = 1 << 18
# The number of seccomp(2), and the AUDIT_ARCH value.
_ARCHITECTURES = {"x86_64": (317, 0xC000003E), "aarch64": (277, 0xC00000B7)}
_MACHINE = platform.machine()
_CALLS_BY_NUMBER = {
    number: call
    for call in (_SYSTEM_CALLS | _QUERY_CALLS).values()
    if (number := getattr(call, _MACHINE, None)) is not None
}
# An older kernel creates a listener, but cannot let a call continue.
_MIN_KERNEL_VERSION = [5, 5]

# From linux/filter.h, linux/seccomp.h, linux/prctl.h, linux/personality.h and linux/fcntl.h.
_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x45, 0x06
_JUMP_IF_AT_LEAST, _JUMP_IF_GREATER = 0x35, 0x25
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ADDRESS_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 8, 16
_ALLOW, _NOTIFY = 0x7FFF0000, 0x7FC00000
_SET_MODE_FILTER, _SPEC_ALLOW, _NEW_LISTENER, _WAIT_KILLABLE_RECV = 1, 4, 8, 32
_RECEIVE, _SEND, _CONTINUE = 0xC0502100, 0xC0182101, 1
_ADD_DESCRIPTOR, _ADD_AND_SEND = 0x40182103, 2
_PR_SET_NO_NEW_PRIVS = 38
_QUERY_PERSONALITY, _ADDR_NO_RANDOMIZE = 0xFFFFFFFF, 0x40000
_AT_FDCWD, _AT_EMPTY_PATH = -100, 0x1000
_INSTRUCTION = struct.Struct("HBBI")
_NOTIFICATION = struct.Struct("QIIiIQ6Q")
_RESPONSE = struct.Struct("QqiI")
_ADDITION = struct.Struct("QIIII")
_IO_VECTOR = struct.Struct("PN")
_OPEN_HOW = struct.Struct("QQ")
_MAX_PATH_BYTES = 4096

# The calls are short, and a release of the GIL would cost more than they do.
_libc = ctypes.PyDLL(None, use_errno=True)
_libc.syscall.argtypes = [ctypes.c_void_p] * 4
_libc.process_vm_readv.argtypes = [ctypes.c_int, *[ctypes.c_void_p] * 5]


class FileRequest(NamedTuple):
    """A waiting call of the thread `thread_id`.

    `paths` are absolute and not normalised. Those of "replace" are the target and the source. The
    list is empty if the caller's memory or directory cannot be read. `addresses` are those of the
    arguments.
    """

    action: Action
    paths: list[bytes]
    flags: int = 0
    mode: int = 0
    thread_id: int = 0
    request_id: int = 0
    addresses: tuple[int, ...] = ()
    is_exec: bool = False


def read_kernel_version() -> list[int]:
    """Return the major and minor version. Raise `OSError` if the kernel cannot run the filter."""
    release = platform.release()
    version = list(map(int, re.findall(r"\d+", release)[:2]))
    if _MACHINE not in _ARCHITECTURES or version < _MIN_KERNEL_VERSION:
        raise OSError(errno.ENOSYS, f"this is Linux {release} on {_MACHINE}")
    return version


def install_filter(
    *,
    includes_reads: bool,
    includes_listings: bool = False,
    includes_queries: bool = False,
    includes_access: bool = False,
    includes_connections: bool = False,
) -> int:
    """Filter this thread and its future threads and children. Return the listener's descriptor.

    `includes_queries` adds the actions "stat" and "list" of the programs that this process starts.
    `includes_access` adds access(2) of this process alone, which a checkpoint does not call. A
    shell would take an interrupted wait for a missing file.

    Raises:
        OSError: The kernel cannot do it, or this process has a listener already (EBUSY).
    """
    version = read_kernel_version()
    instructions = _compile_filter(
        includes_reads, includes_listings, includes_queries, includes_access, includes_connections
    )
    code = ctypes.create_string_buffer(b"".join(_INSTRUCTION.pack(*i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    _libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    # Without the first, Linux before 5.16 turns on mitigations that slow all computation down.
    flags = _SPEC_ALLOW | _NEW_LISTENER
    if version >= [5, 19]:  # A signal does not interrupt a call that the listener has received.
        flags |= _WAIT_KILLABLE_RECV
    number = _ARCHITECTURES[_MACHINE][0]
    listener: int = _libc.syscall(number, _SET_MODE_FILTER, flags, program)
    if listener < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return listener


def receive_request(listener: int) -> FileRequest | None:
    """Return the waiting call, or None if it was interrupted.

    The listener must be readable, and this process an ancestor of the caller.
    """
    notification = bytearray(_NOTIFICATION.size)
    try:
        fcntl.ioctl(listener, _RECEIVE, notification)
    except FileNotFoundError:
        return None
    request_id, thread_id, _, number, _, _, *arguments = _NOTIFICATION.unpack(notification)
    call = _CALLS_BY_NUMBER[number]
    flags = call.flags if call.flags_index is None else arguments[call.flags_index]
    mode = 0 if call.mode_index is None else arguments[call.mode_index]
    try:
        paths = [_read_path(thread_id, arguments, *indices) for indices in call.paths]
        if call.action == "list":
            paths = [os.readlink(b"/proc/%d/fd/%d" % (thread_id, arguments[0]))]
        elif call.action == "connect":
            paths = [read_string(thread_id, arguments[1] + _SOCKET_PATH_OFFSET)]
        if number == _OPENAT2:
            flags, mode = _OPEN_HOW.unpack_from(_read_memory(thread_id, arguments[2]))
    except OSError:
        paths = []
    addresses = tuple(arguments[index] for index, _ in call.paths)
    is_exec = call is _SYSTEM_CALLS["execve"]
    return FileRequest(
        call.action, paths, flags, mode & 0o777, thread_id, request_id, addresses, is_exec
    )


def is_filtered(call_number: int) -> bool:
    """Return whether the system call `call_number` may wait for the listener."""
    return call_number in _CALLS_BY_NUMBER


def answer_request(listener: int, request: FileRequest, *, is_allowed: bool) -> None:
    """Let the call proceed, or fail it with EACCES."""
    error, flags = (0, _CONTINUE) if is_allowed else (-errno.EACCES, 0)
    response = _RESPONSE.pack(request.request_id, 0, error, flags)
    while _libc.ioctl(listener, ctypes.c_ulong(_SEND), response):
        if ctypes.get_errno() != errno.EINTR:  # ENOENT: the caller was interrupted or killed.
            return


def answer_with_content(listener: int, request: FileRequest, content: bytes) -> bool:
    """Make an open return a file with `content`. Before Linux 5.14, return False instead."""
    with open(create_memory_file("tideover-input"), "wb", buffering=0) as file:
        file.write(content)
        return answer_with_file(listener, request, b"/proc/self/fd/%d" % file.fileno())


def answer_with_file(listener: int, request: FileRequest, path: bytes) -> bool:
    """Make an open return the existing file `path`. Before Linux 5.14, return False instead."""
    try:
        with io.FileIO(os.open(path, request.flags & (os.O_ACCMODE | os.O_APPEND))) as file:
            fields = (_ADD_AND_SEND, file.fileno(), 0, request.flags & os.O_CLOEXEC)
            fcntl.ioctl(listener, _ADD_DESCRIPTOR, _ADDITION.pack(request.request_id, *fields))
    except OSError:
        return False
    return True


def read_string(thread_id: int, address: int) -> bytes:
    """Return a path from another process's memory. Raise `OSError` if that is not permitted."""
    return _read_memory(thread_id, address).value


def _read_memory(thread_id: int, address: int) -> ctypes.Array[ctypes.c_char]:
    buffer = ctypes.create_string_buffer(_MAX_PATH_BYTES)
    local = _IO_VECTOR.pack(ctypes.addressof(buffer), _MAX_PATH_BYTES)
    # The next page may be unmapped, and a partial read ends only at the end of a vector.
    head_bytes = _MAX_PATH_BYTES - address % _MAX_PATH_BYTES
    remote = _IO_VECTOR.pack(address, head_bytes)
    remote += _IO_VECTOR.pack(address + head_bytes, _MAX_PATH_BYTES - head_bytes)
    if _libc.process_vm_readv(thread_id, local, 1, remote, 2, 0) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return buffer


def _read_path(
    thread_id: int, arguments: list[int], path_index: int, directory_index: int | None
) -> bytes:
    path = read_string(thread_id, arguments[path_index])
    if path.startswith(b"/"):
        return path
    descriptor = _AT_FDCWD
    if directory_index is not None:
        descriptor = ctypes.c_int(arguments[directory_index]).value
    link = b"cwd" if descriptor == _AT_FDCWD else b"fd/%d" % descriptor
    return os.path.join(os.readlink(b"/proc/%d/%s" % (thread_id, link)), path)


def _compile_filter(
    includes_reads: bool,
    includes_listings: bool,
    includes_queries: bool,
    includes_access: bool,
    includes_connections: bool,
) -> list[tuple[int, int, int, int]]:
    allow, notify = (_RETURN, 0, 0, _ALLOW), (_RETURN, 0, 0, _NOTIFY)
    exempt_flags = os.O_PATH if includes_listings else os.O_DIRECTORY | os.O_PATH
    instructions = [
        (_LOAD, 0, 0, _ARCHITECTURE_OFFSET),
        (_JUMP_IF_EQUAL, 1, 0, _ARCHITECTURES[_MACHINE][1]),
        allow,
        (_LOAD, 0, 0, _NUMBER_OFFSET),
    ]
    for number, call in _CALLS_BY_NUMBER.items():
        if call.action == "connect" and not includes_connections:
            continue
        branch = [notify if includes_reads or call.flags else allow]
        if includes_access and call in _ACCESS_CALLS.values():
            branch = _compile_library_test(notify, allow) if _has_random_addresses() else [allow]
        elif call.action in ("stat", "list"):
            if not includes_queries:
                continue
            branch = _compile_query_branch(number)
        if call.flags_index is not None:
            branch = [(_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8 * call.flags_index)]
            if includes_reads:
                branch += [(_JUMP_IF_ANY_BIT, 0, 1, exempt_flags), allow, notify]
            else:
                branch += [(_JUMP_IF_ANY_BIT, 0, 1, WRITE_FLAGS), notify, allow]
            if includes_reads and call.paths[0][1] is not None:
                # In MPI_Init hwloc opens over 1,000 files of /sys, with the descriptor -1.
                load_directory = (_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8 * call.paths[0][1])
                branch = [load_directory, (_JUMP_IF_EQUAL, 0, 1, 0xFFFFFFFF), allow, *branch]
        instructions += [(_JUMP_IF_EQUAL, 0, len(branch), number), *branch]
    return [*instructions, allow]


def _compile_query_branch(number: int) -> list[tuple[int, int, int, int]]:
    """This process scans directories at each checkpoint. Its calls come from its own C library."""
    allow = _RETURN, 0, 0, _ALLOW
    branch = [(_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8 * 5), (_JUMP_IF_EQUAL, 0, 1, _UNFILTERED_MARK)]
    if (index := _QUERY_FLAGS_INDICES.get(number)) is not None:
        branch += [allow, (_LOAD, 0, 0, _ARGUMENTS_OFFSET + 8 * index)]
        branch += [(_JUMP_IF_ANY_BIT, 0, 1, _AT_EMPTY_PATH)]
    if not _has_random_addresses():  # A child's C library would have the same address.
        return [*branch, allow, (_RETURN, 0, 0, _NOTIFY)]
    return [*branch, allow, *_compile_library_test(allow, (_RETURN, 0, 0, _NOTIFY))]


def _compile_library_test(
    own_action: tuple[int, int, int, int], other_action: tuple[int, int, int, int]
) -> list[tuple[int, int, int, int]]:
    """Take `own_action` for a call from this process's C library."""
    high_word, low_word = divmod(ctypes.cast(_libc.access, ctypes.c_void_p).value or 0, 1 << 32)
    return [
        (_LOAD, 0, 0, _ADDRESS_OFFSET + 4),
        (_JUMP_IF_EQUAL, 0, 4, high_word),
        (_LOAD, 0, 0, _ADDRESS_OFFSET),
        (_JUMP_IF_AT_LEAST, 0, 2, max(0, low_word - _QUERY_CODE_BYTES)),
        (_JUMP_IF_GREATER, 1, 0, min(0xFFFFFFFF, low_word + _QUERY_CODE_BYTES)),
        own_action,
        other_action,
    ]


def _has_random_addresses() -> bool:
    if _libc.personality(ctypes.c_ulong(_QUERY_PERSONALITY)) & _ADDR_NO_RANDOMIZE:
        return False
    with open("/proc/sys/kernel/randomize_va_space") as file:
        return int(file.read()) > 0
