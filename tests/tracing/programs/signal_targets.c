/* Prints how many handlers ran in another thread than the waiting one, or with a wrong siginfo_t.
   A sibling of that thread has a stop in each of its calls. It starts at a line of input. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUND_COUNT = 450, CHILD_COUNT = ROUND_COUNT / 3, EXIT_CODE = 7 };
static sem_t handled;
static siginfo_t received;
static pid_t handler_tid;

static void record_signal(int number, siginfo_t *info, void *context) {
    received = *info, handler_tid = gettid();
    sem_post(&handled);
}

static void *write_forever(void *unused) {
    int descriptor = open("/dev/null", O_WRONLY);
    while (write(descriptor, "", 1) == 1) flock(descriptor, LOCK_UN);
    return NULL;
}

static void *run_rounds(void *unused) {
    int pipe_ends[2], wrong_count = 0;
    char byte;
    if (pipe(pipe_ends)) _exit(1);
    for (int index = 0; index < CHILD_COUNT; index++) /* Each exits when it gets a byte. */
        if (!fork()) _exit(close(pipe_ends[1]) + read(pipe_ends[0], &byte, 1) * EXIT_CODE);
    puts("\"started\""), fflush(stdout), getchar();
    for (int round = 0; round < ROUND_COUNT; round++) {
        int kind = round % 3 == 0 && gettid() != getpid() ? 1 : round % 3;
        if (kind == 0) ualarm(50 + round, 0);
        /* The signals of the last two variants have the same si_code. */
        int variant = round / 3 % 3;
        union sigval value = {.sival_int = round};
        if (kind == 1 && variant == 0) kill(gettid(), SIGUSR1);
        if (kind == 1 && variant == 1) sigqueue(gettid(), SIGUSR1, value);
        if (kind == 1 && variant == 2) pthread_sigqueue(pthread_self(), SIGUSR2, value);
        if (kind == 2 && write(pipe_ends[1], "", 1) != 1) _exit(1);
        while (sem_wait(&handled)) continue;
        int is_right = handler_tid == gettid() && !received.si_errno;
        if (kind == 0) is_right &= received.si_code == SI_KERNEL;
        if (kind == 1) is_right &= received.si_code == (variant ? SI_QUEUE : SI_USER);
        if (kind == 1) is_right &= received.si_pid == getpid() && (!variant || received.si_int == round);
        if (kind == 2)
            is_right &= received.si_pid == wait(NULL) && received.si_code == CLD_EXITED &&
                        received.si_status == EXIT_CODE && received.si_uid == getuid();
        wrong_count += !is_right;
    }
    printf("%d\n", wrong_count), fflush(stdout);
    _exit(0);
}

int main(int count, char **arguments) {
    pthread_t thread;
    /* With SA_NODEFER the waiting thread never blocks a signal. */
    struct sigaction action = {.sa_sigaction = record_signal,
                               .sa_flags = SA_SIGINFO | SA_NODEFER | SA_RESTART};
    int is_main_waiting = !strcmp(arguments[1], "main");
    sem_init(&handled, 0, 0);
    sigaction(SIGALRM, &action, NULL), sigaction(SIGUSR1, &action, NULL);
    sigaction(SIGCHLD, &action, NULL), sigaction(SIGUSR2, &action, NULL);
    pthread_create(&thread, NULL, is_main_waiting ? write_forever : run_rounds, NULL);
    (is_main_waiting ? run_rounds : write_forever)(NULL);
}
