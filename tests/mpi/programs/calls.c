/* Makes every forwarded call, and writes the results' bits to the file result.RANK.
   Objects are created first, so that step boundaries lie between their creation and their use. */
#include <fenv.h>
#include <math.h>
#include <mpi.h>
#ifdef MPI_H_ABI /* The standard ABI has only the new names of the conversions. */
#define MPI_Comm_c2f MPI_Comm_toint
#define MPI_Comm_f2c MPI_Comm_fromint
#define MPI_Type_c2f MPI_Type_toint
#define MPI_Type_f2c MPI_Type_fromint
#endif
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <xmmintrin.h>

enum { LENGTH = 256, LARGE_LENGTH = 3000000 };
struct particle { char kind; double position[2]; int id; };
static FILE *file;
static int rank, size, left, right;
static double input[LENGTH], output[LENGTH], unused[LENGTH];
static MPI_Comm world, reversed, ring, graph, grid;
static MPI_Datatype column, block, indexed, particle_type, pair;
static MPI_Op compensated_sum, concatenation;

static void print_bytes(const char *label, const void *data, size_t byte_count) {
    fprintf(file, "%s ", label);
    for (size_t index = 0; index < byte_count; index++) fprintf(file, "%02x", ((unsigned char *)data)[index]);
    fprintf(file, "\n");
}
#define PRINT(...) do { long fields[] = {__VA_ARGS__}; fprintf(file, "line %d:", __LINE__); \
    for (size_t at = 0; at < sizeof fields / sizeof *fields; at++) fprintf(file, " %ld", fields[at]); \
    fprintf(file, "\n"); } while (0)

/* The order of a sum of these values shows in its last bits. */
static void reset_buffers(void) {
    for (int index = 0; index < LENGTH; index++) {
        input[index] = sin(1.0 + index + 977.0 * rank) * pow(10.0, (index + 3 * rank) % 7);
        output[index] = -index;
    }
}
#define CHECK(call) do { reset_buffers(); call; print_bytes(#call, output, sizeof output); } while (0)
#define CHECK_BOTH(blocking, nonblocking, ...) do { MPI_Request request; CHECK(blocking(__VA_ARGS__)); \
    CHECK((nonblocking(__VA_ARGS__, &request), MPI_Barrier(world), MPI_Wait(&request, MPI_STATUS_IGNORE))); } while (0)

static int normalize_rank(int peer) { return peer == MPI_PROC_NULL ? -10 : peer == MPI_ANY_SOURCE ? -20 : peer; }

static void print_status(MPI_Status *status, MPI_Datatype type) {
    int count, element_count;
    MPI_Get_count(status, type, &count);
    MPI_Get_elements(status, type, &element_count);
    PRINT(normalize_rank(status->MPI_SOURCE), status->MPI_TAG, count, element_count);
}

/* Commutative only in exact arithmetic, so MPICH's ranks get different bits. */
static void add_compensated(void *in, void *inout, int *count, MPI_Datatype *type) {
    if (*type != pair) abort();
    for (double *a = in, *b = inout; a < (double *)in + 2 * *count; a += 2, b += 2) {
        double sum = a[0] + b[0], error = sum - a[0];
        double rest = (b[0] - error) + (a[0] - (sum - error)) + a[1] + b[1];
        b[0] = sum + rest, b[1] = rest - (b[0] - sum);
    }
}

static void concatenate(void *in, void *inout, int *count, MPI_Datatype *type) {
    MPI_Aint lower_bound, extent;
    MPI_Type_get_extent(*type, &lower_bound, &extent); /* A call within a callback. */
    for (int index = 0; index < *count * extent / 8; index += *type == MPI_DOUBLE ? 1 : 4)
        ((double *)inout)[index] = 0.5 * ((double *)in)[index] - ((double *)inout)[index];
}

