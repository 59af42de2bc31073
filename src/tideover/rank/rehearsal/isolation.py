"""Keeps a forked copy of a rank from changing anything outside itself.

Output files that it writes go to memory. Any other system call with an effect ends the process.
This guards against accidents and is no security boundary.
"""

import builtins
import contextlib
import ctypes
import fcntl
import io
import mmap
import os
import platform
import resource
import signal
import stat
import struct
from collections.abc import Collection
from pathlib import Path
from typing import Any

from tideover.rank.mappings import AlignedMemory, map_file_at, move_pages
from tideover.rank.rehearsal.native_writes import redirect_native_writes
from tideover.system_calls import create_memory_file

# The numbers on x86-64 and on AArch64.
_ALLOWED_CALLS = {
    "read": (0, 63), "write": (1, 64), "close": (3, 57), "stat": (4, None), "fstat": (5, 80),
    "lstat": (6, None), "poll": (7, None), "lseek": (8, 62), "mmap": (9, 222),
    "mprotect": (10, 226), "munmap": (11, 215), "brk": (12, 214), "rt_sigaction": (13, 134),
    "rt_sigprocmask": (14, 135), "rt_sigreturn": (15, 139), "ioctl": (16, 29), "pread64": (17, 67),
    "pwrite64": (18, 68), "readv": (19, 65), "writev": (20, 66), "access": (21, None),
    "select": (23, None), "sched_yield": (24, 124), "mremap": (25, 216), "madvise": (28, 233),
    "dup": (32, 23), "dup2": (33, None), "nanosleep": (35, 101), "setitimer": (38, 103),
    "getpid": (39, 172), "exit": (60, 93), "uname": (63, 160), "fcntl": (72, 25), "fsync": (74, 82),
    "fdatasync": (75, 83), "ftruncate": (77, 46), "getcwd": (79, 17), "readlink": (89, None),
    "gettimeofday": (96, 169), "getrusage": (98, 165), "sysinfo": (99, 179), "times": (100, 153),
    "getuid": (102, 174), "geteuid": (107, 175), "getppid": (110, 173), "gettid": (186, 178),
    "sched_getaffinity": (204, 123), "getdents64": (217, 61),
    "clock_gettime": (228, 113), "clock_nanosleep": (230, 115), "exit_group": (231, 94),
    "newfstatat": (262, 79), "readlinkat": (267, 78), "faccessat": (269, 48), "pselect6": (270, 72),
    "ppoll": (271, 73), "fallocate": (285, 47), "dup3": (292, 24), "getrandom": (318, 278),
    "memfd_create": (319, 279), "statx": (332, 291), "faccessat2": (439, 439),
    "mbind": (237, 235), "getcpu": (309, 168), "clock_getres": (229, 114), "prlimit64": (302, 261),
    "epoll_ctl": (233, 21), "getgid": (104, 176), "getegid": (108, 177), "statfs": (137, 43),
    "fstatfs": (138, 44), "umask": (95, 166),
}  # fmt: skip
# These succeed without an effect.
_IGNORED_CALLS = {"flock": (73, 32), "unlink": (87, None), "unlinkat": (263, 35)}
# The column above, the AUDIT_ARCH value, and the numbers of seccomp(2), openat(2) and futex(2).
_ARCHITECTURES = {"x86_64": (0, 0xC000003E, 317, 257, 202), "aarch64": (1, 0xC00000B7, 277, 56, 98)}
# From linux/filter.h, linux/seccomp.h and linux/prctl.h.
_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x45, 0x06
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _OPERATION_OFFSET, _FLAGS_OFFSET = 0, 4, 24, 32
_FUTEX_WAKE_PRIVATE = 129
_ALLOW, _TRAP, _SUCCEED = 0x7FFF0000, 0x00030000, 0x00050000
_SET_MODE_FILTER, _SPEC_ALLOW, _PR_SET_NO_NEW_PRIVS = 1, 4, 38
_WRITE_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_STOPPING_SIGNALS = (signal.SIGALRM, signal.SIGSYS, signal.SIGSEGV)

_libc = ctypes.CDLL(None, use_errno=True)


