"""mpi4py's communicator classes: identity, creation and Cartesian topologies."""

import math
import weakref
from collections.abc import Callable, Sequence
from functools import cached_property
from itertools import compress
from typing import Any, NoReturn, Self, TypeVar, cast

import msgspec
import numpy as np
import xxhash

from tideover.errors import ProgramError
from tideover.rank.mpi.caches import CallStack, capture_call_stack, describe_cache_key
from tideover.rank.mpi.collective_calls import synchronize
from tideover.rank.mpi.creations import Creation, describe_site, find_calling_frame
from tideover.rank.mpi.endpoint import MpiEndpoint
from tideover.rank.mpi.fast_call_table import install_fast_calls
from tideover.rank.mpi.groups import CONGRUENT, IDENT, Group
from tideover.rank.mpi.handles import Handle
from tideover.rank.mpi.neighbor_calls import Neighborhood
from tideover.rank.mpi.nonblocking_calls import NonblockingCalls
from tideover.rank.mpi.requests import Request
from tideover.rank.mpi.unsupported import COMM_ALTERNATIVES, add_unsupported_methods
from tideover.transport.collectives import Collectives, get_collectives
from tideover.transport.engine.schedules import ALLGATHER
from tideover.transport.members import (
    Members,
    convert_to_array,
    create_members,
    decode_members,
    encode_members,
)
from tideover.transport.messages import (
    PROC_NULL,
    SELF_CONTEXT,
    TAG_UPPER_BOUND,
    UNDEFINED,
    WORLD_CONTEXT,
    convert_to_integer,
    create_signature,
)

# The values of MPICH.
CART, DIST_GRAPH = 2, 3
COMM_TYPE_SHARED = 1
TAG_UB = 0x64400001

_CommType = TypeVar("_CommType", bound="Comm")


class AbortError(BaseException):
    """Ends the job. As under MPI, a handler for `Exception` does not let the program go on."""


class _NullBinding:
    """Stands for the endpoint and the collectives of a null communicator."""

    def __getattr__(self, name: str) -> NoReturn:
        raise ProgramError("The communicator is COMM_NULL or has been freed.")


class _UseDetector:
    """Stands for the endpoint or the collectives until the next use, so calls need no check."""

    def __init__(self, comm: "Comm", attribute_name: str) -> None:
        self._target = getattr(comm, attribute_name)
        # A reference cycle would keep a dropped communicator in the registry.
        self._comm_reference = weakref.ref(comm)

    def __getattr__(self, name: str) -> Any:
        if (comm := self._comm_reference()) is not None:
            comm._record_use()
        return getattr(self._target, name)


