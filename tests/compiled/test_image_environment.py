"""The environment variables of a model with process images."""

import pytest

from tests.sandbox.compiled_models import build_model, run_reference, start_job
from tests.sandbox.harness import read_files, require_precondition, wait_until

NAME = "PASSIVE_TRACER_COUNT"


def build_gated_model(sandbox, condition):
    """The model reads NAME in the steps of `condition`. Step 5 lasts until the gate exists."""
    gate = sandbox.root / "gate"
    step = f"""
    if ({condition}) u += atoi(getenv("{NAME}"));
    if (step == 5) puts("waiting");
    for (int is_open = step != 5; !is_open; usleep(10000)) {{
        is_open = !access("{gate}", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &is_open, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    }}
    """
    build_model(sandbox, "c", step=step)
    return gate


def run_and_stop_job(sandbox):
    launcher = start_job(sandbox)
    require_precondition(
        wait_until(lambda: "waiting" in launcher.stdout_path.read_text()), "the job reaches step 5"
    )
    sandbox.run_tideover("stop")
    require_precondition(launcher.wait_for_exit() == 130, "the job stops")


@pytest.mark.parametrize("is_read_before_stop", [True, False])
def test_resume_without_variable_that_resembles_credential_does_not_alter_result(
    sandbox, is_read_before_stop
):
    sandbox.environment[NAME] = "3"
    gate = build_gated_model(sandbox, "1" if is_read_before_stop else "step > 5")
    gate.touch()
    expected = run_reference(sandbox)
    gate.unlink()
    run_and_stop_job(sandbox)
    gate.touch()
    del sandbox.environment[NAME]
    launcher = start_job(sandbox)
    if not is_read_before_stop:
        assert launcher.wait_for_exit() == 1 and NAME in launcher.stderr_path.read_text()
        sandbox.environment[NAME] = "3"
        launcher = start_job(sandbox)
    sandbox.assert_output(launcher, expected)


@pytest.mark.xfail(reason="K34: an image holds a secret whose name no pattern matches", strict=True)
def test_unread_variable_is_not_stored(sandbox):
    sandbox.environment["LAB_DOOR_CODE"] = "private-value"
    build_gated_model(sandbox, "0")
    run_and_stop_job(sandbox)
    assert not [
        name for name, data in read_files(sandbox.store).items() if b"private-value" in data
    ]
