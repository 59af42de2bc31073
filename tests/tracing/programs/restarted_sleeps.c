/* Threads wait in each call that the kernel continues as restart_syscall. An ignored signal of a
   timer wakes them, and the main thread dequeues it. After a line of input it ends the waits that
   it can, and prints how many had a wrong result. */
#define _GNU_SOURCE
#include <limits.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { ENDABLE_COUNT = 5, KIND_COUNT = 8, THREAD_COUNT = 5 * KIND_COUNT, SECONDS = 100000 };
static int pipe_ends[2], word;
static atomic_int wrong_count;

static int wait_in_call(long kind) {
    struct timespec duration = {SECONDS}, deadline = {time(NULL) + SECONDS};
    struct pollfd entries[9];
    for (int index = 0; index < 9; index++) entries[index] = (struct pollfd){pipe_ends[0], POLLIN};
    int bitset_wait = FUTEX_WAIT_BITSET_PRIVATE | FUTEX_CLOCK_REALTIME;
    switch (kind) {
    case 0: return poll(entries, 1, -1) == 1;
    case 1: return poll(entries, 9, SECONDS * 1000) == 9;
    case 2: return !syscall(SYS_futex, &word, FUTEX_WAIT, 0, &duration) || word;
    case 3: return !syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &duration) || word;
    case 4: return !syscall(SYS_futex, &word, bitset_wait, 0, &deadline, NULL, -1) || word;
    case 5: sleep(SECONDS); return 0;
    case 6: poll(NULL, 0, SECONDS * 1000); return 0;
    default: syscall(SYS_nanosleep, &duration, NULL); return 0;
    }
}

static void *run_thread(void *kind) {
    wrong_count += !wait_in_call((long)kind);
    return NULL;
}

int main(void) {
    pthread_t threads[THREAD_COUNT];
    sigset_t set;
    if (pipe(pipe_ends)) return 1;
    sigemptyset(&set), sigaddset(&set, SIGALRM), signal(SIGALRM, SIG_IGN);
    for (long index = 0; index < THREAD_COUNT; index++) {
        pthread_create(&threads[index], NULL, run_thread, (void *)(index % KIND_COUNT));
        usleep(1000);
        pthread_sigmask(SIG_BLOCK, &set, NULL);
        struct itimerval value = {.it_value.tv_usec = 500};
        setitimer(ITIMER_REAL, &value, NULL);
        while (timerisset(&value.it_value)) getitimer(ITIMER_REAL, &value);
        pthread_sigmask(SIG_UNBLOCK, &set, NULL);
    }
    puts("\"started\""), fflush(stdout), getchar();
    usleep(100000); /* A wait that the restore has broken returns meanwhile. */
    word = 1;
    syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX), syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, INT_MAX);
    if (write(pipe_ends[1], "", 1) != 1) return 1;
    for (int index = 0; index < THREAD_COUNT; index++)
        if (index % KIND_COUNT < ENDABLE_COUNT) pthread_join(threads[index], NULL);
    printf("%d\n", wrong_count), fflush(stdout), pause();
}
