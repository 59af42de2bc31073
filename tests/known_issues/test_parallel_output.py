"""Open bugs: MPI-IO makes one file call for each range of a strided view."""

import pytest

from tests.data_plane.harness import run_ranks
from tests.known_issues.support import compile_source

PARTICLE_COUNT = 2000
# Each rank accesses one component of its part of an array [particle][3], as LAMMPS does through
# PnetCDF, and prints the number of its system calls. Arguments: PARTICLE_COUNT, syscr: or syscw:.
STRIDED_ACCESS = r"""
int main(int argc, char **argv) {
    int count = atoi(argv[1]);
    float *values = calloc(count, sizeof(float));
    MPI_File file;
    MPI_Datatype type;
    initialize_mpi();
    MPI_Type_vector(count, 1, 3, MPI_FLOAT, &type);
    MPI_Type_commit(&type);
    MPI_File_open(WORLD, "frame.bin", MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, 12 * count * rank, MPI_FLOAT, type, "native", MPI_INFO_NULL);
    long initial_count = atol(read_field("/proc/self/io", argv[2]));
    if (strcmp(argv[2], "syscw:") == 0)
        MPI_File_write_all(file, values, count, MPI_FLOAT, MPI_STATUS_IGNORE);
    else
        MPI_File_read_all(file, values, count, MPI_FLOAT, MPI_STATUS_IGNORE);
    printf("%ld\n", atol(read_field("/proc/self/io", argv[2])) - initial_count);
    MPI_File_close(&file);
    return MPI_Finalize();
}
"""


def count_system_calls(directory, label):
    (directory / "frame.bin").write_bytes(bytes(2 * 12 * PARTICLE_COUNT))
    command = [compile_source(directory, STRIDED_ACCESS), PARTICLE_COUNT, label]
    return sum(map(int, run_ranks(command, 2, working_directory=directory)))


@pytest.mark.xfail(strict=True, reason="USER-8: a collective write with gaps is not aggregated")
def test_collective_write_with_gaps_takes_few_calls(tmp_path):
    assert count_system_calls(tmp_path, "syscw:") < PARTICLE_COUNT // 10


@pytest.mark.xfail(strict=True, reason="KB-59: a strided read takes a call for each range")
def test_collective_read_with_gaps_takes_few_calls(tmp_path):
    assert count_system_calls(tmp_path, "syscr:") < PARTICLE_COUNT // 10
