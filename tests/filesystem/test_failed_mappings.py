"""FILE-115: `failures/` has what the ranks wrote through mappings."""

from tests.harness.commands import read_files

FIELD_BYTES = 8 << 20
PROGRAM = f"""
import mmap, os
from mpi4py import MPI

communicator = MPI.COMM_WORLD
name = f"field-{{communicator.rank}}"
open(f"field-{{(communicator.rank + 1) % communicator.size}}", "wb").truncate({FIELD_BYTES})
communicator.Barrier()
file = open(name, "r+b")
field = mmap.mmap(file.fileno(), 0)
field[:] = b"x" * {FIELD_BYTES}
if communicator.rank == 0:
    field.close()
communicator.Barrier()
if communicator.rank == 0:
    os._exit(1)
communicator.Barrier()
"""


def test_surviving_ranks_mappings_of_other_groups_files_are_saved(sandbox_job):
    job = sandbox_job.job
    (job.directory / "model.py").write_text(PROGRAM)
    options = ["--nodes", 2, "-n", 4, "--spares", 0, "--failure-timeout", "100s"]
    assert job.start(*options, "python", "model.py").wait() == 1
    files = read_files(job.output_path) | read_files(job.output_path.with_name("failures") / "1")
    counts = {name: data.count(b"x") for name, data in files.items()}
    assert counts == {f"field-{rank}": FIELD_BYTES for rank in range(4)}
