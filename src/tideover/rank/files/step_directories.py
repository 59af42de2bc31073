"""Notices a merge of an outside directory whose earlier files have stayed on another disk."""

import fnmatch
import os

import msgspec

from tideover.errors import ProgramError
from tideover.rank.files.scope import FileScope
from tideover.system_calls import read_birth_time

# Some of the newest files are scratch, which a step removes again.
_SAMPLE_COUNT = 4


class DirectoryRecord(msgspec.Struct, array_like=True):
    """`names` are the newest files that steps have created. `missing_name` is on another disk."""

    identity: tuple[int, int]
    names: list[bytes] = []
    missing_name: bytes = b""


class StepDirectories:
    """Those in which a rank's steps create files. A merge is a listing that a read follows."""

    def __init__(self, scope: FileScope) -> None:
        self.record: dict[bytes, DirectoryRecord] = {}
        self.has_missing_files = False
        self._scope = scope
        self._listed_paths: set[bytes] = set()

    def begin_step(self) -> None:
        """Forget the listings."""
        self._listed_paths.clear()

    def add_file(self, path: bytes) -> None:
        """Observe the first write to the real path `path`."""
        directory, name = os.path.split(path)
        record = self.record.setdefault(directory, DirectoryRecord((0, 0)))
        record.identity = _identify_directory(directory)
        record.names = [*record.names, name][-_SAMPLE_COUNT:]

    def remove_path(self, path: bytes) -> None:
        """Observe the removal or the renaming of a file or a directory."""
        directory, name = os.path.split(path)
        self.record.pop(path, None)
        if record := self.record.get(directory):
            record.names = [item for item in record.names if item != name]

    def restore(self, original: dict[bytes, DirectoryRecord]) -> None:
        """Continue from a piece. In the same directory, the user may have removed files."""
        self.record, self._listed_paths = original, set()
        for directory, record in original.items():
            if record.identity != _identify_directory(directory):
                names = (
                    name for name in record.names if not os.path.lexists(directory + b"/" + name)
                )
                record.missing_name = record.missing_name or next(names, b"")
        self.has_missing_files = any(record.missing_name for record in original.values())

    def observe_listing(self, directory: bytes, *, has_returned: bool) -> None:
        """Raise `ProgramError` if no read can follow, because the directory has no step's file."""
        if directory + b"/" != self._scope.working_prefix:  # Imports list the current directory.
            self._add_listing(directory, has_returned=has_returned)

    def observe_search(self, pattern: bytes, *, has_returned: bool) -> None:
        """Like `observe_listing`, for a search of the program's own code."""
        directory, name_pattern = os.path.split(pattern)
        if record := self.record.get(directory):
            names = fnmatch.filter([*record.names, record.missing_name], name_pattern)
            if any(self._scope.includes(directory + b"/" + name) for name in names):
                # A plain listing may be for inputs, so only a read of a step's file counts.
                self._add_listing(directory, has_returned=has_returned and name_pattern != b"*")

    def _add_listing(self, directory: bytes, *, has_returned: bool) -> None:
        if record := self.record.get(directory):
            self._listed_paths.add(directory)
            paths = (directory + b"/" + name for name in record.names)
            if has_returned and not any(map(os.path.lexists, paths)):
                self.check_read(directory + b"/")

    def check_read(self, path: bytes) -> None:
        """Raise `ProgramError` if the step's file `path` is from an incomplete listing."""
        directory = os.path.dirname(path)
        record = self.record.get(directory) if directory in self._listed_paths else None
        if not (record and record.missing_name):
            return
        if not os.path.lexists(missing_path := directory + b"/" + record.missing_name):
            raise ProgramError(
                f"the program reads the files that it lists in {self._scope.describe(directory)}, "
                f"but {self._scope.describe(missing_path)} has stayed on the disk of the rank's "
                "earlier node. Write such files below job.output_directory"
                + self._scope.describe_exemption(directory)
            )


def _identify_directory(path: bytes) -> tuple[int, int]:
    try:
        return os.stat(path).st_ino, read_birth_time(path)
    except OSError:
        return 0, 0
