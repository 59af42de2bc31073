"""Keeps a forked copy of a rank from changing anything outside itself.

It may start threads and write to an `OutputOverlay`. Any other system call with an effect ends the
process. This guards against accidents and is no security boundary.
"""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import platform
import resource
import signal
import stat
import struct
from collections.abc import Callable, Collection, Mapping
from pathlib import Path

from tideover.rank.libraries.loader import replace_imported_functions
from tideover.rank.mappings import AlignedMemory, map_file_at, move_pages
from tideover.rank.rehearsal import clocks
from tideover.rank.rehearsal.native_writes import redirect_native_writes
from tideover.rank.rehearsal.output_overlay import WRITE_FLAGS, OutputOverlay

# The numbers on x86-64 and on AArch64.
_ALLOWED_CALLS = {
    "read": (0, 63), "write": (1, 64), "close": (3, 57), "stat": (4, None), "fstat": (5, 80),
    "lstat": (6, None), "poll": (7, None), "lseek": (8, 62), "mmap": (9, 222),
    "mprotect": (10, 226), "munmap": (11, 215), "brk": (12, 214), "rt_sigaction": (13, 134),
    "rt_sigprocmask": (14, 135), "rt_sigreturn": (15, 139), "ioctl": (16, 29), "pread64": (17, 67),
    "pwrite64": (18, 68), "readv": (19, 65), "writev": (20, 66), "access": (21, None),
    "select": (23, None), "sched_yield": (24, 124), "mremap": (25, 216), "madvise": (28, 233),
    "dup": (32, 23), "dup2": (33, None), "setitimer": (38, 103),
    "getpid": (39, 172), "exit": (60, 93), "uname": (63, 160), "fcntl": (72, 25), "fsync": (74, 82),
    "fdatasync": (75, 83), "ftruncate": (77, 46), "getcwd": (79, 17), "readlink": (89, None),
    "gettimeofday": (96, 169), "getrusage": (98, 165), "sysinfo": (99, 179), "times": (100, 153),
    "getuid": (102, 174), "geteuid": (107, 175), "getppid": (110, 173), "gettid": (186, 178),
    "sched_getaffinity": (204, 123), "getdents64": (217, 61),
    "clock_gettime": (228, 113), "exit_group": (231, 94),
    "newfstatat": (262, 79), "readlinkat": (267, 78), "faccessat": (269, 48), "pselect6": (270, 72),
    "ppoll": (271, 73), "fallocate": (285, 47), "dup3": (292, 24), "getrandom": (318, 278),
    "memfd_create": (319, 279), "statx": (332, 291), "faccessat2": (439, 439),
    "mbind": (237, 235), "getcpu": (309, 168), "clock_getres": (229, 114), "prlimit64": (302, 261),
    "epoll_ctl": (233, 21), "getgid": (104, 176), "getegid": (108, 177), "statfs": (137, 43),
    "fstatfs": (138, 44), "umask": (95, 166), "getxattr": (191, 8), "lgetxattr": (192, 9),
    "fgetxattr": (193, 10), "listxattr": (194, 11), "llistxattr": (195, 12),
    "flistxattr": (196, 13), "chdir": (80, 49), "fchdir": (81, 50), "msync": (26, 227),
}  # fmt: skip
# Threads and event loops need these. No socket leads out of the process.
_THREAD_CALLS = {
    "futex": (202, 98), "set_robust_list": (273, 99), "rseq": (334, 293), "sigaltstack": (131, 132),
    "pipe2": (293, 59), "eventfd2": (290, 19), "socketpair": (53, 199), "getsockname": (51, 204),
    "sendto": (44, 206), "recvfrom": (45, 207), "epoll_create1": (291, 20),
    "epoll_wait": (232, None), "epoll_pwait": (281, 22), "restart_syscall": (219, 128),
}  # fmt: skip
_SLEEP_CALLS = {"nanosleep": (35, 101), "clock_nanosleep": (230, 115)}
# These succeed without an effect.
_IGNORED_CALLS = {
    "flock": (73, 32), "unlink": (87, None), "unlinkat": (263, 35), "mkdir": (83, None),
    "mkdirat": (258, 34), "fchmod": (91, 52), "utimensat": (280, 88), "fadvise64": (221, 223),
    "sched_setaffinity": (203, 122), "prctl": (157, 167),
}  # fmt: skip
# The callers then use clone(2), whose flags a filter can read, and read(2) and write(2).
_MISSING_CALLS = {"clone3": (435, 435), "sendfile": (40, 71), "copy_file_range": (326, 285)}
# The column above, the AUDIT_ARCH value, and the numbers of seccomp(2), openat(2) and clone(2).
_ARCHITECTURES = {"x86_64": (0, 0xC000003E, 317, 257, 56), "aarch64": (1, 0xC00000B7, 277, 56, 220)}
# From linux/filter.h, linux/seccomp.h and linux/prctl.h.
_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x45, 0x06
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _CLONE_FLAGS_OFFSET, _FLAGS_OFFSET = 0, 4, 16, 32
_CLONE_THREAD = 0x10000
_ALLOW, _TRAP, _SUCCEED = 0x7FFF0000, 0x00030000, 0x00050000
_SET_MODE_FILTER, _SPEC_ALLOW, _PR_SET_NO_NEW_PRIVS = 1, 4, 38
_STOPPING_SIGNALS = (signal.SIGALRM, signal.SIGSYS, signal.SIGSEGV)

