/* The routines of the released client, in the order of their opcodes.

   An entry has the routine that serves the call, and the kinds of the parameters in the record.
   The client completes those without a name by itself. */

#define SEND BUFFER, INT, TYPE, RANK, INT, COMM
#define ITEMS BUFFER, INT, TYPE
#define PARTS BUFFER, ADDRESS, ADDRESS
#define REDUCTION BUFFER, BUFFER, INT, TYPE, OP
#define COLLECTIVES(X) \
    X(Barrier, Ibarrier, COMM) \
    X(Bcast, Ibcast, ITEMS, INT, COMM) \
    X(Reduce, Ireduce, REDUCTION, INT, COMM) \
    X(Allreduce, Iallreduce, REDUCTION, COMM) \
    X(Scan, Iscan, REDUCTION, COMM) \
    X(Exscan, Iexscan, REDUCTION, COMM) \
    X(Reduce_scatter, Ireduce_scatter, BUFFER, BUFFER, ADDRESS, TYPE, OP, COMM) \
    X(Reduce_scatter_block, Ireduce_scatter_block, REDUCTION, COMM) \
    X(Gather, Igather, ITEMS, ITEMS, INT, COMM) \
    X(Gatherv, Igatherv, ITEMS, PARTS, TYPE, INT, COMM) \
    X(Allgather, Iallgather, ITEMS, ITEMS, COMM) \
    X(Allgatherv, Iallgatherv, ITEMS, PARTS, TYPE, COMM) \
    X(Scatter, Iscatter, ITEMS, ITEMS, INT, COMM) \
    X(Scatterv, Iscatterv, PARTS, TYPE, ITEMS, INT, COMM) \
    X(Alltoall, Ialltoall, ITEMS, ITEMS, COMM) \
    X(Alltoallv, Ialltoallv, PARTS, TYPE, PARTS, TYPE, COMM) \
    X(Alltoallw, Ialltoallw, PARTS, PEER_TYPES, PARTS, PEER_TYPES, COMM) \
    X(Neighbor_allgather, Ineighbor_allgather, ITEMS, ITEMS, COMM) \
    X(Neighbor_allgatherv, Ineighbor_allgatherv, ITEMS, PARTS, TYPE, COMM) \
    X(Neighbor_alltoall, Ineighbor_alltoall, ITEMS, ITEMS, COMM) \
    X(Neighbor_alltoallv, Ineighbor_alltoallv, PARTS, TYPE, PARTS, TYPE, COMM) \
    X(Neighbor_alltoallw, Ineighbor_alltoallw, PARTS, DESTINATION_TYPES, PARTS, SOURCE_TYPES, COMM)
#define BLOCKING(name, nonblocking_name, ...) {#name, {__VA_ARGS__}},
#define NONBLOCKING(name, nonblocking_name, ...) {#nonblocking_name, {__VA_ARGS__, CLIENT_REQUEST}},
#define LOCAL(name, function, ...) {name, {__VA_ARGS__}, (Function *)function}

