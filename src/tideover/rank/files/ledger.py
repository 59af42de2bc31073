"""Interprets a rank's system calls as reads of inputs, and as writes and reads of its own files."""

import collections
import contextlib
import importlib.util
import os
import re
import stat
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from tideover.errors import ProgramError
from tideover.rank.failures import DivergenceError
from tideover.rank.files.fingerprints import Fingerprint
from tideover.rank.files.input_files import InputFiles
from tideover.rank.files.kept_files import FileChange, WriteJournal
from tideover.rank.files.messages import REPLICA_NAME
from tideover.rank.files.original_inputs import OriginalInputs, read_contents
from tideover.rank.files.outside_logs import LogRecord, OutsideLogs
from tideover.rank.files.outside_writes import PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE
from tideover.rank.files.presence import PresenceChange, TestedPaths
from tideover.rank.files.record import FileRecord, hash_name_pattern, hash_path, hash_series
from tideover.rank.files.renamed_files import remove_earlier_paths
from tideover.rank.files.scope import FileScope
from tideover.rank.files.step_directories import StepDirectories
from tideover.rank.files.system_call_filter import WRITE_FLAGS, FileRequest
from tideover.rank.files.temporary_files import TemporaryFiles
from tideover.rank.files.written_files import WrittenFiles
from tideover.real_paths import resolve_path

# NetCDF and HDF5 open a file and read its magic number before they truncate it.
_MAX_PROBE_BYTES = 256
_TAIL_BYTES = 256
# An input or a log that every step opens is examined only this often, and before each checkpoint.
_EXAMINATION_SECONDS = 0.25
# To describe a version, these read every file of the repository whose timestamp has changed.
_VERSION_CONTROL_COMMANDS = (b"git\n", b"hg\n", b"svn\n", b"svnversion\n", b"jj\n")
# The C library asks these for the names of users.
_NAME_SERVICE_SOCKET = re.compile(rb"/.*/(nscd|sss|userdb)/")

Proceed = Callable[[bytes | None], None]
"""Lets a call start. With a path, an open returns that file instead."""


class _Update(NamedTuple):
    """A file that was opened for reading and writing, as Fortran opens every file.

    Attributes:
        tail: The last bytes that it had, if the open allows that it is a log.
    """

    real_path: bytes
    size: int
    tail: bytes | None


