"""The step loop of a rank under the runtime: serves the agent's requests at step boundaries."""

import contextlib
import gc
import operator
import os
import socket
import time
from collections.abc import Callable, Iterator
from typing import NoReturn

from tideover.checks import Check
from tideover.errors import CorruptDataError, ProgramError
from tideover.rank import messages
from tideover.rank.affinity.binding import MainThreadBinding
from tideover.rank.affinity.reservation import may_bind
from tideover.rank.agent_link import AgentLink
from tideover.rank.bootstrap_log import BootstrapLog
from tideover.rank.failures import DivergenceError, InexactRestoreError, describe_failure
from tideover.rank.forwarder import Forwarder
from tideover.rank.job import Job, State
from tideover.rank.libraries.native_mpi import refuse_native_mpi
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.mpi.install import install_mpi4py
from tideover.rank.output_exchange import OutputExchange
from tideover.rank.output_lookups import share_output_directory
from tideover.rank.pins import Pins
from tideover.rank.recent_children import recent_children
from tideover.rank.restore_checks import RestoreChecks
from tideover.rank.runtime_collectives import reduce_over_job
from tideover.rank.shadow import Shadow
from tideover.rank.shared_words import WAVE_COUNT
from tideover.rank.stepper import Stepper
from tideover.state.format import Array
from tideover.transport.messages import SETUP_STEP
from tideover.transport.shared_memory import fence_memory


