"""Runs code in a copy of the process, so that the program cannot observe its effects."""

import _imp
import contextlib
import ctypes
import fcntl
import itertools
import operator
import os
import select
import signal
import stat
import sys
import threading
from collections.abc import Callable
from typing import Any

from tideover.errors import ProgramError
from tideover.job.steps import load_library
from tideover.support import procfs

# The copy lacks the other threads, so it can wait forever for one of their locks.
TIMEOUT_SECONDS = 50.0
_SYS_CLONE = 56
_WAIT_FOR_ANY_CHILD = 0x40000000  # __WALL
_WRITE_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_REFUSED_EVENTS = frozenset(
    {"os.link", "os.mkdir", "os.remove", "os.rename", "os.rmdir", "os.symlink", "os.truncate"}
    | {"os.chmod", "os.utime", "os.kill", "os.system", "subprocess.Popen", "socket.connect"}
)
_SUCCESS, _FAILURE = b"+", b"-"
_cloning = threading.local()


def run_in_copy(function: Callable[[], bytes], kept_descriptor: int = -1) -> memoryview:
    """Return the result of `function`, or raise `ProgramError` with its exception's message.

    The copy can read the open files at offsets of its own, and write nothing. Unlike `os.fork`,
    this runs no handler in this process, and sends it no SIGCHLD.
    """
    read_descriptor, write_descriptor = os.pipe()
    pid = _clone_process({write_descriptor, kept_descriptor})
    if pid == 0:
        try:
            _serve_copy(function, write_descriptor)
        finally:
            os._exit(0)
    os.close(write_descriptor)
    with open(read_descriptor, "rb") as pipe:
        if pid < 0:
            raise ProgramError("the process could not be copied to encode it")
        poller = select.poll()
        poller.register(pipe, select.POLLIN)
        if not (is_ready := poller.poll(1000 * TIMEOUT_SECONDS)):
            os.kill(pid, signal.SIGKILL)
        reply = memoryview(pipe.read() if is_ready else b"")
    if os.waitpid(pid, _WAIT_FOR_ANY_CHILD)[1] or not reply:
        raise ProgramError(
            f"encoding it has crashed, or has taken over {TIMEOUT_SECONDS:g} s; state_dict() must "
            "not communicate or wait for another thread"
        )
    if reply[:1] == _FAILURE:
        raise ProgramError(str(reply[1:], "utf-8"))
    return reply[1:]


def _clone_process(kept_descriptors: set[int]) -> int:
    """Return 0 in the copy, and otherwise the result of clone(2)."""
    arguments = list(map(ctypes.c_long, (_SYS_CLONE, 0, 0, 0, 0, 0)))
    pids, results = itertools.tee(itertools.starmap(ctypes.PyDLL(None).syscall, [arguments]))
    _cloning.kept_descriptors = kept_descriptors
    _imp.acquire_lock()  # PyOS_AfterFork_Child expects it.
    # No bytecode may run between the two calls: it could yield to a thread that the copy lacks.
    list(map(ctypes.pythonapi.PyOS_AfterFork_Child, filter(operator.not_, results)))
    if pid := int(next(pids)):
        _imp.release_lock()
    del _cloning.kept_descriptors
    return pid


def _isolate_copy() -> None:
    """Runs after every fork, ahead of the handlers that the program has registered since."""
    if (kept_descriptors := getattr(_cloning, "kept_descriptors", None)) is not None:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        _detach_descriptors(kept_descriptors)
        sys.dont_write_bytecode = True
        sys.addaudithook(_refuse_effect)


os.register_at_fork(after_in_child=_isolate_copy)


def _serve_copy(function: Callable[[], bytes], descriptor: int) -> None:
    if reset_client := getattr(load_library(), "MPIX_Reset_after_fork", None):
        reset_client()
    try:
        parts = _SUCCESS, function()
    except Exception as error:
        prefix = "" if isinstance(error, ProgramError) else f"{type(error).__name__}: "
        parts = _FAILURE, f"{prefix}{error}".encode(errors="replace")
    with open(descriptor, "wb") as pipe:
        pipe.writelines(parts)


def _detach_descriptors(kept_descriptors: set[int]) -> None:
    for descriptor in set(procfs.list_descriptors("self")) - kept_descriptors:
        with contextlib.suppress(OSError):  # That of the listing is closed.
            flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
            is_file = stat.S_ISREG(os.fstat(descriptor).st_mode)
            private = os.open(os.devnull, os.O_RDWR)
            if is_file and flags & os.O_ACCMODE != os.O_WRONLY:
                with contextlib.suppress(OSError):
                    copy = os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY)
                    os.dup2(copy, private)
                    os.close(copy)
                    os.lseek(private, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
            os.dup2(private, descriptor)
            os.close(private)


def _refuse_effect(event: str, arguments: tuple[Any, ...]) -> None:
    is_write = event == "open" and type(arguments[0]) is not int and arguments[2] & _WRITE_FLAGS
    if is_write or event in _REFUSED_EVENTS:
        raise PermissionError(f"state_dict() must change no file or process, but calls {event}")
