"""Which system calls a rank may make. docs/programs.md describes the classes."""

import errno
import fcntl
import mmap
import os
import re
import signal
import socket
import struct
import termios
import time
from resource import RLIMIT_AS

from tideover.sandbox.isolation import SOCKET_CALLS
from tideover.sandbox.seccomp import (
    ALLOW,
    FAIL,
    RUNTIME_CODE_CASE,
    TRACE,
    Case,
    Comparison,
    Rule,
    compile_filter,
)
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_DESCRIPTION_MARK
from tideover.support.libc import Call, read_memory
from tideover.tracing.affinity import AFFINITY_CALLS
from tideover.tracing.arch import REPORTS_INTERRUPTIONS, SIGNAL_RETURN_MARKER, Registers
from tideover.tracing.batch import END_CALL
from tideover.tracing.file_calls import SIZED_CALLS, WRITE_FLAGS, WRITING_CALLS
from tideover.tracing.file_identities import LISTING_CALLS, STATUS_CALLS
from tideover.tracing.kills import PR_SET_PDEATHSIG, SIGNAL_INDICES
from tideover.tracing.memory_locks import MCL_FUTURE
from tideover.tracing.shared_calls import LOCK_COMMANDS, MAX_UNSPLIT_BYTES
from tideover.tracing.tracer import ENDING_CALLS
from tideover.tracing.virtual_cpu import FAULTING_MARKER

_OBSERVE, _REFUSE, _REFUSE_FOREIGN = TRACE, TRACE + 1, TRACE + 2


def _parse_calls(names: str) -> list[Call]:
    return [Call[name.upper()] for name in names.split()]


# These leave no state, or only state that an image holds.
_ALLOWED_CALLS = _parse_calls(
    # Files and descriptors.
    """access chdir chmod chown close close_range copy_file_range creat dup dup2 dup3 faccessat
    faccessat2 fadvise64 fallocate fchdir fchmod fchmodat fchmodat2 fchown fchownat fdatasync
    fgetxattr flistxattr flock fremovexattr fsetxattr fstat fstatfs fsync ftruncate futimesat getcwd
    getdents getdents64 getxattr ioctl lchown lgetxattr link linkat listxattr llistxattr
    lremovexattr lseek lsetxattr lstat memfd_create mkdir mkdirat mknod mknodat newfstatat open
    openat openat2 pipe pipe2 pread64 preadv preadv2 pwrite64 pwritev pwritev2 read readahead
    readlink readlinkat readv removexattr rename renameat renameat2 rmdir sendfile setxattr splice
    stat statfs statx symlink symlinkat sync sync_file_range syncfs tee truncate umask unlink
    unlinkat utime utimensat utimes vmsplice write writev """
    # Sockets and waits.
    """accept accept4 bind connect epoll_create epoll_create1 epoll_ctl eventfd eventfd2 futex
    futex_waitv getpeername getsockname getsockopt listen poll ppoll pselect6 recvfrom recvmsg
    restart_syscall select sendmmsg sendmsg sendto setsockopt shutdown socketpair """
    # Memory and System V objects.
    """brk get_mempolicy madvise mbind membarrier migrate_pages mincore mlock mlock2 mlockall mmap
    move_pages mprotect mremap msgctl msgget msgrcv msgsnd msync munlock munlockall munmap
    process_vm_readv process_vm_writev semctl semget set_mempolicy shmat shmctl shmdt shmget """
    # Processes, threads and signals. Without capabilities, no call changes the credentials.
    """capget capset execve execveat exit exit_group fork get_robust_list getcpu getegid geteuid
    getgid getgroups getpgid getpgrp getpid getppid getpriority getrandom getresgid getresuid
    getrlimit getrusage getsid gettid getuid ioprio_get ioprio_set kcmp pause personality pidfd_open
    prlimit64 rseq rt_sigaction rt_sigprocmask rt_sigreturn rt_sigsuspend
    sched_get_priority_max sched_get_priority_min sched_getaffinity sched_getattr
    sched_getparam sched_getscheduler sched_rr_get_interval sched_setaffinity sched_setattr
    sched_setparam sched_setscheduler sched_yield set_robust_list set_tid_address setfsgid setfsuid
    setgid setgroups setpgid setpriority setregid setresgid setresuid setreuid setrlimit setsid
    setuid sigaltstack sysinfo uname vfork wait4 waitid """
    # Time.
    """adjtimex alarm clock_adjtime clock_getres clock_gettime clock_nanosleep getitimer
    gettimeofday nanosleep setitimer time timer_create timer_delete timer_getoverrun timer_gettime
    timer_settime timerfd_create timerfd_gettime timerfd_settime times"""
)
# These fail as for any user without privileges.
_PRIVILEGED_CALLS = _parse_calls(
    """acct chroot clock_settime delete_module finit_module fsmount fsopen fspick init_module ioperm
    iopl kexec_file_load kexec_load mount mount_setattr move_mount open_by_handle_at open_tree
    pivot_root reboot setdomainname sethostname setns settimeofday swapoff swapon syslog umount2
    vhangup"""
)
# What each call would create or change. Any call that is in no table fails with ENOSYS, as on a
# kernel without it. Libraries try clone3, io_uring, userfaultfd and others, and do without them.
_REFUSED_OBJECTS: dict[int, str] = {
    call: description
    for description, names in {
        "an asynchronous I/O context": "io_setup",
        "a BPF object": "bpf",
        "a kernel keyring": "add_key keyctl request_key",
        "an inotify instance": "inotify_init inotify_init1",
        "a fanotify group": "fanotify_init",
        "a Landlock ruleset": "landlock_restrict_self",
        "a local descriptor table": "modify_ldt set_thread_area",
        "a performance counter": "perf_event_open",
        "a POSIX message queue": "mq_open",
        "a ptrace attachment": "ptrace",
        "a seccomp filter": "seccomp",
        "secret memory": "memfd_secret",
        "a signalfd, which would receive the node's signals": "signalfd signalfd4",
    }.items()
    for call in _parse_calls(names)
}
# The same, for the calls that are refused only with certain arguments.
_REFUSED_VARIANTS: dict[int, str] = {
    Call.CLONE: "a task that shares only some of its memory, descriptors and directories",
    Call.UNSHARE: "a thread with its own descriptors, directories or semaphore adjustments",
    Call.FCNTL: "a lease or a directory notification",
    Call.PRCTL: "a seccomp filter",
}

