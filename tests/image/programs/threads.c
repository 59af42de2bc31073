/* State in registers and in the kernel's threads: OpenMP's threadprivate data, thread-local data,
 * a rounding mode, mutexes that depend on the thread's id, and a robust mutex. */
#define _GNU_SOURCE
#include <errno.h>
#include <fenv.h>
#include <math.h>
#include <omp.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { STEP_COUNT = 6, LANE_COUNT = 64 };
static double private_sum;
#pragma omp threadprivate(private_sum)
static __thread double lanes[LANE_COUNT];
static double worker_value;
static sem_t request, reply;
static pthread_mutex_t robust_mutex;

/* The loop keeps its values in vector registers. The thread exits with the robust mutex. */
static void *serve_requests(void *unused) {
    fesetround(FE_UPWARD);
    pthread_mutex_lock(&robust_mutex);
    for (int step = 0; step < STEP_COUNT; step++) {
        sem_wait(&request);
        for (int index = 0; index < 2000000; index++)
            for (int lane = 0; lane < LANE_COUNT; lane++)
                lanes[lane] = lanes[lane] * 0.9999999 + (lane + 0.1);
        for (int lane = 0; lane < LANE_COUNT; lane++) worker_value += lanes[lane];
        sem_post(&reply);
    }
    sem_wait(&request);
    return unused;
}

/* glibc reads the number from the thread's rseq area, which the kernel updates. */
static int is_cpu_number_current(void) {
    cpu_set_t allowed_cpus, one_cpu;
    int is_current = 1;
    sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus);
    for (int cpu = 0, tested_count = 0; cpu < CPU_SETSIZE && tested_count < 2; cpu++) {
        if (!CPU_ISSET(cpu, &allowed_cpus)) continue;
        CPU_ZERO(&one_cpu);
        CPU_SET(cpu, &one_cpu);
        sched_setaffinity(0, sizeof one_cpu, &one_cpu);
        is_current &= sched_getcpu() == cpu;
        tested_count++;
    }
    sched_setaffinity(0, sizeof allowed_cpus, &allowed_cpus);
    return is_current;
}

int main(void) {
    pthread_t worker;
    pthread_mutex_t mutex;
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&robust_mutex, &attributes);
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_RECURSIVE);
    pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
    pthread_mutex_init(&mutex, &attributes);
    pthread_mutex_lock(&mutex);
    sem_init(&request, 0, 0);
    sem_init(&reply, 0, 0);
    pthread_create(&worker, NULL, serve_requests, NULL);
    for (int step = 0; step < STEP_COUNT; step++) {
        double sums[3];
        char token;
        if (read(0, &token, 1) != 1) abort();
        sem_post(&request);
#pragma omp parallel num_threads(3)
        {
            for (int index = 0; index < 200000; index++)
                private_sum += sin(private_sum + index + omp_get_thread_num());
            sums[omp_get_thread_num()] = private_sum;
        }
        sem_wait(&reply);
        printf("%a %a %a %a", sums[0], sums[1], sums[2], worker_value);
        printf(" cpu=%d", is_cpu_number_current());
        printf(" unlock=%d", pthread_mutex_unlock(&mutex));
        printf(" lock=%d", pthread_mutex_lock(&mutex));
        printf(" kill=%d\n", pthread_kill(worker, SIGURG));
    }
    sem_post(&request);
    return pthread_join(worker, NULL) || pthread_mutex_trylock(&robust_mutex) != EOWNERDEAD;
}
