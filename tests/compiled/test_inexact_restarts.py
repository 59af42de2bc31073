"""Restarts with the client or markers. See the README's known issues."""

import pytest

from tests.sandbox.compiled_models import (
    build_model,
    run_job_with_reclaim,
    run_reference,
    start_job,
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


def build_marker_model(sandbox, setup="", step="", marker=PRINT_MARKER, **keywords):
    setup, step = READ_RESTART + setup, step + WRITE_RESTART + marker
    build_model(sandbox, "c", 200, 0.04, setup=setup, step=step, **keywords)


def assert_output_or_error_after_reclaim(sandbox, pattern, *options):
    expected = run_reference(sandbox)
    launcher = run_job_with_reclaim(sandbox, *MARKER_OPTIONS, *options)
    sandbox.assert_output_or_error(launcher, expected, pattern)


@pytest.mark.xfail(reason="K14", strict=False)
def test_k14_inexact_restart_is_reported(sandbox):
    build_marker_model(sandbox, setup="double sum = 0;", step="sum += u;", end="u = sum / step;")
    assert_output_or_error_after_reclaim(sandbox, "restart")


@pytest.mark.xfail(reason="K15", strict=False)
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


@pytest.mark.xfail(reason="K15", strict=False)
def test_k15_buffered_file_of_a_model_with_libgfortran_is_reported(sandbox):
    build_marker_model(sandbox, **BUFFERED_HISTORY, flags=("-Wl,--no-as-needed", "-lgfortran"))
    assert_output_or_error_after_reclaim(sandbox, "history")


@pytest.mark.xfail(reason="K15", strict=False)
def test_k15_false_flushed_files_declaration_is_reported(sandbox):
    build_marker_model(sandbox, **BUFFERED_HISTORY)
    assert_output_or_error_after_reclaim(sandbox, "history", "--flushed-files", "history.*")


@pytest.mark.xfail(reason="K15", strict=False)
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


@pytest.mark.xfail(reason="K32", strict=False, run=False)
def test_k32_marker_of_rank_0_only_is_saved_or_stops_the_job(sandbox):
    build_marker_model(sandbox, marker=f"if (!rank) {PRINT_MARKER}", step="usleep(100000);")
    launcher = start_job(sandbox, *MARKER_OPTIONS, "--checkpoint-interval", "1s")
    status = sandbox.wait_for_status(lambda item: item["nodes"] and item["committed_step"], 25)
    assert status or launcher.has_exited(), launcher.describe_result()


@pytest.mark.xfail(reason="K32", strict=False, run=False)
def test_k32_markers_in_rank_order_do_not_stall_until_the_step_timeout(sandbox):
    marker = f"""
    for (int turn = 0; step % 20 == 0 && turn < 2; turn++) {{
        if (turn == rank) {PRINT_MARKER}
        MPI_Barrier(MPI_COMM_WORLD);
    }}
    """
    build_marker_model(sandbox, marker=marker)
    expected = run_reference(sandbox)
    launcher = run_job_with_reclaim(sandbox, *MARKER_OPTIONS, "--step-timeout", "8s")
    sandbox.assert_output(launcher, expected)
    assert sandbox.read_summary()["rollback_count"] == 0, launcher.describe_result()
