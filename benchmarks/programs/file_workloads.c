/* Runs the workloads NAME:COUNT of its arguments in order. Rank 0 prints the seconds of each.

   own      COUNT MiB in a file for each rank         create  COUNT small files for each rank
   slabs    COUNT MiB, contiguous, of one file        list    rank 0 lists those files
   rows     COUNT MiB, in rows between other ranks'   steps   short steps until STOP exists
   strided  the same rows, with MPI_File_write_all

   These use small calls, and check what they read:
   records  COUNT MiB for each rank, each 8 KB read and then written, as by NetCDF
   scatter  COUNT MiB for each rank, in rows in a scattered order, written and read
   tiles    COUNT MiB for each rank, as rows of 2D tiles of one file
   retiles  reads the tiles of another rank
   reread   all ranks read the first COUNT MiB of rank 0's records */
#include <dirent.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { BLOCK_BYTES = 1 << 20, ROW_BYTES = 512, ROW_COUNT = BLOCK_BYTES / ROW_BYTES };
enum { RECORD_BYTES = 8192, TILE_ROW_COUNT = 60 };

static int rank, rank_count;
static uint64_t block[BLOCK_BYTES / 8], block_count;

static void check(int is_true, const char *name) {
    if (!is_true) perror(name), MPI_Abort(MPI_COMM_WORLD, 1);
}

/* No two rows of a job are equal, so none is deduplicated. */
static void renew_block(void) {
    for (int row = 0; row < ROW_COUNT; row++)
        block[row * ROW_BYTES / 8] = (block_count * rank_count + rank) * ROW_COUNT + row;
    block_count++;
}

static void write_blocks(const char *path, long count, long first_index, int has_rows) {
    int descriptor = open(path, O_WRONLY | O_CREAT, 0644), size = has_rows ? ROW_BYTES : BLOCK_BYTES;
    check(descriptor >= 0, path);
    for (long index = 0; index < count * (BLOCK_BYTES / size); index++) {
        long start = index * size % BLOCK_BYTES;
        if (!start) renew_block();
        off_t offset = (has_rows ? index * rank_count + rank : first_index + index) * size;
        check(pwrite(descriptor, (char *)block + start, size, offset) == size, path);
    }
    check(!close(descriptor), path);
}

static void write_collectively(long count) {
    MPI_File file;
    MPI_Datatype row, filetype;
    MPI_Type_contiguous(ROW_BYTES, MPI_BYTE, &row);
    MPI_Type_create_resized(row, 0, rank_count * ROW_BYTES, &filetype);
    MPI_Type_commit(&filetype);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, "strided", MPI_MODE_WRONLY | MPI_MODE_CREATE, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, rank * ROW_BYTES, MPI_BYTE, filetype, "native", MPI_INFO_NULL);
    while (count--) {
        renew_block();
        MPI_File_write_all(file, block, BLOCK_BYTES, MPI_BYTE, MPI_STATUS_IGNORE);
    }
    MPI_File_close(&file);
}

static void transfer_range(int descriptor, off_t offset, int size, uint64_t label, int is_read) {
    static uint64_t data[BLOCK_BYTES / 8];
    block[0] = offset, block[size / 8 - 1] = label;
    if (is_read) check(pread(descriptor, data, size, offset) == size && !memcmp(data, block, size), "read");
    else check(pwrite(descriptor, block, size, offset) == size, "write");
    block[size / 8 - 1] = 0;
}

static int open_file(const char *name, int owner, int flags) {
    char path[32];
    sprintf(path, "%s.%d", name, owner);
    int descriptor = open(path, flags, 0644);
    check(descriptor >= 0, path);
    memset(block, 0, RECORD_BYTES);
    return descriptor;
}

static void transfer_records(long count, int is_read) {
    char data[RECORD_BYTES];
    int owner = is_read ? 0 : rank, descriptor = open_file("records", owner, is_read ? O_RDONLY : O_RDWR | O_CREAT);
    for (off_t offset = 0; offset < count * BLOCK_BYTES; offset += RECORD_BYTES) {
        check(is_read || !pread(descriptor, data, RECORD_BYTES, offset), "records");
        transfer_range(descriptor, offset, RECORD_BYTES, owner, is_read);
    }
    check(!close(descriptor), "records");
}

