/* Writes answers in which MPICH and Open MPI differ, or that are easy to get wrong. */
#include <mpi.h>
#include <stdio.h>

static FILE *file;

static void write_dimensions(void) {
    int rank_counts[] = {1, 72, 180, 360, 1152, 1800, 2310, 4620, 9216};
    for (int index = 0; index < 9; index++)
        for (int count = 1; count <= 4; count++) {
            int dims[4] = {0};
            MPI_Dims_create(rank_counts[index], count, dims);
            fprintf(file, "dims %d: %d %d %d %d\n", rank_counts[index], dims[0], dims[1], dims[2], dims[3]);
        }
    int dims[] = {0, 2, 0};
    MPI_Dims_create(2304, 3, dims);
    fprintf(file, "fixed dims %d %d %d\n", dims[0], dims[1], dims[2]);
}

static void write_attributes(void) {
    int keyvals[] = {MPI_HOST, MPI_IO, MPI_WTIME_IS_GLOBAL, MPI_APPNUM, MPI_LASTUSEDCODE}, *value, flag;
    for (int index = 0; index < 5; index++) {
        MPI_Comm_get_attr(MPI_COMM_WORLD, keyvals[index], &value, &flag);
        fprintf(file, "attribute %d: %d %d\n", index, flag, flag ? *value : 0);
    }
}

static void write_types(int rank) {
    MPI_Datatype large_type;
    int size;
    MPI_Type_contiguous(1 << 29, MPI_DOUBLE, &large_type);
    MPI_Type_size(large_type, &size);
    fprintf(file, "size of 4 GiB: %d\n", size);
#if defined(OPEN_MPI)
    MPI_Datatype types[] = {MPI_LOGICAL1, MPI_LOGICAL2, MPI_LOGICAL4, MPI_LOGICAL8, MPI_2COMPLEX, MPI_2DOUBLE_COMPLEX};
#elif MPI_VERSION >= 5
    MPI_Datatype types[] = {MPI_LOGICAL1, MPI_LOGICAL2, MPI_LOGICAL4, MPI_LOGICAL8, MPI_LOGICAL16, MPI_INTEGER16, MPI_REAL2, MPI_COMPLEX4};
#endif
    for (int index = 0; index < sizeof types / sizeof *types; index++) {
        char bytes[64] = {0};
        for (int offset = 0; rank == 0 && offset < 64; offset++) bytes[offset] = 1;
        MPI_Type_size(types[index], &size);
        MPI_Bcast(bytes, 2, types[index], 0, MPI_COMM_WORLD);
        int byte_count = 0;
        while (byte_count < 64 && bytes[byte_count]) byte_count++;
        fprintf(file, "type %d: %d %d\n", index, size, byte_count);
    }
#ifdef OPEN_MPI
    char flags[] = {rank == 0, rank == 1, 0}, results[3];
    MPI_Allreduce(flags, results, 3, MPI_LOGICAL1, MPI_LOR, MPI_COMM_WORLD);
    fprintf(file, "or %d %d %d\n", results[0], results[1], results[2]);
#endif
}

#define WRITE_ERROR_FIELD(name, ...) \
    status = (MPI_Status){.MPI_ERROR = 77, .MPI_TAG = 77}, flag = 0; \
    __VA_ARGS__; \
    MPI_Get_count(&status, MPI_INT, &count); \
    fprintf(file, "%s: error %d, tag %d, count %d\n", name, status.MPI_ERROR, status.MPI_TAG, count);
#define WRITE_AFTER_REQUEST(name, ...) \
    MPI_Irecv(&value, 1, MPI_INT, peer, 5, world, &request); \
    MPI_Send(&peer, 1, MPI_INT, peer, 5, world); \
    WRITE_ERROR_FIELD(name, __VA_ARGS__)

static void write_error_fields(int peer) {
    MPI_Comm world = MPI_COMM_WORLD;
    MPI_Request request, earlier_request;
    MPI_Status status;
    int value, flag, index, count;
    MPI_Send(&peer, 1, MPI_INT, peer, 5, world);
    WRITE_ERROR_FIELD("Probe", MPI_Probe(peer, 5, world, &status))
    WRITE_ERROR_FIELD("Recv", MPI_Recv(&value, 1, MPI_INT, peer, 5, world, &status))
    WRITE_ERROR_FIELD("Sendrecv", MPI_Sendrecv(&peer, 1, MPI_INT, peer, 5, &value, 1, MPI_INT, peer, 5, world, &status))
    WRITE_AFTER_REQUEST("Wait", MPI_Wait(&request, &status))
    MPI_Irecv(&index, 1, MPI_INT, peer, 6, world, &earlier_request);
    MPI_Send(&peer, 1, MPI_INT, peer, 6, world);
    WRITE_AFTER_REQUEST("second Wait", MPI_Wait(&request, MPI_STATUS_IGNORE), MPI_Wait(&earlier_request, &status))
    WRITE_AFTER_REQUEST("Waitall", MPI_Waitall(1, &request, &status))
    WRITE_AFTER_REQUEST("Waitany", MPI_Waitany(1, &request, &index, &status))
    WRITE_AFTER_REQUEST("Waitsome", MPI_Waitsome(1, &request, &count, &index, &status))
    WRITE_AFTER_REQUEST("Test", while (!flag) MPI_Test(&request, &flag, &status))
    WRITE_AFTER_REQUEST("Testall", while (!flag) MPI_Testall(1, &request, &flag, &status))
}

int main(void) {
    int rank;
    char path[32];
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(path, "result.%d", rank);
    file = fopen(path, "w");
    fputs("begin order\nend order\n", file);
    write_dimensions();
    write_attributes();
    write_types(rank);
    for (int step = 0; step < 12; step++) {
        write_error_fields(rank ^ 1);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    fclose(file);
    return MPI_Finalize();
}
