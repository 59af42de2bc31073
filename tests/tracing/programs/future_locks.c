/* After each line of input, prints what mlockall(MCL_FUTURE) does to new mappings. */
#define _GNU_SOURCE
#include <errno.h>
#include <malloc.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

enum { SIZE = 1 << 16, LIMIT = 1 << 20 };

static long read_locked_kib(void) {
    static char text[1 << 13];
    FILE *file = fopen("/proc/self/status", "r");
    text[fread(text, 1, sizeof text - 1, file)] = 0;
    fclose(file);
    return atol(strstr(text, "VmLck:") + strlen("VmLck:"));
}

/* Prints the growth of the locked size, and whether the last page is resident, or the error. */
static void print_state(char *address, long former_kib) {
    unsigned char residency = 0;
    if (address == MAP_FAILED) {
        printf("%d, ", -errno);
        return;
    }
    mincore(address + SIZE - getpagesize(), 1, &residency);
    printf("[%ld, %d], ", read_locked_kib() - former_kib, residency & 1);
}

static void *print_states(void *unused) {
    for (long size = SIZE; size <= 2 * LIMIT; size *= 2 * LIMIT / SIZE) {
        long kib = read_locked_kib();
        char *address;
        for (int protection = PROT_NONE; protection <= PROT_READ; protection++) {
            address = mmap(NULL, size, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
            print_state(address, kib), munmap(address, size);
        }
        int segment = shmget(IPC_PRIVATE, size, 0600);
        print_state(address = shmat(segment, NULL, 0), kib), shmdt(address);
        shmctl(segment, IPC_RMID, NULL);
        char *former_break = sbrk(0);
        print_state(sbrk(size), kib), brk(former_break);
    }
    return NULL;
}

static void *print_after_barrier(void *barrier) {
    pthread_barrier_wait(barrier);
    return print_states(NULL);
}

int main(int count, char **arguments) {
    pthread_t thread;
    pthread_barrier_t barrier;
    setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){LIMIT, LIMIT});
    mallopt(M_ARENA_MAX, 1);
    pthread_barrier_init(&barrier, NULL, 2);
    pthread_create(&thread, NULL, print_after_barrier, &barrier);
    read_locked_kib();
    printf("%d\n", mlockall(atoi(arguments[1]))), fflush(stdout), getchar();
    printf("["), print_states(NULL);
    pthread_barrier_wait(&barrier), pthread_join(thread, NULL), fflush(stdout);
    if (!fork()) print_states(NULL), exit(0);
    wait(NULL), munlockall(), print_states(NULL);
    puts("null]");
}
