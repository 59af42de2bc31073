"""Records which files set-up looks for, since their presence matters even if none is opened.

A filter on stat(2) could not be removed after set-up, so Python's functions are wrapped instead.
"""

import contextlib
import functools
import glob
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tideover.rank.audit_hooks import add_audit_handler

# A copy of such a file in the output directory only documents the run.
_SOURCE_SUFFIXES = (".c", ".cpp", ".f", ".f90", ".h", ".ipynb", ".md", ".py", ".pyx", ".sh")


class LookupRecorder:
    """Collects an absolute glob pattern for each test of a file's existence and each listing."""

    def __init__(self, output_directory: str) -> None:
        self._output_prefix = os.path.join(os.path.abspath(output_directory), "")
        self._copied_sources: dict[str, bytes] = {}  # By the path of the copy.
        self._patterns: set[bytes] | None = set()
        self._originals: list[tuple[object, str, object]] = []

    def start(self) -> None:
        """Wrap the functions."""
        for name in ("exists", "isdir", "isfile"):
            self._wrap(os.path, name, _escape)
        for name in ("exists", "is_dir", "is_file"):
            self._wrap(Path, name, _escape)
        self._wrap(glob, "iglob", _get_glob_pattern)
        self._wrap(Path, "glob", _join_pattern)
        self._wrap(Path, "rglob", lambda path, pattern, **_: _join_pattern(path, f"**/{pattern}"))
        self._wrap(Path, "iterdir", _get_listing_pattern)
        self._wrap(os, "listdir", _get_listing_pattern)
        self._wrap(os, "scandir", _get_scan_pattern)
        self._wrap(os, "walk", lambda top, *_, **__: _get_listing_pattern(top) + b"*/*")
        add_audit_handler(self._handle_event)

    def list_archived_sources(self) -> list[bytes]:
        """Return the source files that `shutil` has copied to the output, and no code has read."""
        return sorted(self._copied_sources.values())

    def stop(self) -> list[bytes]:
        """Return the patterns. A wrapper that the program has imported only passes calls on."""
        while self._originals:
            setattr(*self._originals.pop())
        patterns, self._patterns = self._patterns, None
        return sorted(patterns or ())

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if self._patterns is None or event not in ("open", "shutil.copyfile"):
            return
        with contextlib.suppress(OSError, TypeError):
            path = os.path.abspath(os.fsdecode(arguments[0]))
            if event == "shutil.copyfile":
                copy_path = os.path.abspath(os.fsdecode(arguments[1]))
                is_source = path.lower().endswith(_SOURCE_SUFFIXES)
                if is_source and copy_path.startswith(self._output_prefix):
                    self._copied_sources[copy_path] = os.fsencode(path)
            elif not arguments[2] & os.O_WRONLY:
                self._copied_sources.pop(path, None)

    def _wrap(self, owner: object, name: str, get_pattern: Callable[..., bytes]) -> None:
        original = getattr(owner, name)

        @functools.wraps(original)
        def record_and_call(*arguments: Any, **keywords: Any) -> Any:
            if (patterns := self._patterns) is not None:
                with contextlib.suppress(OSError, TypeError, ValueError):
                    patterns.add(get_pattern(*arguments, **keywords))
            return original(*arguments, **keywords)

        if original in os.supports_fd:
            os.supports_fd.add(record_and_call)
        self._originals.append((owner, name, original))
        setattr(owner, name, record_and_call)


def _escape(path: Any, **_: object) -> bytes:
    name = os.fsencode(path)
    if b"\0" in name:
        raise ValueError(name)
    return glob.escape(os.path.abspath(name))


def _join_pattern(directory: Any, pattern: Any, **_: object) -> bytes:
    return os.path.normpath(os.path.join(_escape(directory), os.fsencode(pattern)))


def _get_glob_pattern(pathname: Any, *, root_dir: Any = None, **_: object) -> bytes:
    return _join_pattern(root_dir or ".", pathname)


def _get_scan_pattern(path: Any = ".") -> bytes:
    """The standard library scans for a narrower pattern, or for a file that it then opens."""
    if sys._getframe(2).f_globals.get("__name__", "").partition(".")[0] in sys.stdlib_module_names:
        raise ValueError(path)
    return _get_listing_pattern(path)


def _get_listing_pattern(path: Any = ".") -> bytes:
    """Libraries list the search path for plug-ins, and the user adds any file there."""
    if os.path.abspath(os.fsdecode(path)) in map(os.path.abspath, sys.path):
        raise ValueError(path)
    return _join_pattern(path, "*")
