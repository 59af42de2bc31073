/* Rounds of random traffic beyond the windows of flow control. All ranks draw the same numbers.
   Usage: program SEED ROUND_COUNT UNSAFE_ROUND, with at least three ranks. From UNSAFE_ROUND on,
   blocking sends also precede their receives, which needs a library that buffers them. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
enum { MAX_COUNT = 1200, MAX_WORDS = 3 << 19, ROUND_WORDS = 6 << 20, TOKEN_TAG = MAX_COUNT };
typedef struct { int source, destination, word_count, send_mode, receive_mode; uint64_t key, *data; } Message;
static int rank, rank_count, message_count, order[MAX_COUNT];
static uint64_t generator, checksum;
static Message messages[MAX_COUNT];
void pass_gate(void) __attribute__((weak));

static uint64_t draw_number(uint64_t limit) {
    generator = generator * 6364136223846793005u + 1442695040888963407u;
    return (generator >> 24) % limit;
}

static uint64_t *create_data(uint64_t key, long word_count) {
    uint64_t *data = malloc(8 * word_count + 8);
    for (long index = 0; index < word_count; index++) data[index] = key * (index + 1);
    return data;
}

static void verify_data(uint64_t *data, uint64_t key, long word_count) {
    for (long index = 0; index < word_count; index++) {
        if (data[index] != key * (index + 1)) {
            fprintf(stderr, "rank %d: word %ld of %ld is wrong\n", rank, index, word_count);
            exit(1);
        }
    }
    checksum += key * word_count;
    free(data);
}

/* Most messages are between one pair. `order` is that of the receives. */
static void draw_messages(int source, int destination) {
    int kind = draw_number(3), is_shuffled = draw_number(3);
    long total = 0;
    for (message_count = 0; message_count < MAX_COUNT && total < ROUND_WORDS; message_count++) {
        Message *item = &messages[message_count];
        item->source = draw_number(8) ? source : draw_number(rank_count);
        item->destination = draw_number(8) ? destination : draw_number(rank_count);
        int limit = kind == 0 ? 8193 : kind == 1 ? MAX_WORDS : MAX_WORDS >> draw_number(20);
        total += item->word_count = draw_number(limit);
        item->send_mode = draw_number(5), item->receive_mode = draw_number(6);
        item->key = draw_number(1ul << 40);
        int other = is_shuffled ? draw_number(message_count + 1) : message_count;
        order[message_count] = order[other], order[other] = message_count;
        item->data = item->source == rank ? create_data(item->key, item->word_count) : NULL;
    }
}

static void receive_messages(void) {
    static MPI_Request requests[MAX_COUNT];
    static uint64_t *buffers[MAX_COUNT];
    for (int index = 0; index < message_count; index++) {
        int tag = order[index], flag = 0, count;
        Message *item = &messages[tag];
        requests[tag] = MPI_REQUEST_NULL, buffers[tag] = NULL;
        if (item->destination != rank) continue;
        int source = item->key & 1 ? item->source : MPI_ANY_SOURCE, size = item->word_count;
        uint64_t *buffer = buffers[tag] = malloc(8L * size + 8);
        MPI_Status status;
        MPI_Message message;
        if (item->receive_mode == 0) {
            MPI_Mprobe(source, tag, WORLD, &message, &status);
            MPI_Mrecv(buffer, size, MPI_UINT64_T, &message, &status);
        } else if (item->receive_mode == 1) {
            while (!flag) MPI_Iprobe(source, tag, WORLD, &flag, &status);
            MPI_Get_count(&status, MPI_UINT64_T, &count);
            if (count != size) exit(2);
            MPI_Recv(buffer, size, MPI_UINT64_T, source, tag, WORLD, &status);
        } else if (item->receive_mode == 2) {
            MPI_Irecv(buffer, size, MPI_UINT64_T, source, tag, WORLD, &requests[tag]);
            MPI_Cancel(&requests[tag]);
            MPI_Wait(&requests[tag], &status);
            MPI_Test_cancelled(&status, &flag);
            if (flag) MPI_Recv(buffer, size, MPI_UINT64_T, source, tag, WORLD, &status);
        } else if (item->receive_mode == 3) {
            MPI_Recv(buffer, size, MPI_UINT64_T, source, tag, WORLD, &status);
        } else {
            MPI_Irecv(buffer, size, MPI_UINT64_T, source, tag, WORLD, &requests[tag]);
        }
    }
    MPI_Waitall(message_count, requests, MPI_STATUSES_IGNORE);
    for (int tag = 0; tag < message_count; tag++)
        if (buffers[tag]) verify_data(buffers[tag], messages[tag].key, messages[tag].word_count);
}

static void free_messages(void) {
    MPI_Barrier(WORLD);
    for (int tag = 0; tag < message_count; tag++) free(messages[tag].data);
}

