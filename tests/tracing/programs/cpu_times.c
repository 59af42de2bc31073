/* For each line of input, prints the CPU times from the client library and from the raw calls. */
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/times.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define CALL(name, ...) (is_raw ? syscall(SYS_##name, __VA_ARGS__) : name(__VA_ARGS__))

static void print_times(int is_raw) {
    struct rusage usage;
    struct timespec value;
    struct tms ticks;
    printf("[");
    for (int selector = RUSAGE_CHILDREN; selector <= RUSAGE_THREAD; selector++) {
        CALL(getrusage, selector, &usage);
        printf("%ld, %ld, ", usage.ru_utime.tv_sec * 1000000 + usage.ru_utime.tv_usec, usage.ru_minflt);
    }
    for (int clock_id = CLOCK_MONOTONIC; clock_id <= CLOCK_THREAD_CPUTIME_ID; clock_id++) {
        CALL(clock_gettime, clock_id, &value);
        printf("%ld, ", value.tv_sec * 1000000000 + value.tv_nsec);
    }
    long elapsed_ticks = CALL(times, &ticks);
    printf("%ld, %ld, %ld]\n", elapsed_ticks, ticks.tms_utime, ticks.tms_cutime);
    fflush(stdout);
}

static void use_cpu(void) {
    for (volatile long index = 0; index < 100000000; index++) {
    }
}

int main(void) {
    use_cpu();
    for (int command; (command = getchar()) != EOF; getchar()) {
        if (command == 'f' && fork()) {
            wait(NULL);
            continue;
        }
        for (int index = 0; index < (command == 'l' ? 1 : 3); index++)
            print_times(index == 1);
        if (command == 'f') {
            use_cpu();
            _exit(0);
        }
    }
}
