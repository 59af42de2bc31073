/* Waves on a ring with uneven load, which reports every step as particles.py does.
 *
 * Usage: waves client|marker. The working directory must hold waves.nml and depth.bin.
 */
#include <mpi.h>
#include <netdb.h>
#include <stdint.h>
#include <sys/socket.h>
#include <time.h>

#include "tideover.h"

#define HALO_COUNT 3000
#define DEPTH_COUNT 200000
#define MARKER_INTERVAL 10
#define REQUIRE(condition) \
    if (!(condition)) perror(#condition), MPI_Abort(MPI_COMM_WORLD, 1)

static int rank, rank_count, recorder;
static long step, item_count;
static double *height, *velocity, depth[DEPTH_COUNT];

static uint64_t compute_digest(const double *values, long count) {
    uint64_t digest = count, word;
    for (long index = 0; index < count; index++) {
        memcpy(&word, values + index, sizeof word);
        digest = (digest ^ word ^ digest >> 31) * 0x9E3779B97F4A7C15;
    }
    return digest;
}

static void connect_recorder(void) {
    struct addrinfo hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, *address;
    REQUIRE(getaddrinfo(getenv("AUDIT_HOST"), getenv("AUDIT_PORT"), &hints, &address) == 0);
    recorder = socket(AF_INET, SOCK_STREAM, 0);
    REQUIRE(connect(recorder, address->ai_addr, address->ai_addrlen) == 0);
}

static void send_record(const char *fields) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    dprintf(recorder,
            "{\"rank\": %d, \"step\": %ld, \"host\": \"%s\", \"pid\": %d, \"node_pid\": %d, "
            "\"time\": %ld.%09ld, %s}\n",
            rank, step, getenv("AUDIT_NODE"), getpid(), getpgrp(), now.tv_sec, now.tv_nsec, fields);
}

/* Read (mode "rb") or write (mode "wb") the step and both fields. */
static void transfer_restart(const char *path, const char *mode) {
    FILE *file = fopen(path, mode);
    REQUIRE(file);
    if (mode[0] == 'r') {
        REQUIRE(fread(&step, sizeof step, 1, file) && fread(height, 16 * item_count, 1, file));
    } else {
        REQUIRE(fwrite(&step, sizeof step, 1, file) && fwrite(height, 16 * item_count, 1, file));
    }
    REQUIRE(fclose(file) == 0);
}

/* A barrier that leaves the core to other processes, since MPICH's polls. */
static void wait_for_all_ranks(void) {
    MPI_Request request;
    int is_complete = 0;
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    while (MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE), !is_complete) usleep(1000);
}

static void write_files(FILE *log, double energy) {
    char path[64];
    FILE *file;
    fprintf(log, "%ld %a\n", step, energy);
    if (rank % 3 == 0) {
        snprintf(path, sizeof path, "latest_%d.txt", rank);
        REQUIRE(file = fopen(path, "w"));
        for (int index = 0; index < 2000; index++) fprintf(file, "%ld %a\n", step, height[index]);
        fprintf(file, "%ld .\n", step);
        fclose(file);
    }
    if (step % 90 == 45) {
        snprintf(path, sizeof path, "field_%ld_%d.bin", step, rank);
        REQUIRE(file = fopen(path, "wb"));
        fwrite(height, 8, HALO_COUNT, file);
        fclose(file);
        snprintf(path, sizeof path, "field_%ld_%d.bin", step - 270, rank);
        unlink(path);
    }
}

