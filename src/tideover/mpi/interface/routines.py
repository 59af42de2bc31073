"""The table of MPI routines, from which the entry points and the handlers' decoders derive.

An entry lists the kinds of a routine's parameters, in the order of the MPI standard. The prefix
`>` marks an output, and `&` a parameter that is read and written. The suffix `[2]` marks an array
whose length is parameter 2, and `[]` one whose length the handler knows.

| Kind | Parameter |
|---|---|
| `int`, `rank`, `aint` | An integer. `oldaint` is an MPI_Aint in C, and an INTEGER in Fortran. |
| `count` | An `int` that has 64 bits in the form with the suffix `_c`, which the routine then has |
| `tag`, `lock`, `assertion` | An `int` whose constants differ between the ABIs |
| `index` | An `int` that counts from 1 in Fortran |
| `comm`, `type` and so on | A handle. The suffix `?` permits the null handle, and `!` any. |
| `buffer` | A choice buffer. `location` is one of which only the address matters. |
| `address` | An output that points to a buffer, which `mpif.h` and `use mpi` do not have |
| `status`, `string`, `weights`, `pointer` | An address. A `pointer` is never converted. |
| `value`, `oldvalue` | A pointer in C. In Fortran, an integer of address size or an INTEGER. |
| `c:KIND` | A parameter that Fortran does not have |
| `@NAME` | A further argument that the client adds: `get_NAME` in conversions.h |

A length may also be `size`, `indegree` or `outdegree`, which are those of the communicator.
"""

import re
from typing import NamedTuple

