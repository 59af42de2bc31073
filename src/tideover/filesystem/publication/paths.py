"""The path below `output/` of each file of the shared tree."""

import os
import re
import urllib.parse
from collections.abc import Iterable, Set

import xxhash

from tideover.filesystem.settings import RANKS_DIRECTORY, FileServerSettings
from tideover.store.keys import InvalidKeyError, validate_key

# Holds, by absolute path, the files of further job directories, and those of the launch directory
# whose names the output directory has too.
ABSOLUTE_DIRECTORY_NAME = "by-path"
MAX_NAME_BYTES = 255
_KEPT_START_BYTES, _KEPT_END_BYTES = 160, 40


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


def assign_output_paths(
    paths: Iterable[bytes], settings: FileServerSettings, max_path_bytes: int
) -> dict[str, bytes]:
    """Return the absolute `paths` of files by their relative path.

    A file whose other paths are all taken or exceed `max_path_bytes` is named by its digest.
    """
    assigned: dict[str, bytes] = {}
    remaining = _select_published(paths, settings)
    for root, directory in _list_roots(settings):
        candidates = _map_to_directory(remaining, root, directory, max_path_bytes)
        names = candidates.keys() - assigned.keys() - select_clashes(candidates, assigned.keys())
        # Two ranks' directories, or two encodings, can have a file and a directory of one name.
        for name in names - get_parent_paths(names):
            assigned[name] = candidates[name]
            remaining.remove(candidates[name])
    for path in sorted(remaining):
        text, seed = _escape_name(os.path.basename(path)), path
        while (name := _add_digest(text, seed)) in assigned:
            seed += b"/"
        assigned[name] = path
    return assigned


def assign_directory_paths(
    paths: Iterable[bytes], file_paths: Set[str], settings: FileServerSettings, max_path_bytes: int
) -> dict[str, bytes]:
    """Like `assign_output_paths`, for directories. Those that get the same path are one."""
    assigned: dict[str, bytes] = {}
    ranks_path = os.fsencode(RANKS_DIRECTORY)
    remaining = {
        path for path in _select_published(paths, settings) if os.path.dirname(path) != ranks_path
    }
    for root, directory in _list_roots(settings):
        for path in sorted(remaining):
            for name in _map_to_directory([path], root, directory, max_path_bytes):
                if file_paths.isdisjoint(get_parent_paths([f"{name}/"])):
                    assigned.setdefault(name, path)
                    remaining.remove(path)
    return assigned


def _select_published(paths: Iterable[bytes], settings: FileServerSettings) -> set[bytes]:
    prefixes = tuple(os.fsencode(f"{path}/") for path in settings.unpublished_directories)
    ranks_prefix = os.fsencode(f"{RANKS_DIRECTORY}/")
    return {
        path for path in paths if path.startswith(ranks_prefix) or not path.startswith(prefixes)
    }


def _list_roots(settings: FileServerSettings) -> list[tuple[str, str]]:
    """Return each root with the directory of `output/` that has its files, by precedence."""
    roots = (RANKS_DIRECTORY, settings.output_directory, settings.shared_directories[0])
    return [*((root, "") for root in roots), ("/", f"{ABSOLUTE_DIRECTORY_NAME}/")]


def _map_to_directory(
    paths: Iterable[bytes], root: str, directory: str, max_path_bytes: int
) -> dict[str, bytes]:
    prefix = os.path.join(os.fsencode(root), b"")
    candidates = {
        directory + escape_path(_remove_root(path, prefix, root == RANKS_DIRECTORY)): path
        for path in sorted(paths)
        if path.startswith(prefix)
    }
    return {name: path for name, path in candidates.items() if len(name.encode()) <= max_path_bytes}


def _remove_root(path: bytes, prefix: bytes, has_rank: bool) -> bytes:
    return path.removeprefix(prefix).split(b"/", has_rank)[-1]


def escape_path(path: bytes) -> str:
    """Percent-encode each name that no store accepts, and shorten it if it then is too long."""
    return "/".join(map(_escape_name, path.split(b"/")))


def _escape_name(name: bytes) -> str:
    text = name.decode(errors="surrogateescape")
    try:
        validate_key(text)
    except InvalidKeyError:
        text = re.sub(r"^\.", "%2E", urllib.parse.quote_from_bytes(name))
        return text if len(text) <= MAX_NAME_BYTES else _add_digest(text, name)
    return text


def _add_digest(name: str, identity: bytes) -> str:
    """Return the start of `name`, the digest of `identity`, and the suffix of `name`."""
    stem, suffix = (part.encode() for part in os.path.splitext(name))
    digest = xxhash.xxh3_128_hexdigest(identity).encode()
    parts = (stem[:_KEPT_START_BYTES], b"~", digest, suffix[:_KEPT_END_BYTES])
    return b"".join(parts).decode(errors="ignore")
