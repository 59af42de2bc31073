"""Restarts with the client or markers. See the README's known issues."""

import pytest

from tests.sandbox.compiled_models import (
    build_model,
    get_client_flags,
    run_job,
    run_job_with_reclaim,
    run_reference,
)

MARKER_OPTIONS = (
    *("--restart-marker", "wrote restart +([0-9]+)", "--final-step", 200),
    *("--restart-files", "restart.{rank}"),
)
READ_RESTART = """
sprintf(path, "restart.%d", rank);
if ((file = fopen(path, "r"))) {
    if (fscanf(file, "%d %la", &step, &u) != 2) return 1;
    fclose(file);
}
"""
WRITE_RESTART = """
if (step % 20 == 0) {
    sprintf(path, "restart.%d", rank);
    file = fopen(path, "w");
    fprintf(file, "%d %a", step, u);
    fclose(file);
}
"""
PRINT_MARKER = 'if (step % 20 == 0) printf("wrote restart %d\\n", step), fflush(stdout);'


def build_marker_model(
    sandbox, setup="", step="", marker=PRINT_MARKER, step_seconds=0.04, **keywords
):
    setup, step = READ_RESTART + setup, step + WRITE_RESTART + marker
    build_model(sandbox, "c", 200, step_seconds, setup=setup, step=step, **keywords)


def assert_output_or_error_after_reclaim(sandbox, pattern, *options):
    expected = run_reference(sandbox)
    launcher = run_job_with_reclaim(sandbox, *MARKER_OPTIONS, *options)
    sandbox.assert_output_or_error(launcher, expected, pattern)


def test_k14_inexact_restart_is_reported(sandbox):
    build_marker_model(sandbox, setup="double sum = 0;", step="sum += u;", end="u = sum / step;")
    assert_output_or_error_after_reclaim(sandbox, "restart")


def test_k15_overwritten_history_file_with_one_record_is_reported(sandbox):
    build_marker_model(
        sandbox,
        setup='const char *mode = "w";',
        step="""
        if (step == 10 || step == 190) {
            sprintf(path, "history.%d", rank);
            file = fopen(path, mode);
            fprintf(file, "%d %a\\n", step, u);
            fclose(file);
            mode = "a";
        }
        """,
    )
    assert_output_or_error_after_reclaim(sandbox, "history")


OPEN_HISTORY = """
double records[200];
int record_count = 0;
sprintf(path, "history.%d", rank);
int descriptor = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
"""
BUFFERED_HISTORY = {
    "setup": OPEN_HISTORY,
    "step": "records[record_count++] = u;",
    "end": "if (write(descriptor, records, 8 * record_count) < 0) return 1;",
}


def test_k15_buffered_file_of_a_model_with_libgfortran_is_reported(sandbox):
    build_marker_model(sandbox, **BUFFERED_HISTORY, flags=("-Wl,--no-as-needed", "-lgfortran"))
    assert_output_or_error_after_reclaim(sandbox, "history")


def test_k15_false_flushed_files_declaration_is_reported(sandbox):
    build_marker_model(sandbox, **BUFFERED_HISTORY)
    assert_output_or_error_after_reclaim(sandbox, "history", "--flushed-files", "history.*")


def test_k15_native_writer_thread_is_awaited_or_reported(sandbox):
    build_marker_model(
        sandbox,
        declarations="""
        #include <pthread.h>
        static void *write_snapshot(void *name) {
            usleep(600000);
            FILE *file = fopen(name, "w");
            fputs(name, file);
            fclose(file);
            return NULL;
        }
        """,
        setup="pthread_t writer = 0;",
        step="""
        if (step % 20 == 19) {
            if (writer) pthread_join(writer, NULL);
            sprintf(path, "snapshot.%d.%d", step, rank);
            pthread_create(&writer, NULL, write_snapshot, strdup(path));
        }
        """,
        end="if (writer) pthread_join(writer, NULL);",
        flags=("-pthread",),
    )
    assert_output_or_error_after_reclaim(sandbox, "thread")


def test_k32_marker_of_rank_0_only_is_saved_or_stops_the_job(sandbox):
    build_marker_model(sandbox, marker=f"if (!rank) {PRINT_MARKER}", step="usleep(100000);")
    assert_error(run_job(sandbox, *MARKER_OPTIONS), "another rank has printed none")


ORDERED_MARKERS = f"""
for (int turn = 0; step % 20 == 0 && turn < 2; turn++) {{
    if (turn == rank) {PRINT_MARKER}
    MPI_Barrier(MPI_COMM_WORLD);
}}
"""


@pytest.mark.xfail(reason="K32: a checkpoint needs all ranks in their markers", strict=True)
@pytest.mark.parametrize(
    "marker", [ORDERED_MARKERS, f"if (!rank) {PRINT_MARKER}"], ids=["rank_order", "rank_0"]
)
def test_markers_need_not_be_simultaneous(sandbox, marker):
    build_marker_model(sandbox, marker=marker, step_seconds=0)
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox, *MARKER_OPTIONS), expected)


