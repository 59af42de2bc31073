"""After a detach or a flush, buffered messages need no further call of their sender."""

import pytest

from tests.data_plane.harness import MpiJob, run_ranks
from tests.known_issues.support import MIB, compile_source

# Arguments: the call, and the size and the count of the messages. Rank 1 sends, and then waits
# outside MPI for rank 0. That one starts to receive when the file "released" exists.
LATE_RECEIVER = r"""
int main(int argc, char **argv) {
    int size = atoi(argv[2]), count = atoi(argv[3]), total = count * (size + MPI_BSEND_OVERHEAD);
    int *data = calloc(size, 1), detached_size = total;
    char *buffer = malloc(total), *detached = buffer;
    initialize_mpi();
    if (rank == 1) {
        if (strstr(argv[1], "Comm")) MPI_Comm_attach_buffer(WORLD, buffer, total);
        else MPI_Buffer_attach(buffer, total);
        for (; *data < count; ++*data) MPI_Bsend(data, size, MPI_BYTE, 0, 0, WORLD);
        if (strstr(argv[1], "detach")) detached = NULL, detached_size = 0;
        if (!strcmp(argv[1], "detach")) MPI_Buffer_detach(&detached, &detached_size);
        if (!strcmp(argv[1], "flush")) MPI_Buffer_flush();
        if (!strcmp(argv[1], "Comm_flush")) MPI_Comm_flush_buffer(WORLD);
        if (!strcmp(argv[1], "Comm_detach"))
            MPI_Comm_detach_buffer(WORLD, &detached, &detached_size);
        MPI_Request request = MPI_REQUEST_NULL;
        if (!strcmp(argv[1], "iflush")) MPI_Buffer_iflush(&request);
        if (!strcmp(argv[1], "Comm_iflush")) MPI_Comm_iflush_buffer(WORLD, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        if (detached != buffer || detached_size != total) return 1;
        fclose(fopen("detached", "w"));
    }
    while (access(rank ? "received" : "released", F_OK)) usleep(1000);
    for (int index = 0; rank == 0 && index < count; index++) {
        MPI_Recv(data, size, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE);
        if (*data != index) return 1;
    }
    fclose(fopen("received", "w"));
    return MPI_Finalize();
}
"""
# Arguments: the size and the count of the messages. Each rank detaches before it receives, or with
# a third argument waits for a nonblocking flush.
DETACH_BEFORE_RECEIVE = r"""
int main(int argc, char **argv) {
    int size = atoi(argv[1]), count = atoi(argv[2]), total = count * (size + MPI_BSEND_OVERHEAD);
    int *data = calloc(size, 1);
    char *buffer = malloc(total);
    initialize_mpi();
    MPI_Buffer_attach(buffer, total);
    for (; *data < count; ++*data)
        MPI_Bsend(data, size, MPI_BYTE, (rank + 1) % rank_count, 0, WORLD);
    MPI_Request request = MPI_REQUEST_NULL;
    if (argc > 3) MPI_Buffer_iflush(&request);
    else MPI_Buffer_detach(&buffer, &total);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int index = 0; index < count; index++) {
        MPI_Recv(data, size, MPI_BYTE, MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE);
        if (*data != index) return 1;
    }
    puts("done");
    return MPI_Finalize();
}
"""
# The flush precedes a message that rank 2 receives only after the flush has ended.
SEND_AFTER_FLUSH = r"""
int main(void) {
    enum { SIZE = 20 * MIB };
    char *data = calloc(SIZE, 1);
    MPI_Request request;
    initialize_mpi();
    MPI_Buffer_attach(malloc(3 * SIZE), 3 * SIZE);
    if (rank == 1) {
        MPI_Bsend(data, SIZE, MPI_BYTE, 0, 0, WORLD);
        MPI_Buffer_iflush(&request);
        MPI_Bsend(data, SIZE, MPI_BYTE, 2, 0, WORLD);
        for (int flag = 0; !flag;) MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
        fclose(fopen("flushed", "w"));
    }
    while (rank == 2 && access("flushed", F_OK)) usleep(1000);
    if (rank != 1) MPI_Recv(data, SIZE, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
"""
# Rank 1 has many small orphans that rank 0 receives last, and prints the later growth of its peak.
LARGE_COPIES = r"""
int main(void) {
    enum { SMALL_COUNT = 300000, SIZE = 9 * MIB };
    char *data = calloc(SIZE, 1);
    initialize_mpi();
    MPI_Buffer_attach(malloc(4 * SIZE), 4 * SIZE);
    for (int index = 0; rank == 1 && index < SMALL_COUNT; index++)
        MPI_Bsend(data, 1, MPI_BYTE, 0, 0, WORLD);
    long first_peak = atol(read_field("/proc/self/status", "VmHWM:"));
    for (int index = 0; index < 100; index++) {
        if (rank == 1) MPI_Bsend(data, SIZE, MPI_BYTE, 0, 1, WORLD);
        if (rank == 1) MPI_Recv(NULL, 0, MPI_BYTE, 0, 1, WORLD, MPI_STATUS_IGNORE);
        if (rank == 0) MPI_Recv(data, SIZE, MPI_BYTE, 1, 1, WORLD, MPI_STATUS_IGNORE);
        if (rank == 0) MPI_Send(NULL, 0, MPI_BYTE, 1, 1, WORLD);
    }
    for (int index = 0; rank == 0 && index < SMALL_COUNT; index++)
        MPI_Recv(data, 1, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE);
    printf("%ld\n", (atol(read_field("/proc/self/status", "VmHWM:")) - first_peak) >> 10);
    return MPI_Finalize();
}
"""


