/* Attaches the engine, enters it, waits while the rank is parked, and runs callbacks.

   This code and its variables are in every image, and the engine is in none. So the structures
   here are a stored format: `mpi/data_plane/client.py` declares the same fields. */
#define _GNU_SOURCE
#include "core.h"

#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

enum { CLIENT_VERSION = 1 };
enum { RETURN_RESULT, RUN_CALLBACK, ENTER_AGAIN };
/* Another process cannot wake a futex in private memory, so a parked thread polls. */
enum { PARKED_POLL_NANOSECONDS = 500000 };

typedef int64_t Callback(int64_t, int64_t, int64_t, int64_t, int64_t, int64_t, int64_t, int64_t);

typedef struct {
    int64_t key;
    const char *name;
    int64_t binding;
    const int64_t *arguments;
    int64_t argument_count;
    int64_t stage;
    int64_t result;
    Callback *callback;
    int64_t callback_arguments[8];
    int64_t callback_result;
    int64_t engine_words[16];
} Call;

typedef int64_t Engine(Call *);

/* The supervisor writes `token`, `is_parked` and, at a restore, `engine`. */
typedef struct {
    int64_t token;
    _Atomic int64_t is_parked;
    Engine *_Atomic engine;
    _Atomic int64_t entered_count;
    int64_t (*run_call)(Call *);
} Client;

typedef struct {
    void **slot;
    const char *symbol;
} Import;

typedef struct {
    char *address;
    size_t size;
    char *code_address;
    size_t code_size;
    const Import *imports;
    void *plane;
    Engine *(*attach)(void *plane, Client *client, int64_t control_descriptor);
} Attachment;

static int64_t run_call(Call *call);

static Client client = {.run_call = run_call};
static pthread_mutex_t attach_mutex = PTHREAD_MUTEX_INITIALIZER;
static struct sockaddr_un supervisor_address = {.sun_family = AF_UNIX};
static int64_t rank = -1;

static void abort_attachment(const char *action) {
    fprintf(stderr, "tideover: MPI rank %ld cannot %s: %s\n", (long)rank, action, strerror(errno));
    abort();
}

/* A child has neither the engine's memory nor the other threads. */
__attribute__((visibility("default"))) void MPIX_Reset_after_fork(void) {
    client = (Client){.run_call = run_call};
    attach_mutex = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER;
}

/* Reads the variables before the program can change them. */
__attribute__((constructor)) static void read_environment(void) {
    const char *path = getenv("TIDEOVER_MPI_SOCKET"), *rank_text = getenv("TIDEOVER_MPI_RANK");
    if (rank >= 0 || !path || !rank_text) return;
    strncpy(supervisor_address.sun_path, path, sizeof supervisor_address.sun_path - 1);
    rank = atol(rank_text);
    pthread_atfork(NULL, NULL, MPIX_Reset_after_fork);
}

static int connect_to_supervisor(void) {
    read_environment(); /* Another library's constructor may call MPI first. */
    errno = EINVAL;
    if (rank < 0) abort_attachment("read TIDEOVER_MPI_SOCKET and TIDEOVER_MPI_RANK");
    int control = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
    const struct sockaddr *address = (struct sockaddr *)&supervisor_address;
    int64_t request[] = {CLIENT_VERSION, rank, (int64_t)&client};
    if (control < 0 || TEMP_FAILURE_RETRY(connect(control, address, sizeof supervisor_address)) ||
        TEMP_FAILURE_RETRY(send(control, request, sizeof request, MSG_NOSIGNAL)) < 0)
        abort_attachment("connect to TIDEOVER_MPI_SOCKET");
    return control;
}

