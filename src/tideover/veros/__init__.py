"""Runs an unmodified Veros set-up as a protected job. Needs the extra `tideover[veros]`."""

from tideover.job.handle import import_mpi

import_mpi()  # Veros's own import of mpi4py fails on a machine without an MPI library.

from tideover.veros.runner import run_setup  # noqa: E402

__all__ = ["run_setup"]
