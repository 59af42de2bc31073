"""Variables outside the state, with a checkpoint of another job or of a released version."""

import numpy as np
import pytest

from tests.sandbox.harness import TIDEOVER, require_precondition
from tests.sandbox.jobs import require_success
from tests.sandbox.releases import install_release


def start_job(sandbox, *arguments, executable=TIDEOVER, job="job"):
    location = ("--store", sandbox.store, "--job", job)
    sandbox.job_commands = [sandbox.start_command(executable, "run", *location, *arguments)]
    return sandbox.job_commands[0]


def test_extension_uses_changed_constant_outside_state(sandbox):
    sandbox.write_program(
        setup='parameters = {"viscosity": float(sys.argv[3]), "time": 0}',
        step='parameters["time"] += 1',
        end='(output_directory / f"last_{comm.rank}.txt").write_text(str(parameters))',
        step_count="int(sys.argv[2])",
    )
    require_success(start_job(sandbox, "model.py", 0, 20, 1, job="source"), "the source finishes")
    launcher = start_job(sandbox, "--restart-from", "source", "model.py", 0, 40, 2)
    assert launcher.wait_for_exit() == 0, launcher.describe_result()
    assert sandbox.read_output()["last_0.txt"] == b"{'viscosity': 2.0, 'time': 40}"


@pytest.mark.parametrize(
    ("setup", "step"),
    [
        ("clock = [0.0]", 'clock[0] += 1\nstate["u"] += clock[0]'),
        ('forcing = open("forcing.txt")', 'state["u"] += float(forcing.readline())'),
    ],
    ids=["variable", "open_input"],
)
def test_resume_after_upgrade_is_exact_or_refused(sandbox, setup, step):
    """A piece of the first release has neither variables outside the state nor input positions."""
    np.savetxt(sandbox.current_directory / "forcing.txt", np.arange(5000))
    sandbox.write_program(setup=setup, step=step, step_count=5000)
    release = install_release("bf84b0a")
    launcher = start_job(
        sandbox, "--spares", 0, "model.py", sandbox.step_seconds, executable=release
    )
    require_precondition(sandbox.wait_for_step(20), "the first release reaches step 20")
    launcher.terminate()
    launcher.wait_for_exit()
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "a checkpoint of the first release" in launcher.stderr_path.read_text()
    launcher = sandbox.start_launcher("--spares", 0, "--ignore-check", "upgrade")
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "has resumed from a checkpoint of the first" in launcher.stderr_path.read_text()


def test_extension_with_renamed_global_scalar(sandbox):
    sandbox.write_program(setup="t = 0", step="global t\nt += 0.5", step_count=20)
    require_success(start_job(sandbox, "model.py", 0, job="source"), "the source finishes")
    sandbox.write_program(setup="clock = 0", step="global clock\nclock += 0.5", step_count=40)
    launcher = start_job(sandbox, "--restart-from", "source", "model.py", 0)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "the checkpoint has `t`" in launcher.stderr_path.read_text()