_CLONE_VM, _CLONE_FS, _CLONE_FILES, _CLONE_SIGHAND = 0x100, 0x200, 0x400, 0x800
_CLONE_VFORK, _CLONE_PARENT, _CLONE_THREAD, _CLONE_UNTRACED = 0x4000, 0x8000, 0x10000, 0x800000
_CLONE_NAMESPACES, _CLONE_NEWTIME = 0x7E020000, 0x80
_THREAD_FLAGS = _CLONE_VM | _CLONE_FS | _CLONE_FILES | _CLONE_SIGHAND | _CLONE_THREAD
_SHARING_FLAGS = _THREAD_FLAGS | _CLONE_VFORK | _CLONE_PARENT | _CLONE_UNTRACED
THREAD_CLONE_CASE = Case(0, Comparison.EQUAL, _THREAD_FLAGS, _OBSERVE, _SHARING_FLAGS)
_FUTEX_COMMAND_MASK, _FUTEX_WAIT = 0x7F, 0
_F_SETLEASE, _F_NOTIFY = 1024, 1026
_PR_SET_SECCOMP = 22
# The dumpable flag, name, timer slack, memory bounds, subreaper flag, no_new_privs, huge page flag,
# names of mappings and Yama's tracer, then the options that only read, or concern capabilities.
_PROCESS_OPTIONS = (
    *(3, 4, 15, 16, 29, 30, 35, 36, 37, 38, 39, 41, 42, 0x53564D41, 0x59616D61),
    *(2, 7, 8, 21, 23, 24, 25, 27, 28, 34, 40, 47, 51, 52, 0x41555856),
)
# ARCH_SET_GS to ARCH_GET_GS, ARCH_GET_CPUID, and ARCH_GET_XCOMP_SUPP to ARCH_REQ_XCOMP_PERM.
_ARCHITECTURE_OPTIONS = (0x1001, 0x1002, 0x1003, 0x1004, 0x1011, 0x1021, 0x1022, 0x1023)
_SOCKET_FAMILIES = (socket.AF_UNIX, socket.AF_INET, socket.AF_INET6, socket.AF_NETLINK)
_SIGN_BIT = 1 << 31
_CPU_CLOCKS, _TIMER_ABSTIME = (time.CLOCK_PROCESS_CPUTIME_ID, time.CLOCK_THREAD_CPUTIME_ID), 1
_CPU_CLOCK_CASES = (
    *(Case(0, Comparison.EQUAL, clock, _OBSERVE) for clock in _CPU_CLOCKS),
    Case(0, Comparison.HAS_ANY_BIT, _SIGN_BIT, _OBSERVE),  # Those of a given id.
)
# ld.so passes the second flag, and has just read the file's size.
_MADV_GUARD_INSTALL = 102
_UNOBSERVED_MAP_FLAGS = mmap.MAP_ANONYMOUS | mmap.MAP_DENYWRITE
# A shorter timeout is not worth a stop at each call. It counts from its first interruption.
_MIN_OBSERVED_TIMEOUT_MS = 1000
# The streams of C++ write two buffers in each call, which a stop would slow down.
_MIN_OBSERVED_BUFFER_COUNT = 3
_SEMAPHORE_OPERATION = struct.Struct("4xH")  # sem_flg of struct sembuf
_SEM_UNDO, _MAX_OPERATION_COUNT = 0x1000, 1 << 16


