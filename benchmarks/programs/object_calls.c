/* Prints the microseconds of each sequence of calls on MPI's objects, on the slowest rank. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static int rank, size, keyval;
static MPI_Comm grid;
static MPI_Group world_group;

static void check_result(int actual, int expected) {
    if (actual == expected) return;
    fprintf(stderr, "got %d, expected %d\n", actual, expected);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void query_group(int index) {
    MPI_Group group;
    int other = index % size, result;
    MPI_Comm_group(grid, &group);
    MPI_Group_size(group, &result);
    MPI_Group_translate_ranks(group, 1, &other, world_group, &result);
    MPI_Group_free(&group);
    check_result(result, other);
}

static void query_grid(int index) {
    int coordinate, result;
    MPI_Cart_coords(grid, index % size, 1, &coordinate);
    MPI_Cart_rank(grid, &coordinate, &result);
    check_result(result, index % size);
}

static void use_datatype(int stride) {
    MPI_Datatype datatype;
    int source[2] = {stride}, target[2];
    MPI_Type_vector(1, 2, stride, MPI_INT, &datatype);
    MPI_Type_commit(&datatype);
    MPI_Sendrecv(source, 1, datatype, 0, 0, target, 2, MPI_INT, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    MPI_Type_free(&datatype);
    check_result(target[0], stride);
}

static void use_equal_datatypes(int index) { use_datatype(index % 8); }

static void duplicate_communicator(int index) {
    MPI_Comm copy;
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    MPI_Comm_free(&copy);
}

static void use_new_communicator(int index) {
    MPI_Comm copy;
    int own_rank, own_size, sum = 1;
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    MPI_Comm_rank(copy, &own_rank);
    MPI_Comm_size(copy, &own_size);
    MPI_Bcast(&sum, 1, MPI_INT, 0, copy);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, copy);
    MPI_Comm_free(&copy);
    check_result(sum, own_size);
}

/* One round trip to the supervisor. */
static void set_attribute(int index) { MPI_Comm_set_attr(grid, keyval, &keyval); }

static const struct { const char *name; void (*run)(int); } sequences[] = {
    {"group", query_group}, {"grid", query_grid}, {"equal_datatypes", use_equal_datatypes},
    {"new_datatypes", use_datatype}, {"dup_and_free", duplicate_communicator},
    {"new_communicator", use_new_communicator}, {"set_attribute", set_attribute},
};

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_group(MPI_COMM_WORLD, &world_group);
    MPI_Cart_create(MPI_COMM_WORLD, 1, &size, (int[]){1}, 0, &grid);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &keyval, NULL);
    for (size_t kind = 0; kind < sizeof sequences / sizeof *sequences; kind++) {
        int index = 0, count = 8;
        double seconds = 0;
        while (index < count) sequences[kind].run(index++); /* The first calls miss the caches. */
        while (seconds < atof(argv[1])) {
            MPI_Barrier(MPI_COMM_WORLD);
            seconds = MPI_Wtime(), count *= 2;
            for (int end = index + count; index < end; index++) sequences[kind].run(index);
            seconds = MPI_Wtime() - seconds;
            MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
        }
        if (!rank) printf("%s=%.2f\n", sequences[kind].name, 1e6 * seconds / count);
    }
    return MPI_Finalize();
}
