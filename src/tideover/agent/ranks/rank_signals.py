"""Keeps the notice and Ctrl-C from a rank, but lets the rank's child processes be terminated.

An ignored signal stays ignored in every descendant. A handler that does nothing is reset by `exec`,
and the fork hooks here reset it in a child that goes on without `exec`.

A signal to all processes of a node also ends a rank's children, whose work is then missing. So a
rank that may have had one does end, and rolls back.
"""

import asyncio
import atexit
import functools
import os
import signal
import threading
import time
from typing import Any

from tideover.rank.native_handlers import (
    DELIVERY_SECONDS,
    NativeHandlers,
    reset_child_handler,
    terminate_process,
)
from tideover.rank.recent_children import recent_children
from tideover.rank.stop_signals import ignore_stop_signals, is_signal_pending

_DEFAULT_HANDLERS: dict[int, Any] = {
    signal.SIGTERM: signal.SIG_DFL,
    signal.SIGINT: signal.default_int_handler,
}

_POLL_SECONDS = 0.01

_forking_thread = threading.local()


def record_node_signal() -> None:
    """Call in the ranks' parent. A SIGTERM to all processes then stays pending there."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])


def filter_own_handler() -> None:
    """Keep the node's SIGTERM from the program's handler, which might end the run early."""
    rank_pid, set_handler, get_handler = os.getpid(), signal.signal, signal.getsignal

    def filter_signal(handler: Any, signal_number: int, frame: object) -> None:
        if os.getpid() == rank_pid and _wait_for_node_signal():
            _discard_signal(signal_number, frame)
        else:
            handler(signal_number, frame)

    def unwrap_handler(handler: Any) -> Any:
        return handler.args[0] if getattr(handler, "func", None) is filter_signal else handler

    @functools.wraps(set_handler)
    def set_filtered_handler(signalnum: int, handler: Any) -> Any:
        if signalnum == signal.SIGTERM and callable(handler) and handler is not _discard_signal:
            handler = functools.partial(filter_signal, handler)
        elif signalnum == signal.SIGTERM and handler == signal.SIG_IGN:
            NativeHandlers.has_filtered_signal = True  # The kernel may now discard it.
        return unwrap_handler(set_handler(signalnum, handler))

    # An event loop learns of a signal from its wakeup descriptor, and not from the handler.
    loop_class: Any = asyncio.SelectorEventLoop
    handle_signal = loop_class._handle_signal

    def filter_loop_signal(loop: object, number: int) -> None:
        if not (number == signal.SIGTERM and os.getpid() == rank_pid and _wait_for_node_signal()):
            handle_signal(loop, number)

    loop_class._handle_signal = filter_loop_signal
    signal.signal = set_filtered_handler
    signal.getsignal = functools.wraps(get_handler)(
        lambda signalnum: unwrap_handler(get_handler(signalnum))
    )


def _wait_for_node_signal() -> bool:
    for _ in range(round(DELIVERY_SECONDS / _POLL_SECONDS)):
        if is_signal_pending(os.getppid(), signal.SIGTERM):
            return True
        time.sleep(_POLL_SECONDS)
    return False


def discard_stop_signals() -> None:
    """Discard SIGTERM and SIGINT in this process only."""
    for signal_number in _DEFAULT_HANDLERS:
        signal.signal(signal_number, _discard_signal)
        signal.siginterrupt(signal_number, False)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
    # Finalisation resets handlers to the default action, but leaves an ignored signal alone.
    atexit.register(ignore_stop_signals)
    os.register_at_fork(
        before=_block_signals, after_in_parent=_restore_mask, after_in_child=_reset_handlers
    )


def _discard_signal(signal_number: int, _frame: object) -> None:
    NativeHandlers.has_filtered_signal |= signal_number == signal.SIGTERM
    if (
        signal_number == signal.SIGTERM
        and recent_children.has_children()
        and _wait_for_node_signal()
    ):
        terminate_process(signal_number, None)


def _block_signals() -> None:
    """A signal that the child receives before its handlers are reset must stay pending."""
    _forking_thread.mask = signal.pthread_sigmask(signal.SIG_BLOCK, _DEFAULT_HANDLERS)


def _restore_mask() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _forking_thread.mask)


def _reset_handlers() -> None:
    reset_child_handler()
    for signal_number, handler in _DEFAULT_HANDLERS.items():
        if signal.getsignal(signal_number) is _discard_signal:
            signal.signal(signal_number, handler)
    _restore_mask()
