"""`--restart-from` with restart files: the source's inputs and output files."""

import pytest

from tests.compiled.test_inexact_restarts import PRINT_MARKER, READ_RESTART, WRITE_RESTART
from tests.compiled.test_working_directory import CLIENT_SETUP, CLIENT_STEP, assert_error
from tests.sandbox.compiled_models import build_model, get_client_flags, run_job, run_reference
from tests.sandbox.harness import read_files, require_precondition

with_modes = pytest.mark.parametrize("uses_client", [False, True], ids=["markers", "client"])
DECLARATIONS = r"""
#include "tideover.h"
#define WRITE(name, mode) fprintf(file = fopen(name, mode), "%d %a\n", step, u), fclose(file)
"""
# A launch has `FIRST_STEP`, and makes the step after its first checkpoint the job's last.
CHECKPOINTED_STEP = """
static int has_started, has_checkpoint;
if (!has_started++ && !rank) { FIRST_STEP }
int is_last = has_checkpoint;
if ((directory = tideover_begin_checkpoint(step, is_last))) {
    sprintf(path, "%s/state", directory), WRITE(path, "w");
    tideover_end_checkpoint();
    has_checkpoint = 1;
}
if (is_last) break;
"""
CONSUME_LINK = 'if (!unlink("link")) WRITE("unlinked", "a");'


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


def build_consuming_model(sandbox, first_step):
    """Return the input directory, which has `data`, `target` and `link` to `target`."""
    step = CHECKPOINTED_STEP.replace("FIRST_STEP", first_step)
    sections = {"declarations": DECLARATIONS, "setup": CLIENT_SETUP, "step": step}
    build_model(sandbox, "c", 10**6, 0.01, flags=get_client_flags(), **sections)
    (inputs := sandbox.current_directory / "inputs").mkdir()
    (inputs / "link").symlink_to("target")
    for name in ("data", "target"):
        (inputs / name).write_text("first")
    return inputs


def run_chained_job(sandbox, index):
    """Return the output files of job `index`, which extends job `index - 1` unless it is 0."""
    options = ("--input", "inputs", "--checkpoint-interval", "1ms", "--ignore-check", "restart")
    options += ("--restart-from", f"job{index - 1}") * bool(index)
    launcher = run_job(sandbox, "--job", f"job{index}", *options)
    require_precondition(launcher.returncode == 0, launcher.describe_result())
    return read_files(sandbox.store / f"job{index}" / "output")


def test_removed_input_stays_removed_in_each_extension(sandbox):
    build_consuming_model(sandbox, 'if (!unlink("data")) WRITE("unlinked", "a");')
    for index in range(3):
        assert run_chained_job(sandbox, index)["unlinked"].count(b"\n") == 1


def test_extension_gets_new_content_under_a_removed_name_or_link(sandbox):
    first_step = 'rename("data", step == 1 ? "used.0" : "used.1");' + CONSUME_LINK
    inputs = build_consuming_model(sandbox, first_step)
    run_chained_job(sandbox, 0)
    for name in ("data", "target"):
        (inputs / name).write_text("second")
    output = run_chained_job(sandbox, 1)
    assert (output["used.0"], output["used.1"]) == (b"first", b"second")
    assert output["unlinked"].count(b"\n") == 2


@with_modes
def test_extension_gets_an_input_that_the_last_step_has_removed(sandbox, uses_client):
    (sandbox.current_directory / "data").write_text("first")
    step = """
    if (!rank && !access("data", R_OK)) u += 100;
    if (!rank && step == LAST_STEP) unlink("data");
    """
    launcher = run_extension(sandbox, uses_client, step, "--input", "data")
    sandbox.assert_output(launcher, run_reference(sandbox))


@pytest.mark.xfail(reason="EXEC-53: a longer run may not remove it at that step", strict=True)
def test_input_that_is_consumed_at_the_last_step_stays_removed(sandbox):
    (sandbox.current_directory / "data").write_text("first")
    step = 'if (!rank && step % 40 == 0 && !unlink("data")) u += 100;'
    launcher = run_extension(sandbox, True, step, "--input", "data")
    sandbox.assert_output_or_error(launcher, run_reference(sandbox), "data")


@pytest.mark.xfail(reason="EXEC-53: only an earlier checkpoint records a removal", strict=False)
@with_modes
def test_removed_input_stays_removed_in_each_extension_of_a_short_run(sandbox, uses_client):
    (sandbox.current_directory / "observations").write_text("first")
    step = 'if (!rank && step % 40 == 10 && !unlink("observations")) u += 100;'
    job_options = ("--job", "a"), ("--job", "b", "--restart-from", "a"), ("--restart-from", "b")
    for step_count, options in zip((40, 80, 120), job_options, strict=True):
        options += ("--input", "observations")
        launcher = run_segment(sandbox, uses_client, step_count, step, *options)
        assert launcher.returncode == 0, launcher.describe_result()
    sandbox.assert_output(launcher, run_reference(sandbox))


@pytest.mark.xfail(reason="EXEC-53: the removal of a link is not recorded", strict=True)
def test_removed_link_with_an_unchanged_target_stays_removed(sandbox):
    build_consuming_model(sandbox, CONSUME_LINK)
    for index in range(2):
        assert run_chained_job(sandbox, index)["unlinked"].count(b"\n") == 1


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


def test_extension_may_replace_any_file_of_the_source_in_a_shared_directory(sandbox):
    step = 'if (rank && step == LAST_STEP - 25) WRITE("summary", "w");'
    options = ("--shared-directory", sandbox.root / "shared")
    launcher = run_extension(sandbox, False, step, *options, step_count=100)
    sandbox.assert_output(launcher, run_reference(sandbox))


@pytest.mark.xfail(reason="EXEC-54: a shared directory's files are all exempt", strict=True)
def test_extension_keeps_an_earlier_record_of_the_source_in_a_shared_directory(sandbox):
    options = ("--shared-directory", sandbox.root / "shared")
    launcher = run_extension(sandbox, False, create_history_step(1), *options)
    sandbox.assert_output_or_error(launcher, run_reference(sandbox), "history")


@pytest.mark.xfail(reason="EXEC-54: a final file is replaced with the same calls", strict=True)
def test_extension_keeps_a_record_of_the_last_step_of_the_source(sandbox):
    launcher = run_extension(sandbox, True, create_history_step(40))
    sandbox.assert_output_or_error(launcher, run_reference(sandbox), "history")


@pytest.mark.xfail(reason="EXEC-54: the first marker interval counts as start-up", strict=True)
def test_extension_keeps_a_record_that_its_first_marker_interval_overwrites(sandbox):
    """An extension with one marker has no trial."""
    launcher = run_extension(sandbox, False, create_history_step(1, 50), step_count=60)
    sandbox.assert_output_or_error(launcher, run_reference(sandbox), "history")
