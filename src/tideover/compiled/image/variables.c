/* Stops a model that uses a variable whose value a restore could not supply; see sealed_variables.py.
 *
 * A use is a call of getenv, before or after the restore, or the start of a child process.
 */
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>

#include "control.h"

/* <stdlib.h> and <unistd.h> would declare the functions below. */
extern char **environ;
extern void *__libc_stack_end;
void _exit(int code);
enum { UNKNOWN_BYTE = 1, MAX_READ_COUNT = 4096 };

/* The variables on the initial stack that the model has read. It may have kept their addresses. */
static const char *read_variables[MAX_READ_COUNT];
static unsigned read_count;

static void check_variable(const char *variable, const char *use) {
    const char *separator = strchrnul(variable, '='), *end = separator + !!*separator;
    if (*end != UNKNOWN_BYTE) return;
    while (*end == UNKNOWN_BYTE) end++;
    if (*end) return;
    dprintf(2, "tideover: the model %s the environment variable %.*s, but this node has neither its "
               "original value nor the job's original token. Supply one of them, or pass "
               "--ignore-check environment\n", use, (int)(separator - variable), variable);
    _exit(1);
}

static void check_all_variables(const char *use) {
    for (char **entry = environ; entry && *entry; entry++) check_variable(*entry, use);
}

static void record_read(const char *variable) {
    if (variable < (char *)__libc_stack_end) return;
    for (unsigned index = 0; index < read_count && index < MAX_READ_COUNT; index++)
        if (read_variables[index] == variable) return;
    unsigned index = __atomic_fetch_add(&read_count, 1, __ATOMIC_RELAXED);
    if (index < MAX_READ_COUNT) read_variables[index] = variable;
}

void tideover_check_read_variables(void) {
    if (read_count > MAX_READ_COUNT) check_all_variables("may have read");
    for (unsigned index = 0; index < read_count && index < MAX_READ_COUNT; index++)
        check_variable(read_variables[index], "has read");
}

/* It compares single bytes, so that no part of another value stays in a vector register. */
EXPORT char *getenv(const char *name) {
    for (char **entry = environ; *name && entry && *entry; entry++) {
        size_t length = 0;
        while (name[length] && (*entry)[length] == name[length]) length++;
        if (name[length] || (*entry)[length] != '=') continue;
        check_variable(*entry, "reads");
        record_read(*entry);
        return *entry + length + 1;
    }
    return NULL;
}

/* A preloaded library is never in a setuid process. */
EXPORT char *secure_getenv(const char *name) { return getenv(name); }

#define DEFINE_SPAWN(name)                                                                  \
    EXPORT long name##_(long a, long b, long c, long d, long e, long f) __asm__(#name);     \
    long name##_(long a, long b, long c, long d, long e, long f) {                          \
        check_all_variables("starts a process that may read");                              \
        tideover_may_have_children = 1;                                                     \
        return NEXT(name)(a, b, c, d, e, f);                                                \
    }

DEFINE_SPAWN(system) DEFINE_SPAWN(popen) DEFINE_SPAWN(fork)
DEFINE_SPAWN(posix_spawn) DEFINE_SPAWN(posix_spawnp)
