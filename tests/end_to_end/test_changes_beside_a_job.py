"""Other programs use the launch directory while a job runs."""

import textwrap

from tests.harness.commands import PYTHON

PROGRAM = """
    import glob, os, shutil
    from gate import pass_gate
    from mpi4py import MPI

    comm = MPI.COMM_WORLD
    for name in sorted(glob.glob("*.py")):
        shutil.copy(name, f"{name}.{comm.rank}")
    # Fortran opens its inputs for writing too.
    with open("forcing.bin", "r+b", buffering=0) as forcing, open(f"log_{comm.rank}", "w") as log:
        for _ in range(5):
            print(forcing.read(4), os.path.getsize("forcing.bin"), glob.glob("*.py"), file=log)
            pass_gate(comm)
"""


def test_appended_input_and_new_script_change_no_result(sandbox_job):
    """EXEC-9, EXEC-10 and K45. The changes precede a rollback, a takeover and a resume."""
    directory = sandbox_job.job.directory
    sandbox_job.add_input("model.py", textwrap.dedent(PROGRAM).encode())
    sandbox_job.add_input("forcing.bin", b"windrainsnow")
    sandbox_job.start(2, 1, "model.py")
    sandbox_job.advance_to_gate(0)
    with (directory / "forcing.bin").open("ab") as forcing:
        forcing.write(b"hail")
    (directory / "plot.py").touch()
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(PYTHON, "model.py")
