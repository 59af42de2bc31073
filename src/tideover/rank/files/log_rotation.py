"""Keeps `logging` from rotating an outside log again while its lines are repeated."""

import contextlib
import functools
import logging.handlers
import os
from collections.abc import Callable
from typing import Any

from tideover.rank.files.outside_logs import get_log_path


def suppress_repeated_rotations(update_logs: Callable[[], None]) -> None:
    """`update_logs` gives each log whose repetition has ended its own file again."""
    handler_type = logging.handlers.BaseRotatingHandler
    original_emit = handler_type.emit

    @functools.wraps(original_emit)
    def emit(handler: Any, record: logging.LogRecord) -> None:
        if handler.stream is None and handler.mode == "a":  # It has `delay=True`.
            with contextlib.suppress(OSError):
                handler.stream = handler._open()
        if _has_substitute(handler):
            update_logs()
            if _has_substitute(handler):
                logging.FileHandler.emit(handler, record)
                return
        original_emit(handler, record)

    handler_type.emit = emit  # type: ignore[method-assign,assignment]


def _has_substitute(handler: Any) -> bool:
    with contextlib.suppress(AttributeError, OSError, ValueError):
        path = os.readlink(f"/proc/self/fd/{handler.stream.fileno()}")
        return get_log_path(path) != path
    return False
