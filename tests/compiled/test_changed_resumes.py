"""A resume with other settings is refused, or has the result of the first command."""

import shutil

import pytest

from tests.compiled.test_inexact_restarts import MARKER_OPTIONS, assert_error, build_marker_model
from tests.compiled.test_working_directory import (
    CLIENT_SETUP,
    CLIENT_STEP,
    GATE,
    build_gated_model,
    run_with_resume,
)
from tests.sandbox.compiled_models import (
    build_model,
    get_client_flags,
    run_job,
    run_reference,
    start_job,
)


@pytest.mark.parametrize(
    "values", [("1", "2"), ("1", ""), ("", "1")], ids=["changed", "unset", "set"]
)
def test_resume_refuses_another_value_of_a_variable_that_the_model_reads(sandbox, values):
    build_gated_model(sandbox, uses_client=True, step='u += !getenv("KAPPA");')
    prefixes = [("env", f"KAPPA={value}") if value else () for value in values]
    assert_error(run_with_resume(sandbox, prefixes=prefixes), "first launch: KAPPA.")
    launcher = start_job(sandbox, prefix=(*prefixes[0], "env", "UNRELATED=1"))
    assert launcher.wait_for_exit() == 0, launcher.describe_result()


def test_variable_of_a_model_behind_a_wrapper_is_compared(sandbox):
    """The linker keeps the name only as the end of the message."""
    setup = 'if (!getenv("KAPPA")) puts("cannot parse KAPPA");'
    flags = (*get_client_flags(), "-O2", "-include", "tideover.h")
    build_model(sandbox, "c", 100, flags=flags, setup=CLIENT_SETUP + setup, step=GATE + CLIENT_STEP)
    (model_path := sandbox.root / "model").rename(sandbox.root / "program")
    model_path.write_text('#!/bin/sh\nexec "$(dirname "$0")/program"\n')
    model_path.chmod(0o755)
    assert_error(run_with_resume(sandbox, prefixes=[("env", "KAPPA=1"), ()]), "launch: KAPPA.")


def test_standard_input_may_be_removed_while_the_job_runs(sandbox):
    gate_path, input_path = sandbox.root / "gate", sandbox.root / "input"
    build_model(sandbox, "c", 100, step=f'if (step > 9 && !access("{gate_path}", F_OK)) sleep(1);')
    expected = run_reference(sandbox)
    gate_path.touch()
    input_path.write_text("1")
    launcher = start_job(
        sandbox, "--spares", 0, prefix=("sh", "-c", f'exec "$@" < {input_path}', "sh")
    )
    status = sandbox.wait_for_step(10)
    input_path.unlink()
    sandbox.reclaim_node(status)
    sandbox.wait_for_step(status["step"] + 6)
    gate_path.unlink()
    sandbox.assert_output(launcher, expected)


def test_resume_may_lower_the_final_step(sandbox):
    options = (*MARKER_OPTIONS, "--checkpoint-interval", "1ms")
    build_marker_model(sandbox, step_seconds=0, step="if (step == 199) sleep(3);")
    expected = run_reference(sandbox)
    assert_error(run_job(sandbox, *options, "--final-step", 220), "--final-step 220")
    sandbox.assert_output(run_job(sandbox, *options), expected)


@pytest.mark.parametrize("final_step", [160, 170], ids=["at_marker", "between_markers"])
def test_resume_may_raise_the_final_step(sandbox, final_step):
    build_marker_model(sandbox, step_seconds=0, step=GATE.replace("sleep(1)", "usleep(200000)"))
    expected = run_reference(sandbox)
    launcher = run_with_resume(sandbox, *MARKER_OPTIONS, "--final-step", final_step)
    assert_error(launcher, "--final-step")
    options = (*MARKER_OPTIONS, "--ignore-file", sandbox.root / "gate")
    sandbox.assert_output(run_job(sandbox, *options), expected)


def test_resume_with_images_refuses_another_standard_input(sandbox):
    build_model(sandbox, "c")
    for name, exit_code in (("first", 0), ("first", 0), ("second", 1)):
        (sandbox.current_directory / name).write_text(name)
        launcher = start_job(sandbox, prefix=("sh", "-c", f'exec "$@" < {name}', "sh"))
        assert launcher.wait_for_exit() == exit_code, launcher.describe_result()
    assert_error(launcher, "standard input")


def test_resume_of_a_backup_keeps_the_shared_directory_of_the_running_job(sandbox):
    gate_path, options = sandbox.root / "gate", ("--shared-directory", sandbox.root / "shared")
    build_model(sandbox, "c", 100, step=f'if (step > 9 && !access("{gate_path}", F_OK)) sleep(1);')
    expected = run_reference(sandbox)
    gate_path.touch()
    launcher = start_job(sandbox, *options)
    assert sandbox.wait_for_step(10)
    sandbox.run_tideover("stop")
    assert launcher.wait_for_exit() == 130
    step = sandbox.get_status()["store_step"]
    launchers = {}
    for store in (sandbox.store, shutil.copytree(sandbox.store, sandbox.root / "backup")):
        sandbox.store = store
        launchers[store] = start_job(sandbox, *options)
        assert sandbox.wait_for_step(step + 2)
    gate_path.unlink()
    for sandbox.store, launcher in launchers.items():
        sandbox.assert_output(launcher, expected)
    assert not any((sandbox.root / "shared").iterdir())


@pytest.mark.xfail(reason="K10: the executable does not contain the name", strict=True)
def test_variable_with_a_computed_name_is_compared(sandbox):
    build_gated_model(
        sandbox, uses_client=True, step='sprintf(path, "KAPPA%d", rank), u += !getenv(path);'
    )
    assert_error(run_with_resume(sandbox, prefixes=[("env", "KAPPA0=1"), ()]), "KAPPA0")
