"""The time between two boundaries of a process image is bounded for the whole run."""

import pytest

from tests.sandbox.compiled_models import build_model, run_job
from tideover.compiled.image.boundaries import MAX_STRIDE, choose_distance


@pytest.mark.parametrize(("step", "expected"), [(1, 1), (1280, 11), (10**6, MAX_STRIDE)])
def test_stride_of_verify_grows_slowly(step, expected):
    assert choose_distance(step, is_timed=False) == (expected, 0.0)


def test_first_slow_collective_after_many_fast_ones_is_a_boundary(sandbox):
    """Only a boundary compares the ranks' accesses, so the step of the error is a boundary."""
    build_model(
        sandbox,
        "c",
        setup="""
        for (int iteration = 0; iteration < 10000; iteration++) MPI_Barrier(MPI_COMM_WORLD);
        fclose(fopen("conflict", "w"));
        """,
        step_seconds=0.3,
    )
    messages = run_job(sandbox, "--nodes", 1, "--ranks-per-node", 2).stderr_path.read_text()
    assert "failed in step 10001" in messages


def test_request_that_is_always_pending_after_spin_up_stops_the_job(sandbox):
    end = """
        MPI_Request request;
        MPI_Irecv(&total, 1, MPI_DOUBLE, !rank, 1, MPI_COMM_WORLD, &request);
        while (!usleep(20000)) MPI_Barrier(MPI_COMM_WORLD);
        """
    build_model(sandbox, "c", 150, 0.04, end=end)
    launcher = run_job(sandbox, "--max-loss", "10s")
    assert launcher.returncode == 1
    assert "5s, half of --max-loss, without a step boundary" in launcher.stderr_path.read_text()


def test_long_computation_with_a_pending_request_does_not_stop_the_job(sandbox):
    end = """
        MPI_Request request;
        MPI_Irecv(&total, 1, MPI_DOUBLE, !rank, 1, MPI_COMM_WORLD, &request);
        usleep(200000);
        MPI_Barrier(MPI_COMM_WORLD);
        sleep(6);
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Send(&u, 1, MPI_DOUBLE, !rank, 1, MPI_COMM_WORLD);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        MPI_Barrier(MPI_COMM_WORLD);
        """
    build_model(sandbox, "c", 150, 0.04, end=end)
    launcher = run_job(sandbox, "--max-loss", "10s")
    assert launcher.returncode == 0, launcher.describe_result()