static int delete_attribute(MPI_Comm comm, int keyval, void *value, void *extra_state) {
    PRINT(comm == MPI_COMM_SELF, (long)value, (long)extra_state);
    return MPI_SUCCESS;
}

static void create_objects(void) {
    int dims[2] = {0, 0}, periods[2] = {1, 0}, zero = 0;
    MPI_Comm_dup(MPI_COMM_WORLD, &world);
    MPI_Comm_split(world, 0, -rank, &reversed);
    MPI_Cart_create(world, 1, &size, &zero, 0, &ring);
    MPI_Dims_create(size, 2, dims);
    MPI_Cart_create(world, 2, dims, periods, 0, &grid);
    MPI_Dist_graph_create_adjacent(world, 1, &left, MPI_UNWEIGHTED, 1, &right, MPI_UNWEIGHTED, MPI_INFO_NULL, 0, &graph);
    MPI_Datatype vector, fields[] = {MPI_CHAR, MPI_DOUBLE, MPI_INT};
    MPI_Type_vector(3, 1, 4, MPI_DOUBLE, &vector);
    MPI_Type_create_resized(vector, 0, 96, &column);
    MPI_Type_free(&vector);
    PRINT(vector == MPI_DATATYPE_NULL, dims[0], dims[1]);
    MPI_Type_create_subarray(2, (int[]){4, 5}, (int[]){2, 3}, (int[]){1, 2}, MPI_ORDER_FORTRAN, MPI_DOUBLE, &block);
    MPI_Type_indexed(3, (int[]){2, 1, 3}, (int[]){9, 0, 4}, MPI_DOUBLE, &indexed);
    MPI_Aint offsets[] = {offsetof(struct particle, kind), offsetof(struct particle, position), offsetof(struct particle, id)};
    MPI_Type_create_struct(3, (int[]){1, 2, 1}, offsets, fields, &particle_type);
    MPI_Type_contiguous(2, MPI_DOUBLE, &pair);
    MPI_Datatype *types[] = {&column, &block, &indexed, &particle_type, &pair};
    for (int index = 0; index < 5; index++) MPI_Type_commit(types[index]);
    MPI_Op_create(add_compensated, 1, &compensated_sum);
    MPI_Op_create(concatenate, 0, &concatenation);
    int keyval;
    MPI_Comm_create_keyval(MPI_COMM_DUP_FN, delete_attribute, &keyval, (void *)7);
    MPI_Comm_set_attr(MPI_COMM_SELF, keyval, (void *)11);
    MPI_Comm_set_attr(reversed, keyval, (void *)12);
    MPI_Comm copy;
    void *value;
    int flag, *tag_bound;
    MPI_Comm_dup(reversed, &copy);
    MPI_Comm_get_attr(copy, keyval, &value, &flag);
    PRINT(flag, (long)value);
    MPI_Comm_free(&copy);
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, &tag_bound, &flag);
    PRINT(copy == MPI_COMM_NULL, flag, *tag_bound >= 32767);
}

