/* A model with no restart code, whose results depend on every part of a process that an image holds.
 * It passes a gate every 12 steps. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <fenv.h>
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

void pass_gate(void);

#define REQUIRE(condition) \
    if (!(condition)) fprintf(stderr, "violated: %s\n", #condition), MPI_Abort(MPI_COMM_WORLD, 9)

enum { CELL_COUNT = 20000, PAGE = 4096, BLOCK_COUNT = 8 };
static int rank, size;
static volatile sig_atomic_t signal_count;
static __thread long thread_local_sum;
static long initialised_data[2 * PAGE] = {[0 ... 2 * PAGE - 1] = 7};

static void count_signal(int number) { signal_count += number; }

static const char *name_file(const char *directory, const char *stem) {
    static char path[PAGE];
    snprintf(path, sizeof path, "%s/%s.%d", directory, stem, rank);
    return path;
}

/* Uses a page of stack for each level, and makes the step's collective call at the bottom. */
static double sum_at_depth(int depth, double value) {
    volatile double frame[PAGE / 8] = {depth};
    if (depth) return sum_at_depth(depth - 1, value) + frame[0];
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    return value;
}

int main(int argument_count, char **arguments) {
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm ring;
    MPI_Cart_create(MPI_COMM_WORLD, 1, &size, (int[]){1}, 0, &ring);
    int left, right;
    MPI_Cart_shift(ring, 0, 1, &left, &right);

    umask(027);
    fesetround(FE_UPWARD);
    signal(SIGUSR1, count_signal);
    srand(rank);
    FILE *forcing = fopen("forcing/values", "r"), *scratch = tmpfile();
    REQUIRE(forcing && scratch);
    char *directory = getcwd(NULL, 0);
    FILE *history = fopen(name_file(".", "history"), "w");
    int records = open(name_file(".", "records"), O_RDWR | O_CREAT, 0666), duplicate = dup(records);
    struct stat first_status, status;
    REQUIRE(!flock(records, LOCK_EX) && !fstat(records, &first_status));
    mkdir(name_file(".", "results"), 0777);
    REQUIRE(!chdir(name_file(".", "results")));

    char statm_path[64];
    pid_t pid = getpid();
    snprintf(statm_path, sizeof statm_path, "/proc/%d/statm", pid);
    pthread_mutex_t recursive = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
    pthread_mutex_t checked = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
    pthread_rwlock_t exclusive = PTHREAD_RWLOCK_INITIALIZER;
    REQUIRE(!pthread_mutex_lock(&recursive) && !pthread_mutex_lock(&checked));
    REQUIRE(!pthread_rwlock_wrlock(&exclusive));

    double *cells = calloc(CELL_COUNT, sizeof *cells), mean = 0;
    long *blocks[BLOCK_COUNT] = {0};
    long *guarded = mmap(NULL, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    int step = 0;
    for (; step < 60; step++) {
        if (step % 12 == 11) pass_gate();
        int value = fgetc(forcing);
        if (value == EOF) rewind(forcing);
        cells[step * 601 % CELL_COUNT] += value / 3.0 + rand() % 100;
        MPI_Request request; /* It is pending during the collective, which is then no boundary. */
        MPI_Irecv(&cells[1], 1, MPI_DOUBLE, left, 0, ring, &request);
        MPI_Send(&cells[step * 601 % CELL_COUNT], 1, MPI_DOUBLE, right, 0, ring);
        if (step % 3 == 0) MPI_Barrier(ring);
        MPI_Wait(&request, MPI_STATUS_IGNORE);

        long **block = &blocks[step % BLOCK_COUNT];
        thread_local_sum += *block ? **block : 0;
        *block = realloc(*block, 8 + step * 7919 % 400000); /* On the heap, or in a mapping. */
        **block = step;
        memset(initialised_data, 0, step < 50 ? step * PAGE / 4 : 0);
        mprotect(guarded, PAGE, PROT_READ | PROT_WRITE);
        long total = (*guarded += step) + thread_local_sum + initialised_data[step * 97 % (2 * PAGE)];
        mprotect(guarded, PAGE, PROT_NONE);
        raise(SIGUSR1);
        total += getenv("LOW_PASS") ? atoi(getenv("LOW_PASS")) : 0; /* It looks like a secret. */

        fprintf(scratch, "%d\n", step);
        int offset = step * 13 % (ftell(scratch) + 1);
        REQUIRE(!fseek(scratch, offset, SEEK_SET));
        total += fgetc(scratch) + signal_count;
        REQUIRE(!fseek(scratch, 0, SEEK_END));
        for (int index = 0; index < CELL_COUNT; index++) mean += cells[index] / 7;
        mean = sum_at_depth(step * 8, mean / size / 3);

        fprintf(history, "%d %a %ld\n", step, mean, total);
        REQUIRE(write(step % 2 ? records : duplicate, &mean, sizeof mean) == sizeof mean);
        int second = open(name_file(directory, "records"), O_RDONLY);
        REQUIRE(flock(second, LOCK_SH | LOCK_NB) && !close(second));
        REQUIRE(!stat(name_file(directory, "records"), &status));
        REQUIRE(status.st_ino == first_status.st_ino && status.st_dev == first_status.st_dev);
        REQUIRE(time(NULL) > 0 && clock() >= 0 && umask(027) == 027);
        cpu_set_t cpus;
        REQUIRE(!pthread_getaffinity_np(pthread_self(), sizeof cpus, &cpus));
        REQUIRE(getpid() == pid && syscall(SYS_gettid) == pid && !kill(pid, 0));
        REQUIRE(!sched_getaffinity(pid, sizeof cpus, &cpus) && CPU_COUNT(&cpus));
        FILE *statm = fopen(statm_path, "r");
        REQUIRE(statm && !fclose(statm) && !access(statm_path, R_OK));
        REQUIRE(!pthread_mutex_trylock(&recursive) && !pthread_mutex_unlock(&recursive));
        REQUIRE(!pthread_mutex_unlock(&checked) && !pthread_mutex_trylock(&checked));
        REQUIRE(!pthread_rwlock_unlock(&exclusive) && !pthread_rwlock_trywrlock(&exclusive));
        if (step % 25 == 20) {
            char command[64];
            snprintf(command, sizeof command, "echo %a > mean_%d", mean, step);
            REQUIRE(!system(command));
        }
        if (!rank) printf("%s step %d has %a;", step % 4 ? "" : "\nline", step, mean), fflush(stdout);
    }
    MPI_Finalize();
    char executable[PAGE] = "";
    REQUIRE(readlink("/proc/self/exe", executable, PAGE) > 0 && (cells = sbrk(PAGE)) != (void *)-1);
    *cells = mean;
    fprintf(history, "%s %s %s\n", executable, getenv("MODEL_NAME"), getenv("TMPDIR"));
    if (!rank) printf("\n");
    fprintf(history, "%d steps\n", step); /* Only the exit flushes it. */
    return 0;
}
