/* Replaces the model's MPI library. It copies each call's arguments into the channel, and
   executes the server's commands. entry_points.h is generated from routines.py. */
#define _GNU_SOURCE
#include "client.h"

#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define CHANNEL ((char *)CHANNEL_ADDRESS)
#define HEADER ((long *)CHANNEL_ADDRESS)
#define ROUND_TO_WORD(size) (((size) + 7) & -8L)

/* gfortran's array descriptor, which MPICH's mpi_f08 passes for a choice buffer. */
struct descriptor {
    char *address;
    long offset, item_size;
    int version;
    signed char rank, type;
    short attribute;
    long span;
    struct { long stride, lower_bound, upper_bound; } axes[];
};

/* `section` is set for an array section with gaps. */
struct buffer {
    char *address;
    const struct descriptor *section;
};

/* The special addresses of each ABI. An executable's own definitions take precedence. */
#if IS_OPEN_MPI
typedef long handle_t;
struct predefined { int handle, size; };
EXPORT int mpi_fortran_bottom_, mpi_fortran_in_place_, mpi_fortran_status_ignore_[6],
    mpi_fortran_statuses_ignore_[6], mpi_fortran_unweighted_, mpi_fortran_weights_empty_;
#define IS_IN_PLACE(p) ((p) == (void *)1 || (p) == &mpi_fortran_in_place_)
#define IS_BOTTOM(p) ((p) == &mpi_fortran_bottom_)
#define IS_IGNORED(p) ((p) == mpi_fortran_status_ignore_ || (p) == mpi_fortran_statuses_ignore_)
#define IS_UNWEIGHTED(p) ((p) == (void *)2 || (p) == &mpi_fortran_unweighted_)
#else
typedef int handle_t;
EXPORT int mpipriv1_[7], mpipriv2_[6], mpifcmb5_, MPIR_F08_MPI_BOTTOM, MPIR_F08_MPI_IN_PLACE,
    MPIR_F08_MPI_STATUS_IGNORE_OBJ[5], MPIR_F08_MPI_STATUSES_IGNORE_OBJ[5],
    __mpi_f08_link_constants_MOD_mpi_unweighted[1],
    __mpi_f08_link_constants_MOD_mpi_weights_empty[1];
EXPORT int *const MPI_UNWEIGHTED = (int *)ADDRESS_UNWEIGHTED, *const MPI_WEIGHTS_EMPTY = (int *)8;
#define IS_IN_PLACE(p) ((p) == (void *)-1 || (p) == mpipriv1_ + 1 || (p) == &MPIR_F08_MPI_IN_PLACE)
#define IS_BOTTOM(p) ((p) == mpipriv1_ || (p) == &MPIR_F08_MPI_BOTTOM)
#define IS_IGNORED(p) ((p) == (void *)1 || (p) == mpipriv1_ + 2 || (p) == mpipriv2_ || \
    (p) == MPIR_F08_MPI_STATUS_IGNORE_OBJ || (p) == MPIR_F08_MPI_STATUSES_IGNORE_OBJ)
#define IS_UNWEIGHTED(p) ((p) == &mpifcmb5_ || (p) == __mpi_f08_link_constants_MOD_mpi_unweighted)
#endif

static long get_null_request(int binding);
static long get_dense_size(long type); /* 0 unless the datatype is predefined and has no gaps. */
static void publish_constants(void), attach_channel(void);

/* Threads may make local calls such as MPI_Comm_rank at once. A callback nests calls. */
static void *lock_owner;
static int lock_depth;
static long request_count, start_seconds;

static long get_handle_size(int binding) { return binding == BINDING_C ? sizeof(handle_t) : 4; }

static long load_handle(int binding, const void *array, long index) {
    return binding == BINDING_C ? ((handle_t *)array)[index] : ((int *)array)[index];
}

static void store_handle(int binding, void *array, long index, long handle) {
    if (binding == BINDING_C) ((handle_t *)array)[index] = handle;
    else ((int *)array)[index] = handle;
}

static struct buffer convert_address(void *address) {
    if (IS_IN_PLACE(address)) address = (void *)ADDRESS_IN_PLACE;
    return (struct buffer){IS_BOTTOM(address) ? 0 : address, 0};
}

