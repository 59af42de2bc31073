/* Gives the model a process id that a restore does not change.
 *
 * It is above the kernel's limit, so a call that is not translated here fails with ESRCH, and never
 * reaches another process. The main thread's id is the same, as in any process.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>

#include "control.h"

enum { PID_MAX_LIMIT = 1 << 22 };
static int actual_pid, virtual_pid;

static long invoke_kernel(long number, long a, long b, long c, long d, long e, long f) {
    register long r10 __asm__("r10") = d, r8 __asm__("r8") = e, r9 __asm__("r9") = f;
    __asm__ volatile("syscall"
                     : "+a"(number)
                     : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
                     : "rcx", "r11", "memory");
    return number;
}

int tideover_update_pid(void) {
    actual_pid = invoke_kernel(SYS_getpid, 0, 0, 0, 0, 0, 0);
    if (!virtual_pid) virtual_pid = PID_MAX_LIMIT + actual_pid;
    return actual_pid;
}

int tideover_is_model_pid(int real_id) { return real_id == actual_pid; }

static long translate_id(long id) { return virtual_pid && (int)id == virtual_pid ? actual_pid : id; }

const char *tideover_translate_proc_path(const char *path, char *buffer) {
    char *rest;
    if (!path || strncmp(path, "/proc/", 6) || !virtual_pid) return path;
    if (strtol(path + 6, &rest, 10) != virtual_pid || strlen(path) >= PROC_PATH_SIZE) return path;
    if (!strncmp(rest, "/task/", 6)) {
        char *thread_rest;
        if (strtol(rest + 6, &thread_rest, 10) == virtual_pid) rest = thread_rest;
    }
    return strcat(strcpy(buffer, "/proc/self"), rest);
}

EXPORT long syscall(long number, long a, long b, long c, long d, long e, long f) {
    switch (number) {
    case SYS_tgkill:
        a = translate_id(a);
        /* fallthrough */
    case SYS_getpriority: case SYS_setpriority: case SYS_perf_event_open:
        b = translate_id(b);
        break;
    case SYS_kill: case SYS_tkill: case SYS_sched_getaffinity: case SYS_sched_setaffinity:
        a = translate_id(a);
    }
    long result = invoke_kernel(number, a, b, c, d, e, f);
    if (result < 0 && result > -4096) return errno = -result, -1;
    if (number != SYS_getpid && number != SYS_getppid && number != SYS_gettid) return result;
    if (!virtual_pid) tideover_update_pid();
    return result == actual_pid ? virtual_pid : result;
}

EXPORT int getpid(void) { return syscall(SYS_getpid, 0, 0, 0, 0, 0, 0); }
EXPORT int getppid(void) { return syscall(SYS_getppid, 0, 0, 0, 0, 0, 0); }
EXPORT int gettid(void) { return syscall(SYS_gettid, 0, 0, 0, 0, 0, 0); }

#define TRANSLATE(name, ...)                            \
    EXPORT long name##_(long a, long b, long c, long d) __asm__(#name); \
    long name##_(long a, long b, long c, long d) { return NEXT(name)(__VA_ARGS__); }
#define TRANSLATE_FIRST(name) TRANSLATE(name, translate_id(a), b, c, d)
#define TRANSLATE_SECOND(name) TRANSLATE(name, a, translate_id(b), c, d)
#define PROC_PATH(path) (long)tideover_translate_proc_path((char *)path, (char[PROC_PATH_SIZE]){0})
#define TRANSLATE_PATH(name) TRANSLATE(name, PROC_PATH(a), b, c, d)

TRANSLATE_FIRST(kill) TRANSLATE_FIRST(sigqueue) TRANSLATE_FIRST(getpgid) TRANSLATE_FIRST(getsid)
TRANSLATE_FIRST(sched_getaffinity) TRANSLATE_FIRST(sched_setaffinity)
TRANSLATE_FIRST(prlimit) TRANSLATE_FIRST(prlimit64) TRANSLATE_FIRST(clock_getcpuclockid)
TRANSLATE_SECOND(getpriority) TRANSLATE_SECOND(setpriority)
TRANSLATE(tgkill, translate_id(a), translate_id(b), c, d)
/* Timing libraries read /proc/PID/statm. fortran_inputs.c has open. */
TRANSLATE_PATH(fopen) TRANSLATE_PATH(fopen64)
TRANSLATE_PATH(opendir) TRANSLATE_PATH(readlink)
