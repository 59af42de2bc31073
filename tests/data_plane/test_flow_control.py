"""A fast sender waits, unless that would prevent progress."""

from pathlib import Path

import pytest

from tests.data_plane.harness import NO_LIMIT, MpiJob, run_ranks
from tests.known_issues.support import MIB, compile_source
from tests.mpi.harness import MPICH_5, build_program
from tideover.mpi.hosting.saving import iterate_peers
from tideover.transport.engine.flow_control import MAX_WINDOW, compute_window

RANDOM_MESSAGES = Path(__file__).with_name("programs") / "random_messages.c"
# Arguments: the call, and the size and the count of its messages. All ranks from 2 on send to rank
# 0, which first waits for rank 1. That one waits outside MPI, until the file "released" exists.
# With a fourth argument, rank 0 waits for any source.
FAST_SENDERS = r"""
int main(int argc, char **argv) {
    int size = atoi(argv[2]), count = atoi(argv[3]);
    char *buffer = calloc(size, 3);
    MPI_Comm pair;
    MPI_Request request;
    initialize_mpi();
    MPI_Comm_split(WORLD, rank == 0 || rank == 2, 0, &pair);
    while (rank == 1 && access("released", F_OK)) usleep(1000);
    if (rank == 1) MPI_Send(NULL, 0, MPI_BYTE, 0, 1, WORLD);
    if (rank == 0)
        MPI_Recv(NULL, 0, MPI_BYTE, argc > 4 ? MPI_ANY_SOURCE : 1, 1, WORLD, MPI_STATUS_IGNORE);
    for (int index = 0; rank != 1 && index < count; index++) {
        if (!strcmp(argv[1], "Bcast")) {
            MPI_Bcast(buffer, size, MPI_BYTE, 1, pair);
        } else if (!strcmp(argv[1], "Gather")) {
            MPI_Gather(buffer, size, MPI_BYTE, buffer + size, size, MPI_BYTE, 0, pair);
        } else if (rank == 0) {
            for (int source = 2; source < rank_count; source++)
                MPI_Recv(buffer, size, MPI_BYTE, source, 0, WORLD, MPI_STATUS_IGNORE);
        } else if (!strcmp(argv[1], "Send")) {
            MPI_Send(buffer, size, MPI_BYTE, 0, 0, WORLD);
        } else {
            MPI_Isend(buffer, size, MPI_BYTE, 0, 0, WORLD, &request);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
        }
    }
    return MPI_Finalize();
}
"""
# Arguments: how rank 0 waits, and the size and the count of the messages that rank 2 sends first.
LATE_RECEIVES = r"""
int main(int argc, char **argv) {
    int size = atoi(argv[2]), count = atoi(argv[3]), flag = 0, is_file = !strcmp(argv[1], "file");
    int source = strcmp(argv[1], "wildcard") ? 1 : MPI_ANY_SOURCE, *buffer = malloc(size);
    initialize_mpi();
    MPI_Barrier(WORLD);
    for (*buffer = 0; rank == 2 && *buffer < count; ++*buffer)
        MPI_Send(buffer, size, MPI_BYTE, 0, 0, WORLD);
    if (rank == 2 && is_file) fclose(fopen("sent", "w"));
    if (rank == 2) MPI_Send(NULL, 0, MPI_BYTE, 1, 1, WORLD);
    while (rank == 1 && is_file && access("sent", F_OK)) usleep(1000);
    while (rank == 1 && !strcmp(argv[1], "late") && access("released", F_OK)) usleep(1000);
    if (rank == 1) MPI_Send(NULL, 0, MPI_BYTE, 1, 2, WORLD);
    if (rank == 1) MPI_Probe(1, 2, WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Recv(NULL, 0, MPI_BYTE, 1, 2, WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Recv(NULL, 0, MPI_BYTE, 2, 1, WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Send(NULL, 0, MPI_BYTE, 0, 1, WORLD);
    while (rank == 0 && !strcmp(argv[1], "polling") && !flag)
        MPI_Iprobe(1, 1, WORLD, &flag, MPI_STATUS_IGNORE);
    if (rank == 0) MPI_Recv(NULL, 0, MPI_BYTE, source, 1, WORLD, MPI_STATUS_IGNORE);
    for (int index = 0; rank == 0 && index < count; index++) {
        MPI_Recv(buffer, size, MPI_BYTE, 2, 0, WORLD, MPI_STATUS_IGNORE);
        if (*buffer != index) return 1;
    }
    puts("done");
    return MPI_Finalize();
}
"""
# All ranks add to the window of rank 0, and then read it.
LARGE_ACCESSES = r"""
int main(void) {
    enum { COUNT = 4 * MIB };
    int *memory = calloc(COUNT, sizeof(int)), *data = malloc(COUNT * sizeof(int));
    MPI_Win window;
    initialize_mpi();
    for (int index = 0; index < COUNT; index++) data[index] = index;
    MPI_Win_create(memory, COUNT * sizeof(int), sizeof(int), MPI_INFO_NULL, WORLD, &window);
    MPI_Win_fence(0, window);
    MPI_Accumulate(data, COUNT, MPI_INT, 0, 0, COUNT, MPI_INT, MPI_SUM, window);
    MPI_Win_fence(0, window);
    MPI_Get(data, COUNT, MPI_INT, 0, 0, COUNT, MPI_INT, window);
    MPI_Win_fence(0, window);
    for (int index = 0; index < COUNT; index++)
        if (data[index] != rank_count * index) return 1;
    if (rank == 0) printf("%ld\n", atol(read_field("/proc/self/status", "VmHWM:")) >> 10);
    MPI_Win_free(&window);
    return MPI_Finalize();
}
"""
CLEARED_SEND = r"""
int main(void) {
    char *buffer = calloc(MIB, 16);
    MPI_Request request;
    initialize_mpi();
    if (rank == 0) MPI_Isend(buffer, 16 * MIB, MPI_BYTE, 1, 0, WORLD, &request);
    MPI_Barrier(WORLD);
    if (rank == 0) fclose(fopen("announced", "w"));
    while (access(rank ? "announced" : "released", F_OK)) usleep(1000);
    if (rank == 1) MPI_Irecv(buffer, 16 * MIB, MPI_BYTE, 0, 0, WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
"""
DEADLOCK_BESIDE_A_SENDER = r"""
int main(void) {
    char *buffer = calloc(MIB, 1);
    initialize_mpi();
    for (int index = 0; rank == 2 && index < 500; index++)
        MPI_Send(buffer, MIB, MPI_BYTE, 0, 0, WORLD);
    MPI_Recv(NULL, 0, MPI_BYTE, 1 - rank, 0, WORLD, MPI_STATUS_IGNORE);
}
"""


