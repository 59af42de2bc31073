"""A hook or a wrapper script that moves restart files leaves the output of mpiexec."""

import pytest

from tests.compiled import test_inexact_restarts
from tests.compiled.test_inexact_restarts import assert_error, build_marker_model
from tests.compiled.test_working_directory import GATE, run_with_resume
from tests.sandbox.compiled_models import build_model, run_job, run_reference

READ_RESTART = """
char previous_path[4096] = "";
sprintf(path, "INPUT/state.%d", rank);
if (fscanf(file = fopen(path, "r"), "%d %la", &step, &u) != 2 || fclose(file)) return 1;
"""
MARKER_OPTIONS = ("--restart-marker", "wrote ([0-9]+)", "--final-step", 100, "--input", ".")


def run_model(sandbox, path_arguments, *options, after_write="", wrapper=None):
    (sandbox.current_directory / "INPUT").mkdir()
    for rank in range(2):
        (sandbox.current_directory / "INPUT" / f"state.{rank}").write_text(f"0 {rank + 1}\n")
    step = f"""
    if (step % 2 == 0) {{
        sprintf(path, "R%d", step), mkdir(path, 0755), sprintf(path, {path_arguments});
        fprintf(file = fopen(path, "w"), "%d %a\\n", step, u), fclose(file);
        {after_write}
        printf("wrote %d\\n", step), fflush(stdout);
    }}
    """
    build_model(sandbox, "c", 100, 0.01, setup=READ_RESTART, step=GATE + step)
    expected = run_reference(sandbox)
    if wrapper:
        model_path = sandbox.root / "model"
        program_path = model_path.rename(sandbox.root / "program")
        model_path.write_text(f"#!/bin/sh\n{wrapper}\nexec {program_path}\n")
        model_path.chmod(0o755)
    return run_with_resume(sandbox, *MARKER_OPTIONS, *options), expected


def test_hook_may_replace_an_input_directory_by_a_link(sandbox):
    options = ("--restart-files", "R{step}", "--restart-hook")
    hook = "sh -c 'rm -r INPUT; ln -s R{step} INPUT'"
    sandbox.assert_output(*run_model(sandbox, '"R%d/state.%d", step, rank', *options, hook))


@pytest.mark.parametrize("is_rolling", [False, True], ids=["kept", "rolling"])
def test_hook_may_rename_and_change_a_restart_file(sandbox, is_rolling):
    hook = "sh -c 'mv r.{step}.{rank} INPUT/state.{rank}; echo more >> INPUT/state.{rank}'"
    options = ("--restart-files", "r.{step}.{rank}", "--restart-hook", hook)
    removal = "remove(previous_path), strcpy(previous_path, path);" * is_rolling
    sandbox.assert_output(
        *run_model(sandbox, '"r.%d.%d", step, rank', *options, after_write=removal)
    )


def run_with_renaming_hook(sandbox, removal):
    hook = "mv r.{step}.{rank} INPUT/state.{rank}"
    options = ("--restart-files", "r.{step}.{rank}", "--restart-hook", hook)
    return run_model(sandbox, '"r.%d.%d", step, rank', *options, after_write=removal)


@pytest.mark.parametrize(
    "removal",
    [
        'sprintf(path, "r.%d.%d", step - 2, rank); if (step < 30) remove(path);',
        "if (step < 30 && step != 12) remove(previous_path); strcpy(previous_path, path);",
        "if (step != 12) remove(previous_path); strcpy(previous_path, path);",
    ],
    ids=["computed_name", "remembered_name", "temporary_copy"],
)
def test_permanent_restart_file_that_the_hook_renames_is_published(sandbox, removal):
    sandbox.assert_output(*run_with_renaming_hook(sandbox, removal))


def test_permanent_restart_file_after_only_temporary_ones_is_published(sandbox):
    removal = "if (step < 30) remove(previous_path); strcpy(previous_path, path);"
    sandbox.assert_output(*run_with_renaming_hook(sandbox, removal))


@pytest.mark.xfail(reason="EXEC-37: a restart follows the only file that is kept", strict=False)
def test_only_permanent_restart_file_is_published(sandbox):
    removal = "if (step != 64) remove(previous_path); strcpy(previous_path, path);"
    sandbox.assert_output(*run_with_renaming_hook(sandbox, removal))


def test_hook_that_writes_through_a_hard_link_is_reported(sandbox):
    (sandbox.current_directory / "first").write_text("0")
    (sandbox.current_directory / "second").hardlink_to(sandbox.current_directory / "first")
    setup = 'int value = fgetc(file = fopen("second", "r")); fclose(file);'
    build_marker_model(sandbox, setup=setup, step="u += value;", step_seconds=0)
    hook = ("--restart-hook", "cp restart.{rank} first")
    launcher = run_job(sandbox, *test_inexact_restarts.MARKER_OPTIONS, "--input", ".", *hook)
    assert_error(launcher, "restart is not exact")


def test_restart_file_that_a_wrapper_renames_is_published(sandbox):
    launcher, expected = run_model(
        sandbox,
        '"r.%d.%d", step, rank',
        *("--restart-files", "r.{step}.{rank}", "--ignore-file", "INPUT"),
        *("--restart-hook", "sh -c 'echo r.{step}.{rank} > pointer'"),
        wrapper="[ -e pointer ] && mv $(cat pointer) INPUT/state.$PMI_RANK",
    )
    assert launcher.returncode == 0, launcher.describe_result()
    assert expected.items() <= sandbox.read_output().items()
