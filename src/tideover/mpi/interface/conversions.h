/* Converts arguments between a caller's binding and MPICH's C binding, which the engine has.

   The generated source defines C_BINDING, IS_MPICH, IS_OPEN_MPI, constants, the kinds of handles and the tables before this. */
#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#include "core.h"
#include "sentinels.h"

#define HELPER __attribute__((unused)) static
#define ALIAS(target, name) EXPORT extern __typeof__(target) name __attribute__((alias(#target)));
#define CALL(name, binding, ...) \
    tideover_call(name, binding, (int64_t[]){__VA_ARGS__}, sizeof((int64_t[]){__VA_ARGS__}) / 8)
#define IN_PLACE ((void *)-1)
#define STATUS_IGNORE ((void *)1)

typedef struct { int count_low, count_high_and_cancelled, source, tag, error; } EngineStatus;

#if IS_OPEN_MPI
typedef int64_t Handle;
typedef struct { int source, tag, error, cancelled; unsigned count_low, count_high; } Status;
EXPORT void *MPI_F_STATUS_IGNORE = mpi_fortran_status_ignore_,
    *MPI_F_STATUSES_IGNORE = mpi_fortran_statuses_ignore_,
    *MPI_F08_STATUS_IGNORE = mpi_fortran_status_ignore_,
    *MPI_F08_STATUSES_IGNORE = mpi_fortran_statuses_ignore_;
#elif !IS_MPICH
typedef int64_t Handle;
typedef struct { int source, tag, error, cancelled; unsigned count_low, count_high, unused[2]; } Status;
#else
typedef int Handle;
typedef EngineStatus Status;
EXPORT void *MPI_F_STATUS_IGNORE = mpipriv1_ + 2, *MPI_F_STATUSES_IGNORE = mpipriv2_,
    *MPI_F08_STATUS_IGNORE = MPIR_F08_MPI_STATUS_IGNORE_OBJ,
    *MPI_F08_STATUSES_IGNORE = MPIR_F08_MPI_STATUSES_IGNORE_OBJ;
EXPORT void *const MPI_UNWEIGHTED = (void *)UNWEIGHTED, *const MPI_WEIGHTS_EMPTY = (void *)WEIGHTS_EMPTY,
    *const MPI_T_PVAR_ALL_HANDLES = (void *)-1;
#endif

/* The other copies of each kind of sentinel that Fortran code binds to. Each list ends with NULL.
   Two scopes are added, and no kind has more than 4 symbols. */
static void *_Atomic other_sentinels[SENTINEL_KIND_COUNT][2 * 4 + 1];

static inline __attribute__((always_inline)) int is_sentinel(int kind, const void *address) {
#define COMPARE_SENTINEL(own_kind, symbol, offset) if (kind == own_kind && address == (char *)&symbol + offset) return 1;
    FOR_EACH_SENTINEL(COMPARE_SENTINEL)
    for (void *_Atomic *other = other_sentinels[kind]; *other; other++)
        if (*other == address) return 1;
    return 0;
}

HELPER void add_sentinel(int kind, char *symbol, int offset) {
    if (!symbol || is_sentinel(kind, symbol + offset)) return;
    int index = 0;
    while (other_sentinels[kind][index]) index++;
    if (index + 1 >= (int)(sizeof *other_sentinels / sizeof(void *))) abort();
    other_sentinels[kind][index] = symbol + offset;
}

/* The Fortran library calls this for each scope in which Fortran code finds the sentinels. */
EXPORT void MPIX_Add_sentinels(void *(*find_symbol)(const char *)) {
#define ADD_SENTINEL(kind, symbol, offset) add_sentinel(kind, find_symbol(#symbol), offset);
    FOR_EACH_SENTINEL(ADD_SENTINEL)
}

/* These include the special addresses of C. */
#define IS_IN_PLACE(p) ((!IS_MPICH && (p) == (void *)1) || is_sentinel(IN_PLACE_SENTINEL, p))
#define IS_BOTTOM(p) is_sentinel(BOTTOM_SENTINEL, p)
#define IS_IGNORED(p) ((!IS_MPICH && !(p)) || is_sentinel(STATUS_SENTINEL, p))
#define IS_STANDARD (!IS_MPICH && !IS_OPEN_MPI)
#define IS_UNWEIGHTED(p) ((IS_STANDARD && (p) == (void *)10) || is_sentinel(UNWEIGHTED_SENTINEL, p))
#define IS_WEIGHTS_EMPTY(p) ((IS_STANDARD && (p) == (void *)11) || is_sentinel(WEIGHTS_EMPTY_SENTINEL, p))

HELPER void *import_buffer(void *address) {
    return IS_IN_PLACE(address) ? IN_PLACE : IS_BOTTOM(address) ? NULL : address;
}

HELPER int64_t import_weights(void *address) {
    return IS_UNWEIGHTED(address) ? UNWEIGHTED : IS_WEIGHTS_EMPTY(address) ? WEIGHTS_EMPTY : (int64_t)address;
}