static void use_datatypes(void) {
    MPI_Datatype types[9] = {column, block, indexed, particle_type, MPI_DOUBLE_INT};
    MPI_Type_create_hvector(2, 2, 40, MPI_FLOAT, &types[5]);
    MPI_Type_create_hindexed(2, (int[]){1, 2}, (MPI_Aint[]){200, 8}, column, &types[6]);
    MPI_Type_create_indexed_block(2, 3, (int[]){5, 1}, MPI_SHORT, &types[7]);
    MPI_Type_dup(block, &types[8]);
    for (int index = 0; index < 9; index++) {
        int type_size, position = 0, packed_size;
        MPI_Aint bounds[4];
        char packed[1000];
        if (index > 4) MPI_Type_commit(&types[index]);
        MPI_Type_size(types[index], &type_size);
        MPI_Type_get_extent(types[index], bounds, bounds + 1);
        MPI_Type_get_true_extent(types[index], bounds + 2, bounds + 3);
        MPI_Pack_size(2, types[index], world, &packed_size);
        CHECK(MPI_Sendrecv(input, 2, types[index], right, 0, output, 2, types[index], left, 0, world, MPI_STATUS_IGNORE));
        MPI_Pack(input, 2, types[index], packed, sizeof packed, &position, world);
        PRINT(type_size, bounds[0], bounds[1], bounds[2], bounds[3], position, packed_size);
        position = 0;
        CHECK(MPI_Unpack(packed, sizeof packed, &position, output + 1, 2, types[index], world));
    }
    MPI_Status status;
    CHECK(MPI_Sendrecv(input, 7, MPI_DOUBLE, right, 1, output, 2, block, left, 1, world, &status));
    print_status(&status, block);
    MPI_Aint address;
    MPI_Datatype absolute;
    MPI_Get_address(output + 9, &address);
    MPI_Type_create_hindexed_block(1, 3, &address, MPI_DOUBLE, &absolute);
    MPI_Type_commit(&absolute);
    CHECK(MPI_Sendrecv(input, 3, MPI_DOUBLE, right, 1, MPI_BOTTOM, 1, absolute, left, 1, world, &status));
}

static void exchange_messages(void) {
    MPI_Request requests[4];
    MPI_Status statuses[4];
    int flag = 0, index, count, indices[4];
    reset_buffers();
    MPI_Irecv(output, 10, MPI_DOUBLE, MPI_ANY_SOURCE, MPI_ANY_TAG, world, requests);
    MPI_Isend(input, 3, MPI_DOUBLE, right, 5, world, requests + 1);
    MPI_Irecv(output + 20, 10, MPI_DOUBLE, MPI_PROC_NULL, 0, world, requests + 2);
    requests[3] = MPI_REQUEST_NULL;
    MPI_Barrier(world); /* No boundary, since requests are pending. */
    MPI_Waitall(4, requests, statuses);
    print_status(statuses, MPI_DOUBLE), print_status(statuses + 3, MPI_DOUBLE);
    PRINT(requests[0] == MPI_REQUEST_NULL, requests[1] == MPI_REQUEST_NULL);
    MPI_Bsend(input, 5, MPI_DOUBLE, right, 6, world);
    MPI_Barrier(world); /* No boundary, since messages are in flight. */
    MPI_Probe(left, MPI_ANY_TAG, world, statuses), print_status(statuses, MPI_DOUBLE);
    while (!flag) MPI_Iprobe(MPI_ANY_SOURCE, 6, world, &flag, statuses);
    MPI_Recv(output + 30, 9, MPI_DOUBLE, left, 6, world, statuses), print_status(statuses, pair);
    MPI_Recv(output, 9, MPI_DOUBLE, MPI_PROC_NULL, 6, world, statuses), print_status(statuses, MPI_DOUBLE);
    for (int form = 0; form < 6; form++) {
        requests[0] = MPI_REQUEST_NULL;
        MPI_Irecv(output + 40 + 12 * form, 1, column, left, 7, world, requests + 1);
        MPI_Issend(input + form, 3, MPI_DOUBLE, right, 7, world, requests + 2);
        MPI_Isend((void *)4096, 9, MPI_DOUBLE, MPI_PROC_NULL, 7, world, requests + 3);
        int mask = 0;
        while (mask != 14) {
            flag = 1, count = 0;
            if (form == 0) MPI_Waitany(4, requests, &index, statuses);
            if (form == 1) MPI_Testany(4, requests, &index, &flag, MPI_STATUS_IGNORE);
            if (form == 2) MPI_Waitsome(4, requests, &count, indices, statuses);
            if (form == 3) MPI_Testsome(4, requests, &count, indices, MPI_STATUSES_IGNORE);
            if (form == 4) MPI_Testall(4, requests, &flag, statuses), mask = 14 * flag;
            if (form == 5) MPI_Test(requests + (index = __builtin_ctz(~mask & 14)), &flag, statuses);
            if (flag && (form < 2 || form == 5)) mask += 1 << index;
            while (count--) mask += 1 << indices[count];
        }
        MPI_Waitany(4, requests, &index, statuses), MPI_Waitsome(4, requests, &count, indices, statuses);
        PRINT(index == MPI_UNDEFINED, count == MPI_UNDEFINED);
    }
    /* The first wait finds the others complete. Repeated calls are served without decoding. */
    for (int round = 0; round < 4; round++) {
        for (index = 0; index < 4; index++) MPI_Irecv(output + 130 + 4 * index, 4, MPI_DOUBLE, left, index, world, requests + index);
        for (index = 0; index < 5; index++) MPI_Send(input + round + index, 4 - round, MPI_DOUBLE, right, index, world);
        MPI_Recv(output + 150, 4, MPI_DOUBLE, left, 4, world, statuses), print_status(statuses, MPI_DOUBLE);
        MPI_Wait(requests, statuses), MPI_Barrier(world), MPI_Wait(requests + 1, statuses + 1);
        MPI_Waitany(4, requests, &index, statuses + 2), MPI_Testall(1, requests + 3, &flag, statuses + 3);
        for (index = 0; index < 4; index++) print_status(statuses + index, MPI_DOUBLE);
        MPI_Allreduce(output + 130, output + 160, 20, MPI_DOUBLE, MPI_MIN, world);
        MPI_Allreduce(&rank, &count, 1, MPI_INT, MPI_SUM, round % 2 ? world : MPI_COMM_SELF);
        PRINT(count);
        print_bytes("repeated", output + 130, 50 * sizeof *output);
    }
    MPI_Irecv(output, 1, MPI_DOUBLE, left, 99, world, requests);
    MPI_Cancel(requests), MPI_Wait(requests, statuses), MPI_Test_cancelled(statuses, &flag);
    PRINT(flag);
    MPI_Irecv(output + 200, 2, MPI_DOUBLE, left, 8, world, requests);
    MPI_Ssend(input, 2, MPI_DOUBLE, right, 8, world), MPI_Wait(requests, MPI_STATUS_IGNORE);
    print_bytes("messages", output, sizeof output);
    CHECK((output[4] = rank, MPI_Sendrecv_replace(output, 1, indexed, left, 0, right, 0, world, statuses)));
}

