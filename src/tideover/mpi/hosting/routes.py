"""Tells the engine how to run the routine of each name."""

from typing import NamedTuple

from tideover.mpi.data_plane import constants, file_state
from tideover.mpi.data_plane.constants import (
    EPOCH_ROUTE,
    EQUAL_FORM,
    MOVEMENT_ROUTE,
    NEIGHBOR_EXCHANGE,
    RECEIVE_MODE,
    REDUCTION_ROUTE,
    REPEATED_FORM,
    SEND_ROUTE,
    SINGLE_FORM,
    TYPED_FORM,
    VECTOR_FORM,
)
from tideover.mpi.data_plane.state import Route
from tideover.mpi.interface.abi import HANDLES
from tideover.transport.engine import schedules
from tideover.transport.messages import CALL_CODES


class _Row(NamedTuple):
    kind: int
    variant: int = 0
    send_form: int = SINGLE_FORM
    receive_form: int = SINGLE_FORM
    is_immediate: bool = False
    is_persistent: bool = False
    is_for_one_rank: bool = False
    call_code: int = 0
    file_action: int = 0
    null_handle: int = 0


_COLLECTIVES = {
    "Barrier": _Row(constants.BARRIER_ROUTE),
    "Bcast": _Row(constants.BROADCAST_ROUTE),
    "Gather": _Row(MOVEMENT_ROUTE, schedules.GATHER, SINGLE_FORM, EQUAL_FORM),
    "Gatherv": _Row(MOVEMENT_ROUTE, schedules.GATHER, SINGLE_FORM, VECTOR_FORM),
    "Scatter": _Row(MOVEMENT_ROUTE, schedules.SCATTER, EQUAL_FORM, SINGLE_FORM),
    "Scatterv": _Row(MOVEMENT_ROUTE, schedules.SCATTER, VECTOR_FORM, SINGLE_FORM),
    "Allgather": _Row(MOVEMENT_ROUTE, schedules.ALLGATHER, SINGLE_FORM, EQUAL_FORM),
    "Allgatherv": _Row(MOVEMENT_ROUTE, schedules.ALLGATHER, SINGLE_FORM, VECTOR_FORM),
    "Alltoall": _Row(MOVEMENT_ROUTE, schedules.ALLTOALL, EQUAL_FORM, EQUAL_FORM),
    "Alltoallv": _Row(MOVEMENT_ROUTE, schedules.ALLTOALL, VECTOR_FORM, VECTOR_FORM),
    "Alltoallw": _Row(MOVEMENT_ROUTE, schedules.ALLTOALL, TYPED_FORM, TYPED_FORM),
    "Neighbor_allgather": _Row(MOVEMENT_ROUTE, NEIGHBOR_EXCHANGE, REPEATED_FORM, EQUAL_FORM),
    "Neighbor_allgatherv": _Row(MOVEMENT_ROUTE, NEIGHBOR_EXCHANGE, REPEATED_FORM, VECTOR_FORM),
    "Neighbor_alltoall": _Row(MOVEMENT_ROUTE, NEIGHBOR_EXCHANGE, EQUAL_FORM, EQUAL_FORM),
    "Neighbor_alltoallv": _Row(MOVEMENT_ROUTE, NEIGHBOR_EXCHANGE, VECTOR_FORM, VECTOR_FORM),
    "Neighbor_alltoallw": _Row(MOVEMENT_ROUTE, NEIGHBOR_EXCHANGE, TYPED_FORM, TYPED_FORM),
    "Reduce": _Row(REDUCTION_ROUTE, schedules.REDUCE),
    "Allreduce": _Row(REDUCTION_ROUTE, schedules.ALLREDUCE),
    "Scan": _Row(REDUCTION_ROUTE, schedules.SCAN),
    "Exscan": _Row(REDUCTION_ROUTE, schedules.EXCLUSIVE_SCAN),
    "Reduce_scatter": _Row(REDUCTION_ROUTE, schedules.REDUCE_SCATTER, receive_form=VECTOR_FORM),
    "Reduce_scatter_block": _Row(REDUCTION_ROUTE, schedules.REDUCE_SCATTER),
}
_TRANSFERS = {
    "Send": _Row(SEND_ROUTE, constants.STANDARD_SEND),
    "Rsend": _Row(SEND_ROUTE, constants.STANDARD_SEND),
    "Bsend": _Row(SEND_ROUTE, constants.BUFFERED_SEND),
    "Ssend": _Row(SEND_ROUTE, constants.SYNCHRONOUS_SEND),
    "Recv": _Row(constants.RECEIVE_ROUTE, RECEIVE_MODE),
}
_OTHER_BLOCKING_KINDS = {
    "Sendrecv": constants.EXCHANGE_ROUTE,
    "Sendrecv_replace": constants.REPLACE_ROUTE,
    "Mrecv": constants.MATCHED_RECEIVE_ROUTE,
    "Probe": constants.PROBE_ROUTE,
    "Mprobe": constants.MATCHED_PROBE_ROUTE,
}
_ACCESSES = {
    "Put": constants.PUT,
    "Get": constants.GET,
    "Accumulate": constants.ACCUMULATE,
    "Get_accumulate": constants.GET_ACCUMULATE,
    "Fetch_and_op": constants.FETCH_AND_OPERATE,
    "Compare_and_swap": constants.COMPARE_AND_SWAP,
}
_EPOCH_CALLS = {
    "fence": constants.FENCE,
    **dict.fromkeys(("start", "start_ranks"), constants.BEGIN_ACCESS),
    "complete": constants.END_ACCESS,
    **dict.fromkeys(("post", "post_ranks"), constants.BEGIN_EXPOSURE),
    **dict.fromkeys(("wait", "test"), constants.END_EXPOSURE),
    "sync": constants.SYNCHRONIZE_MEMORY,
}
_PASSIVE_CALLS = {
    "lock": constants.LOCK,
    "unlock": constants.UNLOCK,
    "flush": constants.FLUSH,
    "flush_local": constants.FLUSH_LOCALLY,
}
# The shortcut of a handler, and the name of the null handle of its object in the pool.
_SHORTCUTS = {
    "Type_commit": (constants.COMMIT_SHORTCUT, "DATATYPE_NULL"),
    "Type_free": (constants.FREE_SHORTCUT, "DATATYPE_NULL"),
    "Group_free": (constants.FREE_SHORTCUT, "GROUP_NULL"),
    "Op_free": (constants.FREE_SHORTCUT, "OP_NULL"),
    "Group_translate_ranks": (constants.TRANSLATION_SHORTCUT, ""),
    "Pack_size": (constants.PACKED_SIZE_SHORTCUT, ""),
    "Comm_rank": (constants.RANK_SHORTCUT, ""),
    "Comm_size": (constants.SIZE_SHORTCUT, ""),
    "Cart_rank": (constants.GRID_RANK_SHORTCUT, ""),
    "Cart_coords": (constants.COORDINATES_SHORTCUT, ""),
}
_WAIT_KINDS = {
    "": constants.WAIT_ROUTE,
    "all": constants.WAIT_ALL_ROUTE,
    "any": constants.WAIT_ANY_ROUTE,
    "some": constants.WAIT_SOME_ROUTE,
}


