/* Keeps SIGTERM and SIGINT from the model, and gives its child processes the default actions.
 *
 * The model starts with both ignored, which every descendant would inherit. exec resets a handler,
 * and the fork hooks reset it in a child that continues without exec.
 *
 * A signal to all processes of a node also ends the model's children, and their work is then
 * missing. So a model that may have one does end, and its rank rolls back.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <sched.h>
#include <signal.h>
#include <stddef.h>
#include <sys/wait.h>

#include "control.h"

int __register_atfork(void (*prepare)(void), void (*parent)(void), void (*child)(void), void *library);

static sigset_t forking_mask;
static char is_forking; /* A lock for forking_mask. */

volatile int tideover_may_have_children;

static void discard_signal(int number) {
    int error_number = errno;
    if (tideover_may_have_children || !waitid(P_ALL, 0, &(siginfo_t){0}, WEXITED | WNOHANG | WNOWAIT)) {
        signal(number, SIG_DFL);
        raise(number);
    }
    errno = error_number;
}

static void replace_handler(int number, sighandler_t expected, sighandler_t handler) {
    struct sigaction action;
    if (!sigaction(number, NULL, &action) && action.sa_handler == expected)
        sigaction(number, &(struct sigaction){.sa_handler = handler, .sa_flags = SA_RESTART}, NULL);
}

/* A signal that the child receives before its handlers are reset must stay pending. */
static void block_signals(void) {
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGTERM), sigaddset(&signals, SIGINT);
    while (__atomic_test_and_set(&is_forking, __ATOMIC_ACQUIRE)) sched_yield();
    sigprocmask(SIG_BLOCK, &signals, &forking_mask);
}

static void restore_mask(void) {
    sigprocmask(SIG_SETMASK, &forking_mask, NULL);
    __atomic_clear(&is_forking, __ATOMIC_RELEASE);
}

static void reset_handlers(void) {
    replace_handler(SIGTERM, discard_signal, SIG_DFL);
    replace_handler(SIGINT, discard_signal, SIG_DFL);
    restore_mask();
}

void tideover_discard_stop_signals(void) {
    replace_handler(SIGTERM, SIG_IGN, discard_signal);
    replace_handler(SIGINT, SIG_IGN, discard_signal);
    __register_atfork(block_signals, restore_mask, reset_handlers, NULL);
}
