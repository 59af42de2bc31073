"""Serves the agent's requests at the model's step boundaries.

The driver outlives the model's process. It answers a load by killing that process and restoring its
files, and starts a new one whenever the ranks must form a new MPI world. So the protocol sees the
same rollbacks and stop-and-copy takeovers as with Python ranks.
"""

import contextlib
import os
import signal
import socket
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

from tideover.comm.shared_memory import fence_memory
from tideover.errors import CorruptDataError, ProgramError
from tideover.output.directory import OutputDirectory
from tideover.rank import messages
from tideover.rank.agent_link import Rollback
from tideover.rank.compiled.client_model import ClientModel
from tideover.rank.compiled.environment import create_model_environment
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.marker_model import MarkerModel
from tideover.rank.compiled.model_files import ModelFiles
from tideover.rank.compiled.model_process import Boundary, Launch, ModelFailure, ModelProcess
from tideover.rank.compiled.settings import ModelSettings
from tideover.rank.compiled.start_hints import StartHints
from tideover.rank.failures import describe_failure
from tideover.rank.loading import open_piece
from tideover.rank.main import STACK_DUMP_SIGNAL
from tideover.rank.piece import PieceLabel, PieceWriter
from tideover.rank.shared_words import (
    IS_WAITING,
    NO_LIMIT,
    STEP,
    STEP_NANOSECONDS,
    STEP_STRIDE,
    SharedWords,
)
from tideover.rank.standard_output import StepMarker

FAILURE_REPORT_SECONDS = 1.0


