/* Serves the MPI calls of a released client in the model's own thread.

   The client writes each call as a record into its channel, rings a doorbell, awaits a reply, and
   then executes the channel's commands. Both descriptors are now devices that never block, and the
   command is a call of `serve_record`. So the client's code stays as it is. */
#include "handles.h"

#include <ctype.h>

#define CHANNEL ((char *)0x100000000000)
#define HEADER ((long *)CHANNEL)
#define SCRIPT ((long *)0x100800000000)
#define COMMANDS ((long *)(CHANNEL + (1 << 16)))
/* The client defers no call whose record is beyond the end of its original queue. */
enum { QUEUE_OFFSET = 1 << 23 };
enum { QUEUE_END_WORD, TAG_UPPER_BOUND_WORD };
enum { COMMAND_RETURN = 0, COMMAND_STORE = 2, COMMAND_CALL = 6 };
enum { OPCODE_REFUSE = 1, FIRST_ROUTINE_OPCODE = 2 };
enum { ADDRESS_IN_PLACE = -1, ADDRESS_UNWEIGHTED = -2, STATUS_IGNORE = 1 };
enum { COMPLETED_REQUEST = 0x1fffff, FIRST_CLIENT_REQUEST = 0x200000, CLIENT_REQUEST_COUNT = 0x200000 };
enum { MAX_PARAMETER_COUNT = 13, MAX_STRING_SIZE = 512, UNSET = -0x7fffffff - 1 };

/* The kinds of parameters, after those of handles. The client passes an output by its address. */
enum {
    INT = KEYVAL + 1, RANK, ORDER, SPLIT_TYPE, IGNORED_INFO,
    ADDRESS, /* Also any other value of 64 bits. */
    WEIGHTS, STATUS, PEER_TYPES, SOURCE_TYPES, DESTINATION_TYPES,
    CLIENT_REQUEST, /* The number that the client has given to a new request. */
    NEW_STATUS, NEW_STATUSES, NEW_STRING, NEW_INDEX, NEW_INDICES, NEW_RANK, NEW_RANKS, NEW_TOPOLOGY,
    /* These have a second word: the channel's offset of a copy, or the negated one of a section. */
    BUFFER, ARRAY, RANKS, TYPES, OLD_AINTS, REQUESTS, STRING,
    /* With the kind of a handle. FREED has the handle's address, and then the handle. */
    NEW = 64, FREED = 128, HANDLE_MASK = 63
};

typedef struct { const char *name; unsigned char kinds[MAX_PARAMETER_COUNT + 1]; Function *function; } Routine;
typedef struct { int count_low, count_high_and_cancelled, source, tag, error; } Status;
typedef struct { int source, tag, error, cancelled; unsigned count_low, count_high; } OpenMpiStatus;

/* `words` are in the record. The library gets `value`, which may be `items` or `&handle`. */
typedef struct { int kind, handle; const long *words; long value, count; void *items; } Argument;

#include "local_routines.h"
#include "routines.h"

enum { ROUTINE_COUNT = sizeof routines / sizeof *routines };
static int client_requests[CLIENT_REQUEST_COUNT];
static long record_offset = QUEUE_OFFSET;

static void *allocate_items(Argument *argument, long count, long item_size) {
    argument->count = count;
    argument->items = allocate(count * item_size);
    argument->value = (long)argument->items;
    return argument->items;
}

static void import_types(Argument *argument, long count) {
    int *types = allocate_items(argument, count, sizeof *types);
    for (long index = 0; index < count; index++) types[index] = import_handle(TYPE, load_handle(*argument->words, index));
}

/* Returns the length of an array of datatypes in the record `words` of an Alltoallw. */
static int count_peers(int kind, const long *words) {
    int comm = import_handle(COMM, words[10]), topology, source_count, destination_count;
    if (kind == PEER_TYPES) return CALL(Comm_size, comm, &source_count), source_count;
    CALL(Topo_test, comm, &topology);
    if (topology == CART) return CALL(Cartdim_get, comm, &source_count), 2 * source_count;
    CALL(Dist_graph_neighbors_count, comm, &source_count, &destination_count, &(int){0});
    return kind == SOURCE_TYPES ? source_count : destination_count;
}

static int import_request(long request) {
    int handle;
    if (request == COMPLETED_REQUEST) return CALL(Isend, 0, 0, BYTE, PROC_NULL, 0, COMM_SELF, &handle), handle;
    if ((unsigned long)request - FIRST_CLIENT_REQUEST < CLIENT_REQUEST_COUNT)
        return client_requests[request - FIRST_CLIENT_REQUEST];
    return import_handle(REQUEST, request);
}

