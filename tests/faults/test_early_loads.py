"""Faults while a replacement loads the pages of a fetch that is still running."""

import sys

import pytest

from tests.harness import gated_jobs as gated
from tideover.protocol import history

PROGRAM = """
import gate
import numpy as np
from mpi4py import MPI

rank = MPI.COMM_WORLD.rank
field = np.random.default_rng(rank).random(8_000_000 if rank == 1 else 10)
for _ in range(2):
    gate.pass_gate(MPI.COMM_WORLD)
    field += MPI.COMM_WORLD.allreduce(field.mean())
open(f"result-{rank}", "w").write(repr(float(np.dot(field.cumsum()[::7], field[::7]))))
"""


@pytest.mark.parametrize("victim", [None, "rank", "source"])
def test_replacement_has_the_commit_after_a_fault_in_its_early_load(sandbox_job, victim):
    job = sandbox_job.job
    sandbox_job.add_input("program.py", PROGRAM.encode())
    options = ("--spares=2", "--link-bandwidth=20MB/s", "--skip-final-flush")
    sandbox_job.start(3, 1, *options, *gated.LONG_FAILURE_TIMEOUT, "program.py")
    sandbox_job.advance_to_gate(0)
    sandbox_job.commit()
    status = job.wait_for_status(lambda status: len(status.nodes) == 5)
    owner, copies = gated.find_node(status, 1), job.read_events(history.BundleHeld)
    holder_ids = [item.node_id for item in copies if item.group == 1 and item.node_id != owner.id]
    gated.kill(owner)

    def list_restored_ranks():
        spares = (node for node in status.nodes if not node.ranks)
        return [item for node in spares for item in gated.list_rank_processes(job, node)]

    processes = job.wait_until(list_restored_ranks, "a restored rank")
    if victim == "rank":
        processes[0].kill()
    elif victim == "source":
        gated.kill(next(node for node in status.nodes if node.id == holder_ids[-1]))
    summary = sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, "program.py")
    assert (summary["relaunch_count"], summary["revocation_count"]) == (0, 0)
