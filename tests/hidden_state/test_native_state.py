"""What native code keeps between steps is saved, or found."""

import pytest

from tests.sandbox.fault_runs import assert_survives_reclaim
from tests.sandbox.harness import require_precondition

COUNTER_SETUP = 'import ctypes\nlibrary = ctypes.CDLL("./counter.so")\n'


def build_counter_library(sandbox):
    source = "int increment_counter(void) { static int count; return ++count; }"
    (sandbox.current_directory / "counter.c").write_text(source)
    command = sandbox.start_command("gcc", "-shared", "-fPIC", "-o", "counter.so", "counter.c")
    require_precondition(command.wait_for_exit() == 0, command.describe_result())


def test_k1_c_static_that_reaches_only_output(sandbox):
    build_counter_library(sandbox)
    sandbox.write_program(
        setup=COUNTER_SETUP + 'log = open(output_directory / f"rank_{comm.rank}.log", "w")',
        step="print(library.increment_counter(), file=log)",
    )
    assert_survives_reclaim(sandbox)


@pytest.mark.parametrize("writes_netcdf", [True, False])
def test_k2_c_static_that_reaches_state(sandbox, writes_netcdf):
    build_counter_library(sandbox)
    sandbox.write_program(
        setup=COUNTER_SETUP + "import netCDF4",
        step=f"""
        if {writes_netcdf}:
            netCDF4.Dataset(output_directory / f"latest_{{comm.rank}}.nc", "w").close()
        state["u"] += library.increment_counter()
        """,
    )
    assert_survives_reclaim(sandbox)
