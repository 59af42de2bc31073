"""The rank process of a model that is protected by images: serves the agent at its boundaries.

To the protocol it is a Python rank with an empty set-up. It holds all connections, so the model
keeps running while other ranks move.
"""

import contextlib
import os
import socket
import time
from collections.abc import Sequence
from typing import NoReturn

from tideover.compiled.calls.channel import ModelExitError
from tideover.compiled.image.runner import ImageRunner
from tideover.errors import ProgramError, TideoverError
from tideover.rank import messages
from tideover.rank.agent_link import AgentLink, Rollback
from tideover.rank.compiled.base_driver import BaseDriver
from tideover.rank.compiled.settings import OUTPUT_DIRECTORY_NOTE, ModelSettings
from tideover.rank.failures import describe_failure
from tideover.rank.files.watch import FileWatch
from tideover.rank.piece import PieceReader
from tideover.support.exits import describe_exit
from tideover.transport.shared_memory import fence_memory


class ImageDriver(BaseDriver[AgentLink]):
    """Runs the model between the agent's requests."""

    def __init__(
        self,
        specification: messages.RankSpecification,
        descriptors: list[int],
        file_monitor: socket.socket,
        command: Sequence[str],
        settings: ModelSettings,
    ) -> None:
        super().__init__(specification, descriptors, AgentLink)
        self._watch = FileWatch(file_monitor, specification)
        self._runner = ImageRunner(
            specification, command, settings, self._link, self._marker, self._watch
        )
        self._has_reported_end = False

    def run(self) -> NoReturn:
        """Serve until the job has finished, or the model has failed."""
        link = self._link
        self._finish_setup(None)
        try:
            while not self._pass_boundary():
                link.is_in_step = True
                with contextlib.suppress(Rollback):
                    self._runner.advance()
                link.is_in_step = False
            self._runner.finish()
        except Exception as error:
            self._fail(error)
        os._exit(0)

    def _pass_boundary(self) -> bool:
        """Serve the agent until the model may go on. Return whether the job has ended."""
        link, runner = self._link, self._runner
        fence_memory()
        while True:
            if not self._has_work():
                link.wait_until(self._has_work)
            if link.load_request is not None:
                self._load(*link.load_request)
            elif link.is_capture_due(runner.step, runner.is_final) and link.capture_request:
                self._capture(*link.capture_request)
            elif not runner.is_final or link.may_return:
                return runner.is_final
            else:
                self._has_reported_end = True
                link.send(messages.Ended(runner.step))

    def _has_work(self) -> bool:
        link, runner = self._link, self._runner
        if link.load_request is not None or link.is_capture_due(runner.step, runner.is_final):
            return True
        if runner.is_final:
            return not link.is_held and (link.may_return or not self._has_reported_end)
        return not link.must_wait(runner.step, self._limit[0])

    def _capture(self, request: messages.CaptureRequest, buffer: memoryview) -> None:
        link, runner, start_time = self._link, self._runner, time.monotonic()
        link.capture_request = None
        with runner.create_piece(request.checkpoint_id) as piece:
            if not link.accept_capture(request, piece.byte_count):
                return
            piece.write_to(buffer)
        seconds = time.monotonic() - start_time
        link.report_capture(request, runner.step, runner.is_final, piece.byte_count, seconds)

    def _discard_model(self) -> None:
        self._has_reported_end = False
        self._runner.discard()

    def _restore(self, piece: PieceReader) -> None:
        self._runner.restore(piece)

    def _fail(self, error: Exception) -> NoReturn:
        """A signal may be the node's fault, so it counts as a crash, which is tried again."""
        runner, is_crash = self._runner, False
        text = str(error) if isinstance(error, TideoverError) else describe_failure(error)
        if isinstance(error, ModelExitError) and runner.model is not None:
            code = runner.model.wait_for_exit()
            ending = describe_exit(code) + ("" if code else " without MPI_Finalize")
            is_crash, text = code < 0, f"the model {ending}{runner.explain_exit()}"
        runner.kill_model()
        try:  # The model's own error may come from a call that the file monitor refused.
            self._watch.raise_refusal()
        except ProgramError as refusal:
            is_crash, text = False, f"{refusal}. {OUTPUT_DIRECTORY_NOTE}"
        message = f"rank {self._specification.rank} failed in step {runner.step}: {text}"
        self._link.send(messages.Failed("crash" if is_crash else "error", message))
        os._exit(1)

    def _get_model_pid(self) -> int | None:
        return self._runner.model.pid if self._runner.model else None