_UNIFORM = "buffer count type >buffer count type"
_GATHERV = "buffer count type >buffer count[] count[] type"
_ALLTOALLV = "buffer count[] count[] type >buffer count[] count[] type comm"
_REDUCTION = "buffer >buffer count type op"
_COLLECTIVES = {
    "Barrier": "comm",
    "Bcast": ">buffer count type rank comm",
    "Reduce": f"{_REDUCTION} rank comm",
    **dict.fromkeys(("Allreduce", "Scan", "Exscan", "Reduce_scatter_block"), f"{_REDUCTION} comm"),
    "Reduce_scatter": "buffer >buffer count[] type op comm",
    **dict.fromkeys(("Gather", "Scatter"), f"{_UNIFORM} rank comm"),
    **dict.fromkeys(
        ("Allgather", "Alltoall", "Neighbor_allgather", "Neighbor_alltoall"), f"{_UNIFORM} comm"
    ),
    "Gatherv": f"{_GATHERV} rank comm",
    **dict.fromkeys(("Allgatherv", "Neighbor_allgatherv"), f"{_GATHERV} comm"),
    "Scatterv": "buffer count[] count[] type >buffer count type rank comm",
    **dict.fromkeys(("Alltoallv", "Neighbor_alltoallv"), _ALLTOALLV),
    "Alltoallw": "buffer count[] count[] type[size] >buffer count[] count[] type[size] comm",
    "Neighbor_alltoallw": """buffer count[] aint[] type[outdegree]
        >buffer count[] aint[] type[indegree] comm""",
}
_SEND, _RECEIVE = "buffer count type rank tag", ">buffer count type rank tag"
_SEND_MODES = ("Send", "Rsend", "Bsend", "Ssend")
_COMMUNICATION = {
    **_COLLECTIVES,
    **{f"I{name.lower()}": f"{kinds} >request" for name, kinds in _COLLECTIVES.items()},
    **{f"{name}_init": f"{kinds} info? >request" for name, kinds in _COLLECTIVES.items()},
    **dict.fromkeys(_SEND_MODES, f"{_SEND} comm"),
    **{f"I{name.lower()}": f"{_SEND} comm >request" for name in _SEND_MODES},
    **{f"{name}_init": f"{_SEND} comm >request" for name in _SEND_MODES},
    "Recv": f"{_RECEIVE} comm >status",
    **dict.fromkeys(("Irecv", "Recv_init"), f"{_RECEIVE} comm >request"),
    "Sendrecv": f"{_SEND} {_RECEIVE} comm >status",
    "Isendrecv": f"{_SEND} {_RECEIVE} comm >request",
    "Sendrecv_replace": f"{_RECEIVE} rank tag comm >status",
    "Isendrecv_replace": f"{_RECEIVE} rank tag comm >request",
    "Probe": "rank tag comm >status",
    "Iprobe": "rank tag comm >int >status",
    "Mprobe": "rank tag comm >message >status",
    "Improbe": "rank tag comm >int >message >status",
    "Mrecv": ">buffer count type &message >status",
    "Imrecv": ">buffer count type &message >request",
    **dict.fromkeys(("Start", "Cancel", "Request_free"), "&request"),
    "Startall": "int &request[0]",
    "Wait": "&request >status",
    "Waitall": "int &request[0] >status[0]",
    "Waitany": "int &request[0] >index >status",
    **dict.fromkeys(("Waitsome", "Testsome"), "int &request[0] >int >index[2] >status[0]"),
    "Test": "&request >int >status",
    "Testall": "int &request[0] >int >status[0]",
    "Testany": "int &request[0] >index >int >status",
    "Request_get_status": "request >int >status",
    "Request_get_status_all": "int request[0] >int >status[0]",
    "Request_get_status_any": "int request[0] >index >int >status",
    "Request_get_status_some": "int request[0] >int >index[2] >status[0]",
    **dict.fromkeys(("Get_count", "Get_elements"), "status type >count"),
    "Get_elements_x": "status type >aint",
    "Test_cancelled": "status >int",
    "Status_set_cancelled": "&status int",
    "Status_set_elements": "&status type count",
    "Status_set_elements_x": "&status type aint",
    "Pack": "buffer count type >buffer count &count comm",
    "Unpack": "buffer count &count >buffer count type comm",
    "Pack_size": "count type comm >count",
    "Pack_external": "string buffer count type >buffer aint &aint",
    "Unpack_external": "string buffer aint &aint >buffer count type",
    "Pack_external_size": "string count type >aint",
    "Grequest_start": "pointer pointer pointer pointer >request",
    "Grequest_complete": "request",
    "Reduce_local": _REDUCTION,
    "Op_create": "pointer int >op @operation_adapter",
    "Op_create_c": "pointer int >op @operation_adapter",
    "Op_commutative": "op >int",
    "Op_free": "&op",
    "Buffer_attach": "location count",
    "Buffer_detach": ">address >count",
    "Buffer_flush": "",
    "Buffer_iflush": ">request",
    "Comm_attach_buffer": "comm location count",
    "Comm_detach_buffer": "comm >address >count",
    "Comm_flush_buffer": "comm",
    "Comm_iflush_buffer": "comm >request",
}
_ENVIRONMENT = {
    "Init": "c:pointer c:pointer @thread @application_index",
    "Init_thread": "c:pointer c:pointer int >int @thread @application_index",
    **dict.fromkeys(("Initialized", "Finalized", "Query_thread"), ">int"),
    "Is_thread_main": ">int @thread",
    "Finalize": "",
    "Abort": "comm? int",
    **dict.fromkeys(("Get_version", "Abi_get_version"), ">int >int"),
    "Abi_get_info": ">info",
    **dict.fromkeys(("Get_library_version", "Get_processor_name"), ">string >int"),
    "Get_address": "location >aint",
    "Address": "location >oldaint",
    "Alloc_mem": "aint info? pointer",
    "Free_mem": "location",
    "Error_string": "int >string >int",
    **dict.fromkeys(("Error_class", "Add_error_code"), "int >int"),
    "Add_error_class": ">int",
    "Add_error_string": "int string",
    **dict.fromkeys(("Remove_error_class", "Remove_error_code", "Remove_error_string"), "int"),
    **dict.fromkeys(
        ("Comm_create_errhandler", "Errhandler_create"), "pointer >errhandler @callback_adapter"
    ),
    **dict.fromkeys(("Comm_set_errhandler", "Errhandler_set"), "comm errhandler"),
    **dict.fromkeys(("Comm_get_errhandler", "Errhandler_get"), "comm >errhandler"),
    "Comm_call_errhandler": "comm int",
    "Errhandler_free": "&errhandler",
    "Info_create": ">info",
    "Info_create_env": "c:int c:pointer >info",
    "Info_dup": "info >info",
    "Info_free": "&info",
    "Info_set": "info string string",
    "Info_delete": "info string",
    "Info_get": "info string int >string >int",
    "Info_get_string": "info string &int >string >int",
    "Info_get_valuelen": "info string >int >int",
    "Info_get_nkeys": "info >int",
    "Info_get_nthkey": "info int >string",
}
_ATTRIBUTES = {
    "Keyval_create": "pointer pointer >int oldvalue @callback_adapter",
    **dict.fromkeys(
        ("Keyval_free", "Comm_free_keyval", "Type_free_keyval", "Win_free_keyval"), "&int"
    ),
    "Attr_put": "comm int oldvalue",
    "Attr_get": "comm int >oldaint >int @attribute_slots",
    "Attr_delete": "comm int",
    **{
        f"{kind.capitalize()}_{name}": kinds
        for kind in ("comm", "type", "win")
        for name, kinds in {
            "create_keyval": "pointer pointer >int value @callback_adapter",
            "set_attr": f"{kind} int value",
            "get_attr": f"{kind} int >aint >int @attribute_slots",
            "delete_attr": f"{kind} int",
            "set_name": f"{kind} string",
            "get_name": f"{kind}? >string >int",
        }.items()
    },
}
_COMMUNICATORS = {
    **dict.fromkeys(("Comm_rank", "Comm_size", "Comm_test_inter", "Comm_remote_size"), "comm >int"),
    "Comm_compare": "comm comm >int",
    "Comm_dup": "comm >comm",
    "Comm_dup_with_info": "comm info? >comm",
    "Comm_idup": "comm >comm >request",
    "Comm_idup_with_info": "comm info? >comm >request",
    "Comm_split": "comm int int >comm",
    "Comm_split_type": "comm int int info? >comm",
    "Comm_create": "comm group >comm",
    "Comm_create_group": "comm group int >comm",
    **dict.fromkeys(("Comm_free", "Comm_disconnect"), "&comm"),
    **dict.fromkeys(("Comm_group", "Comm_remote_group"), "comm >group"),
    "Comm_create_from_group": "group string info? errhandler? >comm",
    "Intercomm_create": "comm int comm! int int >comm",
    "Intercomm_create_from_groups": "group int group? int string info? errhandler? >comm",
    "Intercomm_merge": "comm int >comm",
    "Comm_get_parent": ">comm",
    "Comm_set_info": "comm info?",
    "Comm_get_info": "comm >info",
    **dict.fromkeys(("Group_size", "Group_rank"), "group >int"),
    "Group_compare": "group group >int",
    "Group_translate_ranks": "group int rank[1] group >rank[]",
    **dict.fromkeys(("Group_incl", "Group_excl"), "group int int[1] >group"),
    **dict.fromkeys(("Group_range_incl", "Group_range_excl"), "group int pointer >group"),
    **dict.fromkeys(
        ("Group_union", "Group_intersection", "Group_difference"), "group group >group"
    ),
    "Group_free": "&group",
    "Dims_create": "int int &int[1]",
    **dict.fromkeys(("Topo_test", "Cartdim_get"), "comm >int"),
    "Cart_create": "comm int int[1] int[1] int >comm",
    "Cart_map": "comm int int[1] int[1] >int",
    "Cart_get": "comm int >int[] >int[] >int[]",
    "Cart_rank": "comm pointer >int",
    "Cart_coords": "comm int int >int[]",
    "Cart_shift": "comm int int >rank >rank",
    "Cart_sub": "comm pointer >comm",
    "Graph_create": "comm int int[1] pointer int >comm",
    "Graph_map": "comm int int[1] pointer >int",
    "Graphdims_get": "comm >int >int",
    "Graph_get": "comm int int >int[] >int[]",
    "Graph_neighbors_count": "comm int >int",
    "Graph_neighbors": "comm int int >int[]",
    "Dist_graph_create": "comm int int[1] int[1] pointer weights info? int >comm",
    "Dist_graph_create_adjacent": "comm int rank[1] weights int rank[4] weights info? int >comm",
    "Dist_graph_neighbors_count": "comm >int >int >int",
    "Dist_graph_neighbors": "comm int >rank[] weights int >rank[] weights",
}
_DATATYPES = {
    "Type_contiguous": "count type >type",
    "Type_vector": "count count count type >type",
    "Type_create_hvector": "count count aint type >type",
    "Type_hvector": "int int oldaint type >type",
    "Type_indexed": "count count[0] count[0] type >type",
    "Type_create_hindexed": "count count[0] aint[0] type >type",
    "Type_hindexed": "int int[0] oldaint[0] type >type",
    "Type_create_indexed_block": "count count count[0] type >type",
    "Type_create_hindexed_block": "count count aint[0] type >type",
    "Type_create_struct": "count count[0] aint[0] type[0] >type",
    "Type_struct": "int int[0] oldaint[0] type[0] >type",
    "Type_create_subarray": "int count[0] count[0] count[0] int type >type",
    "Type_create_darray": "int int int count[2] int[2] int[2] int[2] int type >type",
    **dict.fromkeys(("Type_create_resized", "Type_create_resized_c"), "type aint aint >type"),
    **dict.fromkeys(
        ("Type_create_f90_real", "Type_create_f90_complex", "Type_match_size"), "int int >type"
    ),
    "Type_create_f90_integer": "int >type",
    "Type_get_value_index": "type type >type",
    "Type_dup": "type >type",
    **dict.fromkeys(("Type_commit", "Type_free"), "&type"),
    "Type_size": "type >count",
    "Type_size_x": "type >aint",
    **dict.fromkeys(("Type_extent", "Type_lb", "Type_ub"), "type >oldaint"),
    **{
        f"Type_get_{name}{suffix}": "type >aint >aint"
        for name in ("extent", "true_extent")
        for suffix in ("", "_x", "_c")
    },
    "Type_get_envelope": "type >int >int >int >int",
    "Type_get_envelope_c": "type >aint >aint >aint >aint >int",
    "Type_get_contents": "type int int int >int[] >aint[] >type[3]",
    "Type_get_contents_c": "type aint aint aint aint >int[] >aint[] >aint[] >type[4]",
}
_FILE_STEPS = {
    "open": "comm string int info? >file",
    "close": "&file",
    "delete": "string info?",
    "sync": "file",
    "get_size": "file >aint",
    **dict.fromkeys(("set_size", "preallocate"), "file aint"),
    **dict.fromkeys(("seek", "seek_shared"), "file aint int"),
}
# By the prefix and the suffix of the names of reads and writes: their last parameters.
_TRANSFER_FORMS = {
    **{("", suffix): ">status" for suffix in ("", "_all", "_at", "_at_all", "_shared", "_ordered")},
    **{("i", suffix): ">request" for suffix in ("", "_all", "_at", "_at_all", "_shared")},
    **{("", f"{suffix}_begin"): "" for suffix in ("_all", "_at_all", "_ordered")},
}
FILE_TRANSFERS = {
    f"File_{prefix}{name}{suffix}": f"file {'aint' * ('_at' in suffix)} {buffer} count type {last}"
    for name, buffer in (("read", ">buffer"), ("write", "buffer"))
    for (prefix, suffix), last in _TRANSFER_FORMS.items()
}
_FILES = {
    **{f"File_{name}": f"{kinds} @system_adapter" for name, kinds in _FILE_STEPS.items()},
    **{name: f"{kinds} @system_adapter" for name, kinds in FILE_TRANSFERS.items()},
    **{
        name.replace("_begin", "_end"): "file location >status"
        for name in FILE_TRANSFERS
        if "_begin" in name
    },
    "File_set_view": "file aint type type string info?",
    "File_get_view": "file >aint >type >type >string",
    **dict.fromkeys(("File_get_position", "File_get_position_shared"), "file >aint"),
    "File_get_byte_offset": "file aint >aint",
    **dict.fromkeys(("File_get_type_extent", "File_get_type_extent_c"), "file type >aint"),
    **dict.fromkeys(("File_get_amode", "File_get_atomicity"), "file >int"),
    "File_get_group": "file >group",
    "File_set_info": "file info?",
    "File_get_info": "file >info",
    "File_set_atomicity": "file int",
    "File_create_errhandler": "pointer >errhandler @callback_adapter",
    "File_set_errhandler": "file? errhandler",
    "File_get_errhandler": "file? >errhandler",
    "File_call_errhandler": "file? int",
}
_TARGET = "rank aint count type"
_ACCESSES = {
    "Put": f"buffer count type {_TARGET} win",
    "Get": f">buffer count type {_TARGET} win",
    "Accumulate": f"buffer count type {_TARGET} op win",
    "Get_accumulate": f"buffer count type >buffer count type {_TARGET} op win",
}
_WINDOW_ROUTINES = {
    "create": "location aint count info? comm >win @system_adapter",
    **dict.fromkeys(
        ("allocate", "allocate_shared"), "aint count info? comm >pointer >win @system_adapter"
    ),
    "create_dynamic": "info? comm >win @system_adapter",
    "free": "&win @system_adapter",
    "attach": "win location aint",
    "detach": "win location",
    "shared_query": "win rank >aint >count >pointer",
    **dict.fromkeys(("fence", "lock_all"), "assertion win"),
    **dict.fromkeys(("post", "start"), "group assertion win"),
    **dict.fromkeys(
        ("complete", "wait", "unlock_all", "flush_all", "flush_local_all", "sync"), "win"
    ),
    "test": "win >int",
    "lock": "lock rank assertion win",
    **dict.fromkeys(("unlock", "flush", "flush_local"), "rank win"),
    "get_group": "win >group",
    "set_info": "win info?",
    "get_info": "win >info",
    "create_errhandler": "pointer >errhandler @callback_adapter",
    "set_errhandler": "win errhandler",
    "get_errhandler": "win >errhandler",
    "call_errhandler": "win int",
}
_WINDOWS = {
    **_ACCESSES,
    **{f"R{name.lower()}": f"{kinds} >request" for name, kinds in _ACCESSES.items()},
    "Fetch_and_op": "location location type rank aint op win",
    "Compare_and_swap": "location location location type rank aint win",
    **{f"Win_{name}": kinds for name, kinds in _WINDOW_ROUTINES.items()},
}

