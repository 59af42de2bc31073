"""Runs `faulthandler`'s signal handler in a child process that shares the rank's memory.

If the handler finds a frame half built, only that child ends.
"""

# mypy: disable-error-code="empty-body"

from signal import SIGBUS, SIGSEGV

from tideover.native.functions import callback, external, get_static_memory
from tideover.native.libc import __errno_location
from tideover.native.methods import StaticMemory
from tideover.native.structures import Int32, Structure

_SIGBUS, _SIGSEGV = int(SIGBUS), int(SIGSEGV)
# CLONE_VM, CLONE_FILES and CLONE_VFORK. Without an exit signal, the program's `wait` ignores it.
_CLONE_FLAGS = 0x100 | 0x400 | 0x4000
_WALL = 0x40000000


class StackDump(Structure):
    """The addresses of functions, and of the tops of two stacks."""

    handler: int
    protect_handler: int
    exit_process: int
    outer_stack: int
    inner_stack: int


@external
def clone(function: int, stack: int, flags: int, argument: int) -> Int32: ...
@external
def signal(number: int, handler: int) -> int: ...
@external
def waitpid(pid: int, status: int, options: int) -> Int32: ...


@callback
def protect_handler(number: int) -> Int32:
    """Runs in a first child, whose signal actions are its own and which the second inherits."""
    dump = StackDump(StaticMemory(get_static_memory()).stack_dump)
    signal(_SIGBUS, dump.exit_process)
    signal(_SIGSEGV, dump.exit_process)
    pid = clone(dump.handler, dump.inner_stack, _CLONE_FLAGS, number)
    if pid > 0:
        waitpid(pid, 0, _WALL)
    return 0


@callback
def handle_signal(number: int) -> None:
    dump, errno = StackDump(StaticMemory(get_static_memory()).stack_dump), __errno_location()[0]
    pid = clone(dump.protect_handler, dump.outer_stack, _CLONE_FLAGS, number)
    if pid > 0:
        waitpid(pid, 0, _WALL)
    __errno_location()[0] = errno