/* `from` and `to` are the prefixes of the constants in the caller's ABI and in the engine. */
#define CONVERT(value, from, to, name) value == from##name ? to##name :
#define CONVERT_RANK(rank, from, to) CONVERT(rank, from, to, PROC_NULL) CONVERT(rank, from, to, ANY_SOURCE) \
    CONVERT(rank, from, to, ROOT) rank < 0 && rank >= ENGINE_ROOT ? ENGINE_ROOT - 1 : rank
HELPER int import_rank(int rank) { return IS_MPICH ? rank : CONVERT_RANK(rank, ABI_, ENGINE_); }
HELPER int export_rank(int rank) { return IS_MPICH ? rank : CONVERT_RANK(rank, ENGINE_, ABI_); }
/* Exchanges the two values of ANY_TAG, so it also exports a tag. */
HELPER int import_tag(int tag) { return CONVERT(tag, ABI_, ENGINE_, ANY_TAG) CONVERT(tag, ENGINE_, ABI_, ANY_TAG) tag; }
HELPER int import_lock(int type) { return CONVERT(type, ABI_, ENGINE_, LOCK_SHARED) CONVERT(type, ABI_, ENGINE_, LOCK_EXCLUSIVE) 0; }
/* The other assertions have no effect. */
HELPER int import_assertion(int bits) {
    return (bits & ABI_MODE_NOCHECK ? ENGINE_MODE_NOCHECK : 0) | (bits & ABI_MODE_NOSUCCEED ? ENGINE_MODE_NOSUCCEED : 0);
}

/* Memory for one converted argument, until the entry point returns. */
typedef struct { void *data; int64_t inline_words[32]; } Temporary;

HELPER void *allocate_temporary(Temporary *temporary, int64_t size) {
    if (size <= (int64_t)sizeof temporary->inline_words) return temporary->data = temporary->inline_words;
    if (!(temporary->data = malloc(size))) CALL("Refuse_call", C_BINDING, (int64_t)"a call for which malloc fails");
    return temporary->data;
}

HELPER void free_temporary(Temporary *temporary) {
    if (temporary->data != temporary->inline_words) free(temporary->data);
}

#define TEMPORARY(name) __attribute__((cleanup(free_temporary))) Temporary name; name.data = name.inline_words

#if !IS_MPICH
/* In C, a handle that is not predefined is this tag and the engine's handle. No handle is
   dereferenced, since an argument that a rank does not need may hold anything. */
#define HANDLE_TAG (INT64_C(0x7469) << 32)
/* An invalid handle, or an output that the routine has not written. */
#define UNSET INT_MIN

/* In Fortran, it is the engine's, but without the sign bit, since Open MPI's are positive. Those of
   files are positive in every library, and count from FILE_BASE + 1, above the predefined one. */
#define MIN_FORTRAN_HANDLE 0x04000000
#define FILE_BASE (IS_OPEN_MPI ? 0 : 4096)

static int import_handle(int is_fortran, int kind, int64_t handle) {
    if (!is_fortran && handle >> 32 << 32 == HANDLE_TAG) return handle;
    if (is_fortran && (IS_OPEN_MPI ? handle >= MIN_FORTRAN_HANDLE : handle < 0)) return handle | INT_MIN;
    if (is_fortran && kind == KIND_FILE && handle > FILE_BASE) return handle - FILE_BASE;
    for (const Predefined *item = predefined_handles[kind]; item->object; item++)
        if (handle == (is_fortran ? item->fortran_handle : (int64_t)item->object)) return item->handle;
    return UNSET;
}

static int64_t export_handle(int is_fortran, int kind, int handle) {
    for (const Predefined *item = predefined_handles[kind]; item->object; item++)
        if (handle == item->handle) return is_fortran ? item->fortran_handle : (int64_t)item->object;
    if (!is_fortran) return HANDLE_TAG | (unsigned)handle;
    if (handle >= 0) return handle + FILE_BASE;
    return IS_OPEN_MPI && handle != UNSET ? handle & INT_MAX : handle;
}

static void *import_handles(Temporary *temporary, int is_fortran, int kind, const void *array, int64_t count, int is_input) {
    if (!array) return NULL;
    int *handles = allocate_temporary(temporary, 4 * count);
    for (int64_t index = 0; index < count; index++)
        handles[index] = is_input ? import_handle(is_fortran, kind, is_fortran ? ((int *)array)[index] : ((Handle *)array)[index]) : UNSET;
    return handles;
}

static void export_handles(const int *handles, int is_fortran, int kind, void *array, int64_t count) {
    for (int64_t index = 0; handles && index < count; index++) {
        if (handles[index] == UNSET) continue;
        if (is_fortran) ((int *)array)[index] = export_handle(1, kind, handles[index]);
        else ((Handle *)array)[index] = export_handle(0, kind, handles[index]);
    }
}

static EngineStatus import_status(const Status *status) {
    return (EngineStatus){status->count_low, status->count_high << 1 | !!status->cancelled, import_rank(status->source), import_tag(status->tag), UNSET};
}

