"""OLD-1: the erroneous calls that MPICH rejects."""

import pytest

from tests.data_plane.harness import run_ranks
from tests.mpi.harness import (
    MPICH_5,
    OPEN_MPI_5,
    build_statements,
    run_reference,
    use_libraries,
)
from tideover.mpi.data_plane.usage_checks import ALIAS_VARIABLE, CHECKS_VARIABLE

SET_UP = """int data[8] = {0}, counts[] = {1, 1}, offsets[] = {0, 1}, class;
    MPI_Datatype types[] = {MPI_INT, MPI_INT}, strided; MPI_Win window; MPI_Request request;
    MPI_Type_vector(2, 1, 2, MPI_INT, &strided); MPI_Type_commit(&strided);
    MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Win_create(data, sizeof data, 4, MPI_INFO_NULL, world, &window);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    #define CHECK(call) MPI_Error_class(call, &class), rank || printf("%d ", class)
"""
ALIASED_SUM = "CHECK(MPI_Allreduce(data, data, 1, MPI_INT, MPI_SUM, world));"
COLLECTIVES = f"""{ALIASED_SUM}
    CHECK(MPI_Allreduce(data, data, 0, MPI_INT, MPI_SUM, world));
    CHECK(MPI_Iscan(data, data, 1, MPI_INT, MPI_SUM, world, &request));
    CHECK(MPI_Reduce_scatter(data, data, counts, MPI_INT, MPI_SUM, world));
    CHECK(MPI_Reduce(data, data, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_SELF));
    CHECK(MPI_Reduce(rank ? MPI_IN_PLACE : data, data, 1, MPI_INT, MPI_SUM, 1, world));
    CHECK(MPI_Reduce_local(data, data, 1, MPI_INT, MPI_SUM));
    CHECK(MPI_Gather(data, 1, MPI_INT, data, 1, MPI_INT, 0, MPI_COMM_SELF));
    CHECK(MPI_Scatterv(data, counts, offsets, MPI_INT, data, 1, MPI_INT, 0, MPI_COMM_SELF));
    CHECK(MPI_Allgather(data + rank, 1, MPI_INT, data, 1, MPI_INT, world));
    CHECK(MPI_Allgather(MPI_IN_PLACE, 1, MPI_INT, data, 1, MPI_INT, world));
    CHECK(MPI_Allgatherv(data + rank, 1, MPI_INT, data, counts, offsets, MPI_INT, world));
    CHECK(MPI_Alltoall(data, 1, MPI_INT, data, 1, MPI_INT, world));
    CHECK(MPI_Alltoallw(data, counts, offsets, types, data, counts, offsets, types, world));
    if (rank) MPI_Send(data, 3, MPI_CHAR, 0, 0, world), MPI_Send(data, 1, MPI_INT, 0, 0, world);
    for (int index = 0; index < 2 && !rank; index++)
        CHECK(MPI_Recv(data, 1, strided, 1, 0, world, MPI_STATUS_IGNORE));
"""
WINDOWS = """int key, results[2];
    MPI_Win_fence(0, window);
    MPI_Win_lock(MPI_LOCK_SHARED, rank, 0, window);
    CHECK(MPI_Compare_and_swap(&value, &value, results, MPI_FLOAT, rank, 0, window));
    CHECK(MPI_Compare_and_swap(counts, counts, results, strided, rank, 0, window));
    CHECK(MPI_Compare_and_swap(&value, &value, results, MPI_INT, rank, 0, window));
    CHECK(MPI_Win_free(&window));
    MPI_Win_create_keyval(MPI_WIN_NULL_COPY_FN, MPI_WIN_NULL_DELETE_FN, &key, 0);
    MPI_Win_set_attr(window, key, 0);
    CHECK(MPI_Win_free(&window));
    MPI_Win_unlock(rank, window);
    CHECK(MPI_Get(results, 1, MPI_INT, rank, 0, 1, MPI_INT, window));
"""


def build_checks(library, directory, statements):
    return build_statements(library, directory, f"{SET_UP}{statements}; MPI_Win_free(&window)")


@pytest.mark.parametrize("statements", [COLLECTIVES, WINDOWS], ids=["collectives", "windows"])
@use_libraries(MPICH_5)
def test_error_classes_equal_mpichs(library, statements, tmp_path):
    command = [build_checks(library, tmp_path, statements)]
    assert run_ranks(command, 2, 1)[0] == run_reference(library, command, 2, tmp_path)


@pytest.mark.parametrize(
    ("setting", "expected"),
    [
        *((f"{ALIAS_VARIABLE}={value}", "0 ") for value in ("0", "no", "FALSE", "off")),
        (f"{ALIAS_VARIABLE}=on", "1 "),
        *((f"{prefix}_COLL_ALIAS_CHECK=0", "0 ") for prefix in ("MPICH", "MPIR_PARAM")),
        *((f"{prefix}_ERROR_CHECKING=0", "0 ") for prefix in ("MPIR_CVAR", "MPICH", "MPIR_PARAM")),
        *((f"I_MPI_COMPATIBILITY={version}", "0 ") for version in (3, 4)),
        (f"--unset={CHECKS_VARIABLE}", "0 "),  # As in the image of an earlier release.
    ],
)
@use_libraries(MPICH_5)
def test_variables_permit_an_alias(library, setting, expected, tmp_path):
    command = ["env", setting, build_checks(library, tmp_path, ALIASED_SUM)]
    assert run_ranks(command, 1) == [expected]


@use_libraries(OPEN_MPI_5)
def test_program_of_open_mpi_may_have_an_alias(library, tmp_path):
    assert run_ranks([build_checks(library, tmp_path, ALIASED_SUM)], 1) == ["0 "]


@use_libraries(OPEN_MPI_5)
def test_program_of_open_mpi_may_receive_a_part_of_a_number(library, tmp_path):
    statements = """if (rank) MPI_Send("1234567", 7, MPI_BYTE, 0, 0, world);
        else CHECK(MPI_Recv(data, 1, strided, 1, 0, world, MPI_STATUS_IGNORE));
        if (!rank) printf("%s %s", (char *)data, (char *)(data + 2))"""
    assert run_ranks([build_checks(library, tmp_path, statements)], 2, 1)[0] == "0 1234 567"
