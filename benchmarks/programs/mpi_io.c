/* Writes and reads tiles of a shared file. Rank 0 prints the MB/s, or the microseconds of a call.

   Arguments: ROW_BYTES ROW_COUNT RECORD_COUNT, and the names of `transfer_tiles` or `make_calls`.
   A record has ROW_COUNT rows of each rank in turn. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { CALL_COUNT = 200 };

static int rank, rank_count, row_bytes, row_count, record_count;
static double start_time;

static double measure_lap(void) {
    MPI_Barrier(MPI_COMM_WORLD);
    double seconds = MPI_Wtime() - start_time;
    start_time += seconds;
    return seconds;
}

static MPI_File open_file(const char *name) {
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_RDWR | MPI_MODE_CREATE, MPI_INFO_NULL, &file);
    return file;
}

/* No two words of a job are equal, so no chunk is deduplicated. */
static void fill_record(uint32_t *words, int size, int record, int seed) {
    for (int index = 0; index < size / 4; index++)
        words[index] = ((index * record_count + record) * rank_count + rank) * 2654435761u + seed;
}

static void transfer_record(MPI_File file, char mode, int is_write, int record, char *data) {
    int size = row_bytes * row_count;
    MPI_Offset position = (MPI_Offset)record * size;
    MPI_Status *status = MPI_STATUS_IGNORE;
    if (mode == 'c' && is_write) MPI_File_write_at_all(file, position, data, size, MPI_BYTE, status);
    else if (mode == 'c') MPI_File_read_at_all(file, position, data, size, MPI_BYTE, status);
    for (int done = 0, step = mode == 'r' ? row_bytes : size; mode != 'c' && done < size; done += step)
        if (is_write) MPI_File_write_at(file, position + done, data + done, step, MPI_BYTE, status);
        else MPI_File_read_at(file, position + done, data + done, step, MPI_BYTE, status);
}

/* `name` is "collective", "independent", or "rows" for a call for each row, as HDF5 makes. */
static void transfer_tiles(const char *name, MPI_Datatype filetype) {
    int size = row_bytes * row_count;
    char *data = malloc(size), *expected = malloc(size);
    MPI_File file = open_file(name);
    MPI_File_set_view(file, rank * row_bytes, MPI_BYTE, filetype, "native", MPI_INFO_NULL);
    measure_lap();
    for (int is_write = 1; is_write >= 0; is_write--) {
        for (int record = 0; record < record_count; record++) {
            fill_record((uint32_t *)(is_write ? data : expected), size, record, *name);
            transfer_record(file, *name, is_write, record, data);
            if (!is_write && memcmp(data, expected, size)) MPI_Abort(MPI_COMM_WORLD, 1);
        }
        MPI_File_sync(file);
        double rate = 1e-6 * size * record_count * rank_count / measure_lap();
        if (!rank) printf("%s %s: %.0f MB/s\n", name, is_write ? "write" : "read", rate);
    }
    MPI_File_close(&file);
    free(data), free(expected);
}

static void make_calls(const char *name, MPI_Datatype filetype) {
    MPI_File file = open_file("calls");
    MPI_Offset value = rank;
    measure_lap();
    for (int index = 0; index < CALL_COUNT; index++) {
        MPI_Offset offset = 8 * (index * rank_count + rank);
        if (!strcmp(name, "open")) MPI_File_close(&file), file = open_file("calls");
        if (!strcmp(name, "set_view")) MPI_File_set_view(file, 0, MPI_BYTE, filetype, "native", MPI_INFO_NULL);
        if (!strcmp(name, "sync")) MPI_File_sync(file);
        if (!strcmp(name, "get_size")) MPI_File_get_size(file, &(MPI_Offset){0});
        if (!strcmp(name, "set_size")) MPI_File_set_size(file, 8 * CALL_COUNT * rank_count + index);
        if (!strcmp(name, "write_at")) MPI_File_write_at(file, offset, &value, 8, MPI_BYTE, MPI_STATUS_IGNORE);
        if (!strcmp(name, "write_at_all")) MPI_File_write_at_all(file, offset, &value, 8, MPI_BYTE, MPI_STATUS_IGNORE);
        if (!strcmp(name, "read_at_all")) MPI_File_read_at_all(file, offset, &value, 8, MPI_BYTE, MPI_STATUS_IGNORE);
    }
    double seconds = measure_lap();
    if (!rank) printf("%s: %.0f us\n", name, 1e6 * seconds / CALL_COUNT);
    MPI_File_close(&file);
}

int main(int argument_count, char **arguments) {
    MPI_Datatype row, filetype;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    row_bytes = atoi(arguments[1]), row_count = atoi(arguments[2]), record_count = atoi(arguments[3]);
    MPI_Type_contiguous(row_bytes, MPI_BYTE, &row);
    MPI_Type_create_resized(row, 0, rank_count * row_bytes, &filetype);
    MPI_Type_commit(&filetype);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    for (int index = 4; index < argument_count; index++) {
        const char *name = arguments[index];
        int has_tiles = !strcmp(name, "collective") || !strcmp(name, "independent") || !strcmp(name, "rows");
        (has_tiles ? transfer_tiles : make_calls)(name, filetype);
    }
    return MPI_Finalize();
}
