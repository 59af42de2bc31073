"""What MPICH and Open MPI do beyond the standard, and the errors in the use of collectives."""

import re
import sys

import msgspec
import pytest

from tests.data_plane.harness import MpiJob, RankError, run_ranks
from tests.mpi.harness import (
    MPICH_4,
    MPICH_5,
    OPEN_MPI_5,
    PROGRAMS,
    build_program,
    build_statements,
    run_reference,
    use_libraries,
)
from tests.mpi.test_programs import compare_with_library
from tideover.mpi.objects.tables import create_tables, decode_tables, encode_tables

READ = "MPI_File_read_at(file, 0, text, 2, MPI_CHAR, MPI_STATUS_IGNORE)"


@use_libraries(MPICH_5)
def test_initialization_and_constructors_wait_for_all_ranks(library, tmp_path):
    source = PROGRAMS / "constructors.c"
    names = re.findall(r"^ +CHECK\((\w+)", source.read_text(), re.MULTILINE)
    command = [build_program(library, source, tmp_path)]
    with MpiJob(command, 2, 1, working_directory=tmp_path) as job:
        for name in names:
            job.wait_until((tmp_path / f"{name}.started").exists)
            job.serve_once(0)  # Rank 0 has withdrawn its report of the previous call.
            job.wait_until(lambda: job.blocked.get(0))
            (tmp_path / name).touch()

        assert job.finish() == ["", ""]
        assert job.get_steps() == [0, 0]


@pytest.mark.parametrize(
    ("is_atomic", "call", "expected"),
    [
        (0, "MPI_File_read_at_all(file, 0, text, 2, MPI_CHAR, &status)", "2 .."),
        (0, "MPI_File_read_all(file, text, 2, MPI_CHAR, &status)", "2 .."),
        (1, f'MPI_File_write_at_all(file, rank, "x", 1, MPI_CHAR, &status); {READ}', "1 xx"),
        (
            0,
            'MPI_File_iwrite_at_all(file, 1, "x", rank, MPI_CHAR, &request);'
            f"MPI_Wait(&request, &status); {READ}",
            "0 .x",
        ),
    ],
    ids=["read_at_all", "read_all", "atomic write", "nonblocking write"],
)
@use_libraries(MPICH_5)
def test_collective_transfer_follows_all_earlier_calls(
    library, is_atomic, call, expected, tmp_path
):
    """Rank 1 writes its fill values only once rank 0 waits for it."""
    statements = f"""char text[3] = ""; MPI_File file; MPI_Status status; MPI_Request request;
        MPI_File_open(world, "data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
        MPI_File_set_atomicity(file, {is_atomic});
        if (!rank) fclose(fopen("started", "w"));
        while (rank && access("continue", F_OK)) usleep(1000);
        if (rank) MPI_File_write_at(file, 0, "..", 2, MPI_CHAR, &status);
        {call};
        MPI_Get_count(&status, MPI_CHAR, &value);
        printf("%d %s", value, text);
        MPI_File_close(&file)"""
    command = [build_statements(library, tmp_path, statements)]
    with MpiJob(command, 2, 1, working_directory=tmp_path) as job:
        job.wait_until((tmp_path / "started").exists)
        job.wait_until(lambda: job.blocked.get(0))
        assert job.cut_anywhere([0, 1])
        (tmp_path / "continue").touch()

        outputs = job.finish()

    assert outputs[0] == expected and int(outputs[1][0]) > 0


def test_tables_of_format_3_have_no_barriers():
    fields = msgspec.msgpack.decode(encode_tables(create_tables(0, 2)))
    assert fields.pop("has_barriers")
    assert not decode_tables(msgspec.msgpack.encode(fields)).has_barriers


@pytest.mark.parametrize("rank_count", [1, 2])
@use_libraries(MPICH_5)
def test_file_pointer_after_a_short_read(library, rank_count, tmp_path):
    names = "Read", "Read_all", "Iread", "Iread_all", "Read_all_begin"
    command = [sys.executable, PROGRAMS / "short_reads.py", *names]
    compare_with_library(library, command, rank_count, tmp_path)


def check_output(library, executable, directory, expected):
    assert run_reference(library, [executable], 1, directory) == expected
    assert run_ranks([executable], 1, working_directory=directory) == [expected]


@use_libraries(MPICH_4)
def test_true_extent_omits_the_bound_markers(library, tmp_path):
    source = tmp_path / "model.f90"
    source.write_text("""include 'mpif.h'
        integer(MPI_ADDRESS_KIND) :: offsets(3) = [-8, 0, 24], lower_bound, extent
        call MPI_Init(ierror)
        call MPI_Type_create_struct(3, [1, 1, 1], offsets, [MPI_LB, MPI_REAL8, MPI_UB], new, ierror)
        call MPI_Type_get_true_extent(new, lower_bound, extent, ierror)
        print '(i0, x, i0)', lower_bound, extent
        call MPI_Finalize(ierror)
        end""")
    check_output(library, build_program(library, source, tmp_path), tmp_path, "0 8\n")


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_error_handler_may_change_the_code(library, tmp_path):
    statements = """void clear_error(void *handle, int *code, ...) { *code = 0; }
        MPI_Errhandler handler;
        MPI_File_create_errhandler((void *)clear_error, &handler);
        MPI_File_set_errhandler(MPI_FILE_NULL, handler);
        printf("%d ", !MPI_File_delete("absent", MPI_INFO_NULL));
        MPI_Comm_create_errhandler((void *)clear_error, &handler);
        MPI_Comm_set_errhandler(world, handler);
        printf("%d", !MPI_Send(&value, 1, MPI_INT, 9, 0, world))"""
    executable = build_statements(library, tmp_path, statements)
    expected = run_reference(library, [executable], 1, tmp_path)
    assert run_ranks([executable], 1, working_directory=tmp_path) == [expected]


