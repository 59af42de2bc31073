"""Jobs go through faults while sends wait for their receivers, and messages are unreceived."""

import pytest

from tests.data_plane.test_flow_control import RANDOM_MESSAGES
from tests.harness import builds
from tests.harness import gated_jobs as gated

# Rank 0 sends messages of many sizes, and rank 1 receives them at the end, in another order.
UNRECEIVED_MESSAGES = {
    "declarations": """
        enum { COUNT = 200000, MAX_WORDS = 5 << 20 };
        static long words[MAX_WORDS];
        static int get_size(int index) { return index % 40000 ? index % 50 : MAX_WORDS - index; }
    """,
    "setup": """
        for (int index = 0; rank == 0 && index < COUNT; index++) {
            for (long item = 0; item < get_size(index); item++)
                words[item] = item >> 18 & 1 ? 0 : index * item + 1;
            MPI_Send(words, get_size(index), MPI_LONG, 1, !(index % 40000), MPI_COMM_WORLD);
        }
    """,
    "step": "if (step % 3 == 0) pass_gate();",
    "end": """
        for (int tag = 0; rank == 1 && tag < 2; tag++) {
            for (int index = 0; index < COUNT; index++) {
                if (tag != !(index % 40000)) continue;
                int size = get_size(index);
                MPI_Recv(words, size, MPI_LONG, 0, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
                for (long item = 0; item < size; item++)
                    CHECK(words[item] == (item >> 18 & 1 ? 0 : index * item + 1));
            }
        }
    """,
}


@pytest.mark.parametrize("seed", [4, 5])
def test_random_messages_survive_faults(sandbox_job, seed):
    job = sandbox_job.job
    command = [builds.build_program(job.root, RANDOM_MESSAGES, "-O1"), seed, 16, 16]
    sandbox_job.start(2, 2, *gated.FORCED_SHADOW, *command)
    sandbox_job.run_through_faults()
    sandbox_job.finish()

    expected_lines = gated.read_reference_lines(job.run_mpiexec(4, *command))
    assert sorted(sandbox_job.stdout.splitlines()) == sorted(expected_lines)


def test_unreceived_messages_survive_faults(sandbox_job):
    executable = builds.build_model(sandbox_job.job, "c", 15, **UNRECEIVED_MESSAGES)
    sandbox_job.start(2, 1, executable)
    sandbox_job.run_through_faults()
    sandbox_job.advance_to_gate(4)
    sandbox_job.reclaim(1)
    sandbox_job.finish()

    assert sorted(sandbox_job.job.read_output()) == ["final.0", "final.1"]


def test_deadlock_is_diagnosed_while_a_send_waits(job):
    setup = """
        static char field[1 << 20];
        for (int index = 0; rank == 2 && index < 500; index++)
            MPI_Send(field, sizeof field, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
        MPI_Recv(NULL, 0, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    """
    launcher = job.start("--nodes", 3, builds.build_model(job, "c", setup=setup))

    assert launcher.wait() == 1
    assert "deadlock" in launcher.stderr
    assert "Send(dest=0, tag=0)" in launcher.stderr
