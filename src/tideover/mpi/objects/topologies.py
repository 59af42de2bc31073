"""Cartesian grids, graphs and distributed graphs. No topology reorders the ranks."""

import itertools
import math
from collections.abc import Sequence
from typing import TypeVar

from tideover.mpi.calls import CommunicatorDescriptor, Invoke, Scratch
from tideover.mpi.interface.abi import (
    HANDLES,
    PROC_NULL,
    UNDEFINED,
    UNWEIGHTED,
    ErrorClass,
)
from tideover.mpi.objects.communicators import (
    check_intracommunicator,
    create_communicator,
    gather_integers,
)
from tideover.mpi.objects.context import (
    Context,
    MpiError,
    check_argument,
    encode_state,
    pack_integers,
    register_handler,
    unpack_integers,
)
from tideover.mpi.objects.dimensions import compute_dimensions
from tideover.mpi.objects.groups import check_ranks
from tideover.mpi.objects.tables import Communicator, DistributedGraph, Graph, Grid, Info

_Topology = TypeVar("_Topology", Grid, Graph, DistributedGraph)
_CONSTANT_NAMES = {Grid: "CART", Graph: "GRAPH", DistributedGraph: "DIST_GRAPH"}
Integers = Sequence[int]


def describe_communicator(communicator: Communicator) -> CommunicatorDescriptor:
    topology, rank = communicator.topology, communicator.rank
    if topology is None:
        return CommunicatorDescriptor(
            communicator.context, communicator.members, remote_members=communicator.remote_members
        )
    axes: tuple[tuple[int, bool], ...] = ()
    if isinstance(topology, Grid):
        axes = tuple(zip(topology.dimensions, topology.periods, strict=True))
        sources = destinations = tuple(
            _shift_rank(topology, rank, axis, distance)
            for axis in range(len(topology.dimensions))
            for distance in (-1, 1)
        )
    elif isinstance(topology, Graph):
        sources = destinations = _list_graph_neighbors(topology, rank)
    else:
        sources, destinations = topology.sources, topology.destinations
    # In a grid, what a rank sends downwards arrives from above.
    order = tuple(index ^ isinstance(topology, Grid) for index in range(len(sources)))
    return CommunicatorDescriptor(
        communicator.context, communicator.members, sources, destinations, order, axes=axes
    )


def _get_topology(communicator: Communicator, expected_type: type[_Topology]) -> _Topology:
    if not isinstance(communicator.topology, expected_type):
        message = f"The communicator has no topology of type MPI_{_CONSTANT_NAMES[expected_type]}."
        raise MpiError(ErrorClass.TOPOLOGY, message)
    return communicator.topology


@register_handler("Topo_test", is_cached=True)
def get_topology_type(context: Context, communicator: Communicator) -> int:
    topology = communicator.topology
    return UNDEFINED if topology is None else context.integers[_CONSTANT_NAMES[type(topology)]]


@register_handler("Count_neighbors", is_cached=True, needs_init=False)
def count_neighbors(context: Context, handle: int) -> tuple[int, int, int]:
    """Return the size, the indegree and the outdegree, which are 0 for an invalid `handle`."""
    if handle not in context.tables.communicators:
        context.is_repeatable = False
        return 0, 0, 0
    context.dependencies.add(handle)
    descriptor = describe_communicator(context.tables.communicators[handle])
    size = len(descriptor.remote_members or descriptor.members)
    return size, len(descriptor.sources or ()), len(descriptor.destinations)


@register_handler("Dims_create", is_cached=True)
def create_dimensions(
    context: Context, rank_count: int, dimension_count: int, dimensions: Integers
) -> list[int]:
    try:
        return compute_dimensions(rank_count, dimensions, context.is_open_mpi)
    except ValueError as error:
        raise MpiError(ErrorClass.DIMS, str(error)) from error


