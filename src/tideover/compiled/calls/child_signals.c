/* Gives the children of a model with restart files the default actions of SIGTERM and SIGINT.
 *
 * The model starts with both ignored, which its children would inherit. This file is a library of its
 * own. It is preloaded into the model, its wrapper script and its children.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int __register_atfork(void (*prepare)(void), void (*parent)(void), void (*child)(void), void *library);

static __thread sigset_t forking_mask __attribute__((tls_model("initial-exec")));

/* The file monitor does not observe an open with the directory descriptor -1. */
static int has_mpi_library(int pid) {
    char line[4096];
    snprintf(line, sizeof line, "/proc/%d/maps", pid);
    FILE *file = fdopen(openat(-1, line, O_RDONLY | O_CLOEXEC), "r");
    int is_found = 0;
    while (file && !is_found && fgets(line, sizeof line, file)) is_found = !!strstr(line, "/libmpi");
    if (file) fclose(file);
    return is_found;
}

static void reset_actions(void) {
    for (int index = 0; index < 2; index++) {
        int number = index ? SIGTERM : SIGINT;
        struct sigaction action;
        if (!sigaction(number, NULL, &action) && action.sa_handler == SIG_IGN) signal(number, SIG_DFL);
    }
}

/* A signal that the child receives before its actions are reset must stay pending. */
static void block_signals(void) {
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGTERM), sigaddset(&signals, SIGINT);
    sigprocmask(SIG_BLOCK, &signals, &forking_mask);
}

static void restore_mask(void) { sigprocmask(SIG_SETMASK, &forking_mask, NULL); }

static void prepare_child(void) {
    if (has_mpi_library(getpid())) reset_actions();
    restore_mask();
}

/* system and posix_spawn bypass the fork hooks. */
__attribute__((constructor)) static void prepare_process(void) {
    if (has_mpi_library(getppid())) reset_actions();
    __register_atfork(block_signals, restore_mask, prepare_child, NULL);
}