def _get_call_code(name: str) -> int:
    if name.startswith("Neighbor_"):
        return CALL_CODES["Neighbor_alltoall"]
    return CALL_CODES[name.removesuffix("_block")]


def _list_file_rows() -> dict[str, _Row]:
    actions = {"set_view": file_state.SETS_VIEW, "seek": file_state.SEEKS, "sync": file_state.SYNCS}
    actions |= {"get_size": file_state.GETS_SIZE, "run_steps": file_state.RUNS_STEPS}
    for name, direction in (("read", file_state.READS), ("write", file_state.WRITES)):
        for suffix, action in (("", direction), ("_at", direction | file_state.HAS_OFFSET)):
            actions[f"{name}{suffix}"] = actions[f"i{name}{suffix}"] = action
            actions[f"{name}{suffix}_all"] = action | file_state.IS_COLLECTIVE
    return {
        f"File_{name}": _Row(constants.HANDLER_ROUTE, is_immediate=name[0] == "i", file_action=bits)
        for name, bits in actions.items()
    }


def _list_rows() -> dict[str, _Row]:
    rows = {
        "Finalize": _Row(constants.FINALIZE_ROUTE),
        "Get_count": _Row(constants.GET_COUNT_ROUTE),
        "Pack": _Row(constants.PACK_ROUTE),
        "Unpack": _Row(constants.UNPACK_ROUTE),
        "Reduce_local": _Row(constants.REDUCE_LOCAL_ROUTE),
        "Start": _Row(constants.START_ROUTE),
        "Startall": _Row(constants.START_ALL_ROUTE),
        "Cancel": _Row(constants.CANCEL_ROUTE),
        "Request_free": _Row(constants.FREE_ROUTE),
        "Request_get_status": _Row(constants.GET_STATUS_ROUTE, is_immediate=True),
        "Buffer_detach": _Row(constants.BUFFER_FLUSH_ROUTE),
        "Buffer_flush": _Row(constants.BUFFER_FLUSH_ROUTE),
        # The variant says that the first argument is a communicator.
        "Comm_detach_buffer": _Row(constants.BUFFER_FLUSH_ROUTE, 1),
        "Comm_flush_buffer": _Row(constants.BUFFER_FLUSH_ROUTE, 1),
        "Set_step": _Row(constants.STEP_ROUTE),
        "Set_step_count": _Row(constants.STEP_ROUTE),
        "Wait_step": _Row(constants.STEP_ROUTE),
    }
    rows["Grequest_start"] = _Row(constants.GENERALIZED_START_ROUTE)
    rows["Grequest_complete"] = _Row(constants.GENERALIZED_END_ROUTE)
    rows["Serve_windows"] = _Row(constants.PROGRESS_ROUTE)
    for name, (variant, null_name) in _SHORTCUTS.items():
        rows[name] = _Row(constants.HANDLER_ROUTE, variant, null_handle=HANDLES.get(null_name, 0))
    for name, variant in _ACCESSES.items():
        rows[name] = row = _Row(constants.ACCESS_ROUTE, variant)
        rows[f"R{name.lower()}"] = row._replace(is_immediate=True)
    for name, variant in _EPOCH_CALLS.items():
        rows[f"Win_{name}"] = _Row(EPOCH_ROUTE, variant, is_immediate=name in ("test", "sync"))
    for name, variant in _PASSIVE_CALLS.items():
        rows[f"Win_{name}"] = _Row(EPOCH_ROUTE, variant, is_for_one_rank=True)
        rows[f"Win_{name}_all"] = _Row(EPOCH_ROUTE, variant)
    for suffix, kind in _WAIT_KINDS.items():
        rows[f"Wait{suffix}"], rows[f"Test{suffix}"] = _Row(kind), _Row(kind, is_immediate=True)
    blocking_rows = _TRANSFERS | {
        name: row._replace(call_code=_get_call_code(name)) for name, row in _COLLECTIVES.items()
    }
    for name, row in blocking_rows.items():
        rows[f"{name}_init"] = row._replace(is_immediate=True, is_persistent=True)
    blocking_rows |= {name: _Row(kind) for name, kind in _OTHER_BLOCKING_KINDS.items()}
    for name, row in blocking_rows.items():
        rows[name], rows[f"I{name.lower()}"] = row, row._replace(is_immediate=True)
    return rows


_ROWS = _list_rows() | _list_file_rows()


def fill_route(route: Route, name: str) -> None:
    row = _ROWS.get(name.removesuffix("_c"), _Row(constants.HANDLER_ROUTE))
    for field, value in row._asdict().items():
        setattr(route, field, value)
    route.is_large = name.endswith("_c")
    has_addresses = row.variant == NEIGHBOR_EXCHANGE and row.send_form == TYPED_FORM
    route.has_large_displacements = route.is_large or has_addresses
