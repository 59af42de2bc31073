/* Has the calls and the writes of MITgcm's baroclinic gyre with tiles of 31 x 31.

       logging_solver STEP_COUNT LOG_BYTES

   A step computes for about 4 ms, makes 60 iterations of a solver, and adds LOG_BYTES to the rank's
   log, which has gfortran's buffer of 8 KB. Rank 0 prints the times of the steps after the first
   fifth, the context switches per step of the rank that has the most, and a digest. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>

enum { TILE_SIZE = 31, FIELD_SIZE = 1024, ITERATION_COUNT = 60, LOG_BUFFER_SIZE = 8192 };

static double field[FIELD_SIZE];
static int rank, rank_count;

static double compute(int sweep_count) {
    double total = 0;
    for (int sweep = 0; sweep < sweep_count; sweep++)
        for (int index = 0; index < FIELD_SIZE; index++)
            total += field[index] = 3.9 * field[index] * (1 - field[index]);
    return total / sweep_count / FIELD_SIZE;
}

static void exchange_halos(int distance) {
    int peers[] = {(rank + distance) % rank_count, (rank + rank_count - distance % rank_count) % rank_count};
    double halos[2][TILE_SIZE];
    MPI_Request requests[2];
    for (int side = 0; side < 2; side++)
        MPI_Isend(field + side * TILE_SIZE, TILE_SIZE, MPI_DOUBLE, peers[side], side, MPI_COMM_WORLD, requests + side);
    for (int side = 0; side < 2; side++)
        MPI_Recv(halos[side], TILE_SIZE, MPI_DOUBLE, peers[1 - side], side, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    for (int index = 0; index < TILE_SIZE; index++) field[index] = (halos[0][index] + halos[1][index]) / 2;
}

static int compare_times(const void *first, const void *second) {
    return (*(double *)first > *(double *)second) - (*(double *)first < *(double *)second);
}

int main(int argument_count, char **arguments) {
    static char log_buffer[LOG_BUFFER_SIZE], name[32];
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    int step_count = atoi(arguments[1]), first_step = step_count / 5, timed_count = step_count - first_step;
    sprintf(name, "log.%d", rank);
    FILE *log = fopen(name, "w");
    setvbuf(log, log_buffer, _IOFBF, sizeof log_buffer);
    for (int index = 0; index < FIELD_SIZE; index++) field[index] = (index + rank + 1.0) / (FIELD_SIZE + rank_count + 1);
    double *times = calloc(step_count, sizeof *times), total_seconds = 0, sum = 0;
    struct rusage first_usage, usage;
    for (int step = 0; step < step_count; step++) {
        if (step == first_step) getrusage(RUSAGE_SELF, &first_usage);
        double start_time = MPI_Wtime();
        compute(4000);
        for (int index = 0; index < 3 * ITERATION_COUNT; index++) {
            double value = compute(3);
            exchange_halos(index % 2 ? 8 : 1);
            MPI_Allreduce(&value, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        }
        fprintf(log, "%*d\n", atoi(arguments[2]), step);
        MPI_Barrier(MPI_COMM_WORLD);
        times[step] = 1e3 * (MPI_Wtime() - start_time);
        total_seconds += step < first_step ? 0 : times[step] / 1e3;
    }
    getrusage(RUSAGE_SELF, &usage);
    long switches[] = {usage.ru_nvcsw - first_usage.ru_nvcsw, usage.ru_nivcsw - first_usage.ru_nivcsw};
    MPI_Allreduce(MPI_IN_PLACE, switches, 2, MPI_LONG, MPI_MAX, MPI_COMM_WORLD);
    qsort(times += first_step, timed_count, sizeof *times, compare_times);
    if (!rank)
        printf("ms: mean %.2f median %.2f 90%% %.2f 99%% %.2f; sleeps %.1f preemptions %.1f; %a\n",
               1e3 * total_seconds / timed_count, times[timed_count / 2], times[timed_count * 9 / 10],
               times[timed_count * 99 / 100], (double)switches[0] / timed_count, (double)switches[1] / timed_count, field[0]);
    fclose(log);
    return MPI_Finalize();
}
