/* Reads CPU times after a restore without a stop in the tracer.

   The kernel starts these clocks at zero in a restored process, and the tracer corrects each result.
   Here each thread adds the offsets itself, and passes the cookie that came with them. With any
   cookie but the present sandbox's the call stops, and the tracer first replaces the offsets.
   `Offsets` is a stored format: `tracing/cpu_clocks.py` declares the same fields. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdint.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/times.h>
#include <time.h>
#include <unistd.h>

#include "system_call.h"

#define EXPORTED __attribute__((visibility("default")))
#define OFFSETS_MARKER 0x31766b636f6c6364

enum { PROCESS, THREAD, CHILDREN, COUNTER_COUNT = 13, TICK_MICROSECONDS = 10000 };

typedef struct {
    int64_t clock_ns, user_microseconds, system_microseconds, max_resident_kib;
    int64_t counters[COUNTER_COUNT];
} Usage;

typedef struct {
    int64_t cookie, tid, elapsed_ticks;
    Usage usages[3];
} Offsets;

static __thread Offsets cached_offsets;
static int (*read_other_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void find_next_definition(void) {
    read_other_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

/* Returns the kernel's result, and the `offsets` that belong to it. */
static long call_with_offsets(long number, long first, void *second, Offsets *offsets) {
    long tid = syscall(SYS_gettid);
    *offsets = cached_offsets;
    if (offsets->tid != tid) /* A child of fork has a copy of its parent's. */
        *offsets = (Offsets){.tid = tid};
    long cookie = offsets->cookie;
    long result = call_system(number, first, (long)second, 0, (long)offsets, OFFSETS_MARKER, cookie);
    if (offsets->cookie != cookie) { /* A signal handler must not use a partial copy. */
        Offsets copy = *offsets;
        *(volatile int64_t *)&cached_offsets.tid = copy.tid = 0;
        cached_offsets = copy;
        __asm__ volatile("" ::: "memory");
        cached_offsets.tid = tid;
    }
    if (result >= 0 || result < -4095)
        return result;
    errno = -result;
    return -1;
}

static void add_microseconds(struct timeval *value, int64_t microseconds) {
    microseconds += value->tv_usec;
    value->tv_sec += microseconds / 1000000;
    value->tv_usec = microseconds % 1000000;
}

EXPORTED int getrusage(__rusage_who_t selector, struct rusage *usage) {
    Offsets offsets;
    if (call_with_offsets(SYS_getrusage, selector, usage, &offsets) < 0)
        return -1;
    const Usage *offset = &offsets.usages[selector == RUSAGE_CHILDREN ? CHILDREN : selector];
    add_microseconds(&usage->ru_utime, offset->user_microseconds);
    add_microseconds(&usage->ru_stime, offset->system_microseconds);
    if (usage->ru_maxrss < offset->max_resident_kib)
        usage->ru_maxrss = offset->max_resident_kib;
    long *counters = (long *)(usage + 1) - COUNTER_COUNT;
    for (int index = 0; index < COUNTER_COUNT; index++)
        counters[index] += offset->counters[index];
    return 0;
}

static int read_cpu_clock(clockid_t clock_id, struct timespec *value) {
    Offsets offsets;
    if (call_with_offsets(SYS_clock_gettime, clock_id, value, &offsets) < 0)
        return -1;
    int64_t nanoseconds = value->tv_nsec;
    nanoseconds += offsets.usages[clock_id == CLOCK_THREAD_CPUTIME_ID ? THREAD : PROCESS].clock_ns;
    value->tv_sec += nanoseconds / 1000000000;
    value->tv_nsec = nanoseconds % 1000000000;
    return 0;
}

EXPORTED int clock_gettime(clockid_t clock_id, struct timespec *value) {
    if (clock_id == CLOCK_PROCESS_CPUTIME_ID || clock_id == CLOCK_THREAD_CPUTIME_ID)
        return read_cpu_clock(clock_id, value);
    if (!read_other_clock) /* Another library's constructor has run first. */
        return syscall(SYS_clock_gettime, clock_id, value);
    return read_other_clock(clock_id, value);
}

EXPORTED clock_t clock(void) {
    struct timespec value;
    read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID, &value);
    return value.tv_sec * CLOCKS_PER_SEC + value.tv_nsec / (1000000000 / CLOCKS_PER_SEC);
}

EXPORTED clock_t times(struct tms *value) {
    Offsets offsets;
    long ticks = call_with_offsets(SYS_times, (long)value, NULL, &offsets);
    if (ticks == -1)
        return -1;
    if (value) {
        value->tms_utime += offsets.usages[PROCESS].user_microseconds / TICK_MICROSECONDS;
        value->tms_stime += offsets.usages[PROCESS].system_microseconds / TICK_MICROSECONDS;
        value->tms_cutime += offsets.usages[CHILDREN].user_microseconds / TICK_MICROSECONDS;
        value->tms_cstime += offsets.usages[CHILDREN].system_microseconds / TICK_MICROSECONDS;
    }
    return ticks + offsets.elapsed_ticks;
}
