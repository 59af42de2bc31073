"""Decides which files a program may change under `tideover verify`."""

import os
from pathlib import Path
from typing import Literal

from tideover.library_directories import list_cache_directories
from tideover.verify.record import IgnoredNames

# The last two are refused, and only the last is reported.
Category = Literal["output", "temporary", "allowed", "ignored", "outside"]


class WritePolicy:
    """`temporary_directory` is the ranks' TMPDIR."""

    def __init__(self, temporary_directory: Path, ignored_names: IgnoredNames) -> None:
        self._temporary_directory = temporary_directory.resolve()
        self._ignored_names = ignored_names
        # Libraries keep compiled kernels and font lists in hidden directories of the home.
        cache_directories = [
            *filter(Path.is_dir, Path.home().glob(".*")),
            *(Path.home() / name for name in (".cache", ".config")),
            *list_cache_directories(),
        ]
        self._cache_directories = [
            directory
            for directory in map(Path.resolve, cache_directories)
            if not Path.cwd().is_relative_to(directory)
        ]

    def classify(
        self, action: str, name: str, output_directory: Path, staging_directory: Path
    ) -> tuple[Category, Path]:
        """Return the category of a change to the absolute path `name`, and the affected file."""
        path = Path(name)
        # These links mean something else in this process.
        if path.is_relative_to("/proc") or str(path.parent) in ("/dev", "/dev/fd", "/dev/shm"):
            return "allowed", path
        if action == "write":
            path = Path(os.path.realpath(path))
        else:
            path = Path(os.path.realpath(path.parent), path.name)
        if path.is_relative_to(output_directory):
            return "output", path
        is_without_effect = {
            "create": os.path.lexists(path),
            "remove": not os.path.lexists(path),
            "write": os.path.exists(path) and not os.path.isfile(path) and not os.path.isdir(path),
        }
        allowed_directories = (staging_directory, *self._cache_directories)
        if is_without_effect.get(action) or any(map(path.is_relative_to, allowed_directories)):
            return "allowed", path
        if path.is_relative_to(self._temporary_directory):
            return "temporary", path
        is_ignored = "__pycache__" in path.parts or describe_path(path) in self._ignored_names
        return "ignored" if is_ignored else "outside", path


def describe_path(path: Path) -> str:
    """Return `path` relative to the current directory if it lies below that."""
    return str(path.relative_to(Path.cwd()) if path.is_relative_to(Path.cwd()) else path)
