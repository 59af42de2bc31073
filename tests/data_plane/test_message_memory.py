"""The memory that unreceived messages take, in a rank and in a checkpoint."""

import tracemalloc

import pytest

from tests.data_plane.harness import MpiJob, run_ranks
from tests.known_issues.support import MIB, compile_source
from tideover.mpi.hosting import arena

# Arguments: the MiB of a round, and each round's message size. Rank 0 receives a round's messages
# after a later one with another tag, and prints by how many MiB it has grown until then.
UNRECEIVED_MESSAGES = r"""
int main(int argc, char **argv) {
    static MPI_Request requests[4096];
    char *buffer = calloc(16, MIB);
    initialize_mpi();
    long initial_kib = atol(read_field("/proc/self/status", "VmRSS:"));
    MPI_Barrier(WORLD);
    for (int round = 2; round < argc; round++) {
        int size = atoi(argv[round]), count = atol(argv[1]) * MIB / size;
        if (rank == 1) {
            for (int index = 0; index < count; index++)
                MPI_Isend(buffer, size, MPI_BYTE, 0, 0, WORLD, &requests[index]);
            MPI_Send(NULL, 0, MPI_BYTE, 0, 1, WORLD);
            MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
        } else {
            MPI_Recv(NULL, 0, MPI_BYTE, 1, 1, WORLD, MPI_STATUS_IGNORE);
            printf("%ld\n", atol(read_field("/proc/self/status", "VmRSS:")) - initial_kib >> 10);
            for (int index = 0; index < count; index++)
                MPI_Recv(buffer, size, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE);
        }
        MPI_Barrier(WORLD);
    }
    return MPI_Finalize();
}
"""
# With a second argument, rank 0 never receives the message.
BUFFERED_MESSAGE = r"""
int main(int argc, char **argv) {
    int size = atoi(argv[1]), buffer_size = size + MPI_BSEND_OVERHEAD;
    int *data = malloc(size);
    initialize_mpi();
    if (rank == 1) {
        for (int index = 0; index < size / sizeof(int); index++) data[index] = random();
        MPI_Buffer_attach(malloc(buffer_size), buffer_size);
        MPI_Bsend(data, size, MPI_BYTE, 0, 0, WORLD);
    }
    MPI_Barrier(WORLD);
    puts("sent");
    fflush(stdout);
    if (rank == 0) MPI_Recv(data, size, MPI_BYTE, 1, argc > 2, WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(WORLD);
    return MPI_Finalize();
}
"""
PENDING_BYTES = 32 * MIB


@pytest.fixture
def small_message_limit(monkeypatch):
    """Each of two ranks may hold 128 MiB of messages, instead of 128 GiB."""
    monkeypatch.setattr(arena, "_GIB", MIB)


@pytest.fixture
def parked_service(tmp_path):
    """The service of two parked ranks, with an unreceived message of `PENDING_BYTES`."""
    with MpiJob([compile_source(tmp_path, BUFFERED_MESSAGE), PENDING_BYTES, "pending"], 2) as job:
        job.wait_until(lambda: all(job.read_outputs()))
        job.park()
        yield job.services[0]


def test_receiver_does_not_buffer_all_that_a_sender_has_started(tmp_path):
    outputs = run_ranks([compile_source(tmp_path, UNRECEIVED_MESSAGES), 400, MIB], 2, 1)
    growth_mebibytes = int(outputs[0])
    assert growth_mebibytes < 300


def test_buffered_message_of_half_the_limit_is_delivered(tmp_path, small_message_limit):
    assert run_ranks([compile_source(tmp_path, BUFFERED_MESSAGE), 64 * MIB], 2) == ["sent\n"] * 2


@pytest.mark.parametrize(
    ("round_mebibytes", "sizes"),
    [(80, [MIB]), (32, [(1 << exponent) - 64 for exponent in range(18, 24)])],
    ids=["powers_of_two", "growing_sizes"],
)
def test_messages_below_the_limit_arrive(tmp_path, small_message_limit, round_mebibytes, sizes):
    outputs = run_ranks([compile_source(tmp_path, UNRECEIVED_MESSAGES), round_mebibytes, *sizes], 2)
    assert len(outputs[0].split()) == len(sizes)


def save_with_payloads(service):
    """Return the state, after reading each payload stream in blocks as a checkpoint does."""
    block, byte_counts = memoryview(bytearray(MIB)), []

    def read_stream(_, stream):
        for offset in range(0, stream.size, MIB):
            stream.read_into(block[: stream.size - offset], offset)
        byte_counts.append(stream.size)

    data = service.save(read_stream)
    assert sum(byte_counts) >= PENDING_BYTES
    return data


def test_saved_state_does_not_hold_a_message_as_one_value(parked_service):
    """The state is one MessagePack document, whose values end at 4 GiB."""
    saved_byte_count = len(save_with_payloads(parked_service))
    assert saved_byte_count < PENDING_BYTES // 2


def test_checkpoint_does_not_copy_messages_outside_the_memory_budget(parked_service):
    tracemalloc.start()
    try:
        save_with_payloads(parked_service)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < PENDING_BYTES