# Only the client calls these. They have no entry point.
_INTERNAL = {
    "Count_neighbors": "pointer >int >int >int",
    "Create_section_type": "int aint[0] aint aint type >type",
    "Raise_error": "int string",
    "Raise_code": "int",
    "Omit_barriers": "",
    "Refuse_call": "string",
    "Replace_operation_function": "op pointer pointer >aint",
}
# local_routines.h has a function `run_NAME` for each, which takes the converted arguments.
LOCAL_NAMES = frozenset(
    (
        *("Abort", "Get_address", "Address", "Alloc_mem", "Free_mem", "Grequest_start"),
        *("Init", "Init_thread", "Initialized", "Finalized", "Finalize"),
    )
)

_PARAMETER = re.compile(r"(c:|@)?([>&]?)(\w+)([?!]?)(?:\[(\w*)\])?")


class Parameter(NamedTuple):
    """Attributes:
    direction: "" for an input, ">" or "&".
    length: The text in the brackets, or None unless it is an array.
    """

    kind: str
    direction: str
    length: str | None
    is_nullable: bool
    is_unchecked: bool
    is_c_only: bool
    is_hidden: bool


class Routine(NamedTuple):
    """`name` ends with "_c" if `is_large`."""

    name: str
    parameters: tuple[Parameter, ...]
    is_internal: bool

    @property
    def is_large(self) -> bool:
        return self.name.endswith("_c")


