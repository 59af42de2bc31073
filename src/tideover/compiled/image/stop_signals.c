/* Keeps SIGTERM and SIGINT from the model, and gives its child processes the default actions.
 *
 * The model starts with both ignored, which every descendant would inherit. exec resets a handler,
 * and the fork hooks reset it in a child that continues without exec.
 *
 * A signal to all processes of a node also ends the model's children, and their work is then
 * missing. So a model that may have one does end, and its rank rolls back.
 *
 * A handler of the model's own would end the run early or write further files. So it runs only for a
 * signal from the model or its child. A model that blocks the signals and polls sees only those too.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <sched.h>
#include <signal.h>
#include <stddef.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "control.h"

int __register_atfork(void (*prepare)(void), void (*parent)(void), void (*child)(void), void *library);

static sigset_t forking_mask;
static char is_forking; /* A lock for forking_mask. */

volatile int tideover_may_have_children;

static volatile long forgotten_fault_count;

/* It grows whenever a child is reaped, also one from vfork. */
static long count_child_faults(void) {
    struct rusage usage;
    return getrusage(RUSAGE_CHILDREN, &usage) ? 0 : usage.ru_minflt;
}

void tideover_forget_children(void) {
    tideover_may_have_children = 0;
    forgotten_fault_count = count_child_faults();
}

static void discard_signal(int number) {
    int error_number = errno;
    int has_child = !waitid(P_ALL, 0, &(siginfo_t){0}, WEXITED | WNOHANG | WNOWAIT);
    if (tideover_may_have_children || has_child || count_child_faults() != forgotten_fault_count) {
        signal(number, SIG_DFL);
        sigset_t signals;
        sigemptyset(&signals), sigaddset(&signals, number), sigprocmask(SIG_UNBLOCK, &signals, NULL);
        raise(number);
    }
    errno = error_number;
}

/* The model's handlers of SIGINT and SIGTERM. */
static struct sigaction own_actions[2];
static int model_pid;

static int is_node_signal(const siginfo_t *details) {
    if (details->si_signo != SIGTERM && details->si_signo != SIGINT) return 0;
    int error_number = errno, sender = details->si_pid;
    int is_own = getpid() != model_pid || tideover_is_model_pid(sender) ||
                 (sender > 0 && !waitid(P_PID, sender, &(siginfo_t){0}, WEXITED | WNOHANG | WNOWAIT));
    errno = error_number;
    return !is_own;
}

static void filter_signal(int number, siginfo_t *details, void *context) {
    struct sigaction action = own_actions[number == SIGTERM];
    if (is_node_signal(details)) return discard_signal(number);
    if (action.sa_flags & SA_RESETHAND) signal(number, SIG_DFL);
    action.sa_sigaction(number, details, context); /* sa_handler ignores the further arguments. */
}

static int is_filtered(int number, sighandler_t handler) {
    return (number == SIGTERM || number == SIGINT) && handler != SIG_DFL && handler != SIG_IGN &&
           handler != discard_signal;
}

EXPORT int sigaction(int number, const struct sigaction *action, struct sigaction *previous) {
    struct sigaction *own = &own_actions[number == SIGTERM], previous_own = *own, filter;
    if (action && is_filtered(number, action->sa_handler) && action->sa_sigaction != filter_signal) {
        filter = *own = *action;
        filter.sa_sigaction = filter_signal;
        filter.sa_flags = (filter.sa_flags & ~SA_RESETHAND) | SA_SIGINFO | SA_RESTART;
        action = &filter;
    }
    int result = NEXT(sigaction)(number, action, previous);
    if (!result && previous && previous->sa_sigaction == filter_signal) *previous = previous_own;
    return result;
}

/* The C library's own versions would bypass the sigaction above. */
#define DEFINE_SIGNAL(name, flags)                                                              \
    EXPORT sighandler_t name(int number, sighandler_t handler) {                                \
        struct sigaction action = {.sa_handler = handler, .sa_flags = flags};                   \
        if (number != SIGTERM && number != SIGINT) return (sighandler_t)NEXT(name)(number, handler); \
        struct sigaction previous;                                                              \
        return sigaction(number, &action, &previous) ? SIG_ERR : previous.sa_handler;           \
    }

DEFINE_SIGNAL(signal, SA_RESTART) DEFINE_SIGNAL(__sysv_signal, SA_RESETHAND | SA_NODEFER)
DEFINE_SIGNAL(bsd_signal, SA_RESTART) DEFINE_SIGNAL(sysv_signal, SA_RESETHAND | SA_NODEFER)
DEFINE_SIGNAL(ssignal, SA_RESTART)

EXPORT sighandler_t sigset(int number, sighandler_t handler) {
    if (number != SIGTERM && number != SIGINT) return (sighandler_t)NEXT(sigset)(number, handler);
    struct sigaction action = {.sa_handler = handler}, previous;
    sigset_t signals, mask;
    sigaction(number, handler == SIG_HOLD ? NULL : &action, &previous);
    sigemptyset(&signals), sigaddset(&signals, number);
    sigprocmask(handler == SIG_HOLD ? SIG_BLOCK : SIG_UNBLOCK, &signals, &mask);
    return sigismember(&mask, number) ? SIG_HOLD : previous.sa_handler;
}

EXPORT int sigtimedwait(const sigset_t *signals, siginfo_t *details, const struct timespec *timeout) {
    siginfo_t own_details;
    int number;
    if (!details) details = &own_details;
    while ((number = NEXT(sigtimedwait)((long)signals, details, timeout)) > 0 && is_node_signal(details))
        discard_signal(number);
    return number;
}

EXPORT int sigwaitinfo(const sigset_t *signals, siginfo_t *details) {
    return sigtimedwait(signals, details, NULL);
}

EXPORT int sigwait(const sigset_t *signals, int *number) {
    while ((*number = sigtimedwait(signals, NULL, NULL)) < 0)
        if (errno != EINTR) return errno;
    return 0;
}

/* Only taking a signal shows its sender. One that is meant for the model is queued again. */
EXPORT int sigpending(sigset_t *pending) {
    if ((int)NEXT(sigpending)((long)pending)) return -1;
    for (int index = 0; index < 2; index++) {
        int number = index ? SIGTERM : SIGINT;
        sigset_t signals;
        siginfo_t details;
        sigemptyset(&signals), sigaddset(&signals, number);
        if (sigismember(pending, number) && sigtimedwait(&signals, &details, &(struct timespec){0}) > 0)
            syscall(SYS_kill, syscall(SYS_getpid), number);
        else sigdelset(pending, number);
    }
    return 0;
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

/* The signal may reach a child first, and a checkpoint or the exit would then lack its work. */
__attribute__((destructor)) void tideover_wait_for_node_signal(void) {
    struct timespec duration = {.tv_sec = 1};
    if (getpid() != model_pid || count_child_faults() == forgotten_fault_count) return;
    while (syscall(SYS_nanosleep, &duration, &duration) && errno == EINTR) continue;
}

void tideover_discard_stop_signals(void) {
    model_pid = getpid();
    replace_handler(SIGTERM, SIG_IGN, discard_signal);
    replace_handler(SIGINT, SIG_IGN, discard_signal);
    __register_atfork(block_signals, restore_mask, reset_handlers, NULL);
}
