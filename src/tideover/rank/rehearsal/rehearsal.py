"""A rank's rehearsals of a restore, which need no spare and leave the rank's own variables alone.

The rank forks a replica, goes on for some steps, and then records a piece and a few more steps. The
replica, whose memory is as stale as a replacement's, loads the piece and replays those steps. If it
computes another state, a *control* that is forked at the piece replays them too. That one differs
from the first only by the restore, and from the rank only by its isolation. If the steps write
output, a second control with distorted clocks shows which files are reproducible.
"""

import contextlib
import functools
import os
import time
from collections.abc import Generator, Sequence
from typing import BinaryIO, NamedTuple

from tideover.memory import read_memory
from tideover.rank import messages
from tideover.rank.agent_link import AgentLink
from tideover.rank.failures import InexactRestoreError, UnsavedVariableError
from tideover.rank.mappings import allocate_huge_pages, map_file
from tideover.rank.outside.holders import format_name, format_names
from tideover.rank.outside.variables import (
    OutsideVariables,
)
from tideover.rank.rehearsal.child_results import record_child_results
from tideover.rank.rehearsal.output_overlay import list_open_files
from tideover.rank.rehearsal.replica import (
    CALLS_KEY,
    Recording,
    Replica,
    Report,
    Role,
)
from tideover.rank.stepper import Stepper
from tideover.state.value_digests import find_different_key
from tideover.system_calls import create_memory_file
from tideover.transport.messages import Payload

MIN_RECORDED_STEPS = 2
MAX_RECORDING_SECONDS = 1.0
MAX_GAP_SECONDS = 60.0
MAX_LOG_BYTES = 64 << 20
# The logs of `MIN_RECORDED_STEPS` may exceed that, up to this multiple of the rank's arrays.
MAX_LOG_RATIO = 8
# A pause of one rank stops all, so those that depend on the time fall on multiples of this step.
ALIGNMENT_STEPS = 16
# The rank waits while controls replay, so output is compared only if the steps take less than this.
MAX_OUTPUT_WAIT_SECONDS = 20.0
# A difference, or output, may not recur in the next recorded steps.
MAX_CONTROLLED_ATTEMPTS = 3
# The rest is for what the copies change besides arrays, and for the agent's buffers.
USABLE_MEMORY_SHARE = 0.75
_BASE_TIMEOUT_SECONDS = 30.0
_SLOW_STEPS = f"output was not compared: two steps take over {MAX_OUTPUT_WAIT_SECONDS:g} s"


class _Round(NamedTuple):
    """The most steps between the fork and the piece, and the most that are replayed."""

    gap_step_count: int
    recorded_step_count: int


ROUNDS = (_Round(3, MIN_RECORDED_STEPS), _Round(100, 32))
ROUND_AFTER_RESTORE = _Round(10, 32)


class _Result(NamedTuple):
    """`controls` are in the order of `Role`. `seconds` is the time of the recorded steps."""

    first_step: int
    expected: Report
    restored: Report
    controls: list[Report]
    is_final: bool
    seconds: float
    is_blocking: bool

    def has_difference(self) -> bool:
        return _find_difference(self.expected, self.restored) is not None

    def is_due_to_isolation(self) -> bool:
        """Return whether the control has computed the same as the restored replica."""
        return bool(self.controls) and self.controls[0].states == self.restored.states

    def is_due_to_restore(self) -> bool:
        """Return whether the control has computed the same as the rank, and not by chance."""
        has_same_files = self.is_blocking or not self.restored.has_read_output
        is_equal = bool(self.controls) and self.controls[0].states == self.expected.states
        return has_same_files and is_equal

    def may_be_due_to_later_output(self) -> bool:
        """Only a control that has read the same files, and computed another state, excludes it."""
        if not self.is_blocking and self.controls:
            return not self.is_due_to_restore()
        has_different_control = any(_find_difference(i, self.restored) for i in self.controls[:1])
        return self.restored.has_read_output and not has_different_control


class ReceiveLog:
    """Appends one step's receive log to a file, until the log exceeds `max_bytes`."""

    def __init__(self, file: BinaryIO, max_bytes: int) -> None:
        self.byte_count = 0
        self._file, self._max_bytes = file, max_bytes

    @property
    def is_complete(self) -> bool:
        return self.byte_count <= self._max_bytes

    def extend(self, data: Payload) -> None:
        self.byte_count += len(data)
        if self.is_complete:
            self._file.write(data)


