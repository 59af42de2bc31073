"""The `Job` that `tideover.init` returns."""

import atexit
import functools
import importlib
import operator
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from tideover.errors import ProgramError
from tideover.job.boundaries import Boundaries
from tideover.job.discards import Discards
from tideover.job.failures import install_failure_handlers, stop_job
from tideover.job.importing import Import, read_description
from tideover.job.steps import StepCounter, is_protected
from tideover.job.variables import shares_memory
from tideover.protocol.steps import Stage
from tideover.state.format import Array

# With this variable, `job.run` returns at that step at the latest.
MAX_STEP_COUNT_VARIABLE = "TIDEOVER_MAX_STEP_COUNT"
# The first calls of `until` are tested for an effect on the state.
CHECKED_UNTIL_COUNT = 3

State = TypeVar("State")


class Job:
    """One rank's handle on the job.

    Attributes:
        comm: mpi4py's `COMM_WORLD`.
        output_directory: The directory for this rank's output files.
        first_step: That of the checkpoint from `--restart-from`, or 0.
    """

    import_class = Import

    def __init__(self, comm: Any, output_directory: Path) -> None:
        self.comm = comm
        self.output_directory = output_directory
        self._is_protected, self._pid = is_protected() and _is_first_process(), os.getpid()
        self._description = read_description() if self._is_protected else None
        self.first_step = self._description.step if self._description else 0
        self._discards = Discards()
        self._has_run = False
        self._running_step: int | None = None

    def create_array(self, shape: Any, dtype: Any = float) -> Array:
        """Return `numpy.zeros(shape, dtype)`."""
        try:
            return np.zeros(shape, dtype)
        except (TypeError, ValueError) as error:
            raise ProgramError(f"job.create_array({shape!r}, {dtype!r}): {error}") from None

    def discard(self, array: Array) -> None:
        """Declare that the contents of `array` are no longer needed.

        The step then writes every item before it reads it, or none. In the latter case the items
        become NaN, and take no room in a checkpoint.
        """
        if self._running_step is None:
            raise ProgramError("job.discard was called outside a step")
        self._discards.mark_array(array, self._running_step)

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
        each step. `advance` changes `state` in place. On return that step is committed.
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
        if step_count is not None and step_count < self.first_step:
            raise ProgramError(
                f"step_count is {step_count}, but the checkpoint from --restart-from is at step "
                f"{self.first_step}. step_count includes the source's steps; raise it"
            )
        if max_step_count := os.environ.get(MAX_STEP_COUNT_VARIABLE):
            step_count = min(int(max_step_count), sys.maxsize if step_count is None else step_count)
        boundaries = self._begin_steps(advance, state, step_count, until)
        step = self.first_step
        while is_before_end := (step_count is None or step < step_count):
            if boundaries and step > self.first_step:
                boundaries.mark_step(Stage.STEPS, step)
            if until is not None:
                if boundaries and step < self.first_step + CHECKED_UNTIL_COUNT:
                    if boundaries.check_until(functools.partial(until, state)):
                        break
                elif until(state):
                    break
            self._running_step = step
            try:
                _check_step_result(advance(state, step), state)
            except SystemExit as error:
                if self._is_protected and os.getpid() == self._pid:
                    stop_job(f"the program called sys.exit({error.code!r}) in a step")
                raise
            finally:
                self._running_step = None
            self._discards.end_step(functools.partial(shares_memory, state))
            step += 1
        if boundaries:
            boundaries.mark_step(Stage.RETURNED, step, has_called_until=is_before_end)

    def _begin_steps(
        self, advance: Callable[[Any, int], object], state: object, count: int | None, until: object
    ) -> Boundaries | None:
        if not self._is_protected:
            return None
        functions = {"advance": advance, "until": until}
        boundaries = Boundaries(self.comm, state, functions, self._discards)
        if self._description:
            if isinstance(variables := boundaries.variables, str):
                raise ProgramError(f"--restart-from cannot list the program's objects: {variables}")
            loader = self.import_class(self.comm, self._description, variables, self._discards)
            loader.run(advance, state)
            boundaries.note_import()
        if count is not None:
            StepCounter().set_step_count(min(count, sys.maxsize))
        return boundaries

    def _check_import(self) -> None:
        """Runs at the exit."""
        if not self._has_run and os.getpid() == self._pid:
            stop_job("the source of --restart-from has called job.run, but this program has not")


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


@functools.cache
def init() -> Job:
    """Return this process's job. Outside `tideover run` and `tideover agent` it is unprotected."""
    output_directory = Path(os.environ.get("TIDEOVER_OUTPUT_DIRECTORY", "output")).absolute()
    output_directory.mkdir(parents=True, exist_ok=True)
    mpi = import_mpi()
    if not mpi.Is_initialized():  # The program has cleared `mpi4py.rc.initialize`.
        mpi.Init_thread()
        atexit.register(lambda: mpi.Is_finalized() or mpi.Finalize())
    job = Job(mpi.COMM_WORLD, output_directory)
    if job._is_protected:
        install_failure_handlers()
        StepCounter().set_step(Stage.SETUP, job.first_step)
        if job._description:
            atexit.register(job._check_import)
    return job


def _is_first_process() -> bool:
    """A worker of `multiprocessing` imports the main module again."""
    process = sys.modules.get("multiprocessing.process")
    return process is None or process.current_process().name == "MainProcess"


def import_mpi() -> Any:
    """Return `mpi4py.MPI`, also on a machine that has no MPI library."""
    try:
        return importlib.import_module("mpi4py.MPI")
    except RuntimeError:
        importlib.import_module("tideover.job.serial").load_serial_library()
        return importlib.import_module("mpi4py.MPI")
