"""The step loop of the test programs. A program's first argument selects `run_ARGUMENT`."""

import ctypes
import hashlib
import os
import sys

SYS_MEMBARRIER = {"x86_64": 324, "aarch64": 283}[os.uname().machine]
libc = ctypes.CDLL(None, use_errno=True)


def iterate_steps(step_count=6):
    """Wait for the driver before each step."""
    for step in range(step_count):
        assert os.read(0, 1) == b"\n"
        yield step


def record_values(*values):
    print(*values, flush=True)


def compute_digest(data):
    return hashlib.sha256(bytes(data)).hexdigest()[:16]


def check_result(result):
    """Return the `result` of a function of `libc`, or raise its error."""
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def get_error_name(function, *arguments):
    """Return the result of the call, or the name of the `OSError` that it raises."""
    try:
        return function(*arguments)
    except OSError as error:
        return type(error).__name__


def run_selected_program(namespace):
    namespace[f"run_{sys.argv[1]}"](*sys.argv[2:])
