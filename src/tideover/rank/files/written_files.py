"""Notices that a file outside the output directory carries state, or has two writers.

Such a file neither rolls back nor moves, and a replacement runs set-up and step 0 while the
original still computes. Paths are real paths, and "set-up" includes step 0.
"""

import os
from pathlib import Path

from tideover.console import print_message
from tideover.errors import ProgramError
from tideover.rank.files.record import APPENDED, WriteRecord, hash_path
from tideover.rank.files.scope import FileScope
from tideover.system_calls import read_birth_time

_OUTSIDE = "outside job.output_directory"
# Up to this step an error costs little. Later, a log that set-up erases is copied instead.
_LAST_EARLY_STEP = 10


class WrittenFiles:
    """The files that one process and its children write.

    Args:
        original: The record of the rank's original process, if this one replays its set-up.
    """

    def __init__(self, scope: FileScope, original: WriteRecord | None) -> None:
        self.record = WriteRecord()
        self._scope, self._original = scope, original
        self._step = -1
        self._has_reported_log = False
        self._created_paths: set[bytes] = set()  # Created or truncated in the current step.
        self._removed_paths: set[bytes] = set()  # In set-up.
        self._unique_paths: set[bytes] = set()  # Named by mkstemp or mkdtemp.

    def __contains__(self, path: object) -> bool:
        return isinstance(path, bytes) and (
            path in self.record.setup_paths or self.is_step_file(path)
        )

    def begin_step(self, step: int) -> None:
        """Set the step of the following calls."""
        self._step = step
        self._created_paths.clear()

    def finish_setup(self) -> None:
        """Forget the temporary files that the set-up of any rank has removed."""
        locations = self.record.temporary_locations
        for path in [path for path in locations if not os.path.lexists(path)]:
            del locations[path]

    def add_unique_path(self, path: bytes) -> None:
        """Note that another process would give this file or directory another name."""
        self._unique_paths.add(path)

    def add_directory(self, path: bytes) -> None:
        """Observe the creation of a directory, which is thus no input that appears."""
        if self._step > 0:
            self.record.step_files[hash_path(path)] = self._step
        else:
            self.record.setup_paths.add(path)

    def overwrite(self, path: bytes, *, is_append: bool, is_readable: bool) -> None:
        """Observe the creation or truncation of `path`. Raise `ProgramError` to prevent it."""
        self.check_conflict(path, is_destructive=True)
        self._created_paths.add(path)
        if is_append:
            self._report_log(path)
        if self._step > 0:
            self.record.step_files[hash_path(path)] = APPENDED if is_append else self._step
            return
        self.record.setup_paths.add(path)
        if not is_append:
            self.record.truncated_paths.add(path)
        if self.is_unique(path) or (is_readable and self._step == 0):
            self.record.scratch_paths.add(path)
        elif self._scope.is_temporary(path):
            self.record.temporary_locations[path] = _read_location(path)

    def is_erased(self, path: bytes) -> bool:
        """Return whether another process's set-up would erase what this step appends to `path`."""
        is_erased = path in self.record.truncated_paths or path in self._removed_paths
        return is_erased and path not in self._created_paths and not self.is_unique(path)

    def is_recreated(self, path: bytes) -> bool:
        """Return whether set-up or the current step has created, truncated or removed `path`."""
        return any(
            path in paths
            for paths in (self.record.truncated_paths, self._removed_paths, self._created_paths)
        )

    def append(self, path: bytes) -> None:
        """Observe a write that keeps the content. Raise `ProgramError` to prevent it."""
        self.check_conflict(path, is_destructive=False)
        if path in self._created_paths:
            return
        if self.is_erased(path) and self._step <= _LAST_EARLY_STEP:
            raise self._create_erasure_error(path)
        self._report_log(path)
        if self._step > 0:
            self.record.step_files[hash_path(path)] = APPENDED
        else:
            self.record.setup_paths.add(path)

    def remove(self, path: bytes, *, is_rename: bool) -> None:
        """Observe the removal of a file or directory. Raise `ProgramError` to prevent it."""
        is_replaying = self._original is not None and self._step <= 0
        if is_rename and is_replaying and os.path.isdir(path) and not self.is_unique(path):
            raise self._create_conflict_error(path)
        self.check_conflict(path, is_destructive=True)
        self._unique_paths.discard(path)
        if self._step <= 0:
            self._removed_paths.add(path)
        self.record.step_files.pop(hash_path(path), None)

    def is_scratch(self, path: bytes) -> bool:
        """Observe a read of a written file. Return whether the same step or set-up wrote it."""
        if self._step <= 0 and path in self.record.truncated_paths:
            self.record.scratch_paths.add(path)
        return self._step <= 0 or path in self._created_paths

    def diagnose_read(self, path: bytes) -> str | None:
        """Return why a fault could change what this step reads from the written file `path`.

        Otherwise the file is an input from now on, such as a cache.
        """
        record, write_step = self.record, self.record.step_files.get(hash_path(path))
        if self._step <= 0:
            return None
        if path in self._created_paths:
            if path not in record.truncated_paths or path in record.scratch_paths:
                return None
            reason = "which every spare overwrites in its set-up or step 0"
        elif write_step is None and path in record.truncated_paths:
            return None
        elif write_step is not None and write_step > self._step:
            reason = "which a step wrote that was then rolled back"
        elif write_step == APPENDED or path in record.setup_paths or self.is_unique(path):
            reason = "which an earlier step wrote and which would not roll back or move"
        else:
            return None
        return (
            f"step {self._step} reads {self._scope.describe(path)} {_OUTSIDE}, {reason}. Keep the "
            "data in the state or below job.output_directory, and name scratch files with tempfile"
            + self._scope.describe_exemption(path)
        )

    def is_step_file(self, path: bytes) -> bool:
        """Return whether a step after step 0 has written `path`."""
        return hash_path(path) in self.record.step_files

    def is_log(self, path: bytes) -> bool:
        """Return whether steps have appended to `path`."""
        return self.record.step_files.get(hash_path(path)) == APPENDED

    def check_open_file(self, path: bytes, *, is_append: bool) -> None:
        """Raise `ProgramError` if `path` may not be open for writing when `job.run` is called."""
        if path not in self.record.truncated_paths and path not in self._removed_paths:
            return
        if self.is_unique(path) or self._scope.is_temporary(path):
            self.record.scratch_paths.add(path)
        elif is_append:
            raise self._create_erasure_error(path)
        else:
            raise ProgramError(
                f"{self._scope.describe(path)} is open for writing {_OUTSIDE}, and every spare "
                "would open it again while this rank writes it. Write output below "
                "job.output_directory, and open input files for reading only"
                + self._scope.describe_exemption(path)
            )

    def check_conflict(self, path: bytes, *, is_destructive: bool) -> None:
        """Raise `ProgramError` if a change of `path` could affect the original process."""
        if self._original is None or self._step > 0:
            return
        if path in self._original.scratch_paths:
            raise self._create_conflict_error(path)
        # A step of the original has removed this file, and would find it again.
        location = self._original.temporary_locations.get(path)
        is_removed = location and path not in self._removed_paths and not os.path.lexists(path)
        if is_removed and location == _read_location(path):
            raise self._create_conflict_error(path)
        if not is_destructive or not os.path.isfile(path) or os.path.islink(path):
            return
        # Any other file has content from the original's later steps.
        if path not in self._original.truncated_paths and path not in self.record.truncated_paths:
            raise self._create_conflict_error(path)

    def restore(self, original: WriteRecord) -> None:
        """Add what earlier processes wrote. A file that a rolled back step wrote stays written."""
        self._created_paths.clear()
        self.record.step_files = original.step_files | self.record.step_files

    def is_unique(self, path: bytes) -> bool:
        """Return whether `tempfile` has named `path` or a directory above it."""
        while path and path not in self._unique_paths:
            path = path.rpartition(b"/")[0]
        return bool(path)

    def _report_log(self, path: bytes) -> None:
        """A compiled model has no `job.output_directory` to show which of its files are output."""
        if self._scope.is_compiled and not self._has_reported_log:
            self._has_reported_log = True
            print_message(
                f"warning: the model appends to {self._scope.describe(path)}, outside its working "
                "directory, so a rollback may repeat records there. If it is output, give the "
                "model a relative path"
            )

    def _create_conflict_error(self, path: bytes) -> ProgramError:
        return ProgramError(
            f"it would overwrite or remove {self._scope.describe(path)}, which the rank's original "
            "process may be using. Name scratch files with the tempfile module, since every "
            "process of a rank draws the same random numbers in set-up, and write results to "
            "job.output_directory"
        )

    def _create_erasure_error(self, path: bytes) -> ProgramError:
        return ProgramError(
            f"set-up creates {self._scope.describe(path)} {_OUTSIDE}, so every spare would erase "
            "what later code adds to it. Write it below job.output_directory"
            + self._scope.describe_exemption(path)
        )


def _read_location(path: bytes) -> bytes:
    """Return a value that is equal for two processes only if `path` is one file for them."""
    try:
        status = os.stat(directory := os.path.dirname(path))
    except OSError:
        return b""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes()
    return b"%s %d %d %d" % (boot_id, status.st_dev, status.st_ino, read_birth_time(directory))