def get_plane(job, rank):
    owner = job.get_service(rank)._ranks[rank].owner
    return owner and owner.plane


def count_stall_ticks(job, rank):
    """Return for how long the rank has waited for a credit of rank 0."""
    plane = get_plane(job, rank)
    peers = iterate_peers(plane.engine) if plane else ()
    return sum(peer.flow.stall_count for peer in peers if peer.rank == 0)


@pytest.mark.parametrize("group_size", [1, 3])
@pytest.mark.parametrize(
    ("call", "size"),
    [("Send", MIB), ("Isend", 20 * MIB), ("Bcast", MIB), ("Gather", MIB), ("Send", 4096)],
)
def test_fast_sender_waits_also_across_cuts(tmp_path, call, size, group_size):
    command = [compile_source(tmp_path, FAST_SENDERS), call, size, 200 * MIB // size]
    with MpiJob(command, 3, group_size, working_directory=tmp_path) as job:
        for cut_index in range(1, 4):
            job.wait_until(lambda count=20 * cut_index: count_stall_ticks(job, 2) >= count)
            used_size = get_plane(job, 0).heap.used_size
            window_count = 2 + (count_stall_ticks(job, 2) / 512 if size < MIB else 0)
            assert used_size < window_count * MAX_WINDOW
            assert job.cut_anywhere(range(job.group_count))
        (tmp_path / "released").touch()
        job.finish()


@pytest.mark.xfail(strict=True, reason="LIMIT-112: a long wait for any source extends the window")
def test_fast_sender_waits_while_its_receiver_waits_for_any_source(tmp_path):
    command = [compile_source(tmp_path, FAST_SENDERS), "Send", MIB, 200, "wildcard"]
    with MpiJob(command, 3, 3, working_directory=tmp_path) as job:
        job.wait_until(lambda: count_stall_ticks(job, 2))
        with pytest.raises(TimeoutError):
            job.wait_until(lambda: get_plane(job, 0).heap.used_size > 2 * MAX_WINDOW, 120)


def test_senders_share_the_memory_of_their_receiver(tmp_path):
    command = [compile_source(tmp_path, FAST_SENDERS), "Send", MIB, 12]
    with MpiJob(command, 66, 66, working_directory=tmp_path) as job:
        job.wait_until(lambda: all(count_stall_ticks(job, rank) > 8 for rank in range(2, 66)))
        assert get_plane(job, 0).heap.used_size < 48 * MAX_WINDOW
        (tmp_path / "released").touch()
        job.finish()
    assert 3072 * compute_window(3072) <= 48 * MAX_WINDOW


def test_payload_asks_for_a_connection_if_a_cut_has_read_its_clearance(tmp_path):
    with MpiJob([compile_source(tmp_path, CLEARED_SEND)], 2, 1, working_directory=tmp_path) as job:
        job.wait_until(lambda: "MPI_Wait" in (job.blocked.get(1) or ""))
        assert job.cut_anywhere([0, 1])
        (tmp_path / "released").touch()
        job.finish()


def test_target_buffers_only_a_few_large_accesses(tmp_path):
    """Each of the 32 accesses has 16 MiB."""
    outputs = run_ranks([compile_source(tmp_path, LARGE_ACCESSES)], 32, 32)
    peak_mebibytes = int(outputs[0])
    assert peak_mebibytes < 320


@pytest.mark.parametrize(
    ("wait", "size", "count"),
    [
        ("named", 8, 200_000),
        ("named", 100 * MIB, 2),
        ("wildcard", 8, 100_000),
        ("wildcard", MIB, 16),
        ("polling", 1024, 20_000),
        ("polling", MIB, 12),
        ("file", 1024, 8000),
    ],
)
def test_sends_beyond_the_window_complete_if_their_receiver_needs_that(tmp_path, wait, size, count):
    command = [compile_source(tmp_path, LATE_RECEIVES), wait, size, count]
    assert run_ranks(command, 3, 2, working_directory=tmp_path) == ["done\n"] * 3


@pytest.mark.parametrize("group_size", [1, 3])
def test_cycle_that_closes_after_the_last_probe_is_found(tmp_path, group_size):
    command = [compile_source(tmp_path, LATE_RECEIVES), "late", MIB, 40]
    with MpiJob(command, 3, group_size, working_directory=tmp_path) as job:
        job.wait_until(lambda: count_stall_ticks(job, 2) and job.blocked.get(2))
        assert job.cut_anywhere([0])
        (tmp_path / "released").touch()
        assert job.finish() == ["done\n"] * 3


@pytest.mark.parametrize("group_size", [1, 3])
def test_waiting_sender_does_not_hide_a_deadlock(tmp_path, group_size):
    with MpiJob([compile_source(tmp_path, DEADLOCK_BESIDE_A_SENDER)], 3, group_size) as job:
        job.wait_until(
            lambda: (
                count_stall_ticks(job, 2) > 128
                and all(map(job.blocked.get, range(3)))
                and not job.count_bytes_in_flight()
            )
        )
        assert job.blocked[2] == "MPI_Send: Send(dest=0, tag=0)"


@pytest.mark.parametrize(("seed", "rank_count", "group_size"), [(1, 3, 1), (2, 4, 2), (3, 3, 3)])
def test_random_messages_survive_replacements(tmp_path, seed, rank_count, group_size):
    command = [build_program(MPICH_5, RANDOM_MESSAGES, tmp_path), seed, 24, 14]
    expected_outputs = run_ranks(command, rank_count, rank_count)
    with MpiJob(command, rank_count, group_size, limit=1) as job:
        job.run_to_step(1)
        job.set_limit(NO_LIMIT)
        assert job.finish(cut_seconds=0.04, backs_off=True) == expected_outputs
        assert job.cut_count > 3
    assert all("verified" in output for output in expected_outputs)
