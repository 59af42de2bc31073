"""System calls without Python's retries, and a process for each case."""

import ctypes
import json
import os
import select
import sys
import traceback

sys.path.append(os.path.abspath(f"{__file__}/../../../../src"))
from tideover.support.call_numbers import Call

# AArch64 has only the variants with a signal mask.
EPOLL_WAIT = Call.EPOLL_WAIT if Call.EPOLL_WAIT >= 0 else Call.EPOLL_PWAIT

libc = ctypes.CDLL(None, use_errno=True)
libc.syscall.restype = ctypes.c_long
libc.syscall.argtypes = [ctypes.c_long] + [ctypes.c_void_p] * 6


def call_kernel(number, *arguments):
    """Return the result, or the negated error number."""
    result = libc.syscall(number, *arguments, *[0] * (6 - len(arguments)))
    return -ctypes.get_errno() if result == -1 else result


def print_value(value):
    os.write(1, json.dumps(value).encode() + b"\n")


def read_line():
    return sys.stdin.buffer.raw.readline().decode().strip()


def has_input():
    return bool(select.select([0], [], [], 0)[0])


def start_case(name, function):
    """Print `name` and the result of `function` in a child."""
    if (pid := os.fork()) == 0:
        try:
            print_value([name, function()])
        except BaseException:
            traceback.print_exc()
        os._exit(0)
    return pid