__attribute__((unused)) static struct buffer convert_descriptor(const struct descriptor *array) {
    struct buffer buffer = convert_address(array->address);
    long dense_stride = array->item_size;
    for (int axis = 0; axis < array->rank; axis++) {
        long count = array->axes[axis].upper_bound - array->axes[axis].lower_bound + 1;
        /* The last axis of an assumed-size array has a negative count. */
        if (count > 1 && array->axes[axis].stride * array->span != dense_stride)
            buffer.section = array;
        dense_stride *= count;
    }
    if (!dense_stride) buffer.section = 0;
    return buffer;
}

static long *begin_record(long opcode, long binding, long word_count) {
    void *thread = __builtin_thread_pointer(), *owner;
    while (owner = 0, !__atomic_compare_exchange_n(&lock_owner, &owner, thread, 0,
                          __ATOMIC_ACQUIRE, __ATOMIC_RELAXED) && owner != thread)
        sched_yield();
    lock_depth++;
    long *record = (long *)(CHANNEL + HEADER[QUEUE_END_WORD]);
    record[0] = 2 * opcode + binding;
    record[1] = 8 * (2 + word_count);
    return record;
}

/* Returns the offset of the copy in the channel, or 0 if the server must fetch the data. */
static long append_data(long *record, const void *data, long size) {
    if (size < 0 || size > INLINE_LIMIT_BYTES) return 0;
    char *copy = (char *)record + record[1];
    memcpy(copy, data, size);
    record[1] += ROUND_TO_WORD(size);
    return copy - CHANNEL;
}

/* Returns the negated offset of a section's descriptor, or 0. */
static long append_section(long *record, struct buffer buffer) {
    if (!buffer.section) return 0;
    long size = sizeof *buffer.section + buffer.section->rank * sizeof *buffer.section->axes;
    return -append_data(record, buffer.section, size);
}

static long append_items(long *record, struct buffer buffer, long count, long type) {
    long item_size = get_dense_size(type);
    if (buffer.section || !item_size || ((long)buffer.address <= 0 && count))
        return append_section(record, buffer);
    return append_data(record, buffer.address, count * item_size);
}

/* A request is numbered here, so that its call can be deferred. */
static long create_request(int binding, void *request) {
    long handle = FIRST_CLIENT_REQUEST + request_count++ % CLIENT_REQUEST_COUNT;
    store_handle(binding, request, 0, handle);
    return handle;
}

static long get_record_end(long *record) { return (char *)record - CHANNEL + record[1]; }

static void wait_for_reply(long *record) {
    long word = 1, end = get_record_end(record);
    record[1] |= RECORD_WAITS;
    __atomic_store_n(&HEADER[QUEUE_END_WORD], end, __ATOMIC_RELEASE);
    long size = write(DOORBELL_DESCRIPTOR, &word, sizeof word);
    if (size > 0)
        while ((size = read(REPLY_DESCRIPTOR, &word, 1)) < 0 && errno == EINTR) {}
    if (size <= 0) _exit(EXIT_SERVER_LOST);
}

static void copy_runs(char *base, long run_size, char *packed, const long *data, int is_gather) {
    const long count = data[0], *offsets = (long *)data[1];
    for (long index = 0; index < count; index++, packed += run_size) {
        char *run = base + offsets[index];
        if (run_size == 8) memcpy(is_gather ? packed : run, is_gather ? run : packed, 8);
        else memcpy(is_gather ? packed : run, is_gather ? run : packed, run_size);
    }
}

/* Returns whether the call has ended. */
static int execute_commands(long offset) {
    for (long *next = (long *)(CHANNEL + offset);;) {
        long kind = next[0], size = next[2], *data = next + 4;
        char *address = (char *)next[1], *operand = (char *)next[3];
        next = data;
        switch (kind) {
        case COMMAND_STORE:
            memcpy(address, data, size);
            next += ROUND_TO_WORD(size) / 8;
            break;
        case COMMAND_COPY:
            memcpy(address, operand, size);
            break;
        case COMMAND_GATHER:
        case COMMAND_SCATTER:
            copy_runs(address, size, operand, data, kind == COMMAND_GATHER);
            next += 2;
            break;
        case COMMAND_CALL:
            ((void (*)(long, long, long, long, long, long, long))address)(
                data[0], data[1], data[2], data[3], data[4], data[5], data[6]);
            return 0;
        case COMMAND_HOOK:
            if (tideover_run_hook) tideover_run_hook();
            return 0;
        default:
            return kind == COMMAND_RETURN;
        }
    }
}