@pytest.mark.parametrize(
    ("call", "group_size"),
    [
        ("detach", 1),
        ("detach", 2),
        ("flush", 2),
        ("Comm_detach", 1),
        ("Comm_flush", 2),
        ("iflush", 1),
        ("Comm_iflush", 2),
    ],
)
def test_detach_waits_for_a_message_that_needs_its_sender(tmp_path, call, group_size):
    command = [compile_source(tmp_path, LATE_RECEIVER), call, 20 * MIB, 2]
    path = tmp_path / "detached"
    with MpiJob(command, 2, group_size, working_directory=tmp_path) as job:
        job.wait_until(lambda: path.exists() or job.blocked.get(1))
        assert not path.exists()
        assert job.cut_anywhere(range(job.group_count))
        (tmp_path / "released").touch()
        job.finish()


@pytest.mark.parametrize("group_size", [1, 2])
def test_detach_writes_small_messages_beyond_the_window(tmp_path, group_size):
    command = [compile_source(tmp_path, LATE_RECEIVER), "detach", 256, 100_000]
    (tmp_path / "released").touch()
    run_ranks(command, 2, group_size, working_directory=tmp_path)


@pytest.mark.parametrize(("rank_count", "group_size"), [(1, 1), (3, 2)])
@pytest.mark.parametrize(("size", "count"), [(8, 100_000), (20 * MIB, 3)])
def test_cycle_of_detaches_ends(tmp_path, size, count, rank_count, group_size):
    command = [compile_source(tmp_path, DETACH_BEFORE_RECEIVE), size, count]
    assert run_ranks(command, rank_count, group_size) == ["done\n"] * rank_count


def test_cycle_of_nonblocking_flushes_ends(tmp_path):
    command = [compile_source(tmp_path, DETACH_BEFORE_RECEIVE), 20 * MIB, 3, "iflush"]
    assert run_ranks(command, 3, 2) == ["done\n"] * 3


def test_nonblocking_flush_waits_for_no_later_message(tmp_path):
    run_ranks([compile_source(tmp_path, SEND_AFTER_FLUSH)], 3, working_directory=tmp_path)


def test_many_small_orphans_do_not_delay_the_release_of_large_copies(tmp_path):
    """Each skipped scan keeps at most 4 KiB, which is 146 MiB for these orphans."""
    growth_mebibytes = int(run_ranks([compile_source(tmp_path, LARGE_COPIES)], 2, 2)[1])
    assert growth_mebibytes < 250
