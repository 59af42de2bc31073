"""Prints the stack of a rank that makes no progress, at its agent's request.

A native signal handler can find a frame half built, and then crashes. A Python handler is safe, but
does not run inside native code. So the native one is used only if the other has not answered.
"""

import faulthandler
import signal
import threading

from tideover.rank.shared_words import STACK_DUMP_COUNT

# Programs have handlers of their own for SIGUSR1 and SIGUSR2.
STACK_DUMP_SIGNAL = signal.SIGRTMAX - 3
NATIVE_STACK_DUMP_SIGNAL = signal.SIGRTMAX - 2
ANSWER_TIMEOUT_SECONDS = 3.0
_STDERR_DESCRIPTOR = 2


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
    words[STACK_DUMP_COUNT] = 1
