"""A node may have the executable and its libraries at other paths."""

import shutil

import pytest

from tests.compiled.slow_models import build_gated_model, run_and_stop_job
from tests.sandbox.compiled_models import run_compiler
from tests.sandbox.harness import TIDEOVER


@pytest.mark.parametrize("name", ["model", "model-1.0"])
def test_resume_with_the_executable_at_another_path(sandbox, name):
    (sandbox.root / "physics.c").write_text("double compute_flux(double u) { return 1 / u; }")
    run_compiler(sandbox, "mpicc", "-shared", "-fPIC", "physics.c", "-o", "libphysics.so")
    expected = build_gated_model(
        sandbox,
        declarations="double compute_flux(double);",
        step="u += compute_flux(u);",
        flags=("-L.", "-lphysics", "-Wl,-rpath,$ORIGIN"),
    )
    run_and_stop_job(sandbox)
    (directory := sandbox.root / "other").mkdir()
    shutil.move(sandbox.root / "model", directory / name)
    shutil.move(sandbox.root / "libphysics.so", directory)
    options = ("--store", sandbox.store, "--job", "job", "--exec", directory / name)
    sandbox.assert_output(sandbox.start_command(TIDEOVER, "run", *options), expected)
