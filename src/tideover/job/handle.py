"""The `Job` that `tideover.init` returns."""

import ctypes
import functools
import importlib
import operator
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import numpy.typing as npt

from tideover.errors import ProgramError

State = TypeVar("State")


class Job:
    """One rank's handle on the job.

    Attributes:
        comm: mpi4py's `COMM_WORLD`.
        output_directory: The directory for this rank's output files.
    """

    def __init__(self, comm: Any, output_directory: Path) -> None:
        self.comm = comm
        self.output_directory = output_directory
        self._has_run = False
        self._running_step: int | None = None

    def create_array(self, shape: Any, dtype: Any = float) -> npt.NDArray[Any]:
        """Return `numpy.zeros(shape, dtype)`."""
        try:
            return np.zeros(shape, dtype)
        except (TypeError, ValueError) as error:
            raise ProgramError(f"job.create_array({shape!r}, {dtype!r}): {error}") from None

    def discard(self, array: npt.NDArray[Any]) -> None:
        """Declare that this step writes every item of `array` before it reads it."""
        if self._running_step is None:
            raise ProgramError("job.discard was called outside a step")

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
        each step. `advance` changes `state` in place.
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
        library = ctypes.CDLL(importlib.import_module("mpi4py.MPI").__file__)
        mark_step = getattr(library, "MPIX_Mark_step", lambda: None)
        step = 0
        while (step_count is None or step < step_count) and not (until and until(state)):
            self._running_step = step
            try:
                _check_step_result(advance(state, step), state)
            finally:
                self._running_step = None
            step += 1
            mark_step()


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
    return Job(importlib.import_module("mpi4py.MPI").COMM_WORLD, output_directory)
