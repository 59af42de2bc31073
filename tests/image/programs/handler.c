/* Each step waits inside nested signal handlers, the inner one on an alternate stack. The
 * interrupted loop keeps its values in vector registers. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <unistd.h>

#ifdef __AVX512F__
enum { STEP_COUNT = 6, LANE_COUNT = 8 };
#else
enum { STEP_COUNT = 6, LANE_COUNT = 4 };
#endif
typedef long Lanes __attribute__((vector_size(LANE_COUNT * sizeof(long))));
static volatile sig_atomic_t handled_count;
static char alternate_stack[1 << 16];

static void wait_for_step(int number) {
    char token;
    for (int index = 0; index < 2; index++)
        if (read(0, &token, 1) != 1) abort();
}

static void handle_alarm(int number) {
    raise(SIGUSR1);
    handled_count++;
}

int main(void) {
    sigaltstack(&(stack_t){.ss_sp = alternate_stack, .ss_size = sizeof alternate_stack}, NULL);
    struct sigaction inner_action = {.sa_handler = wait_for_step, .sa_flags = SA_ONSTACK};
    sigaction(SIGUSR1, &inner_action, NULL);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_alarm}, NULL);
    for (int step = 0; step < STEP_COUNT / 2; step++) {
        setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1000}, NULL);
        long count = 0, error_count = 0;
        Lanes increments, sums = {0};
        for (int lane = 0; lane < LANE_COUNT; lane++) increments[lane] = lane + 1;
        for (; handled_count == step; count++) sums = (sums + increments) & 0xFFFFFFFFFF;
        for (int lane = 0; lane < LANE_COUNT; lane++)
            error_count += sums[lane] != (count * (lane + 1) & 0xFFFFFFFFFF);
        printf("step %d has %ld wrong lanes\n", step, error_count);
    }
}