/* More data than travels inline, and more deferred calls than the queue holds. */
static void exchange_large_messages(void) {
    double *values, *received = calloc(LARGE_LENGTH, sizeof *received), checksum = 0;
    MPI_Alloc_mem(LARGE_LENGTH * sizeof *values, MPI_INFO_NULL, &values);
    for (int index = 0; index < LARGE_LENGTH; index++) values[index] = index % 1001 + rank;
    MPI_Request requests[200];
    for (int length = LARGE_LENGTH; length >= LARGE_LENGTH / 100; length /= 100) {
        int count = LARGE_LENGTH / length;
        for (int index = 0; index < count; index++) {
            MPI_Irecv(received + index * length, length, MPI_DOUBLE, left, index, world, requests + 2 * index);
            MPI_Isend(values + (count - 1 - index) * length, length, MPI_DOUBLE, right, index, world, requests + 2 * index + 1);
        }
        MPI_Waitall(2 * count, requests, MPI_STATUSES_IGNORE);
        for (int index = 0; index < LARGE_LENGTH; index++) checksum += received[index] * (index % 13);
    }
    MPI_Allreduce(MPI_IN_PLACE, values, 100000, MPI_DOUBLE, MPI_SUM, world);
    PRINT(checksum, values[99999]);
    MPI_Free_mem(values), free(received);
}

