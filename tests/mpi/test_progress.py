"""Calls that complete without a call of the other rank."""

import pytest

from tests.data_plane.harness import run_ranks
from tests.mpi.harness import MPICH_5, build_statements, use_libraries


@pytest.mark.parametrize("group_size", [1, 2])
@use_libraries(MPICH_5)
def test_passive_target_is_served_while_it_computes(library, group_size, tmp_path):
    """Rank 0 makes no call until the lock's holder has changed its memory."""
    statements = """volatile int memory[2] = {0, 7}; MPI_Win window;
        MPI_Win_create((void *)memory, 8, 4, MPI_INFO_NULL, world, &window);
        if (rank) {
            MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
            MPI_Get(&value, 1, MPI_INT, 0, 1, 1, MPI_INT, window);
            MPI_Win_flush(0, window);
            MPI_Put(&value, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
            MPI_Win_unlock(0, window);
        } else while (!(value = memory[0])) usleep(100);
        MPI_Win_free(&window); printf("%d", value)"""
    executable = build_statements(library, tmp_path, statements)
    assert run_ranks([executable], 2, group_size, cut_seconds=0.05) == ["7", "7"]


@pytest.mark.parametrize("group_size", [1, 2])
@use_libraries(MPICH_5)
def test_standard_send_never_waits_for_its_receive(library, group_size, tmp_path):
    """Both ranks send 64 MiB before either receives."""
    statements = """static int sent[1 << 24], received[1 << 24]; sent[9999999] = rank + 5;
        MPI_Send(sent, 1 << 24, MPI_INT, 1 - rank, 0, world); MPI_Barrier(world);
        MPI_Recv(received, 1 << 24, MPI_INT, 1 - rank, 0, world, MPI_STATUS_IGNORE);
        printf("%d", received[9999999])"""
    assert run_ranks([build_statements(library, tmp_path, statements)], 2, group_size) == ["6", "5"]


@use_libraries(MPICH_5)
def test_window_that_is_never_freed_is_served_in_finalize(library, tmp_path):
    statements = """int memory = 7; MPI_Win window;
        MPI_Win_create(&memory, 4, 4, MPI_INFO_NULL, world, &window);
        for (int index = 0; rank && index < 200; index++, usleep(1000)) {
            MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
            MPI_Get(&value, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
            MPI_Win_unlock(0, window);
        }
        printf("%d", value)"""
    executable = build_statements(library, tmp_path, statements)
    assert run_ranks([executable], 2, 1, cut_seconds=0.05) == ["0", "7"]


@use_libraries(MPICH_5)
def test_epoch_does_not_buffer_all_its_accesses(library, tmp_path):
    """Rank 1 accumulates 512 MiB, and its memory stays below 100 MB."""
    statements = """static int memory[1 << 18], ones[1 << 18] = {1}; MPI_Win window;
        MPI_Win_create(memory, sizeof memory, 4, MPI_INFO_NULL, world, &window);
        MPI_Win_fence(0, window);
        for (int index = 0; rank && index < 512; index++)
            MPI_Accumulate(ones, 1 << 18, MPI_INT, 1, 0, 1 << 18, MPI_INT, MPI_SUM, window);
        MPI_Win_fence(0, window);
        FILE *status = fopen("/proc/self/status", "r");
        for (char line[99]; fgets(line, 99, status);) sscanf(line, "VmHWM: %d", &value);
        printf("%d %d", memory[0], value < 100000)"""
    assert run_ranks([build_statements(library, tmp_path, statements)], 2) == ["0 1", "512 1"]
