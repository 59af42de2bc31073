"""Markers on some ranks or in rank order, and restarts that would change the output."""

import pytest

from tests.sandbox.compiled_models import (
    JOB_TIMEOUT_SECONDS,
    build_model,
    get_client_flags,
    run_job,
    run_reference,
    start_job,
)

FINAL_STEP = 200
MARKER_OPTIONS = (
    *("--restart-marker", "wrote restart +([0-9]+)", "--final-step", FINAL_STEP),
    *("--restart-files", "restart.{rank}"),
)
READ_RESTART = """
sprintf(path, "%s/restart.%d", directory ? directory : ".", rank);
if ((file = fopen(path, "r"))) {
    if (fscanf(file, "%d %la", &step, &u) != 2) return 1;
    fclose(file);
}
"""
WRITE_RESTART = """
sprintf(path, "%s/restart.%d", directory, rank);
file = fopen(path, "w");
fprintf(file, "%d %a", step, u);
fclose(file);
"""
PRINT_MARKER = 'printf("wrote restart %d\\n", step), fflush(stdout);'
PRINT_MARKER_IN_RANK_ORDER = f"""
for (int turn = 0; turn < 2; turn++) {{
    if (turn == rank) {PRINT_MARKER}
    MPI_Barrier(MPI_COMM_WORLD);
}}
"""
# From step 20 on, the model is slow until $GATE_PATH exists.
POLL_GATE = """
if (step > 20 && getenv("GATE_PATH") && access(getenv("GATE_PATH"), F_OK)) usleep(500000);
"""
APPEND_RECORD = """{
    sprintf(path, "history.%d", rank);
    file = fopen(path, mode);
    fprintf(file, "%d %a\\n", step, u);
    fclose(file);
    mode = "a";
}"""
BUFFERED_HISTORY = {
    "setup": f"""
        double records[{FINAL_STEP}];
        int record_count = 0;
        sprintf(path, "history.%d", rank);
        int descriptor = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
    """,
    "step": "records[record_count++] = u;",
    "end": "if (write(descriptor, records, 8 * record_count) < 0) return 1;",
}


def build_marker_model(sandbox, setup="", step="", marker=PRINT_MARKER, after="", **keywords):
    setup = f'const char *directory = ".", *mode = "a"; {READ_RESTART} {setup}'
    step = f"{POLL_GATE} {step} if (step % 2 == 0) {{ {WRITE_RESTART} {marker} }} {after}"
    build_model(sandbox, "c", FINAL_STEP, setup=setup, step=step, **keywords)


def build_client_model(sandbox, setup="", step=""):
    setup = f"""
        const char *directory = tideover_get_restart_directory(), *mode = "a";
        {READ_RESTART} {setup}
    """
    step = f"""
        {POLL_GATE} {step}
        if ((directory = tideover_begin_checkpoint(step, step == {FINAL_STEP}))) {{
            {WRITE_RESTART}
            tideover_end_checkpoint();
        }}
    """
    flags = [*get_client_flags(), "-include", "tideover.h"]
    build_model(sandbox, "c", FINAL_STEP, flags=flags, setup=setup, step=step)


def run_with_reclaim(sandbox, *options):
    """Return the launcher of a job whose rank 1 has moved after step 20, and mpiexec's files."""
    expected = run_reference(sandbox)
    sandbox.environment["GATE_PATH"] = str(gate_path := sandbox.root / "gate")
    launcher = start_job(sandbox, "--checkpoint-interval", "0.2s", *options)
    if status := sandbox.wait_for_step(20, "committed_step"):
        old_pids = {node["pid"] for node in status["nodes"] if 1 in node["ranks"]}
        sandbox.reclaim_node(status, 1)
        sandbox.wait_for_status(
            lambda item: any(
                1 in node["ranks"] and node["pid"] not in old_pids for node in item["nodes"]
            )
        )
    gate_path.touch()
    if launcher.wait_for_exit(JOB_TIMEOUT_SECONDS) == 0:
        sandbox.require_interruption()
    return launcher, expected


def assert_error(launcher, *expected_texts):
    assert launcher.returncode == 1, launcher.describe_result()
    for text in expected_texts:
        assert text in launcher.stderr_path.read_text()


def test_k32_marker_of_rank_0_only_is_saved_or_stops_the_job(sandbox):
    build_marker_model(sandbox, marker=f"if (!rank) {PRINT_MARKER}")
    assert_error(run_job(sandbox, *MARKER_OPTIONS), "another rank has printed none")


def test_k32_markers_in_rank_order_do_not_stall_until_the_step_timeout(sandbox):
    """Rank 0 writes the next step's record before rank 1 prints, and a restart repeats it."""
    marker = PRINT_MARKER_IN_RANK_ORDER.replace(PRINT_MARKER, f"{{{PRINT_MARKER}{APPEND_RECORD}}}")
    build_marker_model(sandbox, setup=APPEND_RECORD, marker=marker)
    (sandbox.current_directory / "input.txt").write_text("input")
    launcher, expected = run_with_reclaim(sandbox, *MARKER_OPTIONS, "--input", "input.txt")
    sandbox.assert_output(launcher, expected)
    assert sandbox.read_summary()["rollback_count"] == 0, launcher.describe_result()


