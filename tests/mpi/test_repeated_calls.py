"""The engine answers queries, and creates and frees equal objects, without the supervisor."""

from collections import Counter

import pytest

from tests.data_plane.harness import MpiJob, run_ranks
from tests.mpi.harness import (
    MPICH_5,
    OPEN_MPI_5,
    PROGRAMS,
    build_program,
    build_statements,
    run_reference,
    use_libraries,
)
from tideover.mpi.data_plane.constants import CACHE_REQUEST, CALL_REQUEST
from tideover.mpi.hosting import cache, memos
from tideover.mpi.hosting.rank import Rank
from tideover.mpi.objects import pool


@pytest.fixture
def request_counts(monkeypatch):
    """The requests of rank 0, by their kind."""
    counts, handle_message = Counter(), Rank.handle_message

    def count_message(rank, process, kind, argument):
        counts[kind] += not rank.rank
        handle_message(rank, process, kind, argument)

    monkeypatch.setattr(Rank, "handle_message", count_message)
    return counts


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_requests_do_not_grow_with_calls(library, tmp_path, request_counts):
    executable = build_program(library, PROGRAMS / "repeated_calls.c", tmp_path)
    run_ranks([executable, 5000, 1], 2)
    assert request_counts[CALL_REQUEST] + request_counts[CACHE_REQUEST] < 600  # Of 130,000 calls.


@pytest.mark.parametrize(("value_count", "entry_count"), [(4, 1000), (40, 30)])
@use_libraries(MPICH_5, OPEN_MPI_5)
def test_answers_and_handles_depend_on_no_cut_or_memo(
    library, value_count, entry_count, tmp_path, monkeypatch
):
    monkeypatch.setattr(pool, "MAX_TOTAL_SIZE", entry_count * 4096)
    command = [build_program(library, PROGRAMS / "repeated_calls.c", tmp_path), 600, value_count]
    expected = run_ranks(command, 3, 2)
    reference_lines = run_reference(library, command, 3, tmp_path).splitlines()
    assert all(output.splitlines()[0] in reference_lines for output in expected)

    monkeypatch.setattr(memos, "MAX_TOTAL_SIZE", 20_000)
    with MpiJob(command, 3, 2) as job:
        assert job.finish(cut_seconds=0.02, backs_off=True) == expected
        assert job.cut_count


def test_freed_and_uncommitted_objects_stay_invalid(tmp_path):
    statements = """
        MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
        for (int round = 0; round < 3; round++) {
            MPI_Datatype datatype, old_datatype; MPI_Group group, old_group; int data[2], size;
            MPI_Type_contiguous(2, MPI_INT, &datatype); MPI_Comm_group(world, &group);
            printf("%d", !!MPI_Bcast(data, 1, datatype, 0, world));
            MPI_Type_commit(&datatype); old_datatype = datatype; old_group = group;
            for (int index = 0; index < 2; index++) {
                printf(" %d", !!MPI_Bcast(data, 1, old_datatype, 0, world));
                printf("%d", !!MPI_Type_size(old_datatype, &size));
                printf("%d", !!MPI_Pack_size(1, old_datatype, world, &size));
                printf("%d", !!MPI_Group_size(old_group, &size));
                printf("%d", !!MPI_Group_translate_ranks(old_group, 1, &rank, old_group, &size));
                printf("%d", !!MPI_Type_free(&(MPI_Datatype){old_group}));
                printf("%d", !!MPI_Type_free(&(MPI_Datatype){old_datatype}));
                printf("%d", !!MPI_Group_free(&(MPI_Group){old_group}));
            }
            puts("");
        }"""
    executable = build_statements(MPICH_5, tmp_path, statements)
    assert run_ranks([executable], 1) == ["1 00000100 11111111\n" * 3]


def test_child_queries_an_object_that_the_engine_has_created(tmp_path):
    statements = """
        MPI_Datatype datatype;
        MPI_Type_contiguous(3, MPI_INT, &datatype); MPI_Type_free(&datatype);
        MPI_Comm_size(world, &value);
        MPI_Type_contiguous(3, MPI_INT, &datatype);
        if (!fork()) { MPI_Type_size(datatype, &value); printf("%d", value); return 0; }
        int wait(int *); wait(0); MPI_Type_free(&datatype)"""
    assert run_ranks([build_statements(MPICH_5, tmp_path, statements)], 1) == ["12"]


def test_new_communicator_takes_one_request(tmp_path, request_counts):
    statements = """for (int index = 0; index < 100; index++) {
        MPI_Comm copy; MPI_Comm_dup(world, &copy); MPI_Comm_size(copy, &value);
        MPI_Bcast(&value, 1, MPI_INT, 0, copy); MPI_Comm_free(&copy); }"""
    run_ranks([build_statements(MPICH_5, tmp_path, statements)], 2)
    assert request_counts[CALL_REQUEST] + request_counts[CACHE_REQUEST] < 2 * 100 + 20


def test_epochs_of_groups_take_no_request(tmp_path, request_counts):
    statements = """
        MPI_Comm part; MPI_Group all, peer, outsider; MPI_Win window; int class, sum = 0;
        MPI_Comm_split(world, rank == 1, -rank, &part); MPI_Comm_group(world, &all);
        MPI_Group_incl(all, 1, (int[]){2 - rank}, &peer);
        MPI_Group_incl(all, 1, (int[]){rank != 1}, &outsider);
        MPI_Win_create(&value, 4, 4, MPI_INFO_NULL, part, &window);
        MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
        MPI_Error_class(MPI_Win_post(outsider, 0, window), &class);
        for (int index = 0; index < 500; index++) {
            MPI_Win_post(peer, 0, window); MPI_Win_start(peer, 0, window);
            MPI_Put(&index, 1, MPI_INT, rank / 2, 0, 1, MPI_INT, window);
            MPI_Win_complete(window); MPI_Win_wait(window); sum += value;
        }
        printf("%d %d", class == MPI_ERR_GROUP, sum); MPI_Win_free(&window)"""
    outputs = run_ranks([build_statements(MPICH_5, tmp_path, statements)], 3, 2)
    assert outputs == [f"1 {sum(range(500))}"] * 3
    assert request_counts[CALL_REQUEST] + request_counts[CACHE_REQUEST] < 100


def test_communicators_share_plans_only_with_equal_ones(tmp_path, monkeypatch):
    """A collective is pending while its communicator, and the unused templates, are freed."""
    monkeypatch.setattr(cache, "MAX_UNUSED_TEMPLATE_COUNT", 1)
    statements = """for (int index = 0; index < 300; index++) {
        MPI_Comm part; MPI_Request request; int ranks[3], size;
        MPI_Comm_split(world, index % 4 == rank, (rank + index) % 3, &part);
        MPI_Comm_size(part, &size);
        MPI_Iallgather(&rank, 1, MPI_INT, ranks, 1, MPI_INT, part, &request);
        MPI_Comm_free(&part); MPI_Wait(&request, MPI_STATUS_IGNORE);
        while (size) printf("%d", ranks[--size]);
        putchar(' '); }"""

    outputs = run_ranks(
        [build_statements(MPICH_5, tmp_path, statements)], 3, 2, cut_seconds=0.05, backs_off=True
    )

    for rank, output in enumerate(outputs):
        for index, word in zip(range(300), output.split(), strict=True):
            members = [item for item in range(3) if (index % 4 == item) == (index % 4 == rank)]
            assert list(map(int, word)) == sorted(members, key=lambda item: -((item + index) % 3))
