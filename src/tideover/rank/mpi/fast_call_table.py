"""Installs the fast paths of `fast_calls` in the classes of the API."""

import sys

import numpy as np

from tideover.native.functions import retain_object
from tideover.native.methods import StaticMemory, install_method, locate_static_memory
from tideover.native.structures import Int32Array
from tideover.rank.mpi.buffers import IN_PLACE
from tideover.rank.mpi.collective_calls import CollectiveCalls
from tideover.rank.mpi.datatypes import DATATYPES_BY_TYPECHAR, Datatype
from tideover.rank.mpi.fast_calls import arguments, collectives, point_to_point
from tideover.rank.mpi.nonblocking_calls import NonblockingCalls
from tideover.rank.mpi.operations import Op
from tideover.rank.mpi.point_to_point import PointToPoint
from tideover.rank.mpi.requests import Request
from tideover.transport.messages import VECTOR_ELEMENT_TYPES

_METHOD_NAMES = {
    PointToPoint: "Send Isend Recv Irecv Sendrecv",
    CollectiveCalls: "Bcast Reduce Allreduce Reduce_scatter_block Scan Gather Gatherv Scatter "
    "Scatterv Allgather Allgatherv Alltoall Alltoallv",
    NonblockingCalls: "Iallreduce",
    Request: "Wait Waitall",
}


def install_fast_calls() -> None:
    constants = arguments.Constants.create()
    retain_object(constants)
    constants.array_type, constants.int_type = np.ndarray, int
    constants.list_type, constants.tuple_type = list, tuple
    constants.datatype_type, constants.op_type, constants.request_type = Datatype, Op, Request
    constants.in_place, constants.minus_one = IN_PLACE, -1
    names = map(sys.intern, ("_native", "_comm", "_operation"))
    constants.native_name, constants.comm_name, constants.operation_name = names
    element_types = np.full(arguments.TYPE_NUMBER_COUNT, -1, np.int32)
    for typechar, datatype in DATATYPES_BY_TYPECHAR.items():
        element_types[np.dtype(typechar).num] = datatype.element_type
    constants.element_types = Int32Array.wrap(element_types)
    constants.vector_element_types = Int32Array.wrap(np.array(VECTOR_ELEMENT_TYPES, np.int32))
    StaticMemory(locate_static_memory()).constants = constants
    for owner, method_names in _METHOD_NAMES.items():
        module = point_to_point if owner in (PointToPoint, Request) else collectives
        for name in method_names.split():
            install_method(owner, name, getattr(module, name))
    install_method(CollectiveCalls, "_synchronize_flag", collectives.synchronize_flag)