def create_filter(is_restored: bool, clock_cookie: int) -> bytes:
    """Return the seccomp filter of a process. One that `is_restored` needs more corrections.

    A call for a CPU time needs none if its last argument is `clock_cookie`.
    """
    rules: dict[int, Rule] = {
        **dict.fromkeys(_ALLOWED_CALLS, Rule(ALLOW)),
        **dict.fromkeys(_PRIVILEGED_CALLS, Rule(FAIL + errno.EPERM)),
        **dict.fromkeys(_REFUSED_OBJECTS, Rule(_REFUSE)),
        **dict.fromkeys((*WRITING_CALLS, *SIZED_CALLS, *AFFINITY_CALLS), Rule(_OBSERVE)),
        **dict.fromkeys(_parse_calls("flock getcwd pwritev2 rt_tgsigqueueinfo"), Rule(_OBSERVE)),
        **_create_argument_rules(),
        **dict.fromkeys(
            _parse_calls("rt_sigpending rt_sigqueueinfo rt_sigtimedwait semop semtimedop"),
            Rule(_OBSERVE),
        ),
        END_CALL: Rule(_OBSERVE),
    }
    if SIGNAL_RETURN_MARKER:
        rules[Call.RT_SIGRETURN] = Rule(_OBSERVE, _match_values(0, (SIGNAL_RETURN_MARKER,), ALLOW))
    if not REPORTS_INTERRUPTIONS:
        rules |= _create_sleep_rules()
    if is_restored:
        names = "getpeername getsockname open openat"
        rules |= dict.fromkeys(
            (*STATUS_CALLS, *LISTING_CALLS, *ENDING_CALLS, *_parse_calls(names)), Rule(_OBSERVE)
        )
        rules |= dict.fromkeys(SOCKET_CALLS, Rule(_OBSERVE))
        families = _match_values(0, _SOCKET_FAMILIES, _OBSERVE)
        rules[Call.SOCKET] = Rule(FAIL + errno.EAFNOSUPPORT, families)
        has_offsets = _match_values(5, (clock_cookie,), ALLOW)
        rules[Call.GETRUSAGE] = rules[Call.TIMES] = Rule(_OBSERVE, has_offsets)
        rules[Call.CLOCK_GETTIME] = Rule(ALLOW, has_offsets + _CPU_CLOCK_CASES)
        rules[Call.GETSOCKOPT] = Rule(ALLOW, _match_values(2, (socket.SO_PEERCRED,), _OBSERVE))
        rules[Call.WAIT4] = Rule(_OBSERVE, _match_values(3, (0,), ALLOW))
    return compile_filter(rules, Rule(FAIL + errno.ENOSYS), _REFUSE_FOREIGN)