/* `words` are the record's arguments, whose first or second is the length of any array. */
static void import_argument(Argument *argument, const long *words) {
    long word = argument->value = *argument->words;
    int kind = argument->kind;
    if (kind <= KEYVAL) argument->value = import_handle(kind, word);
    if (kind & FREED) argument->handle = import_handle(kind & HANDLE_MASK, argument->words[1]);
    if (kind & (NEW | FREED)) argument->value = (long)&argument->handle;
    switch (kind) {
    case RANK: argument->value = convert_rank(word); break;
    case ORDER: argument->value += is_open_mpi ? 56 : 0; break;
    case SPLIT_TYPE: argument->value += is_open_mpi && !word; break;
    case IGNORED_INFO: argument->value = INFO_NULL; break;
    case CLIENT_REQUEST: argument->value = (long)&client_requests[word - FIRST_CLIENT_REQUEST]; break;
    case NEW_STRING: allocate_items(argument, MAX_STRING_SIZE, 1); break;
    case TYPES: import_types(argument, words[0]); break;
    case WEIGHTS:
        if (word == ADDRESS_UNWEIGHTED) argument->value = *(long *)find_symbol("MPI_UNWEIGHTED");
        break;
    case PEER_TYPES: case SOURCE_TYPES: case DESTINATION_TYPES:
        import_types(argument, argument->words[-4] == ADDRESS_IN_PLACE ? 0 : count_peers(kind, words));
        break;
    case STATUS:
        if (is_open_mpi && word) {
            const OpenMpiStatus *status = (void *)word;
            *(Status *)allocate_items(argument, 1, sizeof(Status)) = (Status){status->count_low, status->count_high << 1 | !!status->cancelled};
        }
        break;
    case NEW_STATUS: case NEW_STATUSES:
        argument->value = STATUS_IGNORE;
        if (word) allocate_items(argument, kind == NEW_STATUS ? 1 : words[0], sizeof(Status));
        for (long index = 0; index < argument->count; index++)
            ((Status *)argument->items)[index] = (Status){0, UNSET, ANY_SOURCE, ANY_TAG};
        break;
    case RANKS:
        allocate_items(argument, words[1], sizeof(int));
        for (long index = 0; index < argument->count; index++) ((int *)argument->items)[index] = convert_rank(((int *)word)[index]);
        break;
    case OLD_AINTS:
        if (binding == FORTRAN_BINDING) allocate_items(argument, words[0], sizeof(long));
        for (long index = 0; index < argument->count; index++) ((long *)argument->items)[index] = ((int *)word)[index];
        break;
    case REQUESTS:
        allocate_items(argument, argument->words == words ? 1 : words[0], sizeof(int));
        for (long index = 0; index < argument->count; index++) ((int *)argument->items)[index] = import_request(load_handle(word, index));
        break;
    case STRING: { /* Its words are the length and the offset. */
        char *text = memcpy(allocate_items(argument, word + 1, 1), CHANNEL + argument->words[1], word);
        while (word && isspace(text[word - 1])) word--;
        text[word] = 0;
    }
    }
}

static void export_statuses(const Status *statuses, long count, void *target) {
    for (long index = 0; index < count; index++) {
        Status status = statuses[index];
        unsigned high = status.count_high_and_cancelled;
        if (status.count_high_and_cancelled == UNSET) continue;
        if (!is_open_mpi) ((Status *)target)[index] = status;
        else ((OpenMpiStatus *)target)[index] = (OpenMpiStatus){convert_rank(status.source), status.tag, 0, high & 1, status.count_low, high >> 1};
    }
}

static void export_requests(int *requests, long count, long target) {
    long null_request = export_handle(REQUEST, REQUEST_NULL, binding);
    for (long index = 0; index < count; index++)
        if (requests[index] == REQUEST_NULL) store_handle(target, index, null_request);
        else if (load_handle(target, index) == COMPLETED_REQUEST) CALL(Request_free, (long)&requests[index]);
}

static void export_argument(Argument *argument, const long *words) {
    long word = *argument->words;
    int kind = argument->kind, *integers = (int *)word;
    if (kind == (NEW | TYPE)) CALL(Type_commit, (long)&argument->handle);
    if (kind & (NEW | FREED)) store_handle(word, 0, export_handle(kind & HANDLE_MASK, argument->handle, binding));
    switch (kind) {
    case REQUESTS: export_requests(argument->items, argument->count, word); break;
    case NEW_STATUS: case NEW_STATUSES: export_statuses(argument->items, argument->count, integers); break;
    case NEW_STRING: memcpy(integers, argument->items, strlen(argument->items) + (binding == C_BINDING)); break;
    case NEW_TOPOLOGY: *integers -= is_open_mpi && *integers == CART; break;
    case NEW_RANK: case NEW_RANKS:
        for (long index = kind == NEW_RANK ? 1 : words[1]; index-- > 0;) integers[index] = convert_rank(integers[index]);
        break;
    case NEW_INDEX: case NEW_INDICES: /* Fortran counts from 1. The count precedes the indices. */
        for (long index = kind == NEW_INDEX ? 1 : *(int *)argument->words[-1]; index-- > 0;)
            integers[index] += binding == FORTRAN_BINDING && integers[index] >= 0;
    }
    free(argument->items);
}

