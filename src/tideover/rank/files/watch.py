"""A rank's side of the file monitor."""

import contextlib
import ctypes
import io
import mmap
import os
import signal
import socket
import threading
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from tideover.checks import Check
from tideover.console import print_message
from tideover.errors import ProgramError
from tideover.output.open_files import list_writable_files
from tideover.rank.audit_hooks import add_audit_handler
from tideover.rank.failures import DivergenceError
from tideover.rank.files import messages
from tideover.rank.files.accesses import Access
from tideover.rank.files.kept_files import FileKeeper
from tideover.rank.files.log_rotation import suppress_repeated_rotations
from tideover.rank.files.lookups import LookupRecorder
from tideover.rank.files.messages import HAS_PENDING_CHECKS, IS_RECORD_CURRENT, STEP, Command
from tideover.rank.files.open_logs import OpenLogs, reopen_logs, seek_to_end
from tideover.rank.files.presence import PresenceChange
from tideover.rank.files.renamed_files import GlobFilter
from tideover.rank.files.setup_directories import accept_existing_directories
from tideover.rank.files.setup_identifiers import Identifiers, find_identifiers
from tideover.rank.files.signal_restarts import restart_filtered_calls
from tideover.rank.files.spooled_files import SpooledFiles
from tideover.rank.files.step_lookups import StepLookups
from tideover.rank.files.system_call_filter import FileRequest, install_filter
from tideover.rank.files.temporary_handles import report_handle_uses
from tideover.rank.messages import RankSpecification
from tideover.support.channel import create_socket_pair, receive_message, send_message
from tideover.system_calls import create_memory_file
from tideover.transport.messages import SETUP_STEP

_FILE_EVENTS = ("open", "os.remove", "os.rmdir", "os.rename", "os.mkdir")

_decoder = msgspec.msgpack.Decoder(messages.Reply)
_listeners: list[io.FileIO] = []


def _close_listeners() -> None:
    while _listeners:
        _listeners.pop().close()


# Registered at the import, to precede a rank's other handlers, which may open files.
os.register_at_fork(after_in_child=_close_listeners)


