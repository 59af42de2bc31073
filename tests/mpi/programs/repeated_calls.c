/* Creates, changes, queries and frees objects in a random order, and hashes all answers.

   Arguments: the number of rounds, and the number of distinct values of each constructor's input.
   The first line of the output depends only on the standard, and the second hashes the handles. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { SLOT_COUNT = 6, CAPACITY = 1 << 14 };

static uint64_t answer_hash, handle_hash, random_state = 1;
static int rank, size, value_count, keyval, source[CAPACITY], target[CAPACITY];
static MPI_Comm grids[2];
static MPI_Group world_group, groups[SLOT_COUNT];
static MPI_Datatype datatypes[SLOT_COUNT];
static MPI_Info info;

static int draw_integer(int count) {
    random_state = random_state * 6364136223846793005u + 1442695040888963407u;
    return (random_state >> 33) % count;
}

static void add_answer(int64_t value) { answer_hash = answer_hash * 1000003 + value; }
static void add_handle(int value) { handle_hash = handle_hash * 1000003 + value; }

static void add_integers(void *input, void *output, int *count, MPI_Datatype *datatype) {
    *(int *)output += *(int *)input;
}

static void multiply_integers(void *input, void *output, int *count, MPI_Datatype *datatype) {
    *(int *)output *= *(int *)input;
}

static void use_group(MPI_Group *group) {
    int result, member = draw_integer(size), other = size - 1 - rank;
    if (*group) MPI_Group_free(group);
    switch (draw_integer(3)) {
    case 0: MPI_Comm_group(grids[draw_integer(2)], group); break;
    case 1: MPI_Group_incl(world_group, 1, &member, group); break;
    default: MPI_Group_excl(world_group, 1, &member, group);
    }
    add_handle(MPI_Group_c2f(*group));
    MPI_Group_size(*group, &result), add_answer(result);
    MPI_Group_rank(*group, &result), add_answer(result);
    MPI_Group_translate_ranks(world_group, 1, &other, *group, &result), add_answer(result);
    MPI_Group_compare(world_group, *group, &result), add_answer(result);
}

static void use_datatype(MPI_Datatype *datatype, int may_change) {
    int value = 1 + draw_integer(value_count), lengths[] = {1, 2}, offsets[] = {value + 1, 0}, result;
    char name[MPI_MAX_OBJECT_NAME];
    void *attribute;
    MPI_Aint lower_bound, extent;
    MPI_Datatype inner;
    MPI_Status status;
    if (*datatype) MPI_Type_free(datatype);
    switch (draw_integer(3)) {
    case 0: MPI_Type_vector(3, 1, value, MPI_INT, datatype); break;
    case 1: MPI_Type_indexed(2, lengths, offsets, MPI_INT, datatype); break;
    default:
        MPI_Type_vector(3, 1, value, MPI_INT, &inner);
        MPI_Type_create_resized(inner, 0, 4 * value, datatype);
        MPI_Type_free(&inner);
    }
    add_handle(MPI_Type_c2f(*datatype));
    MPI_Type_commit(datatype);
    for (int index = 0; index < 2; index++) {
        MPI_Type_get_name(*datatype, name, &result), add_answer(result && !strcmp(name, "halo"));
        MPI_Type_get_attr(*datatype, keyval, &attribute, &result), add_answer(result);
        if (may_change && !draw_integer(20)) MPI_Type_set_name(*datatype, "halo");
        if (may_change && !draw_integer(20)) MPI_Type_set_attr(*datatype, keyval, name);
    }
    MPI_Type_get_extent(*datatype, &lower_bound, &extent), add_answer(extent);
    MPI_Pack_size(draw_integer(1000), *datatype, MPI_COMM_WORLD, &result), add_answer(result);
    MPI_Sendrecv(source, 1, *datatype, (rank + 1) % size, 0, target, 3, MPI_INT,
                 (rank + size - 1) % size, 0, MPI_COMM_WORLD, &status);
    add_answer(target[0]), add_answer(target[2]);
    MPI_Get_elements(&status, *datatype, &result), add_answer(result);
}

static void use_other_objects(int may_change) {
    int result, length, coordinates[2], index = draw_integer(2), values[] = {3, 5};
    char text[16];
    MPI_Op operation;
    MPI_Errhandler handler;
    MPI_Cart_coords(grids[index], draw_integer(size), 2, coordinates), add_answer(coordinates[0]);
    coordinates[index] += draw_integer(200) - 100;
    MPI_Cart_rank(grids[index], coordinates, &result), add_answer(result);
    MPI_Op_create(draw_integer(2) ? add_integers : multiply_integers, 1, &operation);
    add_handle(MPI_Op_c2f(operation));
    MPI_Reduce_local(values, values + 1, 1, MPI_INT, operation), add_answer(values[1]);
    MPI_Op_free(&operation);
    if (may_change && !draw_integer(5)) {
        MPI_Info_set(info, draw_integer(2) ? "a" : "ab", draw_integer(2) ? "1" : "22");
        MPI_Comm_set_errhandler(grids[index], draw_integer(2) ? MPI_ERRORS_RETURN : MPI_ERRORS_ARE_FATAL);
    }
    strcpy(text, draw_integer(2) ? "a" : "ab");
    MPI_Info_get_valuelen(info, text, &length, &result), add_answer(result ? length : -1);
    MPI_Comm_get_errhandler(grids[index], &handler), add_answer(handler == MPI_ERRORS_RETURN);
    MPI_Errhandler_free(&handler);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    value_count = atoi(argv[2]);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_group(MPI_COMM_WORLD, &world_group);
    MPI_Info_create(&info);
    MPI_Type_create_keyval(MPI_TYPE_NULL_COPY_FN, MPI_TYPE_NULL_DELETE_FN, &keyval, NULL);
    MPI_Comm reversed;
    MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &reversed);
    MPI_Cart_create(MPI_COMM_WORLD, 2, (int[]){size, 1}, (int[]){1, 0}, 0, grids);
    MPI_Cart_create(reversed, 2, (int[]){1, size}, (int[]){0, 1}, 0, grids + 1);
    for (int index = 0; index < CAPACITY; index++) source[index] = rank + 7 * index;
    for (int round = atoi(argv[1]); round; round--) {
        use_group(groups + draw_integer(SLOT_COUNT));
        use_datatype(datatypes + draw_integer(SLOT_COUNT), value_count > 1);
        use_other_objects(value_count > 1);
    }
    printf("%d %lx\n%lx\n", rank, answer_hash, handle_hash);
    return MPI_Finalize();
}
