"""A protected job that reports every step boundary, and waits where the launcher tells it to."""

import os
import select
import socket
import stat
import tempfile
from collections.abc import Callable
from pathlib import Path

import msgspec

from tideover.errors import ConfigurationError
from tideover.output.comparison import compute_file_digest
from tideover.output.scanner import has_current_timestamp, list_tree
from tideover.rank.files.system_call_filter import install_filter
from tideover.rank.job import State
from tideover.rank.output_path import reject_output_path
from tideover.rank.protected_job import ProtectedJob
from tideover.rank.shared_words import IN_FLIGHT_BALANCE, IS_WAITING, STEP_NANOSECONDS
from tideover.rank.verification import DIRECTORY_VARIABLE, STATE_ONLY_VARIABLE, messages
from tideover.rank.verification.randomness import UnseededSources
from tideover.rank.verification.variables import describe_variables
from tideover.state.comparison import compute_entry_digests
from tideover.support.channel import receive_message, send_message
from tideover.system_calls import open_socket_address

# An agent that reads a step time this long puts each cut at the next boundary.
REPORTED_STEP_NANOSECONDS = 3_000_000_000

_decoder = msgspec.msgpack.Decoder(messages.Gate)


class VerifiedJob(ProtectedJob):
    """A rank's job under `tideover verify`. To the runtime, a wait at the gate is a slow step."""

    _may_filter_system_calls = False  # The launcher is the one listener.
    _may_rehearse = False  # The faults test the restores.

    def start_setup(self, log_descriptor: int) -> None:
        directory, specification = Path(os.environ.pop(DIRECTORY_VARIABLE)), self._specification
        self._is_state_only = bool(os.environ.pop(STATE_ONLY_VARIABLE, ""))
        self._gate = messages.Gate(0, None)
        self._unseeded_sources = UnseededSources()
        self._initial_variables: dict[str, str] | None = None
        self._file_digests: dict[tuple[str, int, int], str] = {}
        self._state_buffer = bytearray()
        self._launcher = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with open_socket_address(directory) as address:
            self._launcher.connect(address)
        os.environ["TMPDIR"] = tempfile.tempdir = str(directory / messages.TEMPORARY_DIRECTORY_NAME)
        hello = messages.Hello(
            specification.rank, specification.output_directory, specification.staging_directory
        )
        try:
            listener = install_filter(includes_reads=False)
        except OSError as error:
            raise ConfigurationError(
                "verify needs seccomp's user notification (Linux 5.5 or later on x86_64 or "
                f"aarch64) to keep the program from changing files: {error.strerror}"
            ) from error
        send_message(self._launcher, hello, [listener])
        os.close(listener)
        # The launcher answers the filter until the connection ends, which must be at the exit.
        os.dup(self._launcher.fileno())
        self._gate = receive_message(self._launcher, _decoder)[0]
        super().start_setup(log_descriptor)

    def _run_steps(
        self,
        advance: Callable[[State, int], object],
        state: State,
        step_count: int | None,
        is_ended: Callable[[int], bool],
    ) -> None:
        program_advance = vars(advance)["__wrapped__"]

        def wait_and_advance(state: State, step: int) -> None:
            self._wait_at_gate(step)
            advance(state, step)

        def observe_and_test_end(step: int) -> bool:
            self._link.words[STEP_NANOSECONDS] = REPORTED_STEP_NANOSECONDS
            observation = messages.Observation(
                step=step,
                is_ended=is_ended(step),
                files=self._compute_file_digests(step),
                state=self._compute_state_digests(),
                variables=self._find_changed_variables(program_advance, state),
                unseeded_sources=self._unseeded_sources.compute_fingerprints(),
            )
            send_message(self._launcher, observation)
            return observation.is_ended or step == self._gate.end_step

        vars(wait_and_advance)["__wrapped__"] = program_advance
        super()._run_steps(wait_and_advance, state, None, observe_and_test_end)

    def _finish_setup(self, step_count: int | None) -> None:
        if self._stepper.step and not self._is_state_only:
            self._stepper.track_variables()
        super()._finish_setup(step_count)

    def _wait_at_gate(self, step: int) -> None:
        """A rollback interrupts the wait, as it does a communication call."""
        link = self._link

        def is_open() -> bool:
            request = link.capture_request
            return step < max(self._gate.step, request[0].step if request else 0)

        if is_open():
            return
        send_message(self._launcher, messages.Waiting(step))
        poller = select.poll()
        poller.register(self._launcher, select.POLLIN)
        poller.register(link.control_descriptor, select.POLLIN)
        while not is_open():
            # Lets the coordinator diagnose a peer that waits for a message of the next step.
            link.words[IN_FLIGHT_BALANCE] = link.endpoint.in_flight_balance
            link.words[IS_WAITING] = 1
            ready = dict(poller.poll())
            link.words[IS_WAITING] = 0
            if link.control_descriptor in ready:
                link.handle_control()
            else:
                self._gate = receive_message(self._launcher, _decoder)[0]

    def _compute_state_digests(self) -> dict[str, int]:
        state = self._stepper.encode_state()
        reject_output_path(state.header, self._specification.job_id, "the state")
        if state.byte_count > len(self._state_buffer):
            self._state_buffer = bytearray(state.byte_count)
        state.write_to(memoryview(self._state_buffer))
        return compute_entry_digests(memoryview(self._state_buffer))

    def _compute_file_digests(self, step: int) -> dict[str, str]:
        output = self._stepper.output
        if step:  # A checkpoint can fall on any boundary after step 0.
            if self._stepper.variables is not None:
                self._stepper.variables.save()
            output.check_open_files()
        else:
            output.flush_open_files()
        previous_digests, self._file_digests, digests = self._file_digests, {}, {}
        for path, status in list_tree(output.path).items():
            if stat.S_ISREG(status.st_mode):
                is_settled = not has_current_timestamp(status)
                version = (path, status.st_ino, status.st_ctime_ns)
                digests[path] = previous_digests.get(version) or compute_file_digest(
                    output.path / path
                )
                if is_settled:
                    self._file_digests[version] = digests[path]
        return digests

    def _find_changed_variables(
        self, advance: object, state: object
    ) -> dict[str, tuple[str | None, str | None]]:
        current = describe_variables(advance, state)
        if self._initial_variables is None:
            self._initial_variables = current
        initial = self._initial_variables
        return {
            name: (initial.get(name), current.get(name))
            for name in current | initial
            if initial.get(name) != current.get(name)
        }
