/* Runs the callbacks of generalized requests. `mpi/data_plane/client.py` declares the leading
   fields, which the engine sets when a call must run callbacks. */
enum { QUERY_ACTION = 1, FREE_ACTION = 2, CANCEL_ACTION = 4, IS_COMPLETE = 8 };

typedef struct Callbacks {
    int (*run)(struct Callbacks *);
    struct Callbacks *next;
    int64_t actions;
    EngineStatus *status;
    int64_t binding, extra_state;
    int (*query)(int64_t, Status *, int *), (*release)(int64_t, int *), (*cancel)(int64_t, int64_t, int *);
} Callbacks;

static int run_query(Callbacks *item, int64_t extra_state, int is_fortran) {
    Status status = {.source = ABI_ANY_SOURCE, .tag = ABI_ANY_TAG};
    int error = 0, result = item->query(extra_state, &status, &error);
    if (item->status != STATUS_IGNORE) {
        int previous_error = item->status->error;
        *item->status = import_status(&status);
        item->status->error = previous_error;
    }
    return is_fortran ? error : result;
}

/* Returns the first error of the list's callbacks, after the default error handler has got it. */
static int run_request_callbacks(Callbacks *item) {
    int first_error = 0;
    for (Callbacks *next; item; item = next) {
        int is_fortran = item->binding != C_BINDING, actions = item->actions, error = 0, result = 0;
        int64_t extra_state = item->extra_state; /* In Fortran, the address of the program's variable. */
        int is_complete = !!(actions & IS_COMPLETE);
        next = item->next, item->actions = 0;
        int query_error = actions & QUERY_ACTION ? run_query(item, extra_state, is_fortran) : 0;
        if (actions & CANCEL_ACTION) result = item->cancel(extra_state, is_fortran ? (int64_t)&is_complete : is_complete, &error);
        if (actions & FREE_ACTION) result = item->release(extra_state, &error), free(item);
        first_error = first_error ?: query_error ?: is_fortran ? error : result;
    }
    return first_error ? CALL("Raise_code", C_BINDING, first_error) : 0;
}

static int run_Grequest_start(int64_t binding, const int64_t *arguments) {
    if (!arguments[0] || !arguments[1] || !arguments[2])
        return CALL("Raise_error", binding, ERR_ARG, (int64_t)"A callback for MPI_Grequest_start is a null pointer.");
    Callbacks *item = malloc(sizeof *item);
    if (!item) return CALL("Raise_error", binding, ERR_NO_MEM, (int64_t)"MPI_Grequest_start cannot allocate memory.");
    *item = (Callbacks){run_request_callbacks, .binding = binding, .extra_state = arguments[3],
        .query = (void *)arguments[0], .release = (void *)arguments[1], .cancel = (void *)arguments[2]};
    return CALL("Grequest_start", binding, (int64_t)item, arguments[4]);
}