class Comm(NonblockingCalls, Handle):
    _extents: tuple[int, ...] = ()
    _periods: tuple[int, ...] = ()
    # The sources, the destinations, and the weights of both if there are any.
    _graph: tuple[tuple[int, ...], ...] = ()
    _call_stack: CallStack = ()
    _is_invalid = False

    def _initialize_null(self) -> None:
        self._unbind()
        self.name = ""
        self._creation: Creation | None = None
        self._is_freed = False
        self._owner = self._endpoint
        self._members = ()

    def _copy_reference(self, source: "Comm") -> None:
        source._record_use()
        super()._copy_reference(source)
        if self._creation is not None:
            self._owner.creations.track(self)

    def bind(self, endpoint: MpiEndpoint, members: Members, context: int) -> Self:
        """Make this the communicator of the world ranks `members`. `context` is even."""
        self._endpoint = self._owner = endpoint
        self._members = members
        self._context = context
        self.rank = members.index(endpoint.rank)
        self.size = len(members)
        self._collectives = get_collectives(endpoint, members, context)
        self._native = self._collectives.communicator
        return self

    def _unbind(self) -> None:
        self._endpoint = self._collectives = cast(Any, _NullBinding())
        self._context = self._native = 0
        self.rank = UNDEFINED
        self.size = 0

    def __bool__(self) -> bool:
        self._record_use()
        return self._context != 0

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Comm):
            return False
        self._record_use()
        other._record_use()
        return self._context == other._context

    def __hash__(self) -> int:
        return self._context

    def __reduce__(self) -> tuple[Any, ...]:
        if self._predefined_name is None:
            raise ProgramError("A communicator cannot be pickled or copied. Use Dup or Split.")
        return super().__reduce__()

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

    def Get_group(self) -> Group:
        return Group.from_members(self._members, self._endpoint.rank)

    def Set_errhandler(self, errhandler: object) -> None:
        """Every error is an exception, which stops the job unless the program handles it."""

    @classmethod
    def Get_parent(cls) -> "Comm":
        return COMM_NULL

    is_inter = property(Is_inter)
    is_intra = property(Is_intra)
    is_topo = property(lambda self: self.Get_topology() != UNDEFINED)
    topology = property(lambda self: self.Get_topology())
    group = property(Get_group)

    def Compare(self, comm: "Comm") -> int:
        if self == comm:
            return IDENT
        result = self.Get_group().Compare(comm.Get_group())
        return CONGRUENT if result == IDENT else result

    def Abort(self, errorcode: int = 0) -> NoReturn:
        raise AbortError(f"Rank {self._endpoint.rank} called Abort(errorcode={errorcode}).")

    def Dup(self, info: Any = None) -> Self:
        comm = self._create_agreed(type(self), "Dup", self._members)
        comm._extents, comm._periods, comm._graph = self._extents, self._periods, self._graph
        return comm

    def Clone(self) -> Self:
        return self.Dup()

    def Dup_with_info(self, info: Any) -> Self:
        return self.Dup()

    def Idup(self, info: Any = None) -> tuple[Self, Request]:
        request = Request(self)

        def start_barrier() -> Members:
            nonlocal request
            request = self.Ibarrier()
            return self._members

        comm = self._create(type(self), ("Idup",), start_barrier)
        comm._extents, comm._periods, comm._graph = self._extents, self._periods, self._graph
        return comm, request

    def Split(self, color: int = 0, key: int = 0) -> "Intracomm":
        color, key = convert_to_integer("color", color), convert_to_integer("key", key)
        if color < 0 and color != UNDEFINED:
            raise ProgramError(f"Split needs color >= 0 or UNDEFINED, but got color={color}.")

        def exchange_colors() -> Members:
            members: Members = ()
            if self._collectives.begin(create_signature("Split")):
                own, pairs = np.array([color, key], np.int64), np.zeros((self.size, 2), np.int64)
                self._collectives.run_uniform(ALLGATHER, own.data, pairs.data, own.nbytes)
                colors, keys = pairs.T
                ranks = np.flatnonzero((colors == color) & (colors != UNDEFINED))
                ranks = ranks[np.argsort(keys[ranks], kind="stable")]
                members = create_members(convert_to_array(self._members)[ranks])
            return cast(Members, self._collectives.finish_object(members))

        return self._create(Intracomm, ("Split", color, key), exchange_colors)

    def Split_type(self, split_type: int, key: int = 0, info: Any = None) -> "Intracomm":
        """The ranks of one group always share a node, so they form the shared-memory type."""
        if split_type not in (COMM_TYPE_SHARED, UNDEFINED):
            raise ProgramError(
                f"Split_type needs COMM_TYPE_SHARED or UNDEFINED, but got split_type={split_type}."
            )
        group_index = self._endpoint.rank // self._endpoint.group_size
        return self.Split(UNDEFINED if split_type == UNDEFINED else group_index, key)

    def Create(self, group: Group) -> "Intracomm":
        return self._create_agreed(Intracomm, "Create", self._check_subgroup(group))

    def Free(self) -> None:
        if self._context in (WORLD_CONTEXT, SELF_CONTEXT):
            raise ProgramError("COMM_WORLD and COMM_SELF cannot be freed.")
        self._restore_validity(is_freed=True)

    def free(self) -> None:
        if self._context not in (WORLD_CONTEXT, SELF_CONTEXT):
            self.Free()

    def _check_subgroup(self, group: Group) -> Members:
        if foreign_ranks := set(group.members).difference(self._members):
            raise ProgramError(
                f"The group has world rank {min(foreign_ranks)}, which is not in the communicator."
            )
        return group.members

    def _create_agreed(self, kind: type[_CommType], call_name: str, members: Members) -> _CommType:
        """Create the communicator of `members`, which every rank knows already."""

        def agree() -> Members:
            synchronize(self._collectives, create_signature(call_name))
            return members

        return self._create(kind, (call_name, encode_members(members)), agree)

    def _create(
        self,
        kind: type[_CommType],
        call: tuple[object, ...],
        agree: Callable[[], Members],
        collectives: Collectives | None = None,
    ) -> _CommType:
        """`call` has the name and the arguments. `agree` makes one call of `collectives`."""
        step, endpoint = self._endpoint.step, self._owner
        frame = find_calling_frame()
        site, call_digest = describe_site(frame), _compute_context(self._context, call)
        key_digest = _compute_context(0, describe_cache_key(frame)) if step > 0 else 0
        creation = endpoint.creations.claim(site, call_digest, key_digest, step)
        if creation is None:
            call_id = (collectives or self._collectives).identify_next_call()
            members = agree()
            encoded_members = encode_members(members if endpoint.rank in members else range(0))
            # A replayed or repeated call computes the same context.
            context = endpoint.creations.log_context(_compute_context(call_id, encoded_members))
            parent = self._creation if self._creation and self._creation.step == step > 0 else None
            creation = Creation(
                site, call_digest, step, context, encoded_members, parent, key_digest=key_digest
            )
            endpoint.creations.count_call(site)
        comm = Handle.__new__(kind)
        comm._owner, comm._creation = endpoint, creation
        if step > 0:
            comm._call_stack = capture_call_stack(frame)
        comm._restore_validity(is_freed=False)
        endpoint.creations.track(comm)
        return comm

    def _detect_next_use(self) -> None:
        if not isinstance(self._endpoint, _UseDetector):
            self._endpoint = cast(Any, _UseDetector(self, "_endpoint"))
            self._collectives = cast(Any, _UseDetector(self, "_collectives"))
            self._native = 0

    def _record_use(self) -> None:
        if isinstance(self._endpoint, _UseDetector) and self._creation is not None:
            self._endpoint = self._endpoint._target
            self._collectives = cast(Any, self._collectives)._target
            self._native = self._collectives.communicator if self._context else 0
            self._creation.record_use()

    def _restore_validity(self, is_freed: bool) -> None:
        """Bind this object to its creation's result, unless `is_freed`."""
        self._is_freed = is_freed
        creation = self._creation
        if creation is None or is_freed or not (members := decode_members(creation.members)):
            self._unbind()
        elif self._context != creation.context or not self._native:
            self.bind(self._owner, members, creation.context)

    def _invalidate(self, message: str) -> None:
        """Make every use raise. Changing the class costs valid communicators nothing."""
        vars(self).setdefault("_valid_class", type(self))
        vars(self)["_invalid_message"] = message
        self._native = 0
        self.__class__ = _InvalidComm

    def _save_value(self) -> dict[str, Any]:
        if self._creation is not None:
            self._creation.is_in_state = True
        return {
            "context": self._context,
            "members": encode_members(self._members if self._context else range(0)),
            "name": self.name,
            "dims": self._extents,
            "periods": self._periods,
            **({"graph": self._graph} if self._graph else {}),
        }

    def _load_value(self, state: dict[str, Any]) -> None:
        self.name, self._extents, self._periods = state["name"], state["dims"], state["periods"]
        self._graph = state.get("graph", ())
        vars(self).pop("_neighborhood", None)
        self._is_freed = not state["context"]
        if self._is_freed:
            if self._creation and self._owner.creations.find_restored(self._creation.context):
                self._creation = None  # Otherwise `finish_restore` would bind it again.
            self._unbind()
            return
        endpoint = COMM_WORLD._owner
        self.bind(endpoint, decode_members(state["members"]), state["context"])
        self._creation = endpoint.creations.find_restored(self._context)
        endpoint.creations.track(self)


