"""mpi4py's communicator classes: identity, creation and Cartesian topologies."""

import math
import struct
from collections.abc import Sequence
from typing import Any, NoReturn, Self, TypeVar, cast

import numpy as np
import xxhash

from tideover.comm.collective_calls import CollectiveCalls
from tideover.comm.collectives import Collectives
from tideover.comm.endpoint import Endpoint
from tideover.comm.members import convert_to_array, create_members
from tideover.comm.messages import PROC_NULL, UNDEFINED, create_signature
from tideover.comm.point_to_point import TAG_UPPER_BOUND
from tideover.comm.unsupported import COMM_ALTERNATIVES, add_unsupported_methods
from tideover.errors import ProgramError

WORLD_CONTEXT = 2
SELF_CONTEXT = 4

# The values of MPICH.
IDENT, CONGRUENT, SIMILAR, UNEQUAL = range(4)
CART = 2
TAG_UB = 0x64400001

_SPLIT_ENTRY = struct.Struct("=qq")
_CommType = TypeVar("_CommType", bound="Comm")


class _NullBinding:
    """Stands for the endpoint and the collectives of a null communicator."""

    def __getattr__(self, name: str) -> NoReturn:
        raise ProgramError("The communicator is COMM_NULL or has been freed.")


class Comm(CollectiveCalls):
    def __init__(self, comm: "Comm | None" = None) -> None:
        """Create a null communicator, or another reference to `comm`."""
        self._unbind()
        self.name = ""
        if comm is not None:
            vars(self).update(vars(comm))

    def bind(self, endpoint: Endpoint, members: Sequence[int], context: int) -> Self:
        """Make this the communicator of the world ranks `members`. `context` is even."""
        self._endpoint = endpoint
        self._members = members
        self._context = context
        self.rank = members.index(endpoint.rank)
        self.size = len(members)
        self._collectives = Collectives(endpoint, members, self.rank, context)
        return self

    def _unbind(self) -> None:
        self._endpoint = self._collectives = cast(Any, _NullBinding())
        self._members = ()
        self._context = 0
        self.rank = UNDEFINED
        self.size = 0

    def __bool__(self) -> bool:
        return self._context != 0

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Comm) and self._context == other._context

    def __hash__(self) -> int:
        return self._context

    def __reduce__(self) -> NoReturn:
        raise ProgramError("A communicator cannot be pickled or copied. Use Dup or Split.")

    def Get_rank(self) -> int:
        return self.rank

    def Get_size(self) -> int:
        return self.size

    def Get_name(self) -> str:
        return self.name

    def Set_name(self, name: str) -> None:
        self.name = name

    def Get_attr(self, keyval: int) -> int | None:
        return TAG_UPPER_BOUND if keyval == TAG_UB else None

    def Get_topology(self) -> int:
        return UNDEFINED

    def Is_inter(self) -> bool:
        return False

    def Is_intra(self) -> bool:
        return True

    is_inter = property(Is_inter)
    is_intra = property(Is_intra)

    def Compare(self, comm: "Comm") -> int:
        if self == comm:
            return IDENT
        if list(self._members) == list(comm._members):
            return CONGRUENT
        return SIMILAR if set(self._members) == set(comm._members) else UNEQUAL

    def Abort(self, errorcode: int = 0) -> NoReturn:
        raise ProgramError(f"Rank {self._endpoint.rank} called Abort(errorcode={errorcode}).")

    def Dup(self, info: Any = None) -> Self:
        self._synchronize(create_signature("Dup"))
        return self._derive(type(self)(self), self._members)

    Clone = Dup

    def Split(self, color: int = 0, key: int = 0) -> "Intracomm":
        if color < 0 and color != UNDEFINED:
            raise ProgramError(f"Split needs color >= 0 or UNDEFINED, but got color={color}.")
        members = None
        if self._collectives.begin(create_signature("Split")):
            blocks = self._collectives.allgather(_SPLIT_ENTRY.pack(color, key))
            colors, keys = np.frombuffer(b"".join(blocks), np.int64).reshape(-1, 2).T
            ranks = np.flatnonzero(colors == color)
            ranks = ranks[np.argsort(keys[ranks], kind="stable")]
            members = create_members(convert_to_array(self._members)[ranks])
        members = self._collectives.finish_object(members)
        return Intracomm() if color == UNDEFINED else self._derive(Intracomm(), members, color)

    def Free(self) -> None:
        if self._context in (WORLD_CONTEXT, SELF_CONTEXT):
            raise ProgramError("COMM_WORLD and COMM_SELF cannot be freed.")
        self._unbind()

    def free(self) -> None:
        if self._context not in (WORLD_CONTEXT, SELF_CONTEXT):
            self._unbind()

    def _derive(self, comm: _CommType, members: Sequence[int], color: int = 0) -> _CommType:
        """Bind `comm` to a context that a replayed or repeated call would also compute."""
        step, call_index = self._endpoint.matcher.step, self._collectives.sequence_number
        origin = struct.pack("<Qqqq", self._context, step, call_index, color)
        return comm.bind(self._endpoint, members, xxhash.xxh3_64_intdigest(origin) >> 2 << 1)