static void advance(FILE *log, double sleep_seconds) {
    static double sent[HALO_COUNT], received[HALO_COUNT];
    char fields[256];
    double operand, total, energy = 0;
    snprintf(fields, sizeof fields, "\"kind\": \"start\", \"state\": %lu",
             compute_digest(height, 2 * item_count));
    send_record(fields);
    for (long index = 1; index < item_count - 1; index++) {
        double curvature = height[index - 1] - 2 * height[index] + height[index + 1];
        velocity[index] = 0.99 * velocity[index] + 0.4 * depth[index % DEPTH_COUNT] * curvature;
    }
    for (long index = 0; index < item_count; index++) {
        height[index] += velocity[index];
        energy += velocity[index] * velocity[index];
    }
    usleep(sleep_seconds * 1e6);
    wait_for_all_ranks();
    memcpy(sent, height + item_count - HALO_COUNT, sizeof sent);
    MPI_Sendrecv(sent, HALO_COUNT, MPI_DOUBLE, (rank + 1) % rank_count, 0, received, HALO_COUNT,
                 MPI_DOUBLE, (rank + rank_count - 1) % rank_count, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
    /* The first sum is exact, so that it can be recomputed in any order. The second is not. */
    double sums[2] = {operand = (double)(compute_digest(sent, HALO_COUNT) >> 32), energy};
    MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    total = sums[0], energy = sums[1];
    for (int index = 0; index < HALO_COUNT; index++) {
        height[index] = 0.9 * height[index] + 0.1 * received[index];
    }
    height[1 + step % 1000] += 1 / (1 + energy);
    write_files(log, energy);
    printf("rank %d step %ld energy %a\n", rank, step, energy);
    snprintf(fields, sizeof fields,
             "\"kind\": \"end\", \"sent\": %lu, \"received\": %lu, \"operand\": %.1f, "
             "\"total\": %.1f",
             compute_digest(sent, HALO_COUNT), compute_digest(received, HALO_COUNT), operand, total);
    send_record(fields);
    step++;
}

int main(int argument_count, char **arguments) {
    char path[4200];
    const char *directory;
    long seed, step_count, start_step;
    FILE *file, *log;
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    connect_recorder();
    int uses_markers = strcmp(arguments[1], "marker") == 0;
    REQUIRE(file = fopen("waves.nml", "r"));
    REQUIRE(fscanf(file, "seed = %ld steps = %ld start = %ld", &seed, &step_count, &start_step) == 3);
    fclose(file);
    REQUIRE((file = fopen("depth.bin", "rb")) && fread(depth, sizeof depth, 1, file));
    fclose(file);
    int is_large = (rank + seed) % 5 == 0;
    item_count = is_large ? 500000 : 5000;
    REQUIRE(height = calloc(2 * item_count, 8));
    velocity = height + item_count;
    for (long index = 0; index < item_count; index++) {
        height[index] = depth[(index * 7 + rank * 1009 + seed) % DEPTH_COUNT];
    }
    if (uses_markers && start_step > 0) {
        snprintf(path, sizeof path, "restart_%06ld.%d", start_step, rank);
        transfer_restart(path, "rb");
    } else if (!uses_markers && (directory = tideover_get_restart_directory())) {
        snprintf(path, sizeof path, "%s/fields", directory);
        transfer_restart(path, "rb");
    }
    snprintf(path, sizeof path, "log_%d.txt", rank);
    REQUIRE(log = fopen(path, "a"));
    while (step < step_count) {
        advance(log, atof(getenv("AUDIT_STEP_SECONDS")) * (is_large ? 1 : 0.05));
        if (uses_markers && (step % MARKER_INTERVAL == 0 || step == step_count)) {
            snprintf(path, sizeof path, "restart_%06ld.%d", step, rank);
            transfer_restart(path, "wb");
            snprintf(path, sizeof path, "restart_%06ld.%d",
                     (step - 1) / MARKER_INTERVAL * MARKER_INTERVAL, rank);
            unlink(path);
            fflush(log);
            printf("rank %d wrote restart %ld\n", rank, step);
            fflush(stdout);
        } else if (!uses_markers && (directory = tideover_begin_checkpoint(step, step == step_count))) {
            snprintf(path, sizeof path, "%s/fields", directory);
            transfer_restart(path, "wb");
            tideover_end_checkpoint();
        }
    }
    printf("rank %d final %lu\n", rank, compute_digest(height, 2 * item_count));
    fclose(log);
    MPI_Finalize();
    return 0;
}
