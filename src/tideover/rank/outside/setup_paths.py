"""Records the paths that set-up creates outside the output directory, which no restore renames."""

import os
from typing import Any

from tideover.rank.audit_hooks import add_audit_handler


class SetupPaths:
    """Tells whether a text names something that exists only for this process."""

    def __init__(self) -> None:
        self._output_directory = "\0"
        self._names: set[str] = set()
        self._output_names: set[str] = set()
        self._is_recording = True

    def start(self, output_directory: str) -> None:
        """Call before the program's first line."""
        self._output_directory = output_directory
        add_audit_handler(self._handle_event)

    def stop(self) -> None:
        """Call after step 0."""
        self._is_recording = False

    def is_named_by(self, text: str) -> bool:
        """Return whether `text` is an outside path, or a part of one that set-up has created.

        Text that is also in the name of an output file is not, since it must stay the same.
        """
        if text.startswith(self._output_directory) or any(text in x for x in self._output_names):
            return False
        return (
            os.path.isabs(text)
            or os.path.lexists(text.partition("/")[0])
            or any(text in name for name in self._names)
        )

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if self._is_recording and event in ("open", "os.mkdir", "sqlite3.connect"):
            is_creation = event != "open" or arguments[2] & os.O_CREAT
            if is_creation and isinstance(arguments[0], str | bytes | os.PathLike):
                path = os.fsdecode(arguments[0])
                if path.startswith(self._output_directory):
                    self._output_names.add(path.removeprefix(self._output_directory))
                else:
                    self._names.add(path)


setup_paths = SetupPaths()