def describe_refusal(tid: int, registers: Registers, filter_data: int) -> str | None:
    """Return why the call in `registers`, which the filter has reported, is refused, or None."""
    number = registers.call_number
    if TRACE + filter_data == _REFUSE_FOREIGN:
        return "made a 32-bit system call, but only 64-bit programs can be saved"
    if TRACE + filter_data == _REFUSE:
        kind = _REFUSED_OBJECTS.get(number) or _REFUSED_VARIANTS[number]
    elif number in (Call.SEMOP, Call.SEMTIMEDOP) and _has_undo_flag(tid, registers):
        kind = "a semaphore adjustment (SEM_UNDO)"
    elif number in (Call.CLOCK_NANOSLEEP, Call.TIMER_SETTIME) and _has_cpu_deadline(tid, registers):
        kind = "an absolute time on a CPU clock"
    elif number == Call.FCNTL and _sets_runtime_mark(registers):
        kind = f"F_SETSIG with signal {RUNTIME_DESCRIPTION_MARK}, which the runtime reserves"
    else:
        return None
    return f"called {Call(number).name.lower()} for {kind}; a checkpoint cannot hold that"


def _create_argument_rules() -> dict[int, Rule]:
    forbidden = FAIL + errno.EPERM
    sharing_cases = (
        Case(0, Comparison.EQUAL, flags, ALLOW, _SHARING_FLAGS)
        for flags in (0, _CLONE_VM | _CLONE_VFORK, _CLONE_VFORK)
    )
    long_timeout = Rule(
        ALLOW,
        (
            Case(3, Comparison.HAS_ANY_BIT, _SIGN_BIT, ALLOW),
            Case(3, Comparison.AT_LEAST, _MIN_OBSERVED_TIMEOUT_MS, _OBSERVE),
        ),
    )
    large_buffer = Rule(ALLOW, (Case(2, Comparison.AT_LEAST, MAX_UNSPLIT_BYTES + 1, _OBSERVE),))
    long_vector = Rule(ALLOW, (Case(2, Comparison.AT_LEAST, _MIN_OBSERVED_BUFFER_COUNT, _OBSERVE),))
    address_space_cases = [_match_values(index, (RLIMIT_AS,), _OBSERVE) for index in (0, 1)]
    new_namespaces = _CLONE_NAMESPACES | _CLONE_NEWTIME
    return {
        **{
            call: Rule(ALLOW, _match_values(SIGNAL_INDICES[call], (signal.SIGKILL,), _OBSERVE))
            for call in _parse_calls("pidfd_send_signal tgkill tkill")
        },
        Call.CLONE: Rule(
            _REFUSE,
            (
                Case(0, Comparison.HAS_ANY_BIT, _CLONE_NAMESPACES, forbidden),
                THREAD_CLONE_CASE,
                *sharing_cases,
            ),
        ),
        Call.UNSHARE: Rule(_REFUSE, (Case(0, Comparison.HAS_ANY_BIT, new_namespaces, forbidden),)),
        Call.FCNTL: Rule(
            ALLOW,
            _match_values(1, (_F_SETLEASE, _F_NOTIFY), _REFUSE)
            + _match_values(1, LOCK_COMMANDS, _OBSERVE)
            + (RUNTIME_CODE_CASE, *_match_values(1, (fcntl.F_SETSIG,), _OBSERVE)),
        ),
        Call.IOCTL: Rule(ALLOW, _match_values(1, (termios.FIONREAD,), _OBSERVE)),
        **dict.fromkeys((Call.WRITE, Call.PWRITE64), large_buffer),
        **dict.fromkeys((Call.WRITEV, Call.PWRITEV), long_vector),
        Call.PRCTL: Rule(
            FAIL + errno.EINVAL,
            _match_values(0, (PR_SET_PDEATHSIG,), _OBSERVE)
            + _match_values(0, _PROCESS_OPTIONS, ALLOW)
            + _match_values(0, (_PR_SET_SECCOMP,), _REFUSE),
        ),
        Call.ARCH_PRCTL: Rule(
            FAIL + errno.EINVAL,
            _match_values(0, _ARCHITECTURE_OPTIONS, ALLOW)
            + _match_values(2, (FAULTING_MARKER,), ALLOW),
        ),
        Call.SOCKET: Rule(FAIL + errno.EAFNOSUPPORT, _match_values(0, _SOCKET_FAMILIES, ALLOW)),
        Call.OPEN: Rule(ALLOW, (Case(1, Comparison.HAS_ANY_BIT, WRITE_FLAGS, _OBSERVE),)),
        Call.OPENAT: Rule(ALLOW, (Case(2, Comparison.HAS_ANY_BIT, WRITE_FLAGS, _OBSERVE),)),
        Call.LSEEK: Rule(ALLOW, _match_values(2, (os.SEEK_END,), _OBSERVE)),
        Call.SETRLIMIT: Rule(ALLOW, address_space_cases[0]),
        Call.PRLIMIT64: Rule(ALLOW, _match_values(2, (0,), ALLOW) + address_space_cases[1]),
        Call.MADVISE: Rule(ALLOW, _match_values(2, _list_hidden_advice(), FAIL + errno.EINVAL)),
        Call.MMAP: Rule(_OBSERVE, (Case(3, Comparison.HAS_ANY_BIT, _UNOBSERVED_MAP_FLAGS, ALLOW),)),
        Call.CLOCK_NANOSLEEP: Rule(ALLOW, _CPU_CLOCK_CASES),
        **dict.fromkeys(_parse_calls("alarm"), Rule(_OBSERVE)),
        Call.SETITIMER: Rule(ALLOW, _match_values(0, (signal.ITIMER_REAL,), _OBSERVE)),
        Call.TIMER_SETTIME: Rule(_OBSERVE),
        Call.MLOCKALL: Rule(ALLOW, (Case(0, Comparison.HAS_ANY_BIT, MCL_FUTURE, _OBSERVE),)),
        Call.RT_SIGACTION: Rule(
            ALLOW, _match_values(1, (0,), ALLOW) + _match_values(0, (signal.SIGSEGV,), _OBSERVE)
        ),
        Call.KILL: Rule(_OBSERVE, _match_values(1, (0,), ALLOW)),
        Call.EPOLL_WAIT: long_timeout,
        Call.EPOLL_PWAIT: long_timeout,
    }


