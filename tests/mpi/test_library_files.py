"""MPI-IO, handles and hints follow the linked library where the standard leaves a choice."""

import sys
import textwrap

import pytest

from tests.data_plane.harness import RankError, run_ranks
from tests.mpi.harness import (
    MPICH_5,
    OPEN_MPI_5,
    PROGRAMS,
    STANDARD_ABI,
    build_statements,
    run_reference,
    use_libraries,
)
from tests.mpi.test_programs import compare_with_library

INDEPENDENT_READS = "Read", "Read_at", "Iread", "Iread_at"
COLLECTIVE_READS = "Read_all", "Read_at_all", "Read_all_begin", "Read_ordered", "mixed"
PROLOGUE = """
import numpy as np
from mpi4py import MPI
world = MPI.COMM_WORLD
file = MPI.File.Open(world, "data", MPI.MODE_CREATE | MPI.MODE_RDWR)
"""


def run_source(library, source, rank_count, directory, **options):
    command = [sys.executable, "-c", PROLOGUE + textwrap.dedent(source)]
    return run_ranks(
        command, rank_count, environment=library.environment, working_directory=directory, **options
    )


@pytest.mark.parametrize(
    ("rank_count", "names"), [(1, ("Iread_all", "Iread_at_all", "Read_shared")), (2, ())]
)
@use_libraries(MPICH_5)
def test_random_reads_beyond_the_end(library, rank_count, names, tmp_path, monkeypatch):
    """RANK-603. ROMIO copies from uninitialized memory, which these variables fill with zeros."""
    monkeypatch.setenv("MALLOC_PERTURB_", "255")
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0")
    names = *INDEPENDENT_READS, *COLLECTIVE_READS, *names
    command = [sys.executable, PROGRAMS / "random_file_calls.py", 1, 200, *names]
    compare_with_library(library, command, rank_count, tmp_path)


@pytest.mark.parametrize("rank_count", [1, 2, 3])
@use_libraries(OPEN_MPI_5)
def test_random_blocking_reads_beyond_the_end(library, rank_count, tmp_path, monkeypatch):
    """RANK-901. Open MPI never completes a nonblocking read beyond the end."""
    monkeypatch.setenv("MALLOC_PERTURB_", "255")
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0")
    names = "Read", "Read_at", "Read_all", "Read_at_all", "Read_ordered"
    command = [sys.executable, PROGRAMS / "random_file_calls.py", 1, 200, *names]
    compare_with_library(library, command, rank_count, tmp_path)


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_part_of_an_etype(library, tmp_path):
    """RANK-605. MPICH begins no further split call after one has failed."""
    names = ["Write_all_begin"] * (library is OPEN_MPI_5)
    command = [sys.executable, PROGRAMS / "partial_etypes.py", *names]
    compare_with_library(library, command, 1, tmp_path)


@use_libraries(OPEN_MPI_5)
def test_part_of_an_etype_at_the_shared_pointer_is_refused(library, tmp_path):
    """RANK-605"""
    with pytest.raises(RankError, match=r"write_ordered.* with a part of an etype"):
        run_source(library, "file.Set_view(0, MPI.DOUBLE); file.Write_ordered(b'x')", 1, tmp_path)


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_overlapping_collective_writes_have_an_order(library, tmp_path):
    """RANK-604"""
    source = f"""
        for size in (8, 600_000):
            for shift in (0, size // 2, size - 1, size):
                expected = np.zeros(2 * shift + size, np.uint8)
                for rank in {(2, 1, 0) if library is MPICH_5 else (0, 1, 2)}:
                    expected[shift * rank :][:size] = rank + 1
                file.Write_at_all(shift * world.rank, np.full(size, world.rank + 1, np.uint8))
                file.Read_at_all(0, data := np.zeros_like(expected))
                print(np.array_equal(data, expected))
        file.Close()
    """
    outputs = run_source(library, source, 3, tmp_path, cut_seconds=0.02, backs_off=True)
    assert outputs == ["True\n" * 8] * 3


@use_libraries(MPICH_5, OPEN_MPI_5, STANDARD_ABI)
def test_signs_of_fortran_handles(library, tmp_path):
    """RANK-602"""
    suffixes = ("toint", "fromint") if library is STANDARD_ABI else ("c2f", "f2c")
    objects = {
        "Comm": "MPI_Comm_dup(world, &item)",
        "Group": "MPI_Comm_group(world, &item), MPI_Group_incl(item, 1, &rank, &item)",
        "Type": "MPI_Type_contiguous(2, MPI_INT, &item)",
        "Op": "MPI_Op_create((void *)puts, 1, &item)",
        "Info": "MPI_Info_create(&item)",
        "Errhandler": "MPI_Comm_create_errhandler((void *)puts, &item)",
        "Request": "MPI_Recv_init(&value, 1, MPI_INT, 0, 0, world, &item)",
        "Win": "MPI_Win_allocate(8, 1, MPI_INFO_NULL, world, &address, &item)",
        "File": 'MPI_File_open(world, "model.c", MPI_MODE_RDONLY, MPI_INFO_NULL, &item)',
    }
    releases = {"Win": "MPI_Win_free(&item)", "File": "MPI_File_close(&item)"}
    statements = "void *address;" + "".join(
        f"""{{ MPI_{kind.replace("Type", "Datatype")} item; {creation};
        int handle = MPI_{kind}_{suffixes[0]}(item);
        printf("{kind} %d %d\\n", handle > 0, MPI_{kind}_{suffixes[1]}(handle) == item);
        {releases.get(kind, "")}; }}"""
        for kind, creation in objects.items()
    )
    if library is not STANDARD_ABI:
        statements += "MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN,"
        statements += '&value, NULL); printf("%d", value > 0)'
    command = [build_statements(library, tmp_path, statements)]
    expected = run_reference(library, command, 1, tmp_path)
    assert run_ranks(command, 1, working_directory=tmp_path) == [expected]


@use_libraries(MPICH_5, OPEN_MPI_5)
def test_alignment_of_allocated_memory(library, tmp_path):
    source = """
        info = MPI.Info.Create({"mpi_minimum_memory_alignment": "65536"})
        print({MPI.Alloc_mem(size, info).address % 65536 for size in range(1, 100)})
        file.Close()
    """
    assert run_source(library, source, 1, tmp_path) == ["{0}\n"]
