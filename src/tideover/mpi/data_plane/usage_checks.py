"""The errors that MPICH reports and Open MPI does not. The callers first test for the mistake.

Only a rank with `CHECKS_VARIABLE` gets them, so the jobs of earlier releases continue as before.
"""

# mypy: disable-error-code="empty-body"

import struct

from tideover.mpi.data_plane.buffers import is_contiguous
from tideover.mpi.data_plane.cache import set_error
from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.state import Plane, Request
from tideover.native.functions import allocate_on_stack, external, native
from tideover.native.structures import Int64Array
from tideover.transport.engine.reductions import UInt8Array

CHECKS_VARIABLE = "TIDEOVER_MPI_CHECKS"
ALIAS_VARIABLE = "MPIR_CVAR_COLL_ALIAS_CHECK"
# Further values of `Plane.error`.
ALIAS_ERROR, ATOMIC_TYPE_ERROR, PARTIAL_ELEMENT_ERROR = range(64, 67)

_FORTRAN_BINDING = 2  # The bit of `interface.abi.Binding`.
_NAME = struct.Struct("=4q")
_CHECKS_NAME = _NAME.unpack(CHECKS_VARIABLE.encode().ljust(_NAME.size, b"\0"))
_ALIAS_NAME = _NAME.unpack(ALIAS_VARIABLE.encode().ljust(_NAME.size, b"\0"))
_LOWER_CASE_BIT, _ZERO, _F, _N, _O = b" 0fno"


@external
def getenv(name: int) -> int: ...


@native
def _get_variable(first: int, second: int, third: int, fourth: int) -> UInt8Array:
    """The arguments are the bytes of the name."""
    name = Int64Array(allocate_on_stack(32))
    name[0], name[1], name[2], name[3] = first, second, third, fourth
    return UInt8Array(getenv(name))


@native
def has_usage_checks(call: Call) -> bool:
    return not call.binding & ~_FORTRAN_BINDING and bool(_get_variable(*_CHECKS_NAME))


@native
def check_last_element(plane: Plane, request: Request) -> None:
    """Detect a message that ends inside a number of a receive buffer with gaps."""
    datatype, size = request.datatype, request.receive.header.size
    if datatype.numpy_element < 0 or not size & datatype.element_size - 1:
        return
    if not is_contiguous(datatype, request.count) and _get_variable(*_CHECKS_NAME):
        set_error(plane, PARTIAL_ELEMENT_ERROR, size)
        plane.error_communicator = request.communicator.handle


@native
def report_alias(plane: Plane, call: Call, address: int) -> None:
    """Call if both buffers of a collective are at `address`. MPI_BOTTOM is no alias."""
    if not address or call.key < 0 or not has_usage_checks(call):
        return
    value = _get_variable(*_ALIAS_NAME)
    if value and value[0]:  # MPICH accepts 0, no, false and off.
        letter = value[0] | _LOWER_CASE_BIT
        letter = value[1] | _LOWER_CASE_BIT if letter == _O else letter
        if letter in (_ZERO, _F) or value[0] | _LOWER_CASE_BIT == _N:
            return
    set_error(plane, ALIAS_ERROR, 0)
