"""Records the UUIDs that the program draws in set-up, with which it may name scratch files."""

import functools
import sys
import uuid

from tideover.rank.variables import is_program_module

_MAX_COUNT = 16


class SetupIdentifiers:
    """`values` has each UUID with and without its hyphens, in the order of the calls."""

    def __init__(self) -> None:
        self.values: list[bytes] = []
        self._original = uuid.uuid4
        self._is_active = False

    def start(self) -> None:
        """Call before set-up."""

        @functools.wraps(self._original)
        def draw_uuid() -> uuid.UUID:
            value, module_name = self._original(), sys._getframe(1).f_globals.get("__name__")
            if self._is_active and len(self.values) < _MAX_COUNT and is_program_module(module_name):
                self.values += [value.hex.encode(), str(value).encode()]
            return value

        uuid.uuid4, self._is_active = draw_uuid, True

    def stop(self) -> None:
        """Call after step 0. The wrapper stays, so that pickle finds it under its name."""
        self._is_active = False