static void move_data(MPI_Comm comm) {
    int counts[16], offsets[16], own_counts[16], byte_offsets[16], ones[16], own_rank, root = size - 1;
    MPI_Datatype columns[16], doubles[16];
    MPI_Comm_rank(comm, &own_rank);
    for (int index = 0; index < size; index++) {
        counts[index] = index % 3, offsets[index] = 3 * (size - 1 - index), own_counts[index] = own_rank % 3;
        byte_offsets[index] = 96 * index, ones[index] = 1, columns[index] = column;
    }
    void *root_input = own_rank == root ? MPI_IN_PLACE : input;
    CHECK_BOTH(MPI_Bcast, MPI_Ibcast, own_rank == root ? input : output, 2, block, root, comm);
    CHECK_BOTH(MPI_Gather, MPI_Igather, input, 3, MPI_DOUBLE, output, 1, column, root, comm);
    CHECK_BOTH(MPI_Gather, MPI_Igather, root_input, 3, MPI_DOUBLE, output, 3, MPI_DOUBLE, root, comm);
    CHECK_BOTH(MPI_Gatherv, MPI_Igatherv, input, own_rank % 3, MPI_DOUBLE, output, own_rank ? NULL : counts, offsets, MPI_DOUBLE, 0, comm);
    CHECK_BOTH(MPI_Allgather, MPI_Iallgather, input, 1, column, output, 3, MPI_DOUBLE, comm);
    CHECK_BOTH(MPI_Allgather, MPI_Iallgather, MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, output + own_rank, 2, MPI_DOUBLE, comm);
    CHECK_BOTH(MPI_Allgatherv, MPI_Iallgatherv, input, own_rank % 3, pair, output, counts, offsets, pair, comm);
    CHECK_BOTH(MPI_Scatter, MPI_Iscatter, input, 1, column, output, 3, MPI_DOUBLE, root, comm);
    CHECK_BOTH(MPI_Scatter, MPI_Iscatter, input, 2, MPI_DOUBLE, own_rank ? output : MPI_IN_PLACE, 2, MPI_DOUBLE, 0, comm);
    CHECK_BOTH(MPI_Scatterv, MPI_Iscatterv, input, counts, offsets, MPI_DOUBLE, output, own_rank % 3, MPI_DOUBLE, root, comm);
    CHECK_BOTH(MPI_Alltoall, MPI_Ialltoall, input, 3, MPI_DOUBLE, output, 1, column, comm);
    CHECK_BOTH(MPI_Alltoall, MPI_Ialltoall, MPI_IN_PLACE, 0, MPI_DOUBLE, output + own_rank, 2, MPI_DOUBLE, comm);
    CHECK_BOTH(MPI_Alltoallv, MPI_Ialltoallv, input, counts, offsets, MPI_DOUBLE, output, own_counts, offsets, MPI_DOUBLE, comm);
    for (int index = 0; index < size; index++) counts[index] = 3, doubles[index] = MPI_DOUBLE;
    CHECK_BOTH(MPI_Alltoallw, MPI_Ialltoallw, input, ones, byte_offsets, columns, output, counts, byte_offsets, doubles, comm);
}

static void exchange_with_neighbors(MPI_Comm comm) {
    int counts[] = {3, 3}, ones[] = {1, 1}, offsets[] = {7, 1};
    MPI_Aint byte_offsets[] = {200, 8};
    MPI_Datatype columns[] = {column, column}, doubles[] = {MPI_DOUBLE, MPI_DOUBLE};
    CHECK_BOTH(MPI_Neighbor_allgather, MPI_Ineighbor_allgather, input, 3, MPI_DOUBLE, output, 1, column, comm);
    CHECK_BOTH(MPI_Neighbor_allgatherv, MPI_Ineighbor_allgatherv, input, 3, MPI_DOUBLE, output, counts, offsets, MPI_DOUBLE, comm);
    CHECK_BOTH(MPI_Neighbor_alltoall, MPI_Ineighbor_alltoall, input, 1, column, output, 3, MPI_DOUBLE, comm);
    CHECK_BOTH(MPI_Neighbor_alltoallv, MPI_Ineighbor_alltoallv, input, counts, offsets, MPI_DOUBLE, output, counts, offsets, MPI_DOUBLE, comm);
    CHECK_BOTH(MPI_Neighbor_alltoallw, MPI_Ineighbor_alltoallw, input, ones, byte_offsets, columns, output, counts, byte_offsets, doubles, comm);
}

