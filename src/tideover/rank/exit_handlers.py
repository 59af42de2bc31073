"""Keeps the exit handlers that steps register in a list, which is saved like a variable."""

import atexit
import sys
from collections.abc import Callable
from typing import Any

from tideover.rank.variables import is_installed, is_program_module
from tideover.state.converters.definitions import is_defined_by_program

# A library's function of such a name releases a resource of this process, which no other has.
_RELEASING_NAMES = ("cleanup", "close", "remove", "rmtree", "shutdown", "terminate")

# The function, the arguments and the keywords of each handler.
STEP_HANDLERS: list[tuple[Callable[..., object], tuple[Any, ...], dict[str, Any]]] = []

_register, _unregister = atexit.register, atexit.unregister


class ExitHandlers:
    """Create it before the program starts."""

    def __init__(self) -> None:
        self._is_in_steps = False
        vars(atexit).update(register=self._add_handler, unregister=self._remove_handler)

    def start_steps(self) -> None:
        """Call after step 0, whose handlers every process has."""
        self._is_in_steps = True

    def finish_steps(self) -> None:
        """Pass the handlers on to `atexit`."""
        self._is_in_steps = False
        for function, arguments, keywords in STEP_HANDLERS:
            _register(function, *arguments, **keywords)
        STEP_HANDLERS.clear()

    def _add_handler(
        self, function: Callable[..., object], /, *arguments: Any, **keywords: Any
    ) -> Callable[..., object]:
        caller = sys._getframe(1).f_globals.get("__name__")
        is_release = getattr(function, "__name__", None) in _RELEASING_NAMES and not (
            is_defined_by_program(function)
        )
        if (
            self._is_in_steps
            and is_program_module(caller)
            and not (is_installed(caller) or is_release)
        ):
            STEP_HANDLERS.append((function, arguments, keywords))
            return function
        return _register(function, *arguments, **keywords)

    def _remove_handler(self, function: Callable[..., object], /) -> None:
        STEP_HANDLERS[:] = [item for item in STEP_HANDLERS if item[0] != function]
        _unregister(function)
