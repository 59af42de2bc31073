"""Keeps a signal from failing a call that waits for the file monitor with EINTR.

The kernel repeats such a call only for a handler with SA_RESTART (seccomp_unotify(2)). But that
flag also repeats a blocking `read` or `wait`, so that a Python handler would not run, and
`signal.alarm` could not time the call out. A thread therefore interrupts those calls separately.
"""

import _signal  # type: ignore[import-not-found]
import ctypes
import functools
import os
import signal
import threading
import time
from typing import Any

from tideover.rank.files.system_call_filter import is_filtered

_INTERRUPT_SIGNAL = signal.SIGRTMAX - 1
# The main thread counts as blocked if it stays in one system call for this long after a signal.
_BLOCKED_SECONDS = 0.02
_BUFFER_BYTES = 4096

# While the GIL is held, the main thread cannot get from a blocking call to Python's next call.
_libc = ctypes.PyDLL(None)
_set_handler = _signal.signal


def restart_filtered_calls() -> None:
    """Give SA_RESTART to every handler that `signal.signal` installs from now on."""

    @functools.wraps(_set_handler)
    def set_restarting_handler(signal_number: int, handler: Any) -> Any:
        previous_handler = _set_handler(signal_number, handler)
        if callable(handler):
            signal.siginterrupt(signal_number, False)
            _start_interrupter(os.getpid())
        return previous_handler

    _signal.signal = set_restarting_handler


@functools.cache
def _start_interrupter(pid: int) -> None:
    """Start the thread, once in each process `pid`."""
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    previous_writer = signal.set_wakeup_fd(writer, warn_on_full_buffer=False)
    if previous_writer >= 0:  # An event loop waits for it, in a call that is never repeated.
        signal.set_wakeup_fd(previous_writer)
    os.register_at_fork(after_in_child=functools.partial(_forget_writer, writer))
    os.register_at_fork(after_in_child=_allow_termination)
    _set_handler(_INTERRUPT_SIGNAL, lambda *_: None)
    arguments = (reader, os.open(f"/proc/{pid}/task/{pid}/syscall", os.O_RDONLY))
    threading.Thread(
        target=_interrupt_blocked_calls, args=arguments, name="tideover-signals", daemon=True
    ).start()


def _forget_writer(writer: int) -> None:
    if (current_writer := signal.set_wakeup_fd(-1)) != writer:
        signal.set_wakeup_fd(current_writer)


def _allow_termination() -> None:
    """A fork inherits the handlers, but not the thread."""
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.siginterrupt(signal_number, True)


def _interrupt_blocked_calls(reader: int, call_descriptor: int) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    main_thread_id = threading.main_thread().ident or 0
    while signal_numbers := os.read(reader, _BUFFER_BYTES):
        if set(signal_numbers) == {_INTERRUPT_SIGNAL}:
            continue
        time.sleep(_BLOCKED_SECONDS)
        call = _read_blocked_call(call_descriptor)
        time.sleep(_BLOCKED_SECONDS)
        if call and call == _read_blocked_call(call_descriptor):
            signal.pthread_kill(main_thread_id, _INTERRUPT_SIGNAL)


def _read_blocked_call(descriptor: int) -> bytes:
    """Return the main thread's system call and arguments, unless it runs or awaits the monitor."""
    buffer = ctypes.create_string_buffer(_BUFFER_BYTES)
    _libc.pread(descriptor, buffer, ctypes.c_size_t(_BUFFER_BYTES - 1), ctypes.c_long(0))
    number = buffer.value.partition(b" ")[0]
    return buffer.value if number.isdigit() and not is_filtered(int(number)) else b""
