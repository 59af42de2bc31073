/* The routines whose answers differ from the library's, and those with a function of the model. */
#include <limits.h>
#include <string.h>
#include <sys/mman.h>

enum { FIRST_OBJECT_HANDLE = 0x1000, MPICH_TAG_UB = 0x64400001, MPICH_KEYVAL_INVALID = 0x24000000 };

static void ignore_call(void) {}

static void initialize_threads(int level, int *provided) {
    ((Function *)find_symbol("MPIX_Omit_barriers"))(0);
    CALL(Init_thread, 0, NULL, level, provided);
}

static void initialize(void) { initialize_threads(0, &(int){0}); }

static void get_version(int *version, int *subversion) { *version = 3, *subversion = 1; }

static void get_library_version(char *text, int *length) { *length = sprintf(text, "tideover"); }

static void get_error_string(int code, char *text, int *length) {
    *length = code ? sprintf(text, "MPI error %d", code) : sprintf(text, "No MPI error");
}

static void get_error_class(int code, int *error_class) { *error_class = code; }

static void create_info(int *info) { *info = FIRST_OBJECT_HANDLE; }

static void free_info(int *info) { *info = INFO_NULL; }

static void *attached_address;
static int attached_size;

static void attach_buffer(void *address, int size) { attached_address = address, attached_size = size; }

static void detach_buffer(void **address, int *size) {
    if (binding == C_BINDING) *address = attached_address; /* Fortran passes the buffer itself. */
    *size = attached_size;
    attach_buffer(NULL, 0);
}

/* An MPI_Aint in C, and an INTEGER in Fortran. */
static void store_old_aint(void *address, long value) { memcpy(address, &value, binding == C_BINDING ? 8 : 4); }

static void get_old_extent(int type, void *address) {
    long lower_bound, extent;
    CALL(Type_get_extent, type, &lower_bound, &extent);
    store_old_aint(address, extent);
}

/* A user function has no parameter for a context, so each gets `code` that adds one. */
typedef struct Operation {
    struct __attribute__((packed)) { char load_r8[2]; void *context; char load_rax[2]; void *target; char jump[2]; } code;
    Function *function;
    int binding;
    struct Operation *next;
} Operation;

static void run_operation(long input, long output, int *count, int *type, const Operation *operation) {
    operation->function(input, output, count, &(long){export_handle(TYPE, *type, operation->binding)});
}

static void create_operation(Function *function, int is_commutative, int *handle) {
    static Operation *first;
    Operation *item = first;
    while (item && (item->function != function || item->binding != binding)) item = item->next;
    if (!item) {
        item = mmap(NULL, sizeof *item, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        check_pointer(item == MAP_FAILED ? NULL : item, "mmap has failed");
        *item = (Operation){{"\x49\xb8", item, "\x48\xb8", run_operation, "\xff\xe0"}, function, binding, first};
        first = item;
    }
    CALL(Op_create, (long)item, is_commutative, handle);
}

/* It is the library's extra state. The library sees every attribute as one of C. */
typedef struct { Function *copy, *delete; long extra_state; int binding; } Keyval;

static int copy_attribute(int comm, int key, const Keyval *keyval, long value, long *copy, int *flag) {
    long owner = export_handle(COMM, comm, keyval->binding), extra_state = keyval->extra_state;
    key = export_handle(KEYVAL, key, keyval->binding), *copy = *flag = 0;
    if (keyval->copy && keyval->binding == C_BINDING) keyval->copy(owner, key, extra_state, value, copy, flag);
    else if (keyval->copy) keyval->copy((long)&owner, &key, &extra_state, &value, copy, flag, &(int){0});
    return 0;
}

static int delete_attribute(int comm, int key, long value, const Keyval *keyval) {
    long owner = export_handle(COMM, comm, keyval->binding), extra_state = keyval->extra_state;
    key = export_handle(KEYVAL, key, keyval->binding);
    if (keyval->delete && keyval->binding == C_BINDING) keyval->delete(owner, key, value, extra_state);
    else if (keyval->delete) keyval->delete((long)&owner, &key, &value, &extra_state, &(int){0});
    return 0;
}

static void create_keyval(Function *copy, Function *delete, int *key, long extra_state) {
    Keyval *keyval = allocate(sizeof *keyval);
    *keyval = (Keyval){copy, delete, extra_state, binding};
    CALL(Comm_create_keyval, (long)copy_attribute, delete_attribute, key, keyval);
}

/* The keyval stays, as it did in the releases. */
static void free_keyval(int *key) { *key = is_open_mpi ? -1 : MPICH_KEYVAL_INVALID; }

/* TAG_UB is the only predefined attribute. MPICH's Fortran keyvals are one higher. */
static void get_attribute(int comm, int key, long *value, int *flag) {
    *flag = is_open_mpi ? key == 0 : key == MPICH_TAG_UB || key == MPICH_TAG_UB + 1;
    if (*flag) *value = binding == C_BINDING ? (long)&HEADER[TAG_UPPER_BOUND_WORD] : INT_MAX;
    else if (key < -1) CALL(Comm_get_attr, comm, key, value, flag);
}

static void get_old_attribute(int comm, int key, void *address, int *flag) {
    long value;
    get_attribute(comm, key, &value, flag);
    if (*flag) store_old_aint(address, value);
}
