"""The time of a call does not grow with the number of waiting sends or unreceived messages."""

import pytest

from tests.data_plane.harness import MpiJob
from tests.data_plane.test_flow_control import get_plane
from tests.known_issues.support import compile_source
from tideover.transport.engine.flow_control import MAX_WINDOW

# Rank 1 sends beyond its window, and then waits after each local call until "called" is removed.
ABANDONED_SENDS = r"""
int main(int argc, char **argv) {
    enum { COUNT = 40000 };
    static int values[COUNT], size = COUNT * (sizeof(int) + MPI_BSEND_OVERHEAD);
    MPI_Request request;
    MPI_Status status = {0};
    initialize_mpi();
    MPI_Buffer_attach(malloc(size), size);
    for (int index = 0; rank == 1 && index < COUNT; index++) {
        values[index] = index;
        if (!strcmp(argv[1], "Bsend")) {
            MPI_Bsend(values + index, 1, MPI_INT, 0, 0, WORLD);
        } else {
            MPI_Isend(values + index, 1, MPI_INT, 0, 0, WORLD, &request);
            MPI_Request_free(&request);
        }
    }
    for (int index = 0; rank == 1 && index < 2; index++) {
        MPI_Get_count(&status, MPI_INT, &size);
        fclose(fopen("called", "w"));
        while (!access("called", F_OK)) usleep(1000);
    }
    MPI_Barrier(WORLD);
    for (int index = 0; rank == 0 && index < COUNT; index++) {
        MPI_Recv(&size, 1, MPI_INT, 1, 0, WORLD, MPI_STATUS_IGNORE);
        if (size != index) return 1;
    }
    return MPI_Finalize();
}
"""
# Rank 0 has a window and an unreceived message, and waits until the file "released" exists.
UNRECEIVED_MESSAGE = r"""
int main(void) {
    int value = 0, one = 1;
    MPI_Win window;
    initialize_mpi();
    MPI_Win_create(&value, sizeof value, 1, MPI_INFO_NULL, WORLD, &window);
    if (rank == 1) MPI_Send(NULL, 0, MPI_BYTE, 0, 0, WORLD);
    if (rank == 0) MPI_Probe(1, 0, WORLD, MPI_STATUS_IGNORE);
    while (access("released", F_OK)) usleep(1000);
    MPI_Win_fence(0, window);
    if (rank == 1) MPI_Put(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    MPI_Win_fence(0, window);
    if (rank == 0) MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Win_free(&window);
    printf("%d", value);
    return MPI_Finalize();
}
"""
# Rank 1 fills its window with the given count of messages, which rank 0 receives only at the end.
OVERTAKING_MESSAGES = r"""
int main(int argc, char **argv) {
    enum { SIZE = 1 << 16, EXCHANGE_COUNT = 500 };
    static char buffer[SIZE];
    MPI_Request requests[128];
    int count = atoi(argv[1]), value;
    initialize_mpi();
    for (int index = 0; rank == 1 && index < count; index++)
        MPI_Isend(buffer, SIZE, MPI_BYTE, 0, 0, WORLD, requests + index);
    for (int index = 0; index < EXCHANGE_COUNT; index++) {
        if (rank == 1) MPI_Send(buffer, SIZE / 2, MPI_BYTE, 0, 1, WORLD);
        if (rank == 0 && index % 2) MPI_Probe(1, 1, WORLD, MPI_STATUS_IGNORE);
        if (rank == 0) MPI_Recv(buffer, SIZE / 2, MPI_BYTE, 1, 1, WORLD, MPI_STATUS_IGNORE);
        if (rank == 0) MPI_Send(&index, 1, MPI_INT, 1, 1, WORLD);
        if (rank == 1) MPI_Recv(&value, 1, MPI_INT, 0, 1, WORLD, MPI_STATUS_IGNORE);
    }
    for (int index = 0; rank == 0 && index < count; index++)
        MPI_Recv(buffer, SIZE, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
    return MPI_Finalize();
}
"""


@pytest.mark.parametrize("group_size", [1, 2])
@pytest.mark.parametrize("count", [127, 128])
def test_matched_message_does_not_wait_behind_a_full_window(tmp_path, count, group_size):
    """A clearance ends the sends. Without one, each needs a probe or an extension by time."""
    with MpiJob([compile_source(tmp_path, OVERTAKING_MESSAGES), count], 2, group_size) as job:
        job.finish()
        cleared_size = get_plane(job, 1).engine.peers[0].flow.cleared_size
    assert cleared_size > 2 * MAX_WINDOW


def test_polls_for_accesses_do_not_scan_other_messages(tmp_path):
    def skips_scans():
        plane = get_plane(job, 0)
        return plane and plane.engine.unexpected_count and plane.engine.has_no_window_message

    with MpiJob(
        [compile_source(tmp_path, UNRECEIVED_MESSAGE)], 2, working_directory=tmp_path
    ) as job:
        job.wait_until(skips_scans)
        (tmp_path / "released").touch()
        assert job.finish() == ["1", "0"]


@pytest.mark.parametrize("call", ["Bsend", "Isend"])
def test_local_call_does_not_scan_the_waiting_sends(tmp_path, call):
    command, path = [compile_source(tmp_path, ABANDONED_SENDS), call], tmp_path / "called"
    with MpiJob(command, 2, working_directory=tmp_path) as job:
        counts = []
        for _ in range(2):
            job.wait_until(path.exists)
            counts.append(get_plane(job, 1).deferred_scan_count)
            path.unlink()
        job.finish()
    assert counts[0] != counts[1]  # Two scans would both have set it to the same value.
