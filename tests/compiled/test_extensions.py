"""`--restart-from` with restart files: the source's inputs and output files."""

import pytest

from tests.compiled.test_inexact_restarts import PRINT_MARKER, READ_RESTART, WRITE_RESTART
from tests.compiled.test_working_directory import CLIENT_SETUP, CLIENT_STEP, assert_error
from tests.sandbox.compiled_models import build_model, get_client_flags, run_job, run_reference

with_modes = pytest.mark.parametrize("uses_client", [False, True], ids=["markers", "client"])
DECLARATIONS = r"""
#include "tideover.h"
#define WRITE(name, mode) fprintf(file = fopen(name, mode), "%d %a\n", step, u), fclose(file)
"""
CONSUME_INPUT = 'if (!rank && step % 40 == 10 && !unlink("observations")) u += 100;'


def run_segment(sandbox, uses_client, step_count, step, *options):
    """Build a model whose loop has `step` and ends at `LAST_STEP`, and run it as a job."""
    if uses_client:
        setup, step = CLIENT_SETUP, step + CLIENT_STEP.replace("100", "LAST_STEP")
    else:
        setup, step = READ_RESTART, step + WRITE_RESTART + PRINT_MARKER
        options += ("--restart-marker", "wrote restart +([0-9]+)", "--final-step", step_count)
        options += ("--restart-files", "restart.{rank}")
    flags = [*get_client_flags(), f"-DLAST_STEP={step_count}"]
    sections = {"declarations": DECLARATIONS, "setup": setup, "step": step}
    build_model(sandbox, "c", step_count, flags=flags, **sections)
    return run_job(sandbox, *options)


def run_extension(sandbox, uses_client, step, *options, step_count=80):
    """Run 40 steps as the source, and return the launcher of the job that extends it."""
    source = run_segment(sandbox, uses_client, 40, step, *options, "--job", "source")
    assert source.returncode == 0, source.describe_result()
    return run_segment(sandbox, uses_client, step_count, step, *options, "--restart-from", "source")


@with_modes
def test_removed_input_stays_removed_in_each_extension(sandbox, uses_client):
    (sandbox.current_directory / "observations").write_text("first")
    job_options = ("--job", "a"), ("--job", "b", "--restart-from", "a"), ("--restart-from", "b")
    for step_count, options in zip((40, 80, 120), job_options, strict=True):
        options += ("--input", "observations")
        launcher = run_segment(sandbox, uses_client, step_count, CONSUME_INPUT, *options)
        assert launcher.returncode == 0, launcher.describe_result()
    sandbox.assert_output(launcher, run_reference(sandbox))


def test_extension_gets_new_content_under_the_name_of_a_removed_input(sandbox):
    step = 'if (!rank && step % 40 == 10) sprintf(path, "used.%d", step), rename("data", path);'
    for step_count, options in ((40, ("--job", "source")), (80, ("--restart-from", "source"))):
        (sandbox.current_directory / "data").write_text(f"until {step_count}")
        launcher = run_segment(sandbox, True, step_count, step, "--input", "data", *options)
        assert launcher.returncode == 0, launcher.describe_result()
    output = sandbox.read_output()
    assert (output["used.10"], output["used.50"]) == (b"until 40", b"until 80")


def create_history_step(first_step, second_step=70):
    """The first write of each process replaces the file."""
    return f"""
    static const char *mode = "w";
    if (!rank && (step == {first_step} || step == {second_step}))
        WRITE("history", mode), mode = "a";
    """


@with_modes
def test_extension_that_overwrites_an_earlier_record_of_the_source_stops(sandbox, uses_client):
    step = create_history_step(1)
    assert_error(run_extension(sandbox, uses_client, step), "--ignore-file history")


@with_modes
@pytest.mark.parametrize("is_shared", [False, True], ids=["own", "shared"])
def test_extension_may_replace_the_files_of_the_last_step(sandbox, uses_client, is_shared):
    step = """
    if (rank && step == LAST_STEP) WRITE("summary", "w"), WRITE("done", "w");
    if (rank && step == 41) remove("done");
    """
    options = ("--shared-directory", sandbox.root / "shared") * is_shared
    sandbox.assert_output(
        run_extension(sandbox, uses_client, step, *options), run_reference(sandbox)
    )


@pytest.mark.xfail(reason="EXEC-54: a final file is replaced with the same calls", strict=True)
def test_extension_keeps_a_record_of_the_last_step_of_the_source(sandbox):
    launcher = run_extension(sandbox, True, create_history_step(40))
    sandbox.assert_output_or_error(launcher, run_reference(sandbox), "history")


@pytest.mark.xfail(reason="EXEC-54: the first marker interval counts as start-up", strict=True)
def test_extension_keeps_a_record_that_its_first_marker_interval_overwrites(sandbox):
    """An extension with one marker has no trial."""
    launcher = run_extension(sandbox, False, create_history_step(1, 50), step_count=60)
    sandbox.assert_output_or_error(launcher, run_reference(sandbox), "history")
