"""Stores, at the finish, the regular files that a group has left in its temporary directories."""

import os
import stat
from collections.abc import Iterable

from tideover.errors import ProgramError
from tideover.filesystem.layout import BYTECODE_DIRECTORY_NAME
from tideover.filesystem.manifest import PublishedFile
from tideover.filesystem.publication.file_writer import Guard, check_guard
from tideover.filesystem.publication.final_publisher import write_final_file
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.filesystem.publication.output_tree import OutputTree
from tideover.filesystem.publication.paths import escape_path
from tideover.filesystem.settings import FileServerSettings
from tideover.store.base import Store
from tideover.store.keys import InvalidKeyError
from tideover.store.temporary_files import TEMPORARY_DIRECTORY_NAME


def select_temporary_files(
    private_files: Iterable[PublishedFile], settings: FileServerSettings
) -> list[PublishedFile]:
    """Return the regular files outside the caches. The longest prefix of a path decides.

    A path without a listed prefix is in the TMPDIR of an earlier node.
    """
    is_cache = {b"": False} | {
        os.fsencode(os.path.join(path, "")): path in settings.cache_directories
        for path in (*settings.private_directories, *settings.cache_directories)
    }
    if settings.home_directory:  # Its dot names have the user's credentials.
        is_cache[os.fsencode(os.path.join(settings.home_directory, "."))] = True
    return [
        file
        for file in private_files
        if stat.S_ISREG(file.mode)
        and BYTECODE_DIRECTORY_NAME not in file.path.split(b"/")
        and not is_cache[max(filter(file.path.startswith, is_cache), key=len)]
    ]


def publish_temporary_files(
    store: Store,
    settings: FileServerSettings,
    tree: OutputTree,
    group: int,
    output_id: str,
    guard: Guard,
) -> list[str]:
    """Make the directory of `group` equal to the commit `output_id`, whose publisher has fenced.

    This blocks, and can be repeated after any exception.

    Returns:
        An error message for each file that no repetition could store.

    Raises:
        SupersededError: `guard` has returned False.
    """
    prefix = f"{TEMPORARY_DIRECTORY_NAME}/{group}"
    files = select_temporary_files(tree.list_private_files(group), settings)
    keys = [f"{prefix}/{escape_path(file.path[1:])}" for file in files]
    files_by_key = dict(zip(keys, files, strict=True))
    for key in set(store.list_keys(prefix)).difference(keys):  # Of a superseded output commit.
        check_guard(guard)
        store.delete(key)
    if not files:
        return []
    contents, stored_keys, errors = tree.open_group_contents(group), set[str](), list[str]()

    def write_file(item: tuple[str, PublishedFile]) -> None:
        key, file = item
        try:
            if files_by_key[key] is not file:
                raise InvalidKeyError(f"another file has the key {key!r} too")
            if not contents.is_stored(key, output_file := contents.describe_file(file)):
                write_final_file(store, contents, key, output_file, output_id, guard)
            stored_keys.add(key)
        except (InvalidKeyError, ProgramError) as error:  # Or the host's file below it has changed.
            errors.append(f"the temporary file {os.fsdecode(file.path)!a} is not stored: {error}")

    map_in_threads(write_file, zip(keys, files, strict=True))
    store.sync_keys(stored_keys)
    return sorted(errors)
