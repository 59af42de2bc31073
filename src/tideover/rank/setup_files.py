"""The user's files that set-up opens. Every spare and replacement opens them again."""

import contextlib
import os
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import xxhash

from tideover.errors import ProgramError
from tideover.library_directories import INSTALLATION_DIRECTORY_NAMES, list_cache_directories
from tideover.output.open_files import list_writable_files

# Every rank hashes what it opens, even if it reads only a slice.
MAX_INPUT_BYTES = 16 << 20
_LIBRARY_DIRECTORY_NAMES = INSTALLATION_DIRECTORY_NAMES | {"__pycache__"}


class SetupFiles:
    """Observes the files below the current directory and below the paths in `arguments`.

    Attributes:
        input_digests: The digest of each file that set-up has opened from Python, only for reading.
            A relative name has its absolute path too, since a resume may start in any directory.
    """

    def __init__(self, arguments: Sequence[str], output_directory: Path) -> None:
        self.input_digests: dict[str, str] = {}
        self._working_directory = Path.cwd()
        names = (argument.rpartition("=")[2] for argument in arguments)
        roots = {self._working_directory, *(Path(os.path.abspath(name)) for name in names)}
        self._roots = roots - {Path("/"), Path(tempfile.gettempdir())}
        self._excluded_directories = [
            *(output_directory, output_directory.resolve()),
            *list_cache_directories(),
            *(Path(prefix, "lib") for prefix in (sys.prefix, sys.base_prefix)),
        ]
        self._opened_names: set[str] = set()
        self._truncated_names: set[str] = set()
        self._inherited_files = set(list_writable_files(""))
        self._is_recording = True

    def start_recording(self) -> None:
        """Record until `finish_setup`, and then refuse updates of files that set-up truncated."""

        def handle_event(event: str, arguments: tuple[Any, ...]) -> None:
            if event != "open" or isinstance(arguments[0], int):
                return
            name, _, flags = arguments
            if self._is_recording:
                with contextlib.suppress(OSError, ValueError):  # The program gets its own error.
                    self._record_open(os.fsdecode(name), flags)
            elif self._truncated_names and flags & os.O_ACCMODE and not flags & os.O_TRUNC:
                self._check_update(Path(os.path.abspath(os.fsdecode(name))))

        sys.addaudithook(handle_event)

    def finish_setup(self) -> None:
        """Raise `ProgramError` for an open file that a spare's set-up would overwrite."""
        self._is_recording = False
        for file in set(list_writable_files("")) - self._inherited_files:
            path = Path(file.path)
            if file.is_deleted or not (path.is_absolute() and path.is_file()):
                continue
            if file.is_append:
                self._check_update(path)
            elif name := self._get_user_name(path):
                raise ProgramError(
                    f"{name!r} is open for writing outside job.output_directory, and every spare "
                    "would open it again while this rank writes it. Write output below "
                    "job.output_directory, and open input files for reading only"
                )

    def _check_update(self, path: Path) -> None:
        if (name := self._get_user_name(path)) in self._truncated_names:
            raise ProgramError(
                f"set-up creates {name!r} outside job.output_directory, so every spare would "
                "erase what later code adds to it. Write it below job.output_directory"
            )

    def _record_open(self, name: str, flags: int) -> None:
        path = Path(os.path.abspath(name))
        user_name = self._get_user_name(path)
        # A device has no content to erase, and neither has /dev/stdout if it leads to a file.
        is_device = path.is_relative_to("/dev") and not path.is_relative_to("/dev/shm")
        if user_name is None or is_device or (path.exists() and not path.is_file()):
            return
        is_first_open = user_name not in self._opened_names
        self._opened_names.add(user_name)
        keys = (user_name, _format_path(path))
        if flags & os.O_ACCMODE != os.O_RDONLY:
            for key in keys:
                self.input_digests.pop(key, None)
            if flags & os.O_TRUNC:
                self._truncated_names.add(user_name)
        elif is_first_open and path.stat().st_size <= MAX_INPUT_BYTES:
            digest = xxhash.xxh3_128_hexdigest(path.read_bytes())
            self.input_digests.update(dict.fromkeys(keys, digest))

    def _get_user_name(self, path: Path) -> str | None:
        """Return the name of `path` in messages and pieces, or None if it is not the user's."""
        for root in filter(path.is_relative_to, self._roots):
            parts = path.relative_to(root).parts
            if any(part.startswith(".") or part in _LIBRARY_DIRECTORY_NAMES for part in parts):
                continue
            if any(map(path.is_relative_to, self._excluded_directories)):
                return None
            if path.is_relative_to(self._working_directory):
                path = path.relative_to(self._working_directory)
            return _format_path(path)
        return None


def _format_path(path: Path) -> str:
    return os.fsencode(path).decode(errors="backslashreplace")
