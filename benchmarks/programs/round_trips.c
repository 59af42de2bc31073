/* Steps that wait for round trips, over a state of which half changes.
 *
 * Usage: round_trips MIB_PER_RANK RANDOM_PERCENT STEP_COUNT
 *
 * RANDOM_PERCENT of each page cannot be compressed. Rank 0 prints the end of each step and a digest.
 */
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { PAGE_WORDS = 512, PERIOD = 20, SUM_COUNT = 20, SLEEP_MICROSECONDS = 100000 };

static uint64_t mix(uint64_t first, uint64_t second) {
    uint64_t value = (first ^ (second >> 31)) * 0x9E3779B97F4A7C15u + second + 1;
    return (value ^ (value >> 29)) * 0xBF58476D1CE4E5B9u;
}

static uint64_t change_pages(uint64_t *pages, size_t count, int word_count, uint64_t hash) {
    for (uint64_t *page = pages; page < pages + count * PAGE_WORDS; page += PAGE_WORDS) {
        for (int word = 0; word < word_count; word++) page[word] = mix(page[word] + word, hash);
        hash = mix(hash, page[word_count - 1]);
    }
    return hash;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    size_t page_count = (size_t)atoi(argv[1]) * 256, slice = page_count / 2 / PERIOD;
    int word_count = PAGE_WORDS * atoi(argv[2]) / 100, step_count = atoi(argv[3]), rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    char *memory = calloc(page_count + 1, 4096);
    uint64_t *pages = (uint64_t *)(memory + -(uintptr_t)memory % 4096), sum;
    uint64_t hash = change_pages(pages, page_count, word_count, rank);
    for (int step = 0; step < step_count; step++) {
        for (int index = 0; index < SUM_COUNT; index++) {
            MPI_Allreduce(&hash, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
            hash = mix(hash, sum);
        }
        hash = change_pages(pages + step % PERIOD * slice * PAGE_WORDS, slice, word_count, hash);
        usleep(SLEEP_MICROSECONDS);
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now);
        if (rank == 0) fprintf(stderr, "STEP %.3f\n", now.tv_sec + now.tv_nsec * 1e-9);
    }
    hash = change_pages(pages, page_count, word_count, hash);
    MPI_Allreduce(&hash, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) fprintf(stderr, "DIGEST %016" PRIx64 "\n", sum);
    return MPI_Finalize();
}
