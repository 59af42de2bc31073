"""The path below `output/` of each file of the shared tree."""

import os
import re
import urllib.parse
from collections.abc import Iterable, Set

from tideover.errors import ProgramError
from tideover.filesystem.settings import RANKS_DIRECTORY, FileServerSettings
from tideover.store.keys import InvalidKeyError, validate_key

# Holds, by absolute path, the files of further job directories, and those of the launch directory
# whose names the output directory has too.
ABSOLUTE_DIRECTORY_NAME = "by-path"


def get_parent_paths(paths: Iterable[str]) -> set[str]:
    """Return the directories, at any depth, that contain the relative `paths`."""
    parents: set[str] = set()
    for path in paths:
        while (path := path.rpartition("/")[0]) and path not in parents:
            parents.add(path)
    return parents


def select_clashes(paths: Iterable[str], file_paths: Set[str]) -> set[str]:
    """Return those of `paths` that are a directory of `file_paths`, or lie below one of them."""
    directories = get_parent_paths(file_paths)
    return {
        path
        for path in paths
        if path in directories or not file_paths.isdisjoint(get_parent_paths([path]))
    }


def assign_output_paths(paths: Iterable[bytes], settings: FileServerSettings) -> dict[str, bytes]:
    """Return the absolute `paths` by their relative path, or raise `ProgramError` for a clash."""
    assigned: dict[str, bytes] = {}
    prefixes = tuple(os.fsencode(f"{path}/") for path in settings.unpublished_directories)
    ranks_prefix = os.fsencode(f"{RANKS_DIRECTORY}/")
    remaining = {
        path for path in paths if path.startswith(ranks_prefix) or not path.startswith(prefixes)
    }
    roots = (
        (RANKS_DIRECTORY, ""),
        (settings.output_directory, ""),
        (settings.shared_directories[0], ""),
    )
    for root, directory in (*roots, ("/", f"{ABSOLUTE_DIRECTORY_NAME}/")):
        prefix = os.path.join(os.fsencode(root), b"")
        candidates = {
            directory + escape_path(_remove_root(path, prefix, root == RANKS_DIRECTORY)): path
            for path in sorted(remaining)
            if path.startswith(prefix)
        }
        for name in (
            candidates.keys() - assigned.keys() - select_clashes(candidates, assigned.keys())
        ):
            assigned[name] = candidates[name]
            remaining.remove(candidates[name])
    if clashes := remaining or {
        assigned[name] for name in select_clashes(assigned, assigned.keys())
    }:
        raise ProgramError(
            f"the output file {os.fsdecode(min(clashes))!a} would have the same path in output/ as "
            "another file or directory; rename it"
        )
    return assigned


def _remove_root(path: bytes, prefix: bytes, has_rank: bool) -> bytes:
    return path.removeprefix(prefix).split(b"/", has_rank)[-1]


def escape_path(path: bytes) -> str:
    """Percent-encode each name that no store accepts."""
    return "/".join(map(_escape_name, path.split(b"/")))


def _escape_name(name: bytes) -> str:
    text = name.decode(errors="surrogateescape")
    try:
        validate_key(text)
    except InvalidKeyError:
        return re.sub(r"^\.", "%2E", urllib.parse.quote_from_bytes(name))
    return text