def _compute_coordinates(grid: Grid, rank: int) -> list[int]:
    coordinates = []
    for length in reversed(grid.dimensions):
        rank, coordinate = divmod(rank, length)
        coordinates.append(coordinate)
    return coordinates[::-1]


def _compute_rank(grid: Grid, coordinates: Integers) -> int:
    """Return MPI_PROC_NULL outside the grid."""
    rank = 0
    for coordinate, length, is_periodic in zip(
        coordinates, grid.dimensions, grid.periods, strict=True
    ):
        if not (is_periodic or 0 <= coordinate < length):
            return PROC_NULL
        rank = rank * length + coordinate % length
    return rank


def _shift_rank(grid: Grid, rank: int, axis: int, distance: int) -> int:
    coordinates = _compute_coordinates(grid, rank)
    coordinates[axis] += distance
    return _compute_rank(grid, coordinates)


def _select_members(parent: Communicator, count: int) -> tuple[int, ...]:
    size = len(parent.members)
    check_argument(count <= size, f"The topology has {count} ranks, and the communicator {size}.")
    return parent.members[:count]


def _count_grid_ranks(dimensions: Integers) -> int:
    is_valid = min(dimensions, default=1) > 0
    check_argument(is_valid, f"dims={list(dimensions)} are not all positive.", ErrorClass.DIMS)
    return math.prod(dimensions)


def _check_array_length(length: int, expected_length: int) -> None:
    is_valid = length >= expected_length
    check_argument(is_valid, f"The array has {length} items, and needs {expected_length}.")


@register_handler("Cart_create")
def create_grid(
    context: Context,
    parent: Communicator,
    dimension_count: int,
    dimensions: Integers,
    periods: Integers,
    may_reorder: int,
) -> int:
    members = _select_members(parent, _count_grid_ranks(dimensions))
    grid = Grid(tuple(dimensions), tuple(map(context.is_true, periods)))
    return create_communicator(context, parent, members, grid)


@register_handler("Cart_map", is_cached=True)
def map_grid(
    context: Context, parent: Communicator, count: int, dimensions: Integers, periods: Integers
) -> int:
    members = _select_members(parent, _count_grid_ranks(dimensions))
    return parent.rank if parent.rank < len(members) else UNDEFINED


@register_handler("Cartdim_get", is_cached=True)
def count_dimensions(context: Context, communicator: Communicator) -> int:
    return len(_get_topology(communicator, Grid).dimensions)


@register_handler("Cart_get", is_cached=True)
def get_grid(context: Context, communicator: Communicator, length: int) -> list[Integers]:
    grid = _get_topology(communicator, Grid)
    coordinates = get_coordinates(context, communicator, communicator.rank, length)
    return [grid.dimensions[:length], grid.periods[:length], coordinates]


@register_handler("Cart_coords")
def get_coordinates(
    context: Context, communicator: Communicator, rank: int, length: int
) -> list[int]:
    grid = _get_topology(communicator, Grid)
    check_ranks([rank], len(communicator.members))
    _check_array_length(length, 0 if context.is_open_mpi else len(grid.dimensions))
    return _compute_coordinates(grid, rank)[:length]


@register_handler("Cart_rank")
def get_grid_rank(context: Context, communicator: Communicator, address: int) -> int:
    grid = _get_topology(communicator, Grid)
    coordinates = context.read_integers(address, len(grid.dimensions))
    rank = _compute_rank(grid, coordinates)
    message = f"coords={list(coordinates)} are outside of dims={list(grid.dimensions)}."
    check_argument(rank != PROC_NULL, message)
    return rank


@register_handler("Cart_shift", is_cached=True)
def shift_in_grid(
    context: Context, communicator: Communicator, axis: int, distance: int
) -> list[int]:
    grid = _get_topology(communicator, Grid)
    check_argument(0 <= axis < len(grid.dimensions), f"The grid has no direction {axis}.")
    return [_shift_rank(grid, communicator.rank, axis, sign * distance) for sign in (-1, 1)]


