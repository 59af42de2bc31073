"""Libraries' objects and files in Python programs. See the README's known issues."""

from textwrap import dedent, indent

import numpy as np
import pytest

from tests.sandbox.fault_runs import (
    assert_finishes_without_faults,
    assert_survives_reclaim,
    create_forcing_dataset,
)
from tests.sandbox.harness import require_precondition

VEROS_TEMPLATE = """\
import numpy as np
import tideover
from tideover.veros import run_setup
from veros import runtime_state, veros_routine
from veros.setups.acc_basic import ACCBasicSetup

output_directory = tideover.init().output_directory
{constants}

class Setup(ACCBasicSetup):
    @veros_routine
    def after_timestep(self, state):
        variables = state.variables
{after_timestep}

run_setup(Setup(override=dict(runlen=40 * 86400)))
"""


def write_veros_program(sandbox, after_timestep, constants=""):
    """Write a model.py of 80 steps."""
    pytest.importorskip("veros")
    source = VEROS_TEMPLATE.format(
        constants=dedent(constants), after_timestep=indent(dedent(after_timestep), " " * 8)
    )
    (sandbox.current_directory / "model.py").write_text(source)


def stop_and_resume_job(sandbox, step):
    """Stop the job once it has reached `step`, and return the launcher that resumes it."""
    launcher = sandbox.start_launcher()
    if not sandbox.wait_for_step(step):
        return launcher
    sandbox.run_tideover("stop")
    launcher.wait_for_exit()
    is_stopped = "stopped" in launcher.stderr_path.read_text()
    require_precondition(is_stopped, f"the stop precedes the end; {launcher.describe_result()}")
    return sandbox.start_launcher()


