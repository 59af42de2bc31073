"""Unmodified programs in sandboxes give the bytes of `mpiexec` through every kind of fault."""

import sys


def test_mpi4py_program_with_a_thread_and_a_child(sandbox_job):
    sandbox_job.add_programs("threaded_model.py")
    sandbox_job.add_input("scale.txt", b"2.5\n")
    sandbox_job.start(2, 2, "threaded_model.py")
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, "threaded_model.py")
    assert sandbox_job.gates.arrivals == [0, 1, 0, 1, 2, 3]
    assert sandbox_job.job.list_takeover_methods() == ["copy"]
