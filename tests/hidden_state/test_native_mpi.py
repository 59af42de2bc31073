"""A package such as petsc4py initialises an MPI library of its own (HID-91)."""

import pytest

LOAD = 'import ctypes\nlibrary = ctypes.CDLL(f"{sys.prefix}/lib/libmpi.so.12")\n'
INITIALIZE = "library.MPI_Init(None, None)"


@pytest.mark.parametrize(
    "sections",
    [
        {"setup": LOAD + INITIALIZE},
        {"setup": LOAD, "end": INITIALIZE},
    ],
    ids=["setup", "end"],
)
def test_initialized_library_is_refused(sandbox, sections):
    sandbox.write_program(**sections, step_count=3)
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "has initialised the MPI library" in launcher.stderr_path.read_text()


def test_library_that_is_only_loaded_is_accepted(sandbox):
    sandbox.write_program(setup=LOAD, step_count=3)
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 0, launcher.describe_result()
