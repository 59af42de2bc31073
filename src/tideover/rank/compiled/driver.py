"""Serves the agent's requests at the model's step boundaries.

The driver outlives the model's process. It answers a load by killing that process and restoring its
files, and starts a new one whenever the ranks must form a new MPI world. So the protocol sees the
same rollbacks and stop-and-copy takeovers as with Python ranks.
"""

import contextlib
import os
import signal
import socket
import time
from collections.abc import Sequence
from typing import NoReturn

from tideover.checks import Check
from tideover.errors import ProgramError
from tideover.rank import messages
from tideover.rank.agent_link import Rollback
from tideover.rank.compiled.base_driver import BaseDriver
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.model_process import ModelFailure
from tideover.rank.compiled.model_runner import ExitFailure, ModelRunner
from tideover.rank.compiled.restart_check import InexactOutputError, NoStepError, RestartCheck
from tideover.rank.compiled.settings import ModelSettings
from tideover.rank.compiled.trial_restarts import TrialRestarts
from tideover.rank.failures import describe_failure
from tideover.rank.files.watch import FileWatch
from tideover.rank.piece import PieceReader
from tideover.rank.shared_words import (
    IS_WAITING,
)
from tideover.rank.stop_signals import STOP_SIGNALS
from tideover.transport.shared_memory import fence_memory

FAILURE_REPORT_SECONDS = 1.0


class Driver(BaseDriver[DriverLink]):
    """The rank process of a model with the client or markers."""

    def __init__(
        self,
        specification: messages.RankSpecification,
        descriptors: list[int],
        file_monitor: socket.socket,
        command: Sequence[str],
        settings: ModelSettings,
    ) -> None:
        super().__init__(specification, descriptors, DriverLink)
        self._settings = settings
        self._trials = TrialRestarts(specification, settings, self._link)
        watch = FileWatch(file_monitor, specification)
        self._runner = ModelRunner(
            specification, command, settings, self._link, self._marker, watch
        )
        self._check = RestartCheck(specification, settings, self._link, self._runner)
        is_ignored = Check.RESTART in specification.ignored_checks
        self._is_checked = not (is_ignored or self._trials.is_verification)
        self._write_seconds = 0.0

    def run(self) -> NoReturn:
        """Serve until the model has exited after its last step, or has a permanent error."""
        link = self._link
        self._finish_setup(self._settings.final_step)
        for signal_number in STOP_SIGNALS:
            signal.signal(signal_number, lambda number, _: self._runner.handle_stop_signal(number))
        try:
            while True:
                with contextlib.suppress(Rollback):
                    self._run_until_exit()
                    os._exit(0)
        except NoStepError as error:
            self._runner.kill_model()
            link.send(messages.Failed("no_step", self._runner.describe_error(str(error))))
            os._exit(1)
        except Exception as error:
            self._runner.kill_model()
            self._marker.end_step(self._runner.step)
            text = self._runner.describe_refusal() or describe_failure(error)
            message, is_inexact = (
                self._runner.describe_error(text),
                isinstance(error, InexactOutputError),
            )
            link.send(messages.Failed("inexact" if is_inexact else "error", message))
            os._exit(1)

    def _run_until_exit(self) -> None:
        try:
            if self._link.load_request is not None:
                self._load(*self._link.load_request)
            while not self._runner.is_final:
                self._serve_boundary()
                self._check_restart()
                is_first = self._runner.is_beginning
                self._runner.advance()
                self._trials.handle_boundary(self._runner, is_first=is_first)
            self._check_restart()
            self._serve_boundary()
            if self._is_checked:
                self._check.check_last_launch()
            self._runner.finish(self._check.handle_exit if self._is_checked else lambda: None)
        except ModelFailure as failure:
            self._runner.kill_model()
            if self._runner.describe_refusal():
                raise
            message = self._runner.describe_error(f"the model {failure}")
            if isinstance(failure, ExitFailure):
                self._link.send(messages.Failed("crash", message))
                os._exit(1)
            self._report_failure(message)

    def _check_restart(self) -> None:
        if self._is_checked:
            if not self._runner.is_final:  # To the agent, the next step has begun.
                self._link.pass_step(self._runner.step)
            self._check.handle_boundary()

    def _serve_boundary(self) -> None:
        """Serve the agent until the model may go on."""
        link, has_reported_end = self._link, False

        def must_write() -> bool:
            return not self._runner.is_written and (
                self._runner.is_final or link.is_write_due(self._runner.step)
            )

        def must_capture() -> bool:
            runner = self._runner
            return runner.is_written and link.is_capture_due(runner.step, runner.is_final)

        def must_report_end() -> bool:
            return self._runner.is_final and not (link.is_held or has_reported_end)

        fence_memory()
        while True:
            self._words[IS_WAITING] = 1
            link.wait_until(
                lambda: must_write() or must_capture() or must_report_end() or self._may_go_on()
            )
            self._words[IS_WAITING] = 0
            if must_write():
                start_time = time.monotonic()
                self._runner.write_restart()
                self._write_seconds = time.monotonic() - start_time
            elif must_capture() and link.capture_request is not None:
                self._capture(*link.capture_request)
            elif must_report_end():
                has_reported_end = True
                link.send(messages.Ended(self._runner.step))
            else:
                return

    def _may_go_on(self) -> bool:
        link, limit = self._link, self._limit[0]
        if self._runner.is_final:
            return link.may_return and not link.is_held
        is_undecided = not self._runner.is_written and link.is_vote_pending(self._runner.step)
        return not (link.must_wait(self._runner.step, limit) or is_undecided)

    def _capture(self, request: messages.CaptureRequest, buffer: memoryview) -> None:
        link, start_time = self._link, time.monotonic()
        link.capture_request = None
        try:
            piece = self._runner.create_piece(request.checkpoint_id)
            if not link.accept_capture(request, piece.byte_count):
                return
            digests = piece.write_to(buffer)
            self._runner.check_model_waits()
        except (ProgramError, OSError, ModelFailure):
            link.send(messages.CaptureCancelled(request.checkpoint_id))
            self._runner.check_model_waits()
            raise
        seconds, self._write_seconds = self._write_seconds + time.monotonic() - start_time, 0.0
        link.report_capture(
            request, self._runner.step, self._runner.is_final, piece.byte_count, seconds, 0, digests
        )

    def _discard_model(self) -> None:
        self._runner.discard()

    def _restore(self, piece: PieceReader) -> None:
        self._runner.restore_output(piece)
        self._runner.restore_state(piece)

    def _report_failure(self, message: str) -> NoReturn:
        """Ask for a rollback until one comes, since a request can be lost with the coordinator."""
        while True:
            self._link.send(messages.ModelFailed(self._runner.step, message))
            deadline = time.monotonic() + FAILURE_REPORT_SECONDS
            self._link.wait_until(lambda: time.monotonic() > deadline)  # noqa: B023

    def _get_model_pid(self) -> int | None:
        return self._runner.mpi_pid
