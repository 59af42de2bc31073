"""The function `until` of `job.run` may have side effects, and may communicate."""

import textwrap

from tests.harness.commands import PYTHON

PROGRAM = """
    import tideover
    from gate import pass_gate
    from mpi4py import MPI

    job, comm, totals = tideover.init(), MPI.COMM_WORLD, []

    def advance(state, step):
        state["u"] += min(step, 3) + comm.rank if step < 6 else 0
        pass_gate(comm)

    def has_converged(state):
        totals.append(comm.allreduce(state["u"]))
        return len(totals) > 1 and totals[-1] == totals[-2]

    job.run(advance, {"u": 0}, until=has_converged)
    with open(f"totals_{comm.rank}", "w") as file:
        print(totals, file=file)
"""


def test_until_runs_once_per_step_through_faults(sandbox_job):
    """PY-11 and PY-42. A repeated call would see no change, and end the job early."""
    sandbox_job.add_input("model.py", textwrap.dedent(PROGRAM).encode())
    sandbox_job.start(2, 1, "model.py")
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(PYTHON, "model.py")
