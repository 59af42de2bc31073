/* Signals keep interrupting three threads, and each call must end early only after a handler.
 * A fourth thread keeps its sums in vector registers, which are SVE's where the CPU has them. */
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/random.h>
#include <unistd.h>
#ifdef __ARM_FEATURE_SVE
#include <arm_sve.h>
#endif

#define CHECK(condition) do { if (!(condition)) perror(#condition), abort(); } while (0)
enum { STEP_COUNT = 6, BLOCK_BYTES = 1 << 18, PERIOD = 251, RECEIVER_COUNT = 3 };
static __thread volatile sig_atomic_t handled_count;
static volatile int is_stopping;
static int pipe_ends[2];
static pthread_t receivers[RECEIVER_COUNT];

static void count_signal(int number) { handled_count++; }

static void *wait_for_events(void *unused) {
    for (int descriptor = epoll_create1(0); !is_stopping;) {
        int former_count = handled_count;
        CHECK(epoll_wait(descriptor, &(struct epoll_event){0}, 1, 500) == 0 ||
              (errno == EINTR && handled_count != former_count));
    }
    return unused;
}

static void *write_stream(void *unused) {
    static unsigned char data[BLOCK_BYTES + PERIOD];
    for (int index = 0; index < sizeof data; index++) data[index] = index % PERIOD;
    for (long position = 0; !is_stopping;) {
        int former_count = handled_count;
        long count = write(pipe_ends[1], data + position % PERIOD, BLOCK_BYTES);
        CHECK(count == BLOCK_BYTES || (handled_count != former_count && (count > 0 || errno == EINTR)));
        position += count > 0 ? count : 0;
    }
    close(pipe_ends[1]);
    return unused;
}

static void *read_stream(void *unused) {
    unsigned char data[4096];
    for (long position = 0, count; (count = read(pipe_ends[0], data, sizeof data)); usleep(100)) {
        CHECK(count > 0);
        for (int index = 0; index < count; index++) CHECK(data[index] == position++ % PERIOD);
    }
    return unused;
}

static void *draw_random_bytes(void *unused) {
    static long words[2 * BLOCK_BYTES / sizeof(long)];
    while (!is_stopping) {
        int former_count = handled_count;
        long count = getrandom(words, BLOCK_BYTES, 0);
        CHECK(count == BLOCK_BYTES || handled_count != former_count);
        for (long index = 0; index < sizeof words / sizeof(long); words[index++] = 0)
            CHECK((words[index] != 0) == (index * (long)sizeof(long) < count));
    }
    return unused;
}

static void *send_signals(void *unused) {
    for (int index = 0; !is_stopping; index++, usleep(3000))
        pthread_kill(receivers[index % RECEIVER_COUNT], SIGUSR1);
    return unused;
}

static void *add_vectors(void *unused) {
    long count = 0;
#ifdef __ARM_FEATURE_SVE
    svbool_t all = svptrue_b64();
    svint64_t sums = svdup_s64(0), increments = svindex_s64(1, 1);
    for (; !is_stopping; count++) sums = svadd_x(all, sums, increments);
    CHECK(!svptest_any(all, svcmpne(all, sums, svmul_x(all, increments, count))));
#else
    long __attribute__((vector_size(16))) sums = {0}, increments = {1, 2};
    for (; !is_stopping; count++) sums += increments;
    CHECK(sums[0] == count && sums[1] == 2 * count);
#endif
    return unused;
}

int main(void) {
    void *(*functions[])(void *) = {wait_for_events, write_stream, draw_random_bytes};
    pthread_t sender, reader, adder;
    CHECK(!pipe(pipe_ends));
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count_signal}, NULL);
    for (int index = 0; index < RECEIVER_COUNT; index++)
        pthread_create(&receivers[index], NULL, functions[index], NULL);
    pthread_create(&sender, NULL, send_signals, NULL);
    pthread_create(&reader, NULL, read_stream, NULL);
    pthread_create(&adder, NULL, add_vectors, NULL);
    for (int step = 0; step < STEP_COUNT; step++) CHECK(read(0, &(char){0}, 1) == 1);
    is_stopping = 1;
    pthread_join(sender, NULL), pthread_join(reader, NULL), pthread_join(adder, NULL);
    for (int index = 0; index < RECEIVER_COUNT; index++) pthread_join(receivers[index], NULL);
    puts("all calls were complete");
}
