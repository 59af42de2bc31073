"""An invalid or unsupported call stops the job with the rank and the routine."""

import msgspec
import pytest

from tests.data_plane.harness import MpiJob, RankError, run_ranks
from tests.mpi.harness import (
    MPICH_4,
    MPICH_5,
    OPEN_MPI_5,
    STANDARD_ABI,
    build_program,
    build_statements,
    use_libraries,
)
from tideover.errors import CorruptDataError
from tideover.mpi.objects.control_plane import create_control_plane


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("MPI_Comm_join(0, &world)", "Rank 1 called MPI_Comm_join, which tideover does not"),
        ("MPI_Win_fence(0, MPI_WIN_NULL)", "MPI_Win_fence failed on rank 1 with MPI_ERR_WIN"),
        (
            "MPI_Win window; MPI_Win_create(&value, 4, 1, MPI_INFO_NULL, MPI_COMM_SELF, &window);"
            "MPI_Win_fence(0, window); MPI_Put(&rank, 1, MPI_INT, 0, 1, 1, MPI_INT, window)",
            "MPI_Put failed on rank 1 with MPI_ERR_RMA_RANGE",
        ),
        (
            "MPI_Comm_size(MPI_COMM_NULL, &value)",
            "MPI_Comm_size failed on rank 1 with MPI_ERR_COMM",
        ),
        ("MPI_Comm_size(world, 0)", "MPI_Comm_size failed on rank 1 with MPI_ERR_ARG"),
        (
            "MPI_Comm_set_name(world, (char *)8)",
            "MPI_Comm_set_name failed on rank 1 with MPI_ERR_ARG",
        ),
        (
            "MPI_Send(&value, 1, MPI_INT, 2, 0, world)",
            "MPI_Send failed on rank 1 with MPI_ERR_RANK",
        ),
        (
            "for (MPI_Datatype type = MPI_INT;;) MPI_Type_contiguous(1, type, &type)",
            "MPI_Type_contiguous failed on rank 1 with MPI_ERR_TYPE. The datatype nests",
        ),
        ("MPI_Init(0, 0)", "MPI_Init failed on rank 1 with MPI_ERR_OTHER"),
        (
            "MPI_Comm comm, copy; MPI_Comm_dup(MPI_COMM_SELF, &comm);"
            "MPI_Comm_rank(copy = comm, &value); MPI_Comm_free(&comm); MPI_Comm_rank(copy, &value)",
            "MPI_Comm_rank failed on rank 1 with MPI_ERR_COMM. The communicator is unknown or has",
        ),
        (
            "} MPI_Finalize(); if (rank) { MPI_Barrier(world)",
            "Rank 1 called MPI_Barrier after MPI_Finalize",
        ),
    ],
    ids=[
        "refused",
        "window",
        "range",
        "null",
        "output",
        "address",
        "native",
        "depth",
        "init",
        "freed",
        "finalized",
    ],
)
@use_libraries(MPICH_5, OPEN_MPI_5, STANDARD_ABI)
def test_call_stops_the_job(library, statement, message, tmp_path):
    statements = f"if (rank) {{ {statement}; }} if (!rank) pause()"
    with pytest.raises(RankError, match=message):
        run_ranks([build_statements(library, tmp_path, statements)], 2)


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_routine_that_is_imported_and_never_called_stops_nothing(library, tmp_path):
    statements = 'if (rank > 5) MPI_Comm_join(0, &world); puts("done")'
    assert run_ranks([build_statements(library, tmp_path, statements)], 2) == ["done\n"] * 2


@use_libraries(MPICH_5)
def test_shared_window_of_several_groups_stops_the_job(library, tmp_path):
    statements = """MPI_Win window; void *base;
        MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, world, &base, &window)"""
    with pytest.raises(RankError, match=r"MPI_ERR_RMA_SHARED\. The ranks are in several groups"):
        run_ranks([build_statements(library, tmp_path, statements)], 2, 1)


@use_libraries(OPEN_MPI_5)
def test_handle_that_the_rank_does_not_need_may_be_any_address(library, tmp_path):
    statements = """int ranks[2];
        MPI_Gather(&rank, 1, MPI_INT, ranks, 1, rank ? (MPI_Datatype)0x1234568 : MPI_INT, 0, world);
        if (!rank) printf("%d %d", ranks[0], ranks[1])"""
    assert run_ranks([build_statements(library, tmp_path, statements)], 2) == ["0 1", ""]


@use_libraries(MPICH_4)
def test_abort_flushes_what_fortran_has_written(library, tmp_path):
    source = tmp_path / "model.f90"
    source.write_text(
        "use mpi\ncall MPI_Init(ierror)\nprint '(a)', 'the reason'\n"
        "call MPI_Abort(MPI_COMM_WORLD, 3, ierror)\nend\n"
    )
    with MpiJob([build_program(library, source, tmp_path)], 1) as job:
        with pytest.raises(RankError, match="Rank 0 called MPI_Abort with error code 3"):
            job.finish()
        assert job.read_outputs() == ["the reason\n"]


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (msgspec.msgpack.encode({"version": 99}), "format version 99"),
        (msgspec.msgpack.encode({"version": 1, "groups": 5}), "invalid"),
        (b"\x81", "invalid"),
    ],
)
def test_unknown_saved_form_is_refused(data, message):
    with pytest.raises(CorruptDataError, match=message):
        create_control_plane(0, 2, 2).restore(data)
