"""The file monitor: one process per node, with a thread and a ledger for each rank process.

It must be an ancestor of the ranks, because many systems let no other process read their memory.
"""

import mmap
import os
import select
import socket
import threading
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import msgspec

from tideover.errors import ProgramError
from tideover.rank.channel import receive_message, send_message
from tideover.rank.failures import DivergenceError
from tideover.rank.files import messages
from tideover.rank.files.fingerprints import Fingerprints
from tideover.rank.files.input_files import InputFiles
from tideover.rank.files.ledger import FileLedger
from tideover.rank.files.record import FileRecord
from tideover.rank.files.scope import FileScope
from tideover.rank.files.system_call_filter import answer_request, read_string, receive_request
from tideover.rank.files.written_files import WrittenFiles

_register_decoder = msgspec.msgpack.Decoder(messages.Register)
_command_decoder = msgspec.msgpack.Decoder(messages.Command)
_record_decoder = msgspec.msgpack.Decoder(FileRecord)


def run_monitor(connection: socket.socket, arguments: Sequence[str]) -> None:
    """Serve the ranks that register, until `connection` ends. See `FileScope` for `arguments`."""
    scope, fingerprints = FileScope(arguments, []), None
    while True:
        try:
            registration, descriptors = receive_message(connection, _register_decoder)
        except EOFError:
            return
        fingerprints = fingerprints or Fingerprints(registration.node_count)
        session = _Session(registration, descriptors, scope, fingerprints)
        threading.Thread(target=session.run, daemon=True).start()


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
        self._channel = socket.socket(fileno=descriptors[0])
        self._words = memoryview(mmap.mmap(descriptors[1], messages.SHARED_BYTES)).cast("q")
        os.close(descriptors[1])
        scope = scope.exclude(
            _decode_paths(registration.excluded_directories),
            _decode_paths(registration.run_directories),
        )
        self._original = _decode_record(registration.original_record)
        self._ledger = FileLedger(
            scope,
            InputFiles(scope, fingerprints, registration.rank, registration.pid),
            WrittenFiles(scope, self._original.writes if self._original else None),
            is_strict=registration.is_strict,
        )
        self._error: ProgramError | None = None
        self._poller = select.poll()
        self._listener = -1

    def run(self) -> None:
        """After an exception, the rank's calls fail and its channel ends."""
        try:
            self._serve()
        finally:
            self._channel.close()
            if self._listener >= 0:
                os.close(self._listener)

    def _serve(self) -> None:
        try:
            read_string(self._registration.pid, self._registration.address)
            self._send(messages.Reply())
        except OSError as error:
            self._send(messages.Reply(f"cannot read the rank's memory: {error.strerror}"))
        self._poller.register(self._channel, select.POLLIN)
        ended_count = 0
        while ended_count < 1 + (self._listener >= 0):
            for descriptor, events in self._poller.poll():
                if descriptor == self._listener and events & select.POLLIN:
                    self._answer_system_call()
                elif descriptor == self._listener and not events & select.POLLHUP:
                    continue  # POLLERR: a signal interrupted the poll.
                elif descriptor == self._listener or not self._answer_command():
                    self._poller.unregister(descriptor)
                    ended_count += 1

    def _answer_system_call(self) -> None:
        if (request := receive_request(self._listener)) is None:
            return
        is_answered = False

        def answer(is_allowed: bool = True) -> None:
            nonlocal is_answered
            if not is_answered:
                is_answered = True
                answer_request(self._listener, request, is_allowed=is_allowed)

        step = self._words[messages.STEP]
        answer(self._apply(partial(self._ledger.observe, request, step, answer)))

    def _answer_command(self) -> bool:
        """Return whether the channel is still open."""
        try:
            command, descriptors = receive_message(self._channel, _command_decoder)
        except EOFError:
            return False
        if command.name == "listen":
            self._listener = descriptors[0]
            self._poller.register(self._listener, select.POLLIN)
        elif command.name != "get_violation":
            self._apply(partial(self._execute, command))
        if self._error is not None:
            self._send(messages.Reply(str(self._error), isinstance(self._error, DivergenceError)))
        elif command.name in ("finish_setup", "check_inputs"):
            self._send(messages.Reply(record=msgspec.msgpack.encode(self._ledger.record)))
        else:
            self._send(messages.Reply())
        return True

    def _execute(self, command: messages.Command) -> None:
        if command.request is not None:
            self._ledger.observe(command.request, self._words[messages.STEP], lambda: None)
        elif command.name == "check_open_files":
            self._ledger.check_open_files(command.open_files)
        elif command.name == "add_lookups":
            self._ledger.add_lookups(command.patterns)
        elif command.name == "restore":
            # An imported piece has no record.
            original, self._original = _decode_record(command.record) or self._original, None
            self._ledger.restore(original)
        else:
            getattr(self._ledger, command.name)()

    def _apply(self, operation: Callable[[], None]) -> bool:
        """Return whether `operation` found no violation."""
        try:
            operation()
        except ProgramError as error:
            self._error = self._error or error
            return False
        finally:
            has_checks = self._error is not None or self._ledger.has_pending_checks
            self._words[messages.HAS_PENDING_CHECKS] = has_checks
        return True

    def _send(self, reply: messages.Reply) -> None:
        try:
            send_message(self._channel, reply)
        except ConnectionError:  # The rank was killed.
            return


def _decode_paths(names: list[bytes]) -> list[Path]:
    return [Path(os.fsdecode(name)) for name in names]


def _decode_record(data: bytes) -> FileRecord | None:
    return _record_decoder.decode(data) if data else None