static void reduce_under_modes(void) {
    unsigned mxcsr = _mm_getcsr();
    int directions[] = {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO, FE_TONEAREST};
    double small[] = {ldexp(1 + rank, -1060), ldexp(rank % 2 ? -1.25 : 1.5, -1022), rank % 2 ? 0.0 : -0.0};
    for (int index = 0; index < 6; index++) {
        if (index < 4) fesetround(directions[index]);
        else _mm_setcsr(mxcsr | (index == 4 ? 0x8000 : 0x8040)); /* FTZ, and then also DAZ. */
        CHECK_BOTH(MPI_Allreduce, MPI_Iallreduce, input, output, 20, MPI_DOUBLE, MPI_SUM, world);
        CHECK(MPI_Reduce(input, output, 20, MPI_DOUBLE, MPI_SUM, 0, world));
        CHECK(MPI_Scan(input, output, 20, MPI_DOUBLE, MPI_PROD, world));
        for (int round = 0; round < 3; round++) CHECK(MPI_Allreduce(small, output, 3, MPI_DOUBLE, MPI_SUM, world));
    }
    _mm_setcsr(mxcsr);
}

/* MPICH changes its algorithm at 512 KiB, and for MPI_Ireduce_scatter_block at as many items. */
static void scatter_large_sums(int total) {
    static double values[600000], results[600000];
    int counts[16], count = total / size + total % 2;
    MPI_Request request;
    for (int index = 0; index < total + size; index++) values[index] = sin(index + 977.0 * rank);
    for (int index = 0; index < size; index++) counts[index] = index ? total / size : total - (size - 1) * (total / size);
#define CHECK_LARGE(...) do { __VA_ARGS__; print_bytes(#__VA_ARGS__, results, 512); } while (0)
    CHECK_LARGE(MPI_Reduce_scatter(values, results, counts, MPI_DOUBLE, MPI_SUM, world));
    CHECK_LARGE(MPI_Ireduce_scatter(values, results, counts, MPI_DOUBLE, MPI_SUM, world, &request), MPI_Wait(&request, MPI_STATUS_IGNORE));
    CHECK_LARGE(MPI_Reduce_scatter_block(values, results, count, MPI_DOUBLE, MPI_SUM, world));
    CHECK_LARGE(MPI_Ireduce_scatter_block(values, results, count, MPI_DOUBLE, MPI_SUM, world, &request), MPI_Wait(&request, MPI_STATUS_IGNORE));
}