class FileWatch:
    """Has the monitor behind `registry` observe this process and its children.

    After a violation, every method raises its `ProgramError`.

    Attributes:
        lookups: A Python program starts it before set-up, and `check_open_files` stops it.
        is_filtered: The monitor sees the calls of native code and child processes too.
    """

    def __init__(self, registry: socket.socket, specification: RankSpecification) -> None:
        self._registry, self._specification = registry, specification
        self._lock = threading.RLock()
        self.lookups = LookupRecorder(specification.output_directory)
        self._step_lookups = StepLookups(specification.output_directory, self._check_search)
        self._glob_filter = GlobFilter(specification.output_directory, self._check_temporary_search)
        self._temporary_directory = b""
        self.is_filtered = self._is_calling = self._is_python = False
        self._record = b""
        self._keeper = FileKeeper(specification.output_directory, specification.rank)
        self._has_local_files = False
        self._logs, self._spooled_files = OpenLogs(), SpooledFiles()
        self._identifiers: Identifiers = {}
        self._pid = os.getpid()
        self._words = memoryview(bytearray(messages.SHARED_BYTES)).cast("q")

    def start(
        self,
        original_record: bytes,
        *,
        may_filter: bool,
        run_directories: Sequence[str] = (),
        tracks_listings: bool = False,
        tracked_directories: Sequence[str] = (),
        refuses_outside_writes: bool = False,
    ) -> None:
        """Call before the program starts a thread.

        Args:
            original_record: What `finish_setup` returned in the original, if this is a replay.
            may_filter: False if this process has a seccomp listener, since it can have only one.
            run_directories: Where a compiled model works. Only links out of them are observed.
            tracks_listings: Whether `take_searches` is used.
            tracked_directories: Those of the `AccessTracker`, if `take_accesses` is used.
            refuses_outside_writes: See `Register`.
        """
        specification, self._is_python = self._specification, not run_directories
        self._channel, monitor_end = create_socket_pair()
        descriptor = create_memory_file("tideover-files")
        os.ftruncate(descriptor, messages.SHARED_BYTES)
        self._words = memoryview(mmap.mmap(descriptor, messages.SHARED_BYTES)).cast("q")
        self._words[STEP] = SETUP_STEP
        text = ctypes.create_string_buffer(1)
        directories = (specification.output_directory, specification.staging_directory)
        registration = messages.Register(
            rank=specification.rank,
            pid=self._pid,
            address=ctypes.addressof(text),
            node_count=specification.rank_count // specification.group_size,
            excluded_directories=list(map(os.fsencode, directories)),
            run_directories=list(map(os.fsencode, run_directories)),
            original_record=original_record,
            is_strict=Check.FILES not in specification.ignored_checks,
            listed_directory=os.fsencode(directories[0]) if tracks_listings else None,
            tracked_directories=tuple(map(os.fsencode, tracked_directories)),
            ignored_patterns=specification.ignored_files,
            is_setup_repeated=specification.is_setup_repeated and not run_directories,
            job_id=specification.job_id,
            refuses_outside_writes=refuses_outside_writes,
        )
        with _exit_with_monitor():
            with self._registry, monitor_end:
                send_message(self._registry, registration, [monitor_end.fileno(), descriptor])
            obstacle = receive_message(self._channel, _decoder)[0].error
        os.close(descriptor)
        restart_filtered_calls()
        self._spooled_files.start()
        if self._is_python:
            accept_existing_directories(specification, lambda: self._words[STEP] <= 0)
        suppress_repeated_rotations(self._reopen_logs)
        if may_filter and obstacle is None:
            try:
                listener = install_filter(
                    includes_reads=True,
                    includes_listings=tracks_listings or bool(tracked_directories),
                    includes_queries=bool(tracked_directories),
                    includes_connections=bool(run_directories and not tracked_directories),
                    includes_access=not run_directories and specification.rank_count > 1,
                )
            except OSError as error:
                obstacle = f"seccomp's user notification is not available: {error.strerror}"
            else:
                self._call(Command("listen"), [listener])
                self._hold_listener(listener)
                self.is_filtered = True
                return
        if may_filter and specification.rank % specification.group_size == 0:
            print_message(
                f"warning: {obstacle}. So the files that native code (NetCDF, HDF5) or a child "
                "process opens are not checked; name such inputs with --input"
            )
        add_audit_handler(self._handle_audit_event)

    def raise_violation(self) -> None:
        """Raise the error of a violation, if there was one."""
        if self._words[HAS_PENDING_CHECKS] and os.getpid() == self._pid:
            self._call(Command("end_step"))

    def raise_refusal(self) -> None:
        """Like `raise_violation`, but without judging the calls of a step that did not end."""
        self._call(Command("get_violation"))

    def end_step(self, step: int) -> None:
        """Check `step`, and attribute later calls to the next."""
        if step == 0:
            self._spooled_files.stop()
        if results := self._step_lookups.take_results():
            record = msgspec.msgpack.encode(results)
            self._call(Command("add_test_results", step=step, record=record))
        if paths := self._step_lookups.take_whole_paths():
            self._call(Command("refuse_growth", patterns=paths))
        self.raise_violation()
        self._words[STEP] = step + 1

    def check_open_files(self) -> None:
        """Check the files that set-up has left open for writing."""
        self._spooled_files.roll_over()
        if patterns := self.lookups.stop():
            self._call(Command("add_lookups", patterns=patterns))
        if paths := self.lookups.list_archived_sources():
            self._call(Command("exempt_sources", patterns=paths))
        files = [file for file in list_writable_files("") if not file.is_deleted]
        open_files = [(os.fsencode(file.path), file.is_append) for file in files]
        self._call(Command("check_open_files", open_files=open_files))
        self._step_lookups.start()

    def allow_growth(self, real_paths: list[bytes]) -> None:
        """Accept appends to these inputs, which set-up has not read to their end."""
        if real_paths:
            self._call(Command("allow_growth", patterns=real_paths))

    def select_local_files(self, prefix: bytes) -> None:
        """Have `keep_files` copy what is written below `prefix`, or nothing if it is empty."""
        self._has_local_files = bool(prefix)
        self._call(Command("select_local_files", patterns=[prefix]))

    def keep_files(self) -> None:
        """Complete the outside logs, and copy the files on this node's disk to the output."""
        self._call_with_logs(Command("forward_lines"), is_optional=True)
        if self._has_local_files and os.getpid() == self._pid:
            self._call(Command("take_changes"))

    def note_identifiers(self, advance: object) -> None:
        """Call after step 0; see `find_identifiers`."""
        self._identifiers = find_identifiers(advance)

    def finish_setup(self) -> bytes:
        """Call after step 0. Return the record for the bootstrap log."""
        self._call_with_logs(Command("forward_lines"), is_optional=True)
        return self._call(Command("finish_setup"))

    def start_steps(self, advance: object = None) -> None:
        """Call when all ranks have finished step 0."""
        if self._identifiers:  # One that a restore has changed is no longer this process's own.
            items = find_identifiers(advance).items()
            own = dict(item for item in self._identifiers.items() if item in items)
            self._call(Command("add_identifiers", record=msgspec.msgpack.encode(own)))
        self._temporary_directory = self._call_with_logs(Command("start_steps"))
        if self._specification.is_setup_repeated and self._words[messages.HAS_LOGS]:
            self._filter_globs()

    def begin_launch(self, earlier_directories: Sequence[bytes] = ()) -> None:
        """Call before a compiled model's process starts; see `EarlierLaunches`."""
        self._call(Command("begin_launch", patterns=list(earlier_directories)))

    def end_launch(self) -> None:
        """Call at its first boundary, to check for inputs that have appeared or been removed."""
        self._call(Command("end_launch"))

    def take_searches(self) -> list[bytes]:
        """Return the patterns that the monitor has inferred from listings since the last call."""
        return msgspec.msgpack.decode(self._call(Command("take_searches")), type=list[bytes])

    def take_misses(self) -> tuple[list[bytes], list[bytes]]:
        """Return the result of `MissTracker.take_paths`."""
        if not self.is_filtered or os.getpid() != self._pid:
            return [], []
        data = self._call(Command("take_misses"))
        return msgspec.msgpack.decode(data, type=tuple[list[bytes], list[bytes]])

    def take_accesses(self) -> list[Access]:
        """Return the paths in the output directory that children have used since the last call."""
        if not self._words[messages.HAS_ACCESSES]:
            return []
        return msgspec.msgpack.decode(self._call(Command("take_accesses")), type=list[Access])

    def get_scratch_paths(self) -> list[bytes]:
        """Return the real paths that a model has created with `mkstemp` or `mkdtemp`."""
        return msgspec.msgpack.decode(self._call(Command("get_scratch_paths")), type=list[bytes])

    def set_scratch_paths(self, paths: list[bytes]) -> None:
        """Replace them by those of an image."""
        self._call(Command("set_scratch_paths", patterns=paths))

    def save(self) -> bytes:
        """Check the inputs that steps have used since the last call. Return a piece's record."""
        # With all cores busy, a call to the monitor takes longer than a zero-copy capture.
        if not self._words[IS_RECORD_CURRENT]:
            self._record = self._call(Command("check_inputs"))
        return self._record

    def restore(self, record: bytes, step: int) -> None:
        """Compare this process's inputs with a piece's `record`, and continue at `step`."""
        self._call_with_logs(Command("restore", record=record, step=step))
        self._step_lookups.clear()
        self._words[STEP] = step

    def finish_steps(self) -> dict[int, Any]:
        """Call before `job.run` returns. Return the ledger's `new_versions`."""
        self._step_lookups.stop()
        self._filter_globs()
        record = self._call_with_logs(Command("finish_steps"))
        return msgspec.msgpack.decode(record, type=dict[int, Any])

    def list_written_hashes(self) -> set[int]:
        """Return the result of that method of the ledger."""
        return msgspec.msgpack.decode(self._call(Command("list_written_hashes")), type=set[int])

    def list_presence_changes(self) -> list[PresenceChange]:
        """Return the paths that have appeared or vanished between the tests of two steps."""
        if not self.is_filtered:  # Native code or a child process may have changed them.
            return []
        data = self._call(Command("list_presence_changes"))
        return msgspec.msgpack.decode(data, type=list[PresenceChange])

    def check_versions(self, versions: dict[int, Any]) -> None:
        """Compare the inputs with the results of `finish_steps` on all ranks."""
        if versions:
            self._call(Command("check_versions", record=msgspec.msgpack.encode(versions)))

    def _check_search(self, pattern: bytes) -> None:
        if self._has_local_files and os.getpid() == self._pid:
            self._call(Command("check_searches", patterns=[pattern]))

    def _filter_globs(self) -> None:
        if self._temporary_directory and self._is_python:
            self._glob_filter.start(self._temporary_directory)

    def _check_temporary_search(self, pattern: bytes) -> None:
        if os.getpid() == self._pid and not self._is_calling:
            self._call(Command("check_temporary_searches", patterns=[pattern]))

    def _hold_listener(self, listener: int) -> None:
        """Without a listener, calls fail with ENOSYS between the monitor's death and this rank's.

        A child would outlive the rank, and its calls would wait for ever.
        """
        _listeners.append(io.FileIO(listener))

    def _call_with_logs(self, command: Command, *, is_optional: bool = False) -> bytes:
        """`command` needs flushed logs, and may begin or end the use of their substitutes."""
        has_logs = self._words[messages.HAS_LOGS] and os.getpid() == self._pid
        files = self._request(Command("list_open_logs")) if has_logs else messages.Reply()
        self._logs.flush_logs({*files.log_paths, *files.temporary_descriptors})
        record = self._call(command) if has_logs or not is_optional else b""
        if command.name == "restore":
            seek_to_end(files.temporary_descriptors)
        elif command.name == "finish_steps" and files.lost_open_paths:
            report_handle_uses(files.lost_open_paths)
            self.raise_violation()
        if files.log_paths and self.is_filtered:
            self._reopen_logs()
        return record

    def _reopen_logs(self) -> None:
        if os.getpid() == self._pid:
            reopen_logs(self._request(Command("list_open_logs")).log_paths)

    def _call(self, command: Command, descriptors: Sequence[int] = ()) -> bytes:
        return self._request(command, descriptors).record

    def _request(self, command: Command, descriptors: Sequence[int] = ()) -> messages.Reply:
        with self._lock, _exit_with_monitor():
            self._is_calling = True
            try:
                send_message(self._channel, command, descriptors)
                reply = receive_message(self._channel, _decoder)[0]
                self._keeper.copy_changes(reply.changes)
            finally:
                self._is_calling = False
        if reply.error is not None:
            raise (DivergenceError if reply.is_divergence else ProgramError)(reply.error)
        return reply

    def _handle_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in _FILE_EVENTS or os.getpid() != self._pid:
            return
        if event == "open":
            # The event lacks the mode, so every exclusive creation counts as mkstemp's.
            request = FileRequest("open", _resolve(arguments[0]), arguments[2], 0o600)
        elif event == "os.rename":
            source, target, source_directory, target_directory = arguments
            paths = _resolve(target, target_directory) + _resolve(source, source_directory)
            request = FileRequest("replace", paths)
        elif event == "os.mkdir":
            request = FileRequest("create", _resolve(arguments[0], arguments[2]), 0, arguments[1])
        else:
            request = FileRequest("remove", _resolve(*arguments))
        with self._lock:
            if request.paths and not self._is_calling:  # A finaliser may run during a call.
                thread_id = threading.get_native_id()
                try:
                    self._call(Command("observe", request._replace(thread_id=thread_id)))
                except ProgramError as error:
                    raise PermissionError(str(error)) from None


@contextlib.contextmanager
def _exit_with_monitor() -> Iterator[None]:
    """The monitor's death is a loss of the node, and must not become an error of the program."""
    try:
        yield
    except (EOFError, ConnectionError):
        os.kill(os.getpid(), signal.SIGKILL)


def _resolve(name: int | str | bytes | os.PathLike[str], directory: int = -1) -> list[bytes]:
    """Return the absolute path, or nothing if there is none. The program gets its own error."""
    if isinstance(name, int) or b"\0" in (path := os.fsencode(name)):
        return []
    try:
        base = os.readlink(b"/proc/self/fd/%d" % directory) if directory >= 0 else os.getcwdb()
    except OSError:
        return []
    return [os.path.join(base, path)]
