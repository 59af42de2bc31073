"""FIELD-16: a rank continues in another thread after `pthread_exit` in `main`."""

import pytest

from tests.end_to_end.test_pre_and_post import GATE, wait_for_new_commit
from tests.harness import gated_jobs as gated
from tests.known_issues.support import compile_source

MODEL = r"""
#include <signal.h>
#include <sys/syscall.h>

static pthread_t main_thread;
static volatile pthread_t handling_thread;

static void handle_signal(int number) { handling_thread = pthread_self(); }

static void *run_model(void *argument) {
    int one = 1, total;
    char **arguments = argument;
    void *result;
    pthread_join(main_thread, &result);
    if (system(arguments[1])) abort();
    kill(getpid(), SIGUSR1);
    while (!handling_thread) usleep(1000);
    MPI_Allreduce(&one, &total, 1, MPI_INT, MPI_SUM, WORLD);
    MPI_Finalize();
    printf("%s %d %d\n", (char *)result, total, handling_thread == pthread_self());
    fflush(stdout);
    if (*arguments[2] == 's') syscall(SYS_exit, 0);
    return NULL;
}

int main(int count, char **arguments) {
    int level;
    pthread_t thread;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_SERIALIZED, &level);
    signal(SIGUSR1, handle_signal);
    main_thread = pthread_self();
    pthread_create(&thread, NULL, run_model, arguments);
    pthread_exit("joined");
}
"""
DEADLOCK = r"""
static void *run_model(void *argument) {
    exit(MPI_Recv(NULL, 0, MPI_BYTE, 1 - rank, 0, WORLD, MPI_STATUS_IGNORE));
}

int main(void) {
    int level;
    pthread_t thread;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(WORLD, &rank);
    pthread_create(&thread, NULL, run_model, NULL);
    pthread_exit(NULL);
}
"""


@pytest.mark.parametrize("ending", ["return", "system call"])
def test_rank_without_its_main_thread_is_saved_and_restored(job, ending):
    executable = compile_source(job.directory, MODEL)
    gated.start_gated(job, 1, 2, *gated.FREQUENT_CHECKPOINTS, executable, f"{GATE} 0", ending)
    job.wait_until(lambda: 0 in job.gates.arrivals, "the gate")
    for _ in range(2):
        status = job.wait_for_status(
            lambda status: (
                status.state == "running"
                and sorted(len(node.ranks) for node in status.nodes) == [0, 2]
            ),
            "a node for the group, and a spare",
        )
        wait_for_new_commit(job)
        gated.kill_and_recover(job, gated.find_node(status, 0))
    job.gates.open_count = 1
    assert job.finish()["rollback_count"] == 2
    assert job.launcher.stdout == "joined 2 1\n" * 2


def test_deadlock_is_named_after_the_main_thread_has_exited(job):
    executable = compile_source(job.directory, DEADLOCK)
    launcher = job.start("-n", 2, "--spares", 0, *gated.LONG_FAILURE_TIMEOUT, executable)
    assert launcher.wait() == 1
    assert "failed: deadlock" in launcher.stderr
