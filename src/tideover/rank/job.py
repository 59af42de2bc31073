"""The `Job` that `tideover.init` returns, and its unprotected form for `python` and `mpiexec`."""

import contextlib
import functools
import importlib
import importlib.util
import operator
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from tideover.errors import ProgramError
from tideover.rank import discards
from tideover.rank.side_effects import trace_condition
from tideover.state.format import Array

State = TypeVar("State")


class EndCondition:
    """Calls `until` once per step boundary, since it may compare with its previous call."""

    def __init__(
        self,
        step_count: int | None,
        until: Callable[[], object] | None,
        guard: Callable[[], contextlib.AbstractContextManager[None]] = contextlib.nullcontext,
    ) -> None:
        self._last_result: tuple[int, bool] | None = None  # The step, and the answer before it.
        self._step_count, self._until, self._guard = step_count, until, guard

    def is_ended(self, step: int) -> bool:
        """Return whether the run ends before `step`."""
        if self._step_count is not None and step >= self._step_count:
            return True
        if self._until is None:
            return False
        if (result := self.get_result(step)) is None:
            with self._guard():
                result = bool(self._until())
            self._last_result = step, result
        return result

    def decide_at_import(self, step: int, source_result: bool) -> bool | None:
        """Return the answer before `step`, where the source of `--restart-from` has had its own.

        This calls `until` for the second time at that step, so the caller must undo its effects.
        """
        if self._until is None or (self._step_count is not None and step >= self._step_count):
            return None
        result, has_side_effects = trace_condition(self._until)
        position = f"at step {step}, the step of the checkpoint from --restart-from"
        if result and has_side_effects and source_result:
            raise ProgramError(
                f"until has side effects and is true {position}, which may be due to the source "
                "job's call there. To continue, import an earlier checkpoint with --fresh "
                f"--restart-from JOB@STEP. To end there, pass step_count={step} to job.run"
            )
        if result and not has_side_effects and not source_result:
            raise ProgramError(
                f"until is true {position}, where the source job's was false. Give a later end, "
                "such as a higher runlen, or make until independent of its previous call"
            )
        return result and source_result

    def restore_result(self, step: int, result: bool | None) -> None:
        """Invert `get_result`."""
        self._last_result = None if result is None else (step, result)

    def get_result(self, step: int) -> bool | None:
        """Return the answer of `until` before `step`, or None if it has not been called there."""
        last = self._last_result
        return last[1] if last and last[0] == step else None


class Job:
    """One rank's handle on the job.

    Attributes:
        comm: The world communicator, with mpi4py's API.
        output_directory: The directory for this rank's output files.
    """

    def __init__(self, comm: Any, output_directory: Path) -> None:
        self.comm = comm
        self.output_directory = output_directory
        self._has_run = False
        self._end_condition = EndCondition(None, None)
        self._running_step: int | None = None
        self._overwrite_check = discards.OverwriteCheck()

    def create_array(self, shape: Any, dtype: Any = float) -> Array:
        """Return `numpy.zeros(shape, dtype)`, in memory that lets `discard` save a copy."""
        return discards.create_array(shape, dtype)

    def discard(self, array: Array) -> None:
        """Declare that this step writes every item of `array` before it reads it.

        The contents become undefined, as from `numpy.empty`. In return, a checkpoint after this
        step need not copy an array that `create_array` returned.
        """
        if self._running_step is None:
            raise ProgramError("job.discard was called outside a step")
        discards.check_discardable(array)
        self._prepare_pages(array, self._running_step)
        self._overwrite_check.mark(array, self._running_step)

    def run(
        self,
        advance: Callable[[State, int], object],
        state: State,
        step_count: int | None = None,
        *,
        until: Callable[[State], object] | None = None,
    ) -> None:
        """Call `advance(state, step)` for steps 0 to `step_count - 1`, or until `until(state)`.

        Every rank calls this once, and all must end at the same step. `until` is evaluated before
        each step and must not communicate. `advance` changes `state` in place. On return `state`
        is final and committed.
        """
        if self._has_run:
            raise ProgramError("job.run was called twice; call it once, with all steps")
        if step_count is None and until is None:
            raise ProgramError("job.run needs step_count or until")
        if step_count is not None:
            if not hasattr(step_count, "__index__") or step_count < 0:
                raise ProgramError(f"step_count must be an integer >= 0, not {step_count!r}")
            step_count = operator.index(step_count)
        self._has_run = True
        self._end_condition = EndCondition(
            step_count,
            None if until is None else functools.partial(until, state),
            self._guard_until,
        )

        @functools.wraps(advance, assigned=(), updated=())
        def advance_and_verify(state: State, step: int) -> None:
            self._running_step = step
            try:
                _check_step_result(advance(state, step), state)
                self._overwrite_check.verify()
            finally:
                self._running_step = None
                self._overwrite_check.clear()

        self._run_steps(advance_and_verify, state, step_count, self._end_condition.is_ended)
        self._end_condition = EndCondition(None, None)  # Releases the state.

    def _guard_until(self) -> contextlib.AbstractContextManager[None]:
        return contextlib.nullcontext()

    def _prepare_pages(self, array: Array, step: int) -> None:
        pass

    def _run_steps(
        self,
        advance: Callable[[State, int], object],
        state: State,
        step_count: int | None,
        is_ended: Callable[[int], bool],
    ) -> None:
        step = 0
        while not is_ended(step):
            advance(state, step)
            step += 1


def _check_step_result(result: object, state: object) -> None:
    """Refuse a step in the functional style, whose results would be dropped."""
    if result is None or result is state:
        return
    if isinstance(result, dict) and isinstance(state, dict):
        is_new_state = result.keys() >= state.keys() and any(
            result[key] is not value for key, value in state.items()
        )
    else:
        is_new_state = type(result) is type(state)
    if is_new_state:
        raise ProgramError(
            "advance returned a new state, but job.run does not use its return value. Change "
            "state in place, for example with state.update(...)"
        )


_current_job: Job | None = None


def set_current_job(job: Job) -> None:
    """Make `init` return `job`. A rank process calls this before it runs the program."""
    global _current_job
    _current_job = job
    vars(importlib.import_module("tideover"))["init"] = init


def init() -> Job:
    """Return this process's job. Outside `tideover run` and `tideover agent` it is unprotected."""
    global _current_job
    if _current_job is None:
        output_directory = Path(os.environ.get("TIDEOVER_OUTPUT_DIRECTORY", "output")).absolute()
        output_directory.mkdir(parents=True, exist_ok=True)
        _current_job = Job(_create_unprotected_world(), output_directory)
    return _current_job


def _create_unprotected_world() -> Any:
    if importlib.util.find_spec("mpi4py") is not None:
        return importlib.import_module("mpi4py.MPI").COMM_WORLD
    for variable in ("PMI_SIZE", "OMPI_COMM_WORLD_SIZE"):
        if int(os.environ.get(variable, "1")) > 1:
            raise ProgramError(
                f"mpiexec started {os.environ[variable]} ranks, but mpi4py is not installed; "
                "install mpi4py or start the program with `tideover run`"
            )
    from tideover.rank.mpi.install import create_serial_world

    return create_serial_world()