def detach_descriptors(kept_descriptors: Collection[int]) -> None:
    """Give each input an offset of its own, and replace all other descriptors by /dev/null."""
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - {*kept_descriptors}:
        try:
            flags, mode = fcntl.fcntl(descriptor, fcntl.F_GETFL), os.fstat(descriptor).st_mode
        except OSError:  # The listing's own descriptor.
            continue
        if flags & (_WRITE_FLAGS | os.O_PATH) or not (stat.S_ISREG(mode) or stat.S_ISDIR(mode)):
            os.dup2(null_descriptor, descriptor)
            continue
        copy = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
        os.lseek(copy, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        os.dup2(copy, descriptor)
        os.close(copy)


def isolate_process(output_directory: Path) -> None:
    """Call after `detach_descriptors`. Raise `OSError` if the kernel cannot filter system calls."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    for signal_number in _STOPPING_SIGNALS:
        signal.signal(signal_number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOPPING_SIGNALS)
    _detach_shared_mappings()
    _redirect_writes(os.path.realpath(output_directory))
    _install_filter(os.path.realpath(output_directory))


def copy_to_private_pages(address: int, byte_count: int) -> None:
    """Replace the pages from `address` on by copies that no other process maps."""
    memory = AlignedMemory(byte_count)
    with contextlib.suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    ctypes.memmove(memory.address, address, byte_count)
    move_pages(memory.address, address, byte_count)


def _detach_shared_mappings() -> None:
    """Replace the runtime's by zeros, and write-protect the program's."""
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        addresses, permissions = line.split()[:2]
        if permissions[1::2] != b"ws":
            continue
        start, end = (int(address, 16) for address in addresses.split(b"-"))
        if b"/memfd:tideover" in line:
            map_file_at(start, end - start, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
        elif _libc.mprotect(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.PROT_READ):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def _redirect_writes(output_directory: str) -> None:
    original_open, original_open_descriptor = io.open, os.open

    def open_descriptor(path: Any, flags: int, *arguments: Any, **keywords: Any) -> int:
        # Native code may read a scratch file back, and would then read the original's.
        if flags & _WRITE_FLAGS and (
            flags & os.O_APPEND
            or os.path.realpath(os.fsdecode(path)).startswith((f"{output_directory}/", "/dev/"))
        ):
            return create_memory_file("tideover-rehearsal")
        return original_open_descriptor(path, flags, *arguments, **keywords)

    def open_file(*arguments: Any, **keywords: Any) -> Any:
        if len(arguments) < 8 and keywords.get("opener") is None:
            keywords["opener"] = open_descriptor
        return original_open(*arguments, **keywords)

    def ignore_call(*arguments: Any, **keywords: Any) -> None:
        pass

    builtins.open = io.open = open_file
    os.open = open_descriptor
    for name in ("chmod", "mkdir", "remove", "rename", "replace", "rmdir", "symlink", "unlink"):
        setattr(os, name, ignore_call)


def _install_filter(output_directory: str) -> None:
    if platform.machine() not in _ARCHITECTURES:
        raise OSError(f"system calls cannot be filtered on {platform.machine()}")
    column, architecture, seccomp_number, openat_number, futex_number = _ARCHITECTURES[
        platform.machine()
    ]
    redirect_native_writes(openat_number, output_directory)
    allow, trap = (_RETURN, 0, 0, _ALLOW), (_RETURN, 0, 0, _TRAP)
    instructions = [(_LOAD, 0, 0, _ARCHITECTURE_OFFSET), (_JUMP_IF_EQUAL, 1, 0, architecture), trap]
    instructions.append((_LOAD, 0, 0, _NUMBER_OFFSET))
    for calls, action in ((_ALLOWED_CALLS, _ALLOW), (_IGNORED_CALLS, _SUCCEED)):
        for numbers in calls.values():
            if (number := numbers[column]) is not None:
                instructions += [(_JUMP_IF_EQUAL, 0, 1, number), (_RETURN, 0, 0, action)]
    # The process has no other thread, so a wait on a futex would not end.
    instructions += [(_JUMP_IF_EQUAL, 0, 4, futex_number), (_LOAD, 0, 0, _OPERATION_OFFSET)]
    instructions += [(_JUMP_IF_EQUAL, 0, 1, _FUTEX_WAKE_PRIVATE), allow, trap]
    instructions += [(_JUMP_IF_EQUAL, 1, 0, openat_number), trap, (_LOAD, 0, 0, _FLAGS_OFFSET)]
    instructions += [(_JUMP_IF_ANY_BIT, 0, 1, _WRITE_FLAGS), trap, allow]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    _libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    arguments = map(ctypes.c_long, (seccomp_number, _SET_MODE_FILTER, _SPEC_ALLOW))
    if _libc.syscall(*arguments, program):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def prefer_for_oom_kill() -> None:
    """Have the kernel end this process, and no rank, if the memory runs out."""
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")
