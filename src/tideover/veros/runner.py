"""Checks a Veros configuration, and runs its set-up and steps in `job.run`."""

from collections.abc import Mapping
from importlib import metadata
from typing import Any

from veros import VerosSetup, distributed, restart, runtime_settings

from tideover.errors import ProgramError
from tideover.job.handle import init
from tideover.job.importing import Import
from tideover.veros.model_state import ModelState
from tideover.veros.output_files import OutputFiles, omit_run_length

# The adapter replaces functions of Veros that are not part of its public API.
SUPPORTED_VERSION = "1.7"
HALO_WIDTH = 2


def run_setup(setup: Any) -> None:
    """Do the work of `setup.setup()` and `setup.run()` for an instance of `veros.VerosSetup`.

    Every rank calls this once. On return `setup.state` is final, and rank 0 has written Veros's
    files to `job.output_directory`.
    """
    job = init()
    _check_setup(setup)
    _check_runtime(job.comm)
    # "best" would select PETSc wherever it is installed.
    _set_runtime_setting("linear_solver", "scipy")
    _install_decomposition(job.comm.size)
    output_files = OutputFiles(job.comm, job.output_directory)
    output_files.install()
    if job.import_class is Import:  # A job of an earlier release keeps the form of its files.
        omit_run_length()
    setup.setup()

    state = setup.state
    start_time, run_seconds = float(state.variables.time), state.settings.runlen
    imported_iteration = int(state.variables.itt) + job.first_step if job.first_step else None
    job.run(
        lambda _model_state, _step: setup.step(state),
        ModelState(setup),
        until=lambda _model_state: state.variables.time - start_time >= state.settings.runlen,
    )
    if int(state.variables.itt) == imported_iteration and state.settings.runlen == run_seconds:
        elapsed_seconds = float(state.variables.time) - start_time
        if elapsed_seconds - state.settings.dt_tracer >= run_seconds:
            raise ProgramError(
                f"runlen is {run_seconds:g} s, but the checkpoint from --restart-from is at "
                f"{elapsed_seconds:g} s. runlen includes the time of the source job: raise it, and "
                "run the command again with --fresh"
            )
    restart.write_restart(state, force=True)
    output_files.remove_markers()


def choose_decomposition(nx: int, ny: int, rank_count: int) -> tuple[int, int]:
    """Return the rank counts along x and y that give equal tiles with the shortest edges."""
    candidates = [
        (x_count, rank_count // x_count)
        for x_count in range(1, rank_count + 1)
        if rank_count % x_count == 0
        and _is_divisible(nx, x_count)
        and _is_divisible(ny, rank_count // x_count)
    ]
    if not candidates:
        raise ProgramError(
            f"Veros cannot divide its grid of nx={nx} by ny={ny} cells among {rank_count} ranks; "
            "the rank count must be a divisor of nx times a divisor of ny, and leave each rank at "
            f"least {HALO_WIDTH} cells along both axes"
        )
    return min(candidates, key=lambda counts: nx // counts[0] + ny // counts[1])


def _is_divisible(cell_count: int, tile_count: int) -> bool:
    is_even = cell_count % tile_count == 0
    return tile_count == 1 or (is_even and cell_count // tile_count >= HALO_WIDTH)


def _check_setup(setup: Any) -> None:
    if not isinstance(setup, VerosSetup):
        raise ProgramError(f"run_setup needs an instance of a VerosSetup subclass, not {setup!r}")
    name = type(setup).__qualname__
    if setup._setup_done:
        raise ProgramError(f"{name}.setup() was called before run_setup, which calls it itself")
    if type(setup).run is not VerosSetup.run:
        raise ProgramError(
            f"{name} overrides run(), which run_setup does not call; move its code to step(), to "
            "after_timestep() or after run_setup"
        )


def _check_runtime(comm: Any) -> None:
    version = metadata.version("veros")
    if not version.startswith(f"{SUPPORTED_VERSION}."):
        raise ProgramError(
            f"run_setup needs Veros {SUPPORTED_VERSION}, not {version}; install tideover[veros]"
        )
    if runtime_settings.backend != "numpy":
        raise ProgramError(
            f"Veros's backend={runtime_settings.backend!r} cannot be protected, because mpi4jax "
            "needs a native MPI library; use backend='numpy'"
        )
    if runtime_settings.linear_solver not in ("best", "scipy"):
        raise ProgramError(
            f"Veros's linear_solver={runtime_settings.linear_solver!r} cannot be protected, "
            "because PETSc and JAX need a native MPI library; use linear_solver='scipy'"
        )
    veros_comm = runtime_settings.mpi_comm
    if not (veros_comm == comm or (veros_comm is None and comm.size == 1)):
        raise ProgramError(
            "Veros's mpi_comm must be COMM_WORLD; run each model of an ensemble as its own job"
        )


def _install_decomposition(rank_count: int) -> None:
    """Choose `num_proc` if the user has not. The grid's size is known only inside `setup()`."""
    validate_decomposition = distributed.validate_decomposition

    def choose_and_validate(dimensions: Mapping[str, int]) -> None:
        if runtime_settings.num_proc == (1, 1):
            counts = choose_decomposition(dimensions["xt"], dimensions["yt"], rank_count)
            _set_runtime_setting("num_proc", counts)
        validate_decomposition(dimensions)

    distributed.validate_decomposition = choose_and_validate


def _set_runtime_setting(name: str, value: object) -> None:
    """Importing a set-up locks all runtime settings, also those that no import has read."""
    object.__setattr__(runtime_settings, name, value)
