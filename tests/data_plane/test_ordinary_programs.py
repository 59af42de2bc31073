"""Ranks that start tools, fork, end their main thread, or pass what their library accepts."""

import pytest

from tests.data_plane.harness import MpiJob, RankError, run_ranks
from tests.known_issues.support import compile_source
from tests.mpi.harness import MPICH_5, OPEN_MPI_5, build_statements, run_command, use_libraries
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
WRAPPER = r"""
int main(void) {
    int is_initialized, is_finalized;
    MPI_Initialized(&is_initialized);
    MPI_Finalized(&is_finalized);
    return is_initialized || is_finalized || system("./model");
}
"""
FORKED_WORKER = r"""
#include <sys/wait.h>

static void print_objects(const char *name, int key, MPI_Datatype pair) {
    int *value, is_set, size;
    MPI_Comm_get_attr(MPI_COMM_SELF, key, &value, &is_set);
    MPI_Type_size(pair, &size);
    printf("%s %d %d\n", name, *value, size);
    fflush(stdout);
}

int main(void) {
    int key, is_initialized, status, values[] = {1, 2};
    MPI_Datatype pair;
    initialize_mpi();
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &key, NULL);
    MPI_Comm_set_attr(MPI_COMM_SELF, key, values);
    MPI_Type_contiguous(2, MPI_INT, &pair);
    if (!fork()) {
        MPI_Initialized(&is_initialized);
        MPI_Comm_set_attr(MPI_COMM_SELF, key, values + is_initialized);
        MPI_Type_free(&pair);
        MPI_Type_contiguous(3, MPI_INT, &pair);
        MPI_Type_commit(&pair);
        fclose(fopen("ready", "w"));
        while (access("continue", F_OK)) usleep(1000);
        print_objects("child", key, pair);
        _exit(0);
    }
    wait(&status);
    print_objects("parent", key, pair);
    return status || MPI_Finalize();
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
    while (atoi(read_field("/proc/self/status", "Threads:")) > 1) usleep(1000);
    puts("threads=1");
    pthread_exit(NULL);
}
"""


def test_tool_that_a_rank_starts_has_not_initialized_mpi(tmp_path):
    compile_source(tmp_path, SERIAL_TOOL, "tool")
    executable = compile_source(tmp_path, TOOL_CALLER)
    assert run_ranks([executable], 1, working_directory=tmp_path) == ["initialized=0\n"]


def test_rank_can_be_started_by_a_wrapper_that_has_used_hdf5(tmp_path):
    compile_source(tmp_path, EMPTY_MESSAGE)
    wrapper = compile_source(tmp_path, WRAPPER, "wrapper")
    assert run_ranks([wrapper], 2, working_directory=tmp_path) == ["tag=7\n", ""]


def test_forked_child_changes_its_own_copy_of_the_objects_through_a_cut(tmp_path):
    with MpiJob([compile_source(tmp_path, FORKED_WORKER)], 1, working_directory=tmp_path) as job:
        job.wait_until((tmp_path / "ready").exists)
        assert job.cut_anywhere([0])
        (tmp_path / "continue").touch()
        assert job.finish() == ["child 2 12\nparent 1 8\n"]


def test_tool_that_a_rank_starts_cannot_initialize_mpi(tmp_path):
    compile_source(tmp_path, EMPTY_MESSAGE, "tool")
    with pytest.raises(RankError, match="called MPI_Init, but another process"):
        run_ranks([compile_source(tmp_path, TOOL_CALLER)], 1, working_directory=tmp_path)


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_linked_library_decides_which_arguments_are_valid(library, tmp_path):
    statements = """
        MPI_Datatype types[] = {MPI_DATATYPE_NULL, MPI_INT};
        MPI_Op operations[] = {MPI_SUM, MPI_PROD, MPI_MAX, MPI_MIN, MPI_LOR, MPI_MAXLOC};
        MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
        MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
        MPI_Type_contiguous(2, MPI_INT, types + 1);
        for (MPI_Datatype *type = types; type < types + 2; type++) {
            printf("%d", !MPI_Bcast(0, 0, *type, 0, world));
            printf("%d", !MPI_Sendrecv_replace(0, 0, *type, 0, 0, 0, 0, world, MPI_STATUS_IGNORE));
            printf("%d", !MPI_Send(&value, 1, *type, MPI_PROC_NULL, 0, world));
            printf("%d", !MPI_Gather(0, 0, *type, 0, 0, *type, 0, world));
        }
        for (int index = 0; index < 6; index++) {
            unsigned char left = 200, right = 100;
            int error = MPI_Reduce_local(&left, &right, 1, MPI_BYTE, operations[index]);
            printf(" %d", error ? -1 : right);
        }
    """
    executable = build_statements(library, tmp_path, statements)
    expected = run_command(
        library, [executable], environment={"OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "self"}
    )
    assert run_ranks([executable], 1) == [expected]


def test_empty_message_needs_no_datatype(tmp_path):
    assert run_ranks([compile_source(tmp_path, EMPTY_MESSAGE)], 2) == ["tag=7\n", ""]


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


def test_finalize_ends_the_progress_thread(tmp_path):
    """After `pthread_exit` in `main`, any remaining thread keeps the process alive."""
    executable = compile_source(tmp_path, THREADS_AFTER_FINALIZE)
    assert run_ranks([executable], 2, working_directory=tmp_path) == ["threads=1\n"] * 2
