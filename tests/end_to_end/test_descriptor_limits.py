"""Ranks that lower or exhaust their limit of descriptors, through every kind of fault."""

import pytest

from tests.harness.builds import build_model

DECLARATIONS = """
#include <sys/resource.h>
static struct rlimit limits;
static int last_descriptor;
static void fill_table(void) {
    for (int descriptor; (descriptor = dup(0)) >= 0;) last_descriptor = descriptor;
}
static void check_limits(void) {
    struct rlimit actual;
    CHECK(!getrlimit(RLIMIT_NOFILE, &actual) && !memcmp(&actual, &limits, sizeof limits));
}
"""
SECTIONS = {
    "lowered_hard_limit": {
        "setup": "limits = (struct rlimit){4096, 4096}; CHECK(!setrlimit(RLIMIT_NOFILE, &limits));",
        "step": "pass_gate(); check_limits();",
    },
    # Rank 0 needs a descriptor for the gates.
    "no_free_descriptor": {
        "setup": """
            getrlimit(RLIMIT_NOFILE, &limits), limits.rlim_cur = 64;
            CHECK(!setrlimit(RLIMIT_NOFILE, &limits));
            if (rank) fill_table();""",
        "step": "pass_gate(); check_limits(); CHECK(!rank || dup(0) < 0);",
        "end": "if (rank) close(last_descriptor);",
    },
    "descriptor_among_those_of_the_engine": {
        "setup": """
            getrlimit(RLIMIT_NOFILE, &limits), limits.rlim_cur = limits.rlim_max;
            CHECK(!setrlimit(RLIMIT_NOFILE, &limits));
            int first_number = limits.rlim_max / 2 < 8192 ? limits.rlim_max / 2 : 8192;
            last_descriptor = fcntl(memfd_create("high", 0), F_DUPFD_CLOEXEC, first_number);""",
        "step": 'pass_gate(); CHECK(write(last_descriptor, "x", 1) == 1);',
        "end": "CHECK(lseek(last_descriptor, 0, SEEK_CUR) == step);",
    },
}


@pytest.mark.parametrize("name", SECTIONS)
def test_descriptors_and_their_limits_survive_faults(sandbox_job, name):
    job = sandbox_job.job
    build_model(job, "c", 4, declarations=DECLARATIONS, **SECTIONS[name])
    sandbox_job.start(2, 1, "--exec", job.executable)
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    assert sorted(job.read_output()) == ["final.0", "final.1"]


def test_hard_limit_without_room_for_the_engine_stops_the_job_by_name(job):
    setup = """
        MPI_Barrier(MPI_COMM_WORLD);
        CHECK(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){64, 64}));
        fill_table();"""
    build_model(job, "c", 10**9, declarations=DECLARATIONS, setup=setup)
    launcher = job.start("-n", 2, "--spares", 0, "--max-loss", "10s", job.executable)
    assert launcher.wait() == 1
    assert "uses 64 descriptors with a hard limit of 64" in launcher.stderr
