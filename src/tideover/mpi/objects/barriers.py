"""Ends a routine with a barrier if MPICH's and Open MPI's synchronize, since programs rely on that.

The routines in `_PARENT_NAMES` and `_RESULT_NAMES` need no message otherwise.
"""

from typing import Any

from tideover.mpi.calls import Invoke
from tideover.mpi.interface.abi import HANDLES
from tideover.mpi.objects.context import Context, encode_state, register_handler
from tideover.mpi.objects.tables import BRIDGE_HANDLE

# These synchronize the ranks of their first argument, and of their result.
_PARENT_NAMES = frozenset(
    (
        *("Comm_dup", "Comm_dup_with_info", "Comm_create", "Cart_create", "Cart_sub"),
        *("Graph_create", "Dist_graph_create_adjacent"),
    )
)
_RESULT_NAMES = frozenset(
    (
        "Comm_create_group",
        "Comm_create_from_group",
        "Intercomm_create",
        "Intercomm_create_from_groups",
    )
)
_IN_BARRIER = "in final barrier"  # The state of a last stage, in the images of format 3.


def _find_communicator(context: Context, result: Any) -> int | None:
    name, arguments = context.call.name, context.call.arguments
    if name in ("Init", "Init_thread"):
        return BRIDGE_HANDLE
    if name in _PARENT_NAMES:
        return arguments[0]
    if name in _RESULT_NAMES and result != HANDLES["COMM_NULL"]:
        return int(result)
    # A program may make the other one of these two calls on only some ranks.
    if name == ("File_sync" if context.is_open_mpi else "File_set_info"):
        return context.tables.files[arguments[0]].communicator
    if name == "Win_set_info" and not context.is_open_mpi:
        return context.tables.windows[arguments[0]].communicator
    return None


def create_final_barrier(context: Context, result: Any) -> Invoke | None:
    """`result` is that of the routine's handler, which has succeeded."""
    if not context.tables.has_barriers:
        return None
    if context.call.name in ("Comm_idup", "Comm_idup_with_info"):  # It returns this request.
        arguments = context.call.arguments
        return Invoke("Ibarrier", (arguments[0], arguments[-1]), is_final=True)
    if (handle := _find_communicator(context, result)) is None:
        return None
    return Invoke("Barrier", (handle,), is_final=True)


def create_disconnection_barrier(context: Context, handle: int) -> Invoke | None:
    """Open MPI's MPI_Comm_disconnect starts with one, since `handle` is invalid at its end."""
    is_due = context.call.name == "Comm_disconnect" and not context.call.stage
    if is_due and context.is_open_mpi and context.tables.has_barriers:
        return Invoke("Barrier", (handle,), state=encode_state())
    return None


def has_passed_final_barrier(context: Context) -> bool:
    return context.state == [_IN_BARRIER]


@register_handler("Omit_barriers", needs_init=False)
def omit_barriers(context: Context) -> None:
    """The ranks of a released process image recreate their objects independently."""
    context.tables.has_barriers = context.tables.has_file_engine = False
