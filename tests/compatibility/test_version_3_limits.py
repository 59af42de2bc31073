"""Checkpoints that `bba3f8ca` committed, and could not restore itself, resume."""

from tests.compatibility.test_version_3_jobs import UpgradedInstallation
from tests.harness.builds import build_model

DECLARATIONS = "#include <sys/resource.h>\n#include <sys/sysinfo.h>\n"
# Rank 0 needs a descriptor for the gates. That release needs free ones for each new connection.
SETUP = """
    struct sysinfo machine;
    sysinfo(&machine);
    long *arrays[3];
    for (int index = 0; index < 3; index++)
        CHECK(arrays[index] = calloc((machine.totalram + machine.totalswap) / 2, machine.mem_unit));
    MPI_Allreduce(&u, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    pass_gate();
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){rank ? 64 : 4096, rank ? 64 : 4096}));
    while (rank && dup(0) >= 0) {}
"""
STEP = "pass_gate(); for (int index = 0; index < 3; index++) u += ++*arrays[index];"


def test_sparse_arrays_and_exhausted_descriptor_limits_resume(sandbox_job):
    job = sandbox_job.job
    end = "if (rank) close(63);"
    build_model(job, "c", 3, declarations=DECLARATIONS, setup=SETUP, step=STEP, end=end)
    UpgradedInstallation(sandbox_job).assert_resume_is_exact(1, "-n", 2, job.executable)