/* Returns whether the server has predicted this record. It then need not be sent. */
static int take_offer(const long *record) {
    const long *offer = (long *)(CHANNEL + OFFER_OFFSET);
    if (HEADER[OFFER_WORD] != (char *)record - CHANNEL || record[1] != offer[1] ||
        memcmp(record, offer, record[1]))
        return 0;
    HEADER[OFFER_WORD] = OFFER_TAKEN;
    return execute_commands(OFFER_COMMANDS_OFFSET);
}

static void end_record(long *record, int is_deferred) {
    if (is_deferred && get_record_end(record) < HEAP_OFFSET - QUEUE_RESERVE_BYTES) {
        __atomic_store_n(&HEADER[QUEUE_END_WORD], get_record_end(record), __ATOMIC_RELEASE);
    } else if (!take_offer(record)) {
        int saved_errno = errno;
        for (wait_for_reply(record); !execute_commands(COMMANDS_OFFSET); wait_for_reply(record)) {
            record = begin_record(OPCODE_YIELD, 0, 0);
            lock_depth--;
        }
        errno = saved_errno;
    }
    if (!--lock_depth) __atomic_store_n(&lock_owner, 0, __ATOMIC_RELEASE);
}

static void refuse_call(const char *name) {
    attach_channel();
    long *record = begin_record(OPCODE_REFUSE, 0, 2);
    record[2] = strlen(name);
    record[3] = append_data(record, name, record[2]);
    end_record(record, 0);
}

static void report_float_mode(void) {
    unsigned mxcsr;
    unsigned short control;
    __asm__ volatile("stmxcsr %0; fnstcw %1" : "=m"(mxcsr), "=m"(control));
    long mode = 1L << 32 | (control & X87_MODE_MASK) << 16 | (mxcsr & SSE_MODE_MASK);
    if (HEADER[FLOAT_MODE_WORD] == mode) return;
    long *record = begin_record(OPCODE_FLOAT_MODE, 0, 1);
    record[2] = HEADER[FLOAT_MODE_WORD] = mode;
    end_record(record, 1);
}

/* Maps the channel, and waits for the server. The model's child processes get no client.
   Each routine calls this too, since another library's constructor may run earlier. */
__attribute__((constructor)) static void attach_channel(void) {
    static int has_run;
    if (has_run) return;
    has_run = 1;
    const char *settings = getenv("TIDEOVER_CHANNEL");
    int memory, doorbell, reply, directory, preload_length;
    if (!settings) return;
    sscanf(settings, "%d %d %d %d %d", &memory, &doorbell, &reply, &directory, &preload_length);
    if (mmap(CHANNEL, CHANNEL_SIZE, PROT_READ | PROT_WRITE, MAP_SHARED, memory, 0) != CHANNEL) {
        perror("tideover: the client cannot map its channel");
        _exit(EXIT_SERVER_LOST);
    }
    madvise(CHANNEL, CHANNEL_SIZE, MADV_DONTDUMP);
    close(memory), close(directory);
    /* The copies are above both targets, which the inherited numbers might equal. */
    int doorbell_copy = fcntl(doorbell, F_DUPFD, REPLY_DESCRIPTOR + 1);
    int reply_copy = fcntl(reply, F_DUPFD, REPLY_DESCRIPTOR + 1);
    close(doorbell), close(reply);
    if (dup3(doorbell_copy, DOORBELL_DESCRIPTOR, O_CLOEXEC) < 0 ||
        dup3(reply_copy, REPLY_DESCRIPTOR, O_CLOEXEC) < 0) {
        fputs("tideover: the client needs a limit of 1024 open files (ulimit -n)\n", stderr);
        _exit(EXIT_SERVER_LOST);
    }
    close(doorbell_copy), close(reply_copy);
    const char *other_libraries = getenv("LD_PRELOAD") + preload_length;
    if (*other_libraries) setenv("LD_PRELOAD", other_libraries + 1, 1);
    else unsetenv("LD_PRELOAD");
    unsetenv("TIDEOVER_CHANNEL");
    start_seconds = time(0);
    publish_constants();
    end_record(begin_record(OPCODE_YIELD, 0, 0), 0);
}

