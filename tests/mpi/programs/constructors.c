/* Before each call, rank 1 waits until the test has created the file with the call's name. After it,
   rank 0 prints the name if that file does not exist yet. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int rank;

static void begin_call(const char *name) {
    char marker[64];
    snprintf(marker, sizeof marker, "%s.started", name);
    if (!rank) close(creat(marker, 0666));
    while (rank && access(name, F_OK)) usleep(1000);
}

#define CHECK(name, ...) \
    begin_call(#name), MPI_##name(__VA_ARGS__), access(#name, F_OK) && puts(#name)

int main(void) {
    MPI_Comm world = MPI_COMM_WORLD, grid, result;
    MPI_Group group, first;
    rank = atoi(getenv("TIDEOVER_MPI_RANK"));
    CHECK(Init, NULL, NULL);
    MPI_Comm_group(world, &group);
    MPI_Group_incl(group, 1, (int[]){0}, &first);
    CHECK(Comm_dup, world, &result);
    CHECK(Comm_create, world, first, &result);
    CHECK(Comm_create_group, world, group, 0, &result);
    CHECK(Comm_create_from_group, group, "tag", MPI_INFO_NULL, MPI_ERRORS_RETURN, &result);
    CHECK(Cart_create, world, 1, (int[]){2}, (int[]){0}, 0, &grid);
    CHECK(Cart_sub, grid, (int[]){0}, &result);
    CHECK(Graph_create, world, 1, (int[]){0}, (int[]){0}, 0, &result);
    CHECK(Dist_graph_create_adjacent, world, 0, NULL, MPI_UNWEIGHTED, 0, NULL, MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &result);
    MPI_Request request;
    if (!rank) MPI_Comm_idup(world, &result, &request);
    CHECK(Wait, rank ? (MPI_Comm_idup(world, &result, &request), &request) : &request, MPI_STATUS_IGNORE);
    MPI_File file;
    MPI_File_open(world, "data", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    CHECK(File_set_info, file, MPI_INFO_NULL);
    MPI_File_close(&file);
    return MPI_Finalize();
}
