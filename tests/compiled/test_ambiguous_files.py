"""A restart and a correct step can make the same calls to overwrite or remove a file."""

import time

import pytest

from tests.compiled.test_inexact_restarts import (
    MARKER_OPTIONS,
    PRINT_MARKER,
    assert_error,
    build_client_model,
    build_marker_model,
)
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
from tests.sandbox.harness import wait_until
from tests.sandbox.jobs import kill_nodes

DECLARATIONS = r"""
#include "tideover.h"
#define WRITE(mode) fprintf(file = fopen("history", mode), "%d %a\n", step, u), fclose(file)
"""
STEP_COUNT = 5000


def run_with_restart(sandbox, *options, setup="", step=""):
    """Restart after the early check, at `restart_step`. Return the launcher and mpiexec's files."""
    gate_path = sandbox.root / "gate"
    build_model(
        sandbox,
        "c",
        STEP_COUNT,
        flags=get_client_flags(),
        declarations=DECLARATIONS,
        setup=CLIENT_SETUP
        + f'int restart_step = atoi(getenv("RESTART_STEP")); if (!rank) {{ {setup} }}',
        step=f"""
        if (step > 300 && !access("{gate_path}", F_OK)) usleep(100000);
        if (!rank) {{ {step} }}
        """
        + CLIENT_STEP.replace("100", str(STEP_COUNT)),
    )
    options += ("--ignore-check", "environment")
    gate_path.touch()
    sandbox.environment["RESTART_STEP"] = str(STEP_COUNT)
    launcher = start_job(sandbox, *options)
    assert sandbox.wait_for_step(300), launcher.describe_result()
    sandbox.run_tideover("stop")
    assert launcher.wait_for_exit() == 130, launcher.describe_result()
    gate_path.unlink()
    sandbox.environment["RESTART_STEP"] = str(sandbox.get_status()["store_step"])
    return run_job(sandbox, *options), run_reference(sandbox)


TWO_WRITES = 'if (step == 10 || step == 4000) WRITE("w");'


@pytest.mark.parametrize("is_shared", [False, True], ids=["own", "shared"])
def test_file_may_be_written_once_before_and_once_after_a_restart(sandbox, is_shared):
    options = ("--shared-directory", sandbox.root / "shared") * is_shared
    launcher, expected = run_with_restart(sandbox, *options, step=TWO_WRITES)
    sandbox.assert_output(launcher, expected)
    assert "repeating the run" in launcher.stderr_path.read_text()


def test_ambiguous_file_stops_a_run_that_cannot_be_repeated(sandbox):
    setup = f'fclose(fopen("{sandbox.current_directory}/outside", "w"));'
    launcher, expected = run_with_restart(sandbox, setup=setup, step=TWO_WRITES)
    assert_error(launcher, "--ignore-file history")
    options = ("--ignore-check", "environment")
    assert_error(run_job(sandbox, *options), "--ignore-file history")
    sandbox.assert_output(run_job(sandbox, *options, "--ignore-file", "history"), expected)


@pytest.mark.parametrize(
    "sections",
    [
        {"step": 'if (step % 50 == 0) usleep(200000 * (step < 200)), WRITE("w");'},
        {"setup": 'fprintf(file = fopen("pid", "w"), "%d", getpid()), fclose(file);'},
    ],
    ids=["steps", "start_up"],
)
def test_file_that_is_known_to_be_replaced_needs_no_second_run(sandbox, sections):
    launcher, _ = run_with_restart(sandbox, **sections)
    assert launcher.returncode == 0, launcher.describe_result()
    assert "repeating the run" not in launcher.stderr_path.read_text()


def test_finished_file_that_the_start_up_removes_is_reported(sandbox):
    sections = {"setup": 'remove("history");', "step": 'if (step == 10) WRITE("a");'}
    assert_error(run_with_restart(sandbox, **sections)[0], "differ at the exit: 'history'")


