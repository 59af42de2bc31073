"""The module that a rank gets from `from mpi4py import MPI`."""

# Every imported name is part of the API.
# ruff: noqa: F401

import socket as _socket
import time as _time
from typing import Any as _Any

from tideover.comm import datatypes as _datatypes
from tideover.comm import unsupported as _unsupported
from tideover.comm.communicator import (
    CART,
    CONGRUENT,
    IDENT,
    SIMILAR,
    TAG_UB,
    UNEQUAL,
    Cartcomm,
    Comm,
    Compute_dims,
    Intracomm,
    Topocomm,
)
from tideover.comm.datatypes import IN_PLACE, Datatype
from tideover.comm.messages import ANY_SOURCE, ANY_TAG, PROC_NULL, UNDEFINED
from tideover.comm.operations import (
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
from tideover.comm.requests import Prequest, Request, Status
from tideover.errors import ProgramError as _ProgramError

SUCCESS = 0
THREAD_SINGLE, THREAD_FUNNELED, THREAD_SERIALIZED, THREAD_MULTIPLE = range(4)
INFO_NULL = None
REQUEST_NULL = Request()
COMM_NULL = Comm()
# `install_mpi4py` binds these two.
COMM_WORLD = Intracomm()
COMM_SELF = Intracomm()
COMM_WORLD.name = "MPI_COMM_WORLD"
COMM_SELF.name = "MPI_COMM_SELF"

Exception = _ProgramError
Wtime = _time.perf_counter
Get_processor_name = _socket.gethostname

globals().update(_datatypes.DATATYPES_BY_NAME)
_typedict = _datatypes.DATATYPES_BY_TYPECHAR


def Wtick() -> float:
    return _time.get_clock_info("perf_counter").resolution


def Init() -> None:
    """The runtime initialises communication before the program starts."""


def Init_thread(required: int = THREAD_MULTIPLE) -> int:
    return Query_thread()


def Query_thread() -> int:
    return THREAD_FUNNELED


def Finalize() -> None:
    """The runtime ends communication after the program has ended."""


def Is_initialized() -> bool:
    return True


def Is_finalized() -> bool:
    return False


def Get_version() -> tuple[int, int]:
    return 3, 1


def Get_library_version() -> str:
    return "tideover"


def _handleof(comm: Comm) -> int:
    """Return an identifier for use as a dictionary key. It is not a native MPI handle."""
    return hash(comm)


def __getattr__(name: str) -> _Any:
    alternative = next(
        (text for names, text in _unsupported.MODULE_ALTERNATIVES.items() if name in names.split()),
        "the calls listed in docs/communication.md",
    )
    raise AttributeError(_unsupported.describe_unsupported(f"MPI.{name}", alternative))
