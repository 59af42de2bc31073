"""Jobs under `ulimit`, and nodes that run out of a resource."""

import functools
import itertools
import re
import resource

import pytest

from tests.harness import builds
from tests.harness import gated_jobs as gated
from tideover.support import procfs

GIB = 1 << 30
STEP = "if (step % 3 == 0) pass_gate();"
INCLUDE = "#include <string.h>\n#include <sys/resource.h>"
SET_LIMIT = "CHECK(!setrlimit(RLIMIT_AS, &(struct rlimit){8L << 30, 8L << 30}));"


def limit_launcher(job, monkeypatch, option):
    monkeypatch.setattr(job, "start", functools.partial(job.start, prefix=["prlimit", option]))


@pytest.mark.parametrize(
    ("option", "name"), [("--nofile=70", "`ulimit -Hn`"), (f"--as={700 << 20}", "`ulimit -v`")]
)
def test_doctor_and_preflight_refuse_the_same_limit(job, option, name):
    prefix = ["env", "OPENBLAS_NUM_THREADS=1", "prlimit", option]
    doctor = job.start_tideover("doctor", prefix=prefix)
    launcher = job.start("-n", 1, "--spares", 0, builds.build_model(job, "c"), prefix=prefix)

    assert (doctor.wait(), launcher.wait()) == (1, 1)
    assert name in doctor.stderr
    assert name in launcher.stderr
    assert "Traceback" not in doctor.stderr + launcher.stderr


@pytest.mark.parametrize("setter", ["launcher", "wrapper", "program"])
def test_job_survives_faults_under_an_address_space_limit(sandbox_job, monkeypatch, setter):
    """The program reserves three quarters of the limit for itself."""
    job, limit_bytes = sandbox_job.job, 8 * GIB
    setup = """
        static void *volatile memory[48];
        for (int index = 0; index < 48; index++) CHECK(memory[index] = malloc(128 << 20));
    """
    if setter == "program":  # After MPI_Init.
        setup = f"{SET_LIMIT} {setup}"
    command = [builds.build_model(job, "c", 15, declarations=INCLUDE, setup=setup, step=STEP)]
    if setter == "wrapper":
        command = ["sh", "-c", f'ulimit -v {limit_bytes >> 10}; exec "$0"', *command]
    elif setter == "launcher":
        limit_launcher(job, monkeypatch, f"--as={limit_bytes}")
    sandbox_job.start(2, 1, *command)
    sandbox_job.run_through_faults()
    sandbox_job.finish()

    assert sorted(job.read_output()) == ["final.0", "final.1"]
    assert not any("Traceback" in command.stderr for command in job.commands)


def test_restored_rank_may_lower_its_address_space_before_its_next_call(sandbox_job):
    """A restored rank has no arena until it calls MPI, and so the program notices its restore."""
    setup = r"""
        MPI_Barrier(MPI_COMM_WORLD);
        fprintf(stderr, "rank %d waits for its restore\n", rank);
        for (int has_arena = 1; has_arena; usleep(10000)) {
            file = fopen("/proc/self/maps", "r"), has_arena = 0;
            while (fgets(path, sizeof path, file)) has_arena |= !!strstr(path, "tideover-mpi-");
            fclose(file);
        }
    """
    job, setup = sandbox_job.job, f"{setup} {SET_LIMIT} CHECK(malloc(1L << 30));"
    sandbox_job.start(2, 1, builds.build_model(job, "c", 5, declarations=INCLUDE, setup=setup))
    job.wait_until(lambda: job.launcher.stderr.count("waits for its restore") == 2, "both ranks")
    sandbox_job.stop_and_resume()

    assert job.launcher.wait() == 0, job.launcher.stderr
    assert "waits for its restore" not in job.launcher.stderr
    assert sorted(job.read_output()) == ["final.0", "final.1"]


@pytest.mark.parametrize("rank", [0, 1])
def test_agent_without_descriptors_is_evicted_by_name_and_loses_no_commit(sandbox_job, rank):
    job = sandbox_job.job
    sandbox_job.start(2, 1, builds.build_model(job, "c", 15, step=STEP))
    sandbox_job.advance_to_gate(1)
    sandbox_job.commit()
    node = gated.find_node(sandbox_job.advance_to_gate(2), rank)
    numbers = set(procfs.list_descriptors(node.pid))
    free_number = next(number for number in itertools.count() if number not in numbers)
    hard_limit = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)[1]
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (free_number, hard_limit))
    job.start_command("checkpoint")
    message = f"evicting {node.id}: {node.id} cannot work: too many open files"
    job.wait_until(lambda: message in job.launcher.stderr, "the eviction")
    sandbox_job.finish()

    assert not re.search("Traceback|revoking|is broken|keeps failing", job.launcher.stderr)


# A message between each pair of ranks is in flight at each gate.
ALL_PAIRS = {
    "declarations": "static int sent[64], received[64]; static MPI_Request requests[64];",
    "step": """
        int peer_count;
        MPI_Comm_size(MPI_COMM_WORLD, &peer_count);
        for (int peer = 0; peer < peer_count; peer++) {
            sent[peer] = (step * 64 + rank) * 64 + peer;
            MPI_Isend(sent + peer, 1, MPI_INT, peer, 77, MPI_COMM_WORLD, requests + peer);
        }
        if (step % 3 == 0) pass_gate();
        for (int peer = 0; peer < peer_count; peer++) {
            MPI_Recv(received + peer, 1, MPI_INT, peer, 77, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            CHECK(received[peer] == (step * 64 + peer) * 64 + rank);
        }
        MPI_Waitall(peer_count, requests, MPI_STATUSES_IGNORE);
    """,
}


def test_more_pairs_than_descriptors_survive_faults(sandbox_job, monkeypatch):
    """Each node has at least 288 sockets, and the preflight check requires 240 descriptors."""
    job = sandbox_job.job
    limit_launcher(job, monkeypatch, "--nofile=256")
    sandbox_job.start(3, 12, builds.build_model(job, "c", 13, **ALL_PAIRS))
    sandbox_job.run_through_faults()
    sandbox_job.finish()

    assert len(job.read_output()) == 36
    assert not any(re.search("Traceback|open files", item.stderr) for item in job.commands)