add_unsupported_methods(Comm, COMM_ALTERNATIVES)
install_fast_calls()


class _InvalidComm(Comm):
    """The class of a communicator that did not exist at the restored step. It can be freed."""

    _is_invalid = True

    def _raise_error(self) -> NoReturn:
        raise ProgramError(vars(self)["_invalid_message"])

    rank = size = _members = _endpoint = _collectives = cast(Any, property(_raise_error))

    def __getattr__(self, name: str) -> NoReturn:
        self._raise_error()

    def _record_use(self) -> None:
        pass

    def _restore_validity(self, is_freed: bool) -> None:
        self.__class__ = vars(self).pop("_valid_class")
        self._restore_validity(is_freed)

    def _load_value(self, state: dict[str, Any]) -> None:
        self._restore_validity(is_freed=False)
        self._load_value(state)


class Intracomm(Comm):
    def Create_group(self, group: Group, tag: int = 0) -> "Intracomm":
        """Only the members of `group` take part."""
        members, endpoint = self._check_subgroup(group), self._owner
        if self._endpoint.rank not in members:
            return Intracomm()
        call = ("Create_group", encode_members(members), convert_to_integer("tag", tag))
        context = _compute_context(self._context, call)
        collectives = get_collectives(endpoint, members, context)

        def agree() -> Members:
            synchronize(collectives, create_signature("Create_group"))
            return members

        return self._create(Intracomm, call, agree, collectives)

    def Create_cart(
        self, dims: Sequence[int], periods: Any = None, reorder: bool = False
    ) -> "Cartcomm":
        """Ranks keep their order, and those beyond the grid get a null communicator."""
        extents = tuple(int(extent) for extent in np.atleast_1d(dims))
        if np.ndim(periods) == 0:
            periods = [bool(periods)] * len(extents)
        size = math.prod(extents)
        if min(extents, default=1) < 1 or size > self.size or len(periods) != len(extents):
            raise ProgramError(
                f"Create_cart got dims={list(extents)} and periods={list(periods)}, "
                f"which is not a grid of at most {self.size} ranks."
            )
        comm = self._create_agreed(Cartcomm, "Create_cart", create_members(self._members[:size]))
        comm._extents, comm._periods = extents, tuple(int(bool(period)) for period in periods)
        return comm

    def Create_dist_graph_adjacent(
        self,
        sources: Sequence[int],
        destinations: Sequence[int],
        sourceweights: Sequence[int] | None = None,
        destweights: Sequence[int] | None = None,
        info: Any = None,
        reorder: bool = False,
    ) -> "Distgraphcomm":
        """Ranks keep their order."""
        weights = [items for items in (sourceweights, destweights) if items is not None]
        graph = tuple(tuple(map(int, items)) for items in (sources, destinations, *weights))
        lengths = [len(items) for items in graph]
        is_valid = all(rank == PROC_NULL or 0 <= rank < self.size for rank in graph[0] + graph[1])
        if not is_valid or (weights and lengths[:2] != lengths[2:]):
            raise ProgramError(
                f"Create_dist_graph_adjacent needs ranks below {self.size}, and one weight per "
                f"rank or none, but got {sources=}, {destinations=} and {weights=}."
            )
        comm = self._create_agreed(Distgraphcomm, "Dup", self._members)
        comm._graph = graph
        return comm