@pytest.mark.parametrize("is_in_setup", [False, True], ids=["step", "start_up"])
def test_trial_decides_about_a_file_that_returns_after_a_restart(sandbox, is_in_setup):
    step = """
    if (step > restart_step && step < restart_step + 60) usleep(100000);
    if (step == restart_step + 1) remove("history"); else if (step > 9) WRITE("a");
    """
    setup = 'remove("history");' * is_in_setup
    launcher, expected = run_with_restart(
        sandbox, "--checkpoint-interval", "1s", setup=setup, step=step
    )
    if is_in_setup:
        assert_error(launcher, "restart is not exact", "'history'")
    else:
        sandbox.assert_output(launcher, expected)


SUMMARY = r'if (!rank) fprintf(fopen("final.txt", "w"), "%.9f\ncpu %d\n", total, getpid());'


@pytest.mark.parametrize("use", ["u += total;", SUMMARY, ""], ids=["diagnostic", "timer", "exact"])
def test_output_of_a_launch_at_the_last_step_is_checked(sandbox, use):
    """Each step computes `total` again, so the restart files omit it."""
    gate_path = sandbox.root / "gate"
    setup = r'if (!rank) fputs("started\n", file = fopen("log", "a")), fclose(file);'
    end = f"""
    puts("waiting"), fflush(stdout);
    while (total && !access("{gate_path}", F_OK)) usleep(10000);
    {use}
    """
    is_exact = not use
    build_client_model(sandbox, setup=setup, end=end)
    gate_path.touch()
    launcher = start_job(sandbox)
    assert wait_until(lambda: "waiting" in launcher.stdout_path.read_text())
    kill_nodes(sandbox, [item for item in sandbox.wait_for_step(1)["nodes"] if 0 in item["ranks"]])
    gate_path.unlink()
    assert launcher.wait_for_exit() == (0 if is_exact else 1), launcher.describe_result()
    assert ("differ at the exit: 'final." in launcher.stderr_path.read_text()) != is_exact


def test_extended_run_may_be_restarted_at_its_last_step(sandbox):
    """Like a run of over 10 minutes, it is not repeated."""
    end = f'if (step == 200 && !rank && !mkdir("{sandbox.root}/crashed", 0755)) _exit(1);'
    for step_count, options in ((100, ()), (200, ("--job", "extended", "--restart-from", "job"))):
        step = CLIENT_STEP.replace("100", str(step_count))
        sections = {"declarations": DECLARATIONS, "setup": CLIENT_SETUP, "step": step, "end": end}
        build_model(sandbox, "c", step_count, flags=get_client_flags(), **sections)
        launcher = run_job(sandbox, *options)
        assert launcher.returncode == 0, launcher.describe_result()


EXTENSION_OPTIONS = (*MARKER_OPTIONS, "--restart-from", "source")


def prepare_extension(sandbox, **sections):
    """Like a run of over 10 minutes, an extension is not repeated whole. Return mpiexec's files."""
    build_marker_model(sandbox, marker=PRINT_MARKER + "if (step == 100) break;", step_seconds=0)
    launcher = run_job(sandbox, *MARKER_OPTIONS, "--final-step", 100, "--job", "source")
    assert launcher.returncode == 0, launcher.describe_result()
    build_marker_model(sandbox, step_seconds=0, **sections)
    return run_reference(sandbox)


@pytest.mark.parametrize("fault", ["notice", "kill", "stop"])
def test_long_run_repeats_its_last_steps_after_an_interruption_at_its_end(sandbox, fault):
    """Each step computes `total` again, so the restart files omit it."""
    gate_path = sandbox.root / "gate"
    wait = f"""{{
        if (!access("{gate_path}", F_OK)) fputs("waiting\\n", stderr);
        while (!access("{gate_path}", F_OK)) usleep(10000);
    }}"""
    is_notice = fault == "notice"
    end = wait * (not is_notice) + 'u += total, puts(total ? "has total" : "no total");'
    expected = prepare_extension(sandbox, step=f"if (step == 190) {wait}" * is_notice, end=end)
    gate_path.touch()
    launcher = start_job(sandbox, *EXTENSION_OPTIONS)
    assert wait_until(lambda: "waiting\n" in launcher.stderr_path.read_text())
    status = sandbox.wait_for_step(180)
    if is_notice:
        sandbox.reclaim_node(status)
        time.sleep(3)  # For the hold. Without one, the job only finishes sooner.
    elif fault == "kill":
        kill_nodes(sandbox, [item for item in status["nodes"] if 0 in item["ranks"]])
    else:
        sandbox.run_tideover("stop")
        assert launcher.wait_for_exit() == 130, launcher.describe_result()
    gate_path.unlink()
    if fault == "stop":
        launcher = start_job(sandbox, *EXTENSION_OPTIONS)
    sandbox.assert_output(launcher, expected)
    text = launcher.stdout_path.read_text()
    assert (text.count("has total"), text.count("no total")) == (2, 0)
    assert sandbox.run_tideover("check").returncode == 0


