"""KB-54, READ-6: a job that overwrites its restart file does not fill the store."""

import random
import sys

from tests.harness.chunks import has_chunk

PHASE_COUNT = 7
PROGRAM = f"""
import hashlib, os, random
from pathlib import Path
from gate import pass_gate
from mpi4py import MPI

comm, digest = MPI.COMM_WORLD, hashlib.sha256()
for phase in range({PHASE_COUNT}):
    digest.update(b"".join(path.read_bytes() for path in sorted(Path().glob("*.bin"))))
    comm.Barrier()
    Path(f"new-{{comm.rank}}").write_bytes(random.Random(2 * phase + comm.rank).randbytes(1 << 19))
    os.rename(f"new-{{comm.rank}}", f"restart-{{comm.rank}}.bin")
    Path(f"history-{{comm.rank}}-{{phase}}.bin").write_text(digest.hexdigest())
    pass_gate(comm)
"""


def list_stored_phases(job):
    versions = (random.Random(seed).randbytes(1 << 19) for seed in range(2 * PHASE_COUNT))
    return sorted({seed // 2 for seed, data in enumerate(versions) if has_chunk(job.store, data)})


def test_store_keeps_the_restart_files_of_its_checkpoints_through_faults(sandbox_job):
    job = sandbox_job.job
    sandbox_job.add_input("model.py", PROGRAM.encode())
    sandbox_job.start(2, 1, "model.py")

    def wait_for_collection(phase):
        def has_only_this_phase():
            sandbox_job.commit()
            return list_stored_phases(job) == [phase]

        sandbox_job.advance_to_gate(phase)
        job.wait_until(has_only_this_phase, f"the deletion of the versions before {phase}")

    wait_for_collection(0)
    wait_for_collection(1)
    sandbox_job.advance_to_gate(2)
    sandbox_job.kill(1)
    wait_for_collection(3)
    sandbox_job.reclaim(0)
    wait_for_collection(4)
    sandbox_job.stop_and_resume()
    wait_for_collection(5)
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, "model.py")