_Instruction = tuple[int, int, int, int]

_libc = ctypes.CDLL(None, use_errno=True)


def detach_descriptors(kept_descriptors: Collection[int]) -> None:
    """Give each input an offset of its own, and replace all other descriptors by /dev/null."""
    null_descriptor = os.open(os.devnull, os.O_RDWR)
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - {*kept_descriptors}:
        try:
            flags, mode = fcntl.fcntl(descriptor, fcntl.F_GETFL), os.fstat(descriptor).st_mode
        except OSError:  # The listing's own descriptor.
            continue
        if flags & (WRITE_FLAGS | os.O_PATH) or not (stat.S_ISREG(mode) or stat.S_ISDIR(mode)):
            os.dup2(null_descriptor, descriptor)
            continue
        copy = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
        os.lseek(copy, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
        os.dup2(copy, descriptor)
        os.close(copy)


def isolate_process(overlay: OutputOverlay, abort: Callable[[str], None]) -> None:
    """Call after `detach_descriptors`. Raise `OSError` if the kernel cannot filter system calls."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    for signal_number in _STOPPING_SIGNALS:
        signal.signal(signal_number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOPPING_SIGNALS)
    _detach_shared_mappings()
    redirect_native_writes(_get_architecture()[3], overlay, abort)
    _install_filter(_build_isolating_filter())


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


def distort_clocks() -> None:
    """Call before `isolate_process`. Sleeps end at once, since their deadlines are distorted."""
    _install_filter([*_match_calls(_SLEEP_CALLS, _SUCCEED), (_RETURN, 0, 0, _ALLOW)])
    replace_imported_functions(
        {
            "clock_gettime": clocks.replace_clock_gettime,
            "getrusage": clocks.replace_getrusage,
            "gettimeofday": clocks.replace_gettimeofday,
            "time": clocks.replace_time,
        }
    )


def _get_architecture() -> tuple[int, ...]:
    if platform.machine() not in _ARCHITECTURES:
        raise OSError(f"system calls cannot be filtered on {platform.machine()}")
    return _ARCHITECTURES[platform.machine()]


def _match_calls(calls: Mapping[str, tuple[int, int | None]], action: int) -> list[_Instruction]:
    column = _get_architecture()[0]
    instructions = [(_LOAD, 0, 0, _NUMBER_OFFSET)]
    for numbers in calls.values():
        if (number := numbers[column]) is not None:
            instructions += [(_JUMP_IF_EQUAL, 0, 1, number), (_RETURN, 0, 0, action)]
    return instructions


def _build_isolating_filter() -> list[_Instruction]:
    _, architecture, _, openat_number, clone_number = _get_architecture()
    allow, trap = (_RETURN, 0, 0, _ALLOW), (_RETURN, 0, 0, _TRAP)
    instructions = [(_LOAD, 0, 0, _ARCHITECTURE_OFFSET), (_JUMP_IF_EQUAL, 1, 0, architecture), trap]
    instructions += _match_calls(_ALLOWED_CALLS | _THREAD_CALLS | _SLEEP_CALLS, _ALLOW)
    instructions += _match_calls(_IGNORED_CALLS, _SUCCEED)
    instructions += _match_calls(_MISSING_CALLS, _SUCCEED | errno.ENOSYS)
    instructions += [(_JUMP_IF_EQUAL, 0, 4, clone_number), (_LOAD, 0, 0, _CLONE_FLAGS_OFFSET)]
    instructions += [(_JUMP_IF_ANY_BIT, 0, 1, _CLONE_THREAD), allow, trap]
    instructions += [(_JUMP_IF_EQUAL, 1, 0, openat_number), trap, (_LOAD, 0, 0, _FLAGS_OFFSET)]
    return [*instructions, (_JUMP_IF_ANY_BIT, 0, 1, WRITE_FLAGS), trap, allow]


def _install_filter(instructions: list[_Instruction]) -> None:
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    _libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    seccomp_number = _get_architecture()[2]
    arguments = map(ctypes.c_long, (seccomp_number, _SET_MODE_FILTER, _SPEC_ALLOW))
    if _libc.syscall(*arguments, program):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def prefer_for_oom_kill() -> None:
    """Have the kernel end this process, and no rank, if the memory runs out."""
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")
