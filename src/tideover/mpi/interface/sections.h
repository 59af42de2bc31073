/* MPICH's mpi_f08 passes gfortran's array descriptor for a choice buffer, which may have gaps. */
#include <dlfcn.h>

typedef struct {
    char *address;
    int64_t offset, item_size;
    int version;
    signed char rank, type;
    short attribute;
    int64_t span;
    struct { int64_t stride, lower_bound, upper_bound; } axes[];
} ArrayDescriptor;

static int64_t get_axis_length(const ArrayDescriptor *array, int axis) {
    return array->axes[axis].upper_bound - array->axes[axis].lower_bound + 1;
}

/* Another compiler's descriptor has another layout. */
static void check_compiler(void) {
    static _Atomic int is_gfortran;
    if (!is_gfortran && !(is_gfortran = !!dlopen("libgfortran.so.5", RTLD_LAZY | RTLD_NOLOAD)))
        CALL("Refuse_call", C_BINDING, (int64_t)"MPICH's mpi_f08 without libgfortran.so.5");
}

/* Returns the size in bytes of a section with gaps, or 0 for any other buffer. */
static int64_t measure_section(const ArrayDescriptor *array) {
    int64_t size = array->item_size;
    int has_gaps = 0;
    check_compiler();
    for (int axis = 0; axis < array->rank; axis++) {
        int64_t length = get_axis_length(array, axis);
        if (length <= 0) return 0; /* It is empty, or has an assumed size. */
        has_gaps |= length > 1 && array->axes[axis].stride * array->span != size;
        size *= length;
    }
    return has_gaps ? size : 0;
}

static char *copy_section(const ArrayDescriptor *array, int axis, char *address, char *packed, int is_export) {
    if (axis < 0) {
        memcpy(is_export ? address : packed, is_export ? packed : address, array->item_size);
        return packed + array->item_size;
    }
    for (int64_t index = 0; index < get_axis_length(array, axis); index++)
        packed = copy_section(array, axis - 1, address + index * array->axes[axis].stride * array->span, packed, is_export);
    return packed;
}

/* A blocking routine works on a contiguous copy. */
static void *import_section(Temporary *temporary, const ArrayDescriptor *array) {
    int64_t size = measure_section(array);
    if (!size) return import_buffer(array->address);
    copy_section(array, array->rank - 1, array->address, allocate_temporary(temporary, size), 0);
    return temporary->data;
}

static void export_section(Temporary *temporary, const ArrayDescriptor *array) {
    if (measure_section(array)) copy_section(array, array->rank - 1, array->address, temporary->data, 1);
}

/* A nonblocking transfer gets a datatype. This replaces the count and the datatype in `arguments`,
   and returns the new datatype or 0. */
static int describe_section(const ArrayDescriptor *array, int64_t *arguments) {
    if (!measure_section(array)) return 0;
    int64_t axes[30];
    int datatype = 0;
    for (int axis = 0; axis < array->rank; axis++) {
        axes[2 * axis] = get_axis_length(array, axis);
        axes[2 * axis + 1] = array->axes[axis].stride * array->span;
    }
    CALL("Create_section_type", C_BINDING, 2 * array->rank, (int64_t)axes, array->item_size,
         arguments[0], arguments[1], (int64_t)&datatype);
    arguments[0] = 1, arguments[1] = datatype;
    return datatype;
}

static void free_section_type(int datatype) {
    if (datatype) CALL("Type_free", C_BINDING, (int64_t)&datatype);
}

static void refuse_section(const ArrayDescriptor *array, const char *description) {
    if (measure_section(array)) CALL("Refuse_call", C_BINDING, (int64_t)description);
}
