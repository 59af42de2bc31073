"""Puts set-up's `SpooledTemporaryFile` objects on disk, where `TemporaryFiles` saves them."""

import functools
import tempfile
import weakref
from typing import Any


class SpooledFiles:
    """Collects the objects that are created from `start` on."""

    def __init__(self) -> None:
        self._references: list[weakref.ref[Any]] = []
        self._initialise = tempfile.SpooledTemporaryFile.__init__

    def start(self) -> None:
        """Call before set-up."""

        @functools.wraps(self._initialise)
        def initialise(file: Any, *arguments: Any, **keywords: Any) -> None:
            self._initialise(file, *arguments, **keywords)
            self._references.append(weakref.ref(file))

        tempfile.SpooledTemporaryFile.__init__ = initialise  # type: ignore[method-assign,assignment]

    def roll_over(self) -> None:
        """Move the open objects to disk, in the order of their creation."""
        for reference in self._references:
            if (file := reference()) is not None and not file.closed:
                file.rollover()

    def stop(self) -> None:
        """Call after step 0."""
        self.roll_over()
        tempfile.SpooledTemporaryFile.__init__ = self._initialise  # type: ignore[method-assign]
