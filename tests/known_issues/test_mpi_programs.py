"""Open bugs: programs that MPICH runs fail or hang."""

import pytest

from tests.data_plane.harness import run_ranks
from tests.known_issues.support import compile_source
from tideover.mpi.hosting.rank import Rank

# Parallel HDF5 does this in H5open, and so in ncrcat, ncdump and h5ls.
SERIAL_TOOL = r"""
int main(void) {
    int is_initialized, key;
    MPI_Initialized(&is_initialized);
    if (is_initialized)
        MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &key, NULL);
    printf("initialized=%d\n", is_initialized);
}
"""
TOOL_CALLER = r"""
int main(void) {
    initialize_mpi();
    return system("./tool") || MPI_Finalize();
}
"""
EMPTY_MESSAGE = r"""
int main(void) {
    MPI_Status status;
    initialize_mpi();
    if (rank == 1) {
        MPI_Send(NULL, 0, MPI_DATATYPE_NULL, 0, 7, WORLD);
    } else {
        MPI_Recv(NULL, 0, MPI_DATATYPE_NULL, 1, MPI_ANY_TAG, WORLD, &status);
        printf("tag=%d\n", status.MPI_TAG);
    }
    return MPI_Finalize();
}
"""
CALL_AFTER_MAIN_THREAD = r"""
static void *run_model(void *argument) {
    int one = 1, total;
    while (*read_field("/proc/self/status", "State:\t") != 'Z') usleep(1000);
    MPI_Allreduce(&one, &total, 1, MPI_INT, MPI_SUM, WORLD);
    printf("total=%d\n", total);
    exit(MPI_Finalize());
}

int main(void) {
    int level;
    pthread_t thread;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_SERIALIZED, &level);
    pthread_create(&thread, NULL, run_model, NULL);
    pthread_exit(NULL);
}
"""
THREADS_AFTER_FINALIZE = r"""
int main(void) {
    MPI_File file;
    initialize_mpi();
    MPI_File_open(WORLD, "result.bin", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_close(&file);
    MPI_Finalize();
    printf("threads=%d\n", atoi(read_field("/proc/self/status", "Threads:")));
}
"""


@pytest.mark.xfail(strict=True, reason="USER-2: a serial NetCDF or HDF5 tool stops the job")
def test_tool_that_a_rank_starts_has_not_initialized_mpi(tmp_path):
    compile_source(tmp_path, SERIAL_TOOL, "tool")
    executable = compile_source(tmp_path, TOOL_CALLER)
    assert run_ranks([executable], 1, working_directory=tmp_path) == ["initialized=0\n"]


@pytest.mark.xfail(strict=True, reason="FIELD-5: MPI_DATATYPE_NULL with a count of 0 is fatal")
def test_empty_message_needs_no_datatype(tmp_path):
    assert run_ranks([compile_source(tmp_path, EMPTY_MESSAGE)], 2) == ["tag=7\n", ""]


@pytest.mark.xfail(strict=True, reason="FIELD-16: a call after the main thread's exit hangs")
def test_thread_can_call_mpi_after_the_main_thread_has_exited(tmp_path, monkeypatch):
    """The service drops a request that raises ProcessLookupError, so the test ends there."""
    handle_message = Rank.handle_message

    def handle_or_fail(*arguments):
        try:
            handle_message(*arguments)
        except ProcessLookupError:
            pytest.fail("the service takes the running process for ended, and never answers")

    monkeypatch.setattr(Rank, "handle_message", handle_or_fail)
    assert run_ranks([compile_source(tmp_path, CALL_AFTER_MAIN_THREAD)], 1) == ["total=1\n"]


@pytest.mark.xfail(strict=True, reason="RANK-112: a rank that ends with pthread_exit never exits")
def test_finalize_ends_the_progress_thread(tmp_path):
    """After `pthread_exit` in `main`, any remaining thread keeps the process alive."""
    executable = compile_source(tmp_path, THREADS_AFTER_FINALIZE)
    assert run_ranks([executable], 2, working_directory=tmp_path) == ["threads=1\n"] * 2
