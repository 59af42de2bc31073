"""The file monitor: one process per node, with a ledger for each rank process.

It must be an ancestor of the ranks, because many systems let no other process read their memory.
The main thread answers the calls that need no decision, since a hand-over of the GIL costs more
than they do. Each rank has a thread for the others, which may wait for a file server.
"""

import contextlib
import mmap
import os
import queue
import select
import socket
import threading
import traceback
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import msgspec

from tideover.errors import ProgramError
from tideover.rank.failures import DivergenceError
from tideover.rank.files import messages
from tideover.rank.files.accesses import AccessTracker
from tideover.rank.files.earlier_launches import EarlierLaunches
from tideover.rank.files.file_origins import FileOrigins
from tideover.rank.files.fingerprints import Fingerprint, Fingerprints
from tideover.rank.files.former_paths import FormerPaths
from tideover.rank.files.input_files import InputFiles
from tideover.rank.files.ledger import FileLedger
from tideover.rank.files.listings import ListingTracker, MissTracker
from tideover.rank.files.original_inputs import OriginalInputs
from tideover.rank.files.output_requests import OutputRequests
from tideover.rank.files.outside_logs import OutsideLogs, get_substitute_directory
from tideover.rank.files.outside_writes import OutsideWriteCheck
from tideover.rank.files.record import FileRecord
from tideover.rank.files.scope import FileScope
from tideover.rank.files.system_call_filter import (
    FileRequest,
    answer_request,
    answer_with_content,
    answer_with_file,
    read_string,
    receive_request,
)
from tideover.rank.files.temporary_files import TemporaryFiles
from tideover.rank.files.written_files import WrittenFiles
from tideover.support.channel import receive_message, send_message

_register_decoder = msgspec.msgpack.Decoder(messages.Register)
_command_decoder = msgspec.msgpack.Decoder(messages.Command)
_record_decoder = msgspec.msgpack.Decoder(FileRecord)


def run_monitor(connection: socket.socket, arguments: Sequence[str]) -> None:
    """Serve the ranks that register, until `connection` ends. See `FileScope` for `arguments`."""
    with contextlib.suppress(EOFError):
        _Dispatcher(connection, FileScope(arguments, [])).run()


class _Dispatcher:
    """Receives from all listeners and channels."""

    def __init__(self, connection: socket.socket, scope: FileScope) -> None:
        self._connection, self._scope = connection, scope
        self._fingerprints: Fingerprints | None = None
        self._poller = select.poll()
        self._handlers: dict[int, Callable[[int], None]] = {}
        self._add_handler(connection.fileno(), self._register)

    def run(self) -> None:
        """Raise `EOFError` when the connection ends."""
        while True:
            for descriptor, events in self._poller.poll():
                self._handlers[descriptor](events)

    def _register(self, _: int) -> None:
        registration, descriptors = receive_message(self._connection, _register_decoder)
        self._fingerprints = self._fingerprints or Fingerprints(registration.node_count)
        session = _Session(registration, descriptors, self._scope, self._fingerprints)
        self._add_handler(session.channel.fileno(), partial(self._receive_command, session))

    def _receive_command(self, session: "_Session", _: int) -> None:
        try:
            command, descriptors = receive_message(session.channel, _command_decoder)
        except EOFError:
            self._remove_handler(session.channel.fileno())
            session.release(session.channel.close)
            return
        if command.name == "listen":
            session.add_listener(descriptors[0])
            self._add_handler(descriptors[0], partial(self._receive_request, session))
        session.submit_command(command)

    def _receive_request(self, session: "_Session", events: int) -> None:
        if events & select.POLLIN:
            if request := receive_request(session.listener):
                session.submit_request(request)
        elif events & select.POLLHUP:  # The rank and all its children have ended.
            self._remove_handler(session.listener)
            session.release(partial(os.close, session.listener))

    def _add_handler(self, descriptor: int, handler: Callable[[int], None]) -> None:
        self._handlers[descriptor] = handler
        self._poller.register(descriptor, select.POLLIN)

    def _remove_handler(self, descriptor: int) -> None:
        del self._handlers[descriptor]
        self._poller.unregister(descriptor)