class FileLedger:
    """Applies the rules to one process and its children. Violations raise `ProgramError`.

    Without `is_strict`, nothing raises `DivergenceError`.
    """

    def __init__(
        self,
        scope: FileScope,
        inputs: InputFiles,
        writes: WrittenFiles,
        logs: OutsideLogs,
        temporary_files: TemporaryFiles,
        *,
        is_strict: bool,
    ) -> None:
        self._scope, self._inputs, self._writes, self.logs = scope, inputs, writes, logs
        self.temporary_files = temporary_files
        self._is_strict = is_strict
        self.journal = WriteJournal()
        self.new_versions: dict[int, Fingerprint] = {}
        self._tested_paths = TestedPaths(scope)
        self._directories = StepDirectories(scope)
        self._step = -1
        self._restored_step: int | None = None
        self._is_restored = self._has_returned = self._has_late_program = False
        self._new_inputs: set[bytes] = set()
        self._read_counts: collections.Counter[bytes] = collections.Counter()  # In set-up.
        self._diagnoses: dict[bytes, str] = {}
        self._updates: dict[bytes, _Update] = {}
        # A path whose reads may be a probe, and the reader's count of bytes before them.
        self._probe = (b"", 0)
        # Until when an open with this path and these flags tells nothing new.
        self._expiry_times: dict[tuple[bytes, int], float] = {}

    @property
    def record(self) -> FileRecord:
        return FileRecord(
            self._inputs.record,
            self._writes.record,
            logs=self.logs.record,
            temporary_files=self.temporary_files.record,
            removed_files=self.temporary_files.removed_files,
            directories=self._directories.record,
            presence=self._tested_paths.record,
        )

    @property
    def checks_listings(self) -> bool:
        """Whether `observe` needs the opens of directories. Any thread may ask."""
        return self.temporary_files.checks_listings or self._directories.has_missing_files

    @property
    def has_logs(self) -> bool:
        """Whether the process may have buffered data for a log or a temporary file."""
        files = self.temporary_files
        return bool(self.logs.record.sizes) or files.has_setup_copies or not files.is_idle

    @property
    def has_pending_checks(self) -> bool:
        """Whether `end_step` must be called."""
        return bool(self._diagnoses or self._updates or self.journal.has_erased_logs)

    @property
    def is_idle(self) -> bool:
        """Whether only a further call can change the record or the result of `check_inputs`."""
        return self._inputs.is_idle and self.logs.is_idle and self.temporary_files.is_idle

    @property
    def _is_model_exiting(self) -> bool:
        return self._has_returned and self._scope.is_compiled

    def can_skip(self, request: FileRequest) -> bool:
        """Return whether `observe` is needless. It does no I/O, and any thread may call it."""
        if request.is_exec and self._is_model_exiting:
            return False
        for path in request.paths:
            if request.action == "open":
                if self._expiry_times.get((path, request.flags), 0) > time.monotonic():
                    return True
                if path.endswith(b".pyc"):
                    path = path.replace(b"/__pycache__/", b"/")
            if not self._scope.is_ignored(_get_scope_path(request, path)):
                return False
        return True

    def observe(self, request: FileRequest, step: int, proceed: Proceed) -> None:
        """Observe a call before its execution. `proceed` may be called to let it start early."""
        self._enter_step(step)
        paths = [_normalise(path) for path in request.paths]
        if self._is_model_exiting:
            is_change = request.action != "open" or request.flags & WRITE_FLAGS
            changed_paths = [_get_scope_path(request, path) for path in paths if is_change]
            targets = map(self._scope.follow_links, changed_paths)
            self._has_late_program |= request.is_exec
            if any(map(self._scope.includes, targets)):
                self._writes.record.has_late_effects = True
        if request.flags & (os.O_DIRECTORY | os.O_PATH):
            if paths and not request.flags & os.O_PATH:
                self._observe_directory(request, resolve_path(paths[0]))
            return
        if request.action == "open" and paths:
            self._observe_open(request, self._scope.follow_links(paths[0]), proceed)
            return
        self._expiry_times.clear()
        is_source_created = False
        for index, path in reversed(list(enumerate(paths))):
            if not self._scope.includes(_get_scope_path(request, path)):
                continue
            directory, name = os.path.split(path)
            real_path = os.path.join(os.path.realpath(directory), name)
            if self._scope.is_excluded(real_path):
                continue
            if not (self._writes.is_unique(real_path) or self._scope.is_optional(real_path)):
                self._tested_paths.observe_change(real_path, is_new_directory=bool(request.mode))
            if request.action == "create":
                self._observe_creation(request.mode, real_path)
                continue
            if self._scope.is_hidden(path):
                self._observe_hidden_write(path, real_path)
                continue
            if index:
                self.temporary_files.observe_rename(real_path, resolve_path(paths[0]))
            if index and self._is_strict:
                self._check_move(path, real_path, paths[0])
            elif self.temporary_files.diagnose_read(real_path) and not os.path.lexists(path):
                self._diagnoses.pop(path, None)  # The earlier read has failed.
            if request.action == "remove" and self._scope.is_temporary(real_path):
                remove_earlier_paths(real_path)
            self.temporary_files.observe_write(real_path, step, is_replaced=True)
            self.journal.replace(real_path)
            self.logs.end_log(real_path)
            if self._has_returned:
                continue
            if request.action == "remove" or index:
                self._directories.remove_path(real_path)
                self._writes.remove(real_path, is_rename=index > 0)
                is_source_created = self.temporary_files.pop_created_path(real_path)
            else:
                self._observe_new_file(real_path, is_created=is_source_created)
                self._check_input_write(path, real_path)
                self._writes.overwrite(real_path, is_append=False, is_readable=False)

    def observe_connection(self, request: FileRequest) -> None:
        """A program that a model starts after its last step may send mail or submit a job."""
        if self._has_late_program and not any(map(_NAME_SERVICE_SOCKET.match, request.paths)):
            with contextlib.suppress(OSError):
                if b"/libmpi" in Path(f"/proc/{request.thread_id}/maps").read_bytes():
                    return
            self._writes.record.has_late_effects = True

    def serve_original(
        self, request: FileRequest, originals: OriginalInputs, send: Callable[[bytes], bool]
    ) -> bool:
        """Return whether `send` has answered a read in set-up with an input's original content."""
        is_read = request.action == "open" and not request.flags & WRITE_FLAGS
        if not (is_read and request.paths and self._is_strict):
            return False
        version = originals.find_changed(path := _normalise(request.paths[0]))
        if version is None or not send(version[0]):
            return False
        originals.report_change(path)
        self._inputs.add_version(path, version[1])
        return True

    def get_bootstrap_record(self) -> FileRecord:
        """Return `record` with the contents of set-up's small inputs."""
        record = self.record
        record.contents = read_contents(record.inputs, self._writes) if self._is_strict else {}
        return record

    def end_step(self) -> None:
        """Decide what the step's ambiguous calls were."""
        updates, self._updates = self._updates, {}
        for path, update in updates.items():
            if _is_appended(path, update):
                self._retract_read(path)
                self._observe_append(update.real_path, update.size)
                self._add_fortran_log(update.real_path, update.size)
            elif path in self._inputs and not self._inputs.is_unchanged(path):
                if self._step > 0:
                    self._check_input_write(path, update.real_path)
                    continue
                # Another process's set-up must leave the same content.
                self._inputs.add(path, 0, is_setup=False)
                self.journal.replace(update.real_path)
                self._writes.overwrite(update.real_path, is_append=False, is_readable=False)
                self._writes.is_scratch(update.real_path)
        diagnoses, self._diagnoses = self._diagnoses, {}
        if diagnoses and self._is_strict:
            raise DivergenceError(next(iter(diagnoses.values())))

    def check_open_files(self, files: list[tuple[bytes, bool]]) -> None:
        """Check the paths that are open for writing at `job.run`, and whether for appending."""
        for path, is_append in files:
            self._writes.check_open_file(path, is_append=is_append)

    def take_changes(self) -> list[FileChange]:
        """Return the changes of the files on this node's disk, except temporary files."""
        return [
            change
            for change in self.journal.take_changes()
            if not (self._writes.is_unique(change.path) or self._scope.is_temporary(change.path))
        ]

    def allow_growth(self, real_paths: list[bytes]) -> None:
        """Note the inputs that set-up has left open before their end."""
        self._inputs.allow_growth(real_paths)

    def refuse_growth(self, paths: list[bytes]) -> None:
        """Note the inputs on whose end a step's result depends."""
        self._inputs.record.growing_paths.difference_update(paths)

    def add_test_results(self, results: dict[bytes, bool], step: int) -> None:
        """Note whether the paths for which `step` has tested existed."""
        self._tested_paths.add_results(results, step, self._writes)

    def list_presence_changes(self) -> list[PresenceChange]:
        """Return the paths that have appeared or vanished between the tests of two steps."""
        return self._tested_paths.list_changes() if self._is_strict else []

    def list_written_hashes(self) -> list[int]:
        """Return `hash_path` of the files that steps have written, and the `own_patterns`.

        The latter include the files of set-up.
        """
        record, patterns = self._writes.record, self._tested_paths.record.own_patterns
        return [*record.step_files, *patterns, *map(hash_series, record.setup_paths)]

    def add_lookups(self, patterns: list[bytes]) -> None:
        """Note what set-up has looked for; see `LookupRecorder`."""
        self._inputs.add_lookups(patterns)

    def check_searches(self, patterns: list[bytes], step: int) -> None:
        """Observe the program's own searches of the current directory."""
        self._enter_step(step)
        for pattern in patterns if self._is_strict else ():
            self._directories.observe_search(pattern, has_returned=self._has_returned)

    def check_temporary_searches(self, patterns: list[bytes], step: int) -> None:
        """Observe the searches of a `GlobFilter`."""
        self._enter_step(step)
        for pattern in patterns if self._is_strict else ():
            self.temporary_files.check_search(pattern)

    def exempt_sources(self, paths: list[bytes]) -> None:
        """Note the files that set-up has copied to the output. A restore brings back the copies."""
        counts = collections.Counter(paths)
        self._inputs.exempt_paths(path for path in paths if counts[path] == self._read_counts[path])

    def finish_setup(self, original: FileRecord | None) -> None:
        """Note the end of step 0. `original` is the record of the set-up that it replays."""
        self._writes.finish_setup()
        self._inputs.finish_setup(self._writes.record.setup_paths)
        self.temporary_files.finish_setup(self._writes.record.setup_paths)
        if original:
            self.temporary_files.pair_setup_files(original.writes.setup_paths)

    def start_steps(self) -> None:
        """Note that all ranks have finished step 0."""
        self._inputs.start_steps()
        self.temporary_files.start_steps()
        if not self._is_restored:
            self.logs.end_repetitions(is_setup_only=True)

    def finish_steps(self, step: int) -> None:
        """Note the return of `job.run` before `step`."""
        self._has_returned = True
        self.logs.remove_attributes()
        if self._is_strict:
            self.temporary_files.finish_steps()
            self.new_versions = self._inputs.list_new_versions(self._writes)
        self._expiry_times.clear()
        if step != self._restored_step:  # Otherwise the code after `job.run` may be repeated.
            self.logs.end_repetitions()

    def check_versions(self, versions: dict[int, Fingerprint]) -> None:
        """Compare the inputs with the `new_versions` of all ranks."""
        self._inputs.check_versions(versions, self._writes)

    def forward_lines(self) -> None:
        """Complete the outside logs."""
        self.logs.forward_lines()

    def begin_launch(self) -> None:
        """Note the start of a compiled model's process."""
        self._inputs.begin_launch()
        self.journal.select_local_files(b"")  # Its current directory is the output directory.

    def end_launch(self) -> None:
        """Note that process's first boundary."""
        if self._is_strict:
            self._inputs.end_launch(self._writes)

    def check_inputs(self) -> None:
        """Check the inputs that were in use since the last call."""
        self._expiry_times.clear()
        self.logs.save()
        self.temporary_files.save()
        if self._is_strict:
            self._inputs.check_used_files()

    def restore(self, original: FileRecord | None, step: int) -> None:
        """Continue from a piece at `step`. Forget the interrupted step."""
        self._is_restored, self._restored_step = True, step
        self._expiry_times.clear()
        self._updates.clear()
        self._diagnoses.clear()
        self.journal.discard_changes()
        self._step = -1  # The next call begins a step, even if that is the interrupted one.
        if original is not None:
            self.temporary_files.pair_setup_files(original.writes.setup_paths)
            self._writes.restore(original.writes)
            self._directories.restore(original.directories)
            self._tested_paths.restore(original.presence, original.logs.saved_ns)
            if self._is_strict:
                self._inputs.restore(original.inputs, original.writes.setup_paths, self._writes)
        self.temporary_files.restore(
            original.temporary_files if original else [],
            step,
            original.removed_files if original else [],
        )
        self.logs.restore(original.logs if original else LogRecord(), self._may_repeat_lines)

    def _enter_step(self, step: int) -> None:
        if step != self._step:
            self._step, self._probe = step, (b"", 0)
            self._writes.begin_step(step)
            self._new_inputs.clear()
            self._directories.begin_step()
            self.temporary_files.merges.begin_step()

    def _observe_creation(self, mode: int, real_path: bytes) -> None:
        """Only a directory has a `mode`."""
        is_new = not os.path.lexists(real_path)
        if mode == PRIVATE_DIRECTORY_MODE and is_new:
            self._add_unique_path(real_path)
        elif mode and not self._scope.is_compiled:
            if is_new:
                self._writes.add_directory(real_path)
            if self._step <= 0 and not os.path.islink(real_path):
                self.temporary_files.add_root(real_path, is_shared=True)
        if self.temporary_files.includes(real_path):
            self.temporary_files.observe_write(real_path, self._step, is_replaced=False)

    def _observe_new_file(self, real_path: bytes, *, is_created: bool = True) -> None:
        self.temporary_files.mark_new_file(real_path, self._step)
        self.temporary_files.mark_process_file(real_path, self._step, is_created=is_created)
        is_saved = self._scope.is_temporary(real_path) or self.temporary_files.is_private(real_path)
        if self._step > 0 and not (
            self._scope.is_compiled or is_saved or real_path in self._writes
        ):
            self._directories.add_file(real_path)

    def _observe_directory(self, request: FileRequest, real_path: bytes) -> None:
        if not self._scope.includes(real_path):
            return
        if request.flags & os.O_TMPFILE == os.O_TMPFILE:
            self.temporary_files.add_unnamed_file(real_path)
        elif self._is_strict and _read_command(request.thread_id) != b"rm\n":
            # `shutil.rmtree` omits O_DIRECTORY.
            self.temporary_files.check_listing(real_path)
            self._directories.observe_listing(real_path, has_returned=self._has_returned)

    def _observe_open(self, request: FileRequest, path: bytes, proceed: Proceed) -> None:
        flags, access_mode = request.flags, request.flags & os.O_ACCMODE
        if access_mode == os.O_RDONLY and path.endswith(b".pyc"):
            with contextlib.suppress(ValueError):  # Another node may read the source instead.
                path = os.fsencode(importlib.util.source_from_cache(os.fsdecode(path)))
        if not self._scope.includes(path):
            return
        real_path = resolve_path(path)
        if self._scope.is_excluded(real_path):
            return
        if _read_command(request.thread_id) in (*_VERSION_CONTROL_COMMANDS, REPLICA_NAME + b"\n"):
            return
        is_hidden = self._scope.is_hidden(path)
        if access_mode == os.O_RDONLY:
            if not (is_hidden and self._writes.is_step_file(real_path)):
                self._observe_read(request, path, real_path, proceed)
            return
        if is_hidden:
            self._observe_hidden_write(path, real_path)
            return
        try:
            status = os.stat(path)
        except OSError:
            status = None
        is_failing = flags & os.O_EXCL if status else not flags & os.O_CREAT
        if is_failing or (status and not stat.S_ISREG(status.st_mode)):
            return
        is_append, is_readable = bool(flags & os.O_APPEND), access_mode == os.O_RDWR
        if flags & os.O_TRUNC or status is None:
            self.logs.end_log(real_path)
        if flags & os.O_EXCL and request.mode == PRIVATE_FILE_MODE:
            self._add_unique_path(real_path)
        is_replaced = bool(flags & os.O_TRUNC) or not (status or is_append)
        if diagnosis := self.temporary_files.diagnose_read(real_path):
            if is_replaced and (is_readable or status is None):
                self._diagnoses.pop(path, None)  # The earlier read was a probe, or has failed.
            elif is_readable:
                self._diagnoses[path] = diagnosis
        self.temporary_files.observe_write(real_path, self._step, is_replaced=is_replaced)
        size = status.st_size if status and not flags & os.O_TRUNC else 0
        if self._has_returned:
            if is_append:
                self.journal.append(real_path, None, is_erased=False)
                self._observe_log(request, real_path, size, proceed)
            else:
                self.journal.replace(real_path)
        elif status is None or flags & os.O_TRUNC or not (status.st_size or is_append):
            if is_readable and path == self._probe[0]:
                read_bytes = _count_read_bytes(request.thread_id) - self._probe[1]
                if read_bytes <= _MAX_PROBE_BYTES:
                    self._retract_read(path)
            self._updates.pop(path, None)
            self._expiry_times.clear()
            self._check_input_write(path, real_path)
            is_append &= not flags & os.O_TRUNC
            self._observe_new_file(real_path)
            self._writes.overwrite(real_path, is_append=is_append, is_readable=is_readable)
            if is_append:
                self.journal.append(real_path, 0, is_erased=False)
                self._observe_log(request, real_path, size, proceed)
            else:
                self.journal.replace(real_path)
        elif is_append or not is_readable:
            self._check_input_write(path, real_path)
            self._observe_append(real_path, status.st_size)
            if not is_append:
                self.journal.replace(real_path)
            elif self._observe_log(request, real_path, size, proceed) and (
                self._writes.is_log(real_path) and not self._writes.is_erased(real_path)
            ):
                self._skip_repetitions(request)
        elif flags & os.O_CREAT and (
            substitute := self._select_fortran_substitute(real_path, size)
        ):
            self._observe_append(real_path, size)
            proceed(substitute)
        else:
            self._writes.check_conflict(real_path, is_destructive=False)
            is_input = path in self._inputs and not (
                real_path in self._writes or path in self._updates
            )
            if is_input and self._is_strict and self._step > 0:
                self._inputs.check_open(path, request.thread_id)
            tail = _read_tail(path, status.st_size) if flags & os.O_CREAT else None
            self._updates.setdefault(path, _Update(real_path, status.st_size, tail))
            self._observe_read(request, path, real_path, lambda _: None)

    def _observe_log(
        self, request: FileRequest, real_path: bytes, size: int, proceed: Proceed
    ) -> bool:
        """Observe an open with `O_APPEND`. Return False if it gets a substitute."""
        if self.temporary_files.is_private(real_path):
            return True
        self.logs.observe_append(real_path, size, may_repeat=self._may_repeat_lines(real_path))
        path = self.logs.select_file(real_path, is_readable=bool(request.flags & os.O_RDWR))
        if path != real_path:
            proceed(path)
        return path == real_path

    def _add_fortran_log(self, real_path: bytes, size: int) -> None:
        """gfortran omits `O_APPEND`, so only the first append shows that a file is a log."""
        if not (self._scope.is_compiled or self.temporary_files.is_private(real_path)):
            self.logs.observe_append(real_path, size, may_repeat=False)

    def _select_fortran_substitute(self, real_path: bytes, size: int) -> bytes | None:
        if self._scope.is_compiled or real_path not in self.logs.record.sizes:
            return None
        self._add_fortran_log(real_path, size)
        path = self.logs.select_file(real_path, is_readable=True)
        return None if path == real_path else path

    def _may_repeat_lines(self, real_path: bytes) -> bool:
        """A log with a copy in the output directory needs all lines, since the copy rolls back."""
        is_copied = self._is_restored and self.journal.is_local(real_path)
        return not (is_copied or self._writes.is_recreated(real_path))

    def _add_unique_path(self, real_path: bytes) -> None:
        self._writes.add_unique_path(real_path)
        if not self._scope.is_hidden(real_path):
            self.temporary_files.add_root(real_path)

    def _check_move(self, path: bytes, real_path: bytes, target: bytes) -> None:
        """A rename into the output directory makes the contents a result, as a read does."""
        is_beside = os.path.dirname(path) == os.path.dirname(target)
        if diagnosis := self.temporary_files.diagnose_read(real_path, is_merge=not is_beside):
            raise ProgramError(diagnosis)
        if os.path.isdir(real_path):
            self.temporary_files.check_directory(real_path)
        if self._is_inexact_log(real_path) and not self._scope.includes(target):
            raise ProgramError(self._describe_log_use("the program moves", path))

    def _is_inexact_log(self, real_path: bytes) -> bool:
        is_restored_log = self._is_restored and self._writes.is_log(real_path)
        return is_restored_log and not self.temporary_files.is_restored(real_path)

    def _describe_log_use(self, use: str, path: bytes) -> str:
        return (
            f"{use} {self._scope.describe(path)}, to which steps appended outside "
            "job.output_directory, so a fault may have repeated or lost lines. Write it below "
            "job.output_directory" + self._scope.describe_exemption(path)
        )

    def _observe_append(self, real_path: bytes, size: int) -> None:
        self._writes.append(real_path)
        self.journal.append(real_path, size, is_erased=self._writes.is_erased(real_path))

    def _observe_hidden_write(self, path: bytes, real_path: bytes) -> None:
        """A library may update its cache at any time, so such a file is no input."""
        self._inputs.remove(path)
        if self.temporary_files.is_private(real_path):
            self.temporary_files.observe_write(real_path, self._step, is_replaced=True)
        if self._step > 0:
            self._writes.record.step_files[hash_path(real_path)] = self._step

    def _observe_read(
        self, request: FileRequest, path: bytes, real_path: bytes, proceed: Proceed
    ) -> None:
        files = self.temporary_files
        if diagnosis := files.diagnose_read(real_path) or files.merges.diagnose_read(path):
            self._diagnoses[path] = diagnosis
        if self._step < 0:
            self._read_counts[path] += 1
        is_written = real_path in self._writes
        if self._writes.record.step_files.get(hash_path(real_path), self._step) != self._step:
            self._directories.check_read(real_path)
        if self._has_returned and is_written:
            if self._is_inexact_log(real_path):
                self._diagnoses[path] = self._describe_log_use("the code after job.run reads", path)
            return
        is_scratch = is_written and self._writes.is_scratch(real_path)
        is_incomplete = self._step <= 0 and path in self._inputs.record.generated_paths
        if path in self._inputs and not (is_scratch or is_incomplete):
            if self._is_strict and path not in self._updates:
                self._inputs.check_open(path, request.thread_id)
                self._skip_repetitions(request)
            return
        if self._has_returned:
            return
        if path != self._probe[0]:
            self._probe = path, _count_read_bytes(request.thread_id)
        if is_written and (diagnosis := self._writes.diagnose_read(real_path)):
            if os.path.isfile(path):
                self._diagnoses.setdefault(path, diagnosis)
            return
        if self._writes.record.step_files.get(hash_path(real_path)) == self._step:
            self._inputs.record.cache_names.add(hash_name_pattern(path))
        if not is_scratch:
            proceed(None)
            self._inputs.add(path, request.thread_id, is_setup=self._step <= 0)
            if self._step >= 0 and path in self._inputs and not path.endswith(b".py"):
                self._inputs.record.growing_paths.add(path)
            self._new_inputs.add(path)
            if real_path in self._writes.record.setup_paths:
                self._inputs.record.generated_paths.add(path)

    def _skip_repetitions(self, request: FileRequest) -> None:
        if self._step > 0:
            key = request.paths[0], request.flags
            self._expiry_times[key] = time.monotonic() + _EXAMINATION_SECONDS

    def _retract_read(self, path: bytes) -> None:
        self._probe = (b"", 0)
        self._diagnoses.pop(path, None)
        if path in self._new_inputs:
            self._inputs.remove(path)

    def _check_input_write(self, path: bytes, real_path: bytes) -> None:
        if self._step <= 0 or not self._is_strict or path not in self._inputs:
            return
        # On a node with another disk, a step may fill its cache again.
        if os.path.exists(path) or not self._writes.is_step_file(real_path):
            raise DivergenceError(
                f"step {self._step} writes {self._scope.describe(path)}, which the program has "
                "read, outside job.output_directory, so a rollback would read the new content. "
                "Keep the data in the state or below job.output_directory"
                + self._scope.describe_exemption(path)
            )