@pytest.mark.parametrize(
    "library",
    [
        MPICH_5,
        pytest.param(
            MPICH_4,
            marks=pytest.mark.xfail(strict=True, reason="KB-12: MPICH's builds disagree"),
        ),
    ],
    ids=lambda library: library.name,
)
def test_sum_of_two_nans(library, tmp_path):
    statements = """unsigned left[] = {0x7fc00001, 0x7fc00001}, right[] = {0x7fc00002, 0x7fc00002};
        MPI_Reduce_local(left, right, 2, MPI_FLOAT, MPI_SUM);
        printf("%x %x", right[0], right[1])"""
    executable = build_statements(library, tmp_path, statements)
    assert run_ranks([executable], 1) == [run_reference(library, [executable], 1, tmp_path)]


GATHER = """double data[4] = {0}, all[4];
    MPI_Gatherv(data, %s, all, (int[]){2, 2}, (int[]){0, 2}, MPI_DOUBLE, 0, world)"""


@pytest.mark.parametrize(
    ("statements", "message"),
    [
        ("MPI_Bcast(&value, 1, MPI_INT, rank, world)", r"Mismatched .*root=\d.*root=\d"),
        (
            "MPI_Bcast(&value, 1, MPI_INT, rank, world);"
            "for (int index = 0; index < 2000; index++) MPI_Barrier(world)",
            r"Mismatched collectives: rank \d called Bcast\(root=\d",
        ),
        (GATHER % "2, rank ? MPI_FLOAT : MPI_DOUBLE", "Mismatched .*float64.*float32"),
        (GATHER % "2, MPI_FLOAT", "MPI_ERR_TYPE.*differ in size"),
    ],
    ids=["roots", "early roots", "remote type", "local type"],
)
@use_libraries(MPICH_5)
def test_mismatched_collectives_stop_the_job(library, statements, message, tmp_path):
    with pytest.raises(RankError, match=message):
        run_ranks([build_statements(library, tmp_path, statements)], 2, 1)


@use_libraries(MPICH_5)
def test_other_types_with_the_same_bytes_are_accepted(library, tmp_path):
    sides = "0, MPI_INT", "16, MPI_BYTE", "2, MPI_LONG", "1, MPI_C_DOUBLE_COMPLEX"
    statements = "".join(f"{{ {GATHER % side}; }}" for side in sides) + 'puts("done")'
    assert run_ranks([build_statements(library, tmp_path, statements)], 2, 1) == ["done\n"] * 2


@pytest.mark.parametrize(
    "side",
    ["4, MPI_INT", "2, MPI_COMPLEX", "1, empty"],
    ids=["integers", "complex numbers", "empty type"],
)
@use_libraries(MPICH_5)
def test_blocks_of_the_expected_size_may_have_other_numbers(library, side, tmp_path):
    statements = f"""double data[2] = {{rank + 1, rank + 3}}, all[4] = {{0}};
        MPI_Datatype empty;
        MPI_Type_contiguous(0, MPI_INT, &empty);
        MPI_Type_commit(&empty);
        int counts[] = {{{0 if "empty" in side else 2}, 2}}, offsets[] = {{0, 2}};
        struct {{ int count; MPI_Datatype type; }} own = {{{side}}};
        if (rank && own.type == empty) own.count = 2, own.type = MPI_DOUBLE;
        MPI_Gatherv(data, own.count, own.type, all, counts, offsets, MPI_DOUBLE, 0, world);
        data[1] = 0;
        MPI_Scatterv(all, counts, offsets, MPI_DOUBLE, data, own.count, own.type, 0, world);
        all[3] = 0;
        MPI_Allgatherv(data, own.count, own.type, all, counts, offsets, MPI_DOUBLE, world);
        printf("%g %g", all[2], all[3])"""
    assert run_ranks([build_statements(library, tmp_path, statements)], 2, 1) == ["2 4"] * 2


