"""Puts a Python handler in front of each SIGTERM handler that native code installs.

The rank's filter then keeps the node's signal from it, as from any handler of `signal.signal`.
"""

import ctypes
import faulthandler
import os
import signal
import threading
import time

from tideover.rank.stop_signals import is_signal_delivered, is_signal_pending

_ACTION_BYTES = 256  # More than a `struct sigaction` has.
# The longest time between the signals to two processes of a node.
DELIVERY_SECONDS = 0.5
_FILTER_TIMEOUT_SECONDS = 3.0

_libc = ctypes.CDLL(None)
_get_handler_address = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.c_int)(
    ("PyOS_getsig", ctypes.pythonapi)
)


class NativeHandlers:
    """Create this while SIGTERM has a Python handler."""

    has_filtered_signal = False

    def __init__(self) -> None:
        self._known_addresses = {
            signal.SIG_DFL,
            signal.SIG_IGN,
            _get_handler_address(signal.SIGTERM),
        }
        self._action = ctypes.create_string_buffer(_ACTION_BYTES)
        self._initial_handler = self._previous_handler = signal.getsignal(signal.SIGTERM)
        self._is_node_signalled = is_signal_pending(os.getppid(), signal.SIGTERM)
        self._check_deadline = 0.0

    def wrap_handler(self) -> None:
        """Call after set-up and after each step.

        A handler that the step has installed may have got the node's signal. The rank then ends,
        and rolls back.
        """
        now = time.monotonic()
        if _get_handler_address(signal.SIGTERM) not in self._known_addresses:
            self._replace_handler()
            self._check_deadline = now + DELIVERY_SECONDS
        if self._check_deadline and not self._is_node_signalled:
            if is_signal_pending(os.getppid(), signal.SIGTERM):
                terminate_process(signal.SIGTERM, None)
            if now > self._check_deadline:
                self._check_deadline = 0.0

    def check_node_signal(self) -> None:
        """End the rank if the node's signal has bypassed the filter.

        A step has then installed a native handler, and has removed it again. Call this before a
        capture, and before a digest that a restore is compared with.
        """
        deadline = time.monotonic() + _FILTER_TIMEOUT_SECONDS
        while not (self.has_filtered_signal or self._is_node_signalled):
            is_expected = is_signal_pending(os.getppid(), signal.SIGTERM)
            if not (is_expected and is_signal_delivered(os.getpid(), signal.SIGTERM)):
                return
            if is_signal_pending(os.getpid(), signal.SIGTERM):
                return
            if time.monotonic() > deadline:
                terminate_process(signal.SIGTERM, None)
            time.sleep(0.01)

    def _replace_handler(self) -> None:
        if _get_handler_address(signal.SIGTERM) in self._known_addresses:
            return
        if threading.current_thread() is threading.main_thread():
            _libc.sigaction(signal.SIGTERM, None, self._action)
            handler = signal.signal(signal.SIGTERM, self._call_handler)
            if handler not in (self._call_handler, _ignore_signal):
                self._previous_handler = handler
            signal.siginterrupt(signal.SIGTERM, False)

    def _call_handler(self, number: int, _frame: object) -> None:
        signal.signal(number, _ignore_signal)  # The native handler may call its predecessor.
        _libc.sigaction(number, self._action, None)
        signal.raise_signal(number)
        self._replace_handler()

    def _reinstall_handler(self) -> None:
        """In a child, a handler that chains to the runtime's must get the default action."""
        handler = self._previous_handler
        if handler == self._initial_handler:
            # A Python handler could not end a child that stays in native code.
            if faulthandler.unregister(signal.SIGTERM):  # type: ignore[func-returns-value]
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
                return
            handler = terminate_process
        signal.signal(signal.SIGTERM, handler)
        _libc.sigaction(signal.SIGTERM, self._action, None)


def terminate_process(number: int, _frame: object) -> None:
    """Take the default action of the signal `number`, in any thread and with any signal mask."""
    _libc.signal(number, None)  # SIG_DFL
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [number])
    signal.raise_signal(number)


def _ignore_signal(_number: int, _frame: object) -> None:
    pass


def reset_child_handler() -> None:
    """Call in a forked child, while SIGTERM is still blocked."""
    owner = getattr(signal.getsignal(signal.SIGTERM), "__self__", None)
    if isinstance(owner, NativeHandlers):
        owner._reinstall_handler()
