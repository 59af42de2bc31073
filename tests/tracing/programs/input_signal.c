/* Prints a pipe's descriptor, and then whether the main thread has handled that pipe's SIGIO.
   After a line of input, the main thread makes a call that the tracer observes. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static atomic_int has_started, handler_tid;

static void record_thread(int number) { handler_tid = gettid(); }

static void *wait_for_handler(void *unused) {
    has_started = 1;
    while (!handler_tid) continue;
    return NULL;
}

int main(void) {
    int pipe_ends[2];
    char path[4096];
    pthread_t thread;
    signal(SIGIO, record_thread);
    if (pipe(pipe_ends) || fcntl(pipe_ends[0], F_SETOWN, getpid())) return 1;
    if (fcntl(pipe_ends[0], F_SETFL, O_ASYNC)) return 1;
    pthread_create(&thread, NULL, wait_for_handler, NULL);
    while (!has_started) continue;
    printf("%d\n", pipe_ends[1]), fflush(stdout), getchar();
    if (!getcwd(path, sizeof path)) return 1;
    pthread_join(thread, NULL);
    printf("%d\n", handler_tid == getpid());
}
