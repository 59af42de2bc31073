"""Passes the interpreter's audit events to the runtime's handlers through one hook."""

import sys
from collections.abc import Callable
from typing import Any

_Handler = Callable[[str, tuple[Any, ...]], None]

_handlers: list[_Handler] = []


def add_audit_handler(handler: _Handler) -> None:
    """Like `sys.addaudithook`, without the event that every call of `id` raises.

    The search for variables and each checkpoint call `id` several times for every object.
    """
    if not _handlers:
        sys.addaudithook(_dispatch_event)
    _handlers.append(handler)


def _dispatch_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event != "builtins.id":
        for handler in _handlers or ():  # The interpreter sets it to None when it exits.
            handler(event, arguments)