@register_handler("Cart_sub")
def create_subgrid(context: Context, parent: Communicator, address: int) -> int:
    grid = _get_topology(parent, Grid)
    flags = list(map(context.is_true, context.read_integers(address, len(grid.dimensions))))
    own_coordinates = _compute_coordinates(grid, parent.rank)
    ranges = [
        range(length) if is_kept else [coordinate]
        for is_kept, length, coordinate in zip(flags, grid.dimensions, own_coordinates, strict=True)
    ]
    members = tuple(
        parent.members[_compute_rank(grid, item)] for item in itertools.product(*ranges)
    )
    subgrid = Grid(
        tuple(itertools.compress(grid.dimensions, flags)),
        tuple(itertools.compress(grid.periods, flags)),
    )
    return create_communicator(context, parent, members, subgrid)


def _list_graph_neighbors(graph: Graph, rank: int) -> tuple[int, ...]:
    check_ranks([rank], len(graph.end_indices))
    return graph.edges[graph.end_indices[rank - 1] if rank else 0 : graph.end_indices[rank]]


@register_handler("Graph_create")
def create_graph(
    context: Context,
    parent: Communicator,
    node_count: int,
    end_indices: Integers,
    edges_address: int,
    may_reorder: int,
) -> int:
    members = _select_members(parent, node_count)
    is_ascending = all(first <= second for first, second in itertools.pairwise((0, *end_indices)))
    check_argument(is_ascending, f"index={list(end_indices)} is negative or decreases.")
    edges = context.read_integers(edges_address, max(end_indices, default=0))
    check_argument(all(0 <= node < node_count for node in edges), "An edge has an unknown node.")
    return create_communicator(context, parent, members, Graph(tuple(end_indices), edges))


@register_handler("Graph_map")
def map_graph(
    context: Context, parent: Communicator, node_count: int, end_indices: Integers, address: int
) -> int:
    return parent.rank if parent.rank < len(_select_members(parent, node_count)) else UNDEFINED


@register_handler("Graphdims_get", is_cached=True)
def get_graph_size(context: Context, communicator: Communicator) -> tuple[int, int]:
    graph = _get_topology(communicator, Graph)
    return len(graph.end_indices), len(graph.edges)


@register_handler("Graph_get", is_cached=True)
def get_graph(
    context: Context, communicator: Communicator, index_count: int, edge_count: int
) -> tuple[Integers, Integers]:
    graph = _get_topology(communicator, Graph)
    _check_array_length(min(index_count, edge_count), 0)
    return graph.end_indices[:index_count], graph.edges[:edge_count]


@register_handler("Graph_neighbors_count", is_cached=True)
def count_graph_neighbors(context: Context, communicator: Communicator, rank: int) -> int:
    return len(_list_graph_neighbors(_get_topology(communicator, Graph), rank))


@register_handler("Graph_neighbors", is_cached=True)
def get_graph_neighbors(
    context: Context, communicator: Communicator, rank: int, length: int
) -> Integers:
    _check_array_length(length, 0)
    return _list_graph_neighbors(_get_topology(communicator, Graph), rank)[:length]


def _read_weights(context: Context, address: int, count: int) -> tuple[int, ...]:
    weights = () if address == UNWEIGHTED else context.read_integers(address, count)
    check_argument(min(weights, default=0) >= 0, "A weight is negative.")
    return weights


@register_handler("Dist_graph_create_adjacent")
def create_adjacent_graph(
    context: Context,
    parent: Communicator,
    indegree: int,
    sources: Integers,
    source_weights_address: int,
    outdegree: int,
    destinations: Integers,
    destination_weights_address: int,
    info: Info | None,
    may_reorder: int,
) -> int:
    neighbors = (rank for rank in (*sources, *destinations) if rank != PROC_NULL)
    check_ranks(neighbors, len(parent.members))
    graph = DistributedGraph(
        tuple(sources),
        tuple(destinations),
        source_weights_address != UNWEIGHTED,
        _read_weights(context, source_weights_address, indegree),
        _read_weights(context, destination_weights_address, outdegree),
    )
    return create_communicator(context, parent, parent.members, graph)


