"""The handlers of communicators, groups, topologies, datatypes and operations."""

from collections.abc import Callable
from typing import Any

import numpy as np

from tideover.compiled.calls.abi import OPEN_MPI
from tideover.compiled.calls.memory import Buffer, compute_size
from tideover.compiled.calls.protocol import ADDRESS_UNWEIGHTED
from tideover.compiled.calls.session import Session
from tideover.compiled.calls.tables import LOWER_BOUND, UPPER_BOUND, UserOperation
from tideover.errors import ProgramError
from tideover.mpi.interface.abi import limit_count
from tideover.mpi.objects.dimensions import compute_dimensions
from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.api import Comm, Datatype, Group
from tideover.rank.mpi.datatypes import BYTE


def _ignore_arguments(*arguments: object) -> None:
    """The decoder does all that the routine needs."""


def _check_grid(comm: Comm) -> mpi.Cartcomm:
    if not isinstance(comm, mpi.Cartcomm):
        raise ProgramError("The communicator has no Cartesian topology.")
    return comm


def _check_graph(comm: Comm) -> Any:
    if comm.topology != mpi.DIST_GRAPH:
        raise ProgramError("The communicator has no graph topology.")
    return comm


def _check_type(datatype: Datatype) -> Datatype:
    compute_size(1, datatype)
    return datatype


def _create_struct(
    count: int, lengths: list[int], displacements: list[int], datatypes: list[Datatype]
) -> Datatype:
    """As in MPICH, MPI_LB and MPI_UB resize the struct of the other fields."""
    markers = LOWER_BOUND, UPPER_BOUND
    indices = [index for index in range(count) if datatypes[index] not in markers]
    struct = Datatype.Create_struct(
        [lengths[index] for index in indices],
        [displacements[index] for index in indices],
        [datatypes[index] for index in indices],
    )
    if len(indices) == count:
        return struct
    bounds = dict(zip(datatypes, displacements, strict=True))
    lb = bounds.get(LOWER_BOUND, struct.lb)
    return struct.Create_resized(lb, bounds.get(UPPER_BOUND, struct.ub) - lb)


def _adapt_constructor(name: str, first_index: int = 0) -> Callable[..., Datatype]:
    """MPI passes the old datatype last, and an array's length first."""
    return lambda *items: getattr(_check_type(items[-1]), name)(*items[first_index:-1])


# The routines that need only their arguments.
HANDLERS: dict[str, Callable[..., Any]] = {
    **dict.fromkeys(("Group_free", "Type_free", "Type_commit", "Op_free"), _ignore_arguments),
    **dict.fromkeys(("Comm_set_errhandler", "Errhandler_set"), _ignore_arguments),
    **dict.fromkeys(("Info_set", "Info_free"), _ignore_arguments),
    "Info_create": lambda: 0,
    "Comm_compare": Comm.Compare,
    "Comm_test_inter": Comm.Is_inter,
    "Comm_split": Comm.Split,
    "Comm_create": Comm.Create,
    "Comm_create_group": mpi.Intracomm.Create_group,
    "Comm_group": Comm.Get_group,
    "Comm_set_name": lambda comm, name: comm.Set_name(name.rstrip()),
    "Comm_get_name": lambda comm: (comm.name, len(comm.name)),
    "Group_size": Group.Get_size,
    "Group_rank": Group.Get_rank,
    "Group_compare": Group.Compare,
    "Group_incl": lambda group, _, ranks: group.Incl(ranks),
    "Group_excl": lambda group, _, ranks: group.Excl(ranks),
    "Group_union": Group.Union,
    "Group_intersection": Group.Intersection,
    "Group_difference": Group.Difference,
    "Cart_create": lambda comm, _, dims, periods, reorder: comm.Create_cart(dims, periods),
    "Cartdim_get": lambda comm: _check_grid(comm).ndim,
    "Cart_get": lambda comm, length: [items[:length] for items in _check_grid(comm).topo],
    "Cart_coords": lambda comm, rank, length: _check_grid(comm).Get_coords(rank)[:length],
    "Cart_shift": lambda comm, direction, distance: _check_grid(comm).Shift(direction, distance),
    "Dist_graph_neighbors_count": lambda comm: _check_graph(comm).Get_dist_neighbors_count(),
    "Type_contiguous": _adapt_constructor("Create_contiguous"),
    "Type_vector": _adapt_constructor("Create_vector"),
    **dict.fromkeys(("Type_create_hvector", "Type_hvector"), _adapt_constructor("Create_hvector")),
    "Type_indexed": _adapt_constructor("Create_indexed", 1),
    **dict.fromkeys(
        ("Type_create_hindexed", "Type_hindexed"), _adapt_constructor("Create_hindexed", 1)
    ),
    "Type_create_indexed_block": _adapt_constructor("Create_indexed_block", 1),
    "Type_create_hindexed_block": _adapt_constructor("Create_hindexed_block", 1),
    **dict.fromkeys(("Type_create_struct", "Type_struct"), _create_struct),
    "Type_create_resized": lambda datatype, *bounds: _check_type(datatype).Create_resized(*bounds),
    "Type_dup": _adapt_constructor("Dup"),
    "Type_size": lambda datatype: limit_count(compute_size(1, datatype)),
    "Type_extent": lambda datatype: _check_type(datatype).extent,
    "Type_get_extent": _adapt_constructor("Get_extent"),
    "Type_get_true_extent": _adapt_constructor("Get_true_extent"),
    "Pack_size": lambda count, datatype, comm: limit_count(compute_size(count, datatype)),
}


