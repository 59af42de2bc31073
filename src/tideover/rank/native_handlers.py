"""Puts a Python handler in front of each SIGTERM handler that native code installs.

The rank's filter then keeps the node's signal from it, as from any handler of `signal.signal`.
"""

import ctypes
import signal
import threading

_ACTION_BYTES = 256  # More than a `struct sigaction` has.

_libc = ctypes.CDLL(None)
_get_handler_address = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.c_int)(
    ("PyOS_getsig", ctypes.pythonapi)
)


class NativeHandlers:
    """Create this while SIGTERM has a Python handler."""

    def __init__(self) -> None:
        self._known_addresses = {
            signal.SIG_DFL,
            signal.SIG_IGN,
            _get_handler_address(signal.SIGTERM),
        }
        self._action = ctypes.create_string_buffer(_ACTION_BYTES)
        self._initial_handler = self._previous_handler = signal.getsignal(signal.SIGTERM)

    def wrap_handler(self) -> None:
        """Call after set-up and after each step."""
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
        self.wrap_handler()

    def _reinstall_handler(self) -> None:
        """A child must end by SIGTERM, so it gets no handler that may chain to the runtime's."""
        if self._previous_handler == self._initial_handler:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        else:
            signal.signal(signal.SIGTERM, self._previous_handler)
            _libc.sigaction(signal.SIGTERM, self._action, None)


def _ignore_signal(_number: int, _frame: object) -> None:
    pass


def reset_child_handler() -> None:
    """Call in a forked child, while SIGTERM is still blocked."""
    owner = getattr(signal.getsignal(signal.SIGTERM), "__self__", None)
    if isinstance(owner, NativeHandlers):
        owner._reinstall_handler()
