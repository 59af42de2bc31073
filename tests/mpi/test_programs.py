"""Programs give the same results as on the library that they were linked with."""

import sys

import pytest

from tests.data_plane.harness import run_ranks
from tests.harness.driver import COLLECTIVE_VARIABLES
from tests.mpi.harness import (
    MPICH_4,
    MPICH_5,
    OPEN_MPI_5,
    PROGRAMS,
    STANDARD_ABI,
    build_program,
    build_statements,
    run_reference,
    use_libraries,
)
from tideover.mpi.objects.control_plane import RankControlPlane


def read_results(library, directory, rank):
    lines = (directory / f"result.{rank}").read_text().splitlines()
    if library is OPEN_MPI_5 and "begin order" in lines:  # It has other reduction algorithms.
        del lines[lines.index("begin order") : lines.index("end order")]
    return lines


def compare_with_library(library, command, rank_count, directory, cut_seconds=None):
    reference_directory = directory / "reference"
    reference_directory.mkdir()
    run_reference(library, command, rank_count, reference_directory, COLLECTIVE_VARIABLES)

    run_ranks(
        command,
        rank_count,
        min(2, rank_count),
        cut_seconds=cut_seconds,
        environment=library.environment,
        working_directory=directory,
    )

    for rank in range(rank_count):
        lines = read_results(library, directory, rank)
        expected_lines = read_results(library, reference_directory, rank)
        differences = [
            f"line {index + 1} of rank {rank}:\n{line[:400]}\n{expected[:400]}"
            for index, (line, expected) in enumerate(zip(lines, expected_lines, strict=False))
            if line != expected
        ]
        assert not differences, "\n".join(differences[:20])
        assert len(lines) == len(expected_lines) > 5


@pytest.mark.parametrize(("name", "rank_count"), [("calls.c", 4), ("answers.c", 2)])
@use_libraries(MPICH_5, OPEN_MPI_5, STANDARD_ABI)
def test_c_program(library, name, rank_count, tmp_path):
    executable = build_program(library, PROGRAMS / name, tmp_path)
    compare_with_library(library, [executable], rank_count, tmp_path)


@pytest.mark.parametrize("binding", ["MPIF_H", "USE_MPI", "USE_MPI_F08"])
@use_libraries(MPICH_4, OPEN_MPI_5)
def test_fortran_program(library, binding, tmp_path):
    options = f"-D{binding}", "-fallow-argument-mismatch"
    executable = build_program(library, PROGRAMS / "bindings.F90", tmp_path, *options)
    compare_with_library(library, [executable], 3, tmp_path)


@pytest.mark.parametrize("binding", ["USE_MPI", "USE_MPI_F08"])
@pytest.mark.parametrize("name", ["objects.F90", "windows.F90"])
@use_libraries(MPICH_4, OPEN_MPI_5)
def test_objects_of_fortran(library, binding, name, tmp_path):
    options = f"-D{binding}", "-fallow-argument-mismatch"
    executable = build_program(library, PROGRAMS / name, tmp_path, *options)
    compare_with_library(library, [executable], 2, tmp_path)


@use_libraries(MPICH_4)
def test_part_of_an_array_section_with_two_dimensions(library, tmp_path):
    """MPICH 4.3 itself transfers the wrong elements."""
    source = tmp_path / "model.f90"
    source.write_text("""use mpi_f08
        integer :: sent(4, 3), received(4, 3) = 0, sums(4, 3) = 0
        type(MPI_Request) :: requests(2)
        call MPI_Init()
        sent = reshape([(index, index=1, 12)], [4, 3])
        call MPI_Irecv(received(1:3:2, :), 5, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1))
        call MPI_Isend(sent(4:3:-1, :), 5, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(2))
        call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE)
        call MPI_Allreduce(sent(1:2, :), sums(2:4:2, :), 5, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
        print '(12(i0, x))', received, sums
        call MPI_Finalize()
        end""")

    outputs = run_ranks([build_program(library, source, tmp_path)], 2)

    assert outputs == ["4 0 3 0 8 0 7 0 12 0 0 0\n0 2 0 4 0 10 0 12 0 18 0 0\n"] * 2


@use_libraries(MPICH_4)
def test_descriptors_and_logicals_of_other_compilers(library, tmp_path):
    executable = build_program(library, PROGRAMS / "descriptors.c", tmp_path, "-lmpifort")

    assert run_ranks([executable], 1) == ["11 9 7 17 15 13 -1 \n" * 2 + "5 0001 0111 0110 0\n"]


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_objects_of_mpi4py(library, tmp_path, monkeypatch):
    """After every call, the handlers continue from the saved form of their tables."""
    handle_call = RankControlPlane.handle_call

    def handle_call_and_restore(control_plane, call):
        outcome = handle_call(control_plane, call)
        control_plane.restore(control_plane.save())
        return outcome

    monkeypatch.setattr(RankControlPlane, "handle_call", handle_call_and_restore)
    compare_with_library(library, [sys.executable, PROGRAMS / "objects.py"], 4, tmp_path)


@pytest.mark.parametrize(
    ("name", "rank_count"),
    [("files", 3), ("intercommunicators", 5), ("windows", 3), ("corner_cases", 2)],
)
@use_libraries(MPICH_5, OPEN_MPI_5)
def test_python_program_whose_engines_are_replaced(library, name, rank_count, tmp_path):
    command = [sys.executable, PROGRAMS / f"{name}.py"]
    compare_with_library(library, command, rank_count, tmp_path, cut_seconds=0.05)


@pytest.mark.parametrize("rank_count", [1, 3])
@use_libraries(MPICH_5)
def test_calls_of_the_manual(library, rank_count, tmp_path):
    command = [sys.executable, PROGRAMS / "python_calls.py"]
    compare_with_library(library, command, rank_count, tmp_path)


@use_libraries(MPICH_5)
def test_application_index_comes_from_the_environment(library, tmp_path):
    statements = (
        "int *index; MPI_Comm_get_attr(world, MPI_APPNUM, &index, &value); putchar(48 + *index)"
    )
    executable = build_statements(library, tmp_path, statements)
    assert run_ranks([executable], 1, environment={"TIDEOVER_MPI_APPNUM": "2"}) == ["2"]


@use_libraries(MPICH_5)
def test_random_calls(library, tmp_path):
    compare_with_library(library, [sys.executable, PROGRAMS / "random_calls.py", 3], 4, tmp_path)


@use_libraries(MPICH_4)
def test_parallel_hdf5(library, tmp_path):
    command = [library.prefix / "bin" / "python", PROGRAMS / "parallel_hdf5.py"]
    compare_with_library(library, command, 3, tmp_path)
    assert (tmp_path / "fields.h5").read_bytes() == (tmp_path / "reference/fields.h5").read_bytes()


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_random_datatypes(library, tmp_path):
    command = [sys.executable, PROGRAMS / "random_datatypes.py", 1, 400]
    compare_with_library(library, command, 1, tmp_path)