def _create_sleep_rules() -> dict[int, Rule]:
    """Report each relative sleep, whose deadline the tracer can take only from its entry."""
    is_absolute = Case(1, Comparison.HAS_ANY_BIT, _TIMER_ABSTIME, ALLOW)
    is_wait = Case(1, Comparison.EQUAL, _FUTEX_WAIT, _OBSERVE, _FUTEX_COMMAND_MASK)
    return {
        Call.NANOSLEEP: Rule(_OBSERVE),
        Call.CLOCK_NANOSLEEP: Rule(_OBSERVE, (*_CPU_CLOCK_CASES, is_absolute)),
        Call.FUTEX: Rule(ALLOW, (*_match_values(3, (0,), ALLOW), is_wait)),
    }


def _list_hidden_advice() -> tuple[int, ...]:
    """Linux 6.13 and 6.14 have guard pages, but show them as swapped ones, which cannot be read."""
    version = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
    return (_MADV_GUARD_INSTALL,) if version < (6, 15) else ()


def _match_values(index: int, values: tuple[int, ...], action: int) -> tuple[Case, ...]:
    return tuple(Case(index, Comparison.EQUAL, value, action) for value in values)


def _sets_runtime_mark(registers: Registers) -> bool:
    command, number = map(registers.get_int_argument, (1, 2))
    return (command, number) == (fcntl.F_SETSIG, RUNTIME_DESCRIPTION_MARK)


def _has_cpu_deadline(tid: int, registers: Registers) -> bool:
    clock = registers.get_int_argument(0)
    if registers.call_number == Call.TIMER_SETTIME:
        pattern = rb"(?ms)^ID: %d$.*?^ClockID: (-?\d+)" % clock
        match = re.search(pattern, procfs.read_file(f"/proc/{tid}/timers"))
        clock = int(match[1]) if match else time.CLOCK_REALTIME
    return bool(registers.arguments[1] & _TIMER_ABSTIME) and (clock < 0 or clock in _CPU_CLOCKS)


def _has_undo_flag(tid: int, registers: Registers) -> bool:
    count = min(registers.arguments[2] & 0xFFFFFFFF, _MAX_OPERATION_COUNT)
    try:
        data = read_memory(tid, registers.arguments[1], count * _SEMAPHORE_OPERATION.size)
    except OSError:  # The call itself fails then.
        return False
    return any(flags & _SEM_UNDO for (flags,) in _SEMAPHORE_OPERATION.iter_unpack(data))
