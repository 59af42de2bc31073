/* Advects a tracer around a ring of ranks. Every step has a halo exchange and a global sum.
 *
 *     advection RESTART_INTERVAL [STOP_STEP]
 *
 * The model reads its velocity from the file `velocity`, and continues from the step in the file
 * `start_step` if there is one. It runs slowly until $CONTROL_DIRECTORY/gate exists, or quickly until
 * STOP_STEP, and then calls that step FINAL_STEP. WITH_TIDEOVER adds the client. $SKIP_FLUSH and
 * $SKIP_APPEND each add a defect.
 */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#ifdef WITH_TIDEOVER
#include "tideover.h"
#endif

enum { CELL_COUNT = 5000, FINAL_STEP = 1000000 };

static int rank, rank_count;
static struct {
    long step;
    double tracer[CELL_COUNT + 1];
} state;

static FILE *open_file(const char *directory, const char *name, const char *mode) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s.%d", directory, name, rank);
    FILE *file = fopen(path, mode);
    if (file == NULL) {
        perror(path);
        MPI_Abort(MPI_COMM_WORLD, 2);
    }
    return file;
}

static void write_restart(const char *directory, const char *name) {
    FILE *file = open_file(directory, name, "wb");
    MPI_Barrier(MPI_COMM_WORLD); /* Hangs unless all ranks write. */
    if (fwrite(&state, sizeof state, 1, file) != 1 || fclose(file)) MPI_Abort(MPI_COMM_WORLD, 3);
}

static void read_restart(const char *directory, const char *name) {
    FILE *file = open_file(directory, name, "rb");
    if (fread(&state, sizeof state, 1, file) != 1 || fclose(file)) MPI_Abort(MPI_COMM_WORLD, 4);
}

static const char *get_restart_name(long step) {
    static char name[64];
    snprintf(name, sizeof name, "restart.%010ld", step);
    return name;
}

static int read_number(const char *path, double *value) {
    FILE *file = fopen(path, "r");
    return file != NULL && fscanf(file, "%lf", value) == 1 && fclose(file) == 0;
}

/* Record the step outside the working directory, and return whether it is the last one. */
static int poll_gate(void) {
    const char *directory = getenv("CONTROL_DIRECTORY");
    char path[4096];
    FILE *trace = open_file(directory, "trace", "a");
    fprintf(trace, "%d %ld\n", (int)getpid(), state.step);
    fclose(trace);
    usleep(20000);
    snprintf(path, sizeof path, "%s/gate", directory);
    int is_open = access(path, F_OK) == 0;
    MPI_Bcast(&is_open, 1, MPI_INT, 0, MPI_COMM_WORLD);
    return is_open;
}

static double advance(double velocity) {
    double *tracer = state.tracer, local_sum = 0, sum;
    MPI_Sendrecv(&tracer[CELL_COUNT], 1, MPI_DOUBLE, (rank + 1) % rank_count, 0, &tracer[0], 1,
                 MPI_DOUBLE, (rank + rank_count - 1) % rank_count, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    for (int i = CELL_COUNT; i > 0; i--) {
        tracer[i] += velocity * (tracer[i - 1] - tracer[i]);
        local_sum += tracer[i] * tracer[i];
    }
    MPI_Allreduce(&local_sum, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    tracer[1] += 100 / sum;
    return sum;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    long restart_interval = atol(argv[1]), stop_step = argc > 2 ? atol(argv[2]) : 0;
    double velocity, start_step, sum = 0;
    if (!read_number("velocity", &velocity)) MPI_Abort(MPI_COMM_WORLD, 5);
    for (int i = 0; i <= CELL_COUNT; i++) state.tracer[i] = 1.0 / (1 + (i * (rank + 3)) % 17);
    if (read_number("start_step", &start_step)) read_restart(".", get_restart_name(start_step));
#ifdef WITH_TIDEOVER
    const char *directory = tideover_get_restart_directory();
    if (directory) read_restart(directory, "state");
#endif
    FILE *history = open_file(".", "history", state.step && !getenv("SKIP_APPEND") ? "a" : "w");
    while (state.step < FINAL_STEP) {
        /* This write follows the marker at once, and belongs to the next step. */
        fprintf(history, "%ld %a\n", state.step, state.tracer[1]);
        if (state.step % restart_interval == 0) fflush(history);
        int is_last = stop_step ? state.step + 1 == stop_step : poll_gate();
        sum = advance(velocity);
        if (rank == 0) printf("step %ld: %a\n", state.step, sum);
        state.step = is_last ? FINAL_STEP : state.step + 1;
        if (is_last || state.step % restart_interval == 0) {
            write_restart(".", get_restart_name(state.step));
            if (!getenv("SKIP_FLUSH")) fflush(history);
            printf("rank %d wrote the restart of step %ld\n", rank, state.step);
        }
#ifdef WITH_TIDEOVER
        if ((directory = tideover_begin_checkpoint(state.step, is_last))) {
            write_restart(directory, "state");
            tideover_end_checkpoint();
        }
#endif
    }
    fclose(history);
    MPI_Finalize();
    return 0;
}
