/* A smoothing stencil in plain MPI. Each option takes a value:
 *
 *   --block-size     A rank has (size + 2)^3 doubles.
 *   --steps
 *   --timing-file    Gets the time at which each step ended on rank 0. The times roll back with
 *                    the job, so a repeated step has that of its last try.
 *   --static-run     How many consecutive static cells are equal, so that they compress.
 *   --changed-share  The share of a rank's state that each step changes; 1 by default.
 *   --large-factor   Every eighth rank has this many times the state and the work; 1 by default.
 *   --output-interval   In every such step, the ranks write to files and read each other's.
 *   --setup-seconds, --step-seconds   Extra sleep. */
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static const char *get_option(char **argv, const char *name, const char *default_value) {
    while (*argv && strcmp(*argv, name)) argv++;
    return *argv && argv[1] ? argv[1] : default_value;
}

static void sleep_for(double seconds) {
    struct timespec duration = {seconds, 1e9 * (seconds - (long)seconds)};
    if (seconds > 0) nanosleep(&duration, NULL);
}

static void check(int is_ok, const char *path) {
    if (!is_ok) perror(path), MPI_Abort(MPI_COMM_WORLD, 1);
}

/* Appends `value` to the rank's file and to a shared one. Returns the previous rank's value plus
 * the size of that rank's file, so that a lost or repeated write changes the digest. */
static double exchange_through_files(int rank, int rank_count, long output_index, double value) {
    char path[64];
    int peer = (rank + rank_count - 1) % rank_count;
    sprintf(path, "rank.%d.txt", rank);
    FILE *file = fopen(path, "a");
    check(file && fprintf(file, "%a\n", value) > 0 && !fclose(file), path);
    int shared = open("values.bin", O_RDWR | O_CREAT, 0644);
    check(pwrite(shared, &value, 8, 8 * (output_index * rank_count + rank)) == 8, "values.bin");
    MPI_Barrier(MPI_COMM_WORLD);
    check(pread(shared, &value, 8, 8 * (output_index * rank_count + peer)) == 8, "values.bin");
    sprintf(path, "rank.%d.txt", peer);
    check((file = fopen(path, "r")) && !fseek(file, 0, SEEK_END), path);
    value += ftell(file);
    check(!fclose(file) && !close(shared), path);
    return value;
}

int main(int argc, char **argv) {
    int rank, rank_count;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    long step_count = atol(get_option(argv, "--steps", "100"));
    long output_interval = atol(get_option(argv, "--output-interval", "0"));
    size_t side = atol(get_option(argv, "--block-size", "32")) + 2, plane = side * side;
    size_t factor = rank % 8 == 1 ? atol(get_option(argv, "--large-factor", "1")) : 1;
    size_t cell_count = plane * side * factor;
    size_t changed_count = cell_count * atof(get_option(argv, "--changed-share", "1"));
    double step_seconds = atof(get_option(argv, "--step-seconds", "0")), maximum = 0;
    double *field = malloc(8 * (cell_count + plane)), *end_times = calloc(step_count, 8);

    for (size_t i = 0; i < cell_count; i++) field[i] = (i * (rank + 3)) % 1013 + 1e-9 * i;
    size_t run_length = atol(get_option(argv, "--static-run", "1"));
    for (size_t i = changed_count; i < cell_count; i++) field[i] = field[i - i % run_length];
    sleep_for(atof(get_option(argv, "--setup-seconds", "0")));
    for (long step = 0; step < step_count; step++) {
        MPI_Sendrecv(field, plane, MPI_DOUBLE, (rank + rank_count - 1) % rank_count, 0,
                     field + cell_count, plane, MPI_DOUBLE, (rank + 1) % rank_count, 0,
                     MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        /* A maximum has the same bits in every order of reduction. */
        double value = field[step % plane] + field[cell_count + step % plane];
        MPI_Allreduce(&value, &maximum, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
        for (size_t i = 0; i < changed_count; i++) {
            field[i] = 0.25 * (field[i] + field[i + 1] + field[i + side] + field[i + plane]);
            field[i] += 1e-6 * maximum;
        }
        if (output_interval && step % output_interval == 0)
            field[0] += exchange_through_files(rank, rank_count, step / output_interval, field[1]);
        sleep_for(step_seconds);
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now);
        if (rank == 0) end_times[step] = now.tv_sec + 1e-9 * now.tv_nsec;
    }

    uint64_t own_digest = 0, digest, bits;
    for (size_t i = 0; i < cell_count; i++) {
        memcpy(&bits, &field[i], 8);
        own_digest = (own_digest ^ bits) * 0x100000001b3;
    }
    MPI_Reduce(&own_digest, &digest, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) {
        FILE *file = fopen(get_option(argv, "--timing-file", "timing.json"), "w");
        for (long i = 0; i < step_count; i++)
            fprintf(file, "%s%.6f", i ? ", " : "{\"step_end_times\": [", end_times[i]);
        fputs("]}", file);
        fclose(file);
        printf("%016llx\n", (unsigned long long)digest);
    }
    MPI_Finalize();
    return 0;
}
