"""Unmodified programs in sandboxes give the bytes of `mpiexec` through every kind of fault."""

import sys
from pathlib import Path

PROGRAMS = Path(__file__).with_name("programs")


def test_mpi4py_program_with_a_thread_and_a_child(sandbox_job):
    sandbox_job.add_programs(PROGRAMS / "threaded_model.py")
    sandbox_job.add_input("scale.txt", b"2.5\n")
    sandbox_job.start(2, 2, "threaded_model.py")
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, "threaded_model.py")
    assert sandbox_job.gates.arrivals == [0, 1, 0, 1, 2, 3]
    assert sandbox_job.job.list_takeover_methods() == ["copy"]


def test_cut_with_pending_requests_and_no_boundary(sandbox_job):
    sandbox_job.add_programs(PROGRAMS / "pending_messages.py")
    sandbox_job.start(3, 1, "pending_messages.py")
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, "pending_messages.py")
    assert sandbox_job.gates.arrivals == [0, 1, 0, 1, 2, 3]


def test_wrapper_script_is_protected_after_the_other_group_has_exited(sandbox_job):
    sandbox_job.add_programs(PROGRAMS / "threaded_model.py", PROGRAMS / "wrapper.sh")
    sandbox_job.add_input("scale.txt", b"1.5\n")
    sandbox_job.start(2, 1, "--exec", "./wrapper.sh", sys.executable)
    sandbox_job.advance_to_gate(3)
    sandbox_job.commit()
    sandbox_job.advance_to_gate(4)
    sandbox_job.kill(0)
    sandbox_job.reclaim(1)
    sandbox_job.reclaim(0)
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec("./wrapper.sh", sys.executable)
    assert sandbox_job.gates.arrivals == [0, 1, 2, 3, 4, 3, 4]
