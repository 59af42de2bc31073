"""What native code keeps between steps is saved, or found."""

import pytest

from tests.sandbox.fault_runs import assert_survives_reclaim
from tests.sandbox.harness import require_precondition
from tests.sandbox.jobs import run_until_stopped

COUNTER_SOURCE = "int increment_counter(void) { static int count; return ++count; }"
COUNTER_SETUP = 'import ctypes\nlibrary = ctypes.CDLL("./counter.so")\n'


def build_counter_library(sandbox, source=COUNTER_SOURCE):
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


def test_k10_changed_environment_variable_that_native_code_reads(sandbox):
    source = '#include <stdlib.h>\nint get_rate(void) { return atoi(getenv("MODEL_RATE")); }'
    build_counter_library(sandbox, source)
    sandbox.write_program(setup=COUNTER_SETUP, step='state["u"] += library.get_rate() * step')
    sandbox.environment["MODEL_RATE"] = "1"
    run_until_stopped(sandbox)
    sandbox.environment["MODEL_RATE"] = "2"
    launcher = sandbox.start_launcher()
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "MODEL_RATE has another value" in launcher.stderr_path.read_text()