/* The bits between the "order" lines depend on the library's algorithm. */
static void reduce_values(void) {
    struct { MPI_Op op; MPI_Datatype type; } cases[] = {
        {MPI_SUM, MPI_DOUBLE}, {MPI_PROD, MPI_DOUBLE}, {MPI_MAX, MPI_DOUBLE}, {MPI_SUM, MPI_C_DOUBLE_COMPLEX},
        {MPI_SUM, MPI_INT}, {MPI_BXOR, MPI_LONG}, {MPI_MIN, MPI_UNSIGNED_SHORT}, {MPI_LAND, MPI_INT},
        {MPI_MAXLOC, MPI_DOUBLE_INT}, {MPI_MINLOC, MPI_2INT},
        {compensated_sum, pair}, {concatenation, MPI_DOUBLE}, {concatenation, column}};
    fprintf(file, "begin order\n");
    for (size_t index = 0; index < sizeof cases / sizeof *cases; index++) {
        MPI_Op op = cases[index].op;
        MPI_Datatype type = cases[index].type;
        CHECK_BOTH(MPI_Allreduce, MPI_Iallreduce, input, output, 20, type, op, world);
        for (int root = 0; root < size; root += 2)
            CHECK_BOTH(MPI_Reduce, MPI_Ireduce, input, output, 20, type, op, root, world);
        CHECK_BOTH(MPI_Scan, MPI_Iscan, input, output, 20, type, op, reversed);
        CHECK_BOTH(MPI_Exscan, MPI_Iexscan, input, rank ? output : unused, 20, type, op, world);
        CHECK(MPI_Reduce_local(input, output, 20, type, op));
        CHECK((memcpy(output, input, sizeof input), MPI_Allreduce(MPI_IN_PLACE, output, 20, type, op, reversed)));
    }
    for (int index = 0; index < 4; index++) {
        double values[] = {rank % 2 ? 0.0 : -0.0, rank == index ? NAN : rank, 1.0};
        CHECK(MPI_Allreduce(values + index / 2, output, 1, MPI_DOUBLE, index % 2 ? MPI_MAX : MPI_MIN, world));
    }
    int counts[16];
    for (int index = 0; index < size; index++) counts[index] = index % 3 * 5;
    CHECK_BOTH(MPI_Reduce_scatter, MPI_Ireduce_scatter, input, output, counts, MPI_DOUBLE, MPI_SUM, world);
    CHECK_BOTH(MPI_Reduce_scatter_block, MPI_Ireduce_scatter_block, input, output, 9, pair, compensated_sum, world);
    CHECK((memcpy(output, input, sizeof input), MPI_Reduce_scatter_block(MPI_IN_PLACE, output, 9, MPI_DOUBLE, MPI_SUM, world),
           memset(output + 9, 0, 8 * (LENGTH - 9))));
    for (int total = 65535; total < 65538; total++) scatter_large_sums(total);
    scatter_large_sums(524287), scatter_large_sums(524288);
    reduce_under_modes();
    fprintf(file, "end order\n");
    CHECK_BOTH(MPI_Reduce_scatter, MPI_Ireduce_scatter, input, output, counts, MPI_LONG, MPI_BXOR, world);
    CHECK_BOTH(MPI_Reduce_scatter_block, MPI_Ireduce_scatter_block, input, output, 2, MPI_DOUBLE, MPI_MAX, world);
    CHECK(MPI_Allreduce(input, output, 0, MPI_DOUBLE, MPI_SUM, world));
}

