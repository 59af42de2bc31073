"""Prints the stack of a rank that makes no progress, at its agent's request.

A native signal handler can find a frame half built, and then prints only a part. A Python handler
does not run inside native code. So the native one is used only if the other has not answered.
"""

import ctypes
import faulthandler
import signal
import threading

from tideover.native.functions import find_symbol, get_entry_symbol, retain_object
from tideover.native.methods import StaticMemory, locate_static_memory
from tideover.rank.native_stack_dumps import StackDump, handle_signal, protect_handler
from tideover.rank.shared_words import STACK_DUMP_COUNT

# Programs have handlers of their own for SIGUSR1 and SIGUSR2.
STACK_DUMP_SIGNAL = signal.SIGRTMAX - 3
NATIVE_STACK_DUMP_SIGNAL = signal.SIGRTMAX - 2
ANSWER_TIMEOUT_SECONDS = 3.0
_STDERR_DESCRIPTOR = 2
_STACK_BYTES = 64 << 10


def install_stack_dumps(words: memoryview) -> None:
    """Handle both signals. `words` are the rank's shared words."""
    lock = threading.Lock()

    def dump_stacks(*_: object) -> None:
        if lock.acquire(blocking=False):  # A further signal calls this inside `dump_traceback`.
            try:
                words[STACK_DUMP_COUNT] += 1
                faulthandler.dump_traceback(_STDERR_DESCRIPTOR)
            finally:
                lock.release()

    signal.signal(STACK_DUMP_SIGNAL, dump_stacks)
    signal.siginterrupt(STACK_DUMP_SIGNAL, False)
    faulthandler.register(NATIVE_STACK_DUMP_SIGNAL, all_threads=False)  # The others may be running.
    _isolate_native_handler()
    words[STACK_DUMP_COUNT] = 1


def _isolate_native_handler() -> None:
    libc, dump = ctypes.CDLL(None), StackDump.create()
    retain_object(dump)
    libc.malloc.restype = libc.signal.restype = ctypes.c_size_t
    dump.outer_stack, dump.inner_stack = (
        libc.malloc(_STACK_BYTES) + _STACK_BYTES for _ in range(2)
    )
    dump.protect_handler = find_symbol(get_entry_symbol(protect_handler))
    dump.exit_process = ctypes.addressof(ctypes.c_char.in_dll(libc, "_exit"))
    StaticMemory(locate_static_memory()).stack_dump = dump
    address = ctypes.c_size_t(find_symbol(get_entry_symbol(handle_signal)))
    dump.handler = libc.signal(NATIVE_STACK_DUMP_SIGNAL, address)