static void *import_statuses(Temporary *temporary, const void *array, int64_t count, int is_input) {
    if (IS_IGNORED(array)) return STATUS_IGNORE;
    EngineStatus *statuses = allocate_temporary(temporary, count * sizeof *statuses);
    for (int64_t index = 0; index < count; index++) statuses[index] = (EngineStatus){UNSET, UNSET, UNSET, UNSET, UNSET};
    if (is_input) *statuses = import_status(array), statuses->source = statuses->tag = UNSET;
    return statuses;
}

/* Open MPI sets MPI_ERROR in every status of an array. */
static void export_statuses(const EngineStatus *source, int is_array, Status *target, int64_t count) {
    for (; source != STATUS_IGNORE && count > 0; count--, source++, target++) {
        if (source->source != UNSET) target->source = export_rank(source->source);
        if (source->tag != UNSET) target->tag = import_tag(source->tag);
        if (source->error != UNSET) target->error = error_classes[source->error & 127];
        else if (IS_OPEN_MPI && is_array && source->count_high_and_cancelled != UNSET) target->error = 0;
        if (source->count_high_and_cancelled == UNSET) continue;
        target->cancelled = source->count_high_and_cancelled & 1;
        target->count_low = source->count_low;
        target->count_high = (unsigned)source->count_high_and_cancelled >> 1;
    }
}

/* These return 0 for an invalid communicator, which the routine itself then reports. */
static int get_degree(int communicator, int index) {
    int degrees[3] = {0};
    CALL("Count_neighbors", C_BINDING, communicator, (int64_t)degrees, (int64_t)(degrees + 1), (int64_t)(degrees + 2));
    return degrees[index];
}
#define get_size(communicator) get_degree(communicator, 0)
#define get_indegree(communicator) get_degree(communicator, 1)
#define get_outdegree(communicator) get_degree(communicator, 2)
#else
#define import_handle(is_fortran, kind, handle) (handle)
#define export_handle(is_fortran, kind, handle) (handle)
#define import_status(status) (*(status))
#endif

/* Makes indices count from 1, as Fortran expects. */
HELPER void export_indices(int *indices, int count) {
    for (int index = 0; index < count; index++) indices[index] += indices[index] >= 0;
}

/* Returns a Fortran string as a C string, without the blanks at both ends. */
HELPER char *import_string(Temporary *temporary, const char *text, int length, int minimum_size) {
    char *copy = allocate_temporary(temporary, length + 1 + minimum_size);
    while (length > 0 && text[length - 1] == ' ') length--;
    while (length > 0 && *text == ' ') text++, length--;
    copy[length] = 0;
    return memcpy(copy, text, length);
}

HELPER void export_string(const char *copy, char *text, int length) {
    size_t used_length = strnlen(copy, length);
    memcpy(text, copy, used_length);
    memset(text + used_length, ' ', length - used_length);
}

/* Calls an error handler or an attribute's callback, with a handle in the callback's binding.

   `word` has the handle in its low 32 bits, then a byte each for its kind, for whether it is
   Fortran's, and for whether it is passed by reference. */
static int run_callback(int (*function)(int64_t, int64_t, int64_t, int64_t, int64_t, int64_t, int64_t),
                        int64_t word, int64_t a, int64_t b, int64_t c, int64_t d, int64_t e, int64_t f) {
    if ((int64_t)function == 1) return *(int64_t *)d = c, *(int *)e = 1, 0; /* The standard ABI's MPI_DUP_FN. */
    int64_t handle = export_handle(word >> 40 & 1, word >> 32 & 255, (int)word);
    return function(word >> 48 & 1 ? (int64_t)&handle : handle, a, b, c, d, e, f);
}

/* On a little-endian machine, the addresses of these 64-bit values also serve for an `int`. */
typedef void UserFunction(void *, void *, int64_t *, int64_t *);

static void run_c_operation(UserFunction *function, void *input, void *output, int64_t count, int64_t datatype) {
    function(input, output, &count, &(int64_t){export_handle(0, KIND_TYPE, datatype)});
}

static void run_fortran_operation(UserFunction *function, void *input, void *output, int64_t count, int64_t datatype) {
    function(input, output, &count, &(int64_t){export_handle(1, KIND_TYPE, datatype)});
}

/* A call has passed an array descriptor of Intel's compilers, as each reduction of their mpi_f08 does. */
static _Atomic int has_intel_descriptors;

/* Those compilers pass a `type(c_ptr), value` by reference. */
HELPER void run_f08_operation(UserFunction *function, void *input, void *output, int64_t count, int64_t datatype) {
    if (has_intel_descriptors) run_fortran_operation(function, &input, &output, count, datatype);
    else run_fortran_operation(function, input, output, count, datatype);
}

/* The wrapper that this thread's Fortran call runs. That routine's PMPI call has Fortran's binding. */
HELPER __thread void *running_wrapper;

static int64_t attribute_slots[ATTRIBUTE_SLOT_COUNT];

/* The hidden arguments of the table of routines. */
#define get_callback_adapter(is_fortran) run_callback
#define get_operation_adapter(is_fortran) (is_fortran ? run_fortran_operation : run_c_operation)
#define get_attribute_slots(is_fortran) attribute_slots
#define get_thread(is_fortran) pthread_self()
#define get_application_index(is_fortran) atoi(getenv("TIDEOVER_MPI_APPNUM") ?: "0")
