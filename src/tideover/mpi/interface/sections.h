/* MPICH's mpi_f08 passes the compiler's array descriptor for a choice buffer, which may have gaps. */

enum { MAX_AXIS_COUNT = 31 };

/* Every compiler's descriptor starts with the address of the first item. Strides are in bytes,
   except in gfortran's, where they count spans. */
typedef union {
    char *address;
    struct {
        char *address;
        int64_t item_size;
        int version;
        unsigned char rank, type, attribute, extra;
        struct { int64_t lower_bound, length, stride; } axes[MAX_AXIS_COUNT];
    } flang;
    struct {
        char *address;
        int64_t item_size, offset, flags, rank, reserved;
        struct { int64_t length, stride, lower_bound; } axes[MAX_AXIS_COUNT];
    } intel;
    struct {
        char *address;
        int64_t offset, item_size;
        int version;
        signed char rank, type;
        short attribute;
        int64_t span;
        struct { int64_t stride, lower_bound, upper_bound; } axes[MAX_AXIS_COUNT];
    } gnu;
} ArrayDescriptor;

typedef struct { int64_t length, stride; } Axis;
typedef struct { int64_t item_size, rank; Axis axes[MAX_AXIS_COUNT]; } Section;

/* The layouts exclude each other. flang's version and type would be an item of over 4 GiB in the
   others, and Intel's flag for an array with storage is a bit of gfortran's version, which is 0. */
static void read_descriptor(const ArrayDescriptor *array, Section *section) {
    if ((array->flang.version == 20180515 || array->flang.version == 20240719) && array->flang.type) {
        section->item_size = array->flang.item_size, section->rank = array->flang.rank;
        for (int axis = 0; axis < section->rank; axis++)
            section->axes[axis] = (Axis){array->flang.axes[axis].length, array->flang.axes[axis].stride};
    } else if (array->intel.flags & 1 && (uint64_t)array->intel.rank <= MAX_AXIS_COUNT) {
        if (!has_intel_descriptors) has_intel_descriptors = 1;
        section->item_size = array->intel.item_size, section->rank = array->intel.rank;
        for (int axis = 0; axis < section->rank; axis++)
            section->axes[axis] = (Axis){array->intel.axes[axis].length, array->intel.axes[axis].stride};
    } else if (!array->gnu.version) {
        section->item_size = array->gnu.item_size, section->rank = array->gnu.rank;
        for (int axis = 0; axis < section->rank; axis++)
            section->axes[axis] = (Axis){array->gnu.axes[axis].upper_bound - array->gnu.axes[axis].lower_bound + 1,
                                         array->gnu.axes[axis].stride * array->gnu.span};
    } else {
        CALL("Refuse_call", C_BINDING, (int64_t)"mpi_f08 from a compiler other than gfortran, flang and Intel's");
    }
}

/* Returns the size in bytes of a section with gaps, which it stores in `section`, or 0 for any other buffer. */
static int64_t measure_section(const ArrayDescriptor *array, Section *section) {
    if (!array->address) return 0; /* The other fields of an unallocated array are undefined. */
    read_descriptor(array, section);
    int64_t size = section->item_size;
    int has_gaps = 0;
    for (const Axis *axis = section->axes; axis < section->axes + section->rank; axis++) {
        if (axis->length <= 0) return 0; /* It is empty, or has an assumed size. */
        has_gaps |= axis->length > 1 && axis->stride != size;
        size *= axis->length;
    }
    return has_gaps ? size : 0;
}

static char *copy_section(const Section *section, int axis, char *address, char *packed, int is_export) {
    if (axis < 0) {
        memcpy(is_export ? address : packed, is_export ? packed : address, section->item_size);
        return packed + section->item_size;
    }
    for (int64_t index = 0; index < section->axes[axis].length; index++)
        packed = copy_section(section, axis - 1, address + index * section->axes[axis].stride, packed, is_export);
    return packed;
}

/* A blocking routine works on a contiguous copy. */
static void *import_section(Temporary *temporary, const ArrayDescriptor *array) {
    Section section;
    int64_t size = measure_section(array, &section);
    if (!size) return import_buffer(array->address);
    copy_section(&section, section.rank - 1, array->address, allocate_temporary(temporary, size), 0);
    return temporary->data;
}

static void export_section(Temporary *temporary, const ArrayDescriptor *array) {
    Section section;
    if (measure_section(array, &section)) copy_section(&section, section.rank - 1, array->address, temporary->data, 1);
}

/* A nonblocking transfer gets a datatype. This replaces the count and the datatype in `arguments`,
   and returns the new datatype or 0. */
static int describe_section(const ArrayDescriptor *array, int64_t *arguments) {
    Section section;
    if (!measure_section(array, &section)) return 0;
    int datatype = 0;
    CALL("Create_section_type", C_BINDING, 2 * section.rank, (int64_t)section.axes, section.item_size,
         arguments[0], arguments[1], (int64_t)&datatype);
    arguments[0] = 1, arguments[1] = datatype;
    return datatype;
}

static void free_section_type(int datatype) {
    if (datatype) CALL("Type_free", C_BINDING, (int64_t)&datatype);
}

static void refuse_section(const ArrayDescriptor *array, const char *description) {
    Section section;
    if (measure_section(array, &section)) CALL("Refuse_call", C_BINDING, (int64_t)description);
}