@pytest.mark.parametrize(
    "marker", [PRINT_MARKER, PRINT_MARKER_IN_RANK_ORDER], ids=["concurrent", "rank_order"]
)
def test_history_record_right_after_the_marker_stops_the_job_without_a_fault(sandbox, marker):
    build_marker_model(sandbox, marker=marker, after=APPEND_RECORD)
    assert_error(run_job(sandbox, *MARKER_OPTIONS), "restart is not exact", "'history.")


def test_history_record_before_the_marker_survives_reclaim(sandbox):
    build_marker_model(sandbox, step=APPEND_RECORD)
    sandbox.assert_output(*run_with_reclaim(sandbox, *MARKER_OPTIONS))


def test_client_restart_that_omits_state_stops_the_job_without_a_fault(sandbox):
    build_client_model(sandbox, "double previous = 0;", "u += previous; previous = 1 / total;")
    assert_error(run_job(sandbox), "restart is not exact", "'client/restart.")


def test_restart_check_ignores_timers_and_changes_no_result(sandbox):
    """Only the uninterrupted process has the whole `sum`."""
    step = """
        sum += u;
        sprintf(path, "timers.%d", rank);
        file = fopen(path, "a");
        fprintf(file, "%d %f\\n", getpid(), MPI_Wtime());
        fclose(file);
    """
    build_marker_model(sandbox, setup="double sum = 0;", step=step, end="u = sum / step;")
    expected = run_reference(sandbox)
    launcher = run_job(sandbox, *MARKER_OPTIONS)
    assert launcher.returncode == 0, launcher.describe_result()
    assert sandbox.read_output()["final.0"] == expected["final.0"]


def test_history_file_removed_by_restarted_model_is_reported(sandbox):
    """The first record follows the restart check, and the last one several checkpoints."""
    build_client_model(
        sandbox,
        setup='FILE *series = NULL; sprintf(path, "series.%d", rank); remove(path);',
        step=f"""
            sprintf(path, "series.%d", rank);
            if (step == 5 || step == {FINAL_STEP}) series = fopen(path, "a");
            if (series) fprintf(series, "%d\\n", step);
        """,
    )
    assert_error(run_with_reclaim(sandbox)[0], "the restarted model removed 'series.")


def test_k15_buffered_file_of_a_model_with_libgfortran_is_reported(sandbox):
    build_marker_model(sandbox, **BUFFERED_HISTORY, flags=("-Wl,--no-as-needed", "-lgfortran"))
    assert_error(run_job(sandbox, *MARKER_OPTIONS), "is open for writing", "'history.")


@pytest.mark.xfail(reason="K14: state that shows only after the checked interval", strict=True)
def test_k14_inexact_restart_is_reported(sandbox):
    build_marker_model(sandbox, setup="double sum = 0;", step="sum += u;", end="u = sum / step;")
    sandbox.assert_output_or_error(*run_with_reclaim(sandbox, *MARKER_OPTIONS), "not exact")


@pytest.mark.xfail(reason="K15: a file with one record looks like a rewritten one", strict=True)
def test_k15_overwritten_history_file_with_one_record_is_reported(sandbox):
    build_marker_model(sandbox, 'mode = "w";', f"if (step == 10 || step == 190) {APPEND_RECORD}")
    sandbox.assert_output_or_error(*run_with_reclaim(sandbox, *MARKER_OPTIONS), "history")


@pytest.mark.xfail(reason="K15: --flushed-files cannot be verified", strict=True)
def test_k15_false_flushed_files_declaration_is_reported(sandbox):
    build_marker_model(sandbox, **BUFFERED_HISTORY)
    options = (*MARKER_OPTIONS, "--flushed-files", "history.*")
    sandbox.assert_output_or_error(*run_with_reclaim(sandbox, *options), "history")


@pytest.mark.xfail(reason="K15: a native writer thread is not awaited", strict=True)
def test_k15_native_writer_thread_is_awaited_or_reported(sandbox):
    """Each thread writes its file after the marker. The first follows the restart check."""
    build_marker_model(
        sandbox,
        declarations="""
        #include <pthread.h>
        #include <semaphore.h>
        static sem_t may_write;
        static void *write_snapshot(void *name) {
            while (sem_wait(&may_write)) continue;
            fclose(fopen(name, "w"));
            return NULL;
        }
        """,
        setup="pthread_t writer; sem_init(&may_write, 0, 0);",
        step="""
        sprintf(path, "snapshot.%d.%d", step, rank);
        if (step > 10) pthread_create(&writer, NULL, write_snapshot, strdup(path));
        """,
        after="if (step > 10) sem_post(&may_write), pthread_join(writer, NULL);",
        flags=("-pthread",),
    )
    sandbox.assert_output_or_error(*run_with_reclaim(sandbox, *MARKER_OPTIONS), "thread")