add_unsupported_methods(Comm, COMM_ALTERNATIVES)


class Intracomm(Comm):
    def Create_cart(
        self, dims: Sequence[int], periods: Sequence[bool] | None = None, reorder: bool = False
    ) -> "Cartcomm":
        """Ranks keep their order, and those beyond the grid get a null communicator."""
        extents = [int(extent) for extent in np.atleast_1d(dims)]
        if periods is None or isinstance(periods, bool):
            periods = [bool(periods)] * len(extents)
        size = math.prod(extents)
        if min(extents, default=1) < 1 or size > self.size or len(periods) != len(extents):
            raise ProgramError(
                f"Create_cart got dims={extents} and periods={list(periods)}, "
                f"which is not a grid of at most {self.size} ranks."
            )
        self._synchronize(create_signature("Create_cart"))
        if self.rank >= size:
            return Cartcomm()
        comm = self._derive(Cartcomm(), self._members[:size])
        comm._extents, comm._periods = extents, [int(bool(period)) for period in periods]
        return comm


class Topocomm(Intracomm):
    """A communicator with a topology."""


class Cartcomm(Topocomm):
    """A grid of ranks in row-major order."""

    _extents: list[int]
    _periods: list[int]

    def Get_topology(self) -> int:
        return CART

    def Get_dim(self) -> int:
        return len(self._extents)

    def Get_topo(self) -> tuple[list[int], list[int], list[int]]:
        return list(self._extents), list(self._periods), self.Get_coords(self.rank)

    dim = ndim = property(Get_dim)
    topo = property(Get_topo)
    dims = property(lambda self: self.topo[0])
    periods = property(lambda self: self.topo[1])
    coords = property(lambda self: self.topo[2])

    def Get_coords(self, rank: int) -> list[int]:
        if not 0 <= rank < self.size:
            raise ProgramError(f"Invalid rank={rank}: the communicator has {self.size} ranks.")
        return [int(coordinate) for coordinate in np.unravel_index(rank, self._extents)]

    def Get_cart_rank(self, coords: Sequence[int]) -> int:
        rank = self._find_rank(coords) if len(coords) == len(self._extents) else PROC_NULL
        if rank == PROC_NULL:
            raise ProgramError(f"coords={list(coords)} are outside the grid {self._extents}.")
        return rank

    def Shift(self, direction: int, disp: int) -> tuple[int, int]:
        """Return the source and the destination of a shift by `disp`."""
        if not 0 <= direction < len(self._extents):
            raise ProgramError(f"Invalid direction={direction} for the grid {self._extents}.")
        source, destination = self.Get_coords(self.rank), self.Get_coords(self.rank)
        source[direction] -= disp
        destination[direction] += disp
        return self._find_rank(source), self._find_rank(destination)

    def Sub(self, remain_dims: Sequence[bool]) -> "Cartcomm":
        if len(remain_dims) != len(self._extents):
            raise ProgramError(f"remain_dims={remain_dims} does not fit the grid {self._extents}.")
        axes = [axis for axis, remains in enumerate(remain_dims) if remains]
        origin = [0 if axis in axes else value for axis, value in enumerate(self.coords)]
        comm = Cartcomm(self.Split(self._find_rank(origin), self.rank))
        comm._extents = [self._extents[axis] for axis in axes]
        comm._periods = [self._periods[axis] for axis in axes]
        return comm

    def _find_rank(self, coords: Sequence[int]) -> int:
        rank = 0
        for coordinate, extent, period in zip(coords, self._extents, self._periods, strict=True):
            if not period and not 0 <= coordinate < extent:
                return PROC_NULL
            rank = rank * extent + int(coordinate) % extent
        return rank


def Compute_dims(nnodes: int, dims: int | Sequence[int]) -> list[int]:
    """Replace the zeros in `dims` with the most even non-increasing factors of `nnodes`."""
    extents = [0] * dims if isinstance(dims, int) else list(dims)
    remaining, remainder = divmod(nnodes, math.prod(extent for extent in extents if extent))
    candidates = _list_factorizations(remaining, extents.count(0), remaining)
    if nnodes < 1 or remainder or not candidates:
        raise ProgramError(f"nnodes={nnodes} cannot be arranged as dims={extents}.")
    # The smallest spread wins, then the largest small factors.
    factors = min(
        candidates,
        key=lambda items: (items[0] - items[-1] if items else 0, [-item for item in items[::-1]]),
    )
    return [extent or factors.pop(0) for extent in extents]


def _list_factorizations(product: int, count: int, limit: int) -> list[list[int]]:
    if count == 0:
        return [[]] if product == 1 else []
    return [
        [factor, *rest]
        for factor in range(1, min(product, limit) + 1)
        if product % factor == 0 and factor**count >= product
        for rest in _list_factorizations(product // factor, count - 1, factor)
    ]