static void scatter_rows(long count) {
    int descriptor = open_file("scatter", rank, O_RDWR | O_CREAT);
    for (int is_read = 0; is_read < 2; is_read++)
        for (long index = 0; index < count * ROW_COUNT; index++)
            transfer_range(descriptor, index * 7919 % (count * ROW_COUNT) * ROW_BYTES, ROW_BYTES, rank, is_read);
    check(!close(descriptor), "scatter");
}

/* Each row of the file has the tiles of several nodes. */
static void transfer_tiles(long count, int is_read) {
    int descriptor = open_file("tiles", 0, O_RDWR | O_CREAT), sizes[2] = {0, 0};
    int owner = (rank + is_read) % rank_count;
    MPI_Dims_create(rank_count, 2, sizes);
    for (long index = 0; index < count * ROW_COUNT; index++) {
        long row = (index / TILE_ROW_COUNT * sizes[0] + owner % sizes[0]) * TILE_ROW_COUNT + index % TILE_ROW_COUNT;
        transfer_range(descriptor, (row * sizes[1] + owner / sizes[0]) * ROW_BYTES, ROW_BYTES, owner, is_read);
    }
    check(!close(descriptor), "tiles");
}

static void create_files(long count) {
    char path[64];
    for (long index = 0; index < count; index++) {
        int size = sprintf(path, "files/%d.%ld", rank, index);
        int descriptor = open(path, O_WRONLY | O_CREAT, 0644);
        check(descriptor >= 0 && write(descriptor, path, size) == size && !close(descriptor), path);
    }
}

static void list_files(long count) {
    DIR *directory = opendir("files");
    long entry_count = 0;
    while (readdir(directory)) entry_count++;
    check(entry_count == count * rank_count + 2 && !closedir(directory), "files");
}

/* Prints each step that is far longer than its sleep. */
static void run_steps(void) {
    if (!rank) puts("stepping"), fflush(stdout);
    for (int has_ended = 0; !has_ended;) {
        double start_time = MPI_Wtime();
        usleep(10000);
        has_ended = !rank && !access("STOP", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &has_ended, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        double seconds = MPI_Wtime() - start_time;
        if (!rank && seconds > 0.03) printf("pause %f\n", seconds - 0.01), fflush(stdout);
    }
}

int main(int argument_count, char **arguments) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    for (int index = 0; index < BLOCK_BYTES / 8; index++) block[index] = (uint64_t)random() << 33 ^ random();
    if (!rank) mkdir("files", 0755);
    for (int index = 1; index < argument_count; index++) {
        char name[16], path[32];
        long count = 0;
        sscanf(arguments[index], "%15[a-z]:%ld", name, &count);
        sprintf(path, "own.%d", rank);
        MPI_Barrier(MPI_COMM_WORLD);
        double start_time = MPI_Wtime();
        if (!strcmp(name, "own")) write_blocks(path, count, 0, 0);
        if (!strcmp(name, "slabs")) write_blocks(name, count, rank * count, 0);
        if (!strcmp(name, "rows")) write_blocks(name, count, 0, 1);
        if (!strcmp(name, "strided")) write_collectively(count);
        if (!strcmp(name, "records") || !strcmp(name, "reread")) transfer_records(count, !strcmp(name, "reread"));
        if (!strcmp(name, "scatter")) scatter_rows(count);
        if (!strcmp(name, "tiles") || !strcmp(name, "retiles")) transfer_tiles(count, !strcmp(name, "retiles"));
        if (!strcmp(name, "create")) create_files(count);
        if (!strcmp(name, "list") && !rank) list_files(count);
        if (!strcmp(name, "steps")) run_steps();
        MPI_Barrier(MPI_COMM_WORLD);
        if (!rank) printf("%s %f\n", name, MPI_Wtime() - start_time), fflush(stdout);
    }
    return MPI_Finalize();
}
