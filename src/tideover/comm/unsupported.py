"""The parts of mpi4py that are not implemented, each with its alternative."""

from collections.abc import Callable, Mapping
from typing import Any, NoReturn

from tideover.errors import ProgramError

_MESSAGES = "Send and Recv, or a collective"
_FILES = "one file per rank in job.output_directory"
_PACKING = "a contiguous copy (numpy.ascontiguousarray) with a basic datatype"
_HANDLES = "this module's Python API; a native library cannot use these communicators"

COMM_ALTERNATIVES = {
    "Ssend Bsend ssend bsend": "Send or send, with a reply if the sender must wait",
    "Issend Ibsend issend ibsend": "Isend or isend",
    "Ssend_init Bsend_init Psend_init Precv_init": "Send_init and Recv_init",
    "Isendrecv Isendrecv_replace": "Irecv and Isend",
    "Mprobe Improbe mprobe improbe": "Probe or Iprobe, then Recv with the status's source and tag",
    "Ibarrier Ibcast Ireduce Iallreduce Igather Igatherv Iscatter Iscatterv Iallgather "
    "Iallgatherv Ialltoall Ialltoallv Ialltoallw Iscan Iexscan Ireduce_scatter "
    "Ireduce_scatter_block Idup Barrier_init Bcast_init Reduce_init Allreduce_init Gather_init "
    "Scatter_init Allgather_init Alltoall_init": "the blocking form of the call",
    "Alltoallw": "Alltoallv",
    "Neighbor_allgather Neighbor_allgatherv Neighbor_alltoall Neighbor_alltoallv "
    "Neighbor_alltoallw neighbor_allgather neighbor_alltoall": "Shift and Sendrecv",
    "Get_group Create Create_group Create_intercomm": "Split",
    "Split_type": "Split with a color computed from the rank, since ranks move between nodes",
    "Create_graph Create_dist_graph Create_dist_graph_adjacent": "Create_cart or Dup",
    "Spawn Spawn_multiple Accept Connect": "a fixed number of ranks and Split",
    "Set_attr Delete_attr Create_keyval": "a Python dictionary",
    "py2f f2py toint": _HANDLES,
}
REQUEST_ALTERNATIVES = {
    "Cancel cancel": "Iprobe before posting a receive that may stay unmatched",
    "Get_status get_status": "Test",
}
DATATYPE_ALTERNATIVES = {
    "Create_contiguous Create_vector Create_hvector Create_indexed Create_hindexed "
    "Create_indexed_block Create_subarray Create_darray Create_struct Create_resized "
    "Pack Unpack": _PACKING,
}
MODULE_ALTERNATIVES = {
    "File": _FILES,
    "Win Alloc_mem": _MESSAGES,
    "Group Intercomm Graphcomm Distgraphcomm": "Comm.Split or Comm.Create_cart",
    "Message": "Comm.Probe and Comm.Recv",
    "Session": "COMM_WORLD",
    "Attach_buffer Detach_buffer": "Isend",
    "DOUBLE_INT FLOAT_INT LONG_INT TWOINT": "allreduce((value, index), op=MAXLOC)",
    "_addressof _sizeof": _HANDLES,
}


class UnsupportedCallError(ProgramError, NotImplementedError):
    """The program called a method of mpi4py that is not implemented."""


def describe_unsupported(name: str, alternative: str) -> str:
    return f"{name} is not supported under tideover. Use {alternative}."


def add_unsupported_methods(target: type, alternatives: Mapping[str, str]) -> None:
    """Define methods that raise. A `__getattr__` would slow down every attribute access."""
    for names, alternative in alternatives.items():
        for name in names.split():
            message = describe_unsupported(f"{target.__name__}.{name}", alternative)
            setattr(target, name, _create_raising_method(message))


def _create_raising_method(message: str) -> Callable[..., NoReturn]:
    def raise_unsupported(*args: Any, **kwargs: Any) -> NoReturn:
        raise UnsupportedCallError(message)

    return raise_unsupported