def test_exit_that_always_crashes_fails_a_long_run(sandbox):
    prepare_extension(sandbox, end=f'if (!access("{sandbox.root}/gate", F_OK)) _exit(1);')
    (sandbox.root / "gate").touch()
    assert_error(run_job(sandbox, *EXTENSION_OPTIONS), "from the last step to its exit")
    assert sandbox.get_status()["store_step"] == 200


@pytest.mark.xfail(reason="EXEC-40: only a run from the job's beginning can decide", strict=True)
def test_run_that_cannot_be_repeated_may_overwrite_a_file_after_a_restart(sandbox):
    setup = f'fclose(fopen("{sandbox.current_directory}/outside", "w"));'
    sandbox.assert_output(*run_with_restart(sandbox, setup=setup, step=TWO_WRITES))


@pytest.mark.xfail(reason="EXEC-41: the start-up may have replaced it", strict=True)
def test_first_replacement_of_an_appended_file_may_follow_a_restart(sandbox):
    step = 'WRITE(step == restart_step + 1 ? "w" : "a");'
    sandbox.assert_output(*run_with_restart(sandbox, step=step))


@pytest.mark.xfail(reason="K15: the start-up keeps other files with such names", strict=False)
def test_start_up_that_removes_one_file_of_a_series_is_reported(sandbox):
    step = """
    if (step == 10) fclose(fopen("part.1", "w")), fclose(fopen("part.2", "w"));
    """
    launcher, expected = run_with_restart(sandbox, setup='remove("part.1");', step=step)
    sandbox.assert_output_or_error(launcher, expected, "part")


def test_takeover_at_the_last_marker_finishes_the_job(sandbox):
    gate_path = sandbox.root / "gate"
    step = f'while (step == 190 && !access("{gate_path}", F_OK)) usleep(10000);'
    build_marker_model(sandbox, step='if (step == 190) puts("waiting");' + step, step_seconds=0)
    expected = run_reference(sandbox)
    gate_path.touch()
    launcher = start_job(sandbox, *MARKER_OPTIONS)
    assert wait_until(lambda: "waiting" in launcher.stdout_path.read_text())
    sandbox.reclaim_node(sandbox.wait_for_step(180))
    time.sleep(3)  # For the hold. Without one, the job only finishes sooner.
    gate_path.unlink()
    sandbox.assert_output(launcher, expected)


def test_rewritten_file_does_not_excuse_the_loss_of_one_with_another_number(sandbox):
    step = """
    fprintf(file = fopen("fort.10", "w"), "%d", step), fclose(file);
    if (step > 280) fprintf(history = history ?: fopen("fort.11", "w"), "%d", step);
    """
    launcher, _ = run_with_restart(sandbox, step="static FILE *history;" + step)
    assert_error(launcher, "overwrote 'fort.11'", "checkpoint is intact")


def test_marker_model_may_update_the_last_record_of_an_open_file(sandbox):
    """Only the checkpoint of the stop sees the file."""
    step = """
    if (step > 20 && !rank) {
        if (!mean) mean = fopen("mean", step > 21 ? "r+" : "w");
        rewind(mean), fprintf(mean, "%30a", u), fflush(mean);
    }
    """
    step += GATE.replace("sleep(1)", "usleep(200000)")
    build_marker_model(sandbox, setup="FILE *mean = NULL;", step=step, step_seconds=0)
    expected = run_reference(sandbox)
    options = (*MARKER_OPTIONS, "--checkpoint-interval", "5m")
    sandbox.assert_output(run_with_resume(sandbox, *options), expected)


