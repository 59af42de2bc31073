/* A model for every release. -DCLIENT uses the client, and -DMARKERS prints restart markers.
 *
 * From step argv[2] on, a step prints "gate" and is slow while the file argv[1] exists. After a
 * migration the model waits at four numbered gates.
 */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#ifdef CLIENT
#include "tideover.h"
#endif

enum { STEP_COUNT = 800 };
void pass_gate(void);
static struct { int step; double value; } state;

static void copy_state(const char *directory, int step, int rank, int is_write) {
    char path[4200];
    sprintf(path, "%s/restart.%d.%d", directory, step, rank);
    FILE *file = fopen(path, is_write ? "w" : "r");
    if (!file || !(is_write ? fwrite(&state, 16, 1, file) : fread(&state, 16, 1, file)))
        MPI_Abort(MPI_COMM_WORLD, 1);
    fclose(file);
}

int main(int argc, char **argv) {
    int rank, start_step;
    double increment, total;
    char path[64];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    FILE *file = fopen("settings.txt", "r");
    if (fscanf(file, "%d %lf", &start_step, &increment) != 2) return 1;
    fclose(file);
    state.value = (1.0 + rank) / 3;
#ifdef CLIENT
    const char *directory = tideover_get_restart_directory();
    if (directory) copy_state(directory, 0, rank, 0);
#else
    if (start_step) copy_state(".", start_step, rank, 0);
#endif
    sprintf(path, "history.%d", rank);
    FILE *history = fopen(path, "a");
    while (state.step < STEP_COUNT) {
        if (state.step >= atoi(argv[2]) && !access(argv[1], F_OK))
            puts("gate"), fflush(stdout), usleep(300000);
        if (state.step >= STEP_COUNT - 40 && state.step % 10 == 0 && getenv("TIDEOVER_MPI_RANK"))
            pass_gate();
        MPI_Allreduce(&state.value, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        state.value += increment + 1 / total;
        fprintf(history, "%d %a\n", ++state.step, total);
#ifdef CLIENT
        if ((directory = tideover_begin_checkpoint(state.step, state.step == STEP_COUNT))) {
            copy_state(directory, 0, rank, 1);
            tideover_end_checkpoint();
        }
#elif defined MARKERS
        if (state.step % 5 == 0) {
            copy_state(".", state.step, rank, 1);
            sprintf(path, "restart.%d.%d", state.step - 5, rank);
            unlink(path);
            fflush(history);
            printf("wrote restart %d\n", state.step);
            fflush(stdout);
        }
#endif
    }
    fclose(history);
    MPI_Finalize();
    return 0;
}
