"""MPI's objects and open files outlive a rollback, a takeover and a resume."""

import sys

import pytest

from tests.mpi.harness import PROGRAMS


@pytest.mark.parametrize("name", ["lasting_objects.py", "coupled_model.py"])
def test_objects_and_an_open_file_are_restored(sandbox_job, name):
    sandbox_job.add_input("model.py", (PROGRAMS / name).read_bytes())
    sandbox_job.start(2, 2, "model.py")

    sandbox_job.run_through_faults()
    sandbox_job.finish()

    sandbox_job.assert_equal_to_mpiexec(sys.executable, "model.py")
    assert sandbox_job.gates.arrivals == [0, 1, 0, 1, 2, 3]