static Engine *load_engine(void) {
    int control = connect_to_supervisor(), memory;
    Attachment reply;
    _Alignas(struct cmsghdr) char rights[CMSG_SPACE(sizeof memory)];
    struct iovec part = {&reply, sizeof reply};
    struct msghdr message = {
        .msg_iov = &part, .msg_iovlen = 1, .msg_control = rights, .msg_controllen = sizeof rights};
    errno = ECONNRESET;
    if (TEMP_FAILURE_RETRY(recvmsg(control, &message, MSG_CMSG_CLOEXEC)) != sizeof reply ||
        !CMSG_FIRSTHDR(&message))
        abort_attachment("receive the engine");
    memcpy(&memory, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof memory);
    int protection = PROT_READ | PROT_WRITE;
    if (mmap(reply.address, reply.size, protection, MAP_SHARED | MAP_FIXED, memory, 0) == MAP_FAILED ||
        madvise(reply.address, reply.size, MADV_DONTFORK) ||
        mprotect(reply.code_address, reply.code_size, PROT_READ | PROT_EXEC))
        abort_attachment("map the engine");
    close(memory);
    /* This handle finds the C library's functions too, and none of the program's of equal name. */
    void *library = dlopen("libpthread.so.0", RTLD_LAZY);
    if (!library) abort_attachment("load libpthread.so.0");
    for (const Import *import = reply.imports; import->slot; import++)
        if (!(*import->slot = dlsym(library, import->symbol))) abort_attachment(import->symbol);
    return reply.attach(reply.plane, &client, control);
}

static Engine *attach_engine(void) {
    pthread_mutex_lock(&attach_mutex);
    if (!client.engine) client.engine = load_engine();
    pthread_mutex_unlock(&attach_mutex);
    return client.engine;
}

/* An image is valid only if `is_parked` is set and `entered_count` is 0. A thread then reads
   `engine` again before it uses it. */
static int64_t enter_engine(Call *call) {
    while (client.is_parked) nanosleep(&(struct timespec){.tv_nsec = PARKED_POLL_NANOSECONDS}, NULL);
    int64_t action = ENTER_AGAIN;
    client.entered_count++;
    if (!client.is_parked) {
        Engine *engine = client.engine;
        action = (engine ? engine : attach_engine())(call);
    }
    client.entered_count--;
    return action;
}

static int64_t run_call(Call *call) {
    const int64_t *values = call->callback_arguments;
    for (int64_t action; (action = enter_engine(call)) != RETURN_RESULT;)
        if (action == RUN_CALLBACK)
            call->callback_result = call->callback(
                values[0], values[1], values[2], values[3], values[4], values[5], values[6], values[7]);
    return call->result;
}

int tideover_call(const char *name, int64_t binding, const int64_t *arguments, int argument_count) {
    Call call; /* The engine initialises the other fields at stage 0. */
    call.key = (int64_t)name, call.name = name, call.binding = binding;
    call.arguments = arguments, call.argument_count = argument_count, call.stage = 0;
    return (int)run_call(&call);
}

enum { IDLE_RESULT, ACTIVE_RESULT, NO_WINDOW_RESULT };
enum { MIN_PAUSE_NANOSECONDS = 16000, MAX_PAUSE_NANOSECONDS = 16000000, NO_WINDOW_NANOSECONDS = 50000000 };
enum { MAX_SKIPPED_COUNT = 3 };

static pthread_t progress_thread;
static _Atomic int has_progress_thread;

/* Polls while the program computes. A thread that waits in the engine serves the windows itself,
   but one that only makes short calls does not. The pause is an eighth of the idle time, so that
   a rank that sleeps stays far below the CPU share at which its agent takes it for computing. */
static void *serve_windows(void *unused) {
    for (long pause = MIN_PAUSE_NANOSECONDS, skipped_count = 0; has_progress_thread;) {
        nanosleep(&(struct timespec){.tv_nsec = pause}, NULL);
        int result = IDLE_RESULT;
        if (!client.entered_count || ++skipped_count > MAX_SKIPPED_COUNT)
            result = tideover_call("Serve_windows", 0, NULL, 0), skipped_count = 0;
        if (result == IDLE_RESULT) pause = pause < MAX_PAUSE_NANOSECONDS ? pause + pause / 8 : MAX_PAUSE_NANOSECONDS;
        else pause = result == ACTIVE_RESULT ? MIN_PAUSE_NANOSECONDS : NO_WINDOW_NANOSECONDS;
    }
    return NULL;
}

int tideover_start_progress(void) {
    if (atomic_exchange(&has_progress_thread, 1)) return 0;
    sigset_t all_signals, previous_signals; /* The thread must not get the program's signals. */
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    int error = pthread_create(&progress_thread, NULL, serve_windows, NULL);
    pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
    has_progress_thread = !error;
    return error;
}

void tideover_stop_progress(void) {
    if (atomic_exchange(&has_progress_thread, 0)) pthread_join(progress_thread, NULL);
}
