"""Compares this machine's files and variables with those that a released rank has used.

The upgraded job records its inputs as they are now, so they must be the released job's.
"""

import functools
import glob
import os
from collections.abc import Callable, Iterator, Mapping

import xxhash

from tideover.archive.migration.obstacles import ChangedInputError, ConversionError
from tideover.archive.released.file_record import (
    Fingerprint,
    InputRecord,
    decode_file_record,
    decode_variable_digests,
    list_changed_variables,
)
from tideover.archive.released.piece import PieceReader
from tideover.filesystem.layout import BYTECODE_DIRECTORY_NAME
from tideover.support.libc import read_birth_time


class InputCheck:
    """Methods raise `ChangedInputError`, or `ConversionError` if they cannot compare.

    Args:
        seed: The job's.
        is_excluded: Tells the runtime's own files, and those of `--ignore-file`.
    """

    def __init__(
        self,
        seed: str,
        launch_directory: str,
        environment: Mapping[str, str],
        is_excluded: Callable[[str], bool],
    ) -> None:
        self._seed, self._environment, self._is_excluded = seed, environment, is_excluded
        self._launch_prefix = os.path.join(os.fsencode(launch_directory), b"")
        self._checked_inputs: set[tuple[bytes, Fingerprint]] = set()
        self._list_matches = functools.cache(_list_matches)

    def check_variables(self, digests: Mapping[str, bytes]) -> None:
        """Compare the ranks' environment with the `digests` of a piece."""
        for name in list_changed_variables(digests, self._seed, self._environment):
            raise ChangedInputError(f"has read another value of the environment variable {name}")

    def check_piece(self, piece: PieceReader) -> None:
        """Compare all that a release compares before it continues from `piece`."""
        self.check_variables(decode_variable_digests(piece.header.environment))
        inputs = decode_file_record(piece.header.files).inputs
        for recorded_path, fingerprint in inputs.fingerprints.items():
            if recorded_path not in inputs.generated_paths:
                self._check_content(inputs, recorded_path, fingerprint)
        for pattern, expected_keys in inputs.lookups.items():
            self._check_matches(inputs, pattern, expected_keys)

    def check_tested_paths(self, piece: PieceReader) -> None:
        """Compare the results of the steps' tests for a path, of which the piece has the hash."""
        record = decode_file_record(piece.header.files)
        if not record.presence.results:
            return
        paths = self._launch_paths | self._hash_neighbors(record.inputs)
        paths[xxhash.xxh3_64_intdigest(record.inputs.working_prefix[:-1])] = self._launch_prefix
        for key, has_existed in record.presence.results.items():
            if has_existed and key not in paths:
                raise ConversionError(
                    "has steps that test for a file which is missing now, or is neither in the "
                    "launch directory nor next to an input"
                )
            if key in paths and not has_existed and not self._is_excluded(os.fsdecode(paths[key])):
                raise ChangedInputError(
                    f"has steps that test for {os.fsdecode(paths[key])!r}, which has appeared since"
                )

    def _translate_path(
        self, path: bytes, inputs: InputRecord, *, is_pattern: bool = False
    ) -> bytes:
        """A resume may start in another directory."""
        old, new = inputs.working_prefix, self._launch_prefix
        if is_pattern:
            old, new = glob.escape(old), glob.escape(new)
        return new + path.removeprefix(old) if path.startswith(old) and old != b"/" else path

    def _check_content(
        self, inputs: InputRecord, recorded_path: bytes, fingerprint: Fingerprint
    ) -> None:
        path = self._translate_path(recorded_path, inputs)
        if (path, fingerprint) in self._checked_inputs:
            return
        self._checked_inputs.add((path, fingerprint))
        try:
            is_equal = fingerprint.matches(path, may_grow=recorded_path in inputs.growing_paths)
        except OSError:  # A later step's read would fail.
            is_equal = recorded_path not in inputs.setup_paths
        if not is_equal:
            raise ChangedInputError(f"has read another version of the file {os.fsdecode(path)!r}")

    def _check_matches(self, inputs: InputRecord, pattern: bytes, expected_keys: set[int]) -> None:
        pattern = self._translate_path(pattern, inputs, is_pattern=True)
        matches = self._list_matches(pattern, is_nested=inputs.has_directories)
        subject = f"has a set-up that looks for {os.fsdecode(pattern)!r}"
        if expected_keys - {key for key, _ in matches} and not self._is_excluded(
            os.fsdecode(pattern)
        ):
            raise ChangedInputError(f"{subject}, which has lost a match")
        is_recordable = inputs.has_directories and glob.has_magic(pattern)
        for key, path in matches:
            if key not in expected_keys and self._is_new(path, inputs, is_recordable=is_recordable):
                raise ChangedInputError(f"{subject}, and {os.fsdecode(path)!r} has appeared since")

    def _is_new(self, path: bytes, inputs: InputRecord, *, is_recordable: bool) -> bool:
        """A release did not record every match. One that set-up cannot have seen is new.

        Args:
            is_recordable: The release has recorded the directories that match this pattern.
        """
        if self._is_excluded(os.fsdecode(path)) or BYTECODE_DIRECTORY_NAME in path.split(b"/"):
            return False
        if not os.path.isdir(path):
            return os.path.isfile(path) and _get_change_time(path) > inputs.setup_end_ns
        if read_birth_time(path) <= inputs.setup_end_ns:  # Its change time follows its entries.
            return False
        setup_paths = (self._translate_path(item, inputs) for item in inputs.setup_paths)
        known_paths = (self._launch_prefix, *setup_paths)
        known_parent = max((os.path.commonpath((path, item)) for item in known_paths), key=len)
        if known_parent == os.path.normpath(path):
            return False
        # In a copy of the tree all birth times are new, so only the release's record decides.
        return is_recordable or read_birth_time(known_parent) <= inputs.setup_end_ns

    @functools.cached_property
    def _launch_paths(self) -> dict[int, bytes]:
        paths = [self._launch_prefix.rstrip(b"/")]
        for parent, directories, names in os.walk(self._launch_prefix):
            children = {name: os.path.join(parent, name) for name in (*directories, *names)}
            paths += filter(os.path.exists, children.values())
            directories[:] = (
                name for name in directories if not self._is_excluded(os.fsdecode(children[name]))
            )
        return self._hash_paths(iter(paths))

    def _hash_neighbors(self, inputs: InputRecord) -> dict[int, bytes]:
        """Return the directories above the inputs and the launch directory, with their entries."""
        directories: set[bytes] = set()
        for recorded_path in (self._launch_prefix, *inputs.fingerprints):
            path = self._translate_path(recorded_path, inputs)
            while (path := os.path.dirname(path)) not in directories:
                directories.add(path)
        patterns = [glob.escape(item) for item in directories]
        patterns += [os.path.join(item, b"*") for item in patterns]
        return self._hash_paths(
            path for item in patterns for _, path in self._list_matches(item, is_nested=False)
        )

    def _hash_paths(self, paths: Iterator[bytes]) -> dict[int, bytes]:
        prefix = self._launch_prefix
        return {xxhash.xxh3_64_intdigest(path.removeprefix(prefix)): path for path in paths}


def _list_matches(pattern: bytes, *, is_nested: bool) -> list[tuple[int, bytes]]:
    """Hash each one's last name, or with `is_nested` all names from the first wildcard on."""
    indexes = (index for index, name in enumerate(pattern.split(b"/")) if glob.has_magic(name))
    start = next(indexes, -1) if is_nested else -1
    return [
        (xxhash.xxh3_64_intdigest(b"/".join(path.split(b"/")[start:])), path)
        for path in glob.iglob(pattern, recursive=True)
    ]


def _get_change_time(path: bytes) -> int:
    """Return when `path` or its target was last modified or renamed."""
    return max(os.stat(path).st_ctime_ns, os.lstat(path).st_ctime_ns)
