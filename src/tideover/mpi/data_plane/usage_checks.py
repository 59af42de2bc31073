"""The errors that MPICH reports and Open MPI does not. The callers first test for the mistake.

Only a rank with `CHECKS_VARIABLE` gets them, so the jobs of earlier releases continue as before.
"""

# mypy: disable-error-code="empty-body"

import struct

from tideover.mpi.data_plane.buffers import is_contiguous
from tideover.mpi.data_plane.cache import set_error
from tideover.mpi.data_plane.client import Call
from tideover.mpi.data_plane.constants import FORTRAN_BINDING
from tideover.mpi.data_plane.state import Plane, Request
from tideover.native.functions import allocate_on_stack, external, native
from tideover.native.structures import Int64Array
from tideover.transport.engine.reductions import UInt8Array

CHECKS_VARIABLE = "TIDEOVER_MPI_CHECKS"
ALIAS_VARIABLE = "MPIR_CVAR_COLL_ALIAS_CHECK"
# Further values of `Plane.error`.
ALIAS_ERROR, ATOMIC_TYPE_ERROR, PARTIAL_ELEMENT_ERROR = range(64, 67)

_NAME = struct.Struct("=4q")
_LOWER_CASE_BIT, _ZERO, _THREE, _FOUR, _F, _N, _O = b" 034fno"


def _encode_name(name: str) -> tuple[int, int, int, int]:
    assert len(name) < _NAME.size
    return _NAME.unpack(name.encode().ljust(_NAME.size, b"\0"))


_CHECKS_NAME = _encode_name(CHECKS_VARIABLE)
# MPICH reads each of its variables with three prefixes.
_PREFIXES = "MPIR_CVAR_", "MPIR_PARAM_", "MPICH_"
_ALIAS_NAMES = tuple(_encode_name(f"{prefix}COLL_ALIAS_CHECK") for prefix in _PREFIXES)
_ERROR_NAMES = tuple(_encode_name(f"{prefix}ERROR_CHECKING") for prefix in _PREFIXES)
_INTEL_NAME = _encode_name("I_MPI_COMPATIBILITY")


@external
def getenv(name: int) -> int: ...


@native
def _get_variable(first: int, second: int, third: int, fourth: int) -> UInt8Array:
    """The arguments are the bytes of the name."""
    name = Int64Array(allocate_on_stack(32))
    name[0], name[1], name[2], name[3] = first, second, third, fourth
    return UInt8Array(getenv(name))


@native
def _is_disabled(first: int, second: int, third: int, fourth: int) -> bool:
    """Return whether the variable with that name is 0, no, false or off."""
    value = _get_variable(first, second, third, fourth)
    if not value or not value[0]:
        return False
    letter = value[0] | _LOWER_CASE_BIT
    if letter == _O:
        return value[1] | _LOWER_CASE_BIT == _F
    return letter in (_ZERO, _F, _N)


@native
def has_usage_checks(call: Call) -> bool:
    if call.binding & ~FORTRAN_BINDING or not _get_variable(*_CHECKS_NAME):
        return False
    is_disabled = _is_disabled(*_ERROR_NAMES[0]) or _is_disabled(*_ERROR_NAMES[1])
    return not (is_disabled or _is_disabled(*_ERROR_NAMES[2]))


@native
def check_last_element(plane: Plane, call: Call, request: Request) -> None:
    """Detect a message that ends inside a number of a receive buffer with gaps."""
    datatype, size = request.datatype, request.receive.header.size
    if datatype.numpy_element < 0 or not size & datatype.element_size - 1:
        return
    if not is_contiguous(datatype, request.count) and has_usage_checks(call):
        set_error(plane, PARTIAL_ELEMENT_ERROR, size)
        plane.error_communicator = request.communicator.handle


@native
def report_alias(plane: Plane, call: Call, address: int) -> None:
    """Call if both buffers of a collective are at `address`. MPI_BOTTOM is no alias."""
    if not address or call.key < 0 or not has_usage_checks(call):
        return
    version = _get_variable(*_INTEL_NAME)
    if version and version[0] in (_THREE, _FOUR):  # Those versions of Intel MPI had no such check.
        return
    is_disabled = _is_disabled(*_ALIAS_NAMES[0]) or _is_disabled(*_ALIAS_NAMES[1])
    if not (is_disabled or _is_disabled(*_ALIAS_NAMES[2])):
        set_error(plane, ALIAS_ERROR, 0)