@register_handler("Dist_graph_create")
def create_distributed_graph(
    context: Context,
    parent: Communicator,
    source_count: int,
    sources: Integers,
    degrees: Integers,
    destinations_address: int,
    weights_address: int,
    info: Info | None,
    may_reorder: int,
) -> int | Invoke:
    """The ranks gather the number of each rank's edges, and then all edges."""
    check_intracommunicator(parent)
    check_argument(min(degrees, default=0) >= 0, "A degree is negative.")
    destinations = context.read_integers(destinations_address, sum(degrees))
    check_ranks((*sources, *destinations), len(parent.members))
    weights = _read_weights(context, weights_address, len(destinations)) or [1] * len(destinations)
    if not context.call.stage:
        return gather_integers(parent, [3 * len(destinations)])
    context.check_invoked_routine()
    values = unpack_integers(context.call.scratch)
    if context.call.stage == 1:
        origins = [
            rank for rank, degree in zip(sources, degrees, strict=True) for _ in range(degree)
        ]
        own_edges = itertools.chain(*zip(origins, destinations, weights, strict=True))
        return _gather_edges(parent, values, list(own_edges))
    values = values[2 * len(parent.members) :]
    edges = list(zip(values[::3], values[1::3], values[2::3], strict=True))
    incoming = [edge for edge in edges if edge[1] == parent.rank]
    outgoing = [edge for edge in edges if edge[0] == parent.rank]
    is_weighted = weights_address != UNWEIGHTED
    graph = DistributedGraph(
        tuple(edge[0] for edge in incoming),
        tuple(edge[1] for edge in outgoing),
        is_weighted,
        tuple(edge[2] for edge in incoming if is_weighted),
        tuple(edge[2] for edge in outgoing if is_weighted),
    )
    return create_communicator(context, parent, parent.members, graph)


def _gather_edges(parent: Communicator, counts: Integers, own_values: list[int]) -> Invoke:
    """The scratch has the counts, the displacements, and then the values of all ranks."""
    *displacements, total_count = itertools.accumulate(counts, initial=0)
    values, start = [0] * total_count, displacements[parent.rank]
    values[start : start + len(own_values)] = own_values
    integer, array_size = HANDLES["INT"], 4 * len(counts)
    arrays = Scratch(2 * array_size), Scratch(0), Scratch(array_size)
    scratch = pack_integers([*counts, *displacements, *values])
    arguments = -1, 0, integer, *arrays, integer, parent.handle  # In place.
    return Invoke("Allgatherv", arguments, scratch, encode_state())


@register_handler("Dist_graph_neighbors_count", is_cached=True)
def count_distributed_neighbors(
    context: Context, communicator: Communicator
) -> tuple[int, int, bool]:
    graph = _get_topology(communicator, DistributedGraph)
    return len(graph.sources), len(graph.destinations), graph.is_weighted


@register_handler("Dist_graph_neighbors", is_cached=True)
def get_distributed_neighbors(
    context: Context,
    communicator: Communicator,
    indegree: int,
    source_weights_address: int,
    outdegree: int,
    destination_weights_address: int,
) -> tuple[Integers, Integers]:
    graph = _get_topology(communicator, DistributedGraph)
    _check_array_length(min(indegree, outdegree), 0)
    for index, address, weights in (
        (3, source_weights_address, graph.source_weights[:indegree]),
        (6, destination_weights_address, graph.destination_weights[:outdegree]),
    ):
        if weights and address != UNWEIGHTED:
            context.call.write_output(index, pack_integers(weights))
    return graph.sources[:indegree], graph.destinations[:outdegree]
