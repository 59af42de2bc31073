/* Calls the MPI library through MPICH's C interface, and converts the model's handles.

   The model keeps the handles that it had in its image, and Open MPI's predefined ones. For a later
   object it gets the library's own handle, which is negative and so differs from all of those.
   If the library reuses the handle of a freed object, the model gets its former one again. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>

typedef long Function(long, ...);
/* Calls the library's routine `name`. Its default error handler stops the job. */
#define CALL(name, ...) ({ \
    static Function *function; \
    if (!function) function = find_symbol("PMPI_" #name); \
    function(__VA_ARGS__); \
})

/* objects.py has the same numbers. */
enum { END, COMM, GROUP, REQUEST, INFO, OP, TYPE, KEYVAL };
enum { C_BINDING, FORTRAN_BINDING };
enum { COMM_SELF = 0x44000001, BYTE = 0x4c00010d, REQUEST_NULL = 0x2c000000, INFO_NULL = 0x1c000000 };
enum { PROC_NULL = -1, ANY_SOURCE = -2, ANY_TAG = -1, CART = 2 };

/* Bit `binding` of `bindings` is set if the model uses `model_handle` in that binding. */
typedef struct { long kind, model_handle; int handle, bindings; } Handle;

static void *library;
static Handle *handles; /* Sorted by kind and the model's handle. */
static long handle_count;
static int is_open_mpi, binding; /* The binding is that of the call that is being served. */

static void *check_pointer(void *pointer, const char *error) {
    if (pointer) return pointer;
    fprintf(stderr, "tideover: cannot continue a released process image: %s\n", error);
    _Exit(1);
}

static void *allocate(long size) { return check_pointer(malloc(size > 0 ? size : 1), "malloc has failed"); }

static void *find_symbol(const char *name) { return check_pointer(dlsym(library, name), name); }

static int compare_handles(const void *first, const void *second) {
    const Handle *a = first, *b = second;
    return a->kind != b->kind ? a->kind - b->kind : (a->model_handle > b->model_handle) - (a->model_handle < b->model_handle);
}

static int import_handle(int kind, long model_handle) {
    const Handle key = {kind, model_handle}, *item = bsearch(&key, handles, handle_count, sizeof *handles, compare_handles);
    return item ? item->handle : model_handle;
}

static long export_handle(int kind, int handle, int target_binding) {
    for (const Handle *item = handles; item < handles + handle_count && item->kind <= kind; item++)
        if (item->kind == kind && item->handle == handle && item->bindings >> target_binding & 1)
            return item->model_handle;
    return handle;
}

static long load_handle(long array, long index) {
    return is_open_mpi && binding == C_BINDING ? ((long *)array)[index] : ((int *)array)[index];
}

static void store_handle(long array, long index, long model_handle) {
    if (is_open_mpi && binding == C_BINDING) ((long *)array)[index] = model_handle;
    else ((int *)array)[index] = model_handle;
}

/* Exchanges Open MPI's PROC_NULL and ANY_SOURCE with MPICH's. It is its own inverse. */
static int convert_rank(int rank) { return is_open_mpi && (rank == -1 || rank == -2) ? -3 - rank : rank; }