static void use_groups(void) {
    MPI_Group all, even, odd, joined, empty, first;
    MPI_Comm comm, row;
    int values[8] = {0}, zero = 0, length;
    MPI_Comm_group(world, &all);
    MPI_Group_range_incl(all, 1, (int[][3]){{0, size - 1, 2}}, &even);
    MPI_Group_difference(all, even, &odd), MPI_Group_union(odd, even, &joined);
    MPI_Group_intersection(odd, even, &empty), MPI_Group_incl(joined, 1, &zero, &first);
    MPI_Group_size(odd, values), MPI_Group_rank(odd, values + 1), MPI_Group_compare(all, joined, values + 2);
    MPI_Group_translate_ranks(all, 2, (int[]){0, MPI_PROC_NULL}, joined, values + 3);
    MPI_Group_size(empty, values + 5), MPI_Comm_compare(world, reversed, values + 6);
    PRINT(values[0], values[1], values[2], values[3], normalize_rank(values[4]), values[5], values[6]);
    for (int round = 0; round < 2; round++) { /* The second communicator gets the first one's handle. */
        MPI_Comm_split(world, rank * round, -rank, &comm);
        for (int repeat = 0; repeat < 3; repeat++) {
            MPI_Comm_rank(comm, values), MPI_Comm_size(comm, values + 1);
            MPI_Allreduce(&rank, values + 2, 1, MPI_INT, MPI_SUM, comm);
        }
        PRINT(values[0], values[1], values[2]);
        MPI_Comm_free(&comm);
    }
    MPI_Comm_create(world, first, &comm);
    PRINT(comm == MPI_COMM_NULL);
    if (rank % 2 == 0) {
        MPI_Comm_create_group(world, even, 3, &comm);
        CHECK(MPI_Allgather(input, 1, MPI_DOUBLE, output, 1, MPI_DOUBLE, comm));
    }
    MPI_Group_free(&even);
    MPI_Cart_get(grid, 2, values, values + 2, values + 4), MPI_Cart_rank(grid, values + 4, values + 6);
    PRINT(values[0], values[1], values[2], values[3], values[4], values[5], values[6], even == MPI_GROUP_NULL);
    MPI_Cart_shift(grid, 1, 1, values, values + 1), MPI_Cart_coords(grid, size - 1, 2, values + 2);
    MPI_Cart_sub(grid, (int[]){1, 0}, &row), MPI_Comm_size(row, values + 4), MPI_Cartdim_get(row, values + 5);
    MPI_Topo_test(row, values + 6), MPI_Topo_test(graph, values + 7);
    PRINT(normalize_rank(values[0]), normalize_rank(values[1]), values[2], values[3], values[4], values[5]);
    PRINT(values[6] == MPI_CART, values[7] == MPI_DIST_GRAPH);
    MPI_Dist_graph_neighbors_count(graph, values, values + 1, values + 2);
    MPI_Dist_graph_neighbors(graph, 1, values + 3, MPI_UNWEIGHTED, 1, values + 4, MPI_UNWEIGHTED);
    PRINT(values[0], values[1], values[2], values[3], values[4]);
    char name[MPI_MAX_OBJECT_NAME];
    MPI_Comm_set_name(row, "row"), MPI_Barrier(world), MPI_Comm_get_name(row, name, &length);
    print_bytes("name", name, length + 1);
    PRINT(MPI_Comm_f2c(MPI_Comm_c2f(row)) == row, MPI_Type_f2c(MPI_Type_c2f(MPI_INT)) == MPI_INT);
}

int main(int argc, char **argv) {
    int is_initialized, provided, buffer_size;
    static char path[32], attached[4096];
    void *detached;
    MPI_Initialized(&is_initialized);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
    left = (rank + size - 1) % size, right = (rank + 1) % size;
    sprintf(path, "result.%d", rank);
    file = fopen(path, "w");
    PRINT(is_initialized, provided >= MPI_THREAD_FUNNELED, MPI_Wtime() >= 0);
    MPI_Buffer_attach(attached, sizeof attached);
    create_objects();
    MPI_Request persistent[2];
    MPI_Recv_init(output, 2, column, left, 4, world, persistent);
    MPI_Send_init(input, 1, indexed, right, 4, world, persistent + 1);
    void (*parts[])(void) = {use_datatypes, exchange_messages, exchange_large_messages, reduce_values, use_groups};
    for (size_t index = 0; index < sizeof parts / sizeof *parts; index++) {
        MPI_Barrier(world);
        parts[index]();
        MPI_Barrier(world);
        CHECK((MPI_Startall(2, persistent), MPI_Waitall(2, persistent, MPI_STATUSES_IGNORE)));
    }
    move_data(world), move_data(reversed);
    exchange_with_neighbors(ring), exchange_with_neighbors(graph);
    MPI_Request_free(persistent), MPI_Request_free(persistent + 1), MPI_Op_free(&concatenation);
    MPI_Buffer_detach(&detached, &buffer_size);
    MPI_Initialized(&is_initialized);
    PRINT(persistent[0] == MPI_REQUEST_NULL, concatenation == MPI_OP_NULL, detached == attached, buffer_size, is_initialized);
    MPI_Finalize();
    MPI_Finalized(&is_initialized);
    PRINT(is_initialized);
    return fclose(file);
}