class Driver:
    """The model is at the boundary of `_step`, or on its way to the next one."""

    def __init__(
        self,
        specification: messages.RankSpecification,
        descriptors: list[int],
        command: Sequence[str],
        settings: ModelSettings,
    ) -> None:
        channel, words_descriptor, stdout_descriptor, log_descriptor = descriptors
        words = SharedWords(words_descriptor, specification.group_size)
        self._specification = specification
        self._command = command
        self._settings = settings
        self._limit = words.limit
        self._words = words.ranks[specification.rank % specification.group_size]
        self._marker = StepMarker(stdout_descriptor)
        output = OutputDirectory(Path(specification.output_directory))
        self._link = DriverLink(
            specification, socket.socket(fileno=channel), self._words, output, self._marker
        )
        self._files = ModelFiles(specification, settings, self._link)
        self._hints = StartHints(specification, settings, self._link)
        self._environment = create_model_environment(specification.is_loopback)
        self._model: ModelProcess | None = None
        self._step = 0
        self._is_beginning, self._is_final, self._is_written = True, False, True
        self._passed_limit = NO_LIMIT
        self._write_seconds = 0.0
        if specification.replay_bytes is None:
            os.write(log_descriptor, b"\0")  # There is no set-up to replay, but a log is not empty.

    def run(self) -> NoReturn:
        """Serve until the model has exited after its last step, or has a permanent error."""
        link = self._link
        signal.signal(STACK_DUMP_SIGNAL, self._print_model_pid)
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signal_number, signal.SIG_IGN)  # The model inherits this.
        self._words[STEP], link.is_held = 0, True
        link.send(messages.SetupComplete(0, self._settings.final_step, 0))
        try:
            while True:
                with contextlib.suppress(Rollback):
                    self._run_until_exit()
                    os._exit(0)
        except Exception as error:
            self._kill_model()
            self._marker.end_step(self._step)
            link.send(messages.Failed("error", self._describe(describe_failure(error))))
            os._exit(1)

    def _run_until_exit(self) -> None:
        try:
            if self._link.load_request is not None:
                self._load(*self._link.load_request)
            while not self._is_final:
                self._serve_boundary()
                self._advance()
            self._serve_boundary()
            self._finish()
        except ModelFailure as failure:
            self._kill_model()
            self._report_failure(self._describe(f"the model {failure}"))

    def _serve_boundary(self) -> None:
        """Serve the agent until the model may go on."""
        link, has_reported_end = self._link, False

        def must_write() -> bool:
            return not self._is_written and (self._is_final or link.is_write_due(self._step))

        def must_capture() -> bool:
            request = link.capture_request
            is_due = request is not None and (self._is_final or self._step >= request[0].step)
            return is_due and self._is_written

        def must_report_end() -> bool:
            return self._is_final and not (link.is_held or has_reported_end)

        fence_memory()
        while True:
            self._words[IS_WAITING] = 1
            link.wait_until(
                lambda: must_write() or must_capture() or must_report_end() or self._may_go_on()
            )
            self._words[IS_WAITING] = 0
            if must_write():
                self._write_restart()
            elif must_capture() and link.capture_request is not None:
                self._capture(*link.capture_request)
            elif must_report_end():
                has_reported_end = True
                link.send(messages.Ended(self._step))
            else:
                return

    def _may_go_on(self) -> bool:
        link, limit = self._link, self._limit[0]
        if self._is_final:
            return link.may_return and not link.is_held
        is_limited = self._step >= limit and limit != self._passed_limit
        is_undecided = not self._is_written and link.is_vote_pending(self._step)
        return not (link.is_held or is_limited or is_undecided)

    def _advance(self) -> None:
        """Run the model to its next boundary."""
        step, model = self._step, self._release_or_launch()
        start_time, is_first = time.monotonic_ns(), not model.has_reached_boundary
        while (boundary := model.wait_for_boundary()) == (step, False) and self._may_repeat():
            model.release()
        if boundary is None:
            raise self._explain_early_end(model)
        self._check_step(boundary, is_first)
        if is_first:
            self._hints.reach_first_boundary()
            self._files.check_restart(model)
        if self._settings.restart_marker:
            self._files.check_open_files(model, boundary.step)
        if self._is_beginning and not self._settings.shared_directory:
            # The first checkpoint then already shows which files grow.
            self._files.record_history(model, boundary.step)
        self._marker.end_step(step)
        self._words[STEP] = self._step = boundary.step
        self._is_beginning, self._is_final, self._is_written = False, boundary.is_final, False
        mean, duration = self._words[STEP_NANOSECONDS], time.monotonic_ns() - start_time
        self._words[STEP_STRIDE] = boundary.step - step
        # The time to a first boundary includes the model's start-up.
        if not is_first or (self._settings.restart_marker and not mean):
            self._words[STEP_NANOSECONDS] = mean + (duration - mean) // 8 if mean else duration

    def _may_repeat(self) -> bool:
        """A marker of the restored step could also come from a model that started over."""
        return self._is_beginning or self._settings.restart_marker is None

    def _check_step(self, boundary: Boundary, is_first: bool) -> None:
        if boundary.step > self._step or (boundary.step == self._step and self._may_repeat()):
            return
        advice = "steps must increase from 0 or more"
        if is_first and not self._is_beginning:
            advice = "it must continue from the restart files"
            if self._settings.restart_marker:
                advice += "; check that --restart-hook points it at them"
            advice += self._hints.describe_missing_files()
        raise ProgramError(f"the model reported step {boundary.step} next, but {advice}")

    def _explain_early_end(self, model: ModelProcess) -> Exception:
        if not model.has_succeeded:
            hint = " (of your files, its working directory has only those given as --input)"
            return ModelFailure(
                model.describe_end()
                + (hint if self._is_beginning else self._hints.describe_missing_files())
            )
        if self._settings.restart_marker:
            expected = f"a restart marker for --final-step {self._settings.final_step}"
        else:
            expected = "a call of tideover_begin_checkpoint with is_last"
        text = f"exited with code 0 without {expected}, so the job is not finished"
        if self._is_beginning and self._settings.restart_marker:
            return ProgramError(f"the model {text}; no line of this rank matched --restart-marker")
        if self._is_beginning:
            return ProgramError(f"the model {text}; without the client it needs --restart-marker")
        return ModelFailure(text)

    def _finish(self) -> None:
        """Let the model run from its last boundary to its exit."""
        model = self._release_or_launch()
        is_launched = not model.has_reached_boundary
        while (boundary := model.wait_for_boundary()) is not None:
            if boundary.step != self._step:
                raise ProgramError(f"the model reported step {boundary.step} after its last step")
            model.release()
        is_early = model.has_skipped_finalize and self._specification.is_divergence_fatal
        if is_early or not model.has_succeeded:
            text = f"the model {model.describe_end()} on its way from the last step to its exit"
            if model.has_succeeded:
                text = (
                    "the model exited with code 0 without MPI_Finalize, or through _exit, so its "
                    "last output may be missing. If it is complete, resume with --ignore-divergence"
                )
            self._link.send(messages.Failed("crash", self._describe(text)))
            os._exit(1)
        self._kill_model()
        if is_launched:
            self._files.check_restart(None)
        self._files.finish(self._step)

    def _release_or_launch(self) -> ModelProcess:
        link, model = self._link, self._model
        link.pass_step(self._step)
        if model is not None and model.world_id == link.world_id:
            if self._is_written:
                self._files.run_directory.synchronize(f"captured-{self._step}")
            model.release()
            return model
        if model is not None:
            self._kill_model()
            model.check_still_waiting()
        if not self._is_written:
            raise ModelFailure("has no restart files at the step where the ranks have moved")
        step = None if self._is_beginning else self._step
        directory = self._files.run_directory.prepare_launch(step, self._environment)
        launch = Launch(self._specification, link, self._command, directory, self._environment)
        self._hints.start_launch(
            lacks_files=not (step is None or self._files.has_restart_files(step))
        )
        if self._settings.restart_marker:
            self._model = MarkerModel(launch, self._settings)
        else:
            self._model = ClientModel(
                launch, None if step is None else self._files.restart_directory
            )
        if self._model.wait_for_mpi_init():
            self._files.record_deletions()
        return self._model

    def _write_restart(self) -> None:
        start_time = time.monotonic()
        self._files.write_restart(self._model, self._step)
        self._is_written, self._write_seconds = True, time.monotonic() - start_time

    def _capture(self, request: messages.CaptureRequest, buffer: memoryview) -> None:
        link, start_time = self._link, time.monotonic()
        link.capture_request = None
        try:
            piece = self._create_piece(request.checkpoint_id)
            if piece.byte_count > request.capacity:
                link.send(messages.BufferTooSmall(request.checkpoint_id, piece.byte_count))
                return
            piece.write_to(buffer)
            self._check_model_waits()
        except (ProgramError, OSError, ModelFailure):
            link.send(messages.CaptureCancelled(request.checkpoint_id))
            self._check_model_waits()
            raise
        if request.is_hold:
            link.is_held, link.held_capture_id = True, request.checkpoint_id
        self._passed_limit = NO_LIMIT if request.is_hold else request.step
        seconds, self._write_seconds = self._write_seconds + time.monotonic() - start_time, 0.0
        link.send(
            messages.Captured(
                checkpoint_id=request.checkpoint_id,
                step=self._step,
                is_final=self._is_final,
                message_balance=0,
                byte_count=piece.byte_count,
                seconds=seconds,
                padding_bytes=0,
            )
        )

    def _create_piece(self, checkpoint_id: str) -> PieceWriter:
        specification = self._specification
        output, state = self._files.create_sections(
            self._step, is_beginning=self._is_beginning, is_final=self._is_final
        )
        return PieceWriter(
            PieceLabel(specification.job_id, checkpoint_id, specification.rank),
            self._step,
            output,
            state,
            self._marker.partial_line,
        )

    def _load(self, request: messages.LoadRequest, buffer: memoryview) -> None:
        """Restore the piece and hold."""
        link, interrupted_step = self._link, self._step
        link.load_request, link.is_held, link.held_capture_id = None, True, None
        self._words[IS_WAITING], self._passed_limit = 0, NO_LIMIT
        self._is_final, self._is_written = False, True
        self._kill_model()
        self._marker.abort_step(self._step)
        self._files.clear_restart_directory()
        try:
            piece = open_piece(self._specification, request, buffer)
        except CorruptDataError as error:
            link.send(messages.LoadRefused("bundle", str(error)))
            return
        try:
            self._files.restore_output(piece)
        except CorruptDataError as error:
            link.send(messages.LoadRefused("output", str(error)))
            return
        index = self._files.restore_restart_files(piece)
        self._is_beginning, self._is_final = index.is_beginning, index.is_final
        self._words[STEP] = self._step = piece.header.step
        self._marker.restore_partial_line(piece.header.partial_line)
        link.send(messages.Loaded(self._step, interrupted_step))

    def _report_failure(self, message: str) -> NoReturn:
        """Ask for a rollback until one comes, since a request can be lost with the coordinator."""
        while True:
            self._link.send(messages.ModelFailed(self._step, message))
            deadline = time.monotonic() + FAILURE_REPORT_SECONDS
            self._link.wait_until(lambda: time.monotonic() > deadline)  # noqa: B023

    def _describe(self, text: str) -> str:
        location = "before its first step" if self._is_beginning else f"after step {self._step}"
        return f"rank {self._specification.rank} failed {location}: {text}"

    def _check_model_waits(self) -> None:
        if self._model is not None:
            self._model.check_still_waiting()

    def _kill_model(self) -> None:
        self._hints.cancel()
        if self._model is not None:
            self._model.kill()
            self._model = None

    def _print_model_pid(self, *_: object) -> None:
        pid = self._model.mpi_pid if self._model else None
        print(f"a compiled model prints no stack; its process id is {pid}", file=sys.stderr)
