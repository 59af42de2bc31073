/* A preloaded library that is the ranks' side of `benchmarks.turns` in an unmodified model.

   The unit of work is one call of ROUTINE on rank 0. The compiler's command defines that, PORT,
   and FIRST_TURN_CALL, which is a call after the model's set-up. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#define QUOTE(name) #name
#define GET_NAME(name) QUOTE(name)
#define PARAMETERS long a, long b, long c, long d, long e, long f, long g, long h, long i, long j, long k, long l, long m

/* No checkpoint can hold the connection to the benchmark, so it is opened after the first commit. */
enum { FIRST_COMMIT_SECONDS = 1 };
/* Resuming a job delivers its overdue timers. Its ranks then sleep, and their caches are cold. */
enum { SETTLING_MICROSECONDS = 20000, WARM_UP_DIVISOR = 8 };

static double get_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static FILE *connect_to_benchmark(void) {
    struct sockaddr_in address = {AF_INET, htons(PORT), {htonl(INADDR_LOOPBACK)}};
    int descriptor = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(descriptor, (struct sockaddr *)&address, sizeof address)) abort();
    dprintf(descriptor, "ready\n");
    return fdopen(descriptor, "r");
}

static void count_call(void) {
    static FILE *stream;
    static long remaining_count = FIRST_TURN_CALL, timed_count;
    static double start_time;
    if (--remaining_count) {
        if (remaining_count == timed_count) start_time = get_seconds();
        return;
    }
    if (stream) {
        dprintf(fileno(stream), "[%.9f, 0]\n", get_seconds() - start_time);
    } else {
        sleep(FIRST_COMMIT_SECONDS);
        stream = connect_to_benchmark();
    }
    if (fscanf(stream, " [\"%*[^\"]\", %ld]", &timed_count) != 1) abort();
    remaining_count = timed_count + timed_count / WARM_UP_DIVISOR + 1;
    usleep(SETTLING_MICROSECONDS);
}

long ROUTINE(PARAMETERS) {
    static long (*routine)(PARAMETERS);
    static int is_first_rank;
    if (!routine) {
        const char *rank = getenv("TIDEOVER_MPI_RANK");
        is_first_rank = !atoi(rank ? rank : getenv("PMI_RANK"));
        routine = dlsym(RTLD_NEXT, GET_NAME(ROUTINE));
    }
    if (is_first_rank) count_call();
    return routine(a, b, c, d, e, f, g, h, i, j, k, l, m);
}