@pytest.mark.parametrize(
    "options", [(), ("--step-timeout", "8s")], ids=["default", "short_timeout"]
)
def test_k32_markers_in_rank_order_stop_the_job_at_the_first_marker(sandbox, options):
    build_marker_model(sandbox, marker=ORDERED_MARKERS)
    assert_error(run_job(sandbox, *MARKER_OPTIONS, *options), "markers in rank order")


def assert_error(launcher, *expected_texts):
    assert launcher.returncode == 1, launcher.describe_result()
    for text in expected_texts:
        assert text in launcher.stderr_path.read_text(), launcher.describe_result()


def build_client_model(sandbox, setup="", step="", end=""):
    setup += """
    const char *directory = tideover_get_restart_directory();
    if (directory) {
        sprintf(path, "%s/state", directory);
        if (fscanf(file = fopen(path, "r"), "%d %la", &step, &u) != 2 || fclose(file)) return 1;
    }
    """
    step += """
    if ((directory = tideover_begin_checkpoint(step, step == 300))) {
        sprintf(path, "%s/state", directory);
        fprintf(file = fopen(path, "w"), "%d %a", step, u);
        fclose(file);
        tideover_end_checkpoint();
    }
    """
    flags = [*get_client_flags(), "-include", "tideover.h"]
    build_model(sandbox, "c", 300, flags=flags, setup=setup, step=step, end=end)


TIME_MEAN = {
    "setup": "double sum = 0;",
    "step": """
    sum += u;
    if (step % 30 == 0) {
        sprintf(path, "mean.%d.%d", step, rank);
        fprintf(file = fopen(path, "w"), "%a", sum / 30);
        fclose(file);
        sum = 0;
    }
    """,
}


@pytest.mark.parametrize("is_shared", [False, True], ids=["own", "shared"])
@pytest.mark.parametrize("uses_client", [False, True], ids=["markers", "client"])
def test_omitted_time_mean_stops_the_job_without_a_fault(sandbox, uses_client, is_shared):
    options = ("--shared-directory", sandbox.root / "shared") * is_shared
    if uses_client:
        build_client_model(sandbox, **TIME_MEAN)
    else:
        build_marker_model(sandbox, **TIME_MEAN, step_seconds=0)
        options += (*MARKER_OPTIONS, *("--restart-files", "restart.*") * is_shared)
    assert_error(run_job(sandbox, *options), "restart is not exact", "'mean.30.")


@pytest.mark.parametrize("option", [("--ignore-file", "mean.*"), ("--ignore-check", "restart")])
def test_restart_check_can_be_waived_and_changes_no_result(sandbox, option):
    build_client_model(sandbox, **TIME_MEAN)
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox, *option), expected)


def test_restart_check_ignores_timers_and_prints_no_line_twice(sandbox):
    step = """
    sprintf(path, "timers.%d", rank);
    fprintf(file = fopen(path, "a"), "%ld\\n", (long)time(NULL));
    fclose(file);
    if (!rank) printf("step %d\\n", step), fflush(stdout);
    """
    build_client_model(sandbox, setup="long time(long *);", step="usleep(4000);" + step)
    launcher = run_job(sandbox)
    assert launcher.returncode == 0, launcher.describe_result()
    assert launcher.stdout_path.read_text().split()[1::2] == [str(n) for n in range(1, 301)]


def test_trial_restart_repeats_no_write_outside_the_working_directory(sandbox):
    path = sandbox.current_directory / "record.txt"
    step = f'if (!rank) fputs("x", file = fopen("{path}", "a")), fclose(file);'
    build_client_model(sandbox, step=step)
    launcher = run_job(sandbox)
    assert launcher.returncode == 0, launcher.describe_result()
    assert path.read_text() == "x" * 300
    assert "cannot check that the model's restart is exact" in launcher.stderr_path.read_text()


def test_mean_over_the_whole_run_of_a_restarted_client_model_is_reported(sandbox):
    step = "usleep(30000); sum += u;"
    build_client_model(sandbox, setup="double sum = 0;", step=step, end="u = sum / step;")
    assert_error(run_job_with_reclaim(sandbox), "differ at the exit: 'final.")


def test_k14_resume_after_a_difference_at_the_exit_is_reported(sandbox):
    build_marker_model(sandbox, setup="double sum = 0;", step="sum += u;", end="u = sum / step;")
    expected = run_reference(sandbox)
    run_job_with_reclaim(sandbox, *MARKER_OPTIONS)
    sandbox.assert_output_or_error(run_job(sandbox, *MARKER_OPTIONS), expected, "restart")


def test_trial_that_ends_at_another_step_stops_the_job(sandbox):
    """EXEC-60. The restart files omit `last_step`, as they might an adaptive time step."""
    build_client_model(
        sandbox,
        setup="int last_step = tideover_get_restart_directory() ? 2 : 300;",
        step="if (step == last_step && step < 300) tideover_begin_checkpoint(step, 1);",
    )
    launcher = run_job(sandbox)
    assert launcher.returncode == 1, launcher.describe_result()
    assert "restart is not exact, or cannot be checked" in launcher.stderr_path.read_text()
