"""The module that a rank gets from `from mpi4py import MPI`."""

# Every imported name is part of the API.
# ruff: noqa: F401

import threading as _threading
import time as _time
from typing import Any as _Any

from tideover.errors import ProgramError as _ProgramError
from tideover.rank.mpi import datatypes as _datatypes
from tideover.rank.mpi import unsupported as _unsupported
from tideover.rank.mpi.buffers import IN_PLACE, InPlaceType
from tideover.rank.mpi.communicator import (
    CART,
    COMM_NULL,
    COMM_SELF,
    COMM_TYPE_SHARED,
    COMM_WORLD,
    DIST_GRAPH,
    TAG_UB,
    Cartcomm,
    Comm,
    Distgraphcomm,
    Intracomm,
    Topocomm,
)
from tideover.rank.mpi.datatypes import ORDER_C, ORDER_FORTRAN, Datatype
from tideover.rank.mpi.grids import Compute_dims
from tideover.rank.mpi.groups import (
    CONGRUENT,
    GROUP_EMPTY,
    GROUP_NULL,
    IDENT,
    SIMILAR,
    UNEQUAL,
    Group,
)
from tideover.rank.mpi.operations import (
    BAND,
    BOR,
    BXOR,
    LAND,
    LOR,
    LXOR,
    MAX,
    MAXLOC,
    MIN,
    MINLOC,
    PROD,
    SUM,
    Op,
)
from tideover.rank.mpi.requests import Message, Prequest, Request, Status
from tideover.transport.messages import ANY_SOURCE, ANY_TAG, PROC_NULL, UNDEFINED

SUCCESS = 0
THREAD_SINGLE, THREAD_FUNNELED, THREAD_SERIALIZED, THREAD_MULTIPLE = range(4)
VERSION, SUBVERSION = 3, 1
ORDER_F = ORDER_FORTRAN
GRAPH = 1
BSEND_OVERHEAD = 0
INFO_NULL = INFO_ENV = BUFFER_AUTOMATIC = None
ERRORS_RETURN, ERRORS_ABORT, ERRORS_ARE_FATAL = range(3)
REQUEST_NULL = Request()
MESSAGE_NULL = Message()

Exception = _ProgramError
Wtime = _time.perf_counter

globals().update(_datatypes.DATATYPES_BY_NAME)
globals().update(_unsupported.create_unsupported_classes())
_typedict = _datatypes.DATATYPES_BY_TYPECHAR


def Get_processor_name() -> str:
    """Name the rank's group, since its host changes with a takeover."""
    endpoint = COMM_WORLD._endpoint
    return f"group-{endpoint.rank // endpoint.group_size}"


def Wtick() -> float:
    return _time.get_clock_info("perf_counter").resolution


def Init() -> None:
    """The runtime initialises communication before the program starts."""


def Init_thread(required: int = THREAD_MULTIPLE) -> int:
    return Query_thread()


def Query_thread() -> int:
    return THREAD_FUNNELED


def Is_thread_main() -> bool:
    return _threading.current_thread() is _threading.main_thread()


def Alloc_mem(size: int, info: None = None) -> memoryview:
    return memoryview(bytearray(size))


def Free_mem(mem: memoryview) -> None:
    """The memory lasts until its last reference is dropped."""


def Attach_buffer(buf: _Any) -> None:
    """A buffered send makes a copy of its own."""


def Detach_buffer() -> None:
    """See `Attach_buffer`."""


def Finalize() -> None:
    """The runtime ends communication after the program has ended."""


def Is_initialized() -> bool:
    return True


def Is_finalized() -> bool:
    return False


def Get_version() -> tuple[int, int]:
    return VERSION, SUBVERSION


def Get_library_version() -> str:
    return "tideover"


def get_vendor() -> tuple[str, tuple[int, int, int]]:
    return "tideover", (VERSION, SUBVERSION, 0)


def _handleof(comm: Comm) -> int:
    """Return an identifier for use as a dictionary key. It is not a native MPI handle."""
    return hash(comm)


def __getattr__(name: str) -> _Any:
    alternative = _unsupported.find_module_alternative(name)
    raise AttributeError(_unsupported.describe_unsupported(f"MPI.{name}", alternative))