class ObjectCalls:
    """The routines that need the ABI's constants or the model's memory."""

    def __init__(self, session: Session) -> None:
        self._session, self._memory = session, session.memory
        self._integers = session.abi.integers

    def Op_create(self, address: int, is_commutative: bool) -> UserOperation:
        return UserOperation(address, is_commutative, self._session.binding)

    def Comm_rank(self, handle: int) -> int:
        return self._session.publish_comm(handle).rank

    def Comm_size(self, handle: int) -> int:
        return self._session.publish_comm(handle).size

    def Comm_split_type(self, comm: Comm, split_type: int, key: int, info: int) -> Comm:
        is_shared = split_type == self._integers["COMM_TYPE_SHARED"]
        if not is_shared and split_type != mpi.UNDEFINED:
            raise ProgramError(f"Only MPI_COMM_TYPE_SHARED is supported, not {split_type=}.")
        return comm.Split_type(mpi.COMM_TYPE_SHARED if is_shared else mpi.UNDEFINED, key)

    def Group_translate_ranks(
        self, group: Group, count: int, ranks: list[int], other_group: Group
    ) -> list[int]:
        session = self._session
        ranks = [session.ranks_from_abi.get(rank, rank) for rank in ranks]
        ranks = group.Translate_ranks(ranks, other_group)
        return [session.ranks_to_abi.get(rank, rank) for rank in ranks]

    def Group_range_incl(self, group: Group, count: int, address: int) -> Group:
        return group.Range_incl(self._read_ranges(address, count))

    def Group_range_excl(self, group: Group, count: int, address: int) -> Group:
        return group.Range_excl(self._read_ranges(address, count))

    def _read_ranges(self, address: int, count: int) -> Any:
        return np.reshape(self._memory.read_integers(address, 3 * count), (count, 3)).tolist()

    def Dims_create(self, rank_count: int, length: int, dims: tuple[int, list[int]]) -> None:
        try:
            dimensions = compute_dimensions(rank_count, dims[1], self._session.abi is OPEN_MPI)
        except ValueError as error:
            raise ProgramError(str(error)) from error
        self._store_integers(dims[0], dimensions)

    def Topo_test(self, comm: Comm) -> int:
        return self._integers["CART"] if comm.topology == mpi.CART else int(comm.topology)

    def Cart_rank(self, comm: Comm, address: int) -> int:
        grid = _check_grid(comm)
        return grid.Get_cart_rank(self._memory.read_integers(address, grid.ndim))

    def Cart_sub(self, comm: Comm, address: int) -> Comm:
        grid = _check_grid(comm)
        return grid.Sub([bool(flag) for flag in self._memory.read_integers(address, grid.ndim)])

    def Dist_graph_create_adjacent(self, comm: Any, *arguments: Any) -> Any:
        _, sources, source_weights, _, destinations, destination_weights, _, _ = arguments
        weights = [
            None
            if address == ADDRESS_UNWEIGHTED
            else self._memory.read_integers(address, len(ranks))
            for address, ranks in ((source_weights, sources), (destination_weights, destinations))
        ]
        return comm.Create_dist_graph_adjacent(sources, destinations, *weights)

    def Dist_graph_neighbors(self, comm: Comm, source_count: int, destination_count: int) -> Any:
        sources, destinations, weights = _check_graph(comm).Get_dist_neighbors()
        source_weights, destination_weights = weights or ((), ())
        return (
            *(items[:source_count] for items in (sources, source_weights)),
            *(items[:destination_count] for items in (destinations, destination_weights)),
        )

    def Type_create_subarray(self, length: int, *arguments: Any) -> Datatype:
        sizes, subsizes, starts, order, datatype = arguments
        orders = {self._integers[name]: vars(mpi)[name] for name in ("ORDER_C", "ORDER_FORTRAN")}
        return _check_type(datatype).Create_subarray(sizes, subsizes, starts, orders.get(order, -1))

    def Pack(
        self,
        buffer: Buffer,
        count: int,
        datatype: Datatype,
        packed: Buffer,
        packed_size: int,
        position: tuple[int, list[int]],
        comm: Comm,
    ) -> None:
        block = self._memory.load(buffer, count, datatype)
        start = self._advance_position(position, len(block.data), packed_size)
        self._memory.transfer(packed, len(block.data), BYTE, block.address, start)

    def Unpack(
        self,
        packed: Buffer,
        packed_size: int,
        position: tuple[int, list[int]],
        buffer: Buffer,
        count: int,
        datatype: Datatype,
        comm: Comm,
    ) -> None:
        block = self._session.channel.allocate(compute_size(count, datatype))
        start = self._advance_position(position, len(block.data), packed_size)
        self._memory.transfer(packed, len(block.data), BYTE, block.address, start, is_load=True)
        self._memory.transfer(buffer, count, datatype, block.address)

    def _advance_position(self, position: tuple[int, list[int]], size: int, limit: int) -> int:
        address, [start] = position
        if not 0 <= start <= limit - size:
            raise ProgramError(f"{size} bytes at position={start} exceed the {limit} packed bytes.")
        self._store_integers(address, [start + size])
        return start

    def _store_integers(self, address: int, values: list[int]) -> None:
        self._session.channel.store(address, np.array(values, np.int32).tobytes())