@use_libraries(MPICH_5)
def test_last_collective_without_data_may_be_unmatched(library, tmp_path):
    statements = 'if (!rank) MPI_Bcast(&value, 0, MPI_INT, 0, world); puts("done")'
    assert run_ranks([build_statements(library, tmp_path, statements)], 2, 1) == ["done\n"] * 2


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_routine_waits_for_all_ranks_as_in_its_library(library, tmp_path):
    is_mpich = library is MPICH_5
    call = "MPI_Win_set_info(window, info)" if is_mpich else "MPI_Comm_disconnect(&duplicate)"
    statements = f"""int print_name(MPI_Comm owner, int key, void *name, void *state) {{
            return puts(name) < 0;
        }}
        MPI_Comm duplicate; MPI_Win window; MPI_Info info;
        MPI_Comm_dup(world, &duplicate);
        MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, print_name, &value, NULL);
        MPI_Comm_set_attr(duplicate, value, "deleted");
        MPI_Win_create_dynamic(MPI_INFO_NULL, world, &window);
        MPI_Info_create(&info);
        if (!rank) fclose(fopen("started", "w"));
        while (rank && access("released", F_OK)) usleep(1000);
        {call};
        if (access("released", F_OK)) puts("early");
        if (duplicate != MPI_COMM_NULL) MPI_Comm_free(&duplicate);
        MPI_Win_free(&window)"""
    command = [build_statements(library, tmp_path, statements)]
    with MpiJob(command, 2, 1, working_directory=tmp_path) as job:
        job.wait_until((tmp_path / "started").exists)
        job.serve_once(0)  # Rank 0 has withdrawn its report of the previous call.
        job.wait_until(lambda: job.blocked.get(0))
        (tmp_path / "released").touch()

        assert job.finish() == ["deleted\n"] * 2


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_error_without_a_communicator_uses_the_handler_of_the_world(library, tmp_path):
    statements = """MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
        MPI_Request request = MPI_REQUEST_NULL;
        printf("%d", !MPI_Start(&request))"""
    check_output(library, build_statements(library, tmp_path, statements), tmp_path, "0")


@use_libraries(MPICH_5)
def test_communicator_whose_handler_is_unset_uses_that_of_the_world(library, tmp_path):
    statements = """MPI_Comm duplicate;
        MPI_Comm_dup(world, &duplicate);
        %s;
        MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
        printf("%%d", !MPI_Send(&value, 1, MPI_INT, 9, 0, duplicate))"""
    check_output(library, build_statements(library, tmp_path, statements % ""), tmp_path, "0")
    setting = "MPI_Comm_set_errhandler(duplicate, MPI_ERRORS_ARE_FATAL)"
    with pytest.raises(RankError, match="MPI_ERR_RANK"):
        run_ranks([build_statements(library, tmp_path, statements % setting)], 1)


@use_libraries(MPICH_5)
def test_nonblocking_barrier_may_be_unmatched(library, tmp_path):
    statements = 'MPI_Request request; if (!rank) MPI_Ibarrier(world, &request); puts("done")'
    assert run_ranks([build_statements(library, tmp_path, statements)], 2, 1) == ["done\n"] * 2


@use_libraries(MPICH_5)
def test_keyval_that_is_in_use_may_be_freed_twice(library, tmp_path):
    statements = """MPI_Comm_create_keyval(NULL, NULL, &value, NULL);
        MPI_Comm_set_attr(world, value, "kept");
        MPI_Comm_free_keyval((int[]){value});
        MPI_Comm_free_keyval((int[]){value});
        char *text;
        MPI_Comm_get_attr(world, value, &text, &rank);
        printf("%s", text)"""
    check_output(library, build_statements(library, tmp_path, statements), tmp_path, "kept")


@use_libraries(MPICH_5)
def test_duplicate_is_null_after_a_callback_has_failed(library, tmp_path):
    statements = """int fail_copy(void) { return MPI_ERR_OTHER; }
        MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
        MPI_Comm_create_keyval((void *)fail_copy, NULL, &value, NULL);
        MPI_Comm_set_attr(world, value, NULL);
        MPI_Type_create_keyval((void *)fail_copy, NULL, &value, NULL);
        MPI_Type_set_attr(MPI_INT, value, NULL);
        MPI_Comm first = world, second = world;
        MPI_Datatype type = MPI_INT;
        MPI_Comm_dup(world, &first);
        MPI_Comm_dup_with_info(world, MPI_INFO_NULL, &second);
        MPI_Type_dup(MPI_INT, &type);
        printf("%d%d", first == MPI_COMM_NULL, second == MPI_COMM_NULL);
        printf("%d", type == MPI_DATATYPE_NULL)"""
    check_output(library, build_statements(library, tmp_path, statements), tmp_path, "111")


@use_libraries(MPICH_5)
def test_window_whose_handler_is_unset_uses_that_of_the_world(library, tmp_path):
    statements = """MPI_Win window;
        MPI_Win_create_dynamic(MPI_INFO_NULL, world, &window);
        MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
        printf("%d", !MPI_Win_unlock(0, window));
        MPI_Win_free(&window)"""
    check_output(library, build_statements(library, tmp_path, statements), tmp_path, "0")


@use_libraries(MPICH_5)
def test_constructor_that_fails_returns_the_null_communicator(library, tmp_path):
    statements = """MPI_Comm grid = world;
        MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
        MPI_Cart_create(world, 1, (int[]){2}, (int[]){0}, 0, &grid);
        printf("%d", grid == MPI_COMM_NULL)"""
    check_output(library, build_statements(library, tmp_path, statements), tmp_path, "1")
