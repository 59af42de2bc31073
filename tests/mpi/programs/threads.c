/* Two threads are in calls of several stages at once. The first argument selects the calls. */
#define _GNU_SOURCE
#include <mpi.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static MPI_File file;
static MPI_Comm locals[2], peers[2];
static sem_t has_entered, may_continue;
static __thread int is_held;
static int rank, results[2];

/* Holds the first thread in the system call of its write. */
ssize_t pwrite(int descriptor, const void *data, size_t size, off_t offset) {
    if (is_held) sem_post(&has_entered), sem_wait(&may_continue);
    return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

static void *write_first_record(void *unused) {
    is_held = 1;
    results[0] = MPI_File_write(file, "first ", 6, MPI_CHAR, MPI_STATUS_IGNORE);
    return NULL;
}

static void *write_second_record(void *unused) {
    results[1] = MPI_File_write(file, "second", 6, MPI_CHAR, MPI_STATUS_IGNORE);
    return NULL;
}

/* In atomic mode the second thread must wait, so the test releases the first one. */
static void write_records(int is_atomic) {
    pthread_t threads[2];
    MPI_File_open(MPI_COMM_SELF, "records", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_set_atomicity(file, is_atomic);
    pthread_create(&threads[0], NULL, write_first_record, NULL);
    sem_wait(&has_entered);
    pthread_create(&threads[1], NULL, write_second_record, NULL);
    int has_ended;
    while (!(has_ended = !pthread_tryjoin_np(threads[1], NULL)) && access("continue", F_OK)) usleep(1000);
    sem_post(&may_continue);
    pthread_join(threads[0], NULL);
    if (!has_ended) pthread_join(threads[1], NULL);
    MPI_File_close(&file);
}

static void *exchange_index(void *argument) {
    int index = (long)argument;
    MPI_Comm created;
    MPI_Intercomm_create(locals[index], 0, peers[index], 1 - rank, 0, &created);
    MPI_Sendrecv(&index, 1, MPI_INT, 0, 0, &results[index], 1, MPI_INT, 0, 0, created, MPI_STATUS_IGNORE);
    return NULL;
}

/* The ranks start with different peer communicators, and the test delays their second threads. */
static void create_intercommunicators(void) {
    pthread_t threads[2];
    for (int index = 0; index < 2; index++)
        MPI_Comm_dup(MPI_COMM_SELF, &locals[index]), MPI_Comm_dup(MPI_COMM_WORLD, &peers[index]);
    pthread_create(&threads[0], NULL, exchange_index, (void *)(long)rank);
    int has_ended;
    while (!(has_ended = !pthread_tryjoin_np(threads[0], NULL)) && access("continue", F_OK)) usleep(1000);
    exchange_index((void *)(long)(1 - rank));
    if (!has_ended) pthread_join(threads[0], NULL);
}

int main(int count, char **arguments) {
    int level;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sem_init(&has_entered, 0, 0), sem_init(&may_continue, 0, 0);
    if (!strcmp(arguments[1], "intercommunicators")) create_intercommunicators();
    else write_records(!strcmp(arguments[1], "atomic"));
    printf("%d %d", results[0], results[1]);
    return MPI_Finalize();
}
