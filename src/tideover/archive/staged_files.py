"""Tells the inputs that a source has removed from the files that the user has staged since."""

import contextlib
import os
import stat
from collections.abc import Callable, Collection, Mapping

from tideover.archive.run_directory import RunDirectory
from tideover.errors import ProgramError
from tideover.filesystem.inputs.records import SPAN_BYTES, InputEntry
from tideover.filesystem.inputs.scanner import read_span
from tideover.filesystem.layout import BYTECODE_DIRECTORY_NAME

# By path on this machine, what the source's host had there.
HiddenInputs = dict[bytes, InputEntry | None]


class StagedFiles:
    """Compares this machine's files with the source's inputs.

    A removal is dropped only if this machine's file provably is another one.

    Args:
        map_path: Returns this machine's path for one of the source's.
        find_span_digest: Returns the recorded digest of an input's span, or b"".
        excluded_paths: This machine's files that no rank sees.

    Attributes:
        removed_paths: The paths at which the new job sees no file.
        kept_directories: The source's paths of removed directories that have staged files.
        visible_paths: Staged files at a removed name, or in a directory that the source replaced.
        hidden_inputs: The paths at which the new job does not see this machine's file.
    """

    def __init__(
        self,
        tree: RunDirectory,
        map_path: Callable[[bytes], bytes],
        find_span_digest: Callable[[bytes, InputEntry, int], bytes],
        excluded_paths: Collection[bytes],
    ) -> None:
        self._tree, self._map_path, self._excluded_paths = tree, map_path, excluded_paths
        self._find_span_digest = find_span_digest
        self.kept_directories: list[bytes] = []
        self.visible_paths: list[bytes] = []
        self.hidden_inputs: HiddenInputs = {
            map_path(path): tree.find_input(path)
            for path, item in tree.files.items()
            if not stat.S_ISDIR(item.file.mode)
        }
        self.removed_paths = [
            item for path in tree.removed_paths for item in self._list_removals(path)
        ]
        for path in tree.replaced_directories:
            self.visible_paths += self._list_new_paths(path)
            if (entry := tree.find_input(path)) is None or not stat.S_ISDIR(entry.mode):
                self.hidden_inputs[map_path(path)] = entry
            if _get_file_type(map_path(path)) == stat.S_IFDIR:
                self.hidden_inputs.pop(map_path(path), None)
        self.visible_paths.sort()

    def _list_removals(self, path: bytes) -> list[bytes]:
        """Return the paths that hide what is left of the source's input `path`."""
        entry, own_path = self._tree.find_input(path), self._map_path(path)
        is_bytecode = os.path.basename(path) == BYTECODE_DIRECTORY_NAME
        if is_bytecode:
            return [own_path]
        if entry and self._is_other_file(path, entry, own_path):
            self.visible_paths.append(own_path)
            return []
        if entry and stat.S_ISDIR(entry.mode) and path in self._tree.inputs:
            visible_count = len(self.visible_paths)
            self.visible_paths += self._list_new_paths(path)
            removals = [
                item
                for name in self._tree.inputs[path].entries
                for item in self._list_removals(os.path.join(path, name))
            ]
            if len(self.visible_paths) > visible_count:
                self.kept_directories.append(path)
                return removals
        self.hidden_inputs[own_path] = entry
        return [own_path]

    def _list_new_paths(self, directory: bytes) -> list[bytes]:
        """Return this machine's entries that neither the source's host nor its tree had."""
        recorded, own_directory = self._tree.inputs.get(directory), self._map_path(directory)
        if _get_file_type(own_directory) != stat.S_IFDIR or (recorded and not recorded.is_listable):
            return []
        names: set[bytes] = set()
        with contextlib.suppress(PermissionError):
            names.update(os.listdir(own_directory))
        names.difference_update([BYTECODE_DIRECTORY_NAME], recorded.entries if recorded else ())
        return [
            own_path
            for name in names
            if os.path.join(directory, name) not in self._tree.files
            and (own_path := os.path.join(own_directory, name)) not in self._excluded_paths
        ]

    def _is_other_file(self, path: bytes, entry: InputEntry, own_path: bytes) -> bool:
        """A copy of the launch directory has other times, so these alone prove nothing."""
        if not (file_type := _get_file_type(own_path)):
            return False
        if file_type != stat.S_IFMT(entry.mode):
            return True
        if file_type != stat.S_IFREG:
            return file_type == stat.S_IFLNK and os.readlink(own_path) != entry.link_target
        status = os.lstat(own_path)
        if status.st_size != entry.size:
            return True
        is_untouched = (status.st_mtime_ns, status.st_ctime_ns) == (entry.mtime_ns, entry.ctime_ns)
        if is_untouched or not os.access(own_path, os.R_OK):
            return False
        try:
            for index in range(-(-entry.size // SPAN_BYTES)):
                if digest := self._find_span_digest(path, entry, index):
                    read_span(own_path, entry, index, digest)
        except ProgramError as error:
            return not isinstance(error.__cause__, OSError)
        return False


def list_changed_paths(hidden_inputs: Mapping[bytes, InputEntry | None]) -> list[bytes]:
    """Return those that this machine has, with another size or time than the source's host."""
    paths = []
    for path, entry in sorted(hidden_inputs.items()):
        with contextlib.suppress(OSError):
            status = os.lstat(path)
            if not entry or (status.st_size, status.st_mtime_ns) != (entry.size, entry.mtime_ns):
                paths.append(path)
    return paths


def _get_file_type(path: bytes) -> int:
    """Return 0 if `path` is absent, or lies behind a symbolic link."""
    try:
        file_type = stat.S_IFMT(os.lstat(path).st_mode)
    except OSError:
        return 0
    return file_type if os.path.realpath(parent := os.path.dirname(path)) == parent else 0
