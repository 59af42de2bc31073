"""Keeps the notice and Ctrl-C from a rank, but lets the rank's child processes be terminated.

An ignored signal stays ignored in every descendant. A handler that does nothing is reset by `exec`,
and the fork hooks here reset it in a child that goes on without `exec`.
"""

import atexit
import os
import signal
import threading
from typing import Any

from tideover.rank.stop_signals import ignore_stop_signals

_DEFAULT_HANDLERS: dict[int, Any] = {
    signal.SIGTERM: signal.SIG_DFL,
    signal.SIGINT: signal.default_int_handler,
}

_forking_thread = threading.local()


def discard_stop_signals() -> None:
    """Discard SIGTERM and SIGINT in this process only."""
    for signal_number in _DEFAULT_HANDLERS:
        signal.signal(signal_number, _discard_signal)
        signal.siginterrupt(signal_number, False)
    # Finalisation resets handlers to the default action, but leaves an ignored signal alone.
    atexit.register(ignore_stop_signals)
    os.register_at_fork(
        before=_block_signals, after_in_parent=_restore_mask, after_in_child=_reset_handlers
    )


def _discard_signal(*_: object) -> None:
    pass


def _block_signals() -> None:
    """A signal that the child receives before its handlers are reset must stay pending."""
    _forking_thread.mask = signal.pthread_sigmask(signal.SIG_BLOCK, _DEFAULT_HANDLERS)


def _restore_mask() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _forking_thread.mask)


def _reset_handlers() -> None:
    for signal_number, handler in _DEFAULT_HANDLERS.items():
        if signal.getsignal(signal_number) is _discard_signal:
            signal.signal(signal_number, handler)
    _restore_mask()
