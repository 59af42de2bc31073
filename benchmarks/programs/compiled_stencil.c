/* A smoothing stencil in plain MPI. Each option takes a value:
 *
 *   --block-size     A rank has (size + 2)^3 doubles.
 *   --steps
 *   --timing-file    Gets the time at which each step ended on rank 0. The times roll back with
 *                    the job, so a repeated step has that of its last try.
 *   --static-run     How many consecutive static cells are equal, so that they compress.
 *   --changed-share  The share of a rank's state that each step changes; 1 by default.
 *   --large-factor   Every eighth rank has this many times the state and the work; 1 by default.
 *   --setup-seconds, --step-seconds   Extra sleep. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static const char *get_option(char **argv, const char *name, const char *default_value) {
    while (*argv && strcmp(*argv, name)) argv++;
    return *argv && argv[1] ? argv[1] : default_value;
}

static void sleep_for(double seconds) {
    struct timespec duration = {seconds, 1e9 * (seconds - (long)seconds)};
    if (seconds > 0) nanosleep(&duration, NULL);
}

int main(int argc, char **argv) {
    int rank, rank_count;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    long step_count = atol(get_option(argv, "--steps", "100"));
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
