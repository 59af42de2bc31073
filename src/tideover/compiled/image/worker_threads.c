/* Ends OpenMP's idle threads for a pause, and gives their successors the same state: the
 * floating-point environment, and the thread-specific values, such as libgfortran's generator. */
#define _GNU_SOURCE
#include <limits.h>
#include <link.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

#include "control.h"

#define OPTIONAL __attribute__((weak, visibility("default")))
extern int omp_pause_resource_all(int kind) OPTIONAL, omp_get_thread_num(void) OPTIONAL;
extern void GOMP_parallel(void (*function)(void *), void *data, unsigned count, unsigned flags) OPTIONAL;
extern void *pthread_getspecific(unsigned key) OPTIONAL;
extern int pthread_setspecific(unsigned key, const void *value) OPTIONAL;
enum { SOFT_PAUSE = 1 };

static struct worker {
    uint32_t x87_environment[7], mxcsr;
    void *values[PTHREAD_KEYS_MAX];
} *workers;
static unsigned thread_count;

/* threads.py refuses the thread-local data of files that link OpenMP. This finds that of others. */
static int check_thread_local_data(struct dl_phdr_info *file, size_t size, void *unused) {
    const char *data = file->dlpi_tls_data;
    if (!data || strstr(file->dlpi_name, "/libc.so") || strstr(file->dlpi_name, "/libgomp")) return 0;
    for (const ElfW(Phdr) *part = file->dlpi_phdr; part < file->dlpi_phdr + file->dlpi_phnum; part++)
        for (size_t index = 0; part->p_type == PT_TLS && index < part->p_memsz; index++)
            if (data[index] != (index < part->p_filesz ? ((char *)file->dlpi_addr)[part->p_vaddr + index] : 0)) {
                fprintf(stderr, "tideover: an OpenMP thread has thread-local data of '%s', which an image "
                        "would lose. Use OMP_NUM_THREADS=1, the client or --restart-marker\n", file->dlpi_name);
                _Exit(1);
            }
    return 0;
}

static void save_worker(void *unused __attribute__((unused))) {
    struct worker *worker = &workers[omp_get_thread_num()];
    if (worker == workers) return; /* The main thread stays. */
    dl_iterate_phdr(check_thread_local_data, NULL);
    __asm__ volatile("fnstenv %0; stmxcsr %1" : "=m"(worker->x87_environment), "=m"(worker->mxcsr));
    for (unsigned key = 0; key < PTHREAD_KEYS_MAX; key++) /* Its exit must run no destructor. */
        if ((worker->values[key] = pthread_getspecific(key))) pthread_setspecific(key, NULL);
}

static void restore_worker(void *unused __attribute__((unused))) {
    struct worker *worker = &workers[omp_get_thread_num()];
    if (worker == workers || !worker->x87_environment[0]) return;
    __asm__ volatile("fldenv %0; ldmxcsr %1" : : "m"(worker->x87_environment), "m"(worker->mxcsr));
    for (unsigned key = 0; key < PTHREAD_KEYS_MAX; key++)
        if (worker->values[key]) pthread_setspecific(key, worker->values[key]);
}

void tideover_end_workers(void) {
    struct stat tasks;
    if (!omp_pause_resource_all) return;
    if (stat("/proc/self/task", &tasks)) abort();
    if ((thread_count = tasks.st_nlink - 2) > 1) {
        if (!(workers = calloc(thread_count, sizeof *workers))) abort();
        GOMP_parallel(save_worker, NULL, thread_count, 0);
    }
    omp_pause_resource_all(SOFT_PAUSE);
}

void tideover_restart_workers(void) {
    if (!workers) return;
    GOMP_parallel(restore_worker, NULL, thread_count, 0);
    free(workers);
    workers = NULL;
}