# Each `yield` passes one step, which is recorded if a log is yielded.
_Steps = Generator[ReceiveLog | None, bool, _Result]


class Rehearsal:
    """Call `pass_boundary` after each step while `is_active`.

    Attributes:
        log: If not None, the next step's receive log must be appended to it.
    """

    def __init__(self, link: AgentLink, stepper: Stepper, variables: OutsideVariables) -> None:
        self.is_active = True
        self.log: ReceiveLog | None = None
        self._has_finished_round = False
        self._link, self._stepper, self._variables = link, stepper, variables
        self._rounds: Generator[ReceiveLog | None, bool, None] | None = None

    def pass_boundary(self, *, is_final: bool) -> None:
        """Raise `DivergenceError` if a restore gave another state."""
        try:
            if self._rounds is not None:
                self.log = self._rounds.send(is_final)
            elif not is_final:
                self._rounds = self._run_rounds()
                self.log = next(self._rounds)
        except StopIteration:
            self.is_active, self.log, self._rounds = False, None, None

    def cancel(self) -> None:
        """End the replicas. The next `pass_boundary` starts the round again."""
        if self._rounds is not None:
            self._rounds.close()
        self.log = self._rounds = None

    def _run_rounds(self) -> Generator[ReceiveLog | None, bool, None]:
        stepper, variables = self._stepper, self._variables
        if variables.is_unverified:
            variables.is_unverified = not (yield from self._run_round(ROUND_AFTER_RESTORE))
        # A hold has no following steps to compare with, and a lost node may have taken its digests.
        is_replacement = variables.rehearsal_count and not self._has_finished_round
        if is_replacement and stepper.replayed_step_count < MIN_RECORDED_STEPS:
            yield from self._run_round(ROUND_AFTER_RESTORE)
        for plan in ROUNDS[variables.rehearsal_count :]:
            while variables.rehearsal_count and stepper.step % ALIGNMENT_STEPS:
                yield None
            yield from self._run_round(plan, compares_output=True)
            variables.rehearsal_count += 1

    def _run_round(
        self, plan: _Round, *, compares_output: bool = False
    ) -> Generator[ReceiveLog | None, bool, bool]:
        """Return whether the restored replica has computed the rank's states."""
        step_count = 0
        try:
            result = yield from self._rehearse_in_background(plan)
            if result.has_difference():
                result = yield from self._confirm_difference(plan, result)
            elif compares_output and not result.is_final:
                result = yield from self._compare_output(plan, result)
            step_count, obstacle = self._judge(result)
            self._report(result.first_step, step_count, obstacle)
        except (OSError, MemoryError) as error:
            self._report(self._stepper.step, 0, str(error))
        self._has_finished_round = True
        return step_count > 0

    def _rehearse_in_background(self, plan: _Round) -> _Steps:
        """A difference may not recur, so the control is forked in advance if it fits."""
        controls: list[Role] = []
        with contextlib.suppress(MemoryError):
            self._compute_log_limit(replica_count=2)
            controls = [Role.CONTROL]
        return (yield from self._rehearse(plan, controls=controls, is_blocking=False))

    def _confirm_difference(self, plan: _Round, result: _Result) -> _Steps:
        """Return a rehearsal whose replicas have read the same files and differ, or `result`."""
        is_done = result.is_final or result.is_due_to_restore() or result.is_due_to_isolation()
        with contextlib.suppress(MemoryError):
            for _ in range(0 if is_done else MAX_CONTROLLED_ATTEMPTS):
                repetition = yield from self._rehearse(plan, controls=[Role.CONTROL])
                if repetition.has_difference():
                    return repetition
                if repetition.is_final:
                    break
        return result

    def _compare_output(self, plan: _Round, result: _Result) -> _Steps:
        """Return a rehearsal with both controls, if `result` shows that steps write output."""
        restored = result.restored
        if not (restored.files or restored.obstacle):  # It may have read a file of a later step.
            return result
        if result.seconds > MAX_OUTPUT_WAIT_SECONDS:
            restored.obstacle = restored.obstacle or _SLOW_STEPS
            return result
        controls = [Role.CONTROL, Role.DISTORTED_CLOCK_CONTROL] if restored.files else []
        plan = plan._replace(gap_step_count=min(plan.gap_step_count, 10))
        for _ in range(MAX_CONTROLLED_ATTEMPTS):
            try:
                repetition = yield from self._rehearse(plan, controls=controls)
            except MemoryError as error:
                restored.obstacle = restored.obstacle or f"output was not compared: {error}"
                return result
            if repetition.restored.files or repetition.is_final or not controls:
                break
        if repetition.has_difference() and not controls:
            return (yield from self._confirm_difference(plan, repetition))
        return repetition

    def _rehearse(
        self, plan: _Round, *, controls: Sequence[Role], is_blocking: bool = True
    ) -> _Steps:
        """With `is_blocking` the rank waits, so that all replicas read the same files."""
        stepper, variables = self._stepper, self._variables
        max_log_bytes = self._compute_log_limit(replica_count=1 + len(controls))
        descriptor, replicas = create_memory_file("tideover-rehearsal"), []
        create_replica = functools.partial(
            Replica, self._link.endpoint, stepper, variables, descriptor
        )
        try:
            replicas.append(create_replica(Role.RESTORED))
            yield from self._pass_gap(plan)
            first_step, piece = stepper.step, stepper.create_piece("rehearsal")
            self._measure_spare_memory((1 + len(controls)) * piece.byte_count)
            allocate_huge_pages(descriptor, piece.byte_count)
            os.posix_fallocate(descriptor, 0, piece.byte_count)
            piece.write_to(map_file(descriptor, piece.byte_count, is_populated=True))
            open_files = list_open_files(os.path.realpath(stepper.output.path))
            label = stepper.get_label("rehearsal")
            recording = Recording(
                label, piece.byte_count, [], 0, variables.is_unverified, open_files
            )
            del piece  # It retains the state's arrays.
            replicas += map(create_replica, controls)
            start_time = time.monotonic()
            expected, is_final = yield from self._record_steps(
                plan, descriptor, recording, max_log_bytes
            )
            seconds = time.monotonic() - start_time
            for replica in replicas if is_blocking else ():
                replica.start_replay(recording)
            reports: list[Report] = []
            for replica in replicas:
                if not is_blocking:
                    if reports and not _find_difference(expected, reports[0]):
                        break
                    replica.start_replay(recording)
                while not (report := replica.poll_report(is_blocking=is_final or is_blocking)):
                    is_final = yield None
                reports.append(report)
            if reports[0].divergence:
                raise UnsavedVariableError(reports[0].divergence)
            return _Result(
                first_step, expected, reports[0], reports[1:], is_final, seconds, is_blocking
            )
        finally:
            os.close(descriptor)
            for replica in replicas:
                replica.close()

    def _pass_gap(self, plan: _Round) -> Generator[None, bool, None]:
        start_time = time.monotonic()
        for _ in range(plan.gap_step_count):
            is_late = time.monotonic() - start_time > MAX_GAP_SECONDS
            if is_late and self._stepper.step % ALIGNMENT_STEPS == 0:
                break
            yield None

    def _record_steps(
        self, plan: _Round, descriptor: int, recording: Recording, max_log_bytes: int
    ) -> Generator[ReceiveLog, bool, tuple[Report, bool]]:
        expected, start_time, sizes = Report(), time.monotonic(), recording.log_sizes
        is_final = False
        with (
            open(descriptor, "ab", closefd=False) as file,
            record_child_results(recording.child_results),
        ):
            while not is_final and (
                len(sizes) < MIN_RECORDED_STEPS
                or (
                    len(sizes) < plan.recorded_step_count
                    and time.monotonic() - start_time < MAX_RECORDING_SECONDS
                    and sum(sizes) < MAX_LOG_BYTES
                )
            ):
                is_final = yield (log := ReceiveLog(file, max_log_bytes - sum(sizes)))
                if not log.is_complete:
                    break
                sizes.append(log.byte_count)
                file.flush()
                expected.states.append(self._stepper.compute_key_digests())
        if not sizes:
            raise MemoryError(f"a step receives more than {max_log_bytes >> 20} MiB")
        recording.timeout_seconds = _BASE_TIMEOUT_SECONDS + 10 * (time.monotonic() - start_time)
        return expected, is_final

    def _judge(self, result: _Result) -> tuple[int, str]:
        """Return the number of steps that have passed, and why no more have."""
        restored, controls = result.restored, result.controls
        if not result.has_difference():
            if not (name := _find_different_file(restored, controls)):
                notes = (f"output was not compared: {i.obstacle}" for i in controls if i.obstacle)
                return len(restored.states), restored.obstacle or next(notes, "")
            message = (
                f"rank {self._stepper.specification.rank} wrote other bytes to the output file "
                f"{name} when another process repeated steps from a checkpoint of step "
                f"{result.first_step}. {_describe_hidden_state(restored, controls[0])}"
            )
        elif result.is_due_to_isolation() or result.may_be_due_to_later_output():
            return 0, "a step depends on files that it has written, or on when it runs"
        else:
            message = self._describe_divergence(result)
        if self._stepper.specification.is_divergence_fatal:
            raise InexactRestoreError(message)
        return 0, message

    def _describe_divergence(self, result: _Result) -> str:
        control = result.controls[0] if result.controls else Report()
        index, key = (
            _find_difference(control, result.restored)
            or _find_difference(result.expected, result.restored)
            or (0, "state")
        )
        text = (
            f"rank {self._stepper.specification.rank} computed a different {key} when another "
            f"process repeated step {result.first_step + index} from a checkpoint, with the same "
            "messages"
        )
        if _find_difference(result.expected, control):
            return (
                f"{text}, and also without the checkpoint. So the step is not deterministic "
                "(uninitialised memory, a timer, unseeded random numbers)"
            )
        if self._variables.is_unverified:
            return (
                f"{text}. The job has resumed from a checkpoint of the first release, which lacks "
                "the variables outside the state and the positions of open inputs that this "
                "program needs. Start it again with --fresh"
            )
        return f"{text}. {_describe_hidden_state(result.restored, control)}"

    def _compute_log_limit(self, replica_count: int) -> int:
        """Return the most bytes of receive logs. Raise `MemoryError` if no replica fits."""
        variables = self._variables
        arrays = [
            *variables.list_state_arrays(),
            *(item.holder.owner for item in variables.list_arrays()),
        ]
        array_bytes = sum({id(array): array.nbytes for array in arrays}.values())
        free_bytes = self._measure_spare_memory((1 + replica_count) * array_bytes)
        return min(free_bytes, max(MAX_LOG_BYTES, MAX_LOG_RATIO * array_bytes))

    def _measure_spare_memory(self, needed_bytes: int) -> int:
        """Return this rank's share of the memory beyond `needed_bytes`, or raise `MemoryError`."""
        specification = self._stepper.specification
        rank_count = (
            specification.rank_count if specification.is_loopback else specification.group_size
        )
        available_bytes = int(USABLE_MEMORY_SHARE * read_memory().available_bytes / rank_count)
        if available_bytes < needed_bytes:
            raise MemoryError("too little memory is free for a copy of each rank")
        return available_bytes - needed_bytes

    def _report(self, step: int, compared_step_count: int, obstacle: str) -> None:
        self._link.send(messages.Rehearsed(step, compared_step_count, obstacle))


def _find_difference(first: Report, second: Report) -> tuple[int, str] | None:
    """Return the index of the first step that both have and that differs, and the key."""
    for index, states in enumerate(zip(first.states, second.states, strict=False)):
        if key := find_different_key(*sorted(states, key=lambda state: CALLS_KEY not in state)):
            return index, key
    return None


def _find_different_file(restored: Report, controls: list[Report]) -> str | None:
    """Return the name of a file that both controls have written alike, and `restored` has not."""
    reports = [report.files for report in (restored, *controls) if report.files is not None]
    if len(reports) < len(Role):
        return None
    actual, expected, distorted = reports
    # Otherwise a name that only `restored` has may come from the clock.
    names = expected | actual if expected.keys() == distorted.keys() else expected
    return next(
        (name for name in names if actual.get(name) != expected.get(name) == distorted.get(name)),
        None,
    )


def _describe_hidden_state(restored: Report, control: Report) -> str:
    digests = restored.opaque_objects
    names = [name for name, item in control.opaque_objects.items() if digests.get(name) != item]
    location = format_names(map(format_name, names)) or "a library or in native code"
    return (
        f"Something that changes between steps is not in the state: look in {location}, and keep "
        "it in the state"
    )
