/* The routines that need no supervisor, and the predefined callbacks. */
#include <stdio.h>
#include <time.h>

extern void _gfortran_flush_i4(int *unit) __attribute__((weak));

/* A program's last lines usually say why it aborts, so they must leave its buffers. */
static int run_Abort(int64_t binding, const int64_t *arguments) {
    fflush(NULL);
    if (_gfortran_flush_i4) _gfortran_flush_i4(NULL);
    return tideover_call("Abort", binding, arguments, 2);
}

/* A fork inherits this and an exec clears it, like the state of a real library. Until it is set,
   the two queries attach no engine, so a serial tool does not become the rank's MPI process. */
static _Atomic int has_called_init;

static int run_Init(int64_t binding, const int64_t *arguments) {
    has_called_init = 1;
    return tideover_call("Init", binding, arguments, 4);
}

static int run_Init_thread(int64_t binding, const int64_t *arguments) {
    has_called_init = 1;
    return tideover_call("Init_thread", binding, arguments, 6);
}

static int query_state(const char *name, int64_t binding, const int64_t *arguments) {
    if (has_called_init || !arguments[0]) return tideover_call(name, binding, arguments, 1);
    return *(int *)arguments[0] = 0;
}

#define run_Initialized(binding, arguments) query_state("Initialized", binding, arguments)
#define run_Finalized(binding, arguments) query_state("Finalized", binding, arguments)

static int run_Finalize(int64_t binding, const int64_t *arguments) {
    int result = tideover_call("Finalize", binding, arguments, 0);
    if (!result) tideover_stop_progress();
    return result;
}

static int run_Get_address(int64_t binding, const int64_t *arguments) {
    *(int64_t *)arguments[1] = arguments[0];
    return 0;
}

static int run_Address(int64_t binding, const int64_t *arguments) {
    if (binding == C_BINDING) return run_Get_address(binding, arguments);
    *(int *)arguments[1] = arguments[0];
    return 0;
}

/* Returns the hint of `info`, or 0 unless it is a power of two. */
static size_t get_alignment(int info) {
    char text[32] = "";
    int is_set = 0;
    if (info != INFO_NULL)
        CALL("Info_get", C_BINDING, info, (int64_t)"mpi_minimum_memory_alignment", sizeof text - 1, (int64_t)text, (int64_t)&is_set);
    long alignment = is_set ? atol(text) : 0;
    return alignment < 0 || alignment & (alignment - 1) ? 0 : alignment;
}

static int run_Alloc_mem(int64_t binding, const int64_t *arguments) {
    if (arguments[0] < 0) return CALL("Raise_error", binding, ERR_ARG, (int64_t)"The size for MPI_Alloc_mem is negative.");
    size_t alignment = get_alignment(arguments[1]);
    if (!posix_memalign((void **)arguments[2], alignment < 16 ? 16 : alignment, arguments[0])) return 0;
    return CALL("Raise_error", binding, ERR_NO_MEM, (int64_t)"MPI_Alloc_mem cannot allocate the size.");
}

static int run_Free_mem(int64_t binding, const int64_t *arguments) {
    free((void *)arguments[0]);
    return 0;
}

/* The sandbox's monotonic clock continues after a restore. */
static double read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

static double start_seconds;

__attribute__((constructor)) static void record_start_time(void) { start_seconds = read_clock(); }

/* An operation of MPI::Op::Init. The C++ library's `proxy` calls the program's function, which it
   finds through `argument`. A request may outlive the operation, so this is never freed. */
typedef struct { void (*proxy)(void *, void *, int64_t, int64_t, void *), *argument; } CxxOperation;

HELPER void run_cxx_operation(CxxOperation *operation, void *input, void *output, int64_t count, int64_t datatype) {
    int64_t handle = export_handle(0, KIND_TYPE, datatype);
    if (IS_OPEN_MPI) operation->proxy(input, output, (int64_t)&count, (int64_t)&handle, operation->argument);
    else operation->proxy(input, output, count, handle, operation->argument);
}

HELPER CxxOperation *create_cxx_operation(void *proxy, void *argument) {
    CxxOperation *operation = malloc(sizeof *operation);
    if (!operation) abort();
    *operation = (CxxOperation){proxy, argument};
    return operation;
}

#if IS_OPEN_MPI
EXPORT void ompi_op_set_cxx_callback(Handle handle, void *function) {
    CxxOperation *operation = create_cxx_operation(NULL, function);
    CALL("Replace_operation_function", C_BINDING, import_handle(0, KIND_OP, handle), (int64_t)operation, (int64_t)run_cxx_operation, (int64_t)&operation->proxy);
}
#elif IS_MPICH
/* The prefix differs between the versions of MPICH, and 4.3 calls MPIX_Op_create_x instead. */
EXPORT void MPII_Op_set_cxx(Handle handle, void *proxy) {
    CxxOperation *operation = create_cxx_operation(proxy, NULL);
    CALL("Replace_operation_function", C_BINDING, handle, (int64_t)operation, (int64_t)run_cxx_operation, (int64_t)&operation->argument);
}
ALIAS(MPII_Op_set_cxx, MPIR_Op_set_cxx)

EXPORT int MPIX_Op_create_x(void *proxy, void *destructor, int is_commutative, void *argument, Handle *handle) {
    return CALL("Op_create", C_BINDING, (int64_t)create_cxx_operation(proxy, argument), is_commutative, (int64_t)handle, (int64_t)run_cxx_operation);
}
ALIAS(MPIX_Op_create_x, PMPIX_Op_create_x)
#endif
