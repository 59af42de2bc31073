"""Prints the error of each invalid use of the adapter, as JSON. Each case gets its own process."""

import contextlib
import io
import json
import os
import sys
from importlib import metadata
from pathlib import Path
from types import SimpleNamespace

# MPI must not be initialised before a fork.
sys.modules["mpi4py"] = None

from veros import runtime_settings  # noqa: E402

runtime_settings.loglevel = "error"

from veros.io_tools import netcdf  # noqa: E402
from veros.setups.acc_basic import ACCBasicSetup  # noqa: E402

del sys.modules["mpi4py"]
os.environ["MPI4PY_RC_INITIALIZE"] = "0"

from tideover import init  # noqa: E402
from tideover.errors import ProgramError  # noqa: E402
from tideover.veros import run_setup  # noqa: E402
from tideover.veros.model_state import ModelState  # noqa: E402
from tideover.veros.output_files import OutputFiles  # noqa: E402
from tideover.veros.runner import choose_decomposition  # noqa: E402


def create_setup(override=(), **members):
    kind = type("UserSetup", (ACCBasicSetup,), {"__module__": __name__, **members})
    return kind(override={"nx": 6, "runlen": 0, "enable_streamfunction": False, **dict(override)})


def set_runtime_setting(name, value):
    """As if the user had set it before the import. That would need JAX or PETSc to be installed."""
    object.__setattr__(runtime_settings, name, value)


def run_with_runtime_setting(name, value):
    setup = create_setup()
    set_runtime_setting(name, value)
    run_setup(setup)


def run_after_setup():
    setup = create_setup()
    set_runtime_setting("diskless_mode", True)
    setup.setup()
    run_setup(setup)


def run_with_other_version():
    metadata.version = lambda name: "1.8.0"
    run_setup(create_setup())


def change_model(change, **members):
    """Save the state before and after `change`, and load the first."""
    setup = create_setup(**members)
    set_runtime_setting("diskless_mode", True)
    setup.setup()
    model_state = ModelState(setup)
    saved = model_state.state_dict()
    change(setup, saved)
    model_state.state_dict()
    model_state.load_state_dict(saved)


def create_variable_directly():
    comm = SimpleNamespace(rank=1, bcast=lambda names: names)
    OutputFiles(comm, Path("direct").absolute()).install()
    with netcdf.threaded_io("own.nc", "w") as file:
        file.create_variable("heat", (), float)


CASES = {
    "class": lambda: run_setup(ACCBasicSetup),
    "second set-up": run_after_setup,
    "own run": lambda: run_setup(create_setup(run=lambda self: None)),
    "version": run_with_other_version,
    "jax": lambda: run_with_runtime_setting("backend", "jax"),
    "petsc": lambda: run_with_runtime_setting("linear_solver", "petsc"),
    "communicator": lambda: run_with_runtime_setting("mpi_comm", object()),
    "rank count": lambda: choose_decomposition(30, 42, 8),
    "narrow tiles": lambda: choose_decomposition(7, 5, 7),
    "absolute path": lambda: run_setup(create_setup({"identifier": os.path.abspath("outside")})),
    "output directory": lambda: run_setup(
        create_setup({"identifier": str(init().output_directory / "inside")})
    ),
    "parent path": lambda: run_setup(create_setup({"restart_output_filename": "../outside.h5"})),
    "direct write": create_variable_directly,
    "constant": lambda: change_model(
        lambda setup, saved: setattr(setup, "table", [1]), tideover_constants="table"
    ),
    "diagnostic": lambda: change_model(lambda setup, saved: setup.state.diagnostics.pop("energy")),
    "variable": lambda: change_model(lambda setup, saved: saved["variables"].pop("temp")),
    "float type": lambda: change_model(lambda *_: set_runtime_setting("float_type", "float32")),
}


def print_error(name):
    try:
        with contextlib.redirect_stdout(io.StringIO()):
            CASES[name]()
    except ProgramError as error:
        print(json.dumps({name: str(error)}), flush=True)


for case_name in CASES:
    if os.fork() == 0:
        os.environ["TIDEOVER_OUTPUT_DIRECTORY"] = case_name
        print_error(case_name)
        os._exit(0)
    os.wait()
