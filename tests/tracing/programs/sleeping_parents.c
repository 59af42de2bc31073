/* Each thread sleeps while its child exits, and a sibling can dequeue the ignored SIGCHLD.
   It prints a line when all children are reaped. */
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { THREAD_COUNT = 60, SLEEP_SECONDS = 100000 };
static sem_t forked;
static int pipe_ends[2];

static void *dequeue_signals(void *unused) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGUSR2);
    for (;;) /* Each change of the mask makes the thread look for a pending signal. */
        pthread_sigmask(SIG_BLOCK, &set, NULL), pthread_sigmask(SIG_UNBLOCK, &set, NULL);
}

static void *fork_and_sleep(void *index) {
    char byte;
    if (!fork()) _exit(close(pipe_ends[1]) + read(pipe_ends[0], &byte, 1));
    sem_post(&forked);
    if ((long)index % 2) sleep(SLEEP_SECONDS);
    else poll(NULL, 0, SLEEP_SECONDS * 1000);
    _exit(1);
}

int main(void) {
    pthread_t thread;
    if (pipe(pipe_ends) || sem_init(&forked, 0, 0)) return 1;
    for (long index = 0; index < THREAD_COUNT; index++)
        pthread_create(&thread, NULL, fork_and_sleep, (void *)index), sem_wait(&forked);
    pthread_create(&thread, NULL, dequeue_signals, NULL);
    for (int index = 0; index < THREAD_COUNT; index++)
        if (write(pipe_ends[1], "", 1) != 1 || wait(NULL) < 0) return 1;
    puts("\"reaped\""), fflush(stdout), pause();
}