def prepare_crash_in_exit(sandbox):
    """The exit's `rmdir` is an outside write, which prevents a trial. Return mpiexec's files."""
    crash_path = sandbox.root / "tmp" / "crash"
    end = f'if (!rank && !rmdir("{crash_path}")) _exit(1); u += total;'
    end += 'puts(total ? "has total" : "no total");'
    build_gated_model(sandbox, uses_client=True, end=end)
    expected = run_reference(sandbox)
    crash_path.mkdir()
    return expected


def test_short_run_repeats_its_last_steps_after_a_crash_in_its_exit(sandbox):
    """The stop leaves an earlier checkpoint in the store."""
    expected = prepare_crash_in_exit(sandbox)
    sandbox.assert_output(run_with_resume(sandbox), expected)
    assert sandbox.run_tideover("check").returncode == 0


def test_unchecked_output_of_a_launch_at_the_last_step_is_not_published(sandbox):
    expected = prepare_crash_in_exit(sandbox)
    sandbox.assert_output_or_error(run_job(sandbox), expected, "after its last step")


@pytest.mark.xfail(reason="EXEC-40: the store usually has no earlier checkpoint", strict=False)
def test_short_run_without_an_earlier_checkpoint_survives_a_crash_in_its_exit(sandbox):
    expected = prepare_crash_in_exit(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


@pytest.mark.xfail(reason="EXEC-40: the discarded exit has printed its lines", strict=False)
def test_short_run_prints_the_lines_of_its_repeated_exit(sandbox):
    prepare_crash_in_exit(sandbox)
    assert run_with_resume(sandbox).stdout_path.read_text().count("has total") == 2


LOST_OUTPUT_OPTIONS = ("--ignore-check", "lost-output")
with_accepting_options = pytest.mark.parametrize(
    "options", [LOST_OUTPUT_OPTIONS, ("--ignore-divergence",)], ids=["lost_output", "divergence"]
)


@with_accepting_options
def test_long_run_repeats_its_last_steps_with_other_checks_off(sandbox, options):
    crash_path = sandbox.root / "tmp" / "crash"
    end = f'if (!rank && !rmdir("{crash_path}")) _exit(1); u += total;'
    expected = prepare_extension(sandbox, end=end)
    crash_path.mkdir()
    sandbox.assert_output(run_job(sandbox, *EXTENSION_OPTIONS, *options), expected)


@with_accepting_options
def test_short_run_repeats_its_last_steps_with_other_checks_off(sandbox, options):
    expected = prepare_crash_in_exit(sandbox)
    sandbox.assert_output(run_with_resume(sandbox, *options), expected)


def test_difference_at_the_exit_of_a_long_run_can_be_accepted(sandbox):
    prepare_extension(sandbox, setup="double sum = 0;", step="sum += u;", end="u = sum;")
    assert_error(run_job(sandbox, *EXTENSION_OPTIONS), "resume with --ignore-divergence")
    launcher = run_job(sandbox, *EXTENSION_OPTIONS, "--ignore-divergence")
    assert launcher.returncode == 0, launcher.describe_result()
    assert "--ignore-divergence accepts" in launcher.stderr_path.read_text()


@pytest.mark.parametrize("use", ["u += total;", ""], ids=["diagnostic", "exact"])
def test_launch_at_the_last_step_is_checked_apart_from_an_accepted_loss(sandbox, use):
    gate_path = sandbox.root / "gate"
    end = f"""
    puts("waiting"), fflush(stdout);
    while (total && !access("{gate_path}", F_OK)) usleep(10000);
    if (!rank && !total) fclose(fopen("log", "w"));
    {use}
    """
    step = r'if (!rank) fprintf(file = fopen("log", "a"), "%a\n", u), fclose(file);'
    build_client_model(sandbox, step=step, end=end)
    gate_path.touch()
    launcher = start_job(sandbox, *LOST_OUTPUT_OPTIONS)
    assert wait_until(lambda: "waiting" in launcher.stdout_path.read_text())
    kill_nodes(sandbox, [item for item in sandbox.wait_for_step(1)["nodes"] if 0 in item["ranks"]])
    gate_path.unlink()
    assert launcher.wait_for_exit() == (1 if use else 0), launcher.describe_result()
    assert ("differ at the exit: 'final." in launcher.stderr_path.read_text()) == bool(use)
