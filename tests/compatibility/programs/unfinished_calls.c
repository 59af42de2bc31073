/* Each pair of ranks has another MPI call unfinished at gate 1, at which only its first rank waits.
 * At gate 0, rank 0 has not called MPI_Init yet. It needs 2 * PAIR_COUNT ranks. */
#include "gate.c"

enum { PAIR_COUNT = 6, COUNT = 40000 };
static double field[COUNT], received[COUNT], sums[COUNT], window_memory[4];

static void wait_at_gate(int index) {
    while (!is_open(index)) usleep(100000);
}

static void run_pair(int index, MPI_Comm pair, MPI_Win window, MPI_File file) {
    int rank;
    MPI_Comm copy;
    MPI_Comm_rank(pair, &rank);
    if (index == 0) {
        MPI_Comm_dup(pair, &copy);
        MPI_Allreduce(field, sums, 3, MPI_DOUBLE, MPI_SUM, copy);
    } else if (index == 1) {
        MPI_Cart_create(pair, 1, (int[]){2}, (int[]){1}, 0, &copy);
        MPI_Comm_split(copy, 0, -rank, &pair);
        MPI_Bcast(field, 5, MPI_DOUBLE, 0, pair);
    } else if (index == 2) {
        MPI_Get(sums, 4, MPI_DOUBLE, 1 - rank, 0, 4, MPI_DOUBLE, window);
        MPI_Win_fence(0, window);
    } else if (index == 3) {
        MPI_File_write_all(file, field, 100, MPI_DOUBLE, MPI_STATUS_IGNORE);
    } else if (index == 4) {
        MPI_Gatherv(field, 2 + rank, MPI_DOUBLE, sums, (int[]){2, 3}, (int[]){0, 2}, MPI_DOUBLE, 0,
                    pair);
        MPI_Allreduce(field, sums + 5, COUNT - 5, MPI_DOUBLE, MPI_SUM, pair);
    } else {
        MPI_Intercomm_create(MPI_COMM_SELF, 0, pair, 1 - rank, 7, &copy);
        MPI_Sendrecv(field, 9, MPI_DOUBLE, 0, 0, sums, 9, MPI_DOUBLE, 0, 0, copy, MPI_STATUS_IGNORE);
    }
}

int main(int argc, char **argv) {
    int rank, size;
    char path[32];
    MPI_Comm pair;
    MPI_Win window;
    MPI_File file;
    MPI_Request requests[2];
    if (atoi(getenv("PMI_RANK")) == 0) wait_at_gate(0);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int index = 0; index < COUNT; index++) field[index] = rank + 1.0 / (1 + index);
    for (int index = 0; index < 4; index++) window_memory[index] = field[index];
    int pair_index = rank % PAIR_COUNT, is_first = rank < PAIR_COUNT;
    MPI_Comm_split(MPI_COMM_WORLD, pair_index, rank, &pair);
    MPI_Win_create(window_memory, sizeof window_memory, 8, MPI_INFO_NULL, pair, &window);
    MPI_Win_fence(0, window);
    sprintf(path, "pair.%d", pair_index);
    MPI_File_open(pair, path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, is_first ? 0 : 1600, MPI_DOUBLE, MPI_DOUBLE, "native", MPI_INFO_NULL);
    MPI_File_write(file, field, 100, MPI_DOUBLE, MPI_STATUS_IGNORE);
    sprintf(path, "rank.%d", rank);
    FILE *output = fopen(path, "a");
    fprintf(output, "start\n");
    fflush(output);
    MPI_Isend(field + 5, COUNT - 5, MPI_DOUBLE, (rank + 1) % size, 1, MPI_COMM_WORLD, requests);
    MPI_Ibarrier(MPI_COMM_WORLD, requests + 1);
    if (is_first) wait_at_gate(1);
    run_pair(pair_index, pair, window, file);
    MPI_Recv(received, COUNT, MPI_DOUBLE, (rank + size - 1) % size, 1, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) wait_at_gate(2);
    MPI_Comm_dup(MPI_COMM_WORLD, &pair);
    MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_DOUBLE, MPI_MAX, pair);
    fwrite(field, sizeof field, 1, output);
    fwrite(received, sizeof received, 1, output);
    fwrite(sums, sizeof sums, 1, output);
    fclose(output);
    MPI_File_close(&file);
    MPI_Win_free(&window);
    MPI_Finalize();
}