static Routine routines[] = {
    LOCAL("Init", initialize, END),
    LOCAL("Init_thread", initialize_threads, INT, ADDRESS),
    {"Initialized", {ADDRESS}},
    {"Finalize"},
    {"Finalized", {ADDRESS}},
    {0}, /* Abort */
    {"Query_thread", {ADDRESS}},
    {0}, /* Is_thread_main */
    LOCAL("Get_version", get_version, ADDRESS, ADDRESS),
    LOCAL("Get_library_version", get_library_version, NEW_STRING, ADDRESS),
    {"Get_processor_name", {NEW_STRING, ADDRESS}},
    LOCAL("Error_string", get_error_string, INT, NEW_STRING, ADDRESS),
    LOCAL("Error_class", get_error_class, INT, ADDRESS),
    LOCAL("Comm_set_errhandler", ignore_call, END),
    LOCAL("Errhandler_set", ignore_call, END),
    LOCAL("Info_create", create_info, NEW | INFO),
    LOCAL("Info_set", ignore_call, END),
    LOCAL("Info_free", free_info, FREED | INFO),
    {0}, {0}, {0}, {0}, /* Get_address, Address, Alloc_mem, Free_mem */
    LOCAL("Buffer_attach", attach_buffer, ARRAY, INT),
    LOCAL("Buffer_detach", detach_buffer, ADDRESS, ADDRESS),
    {"Send", {SEND}}, {"Send", {SEND}}, {"Send", {SEND}}, /* Send, Rsend, Bsend */
    {"Ssend", {SEND}},
    /* Isend, Irsend, Ibsend: the client has completed their requests. No send awaits its receive. */
    {"Send", {SEND}}, {"Send", {SEND}}, {"Send", {SEND}},
    {"Issend", {SEND, CLIENT_REQUEST}},
    {"Irecv", {SEND, CLIENT_REQUEST}},
    /* Send_init, Rsend_init, Bsend_init */
    {"Send_init", {SEND, NEW | REQUEST}}, {"Send_init", {SEND, NEW | REQUEST}}, {"Send_init", {SEND, NEW | REQUEST}},
    {"Ssend_init", {SEND, NEW | REQUEST}},
    {"Recv_init", {SEND, NEW | REQUEST}},
    {"Recv", {SEND, NEW_STATUS}},
    {"Sendrecv", {ITEMS, RANK, INT, SEND, NEW_STATUS}},
    {"Sendrecv_replace", {ITEMS, RANK, INT, RANK, INT, COMM, NEW_STATUS}},
    {"Probe", {RANK, INT, COMM, NEW_STATUS}},
    {"Iprobe", {RANK, INT, COMM, ADDRESS, NEW_STATUS}},
    {"Get_count", {STATUS, TYPE, ADDRESS}},
    {"Get_elements", {STATUS, TYPE, ADDRESS}},
    {"Test_cancelled", {STATUS, ADDRESS}},
    {"Start", {REQUESTS}},
    {"Startall", {INT, REQUESTS}},
    {"Wait", {REQUESTS, NEW_STATUS}},
    {"Waitall", {INT, REQUESTS, NEW_STATUSES}},
    {"Waitany", {INT, REQUESTS, NEW_INDEX, NEW_STATUS}},
    {"Waitsome", {INT, REQUESTS, ADDRESS, NEW_INDICES, NEW_STATUSES}},
    {"Test", {REQUESTS, ADDRESS, NEW_STATUS}},
    {"Testall", {INT, REQUESTS, ADDRESS, NEW_STATUSES}},
    {"Testany", {INT, REQUESTS, NEW_INDEX, ADDRESS, NEW_STATUS}},
    {"Testsome", {INT, REQUESTS, ADDRESS, NEW_INDICES, NEW_STATUSES}},
    {"Cancel", {REQUESTS}},
    {"Request_free", {REQUESTS}},
    COLLECTIVES(BLOCKING)
    COLLECTIVES(NONBLOCKING)
    LOCAL("Op_create", create_operation, ADDRESS, INT, NEW | OP),
    {"Op_free", {FREED | OP}},
    {"Reduce_local", {REDUCTION}},
    {"Comm_rank", {COMM, ADDRESS}},
    {"Comm_size", {COMM, ADDRESS}},
    {"Comm_compare", {COMM, COMM, ADDRESS}},
    {"Comm_test_inter", {COMM, ADDRESS}},
    {"Comm_dup", {COMM, NEW | COMM}},
    {"Comm_split", {COMM, INT, INT, NEW | COMM}},
    {"Comm_split_type", {COMM, SPLIT_TYPE, INT, IGNORED_INFO, NEW | COMM}},
    {"Comm_create", {COMM, GROUP, NEW | COMM}},
    {"Comm_create_group", {COMM, GROUP, INT, NEW | COMM}},
    {"Comm_free", {FREED | COMM}},
    {"Comm_group", {COMM, NEW | GROUP}},
    {"Comm_set_name", {COMM, STRING}},
    {"Comm_get_name", {COMM, NEW_STRING, ADDRESS}},
    LOCAL("Comm_create_keyval", create_keyval, ADDRESS, ADDRESS, ADDRESS, ADDRESS),
    LOCAL("Comm_free_keyval", free_keyval, ADDRESS),
    {"Comm_set_attr", {COMM, KEYVAL, ADDRESS}},
    LOCAL("Comm_get_attr", get_attribute, COMM, KEYVAL, ADDRESS, ADDRESS),
    LOCAL("Attr_get", get_old_attribute, COMM, KEYVAL, ADDRESS, ADDRESS),
    {"Comm_delete_attr", {COMM, KEYVAL}},
    {"Group_size", {GROUP, ADDRESS}},
    {"Group_rank", {GROUP, ADDRESS}},
    {"Group_compare", {GROUP, GROUP, ADDRESS}},
    {"Group_translate_ranks", {GROUP, INT, RANKS, GROUP, NEW_RANKS}},
    {"Group_incl", {GROUP, INT, ARRAY, NEW | GROUP}},
    {"Group_excl", {GROUP, INT, ARRAY, NEW | GROUP}},
    {"Group_range_incl", {GROUP, INT, ADDRESS, NEW | GROUP}},
    {"Group_range_excl", {GROUP, INT, ADDRESS, NEW | GROUP}},
    {"Group_union", {GROUP, GROUP, NEW | GROUP}},
    {"Group_intersection", {GROUP, GROUP, NEW | GROUP}},
    {"Group_difference", {GROUP, GROUP, NEW | GROUP}},
    {"Group_free", {FREED | GROUP}},
    {"Dims_create", {INT, INT, ARRAY}},
    {"Topo_test", {COMM, NEW_TOPOLOGY}},
    {"Cart_create", {COMM, INT, ARRAY, ARRAY, INT, NEW | COMM}},
    {"Cartdim_get", {COMM, ADDRESS}},
    {"Cart_get", {COMM, INT, ADDRESS, ADDRESS, ADDRESS}},
    {"Cart_rank", {COMM, ADDRESS, ADDRESS}},
    {"Cart_coords", {COMM, INT, INT, ADDRESS}},
    {"Cart_shift", {COMM, INT, INT, NEW_RANK, NEW_RANK}},
    {"Cart_sub", {COMM, ADDRESS, NEW | COMM}},
    {"Dist_graph_create_adjacent", {COMM, INT, ARRAY, WEIGHTS, INT, ARRAY, WEIGHTS, IGNORED_INFO, INT, NEW | COMM}},
    {"Dist_graph_neighbors_count", {COMM, ADDRESS, ADDRESS, ADDRESS}},
    {"Dist_graph_neighbors", {COMM, INT, ADDRESS, WEIGHTS, INT, ADDRESS, WEIGHTS}},
    {"Type_contiguous", {INT, TYPE, NEW | TYPE}},
    {"Type_vector", {INT, INT, INT, TYPE, NEW | TYPE}},
    {"Type_create_hvector", {INT, INT, ADDRESS, TYPE, NEW | TYPE}},
    {"Type_create_hvector", {INT, INT, ADDRESS, TYPE, NEW | TYPE}}, /* Type_hvector */
    {"Type_indexed", {INT, ARRAY, ARRAY, TYPE, NEW | TYPE}},
    {"Type_create_hindexed", {INT, ARRAY, ARRAY, TYPE, NEW | TYPE}},
    {"Type_hindexed", {INT, ARRAY, OLD_AINTS, TYPE, NEW | TYPE}},
    {"Type_create_indexed_block", {INT, INT, ARRAY, TYPE, NEW | TYPE}},
    {"Type_create_hindexed_block", {INT, INT, ARRAY, TYPE, NEW | TYPE}},
    {"Type_create_struct", {INT, ARRAY, ARRAY, TYPES, NEW | TYPE}},
    {"Type_struct", {INT, ARRAY, OLD_AINTS, TYPES, NEW | TYPE}},
    {"Type_create_subarray", {INT, ARRAY, ARRAY, ARRAY, ORDER, TYPE, NEW | TYPE}},
    {"Type_create_resized", {TYPE, ADDRESS, ADDRESS, NEW | TYPE}},
    {"Type_dup", {TYPE, NEW | TYPE}},
    LOCAL("Type_commit", ignore_call, END), /* Every type is committed when it is created. */
    {"Type_free", {FREED | TYPE}},
    {"Type_size", {TYPE, ADDRESS}},
    LOCAL("Type_extent", get_old_extent, TYPE, ADDRESS),
    {"Type_get_extent", {TYPE, ADDRESS, ADDRESS}},
    {"Type_get_true_extent", {TYPE, ADDRESS, ADDRESS}},
    {"Pack", {ITEMS, BUFFER, INT, ARRAY, COMM}},
    {"Unpack", {BUFFER, INT, ARRAY, ITEMS, COMM}},
    {"Pack_size", {INT, TYPE, COMM, ADDRESS}},
};