class Topocomm(Intracomm):
    """A communicator with a topology."""

    inedges = property(lambda self: list(self._get_neighborhood().sources))
    outedges = property(lambda self: list(self._get_neighborhood().destinations))
    inoutedges = property(lambda self: (self.inedges, self.outedges))
    indegree = property(lambda self: len(self._get_neighborhood().sources))
    outdegree = property(lambda self: len(self._get_neighborhood().destinations))
    degrees = property(lambda self: (self.indegree, self.outdegree))


class Distgraphcomm(Topocomm):
    """Each rank knows only its own neighbours."""

    @cached_property
    def _neighborhood(self) -> Neighborhood:  # type: ignore[override]
        sources, destinations = self._graph[:2]
        return Neighborhood(sources, destinations, range(len(sources)))

    def Get_topology(self) -> int:
        return DIST_GRAPH

    def Get_dist_neighbors_count(self) -> tuple[int, int, bool]:
        return self.indegree, self.outdegree, len(self._graph) > 2

    def Get_dist_neighbors(self) -> tuple[list[int], list[int], Any]:
        return self.inedges, self.outedges, tuple(map(list, self._graph[2:])) or None


class Cartcomm(Topocomm):
    """A grid of ranks in row-major order."""

    @cached_property
    def _neighborhood(self) -> Neighborhood:  # type: ignore[override]
        """What a rank sends in one direction arrives from the opposite one."""
        ranks = [rank for axis in range(len(self._extents)) for rank in self.Shift(axis, 1)]
        return Neighborhood(ranks, ranks, [index ^ 1 for index in range(len(ranks))])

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
        rank = convert_to_integer("rank", rank)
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
        direction = convert_to_integer("direction", direction)
        if not 0 <= direction < len(self._extents):
            raise ProgramError(f"Invalid direction={direction} for the grid {self._extents}.")
        disp = convert_to_integer("disp", disp)
        source, destination = self.Get_coords(self.rank), self.Get_coords(self.rank)
        source[direction] -= disp
        destination[direction] += disp
        return self._find_rank(source), self._find_rank(destination)

    def Sub(self, remain_dims: Sequence[bool]) -> "Cartcomm":
        if len(remain_dims) != len(self._extents):
            raise ProgramError(f"remain_dims={remain_dims} does not fit the grid {self._extents}.")
        index = [
            slice(None) if remains else coordinate
            for remains, coordinate in zip(remain_dims, self.coords, strict=True)
        ]
        grid = convert_to_array(self._members).reshape(self._extents)
        comm = self._create_agreed(Cartcomm, "Sub", create_members(np.ravel(grid[tuple(index)])))
        comm._extents = tuple(compress(self._extents, remain_dims))
        comm._periods = tuple(compress(self._periods, remain_dims))
        return comm

    def _find_rank(self, coords: Sequence[int]) -> int:
        rank = 0
        for coordinate, extent, period in zip(coords, self._extents, self._periods, strict=True):
            if not period and not 0 <= coordinate < extent:
                return PROC_NULL
            rank = rank * extent + int(coordinate) % extent
        return rank


def _compute_context(*parts: object) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(parts)) >> 2 << 1


COMM_NULL = Comm().predefine("COMM_NULL")
# `install_mpi4py` binds these two.
COMM_WORLD = Intracomm().predefine("COMM_WORLD")
COMM_SELF = Intracomm().predefine("COMM_SELF")
COMM_NULL.name = "MPI_COMM_NULL"
COMM_WORLD.name = "MPI_COMM_WORLD"
COMM_SELF.name = "MPI_COMM_SELF"