def _normalise(path: bytes) -> bytes:
    # The parent of a symbolic link is that of its target.
    directory, separator, name = path.rpartition(b"/../")
    if separator:
        path = os.path.join(os.path.realpath(directory + b"/.."), name.lstrip(b"/"))
    return os.path.normpath(b"/" + path.lstrip(b"/"))


def _get_scope_path(request: FileRequest, path: bytes) -> bytes:
    """A directory is the user's if its files are, as in /dev/shm."""
    return path + b"/_" if request.action == "create" and request.mode else path


def _read_command(thread_id: int) -> bytes:
    try:
        return Path(f"/proc/{thread_id}/comm").read_bytes()
    except OSError:
        return b""


def _count_read_bytes(thread_id: int) -> int:
    try:
        return int(Path(f"/proc/{thread_id}/task/{thread_id}/io").read_bytes().split()[1])
    except OSError:
        return 0


def _read_tail(path: bytes, end: int) -> bytes | None:
    try:
        with open(path, "rb", buffering=0) as file:
            return os.pread(file.fileno(), min(end, _TAIL_BYTES), max(0, end - _TAIL_BYTES))
    except OSError:
        return None


def _is_appended(path: bytes, update: _Update) -> bool:
    if update.tail is None or _read_tail(path, update.size) != update.tail:
        return False
    return os.path.getsize(path) > update.size
