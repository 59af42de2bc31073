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
# Prints how many children had another exit code than 5. The delays vary the order of the two ends.
RACING_CHILDREN = r"""
#include <sys/syscall.h>
#include <sys/wait.h>

static pthread_t main_thread;
static int delay_microseconds;

static void *execute_shell(void *argument) {
    usleep(delay_microseconds);
    execl("/bin/sh", "sh", "-c", "exit 5", NULL);
    abort();
}

/* Each thread joins its predecessor. The tracer sees the end of the main thread first. */
static void *exit_last(void *predecessor) {
    pthread_t thread;
    pthread_join((pthread_t)predecessor, NULL);
    if ((pthread_t)predecessor != main_thread) syscall(SYS_exit, 5);
    pthread_create(&thread, NULL, exit_last, (void *)pthread_self());
    return NULL;
}

int main(int count, char **arguments) {
    int status, wrong_count = 0;
    pthread_t thread;
    for (int index = 0; index < atoi(arguments[2]); index++) {
        delay_microseconds = index * 37 % 1500;
        if (!fork()) {
            main_thread = pthread_self();
            void *(*run)(void *) = strcmp(arguments[1], "exec") ? exit_last : execute_shell;
            pthread_create(&thread, NULL, run, (void *)main_thread);
            pthread_exit(NULL);
        }
        wait(&status);
        wrong_count += status != 5 << 8;
    }
    printf("%d\n", wrong_count);
}
"""


@pytest.mark.parametrize(("ending", "child_count"), [("exec", 500), ("exit", 20)])
def test_last_thread_decides_the_exit_code(job, ending, child_count):
    """RANK-701 and RANK-702"""
    executable = compile_source(job.directory, RACING_CHILDREN)
    job.start("-n", 1, "--spares", 0, *gated.LONG_FAILURE_TIMEOUT, executable, ending, child_count)
    job.finish()
    assert job.launcher.stdout == "0\n"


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
