"""Lets a glob find once a temporary file that a restore has given a second path.

The earlier path must stay valid, since the state may hold it. It is marked on the disk, where other
ranks see it too: a symbolic link by the form of its target, and a file by an extended attribute.
"""

import contextlib
import functools
import glob
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

_ATTRIBUTE_NAME = b"user.tideover.renamed"
_TARGET_PREFIX = b"/./."


def mark_earlier_path(earlier_path: bytes, path: bytes) -> bool:
    """Mark `earlier_path` as another name of `path`, and create it. Return the success."""
    remove_mark(path)
    previous_path = read_current_path(earlier_path)
    if previous_path == path:
        return True
    # A process that saved no piece may have renamed it too.
    has_third_path = previous_path and os.path.lexists(previous_path)
    paths = [earlier_path, previous_path] if has_third_path else [earlier_path]
    try:
        for item in paths:
            if os.path.islink(item):
                os.remove(item)
            if os.path.exists(item):  # A copy inherits the attribute, but has another path.
                os.setxattr(item, _ATTRIBUTE_NAME, item + b"\0" + path)
            else:
                os.symlink(_TARGET_PREFIX + path, item)
    except OSError:
        return False
    return True


def remove_mark(path: bytes) -> None:
    """Undo `mark_earlier_path` for the file `path`, so that a glob finds it."""
    with contextlib.suppress(OSError):
        os.removexattr(path, _ATTRIBUTE_NAME, follow_symlinks=False)


def read_current_path(earlier_path: bytes) -> bytes:
    """Follow the marks of `mark_earlier_path`. Return nothing if `earlier_path` has none."""
    paths = [earlier_path]
    while (path := _read_mark(paths[-1])) and path not in paths:
        paths.append(path)
    return paths[-1] if len(paths) > 1 and not path else b""


def _read_mark(earlier_path: bytes) -> bytes:
    with contextlib.suppress(OSError):
        target = os.readlink(earlier_path)
        return target.removeprefix(_TARGET_PREFIX) if target.startswith(_TARGET_PREFIX) else b""
    with contextlib.suppress(OSError):
        marked_path, _, path = os.getxattr(earlier_path, _ATTRIBUTE_NAME).partition(b"\0")
        return path if marked_path == earlier_path else b""
    return b""


def remove_earlier_paths(directory: bytes) -> None:
    """Call before the removal of `directory`. A glob has not shown them to the program."""
    with contextlib.suppress(OSError):
        for name in os.listdir(directory):
            path = read_current_path(earlier_path := os.path.join(directory, name))
            if path and not os.path.lexists(path):
                os.remove(earlier_path)


class GlobFilter:
    """Omits an earlier path if the file's current path is among the results, or was removed.

    It applies to the patterns below the temporary directory, and passes each to `check_search`.
    """

    def __init__(self, output_directory: str, check_search: Callable[[bytes], None]) -> None:
        self._output_prefix = os.path.join(os.fsencode(output_directory), b"")
        self._prefix, self._check_search = b"", check_search

    def start(self, directory: bytes) -> None:
        """Wrap the functions, unless they are wrapped. `directory` is a real path."""
        if self._prefix:
            return
        self._prefix = os.path.join(directory, b"")
        self._wrap_function(glob, "iglob", lambda pathname, **_: pathname)
        self._wrap_function(Path, "glob", lambda path, pattern, **_: path / pattern)
        self._wrap_function(Path, "rglob", lambda path, pattern, **_: path / "**" / pattern)

    def _wrap_function(self, owner: object, name: str, get_pattern: Callable[..., Any]) -> None:
        original = getattr(owner, name)

        @functools.wraps(original)
        def search_paths(*arguments: Any, **keywords: Any) -> Any:
            results = original(*arguments, **keywords)
            try:
                base = os.path.abspath(os.fsencode(keywords.get("root_dir") or ""))
                pattern = os.path.join(base, os.fsencode(get_pattern(*arguments, **keywords)))
                if pattern.startswith(self._output_prefix) or keywords.get("dir_fd") is not None:
                    return results
                pattern = resolve_parent(pattern)
            except (OSError, TypeError, ValueError):  # The program gets its own error.
                return results
            if not (pattern.startswith(self._prefix) and glob.has_magic(os.fsdecode(pattern))):
                return results
            self._check_search(pattern)
            return _omit_earlier_paths(results, base)

        setattr(owner, name, search_paths)


def resolve_parent(path: bytes) -> bytes:
    """Like `os.path.realpath`, but do not follow the last component."""
    return os.path.join(os.path.realpath(os.path.dirname(path)), os.path.basename(path))


def _omit_earlier_paths(results: Iterator[Any], base: bytes) -> Iterator[Any]:
    found_paths, marked_results = set(), []
    for result in results:
        path = resolve_parent(os.path.join(base, os.fsencode(result)))
        if current_path := read_current_path(path):
            marked_results.append((result, current_path))
        else:
            found_paths.add(path)
            yield result
    for result, path in marked_results:
        if path not in found_paths and os.path.lexists(path):
            found_paths.add(path)
            yield result