@contextlib.contextmanager
def _suspend_garbage_collection() -> Iterator[None]:
    """The runtime's many new objects would trigger collections of the program's whole heap."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


class ProtectedJob(Job):
    """A rank's job under `tideover run` or `tideover agent`. `limit` is the group's shared word."""

    _bootstrap_log: BootstrapLog
    _may_filter_system_calls = True
    _may_rehearse = True

    def __init__(self, link: AgentLink, stepper: Stepper, limit: memoryview) -> None:
        super().__init__(install_mpi4py(link.endpoint), stepper.output.path)
        self.has_returned = False
        self._link = link
        self._stepper = stepper
        self._specification = stepper.specification
        self._limit = limit
        self._forwarder = Forwarder(link, stepper)
        self._shadow = Shadow(link, stepper)
        self._pins = Pins(link, limit)
        self._checks = RestoreChecks(link, stepper)
        self._exchange = OutputExchange(link.endpoint, stepper.output)
        link.endpoint.barrier_exchange = self._exchange
        self._binding = MainThreadBinding(is_enabled=may_bind(self._specification))
        self._has_reported_end = False
        self._is_measurement_due = True

    def start_setup(self, log_descriptor: int) -> None:
        """Prepare for the program's first line."""
        link = self._link
        self._bootstrap_log = BootstrapLog(self._specification, log_descriptor, link.endpoint)
        self._stepper.files.start(
            self._bootstrap_log.original_files,
            may_filter=self._may_filter_system_calls,
            tracks_listings=True,
        )
        if self._specification.replay_bytes is None:
            link.wait_until(lambda: link.is_attached)
        link.endpoint.begin_step(SETUP_STEP)

    def fail(self, error: BaseException) -> NoReturn:
        """Report `error` and end the process, so that the program cannot catch it and go on."""
        recent_children.wait_for_signal(has_failed=True)
        step = self._stepper.step
        self._stepper.marker.end_step(step)
        try:  # The program's own error may come from a call that the file monitor refused.
            self._stepper.files.raise_violation()
        except ProgramError as violation:
            error = violation.with_traceback(error.__traceback__)
        with contextlib.suppress(Exception):  # The files are the evidence of `error`.
            self._stepper.output.flush_open_files()
        if self.has_returned:
            location = "after job.run"
        elif self._link.is_in_step:
            location = f"in step {step}"
        else:
            location = f"after step {step - 1}" if step > 0 else "in set-up"
        message = f"rank {self._specification.rank} failed {location}: {describe_failure(error)}"
        if not self.has_returned:
            message += self._exchange.explain_error(error)
        if isinstance(error, FileExistsError) and step < 1:
            message += (
                "\nSet-up and step 0 run again in every spare, replacement and resume, with the "
                "same random numbers. Pass exist_ok=True, or name the path with tempfile"
            )
        if isinstance(error, DivergenceError):
            advice = error.option and f". If the difference is harmless, resume with {error.option}"
            is_inexact = isinstance(error, InexactRestoreError)
            self._link.send(
                messages.Failed("inexact" if is_inexact else "divergence", f"{error}{advice}")
            )
        elif isinstance(error, RelaunchRequiredError):
            self._link.send(
                messages.Failed("mismatch", f"rank {self._specification.rank}: {error}")
            )
        elif self._specification.replay_bytes is not None and step < 1:
            self._link.send(messages.Failed("mismatch", message))
        else:
            note = self._link.endpoint.creations.describe_outside_comms()
            self._link.send(messages.Failed("error", message + note))
        os._exit(1)

    def _guard_until(self) -> contextlib.AbstractContextManager[None]:
        if self._specification.rank_count == 1:
            return super()._guard_until()
        return self._link.endpoint.refuse_calls(
            "until communicates, but it runs between two steps. Make that call at the end of "
            "advance, keep its result in the state, and test the result in until"
        )

    def _prepare_pages(self, array: Array, step: int) -> None:
        self._pins.discard(array, step)
        if self._stepper.variables is not None:
            self._stepper.variables.exclude_array(array)

    def _run_steps(
        self,
        advance: Callable[[State, int], object],
        state: State,
        step_count: int | None,
        is_ended: Callable[[int], bool],
    ) -> None:
        stepper, forwarder, checks = self._stepper, self._forwarder, self._checks
        binding = self._binding
        try:
            self._check_step_count(step_count)
            self._exchange.finish_setup(
                checks_searches=Check.SEARCHES not in self._specification.ignored_checks
            )
            stepper.start(advance, state, self._end_condition)
            if not is_ended(0):
                stepper.run_first_step()
                if self._may_rehearse:
                    with _suspend_garbage_collection():
                        checks.start()
            stepper.files.note_identifiers(vars(advance)["__wrapped__"])
            self._finish_setup(step_count)
            has_ended = self._pass_boundary(is_ended)
            stepper.check_first_step()
            self._check_imported_step()
            stepper.files.start_steps(vars(advance)["__wrapped__"])
            if not has_ended:
                checks.pass_boundary(is_final=False, is_forwarding=forwarder.is_active)
            while not has_ended:
                if forwarder.is_active:
                    forwarder.run_step()
                elif checks.log is not None:
                    stepper.run_recorded_step(checks.log.extend)
                elif self._is_measurement_due:
                    self._is_measurement_due = False
                    stepper.run_measured_step()
                else:
                    stepper.run_step()
                has_ended = self._pass_boundary(is_ended, is_after_step=True)
                if time.time() >= binding.due_time:
                    binding.update()
            refuse_native_mpi(self._specification.rank_count)
            versions = stepper.files.finish_steps()
        except BaseException as error:
            self.fail(error)
        self.has_returned = True
        binding.release()
        forwarder.stop()
        checks.stop()
        self._pins.unpin_all()
        # Nothing observes a stat(2) in native code, so barriers must make the files visible.
        has_native_code = stepper.variables is not None and stepper.variables.has_native_code
        stepper.release_program()
        self._exchange.stop(
            surveys=has_native_code or not self._may_filter_system_calls,
            is_observed=stepper.files.is_filtered,
        )
        share_output_directory(
            self._specification.rank, stepper.output.path, is_observed=stepper.files.is_filtered
        )
        self._link.endpoint.begin_step(stepper.step)
        if self._may_filter_system_calls:
            self._compare_inputs(versions, is_ended_by_until=stepper.step != step_count)

    def _compare_inputs(self, versions: dict[int, object], *, is_ended_by_until: bool) -> None:
        try:
            endpoint, files = self._link.endpoint, self._stepper.files
            # A stop file may precede the end of the run by any number of steps.
            changes = [] if is_ended_by_until else files.list_presence_changes()
            own = versions, {key for item in changes for key in item.hashes}
            versions, hashes = reduce_over_job(
                endpoint,
                "job.run",
                own,
                lambda left, right: (left[0] | right[0], left[1] | right[1]),
            )
            if hashes := hashes | versions.keys():
                written = hashes & files.list_written_hashes()
                written = reduce_over_job(endpoint, "job.run", written, operator.or_)
                files.check_versions({key: versions[key] for key in versions.keys() - written})
                for change in changes:
                    if written.isdisjoint(change.hashes):
                        raise DivergenceError(change.message)
        except ProgramError as error:
            self.fail(error)

    def _check_step_count(self, step_count: int | None) -> None:
        imported_step = self._specification.imported_step
        if step_count is not None and step_count < imported_step:
            raise ProgramError(
                f"step_count is {step_count}, but the checkpoint from --restart-from is at step "
                f"{imported_step}. step_count includes the steps of the source job: raise it, and "
                "run the command again"
            )

    def _check_imported_step(self) -> None:
        """A changed program that started from step 0 would give other results."""
        imported_step = self._specification.imported_step
        if self._stepper.step < imported_step:
            raise ProgramError(
                f"the checkpoint of step {imported_step} from --restart-from has no valid copy "
                "left; import it again with --fresh"
            )

    def _finish_setup(self, step_count: int | None) -> None:
        refuse_native_mpi(self._specification.rank_count)
        self._stepper.output.finish_setup(self._specification.job_id)
        self._bootstrap_log.close(self._stepper.files.finish_setup())
        piece = self._stepper.create_piece(self._specification.launch_id)
        recent_children.forget_children()
        self._link.is_held = True
        piece_bytes = piece.byte_count + self._pins.padding_bytes
        self._link.send(messages.SetupComplete(self._stepper.step, step_count, piece_bytes))

    def _pass_boundary(self, is_ended: Callable[[int], bool], is_after_step: bool = False) -> bool:
        """Serve the agent until the next step may start. Return whether the run has ended."""
        link, stepper = self._link, self._stepper
        fence_memory()
        is_final = link.load_request is None and is_ended(stepper.step)
        if stepper.step >= self._checks.due_step and is_after_step and link.load_request is None:
            self._checks.pass_boundary(is_final=is_final, is_forwarding=self._forwarder.is_active)
        while is_final or not self._may_step():
            link.wait_until(lambda: self._has_work(is_final))  # noqa: B023
            if link.load_request is not None:
                is_final = self._load(*link.load_request) and is_ended(stepper.step)
            elif link.shadow_request is not None:
                is_final = self._follow_primary(*link.shadow_request) and is_ended(stepper.step)
            elif link.is_capture_due(stepper.step, is_final) and link.capture_request is not None:
                self._capture(is_final, *link.capture_request)
            elif link.wave_requests:
                self._start_wave(*link.wave_requests.pop(0))
            elif is_final and link.may_return:
                return True
            elif is_final:
                self._has_reported_end = True
                link.send(messages.Ended(stepper.step))
        return False

    def _may_step(self) -> bool:
        link = self._link
        must_wait = link.must_wait(self._stepper.step, self._limit[0])
        has_request = link.load_request is not None or link.words[WAVE_COUNT] > link.wave_count
        return not (must_wait or has_request or link.wave_requests)

    def _has_work(self, is_final: bool) -> bool:
        link = self._link
        has_request = link.load_request or link.shadow_request or link.wave_requests
        if has_request or link.is_capture_due(self._stepper.step, is_final):
            return True
        if is_final:
            return not link.is_held and (link.may_return or not self._has_reported_end)
        return self._may_step()

    @_suspend_garbage_collection()
    def _capture(
        self, is_final: bool, request: messages.CaptureRequest, buffer: memoryview
    ) -> None:
        link, step, start_time = self._link, self._stepper.step, time.monotonic()
        link.capture_request, self._is_measurement_due = None, True
        placements = self._pins.get_placements(request.buffer_id)
        state = self._stepper.encode_state(placements)
        stride = self._checks.digests.choose_stride(state.byte_count, is_hold=request.is_hold)
        piece = self._stepper.create_piece(request.checkpoint_id, state, stride)
        self._pins.seal(state.unused_placements)
        if not link.accept_capture(request, piece.byte_count):
            return
        if request.is_hold:
            self._forwarder.announce_cut(request.checkpoint_id)
        digests = piece.write_to(buffer)
        recent_children.forget_children()
        seconds = time.monotonic() - start_time
        padding_bytes = 0 if placements else self._pins.padding_bytes
        link.report_capture(
            request, step, is_final, piece.byte_count, seconds, padding_bytes, digests
        )
        if request.is_hold:
            self._forwarder.send_digest()
        self._checks.follow_checkpoint(request.checkpoint_id, stride)

    def _start_wave(
        self, request: messages.WaveRequest, buffer: memoryview, connection: socket.socket
    ) -> None:
        self._checks.interrupt()
        self._forwarder.start(request, buffer, connection)
        if self._link.held_capture_id is not None:
            self._forwarder.announce_cut(self._link.held_capture_id)
            self._forwarder.send_digest()

    def _follow_primary(
        self, request: messages.ShadowRequest, buffer: memoryview, connection: socket.socket
    ) -> bool:
        """Return whether the state is a cut's."""
        if not self._shadow.run(request, buffer, connection):
            return False
        state_bytes = self._stepper.encode_state().byte_count
        stride = self._checks.digests.choose_stride(state_bytes, is_hold=True)
        self._checks.follow_checkpoint(self._shadow.cut_id, stride, is_restored=True)
        return True

    def _load(self, request: messages.LoadRequest, buffer: memoryview) -> bool:
        """Restore the piece and hold. Return whether the state is valid."""
        link, stepper, interrupted_step = self._link, self._stepper, self._stepper.step
        link.accept_load()
        self._has_reported_end = False
        self._forwarder.stop()
        self._checks.interrupt()
        self._pins.unpin_all()
        link.refuse_waves()
        link.endpoint.detach()
        try:
            piece = stepper.open_piece(request, buffer)
        except CorruptDataError as error:
            link.send(messages.LoadRefused("bundle", str(error)))
            return False
        self._shadow.explain_divergence(piece)
        try:
            stepper.restore(piece)
        except CorruptDataError as error:
            link.send(messages.LoadRefused("output", str(error)))
            return False
        link.send(messages.Loaded(stepper.step, interrupted_step))
        stride = piece.header.digest_stride
        self._checks.follow_checkpoint(request.checkpoint_id, stride, is_restored=True)
        return True
