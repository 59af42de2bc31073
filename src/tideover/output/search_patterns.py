"""Describes a search of a directory as a glob pattern."""

import fnmatch
import glob
import os
import re
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

_LISTING_EVENTS = ("os.listdir", "os.walk")
SEARCH_EVENTS = frozenset(
    ("glob.glob/2", "pathlib.Path.glob", "pathlib.Path.rglob", *_LISTING_EVENTS)
)
# Starts each result of `infer_pattern`, and no normalised pattern.
INFERRED_PREFIX = "./"
# Precedes a path that was looked up, which is no pattern.
LITERAL_PREFIX = "/"
# Precedes `compress_paths` of files that steps removed, and that another rank may have missed.
REMOVED_PREFIX = b"../"


def extract_pattern(event: str, arguments: tuple[Any, ...]) -> Path | None:
    """Return the absolute pattern of an audit event in `SEARCH_EVENTS`, if it has one."""
    if event == "glob.glob/2":
        parts = [arguments[2] or "", arguments[0]]
    elif event in (*_LISTING_EVENTS, "os.scandir"):
        parts = [arguments[0] or "", "**/*" if event == "os.walk" else "*"]
    else:
        parts = [arguments[0], "**" if event.endswith("rglob") else "", arguments[1]]
    if not all(isinstance(part, (str, bytes, os.PathLike)) for part in parts):
        return None
    return Path(os.path.abspath(os.path.join(*map(os.fsdecode, parts))))


def infer_pattern(relative_path: str) -> str:
    """Return a pattern for the paths that differ from `relative_path` only in their numbers."""
    return INFERRED_PREFIX + re.sub("[0-9]+", "[0-9]*", glob.escape(relative_path))


def is_listing(pattern: str) -> bool:
    """Return whether `pattern` does not show which of its matches the program uses."""
    return os.path.basename(pattern) == "*" or pattern.startswith(INFERRED_PREFIX)


def compress_paths(paths: Iterable[str]) -> bytes:
    """Encode a series of names in a few bytes each."""
    return zlib.compress(os.fsencode("\0".join(paths)))


def decompress_paths(data: bytes) -> list[str]:
    """Invert `compress_paths`."""
    return os.fsdecode(zlib.decompress(data)).split("\0")


class PathIndex:
    """Matches many patterns against relative `paths`."""

    def __init__(self, paths: Iterable[str]) -> None:
        self._paths = dict.fromkeys(paths)
        self._text = "\0" + "\0".join(self._paths) + "\0"

    def iterate_matches(self, pattern: str) -> Iterator[str]:
        """Yield the paths that `pattern` finds. It may start with `LITERAL_PREFIX`."""
        if pattern.startswith(LITERAL_PREFIX):
            yield from self._paths.keys() & {pattern.removeprefix(LITERAL_PREFIX)}
            return
        # Only the paths with the pattern's rarest literal part are compared.
        parts = re.split(r"\[!?\]?[^]]*\]|[*?/]", pattern.removeprefix(INFERRED_PREFIX))
        part, end = min(filter(None, parts), key=self._text.count, default=""), 0
        while self._paths and 0 < (index := self._text.find(part, end + 1)) < len(self._text):
            start, end = self._text.rfind("\0", 0, index) + 1, self._text.find("\0", index)
            if match_pattern(pattern, path := self._text[start:end]):
                yield path


def match_pattern(pattern: str, path: str) -> bool:
    """Return whether a recursive glob for `pattern` finds the relative `path`."""
    return _match_names(pattern.removeprefix(INFERRED_PREFIX).split("/"), path.split("/"))


def _match_names(patterns: list[str], names: list[str]) -> bool:
    if not (patterns and names):
        return not (patterns or names)
    if patterns[0] == "**":
        starts = range(len(names) + 1)
        return any(_match_names(patterns[1:], names[start:]) for start in starts)
    return fnmatch.fnmatchcase(names[0], patterns[0]) and _match_names(patterns[1:], names[1:])
