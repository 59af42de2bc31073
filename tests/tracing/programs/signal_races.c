/* Prints how many calls of a thread were cut short by signals that the program ignores.
   Its siblings can dequeue each signal that has woken it. It starts at a line of input. */
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

enum { ROUND_COUNT = 300, BUFFER_BYTES = 1 << 19 };
static char buffer[BUFFER_BYTES];
static int pipe_ends[2], socket_ends[2], idle_ends[2];

static void *dequeue_signals(void *unused) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGUSR2);
    for (;;) /* Each change of the mask makes the thread look for a pending signal. */
        pthread_sigmask(SIG_BLOCK, &set, NULL), pthread_sigmask(SIG_UNBLOCK, &set, NULL);
}

static void *drain_descriptor(void *descriptor) {
    char data[1 << 16];
    while (read(*(int *)descriptor, data, sizeof data)) usleep(100);
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t thread;
    struct epoll_event event;
    struct timeval timeout = {.tv_usec = 1000};
    int poller = epoll_create1(0), wrong_count = 0;
    if (pipe(pipe_ends) || socketpair(AF_UNIX, SOCK_STREAM, 0, socket_ends) ||
        socketpair(AF_UNIX, SOCK_STREAM, 0, idle_ends) ||
        setsockopt(idle_ends[0], SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout))
        return 1;
    signal(SIGALRM, SIG_IGN);
    pthread_create(&thread, NULL, drain_descriptor, &pipe_ends[0]);
    pthread_create(&thread, NULL, drain_descriptor, &socket_ends[0]);
    puts("\"started\""), fflush(stdout), getchar();
    pthread_create(&thread, NULL, dequeue_signals, NULL);
    for (int round = 0; round < ROUND_COUNT; round++) {
        if (!strcmp(arguments[1], "timer")) ualarm(50 + round, 0);
        else if (!fork()) _exit(0);
        switch (round % 4) {
        case 0: wrong_count += write(pipe_ends[1], buffer, BUFFER_BYTES) != BUFFER_BYTES; break;
        case 1: wrong_count += send(socket_ends[1], buffer, BUFFER_BYTES, 0) != BUFFER_BYTES; break;
        case 2: wrong_count += epoll_wait(poller, &event, 1, 2) != 0; break;
        case 3: wrong_count += read(idle_ends[0], buffer, 1) != -1 || errno != EAGAIN;
        }
        wait(NULL);
    }
    printf("%d\n", wrong_count);
}