static int is_section(const Argument *argument) {
    return argument->kind == BUFFER && argument->words[1] < 0 && argument->value != ADDRESS_IN_PLACE;
}

/* Returns the library's entry point of mpi_f08, and passes `values` as that expects them. */
static Function *pass_descriptors(const char *name, Argument *arguments, long *values, long (*descriptors)[5]) {
    for (int index = 0; arguments[index].kind; index++) {
        Argument *argument = &arguments[index];
        if (is_section(argument)) values[index] = (long)CHANNEL - argument->words[1];
        else if (argument->kind == BUFFER) /* The descriptor of a scalar. */
            values[index] = (long)memcpy(descriptors[index], (long[5]){argument->value}, sizeof *descriptors);
        else if (argument->kind <= RANK) values[index] = (long)&argument->value;
    }
    char symbol[64];
    snprintf(symbol, sizeof symbol, "pmpi_%c%s_f08ts_", *name - 'A' + 'a', name + 1);
    return find_symbol(symbol);
}

static void call_routine(Routine *routine, int call_binding, const long *words) {
    Argument arguments[MAX_PARAMETER_COUNT + 1];
    long values[MAX_PARAMETER_COUNT] = {0}, descriptors[MAX_PARAMETER_COUNT][5];
    int outer_binding = binding, has_section = 0, count = 0;
    binding = call_binding;
    for (const long *word = words; (arguments[count] = (Argument){routine->kinds[count], 0, word}).kind; count++) {
        Argument *argument = &arguments[count];
        import_argument(argument, words);
        values[count] = argument->value;
        has_section |= is_section(argument);
        word += 1 + (argument->kind >= BUFFER && !(argument->kind & NEW));
    }
    if (!routine->function) {
        char symbol[64];
        snprintf(symbol, sizeof symbol, "PMPI_%s", routine->name);
        routine->function = find_symbol(symbol);
    }
    Function *function = has_section ? pass_descriptors(routine->name, arguments, values, descriptors) : routine->function;
    function(values[0], values[1], values[2], values[3], values[4], values[5], values[6], values[7],
             values[8], values[9], values[10], values[11], values[12]);
    for (int index = 0; index < count; index++) export_argument(&arguments[index], words);
    binding = outer_binding;
}

/* A record has twice its opcode plus its binding, its size, and the arguments. A callback may add
   further ones after it. The client continues with new commands, which restore the present ones. */
static void serve_record(void) {
    long offset = record_offset, *record = (long *)(CHANNEL + offset);
    unsigned long opcode = record[0] / 2;
    record_offset = HEADER[QUEUE_END_WORD];
    if (opcode == OPCODE_REFUSE) {
        fprintf(stderr, "tideover: the model calls %.*s, which its released process image cannot forward\n", (int)record[2], CHANNEL + record[3]);
        _Exit(1);
    }
    /* The other records only yield, or report the rounding mode that this thread has anyway. */
    if (opcode - FIRST_ROUTINE_OPCODE < ROUTINE_COUNT) call_routine(&routines[opcode - FIRST_ROUTINE_OPCODE], record[0] % 2, record + 2);
    record_offset = offset;
    const long commands[] = {
        COMMAND_STORE, (long)COMMANDS, 16, 0, COMMAND_CALL, (long)serve_record,
        COMMAND_STORE, (long)&HEADER[QUEUE_END_WORD], 8, 0, offset,
        COMMAND_RETURN};
    memcpy(COMMANDS, commands, sizeof commands);
}

/* objects.py writes these. The calls recreate the objects of `handles`, in MPICH's terms. */
typedef struct { const char *name; long binding; const long *words; } SetupCall;
typedef struct {
    const char *library_path;
    char **environment;
    long is_open_mpi, handle_count;
    Handle *handles;
    const SetupCall *calls;
} Setup;

__attribute__((constructor)) static void start_bridge(void) {
    extern char **environ;
    const Setup *setup = (void *)SCRIPT[1];
    char **model_environment = environ;
    environ = setup->environment;
    library = dlopen(setup->library_path, RTLD_NOW);
    environ = model_environment;
    check_pointer(library, dlerror());
    handles = setup->handles, handle_count = setup->handle_count;
    for (const SetupCall *call = setup->calls; call->name; call++) {
        Routine *routine = routines;
        while (!routine->name || strcmp(routine->name, call->name)) routine++;
        call_routine(routine, call->binding, call->words);
    }
    handles = memcpy(allocate(handle_count * sizeof *handles), handles, handle_count * sizeof *handles);
    is_open_mpi = setup->is_open_mpi;
    munmap(SCRIPT, SCRIPT[2]);
    HEADER[QUEUE_END_WORD] = QUEUE_OFFSET, HEADER[TAG_UPPER_BOUND_WORD] = INT_MAX;
    COMMANDS[0] = COMMAND_CALL, COMMANDS[1] = (long)serve_record;
}
