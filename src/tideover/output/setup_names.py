"""Keeps the first name of a path that each run of set-up names differently.

A log or a directory often has a timestamp, a process id or a host in its name. A replacement
renames its own to the checkpoint's, and leaves its program a hidden symbolic link, an *alias*.
"""

import contextlib
import functools
import os
import shutil
from collections import defaultdict
from collections.abc import Iterator, Mapping
from difflib import SequenceMatcher
from pathlib import Path
from typing import Any

from tideover.output.open_files import list_file_handlers

# Starts the target of an alias, so that any process can tell it from the program's links.
_ALIAS_PREFIX = "././././"

# The kinds of path. That of another rank's directory is the rank's number.
FILE, DIRECTORY = "file", "directory"

_hidden_paths: set[str] = set()


def match_names(own: Mapping[str, str], saved: Mapping[str, str]) -> dict[str, str]:
    """Return the renames, parents first, that give the paths in `own` the names in `saved`.

    The values are kinds of path. In each directory, the unmatched names of one kind are paired by
    similarity if both sides have equally many.
    """
    own_names, saved_names = _group_by_parent(own), _group_by_parent(saved)
    renames, prefixes = {}, [("", "")]
    for own_prefix, prefix in prefixes:
        names, targets = own_names[own_prefix], saved_names[prefix]
        pairs = {}
        for kind in set(names.values()):
            sources = [name for name in names if names[name] == kind and name not in targets]
            # Another rank may have announced the first name of the rank's own directory.
            candidates = [name for name in targets if targets[name] == kind != names.get(name)]
            candidates = [name for name in candidates if name not in names or kind == DIRECTORY]
            if len(candidates) > len(sources):
                candidates = [name for name in candidates if name not in names]
            for name in sorted(sources) if len(sources) == len(candidates) else ():
                pairs[name] = max(sorted(candidates), key=functools.partial(_rate_similarity, name))
                candidates.remove(pairs[name])
                renames[prefix + name] = prefix + pairs[name]
        pairs |= {name: name for name in (names.keys() & targets.keys()) - set(pairs.values())}
        prefixes += [(f"{own_prefix}{old}/", f"{prefix}{new}/") for old, new in pairs.items()]
    return renames


def have_equal_suffixes(first: str, second: str) -> bool:
    """Return whether two paths have equal letters in their suffixes, which may have numbers too."""
    return len({"".join(filter(str.isalpha, Path(path).suffix)) for path in (first, second)}) == 1


def rename_setup_path(root: Path, path: str, target: str) -> None:
    """Apply a result of `match_names`, also to the `logging` handlers that rotate files by name."""
    if not os.path.lexists(root / path):
        return
    for handler in list_file_handlers():
        name = os.path.realpath(handler.baseFilename)
        if Path(name).is_relative_to(root / path):
            handler.baseFilename = str(root / target / Path(name).relative_to(root / path))
    shutil.rmtree(root / target, ignore_errors=True)
    os.rename(root / path, root / target)


def create_alias(root: Path, path: str, target: str) -> None:
    """Link `path` to `target`, which is in the same directory, unless `path` exists."""
    with contextlib.suppress(FileExistsError, FileNotFoundError):
        os.symlink(_ALIAS_PREFIX + os.path.basename(target), root / path)
        if not _hidden_paths:
            _hide_aliases_in_listings()
        _hidden_paths.add(os.path.join(os.path.realpath((root / path).parent), Path(path).name))


def is_alias(path: str | Path) -> bool:
    """Return whether `create_alias` made `path`."""
    try:
        return os.readlink(path).startswith(_ALIAS_PREFIX)
    except OSError:
        return False


def _group_by_parent(kinds: Mapping[str, str]) -> defaultdict[str, dict[str, str]]:
    groups: defaultdict[str, dict[str, str]] = defaultdict(dict)
    for path, kind in kinds.items():
        name = os.path.basename(path)
        groups[path.removesuffix(name)][name] = kind
    return groups


def _rate_similarity(first: str, second: str) -> tuple[float, ...]:
    """Digits only break ties, since they are what usually varies."""
    letters = ["".join(filter(str.isalpha, name)) for name in (first, second)]
    return tuple(SequenceMatcher(None, *pair).ratio() for pair in (letters, (first, second)))


def _hide_aliases_in_listings() -> None:
    """A search would find each file twice. A listing by descriptor, as in rmtree, shows them."""
    list_directory, scan_directory = os.listdir, os.scandir

    def find_hidden_names(directory: Any) -> set[str]:
        if isinstance(directory, int):
            return set()
        parent = os.path.realpath(os.fsdecode("." if directory is None else directory))
        paths = [path for path in _hidden_paths if os.path.dirname(path) == parent]
        return {os.path.basename(path) for path in paths if is_alias(path)}

    @functools.wraps(list_directory)
    def list_visible(path: Any = None) -> list[Any]:
        names, hidden_names = list_directory(path), find_hidden_names(path)
        return [name for name in names if os.fsdecode(name) not in hidden_names]

    @functools.wraps(scan_directory)
    def scan_visible(path: Any = None) -> Any:
        entries = scan_directory(path)
        if not (hidden_names := find_hidden_names(path)):
            return entries
        with entries:
            return _Entries(iter([e for e in entries if os.fsdecode(e.name) not in hidden_names]))

    os.supports_fd.update((list_visible, scan_visible))
    os.listdir, os.scandir = list_visible, scan_visible


class _Entries(contextlib.AbstractContextManager[Any], Iterator[Any]):
    """Has the interface of the result of `os.scandir`."""

    def __init__(self, entries: Iterator[Any]) -> None:
        self._entries = entries

    def __next__(self) -> Any:
        return next(self._entries)

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._entries = iter(())
