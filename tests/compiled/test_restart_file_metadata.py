"""Restart files keep their names, times and links across a restart."""

from tests.compiled.gated_templates import GATE, run_with_reclaim, run_with_resume
from tests.sandbox.compiled_models import build_model, run_reference


def test_newest_of_two_alternating_restart_files_survives_reclaim(sandbox):
    """The model reads the restart file that was modified last, which is first in name order."""
    build_model(
        sandbox,
        "c",
        declarations="#define get_time(status) (status.st_mtime + 1e-9 * status.st_mtim.tv_nsec)",
        setup="""
        double newest_time = 0;
        for (char slot = 'A'; slot <= 'B'; slot++) {
            struct stat status;
            sprintf(path, "restart%c.%d", slot, rank);
            if (stat(path, &status) || get_time(status) <= newest_time) continue;
            newest_time = get_time(status);
            file = fopen(path, "r");
            if (fscanf(file, "%d %la", &step, &u) != 2) return 1;
            fclose(file);
        }
        """,
        step=GATE
        + """
        if (step % 10 == 0) {
            sprintf(path, "restart%c.%d", "BA"[step > 20], rank);
            file = fopen(path, "w");
            fprintf(file, "%d %a", step, u);
            fclose(file);
            printf("wrote restart %d\\n", step);
            fflush(stdout);
        }
        """,
        step_count=200,
        step_seconds=0.01,
    )
    expected = run_reference(sandbox)
    options = ("--restart-marker", "wrote restart ([0-9]+)", "--restart-files", "restart?.{rank}")
    launcher = run_with_reclaim(sandbox, *options, "--final-step", 200)
    sandbox.assert_output(launcher, expected)


def test_absolute_link_to_a_restart_file_survives_resume(sandbox):
    build_model(
        sandbox,
        "c",
        setup="""
        sprintf(path, "latest.%d", rank);
        if ((file = fopen(path, "r"))) {
            if (fscanf(file, "%d %la", &step, &u) != 2) return 1;
            fclose(file);
        }
        """,
        step=GATE
        + """
        if (step % 5 == 0) {
            sprintf(path, "restart.%d.%d", step, rank);
            file = fopen(path, "w");
            fprintf(file, "%d %a", step, u);
            fclose(file);
            sprintf(path, "ln -sf $PWD/restart.%d.%d latest.%d", step, rank, rank);
            if (system(path)) return 1;
            printf("wrote restart %d\\n", step);
            fflush(stdout);
        }
        """,
        end="""
        sprintf(path, "latest.%d", rank);
        remove(path);
        """,
        step_count=200,
        step_seconds=0.01,
    )
    expected = run_reference(sandbox)
    options = ("--restart-marker", "wrote restart ([0-9]+)", "--final-step", 200)
    options += ("--restart-files", "restart.{step}.{rank}")
    sandbox.assert_output(run_with_resume(sandbox, *options), expected)


def test_kept_restart_file_that_the_hook_renames_is_published_or_reported(sandbox):
    build_model(
        sandbox,
        "c",
        setup="""
        if ((file = fopen("restart.in", "r"))) {
            if (fscanf(file, "%d %la", &step, &u) != 2) return 1;
            fclose(file);
        }
        """,
        step=GATE
        + """
        if (step % 5 == 0) {
            sprintf(path, "restart.%d.%d", step, rank);
            file = fopen(path, "w");
            fprintf(file, "%d %a", step, u);
            fclose(file);
            printf("wrote restart %d\\n", step);
            fflush(stdout);
        }
        """,
        step_count=200,
        step_seconds=0.01,
    )
    expected = run_reference(sandbox)
    launcher = run_with_reclaim(
        sandbox,
        *("--restart-marker", "wrote restart ([0-9]+)", "--final-step", 200),
        *("--restart-files", "restart.{step}.{rank}"),
        *("--restart-hook", "mv restart.{step}.{rank} restart.in"),
    )
    sandbox.assert_output_or_error(launcher, expected, "hook")
