/* Rank 0 reads into its own window and ends the epoch. Rank 1 reads that memory as soon as it
   learns of the end. The test forces the order with files in the working directory. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { CELL_COUNT = 4, ORPHAN_COUNT = 8000 };

static int cells[CELL_COUNT], rank;
static MPI_Win window;
static MPI_Datatype strided_type;

/* Without the progress thread, a rank serves its window only inside its calls. */
int pthread_create(void *thread, void *attributes, void *function, void *argument) { return 0; }

static void create_file(const char *name) { close(creat(name, 0666)); }

static void wait_for_file(const char *name, int serves_window) {
    for (int flag; access(name, F_OK); usleep(1000))
        if (serves_window) MPI_Iprobe(MPI_ANY_SOURCE, 9, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
}

static void read_cells(int target) { MPI_Get(cells, 1, strided_type, target, 0, 2, MPI_INT, window); }

static MPI_Group create_group(int count, const int *ranks) {
    MPI_Group world, group;
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    MPI_Group_incl(world, count, ranks, &group);
    return group;
}

/* With many abandoned requests, the engine rarely scans them for replies to unpack. */
static void end_with_fence(int *result) {
    for (int index = 0, value; !rank && index < ORPHAN_COUNT; index++) {
        MPI_Request request;
        MPI_Irecv(&value, 1, MPI_INT, 0, 0, MPI_COMM_SELF, &request);
        MPI_Request_free(&request);
    }
    MPI_Win_fence(0, window);
    if (!rank) read_cells(1), create_file("started");
    else wait_for_file("continue", 1);
    MPI_Win_fence(0, window);
    if (rank) MPI_Get(result, CELL_COUNT, MPI_INT, 0, 0, CELL_COUNT, MPI_INT, window), create_file("read");
    MPI_Win_fence(0, window);
}

/* Rank 2 has the data, and replies late. */
static void end_with_late_target(int *result, int uses_locks) {
    if (!uses_locks && rank) MPI_Win_post(create_group(1, (int[]){0}), 0, window);
    else if (!uses_locks) MPI_Win_start(create_group(2, (int[]){1, 2}), 0, window);
    else if (!rank) MPI_Win_lock_all(0, window);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        wait_for_file("idle", 1);
        read_cells(2);
        uses_locks ? MPI_Win_unlock_all(window) : MPI_Win_complete(window);
    } else if (rank == 1) {
        if (uses_locks) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window), MPI_Win_unlock(1, window);
        else MPI_Win_wait(window);
        MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
        MPI_Get(result, CELL_COUNT, MPI_INT, 0, 0, CELL_COUNT, MPI_INT, window);
        MPI_Win_unlock(0, window);
        create_file("read");
    } else {
        create_file("idle");
        wait_for_file("continue", 0);
        if (!uses_locks) MPI_Win_wait(window);
    }
}

int main(int count, char **arguments) {
    int result[CELL_COUNT];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int index = 0; index < CELL_COUNT; index++) cells[index] = rank ? 7 : 0;
    MPI_Type_vector(2, 1, 2, MPI_INT, &strided_type);
    MPI_Type_commit(&strided_type);
    MPI_Win_create(cells, sizeof cells, sizeof *cells, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    if (!strcmp(arguments[1], "fence")) end_with_fence(result);
    else end_with_late_target(result, !strcmp(arguments[1], "unlock"));
    MPI_Win_free(&window);
    if (rank == 1) printf("%d %d %d %d", result[0], result[1], result[2], result[3]);
    return MPI_Finalize();
}