/* Each rank reads and writes the window of the next one. */
static void access_window(void) {
    int size = 1 + draw_number(MAX_WORDS), next = (rank + 1) % rank_count;
    uint64_t key = draw_number(1ul << 40), *result = malloc(8L * size);
    uint64_t *memory = create_data(key + rank, size), *update = create_data(key - next, size);
    MPI_Win window;
    MPI_Win_create(memory, 8L * size, 8, MPI_INFO_NULL, WORLD, &window);
    MPI_Win_fence(0, window);
    MPI_Get(result, size, MPI_UINT64_T, next, 0, size, MPI_UINT64_T, window);
    MPI_Win_fence(0, window);
    verify_data(result, key + next, size);
    MPI_Put(update, size, MPI_UINT64_T, next, 0, size, MPI_UINT64_T, window);
    MPI_Win_fence(0, window);
    MPI_Win_free(&window);
    verify_data(memory, key - rank, size);
    free(update);
}

static void run_nonblocking_round(void) {
    static MPI_Request requests[MAX_COUNT];
    for (int tag = 0; tag < message_count; tag++) {
        Message *item = &messages[tag];
        requests[tag] = MPI_REQUEST_NULL;
        if (item->source != rank) continue;
        __auto_type send = item->send_mode == 0 ? MPI_Issend : item->send_mode == 1 ? MPI_Ibsend : MPI_Isend;
        send(item->data, item->word_count, MPI_UINT64_T, item->destination, tag, WORLD, &requests[tag]);
        if (item->send_mode == 2) MPI_Request_free(&requests[tag]);
    }
    int delay = draw_number(4), is_polling = draw_number(2), flag = 0;
    if (pass_gate) pass_gate();
    if (delay == 1) MPI_Barrier(WORLD);
    if (delay == 2) access_window();
    receive_messages();
    while (is_polling && !flag) MPI_Testall(message_count, requests, &flag, MPI_STATUSES_IGNORE);
    MPI_Waitall(message_count, requests, MPI_STATUSES_IGNORE);
}

/* No rank receives before a token has passed all ranks twice, or before a barrier. */
static void run_unsafe_round(void) {
    for (int tag = 0; tag < message_count; tag++) {
        Message *item = &messages[tag];
        if (item->source == rank)
            MPI_Send(item->data, item->word_count, MPI_UINT64_T, item->destination, tag, WORLD);
    }
    int kind = draw_number(3), previous = (rank + rank_count - 1) % rank_count;
    if (kind == 0) MPI_Barrier(WORLD);
    for (int lap = 0; kind && lap < 2; lap++) {
        if (!rank) MPI_Send(NULL, 0, MPI_BYTE, 1, TOKEN_TAG, WORLD);
        if (kind == 2) MPI_Probe(previous, TOKEN_TAG, WORLD, MPI_STATUS_IGNORE);
        MPI_Recv(NULL, 0, MPI_BYTE, previous, TOKEN_TAG, WORLD, MPI_STATUS_IGNORE);
        if (rank) MPI_Send(NULL, 0, MPI_BYTE, (rank + 1) % rank_count, TOKEN_TAG, WORLD);
    }
    receive_messages();
}

/* One rank is late for a series of collectives, in which others can run ahead. */
static void run_collective_round(int root, int late_rank) {
    int kind = draw_number(4), size = 1 + draw_number(MAX_WORDS >> draw_number(9));
    int call_count = size > ROUND_WORDS / 800 ? ROUND_WORDS / 2 / size : 400;
    if (rank == late_rank) usleep(30000);
    for (int index = 0; index < call_count; index++) {
        uint64_t key = draw_number(1ul << 40);
        uint64_t *data = create_data(kind == 0 && rank != root ? 0 : key, size);
        uint64_t *result = malloc(8L * size * (kind == 2 ? rank_count : 1));
        if (kind == 0) MPI_Bcast(data, size, MPI_UINT64_T, root, WORLD);
        if (kind == 1) MPI_Reduce(data, result, size, MPI_UINT64_T, MPI_SUM, root, WORLD);
        if (kind == 2) MPI_Gather(data, size, MPI_UINT64_T, result, size, MPI_UINT64_T, root, WORLD);
        if (kind == 3) MPI_Scan(data, result, size, MPI_UINT64_T, MPI_SUM, WORLD);
        verify_data(data, key, size);
        if (kind == 3 || (kind && rank == root))
            verify_data(result, key * (kind == 1 ? rank_count : kind == 2 ? 1 : rank + 1), size);
        else
            free(result);
    }
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &rank_count);
    int buffer_size = 16 * (ROUND_WORDS + MAX_WORDS);
    MPI_Buffer_attach(malloc(buffer_size), buffer_size);
    generator = atol(argv[1]);
    MPI_Barrier(WORLD);
    for (int round = 0; round < atoi(argv[2]); round++) {
        int source = draw_number(rank_count);
        int destination = (source + 1 + draw_number(rank_count - 1)) % rank_count;
        if (!draw_number(3)) {
            run_collective_round(source, destination);
            continue;
        }
        draw_messages(source, destination);
        if (round >= atoi(argv[3]) && draw_number(2)) run_unsafe_round();
        else run_nonblocking_round();
        free_messages();
    }
    printf("rank %d verified %lx\n", rank, (unsigned long)checksum);
    return MPI_Finalize();
}
