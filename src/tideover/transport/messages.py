"""The envelopes of messages and the signatures of calls."""

import struct
from enum import IntEnum

# The values of MPICH.
ANY_SOURCE = -2
ANY_TAG = -1
PROC_NULL = -1
UNDEFINED = -32766
TAG_UPPER_BOUND = 2**31 - 1


# A communicator's even context carries its point-to-point messages. The next odd one carries its
# collectives, tagged by sequence number. Context 0 has the acknowledgements of synchronous sends.
ACKNOWLEDGEMENT_CONTEXT = 0
# The negative contexts are those of `engine.flow_control`. Checkpoints hold these numbers.
CREDIT_CONTEXT, ANNOUNCEMENT_CONTEXT, CLEARANCE_CONTEXT, PAYLOAD_CONTEXT = -1, -2, -3, -4
PROBE_CONTEXT, CYCLE_CONTEXT, UNCERTAINTY_CONTEXT, RETRY_CONTEXT = -5, -6, -7, -8

# Call, element type, operation, root or peer, size in bytes. A negative field does not apply.
SIGNATURE = struct.Struct("<Bbbxiq")

CALL_NAMES = (
    *("Send", "send", "Recv", "recv", "Wait", "Waitany", "Waitsome", "Testall", "Testany"),
    *("Testsome", "Probe", "Iprobe", "end of step", "Barrier", "Bcast", "bcast", "Reduce"),
    *("reduce", "Allreduce", "allreduce", "Reduce_scatter", "Scan", "scan", "Exscan", "exscan"),
    *("Gather", "Gatherv", "gather", "Scatter", "Scatterv", "scatter", "Allgather", "Allgatherv"),
    *("allgather", "Alltoall", "Alltoallv", "alltoall", "Split", "Dup", "Create_cart"),
    *("Alltoallw", "Create", "Create_group", "Sub", "Ssend", "Cancel", "job.run"),
    "Neighbor_alltoall",
)
CALL_CODES = {name: code for code, name in enumerate(CALL_NAMES, 1)}
FIRST_COLLECTIVE_CODE = CALL_CODES["Barrier"]

ELEMENT_TYPE_NAMES = (
    *("byte", "bool", "int8", "int16", "int32", "int64", "uint8", "uint16", "uint32", "uint64"),
    *("float16", "float32", "float64", "longdouble", "complex64", "complex128", "clongdouble"),
)


class OperationCode(IntEnum):
    USER_DEFINED = 0
    SUM = 1
    PROD = 2
    MAX = 3
    MIN = 4
    LAND = 5
    LOR = 6
    LXOR = 7
    BAND = 8
    BOR = 9
    BXOR = 10
    MAXLOC = 11
    MINLOC = 12


def describe_call(signature: bytes, tag: int = -1) -> str:
    code, element_type, operation, peer, size = SIGNATURE.unpack(signature)
    fields = (
        (peer, f"{'root' if code >= FIRST_COLLECTIVE_CODE else 'peer'}={peer}"),
        (tag, f"tag={tag}"),
        (size, f"bytes={size}"),
        (element_type, f"dtype={ELEMENT_TYPE_NAMES[element_type]}"),
        (operation, f"op={OperationCode(max(operation, 0)).name}"),
    )
    return f"{CALL_NAMES[code - 1]}({', '.join(text for value, text in fields if value >= 0)})"


def describe_envelope(source: int, tag: int) -> str:
    source_text = "ANY_SOURCE" if source == ANY_SOURCE else source
    return f"source={source_text}, tag={'ANY_TAG' if tag == ANY_TAG else tag}"