class _Session:
    """Serves one rank process, and its children for as long as they live."""

    def __init__(
        self,
        registration: messages.Register,
        descriptors: list[int],
        scope: FileScope,
        fingerprints: Fingerprints,
    ) -> None:
        self._registration = registration
        self.channel = socket.socket(fileno=descriptors[0])
        self._words = memoryview(mmap.mmap(descriptors[1], messages.SHARED_BYTES)).cast("q")
        os.close(descriptors[1])
        scope = scope.exclude(
            _decode_paths(registration.excluded_directories),
            _decode_paths(registration.run_directories),
            registration.ignored_patterns,
        )
        self._original = _decode_record(registration.original_record)
        self._origins = FileOrigins(
            "" if scope.is_compiled else registration.job_id, registration.rank
        )
        self._ledger = FileLedger(
            scope,
            InputFiles(scope, fingerprints, registration.rank, registration.pid),
            WrittenFiles(scope, self._original.writes if self._original else None),
            OutsideLogs(
                get_substitute_directory(registration.excluded_directories[0]),
                registration.pid,
                is_repeated=registration.is_setup_repeated,
                origins=self._origins,
            ),
            TemporaryFiles(scope, registration.rank, registration.pid, self._origins),
            is_strict=registration.is_strict,
        )
        self._original_inputs = OriginalInputs(self._original, scope, fingerprints)
        directory = registration.listed_directory
        self._listings = ListingTracker(directory) if directory else None
        self._misses = MissTracker(directory) if directory else None
        directories = registration.tracked_directories
        self._accesses = AccessTracker(directories, registration.pid) if directories else None
        self._former_paths = FormerPaths(directories, registration.pid) if directories else None
        self._outside_writes = (
            OutsideWriteCheck(
                scope,
                registration.pid,
                f"{registration.job_id}/{registration.rank}".encode(),
                allows_temporary_files=not directories,
            )
            if directories or registration.refuses_outside_writes
            else None
        )
        self._earlier_launches = EarlierLaunches(scope, registration.pid)
        self._output = OutputRequests(registration.rank, directory) if directory else None
        self._error: ProgramError | None = None
        self._open_logs = messages.Reply()
        self.listener = -1
        self._descriptor_count = 1
        self._tasks: queue.SimpleQueue[Callable[[], object] | None] = queue.SimpleQueue()
        self._tasks.put(self._test_memory_access)
        threading.Thread(target=self._run_tasks, daemon=True).start()

    def add_listener(self, listener: int) -> None:
        self.listener = listener
        self._descriptor_count += 1

    def release(self, close: Callable[[], None]) -> None:
        """Close the channel or the listener after the waiting tasks. The thread ends with both."""
        self._tasks.put(self._forward_last_lines)
        self._tasks.put(close)
        self._descriptor_count -= 1
        if not self._descriptor_count:
            self._tasks.put(None)

    def submit_request(self, request: FileRequest) -> None:
        if request.action == "connect":
            self._tasks.put(partial(self._apply, partial(self._ledger.observe_connection, request)))
            self._tasks.put(partial(answer_request, self.listener, request, is_allowed=True))
            return
        if self._former_paths:
            request = self._former_paths.redirect(request)
        if self._accesses and self._accesses.observe(request):
            self._words[messages.HAS_ACCESSES] = True
        if self._misses and self._output and not self._output.is_shared:
            self._misses.observe(request, self._words[messages.STEP])
        if request.action in ("stat", "list"):
            answer_request(self.listener, request, is_allowed=True)
            return
        if self._listings:
            self._listings.observe(request, self._words[messages.STEP])
        is_write = self._outside_writes and self._outside_writes.is_candidate(request)
        is_write = is_write or self._earlier_launches.is_candidate(request)
        if request.flags & (os.O_DIRECTORY | os.O_PATH):
            is_unnamed = request.flags & os.O_TMPFILE == os.O_TMPFILE
            is_skipped = not (is_unnamed or self._ledger.checks_listings)
        else:
            is_skipped = not is_write and self._ledger.can_skip(request)
        answer = partial(answer_request, self.listener, request, is_allowed=True)
        if not is_skipped:
            answer = partial(self._answer_request, request, self._words[messages.STEP])
        if self._output and self._output.needs_preparation(request):
            self._tasks.put(partial(self._output.prepare, request, is_observed=True))
        elif is_skipped:
            answer()
            return
        self._tasks.put(answer)

    def submit_command(self, command: messages.Command) -> None:
        if command.name == "take_searches" and self._listings:  # Only this thread uses the tracker.
            patterns = msgspec.msgpack.encode(self._listings.take_patterns())
            self._tasks.put(partial(self._send, messages.Reply(record=patterns)))
        elif command.name == "take_misses" and self._misses:
            paths = msgspec.msgpack.encode(self._misses.take_paths())
            self._tasks.put(partial(self._send, messages.Reply(record=paths)))
        elif command.name == "take_accesses" and self._accesses:
            self._words[messages.HAS_ACCESSES] = False
            self._send(messages.Reply(record=msgspec.msgpack.encode(self._accesses.take_paths())))
        else:
            self._tasks.put(partial(self._answer_command, command))

    def _run_tasks(self) -> None:
        for task in iter(self._tasks.get, None):
            task()
            self._origins.write_values(lambda: not self._tasks.empty())

    def _forward_last_lines(self) -> None:
        with contextlib.suppress(OSError):  # The agent has removed the rank's directories.
            self._ledger.forward_lines()

    def _test_memory_access(self) -> None:
        try:
            read_string(self._registration.pid, self._registration.address)
            self._send(messages.Reply())
        except OSError as error:
            self._send(messages.Reply(f"cannot read the rank's memory: {error.strerror}"))

    def _answer_request(self, request: FileRequest, step: int) -> None:
        send = partial(answer_with_content, self.listener, request)
        if step <= 0 and self._ledger.serve_original(request, self._original_inputs, send):
            return
        is_answered = False

        def answer(is_allowed: bool = True) -> None:
            nonlocal is_answered
            if not is_answered:
                is_answered = True
                answer_request(self.listener, request, is_allowed=is_allowed)

        def proceed(substitute: bytes | None) -> None:
            nonlocal is_answered
            if substitute is not None:
                is_answered = answer_with_file(self.listener, request, substitute)
            answer()

        def observe() -> None:
            self._earlier_launches.check_request(request)
            if self._outside_writes and self._outside_writes.is_candidate(request):
                self._outside_writes.observe(request)
            if self._outside_writes and self._outside_writes.uses_scratch_file(request):
                return
            self._ledger.observe(request, step, proceed)
            if self._outside_writes:
                proceed(self._outside_writes.create_substitute(request))

        answer(self._apply(observe))
        if self._outside_writes:
            self._outside_writes.mark_new_directory()

    def _answer_command(self, command: messages.Command) -> None:
        if command.name not in (
            "listen",
            "get_violation",
            "take_changes",
            "get_scratch_paths",
            "list_written_hashes",
            "list_presence_changes",
        ):
            self._apply(partial(self._execute, command))
        if self._error is not None:
            self._send(messages.Reply(str(self._error), isinstance(self._error, DivergenceError)))
        elif command.name in ("finish_setup", "check_inputs"):
            is_current = command.name == "check_inputs" and self._ledger.is_idle
            has_open_files = self._outside_writes and self._outside_writes.has_open_files
            self._words[messages.IS_RECORD_CURRENT] = is_current and not has_open_files
            is_setup = command.name == "finish_setup"
            record = self._ledger.get_bootstrap_record() if is_setup else self._ledger.record
            self._send(messages.Reply(record=msgspec.msgpack.encode(record)))
        elif command.name == "list_written_hashes":
            hashes = self._ledger.list_written_hashes()
            self._send(messages.Reply(record=msgspec.msgpack.encode(hashes)))
        elif command.name == "list_presence_changes":
            data = msgspec.msgpack.encode(self._ledger.list_presence_changes())
            self._send(messages.Reply(record=data))
        elif command.name == "finish_steps":
            self._send(messages.Reply(record=msgspec.msgpack.encode(self._ledger.new_versions)))
        elif command.name == "start_steps":
            self._send(messages.Reply(record=self._ledger.temporary_files.directory))
        elif command.name == "list_open_logs":
            self._send(self._open_logs)
        elif command.name == "get_scratch_paths" and self._outside_writes:
            paths = list(self._outside_writes.scratch_paths)
            self._send(messages.Reply(record=msgspec.msgpack.encode(paths)))
        elif command.name in ("end_step", "take_changes"):
            changes = self._ledger.journal.take_erased_logs()
            if command.name == "take_changes":
                changes += self._ledger.take_changes()
            else:
                self._words[messages.HAS_PENDING_CHECKS] = self._ledger.has_pending_checks
            self._send(messages.Reply(changes=changes))
        else:
            self._send(messages.Reply())

    def _execute(self, command: messages.Command) -> None:
        if self._output and command.name == "finish_steps":
            self._output.is_shared = True
        if self._outside_writes and command.name in ("end_step", "check_inputs"):
            self._outside_writes.check_open_files()
        if command.request is not None:
            if self._output:
                self._output.prepare(command.request, is_observed=False)
            self._ledger.observe(command.request, self._words[messages.STEP], lambda _: None)
        elif command.name == "check_open_files":
            self._ledger.check_open_files(command.open_files)
        elif command.name in (
            "add_lookups",
            "allow_growth",
            "refuse_growth",
            "exempt_sources",
        ):
            getattr(self._ledger, command.name)(command.patterns)
        elif command.name in ("check_searches", "check_temporary_searches"):
            getattr(self._ledger, command.name)(command.patterns, self._words[messages.STEP])
        elif command.name == "add_identifiers":
            identifiers = msgspec.msgpack.decode(command.record, type=dict[int, bytes])
            self._ledger.temporary_files.identifiers = identifiers
        elif command.name == "add_test_results":
            results = msgspec.msgpack.decode(command.record, type=dict[bytes, bool])
            self._ledger.add_test_results(results, command.step)
        elif command.name == "set_scratch_paths" and self._outside_writes:
            self._outside_writes.scratch_paths = dict.fromkeys(command.patterns)
        elif command.name == "begin_launch":
            self._earlier_launches.set_directories(command.patterns)
            self._ledger.begin_launch()
        elif command.name == "select_local_files":
            self._ledger.journal.select_local_files(command.patterns[0])
        elif command.name == "list_open_logs":
            self._open_logs = messages.Reply(
                log_paths=self._ledger.logs.list_open_logs(),
                temporary_descriptors=list(self._ledger.temporary_files.list_descriptors()),
                lost_open_paths=self._ledger.temporary_files.list_lost_open_paths(),
            )
        elif command.name == "finish_setup":
            self._ledger.finish_setup(self._original)
        elif command.name == "finish_steps":
            self._ledger.finish_steps(self._words[messages.STEP])
        elif command.name == "check_versions":
            self._ledger.check_versions(
                msgspec.msgpack.decode(command.record, type=dict[int, Fingerprint])
            )
        elif command.name == "restore":
            # An imported piece has no record.
            original, self._original = _decode_record(command.record) or self._original, None
            self._ledger.restore(original, command.step)
        else:
            getattr(self._ledger, command.name)()

    def _apply(self, operation: Callable[[], None]) -> bool:
        """Return whether `operation` found no violation."""
        self._words[messages.IS_RECORD_CURRENT] = False
        try:
            operation()
        except ProgramError as error:
            self._error = self._error or error
            return False
        except Exception:  # The rank would otherwise wait for ever.
            self._error = ProgramError(f"the file monitor failed:\n{traceback.format_exc()}")
            return False
        finally:
            has_checks = self._error is not None or self._ledger.has_pending_checks
            self._words[messages.HAS_LOGS] = self._ledger.has_logs
            has_new_files = bool(self._outside_writes and self._outside_writes.has_new_files)
            self._words[messages.HAS_PENDING_CHECKS] = has_checks or has_new_files
        return True

    def _send(self, reply: messages.Reply) -> None:
        try:
            send_message(self.channel, reply)
        except OSError:  # The rank was killed.
            return


def _decode_paths(names: list[bytes]) -> list[Path]:
    return [Path(os.fsdecode(name)) for name in names]


def _decode_record(data: bytes) -> FileRecord | None:
    return _record_decoder.decode(data) if data else None
