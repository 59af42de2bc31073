"""Tells tideover's MPI library which step the rank is in."""

import ctypes
import importlib
import os

from tideover.protocol.steps import Stage, encode_step


def load_library() -> ctypes.CDLL:
    """Return a handle that finds the symbols of the MPI library that mpi4py uses."""
    return ctypes.CDLL(importlib.import_module("mpi4py.MPI").__file__)


def is_protected() -> bool:
    """Return whether this is a rank's first process, or a child that inherits its environment."""
    return "TIDEOVER_MPI_SOCKET" in os.environ


class StepCounter:
    """The rank's step word. The calls release the interpreter's lock."""

    def __init__(self) -> None:
        library = load_library()
        self._set_step, self._set_step_count = library.MPIX_Set_step, library.MPIX_Set_step_count
        self._set_step.argtypes = [ctypes.c_longlong, ctypes.POINTER(ctypes.c_int)]
        self._set_step_count.argtypes = [ctypes.c_longlong]
        self.wait_at_boundary = library.MPIX_Wait_step
        self._is_due = ctypes.c_int()

    def set_step(self, stage: Stage, step: int) -> bool:
        """Return whether the rank must call `wait_at_boundary`."""
        self._set_step(encode_step(stage, step), self._is_due)
        return bool(self._is_due.value)

    def set_step_count(self, step_count: int) -> None:
        """Announce the job's number of steps, for `tideover status`."""
        self._set_step_count(step_count)