def _parse_parameter(text: str) -> Parameter:
    match = _PARAMETER.fullmatch(text)
    if match is None:
        raise ValueError(f"{text!r} is not a kind of parameter.")
    prefix, direction, kind, mark, length = match.groups()
    return Parameter(
        kind, direction, length, mark == "?", mark == "!", prefix == "c:", prefix == "@"
    )


def _parse_routines(signatures: dict[str, str]) -> dict[str, Routine]:
    routines = {}
    for name, signature in signatures.items():
        parameters = tuple(map(_parse_parameter, signature.split()))
        has_large_form = any(parameter.kind == "count" for parameter in parameters)
        for suffix in ("", "_c") if has_large_form else ("",):
            routines[name + suffix] = Routine(name + suffix, parameters, name in _INTERNAL)
    return routines


ROUTINES = _parse_routines(
    _COMMUNICATION
    | _ENVIRONMENT
    | _ATTRIBUTES
    | _COMMUNICATORS
    | _DATATYPES
    | _FILES
    | _WINDOWS
    | _INTERNAL
)

# The other routines of the libraries' headers. The client defines them, so that a program that
# imports one still loads. "." is an empty suffix, and "*" adds the form with "_c".
_REFUSED_SUFFIXES = {
    "Comm_": "accept connect join spawn spawn_multiple",
    "Session_": """attach_buffer* call_errhandler create_errhandler detach_buffer* finalize
        flush_buffer get_errhandler get_info get_nth_pset get_num_psets get_pset_info iflush_buffer
        init set_errhandler set_info""",
    "Abi_": "get_fortran_booleans get_fortran_info set_fortran_booleans set_fortran_info",
    "T_category_": """changed get_categories get_cvars get_events get_index get_info get_num
        get_num_events get_pvars""",
    "T_cvar_": "get_index get_info get_num handle_alloc handle_free read write",
    "T_event_": """callback_get_info callback_set_info copy get_index get_info get_num get_source
        get_timestamp handle_alloc handle_free handle_get_info handle_set_info read
        register_callback set_dropped_handler""",
    "T_pvar_": """get_index get_info get_num handle_alloc handle_free read readreset reset
        session_create session_free start stop write""",
    "T_": """enum_get_info enum_get_item finalize init_thread source_get_info source_get_num
        source_get_timestamp""",
    "": """Close_port Open_port Lookup_name Publish_name Unpublish_name Get_hw_resource_info
        Group_from_session_pset Register_datarep* Parrived Pready Pready_list Pready_range
        Precv_init Psend_init""",
}
# The same for the extensions, after "MPIX_". PETSc imports some.
_REFUSED_EXTENSION_SUFFIXES = {
    "Comm_": """ack_failed agree create_errhandler_x failure_ack failure_get_acked get_failed
        get_stream iagree is_revoked revoke shrink test_threadcomm""",
    "Stream_": "comm_create comm_create_multiplex create free irecv* isend* progress recv* send*",
    "Threadcomm_": "finish free init start",
    "Async_": "get_state spawn start",
    "Grequest_": "class_allocate class_create start",
    "": """Allreduce_enqueue* Irecv_enqueue* Isend_enqueue* Recv_enqueue* Send_enqueue* Wait_enqueue
        Waitall_enqueue File_create_errhandler_x Session_create_errhandler_x Win_create_errhandler_x
        GPU_query_support Info_set_hex Request_is_complete Start_progress_thread
        Stop_progress_thread Type_iov Type_iov_len""",
}


def _expand_names(suffixes_by_prefix: dict[str, str]) -> list[str]:
    return [
        prefix + suffix.strip(".*") + form
        for prefix, suffixes in suffixes_by_prefix.items()
        for suffix in suffixes.split()
        for form in (("", "_c") if suffix.endswith("*") else ("",))
    ]


REFUSED_NAMES = _expand_names(_REFUSED_SUFFIXES)
REFUSED_EXTENSION_NAMES = _expand_names(_REFUSED_EXTENSION_SUFFIXES)