/* The shortcuts of routines.py. Each returns whether it has completed the call. */

static long *get_completion(long request) {
    return (long *)(CHANNEL + COMPLETIONS_OFFSET) + 4 * ((unsigned long)request % COMPLETION_SLOT_COUNT);
}

static int try_Waitall(int binding, long count, void *requests, void *statuses) {
    long null_request = get_null_request(binding);
    for (long index = 0; index < count; index++) {
        long request = load_handle(binding, requests, index);
        /* A send's status is undefined, but that of a null request must be written. */
        if (request == null_request ? statuses != 0
                                    : request != COMPLETED_REQUEST && *get_completion(request) != request)
            return 0;
    }
    for (long index = 0; index < count; index++) {
        long request = load_handle(binding, requests, index), *completion = get_completion(request);
        char *status = (char *)statuses + index * STATUS_SIZE;
        if (request == COMPLETED_REQUEST) {
            if (statuses) memset(status, 0, STATUS_SIZE);
        } else if (request != null_request) {
            if (statuses) memcpy(status, completion + 1, STATUS_SIZE);
            *completion = 0;
        }
        store_handle(binding, requests, index, null_request);
    }
    return 1;
}

static int query_comm(long comm, int field, int *value) {
    long *slot = (long *)(CHANNEL + RANKS_OFFSET) + 3 * ((unsigned long)comm % RANK_SLOT_COUNT);
    if (slot[0] != comm || !slot[2]) return 0;
    *value = slot[field];
    return 1;
}

static int try_Comm_rank(int binding, long comm, void *rank) { return query_comm(comm, 1, rank); }

static int try_Comm_size(int binding, long comm, void *size) { return query_comm(comm, 2, size); }

static int try_Wait(int binding, void *request, void *status) {
    int *error = status ? (int *)((char *)status + ERROR_OFFSET) : 0, old_error = error ? *error : 0;
    int is_complete = try_Waitall(binding, 1, request, status);
    if (error) *error = old_error; /* Only MPI_Waitall sets MPI_ERROR. */
    return is_complete;
}

static int try_Get_count(int binding, void *status, long type, void *count) {
    unsigned *fields = status;
    long item_size = get_dense_size(type);
    if (!item_size || !status) return 0;
    long size = IS_OPEN_MPI ? fields[4] | (long)fields[5] << 32 : fields[0] | (long)(fields[1] >> 1) << 32;
    *(int *)count = size / item_size;
    return size % item_size == 0;
}

static int try_Get_address(int binding, struct buffer location, void *address) {
    *(char **)address = location.address;
    return 1;
}

static int try_Address(int binding, struct buffer location, void *address) {
    if (binding == BINDING_C) return try_Get_address(binding, location, address);
    *(int *)address = (long)location.address;
    return 1;
}

static int try_Alloc_mem(int binding, long size, long info, void *address) {
    if (!(*(void **)address = malloc(size ? size : 1))) abort();
    return 1;
}

static int try_Free_mem(int binding, struct buffer memory) {
    free(memory.address);
    return 1;
}

/* As under MPICH, the model's buffers are flushed. The server sees an exit before MPI_Finalize. */
static int try_Abort(int binding, long comm, long error_code) {
    fprintf(stderr, "The model called MPI_Abort with error code %ld.\n", error_code);
    exit(error_code & 255 ? error_code : 1);
}

static int try_Is_thread_main(int binding, void *flag) {
    *(int *)flag = syscall(SYS_gettid) == getpid();
    return 1;
}

/* The real-time clock is the only one that continues on another machine. */
static double get_time(void) {
    struct timespec time;
    attach_channel();
    clock_gettime(CLOCK_REALTIME, &time);
    return (time.tv_sec - start_seconds) + 1e-9 * time.tv_nsec;
}

#include "entry_points.h"
