"""Models of `tests.sandbox.compiled_models` that run slowly until a test removes a gate file."""

from tests.sandbox.compiled_models import build_model, run_reference, start_job
from tests.sandbox.harness import wait_until

# From step 10 on, each step takes 50 ms while the file GATE exists.
C_GATE = 'if (step >= 10) puts("gate"), usleep(access("GATE", F_OK) ? 0 : 50000);'
GATED_STEP_COUNT = 1200


def build_gated_model(sandbox, step="", **sections):
    """Return the output under mpiexec, and close the gate."""
    gate_path = sandbox.root / "gate"
    step += C_GATE.replace("GATE", str(gate_path))
    build_model(sandbox, "c", GATED_STEP_COUNT, step=step, **sections)
    expected = run_reference(sandbox)
    gate_path.touch()
    return expected


def start_gated_job(sandbox, *options):
    launcher = start_job(sandbox, *options)
    wait_until(lambda: "gate" in launcher.stdout_path.read_text() or launcher.has_exited())
    assert not launcher.has_exited(), launcher.describe_result()
    return launcher


def run_and_stop_job(sandbox):
    launcher = start_gated_job(sandbox)
    sandbox.run_tideover("stop")
    assert launcher.wait_for_exit() == 130, launcher.describe_result()
    (sandbox.root / "gate").unlink()