def test_missed_file_is_reported_after_16_harmless_lookups(sandbox):
    sandbox.write_program(
        step="""
        if step == 5:
            for name in "abcdefghijklmnop":
                (output_directory / f"{name}_{comm.rank}.tmp").unlink(missing_ok=True)
        if step == 40:
            np.save(output_directory / f"event_{comm.rank}.npy", state["u"])
            comm.Barrier()
            if comm.rank == 0:
                paths = [output_directory / f"event_{rank}.npy" for rank in range(comm.size)]
                state["u"] += sum(np.load(path) for path in paths if path.exists())
        """,
        step_count=50,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output_or_error(sandbox.start_launcher(), expected, "failed: .*event_1")


def test_setup_merges_files_of_all_ranks(sandbox):
    sandbox.write_program(
        setup="""
        np.save(output_directory / f"grid_{comm.rank}.npy", state["u"])
        comm.Barrier()
        if comm.rank == 0:
            tiles = [np.load(path) for path in sorted(output_directory.glob("grid_*.npy"))]
            np.save(output_directory / "grid.npy", np.concatenate(tiles))
        """
    )
    expected = sandbox.run_reference()
    sandbox.assert_output_or_error(sandbox.start_launcher(), expected, "failed: .*grid_")


def test_delayed_file_handler_in_write_mode(sandbox):
    sandbox.write_program(
        setup="""
        import logging
        log_path = output_directory / f"warnings_{comm.rank}.log"
        logger = logging.getLogger("model")
        logger.addHandler(logging.FileHandler(log_path, mode="w", delay=True))
        """,
        step="""
        if step % 50 == 49:
            logger.warning("CFL limit exceeded in step %d", step)
        """,
    )
    assert_survives_reclaim(sandbox)


def test_checkpoint_does_not_change_lazy_dataset_in_state(sandbox):
    """A slice of a lazy variable is a copy. After `load()` it is a view, which `-=` changes.

    The dataset enters the state after the rehearsals and the type check of step 256, so only the
    reclaim causes a capture.
    """
    create_forcing_dataset().to_netcdf(sandbox.current_directory / "forcing.nc")
    sandbox.write_program(
        setup="import xarray",
        step="""
        if step == 260:
            state["forcing"] = xarray.open_dataset("forcing.nc")
        if step >= 260:
            sst = state["forcing"]["sst"].isel(time=step // 40).values
            sst -= 273.15
            state["u"] += sst
        """,
        step_count=480,
    )
    sandbox.step_seconds = 0.03
    assert_survives_reclaim(sandbox, "--checkpoint-interval", "5m", step=261)


def test_frozen_dataclass_in_state_keeps_identity(sandbox):
    sandbox.write_program(
        setup="""
        from dataclasses import dataclass

        @dataclass(frozen=True)
        class Phase:
            name: str
            rate: float

        SPIN_UP, PRODUCTION = Phase("spin-up", 1.0), Phase("production", 2.0)
        state["phase"] = SPIN_UP
        """,
        step="""
        if step >= 190 and state["phase"] is SPIN_UP:
            state["phase"] = PRODUCTION
        state["u"] += state["phase"].rate
        """,
    )
    assert_survives_reclaim(sandbox, step=40)


def test_immutable_values_in_state_keep_identity(sandbox):
    sandbox.write_program(
        setup="""
        import collections

        Phase = collections.namedtuple("Phase", "name rate")
        Settings = collections.namedtuple("Settings", "first_phase")
        SETTINGS, SCHEME, newest = Settings(Phase("spin-up", 1.0)), "up wind", None
        """,
        step="""
        global newest
        if step == 10:
            newest = Phase("late", 2.0)
            state.update(phase=SETTINGS.first_phase, equal=Phase("spin-up", 1.0), scheme=SCHEME)
            state["history"] = [newest, newest]
        """,
        end="""
        assert state["phase"] is SETTINGS.first_phase is not state["equal"]
        assert state["history"][0] is state["history"][1] is newest
        assert state["scheme"] is SCHEME
        """,
    )
    assert_survives_reclaim(sandbox, step=20)


def test_dataset_loaded_from_output_directory_in_state(sandbox):
    """xarray stores the file's path as a string in `encoding["source"]`."""
    pytest.importorskip("xarray")
    sandbox.write_program(
        setup="import xarray",
        step="""
        if step == 10:
            path = output_directory / f"climatology_{comm.rank}.nc"
            xarray.Dataset({"u": ("x", state["u"])}).to_netcdf(path)
            state["climatology"] = xarray.load_dataset(path)
        """,
        end='assert os.path.isfile(state["climatology"].encoding["source"])',
    )
    assert_survives_reclaim(sandbox, step=20)


def test_dataset_loaded_from_zarr_in_state(sandbox):
    """xarray stores zarr's default compressor in `encoding["compressors"]`."""
    pytest.importorskip("zarr")
    create_forcing_dataset().to_zarr(sandbox.current_directory / "forcing.zarr", consolidated=False)
    sandbox.write_program(
        setup="import xarray",
        step="""
        if step == 150:
            state["forcing"] = xarray.open_zarr("forcing.zarr", consolidated=False).load()
        if step >= 150:
            state["u"] += state["forcing"]["sst"].values[0]
        """,
    )
    assert_finishes_without_faults(sandbox)


def test_multipage_pdf_opened_in_setup(sandbox):
    """`PdfPages` writes its file sequentially, and keeps the page list and offsets in memory."""
    pytest.importorskip("matplotlib")
    sandbox.write_program(
        setup="""
        from matplotlib.backends.backend_pdf import PdfPages
        from matplotlib.figure import Figure
        if comm.rank == 0:
            pdf = PdfPages(output_directory / "sections.pdf", metadata={"CreationDate": None})
        """,
        step="""
        if comm.rank == 0 and step % 25 == 0:
            figure = Figure()
            figure.add_subplot().plot(state["u"])
            pdf.savefig(figure)
        """,
        end="""
        if comm.rank == 0:
            pdf.close()
        """,
    )
    assert_survives_reclaim(sandbox, error_pattern="pdf")


def test_directory_that_appears_in_setup_glob(sandbox):
    """Each forcing year is a directory, as a zarr store is."""

    def create_year(year=2003):
        directory = sandbox.current_directory / "forcing" / str(year)
        directory.mkdir(parents=True)
        np.save(directory / "wind.npy", np.full(4, float(year)))

    for year in (2001, 2002):
        create_year(year)
    sandbox.write_program(
        setup="""
        import glob
        years = sorted(glob.glob("forcing/*"))
        """,
        step="""
        if step % 95 == 0:
            state["u"] += np.load(f"{years[step // 95 % len(years)]}/wind.npy")
        """,
    )
    expected = sandbox.run_reference()
    launcher = sandbox.run_with_reclaim("--spares", 0, before_notice=create_year)
    sandbox.assert_output_or_error(launcher, expected, "failed: .*forcing")


def test_veros_resumes_with_diagnostic_initialised_after_spin_up(sandbox):
    write_veros_program(
        sandbox,
        """
        if variables.itt == 40:
            averages = state.diagnostics["averages"]
            averages.output_variables, averages.output_path = ["kappaM"], "production.nc"
            averages.sampling_frequency, averages.output_frequency = 43200, 10 * 86400
            averages.initialize(state)
        """,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(stop_and_resume_job(sandbox, step=42), expected)


def test_veros_resumes_with_changed_class_attribute_and_module_variable(sandbox):
    write_veros_program(
        sandbox,
        """
        global call_count
        call_count += 1
        Setup.iterations = [*getattr(Setup, "iterations", ()), int(variables.itt)]
        snapshot = state.diagnostics["snapshot"]
        if variables.itt == 10:
            snapshot.output_variables, snapshot.output_path = ["salt"], "late.nc"
            snapshot.output_frequency = 10 * 86400
            snapshot.initialize(state)
        if variables.itt == 70:
            path = output_directory / f"counts_{runtime_state.proc_rank}.txt"
            path.write_text(str((call_count, Setup.iterations)))
        """,
        constants="call_count = 0",
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(stop_and_resume_job(sandbox, step=12), expected)


def test_veros_reads_constant_masked_array(sandbox):
    """`filled()` caches the default fill value in the array, and changes no data."""
    write_veros_program(
        sandbox,
        """
        if variables.itt % 30 == 0:
            misfit = variables.temp[3, 3:6, -1, variables.tau] - OBSERVED.filled()
            name = f"misfit_{variables.itt}_{runtime_state.proc_rank}.npy"
            np.save(output_directory / name, misfit)
        """,
        constants="OBSERVED = np.ma.masked_invalid([1.0, np.nan, 3.0])",
    )
    assert_finishes_without_faults(sandbox)
