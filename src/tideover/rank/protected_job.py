"""The step loop of a rank under the runtime: captures, holds and rolls back at step boundaries."""

import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

import xxhash

from tideover.comm.install import install_mpi4py
from tideover.comm.shared_memory import fence_memory
from tideover.errors import CorruptDataError
from tideover.output.directory import OutputDirectory
from tideover.output.manifest import OutputSection
from tideover.rank import messages
from tideover.rank.agent_link import AgentLink
from tideover.rank.bootstrap_log import BootstrapLog
from tideover.rank.failures import describe_failure
from tideover.rank.job import Job, State
from tideover.rank.piece import PieceLabel, PieceReader, PieceWriter
from tideover.rank.shared_words import (
    IN_FLIGHT_BALANCE,
    IS_WAITING,
    NO_LIMIT,
    SETUP_STEP,
    STEP,
    STEP_NANOSECONDS,
    SharedWords,
)
from tideover.rank.standard_output import StepMarker
from tideover.rank.state import StateOrigins, encode_state, record_origins, restore_state
from tideover.rank.state_swaps import SwapCheck


class ProtectedJob(Job):
    """A rank's job under `tideover run` or `tideover agent`."""

    def __init__(
        self,
        specification: messages.RankSpecification,
        link: AgentLink,
        words: SharedWords,
        output: OutputDirectory,
        marker: StepMarker,
    ) -> None:
        super().__init__(install_mpi4py(link.endpoint), output.path)
        self.has_returned = False
        self._specification = specification
        self._link = link
        self._endpoint = link.endpoint
        self._limit = words.limit
        self._words = words.ranks[specification.rank % specification.group_size]
        self._output = output
        self._marker = marker
        self._bootstrap_log: BootstrapLog | None = None
        self._origins = StateOrigins()
        self._step = SETUP_STEP
        # The limit stays at a cut until all ranks have captured, but does not bind one that has.
        self._passed_limit = NO_LIMIT
        self._has_reported_end = False

    def start_setup(self, log_descriptor: int) -> None:
        """Prepare for the program's first line."""
        self._bootstrap_log = BootstrapLog(self._specification, log_descriptor, self._endpoint)
        if self._specification.replay_bytes is None:
            self._endpoint.wait_until(lambda: self._link.is_attached)
        self._endpoint.begin_step(SETUP_STEP)

    def fail(self, error: BaseException) -> NoReturn:
        """Report `error` and end the process, so that the program cannot catch it and go on."""
        self._marker.end_step(self._step)
        if self.has_returned:
            location = "after job.run"
        elif self._link.is_in_step:
            location = f"in step {self._step}"
        else:
            location = f"after step {self._step - 1}" if self._step > 0 else "in set-up"
        is_replay = self._specification.replay_bytes is not None and self._step < 1
        self._link.send(
            messages.Failed(
                "mismatch" if is_replay else "error",
                f"rank {self._specification.rank} failed {location}: {describe_failure(error)}",
            )
        )
        os._exit(1)

    def _run_steps(
        self,
        advance: Callable[[State, int], object],
        state: State,
        step_count: int | None,
        is_ended: Callable[[int], bool],
    ) -> None:
        try:
            self._end_step()
            record_origins(state, self._origins)
            if not is_ended(0):
                self._run_first_step(advance, state)
                record_origins(state, self._origins)
            self._finish_setup(state, step_count)
            while not self._pass_boundary(state, is_ended):
                self._run_step(advance, state)
        except BaseException as error:
            self.fail(error)
        self.has_returned = True
        # The state's objects may own files, which are flushed only when nothing refers to them.
        self._origins = StateOrigins()
        self._endpoint.begin_step(self._step)

    def _run_first_step(self, advance: Callable[[State, int], object], state: State) -> None:
        swap_check = SwapCheck(advance, state)
        self._run_step(advance, state)
        swap_check.verify()

    def _run_step(self, advance: Callable[[State, int], object], state: State) -> None:
        link, step, start_time = self._link, self._step, time.monotonic_ns()
        link.is_in_step = True
        try:
            self._endpoint.begin_step(step)
            advance(state, step)
            if link.load_request is None:
                self._end_step()
        except BaseException:
            # The interruption may have become any exception on its way through the program.
            if link.load_request is None:
                raise
        link.is_in_step = False
        if step and link.load_request is None:
            mean, duration = self._words[STEP_NANOSECONDS], time.monotonic_ns() - start_time
            self._words[STEP_NANOSECONDS] = mean + (duration - mean) // 8 if mean else duration

    def _end_step(self) -> None:
        self._endpoint.end_step()
        self._marker.end_step(self._step)
        self._words[STEP] = self._step = self._step + 1

    def _finish_setup(self, state: Any, step_count: int | None) -> None:
        if self._bootstrap_log is not None:
            self._bootstrap_log.close()
        piece = self._create_piece(state, self._specification.launch_id)
        self._link.is_held = True
        self._link.send(messages.SetupComplete(self._step, step_count, piece.byte_count))

    def _pass_boundary(self, state: Any, is_ended: Callable[[int], bool]) -> bool:
        """Serve the agent until the next step may start. Return whether the run has ended."""
        link = self._link
        fence_memory()
        is_final = link.load_request is None and is_ended(self._step)
        while is_final or not self._may_step():
            self._wait_until(lambda: self._has_work(is_final))  # noqa: B023
            if link.load_request is not None:
                is_final = self._load(state, *link.load_request) and is_ended(self._step)
            elif self._is_capture_due(is_final) and link.capture_request is not None:
                self._capture(state, is_final, *link.capture_request)
            elif is_final and link.may_return:
                return True
            elif is_final:
                self._has_reported_end = True
                link.send(messages.Ended(self._step))
        return False

    def _may_step(self) -> bool:
        link, limit = self._link, self._limit[0]
        is_limited = self._step >= limit and limit != self._passed_limit
        return not (is_limited or link.is_held or link.load_request is not None)

    def _is_capture_due(self, is_final: bool) -> bool:
        request = self._link.capture_request
        return request is not None and (is_final or self._step >= request[0].step)

    def _has_work(self, is_final: bool) -> bool:
        link = self._link
        if link.load_request is not None or self._is_capture_due(is_final):
            return True
        if is_final:
            return not link.is_held and (link.may_return or not self._has_reported_end)
        return self._may_step()

    def _wait_until(self, predicate: Callable[[], bool]) -> None:
        def publish_and_test() -> bool:
            self._words[IN_FLIGHT_BALANCE] = self._endpoint.in_flight_balance
            return predicate()

        self._words[IS_WAITING] = 1
        self._endpoint.wait_until(publish_and_test)
        self._words[IS_WAITING] = 0

    def _create_piece(self, state: Any, checkpoint_id: str) -> PieceWriter:
        encoded_state = encode_state(state, self._origins)
        self._output.check_open_files()
        return PieceWriter(
            self._get_label(checkpoint_id),
            self._step,
            self._output.snapshot(),
            encoded_state,
            self._marker.partial_line,
        )

    def _capture(
        self, state: Any, is_final: bool, request: messages.CaptureRequest, buffer: memoryview
    ) -> None:
        link, start_time = self._link, time.monotonic()
        link.capture_request = None
        piece = self._create_piece(state, request.checkpoint_id)
        if piece.byte_count > request.capacity:
            link.send(messages.BufferTooSmall(request.checkpoint_id, piece.byte_count))
            return
        piece.write_to(buffer)
        # A cancelled request can be served late, at the limit of the next cut, which still binds.
        self._passed_limit = NO_LIMIT if request.is_hold else request.step
        if request.is_hold:
            link.is_held, link.held_capture_id = True, request.checkpoint_id
        link.send(
            messages.Captured(
                checkpoint_id=request.checkpoint_id,
                step=self._step,
                is_final=is_final,
                message_balance=self._endpoint.message_balance,
                byte_count=piece.byte_count,
                state_bytes=piece.state_bytes,
                seconds=time.monotonic() - start_time,
            )
        )

    def _load(self, state: Any, request: messages.LoadRequest, buffer: memoryview) -> bool:
        """Restore the piece and hold. Return whether the state is valid."""
        link, interrupted_step = self._link, self._step
        link.load_request, link.is_held, link.held_capture_id = None, True, None
        self._passed_limit, self._has_reported_end = NO_LIMIT, False
        self._endpoint.detach()
        self._marker.abort_step(self._step)
        try:
            buffer = buffer[: request.byte_count]
            if xxhash.xxh3_128_hexdigest(buffer) != request.digest:
                raise CorruptDataError(
                    f"the cached piece of rank {self._specification.rank} for checkpoint "
                    f"{request.checkpoint_id} does not match its digest"
                )
            piece = PieceReader(buffer, self._get_label(request.checkpoint_id))
        except CorruptDataError as error:
            link.send(messages.LoadRefused("bundle", str(error)))
            return False
        try:
            self._restore_output(OutputSection(piece.output))
        except CorruptDataError as error:
            link.send(messages.LoadRefused("output", str(error)))
            return False
        restore_state(state, piece.state, self._origins)
        self._words[STEP] = self._step = piece.header.step
        self._marker.restore_partial_line(piece.header.partial_line)
        link.send(messages.Loaded(self._step, interrupted_step))
        return True

    def _restore_output(self, section: OutputSection) -> None:
        link = self._link
        self._output.flush_open_files()
        if references := self._output.find_missing_chunks(section):
            link.send(messages.ChunksMissing(references))
            self._wait_until(lambda: link.staging_result is not None)
            result, link.staging_result = link.staging_result, None
            if result is not None and result.error is not None:
                raise CorruptDataError(result.error)
        self._output.restore(section, Path(self._specification.staging_directory))

    def _get_label(self, checkpoint_id: str) -> PieceLabel:
        return PieceLabel(self._specification.job_id, checkpoint_id, self._specification.rank)
