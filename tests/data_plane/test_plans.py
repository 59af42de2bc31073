"""The plans of collectives, on symbolic blocks."""

import numpy as np
import pytest

from tests.data_plane.plan_model import count_planned_traffic, execute_builders, execute_plans
from tideover.transport.engine.schedules import (
    ALLGATHER,
    ALLREDUCE,
    ALLTOALL,
    EXCLUSIVE_SCAN,
    GATHER,
    REDUCE,
    SCAN,
    SCATTER,
    SEND_BLOCKS,
)
from tideover.transport.plans import mpich_order
from tideover.transport.plans.topology import Topology, list_subtrees, plan_combinations
from tideover.transport.shared_memory import ChannelLayout


def reduce_pairwise(values, combine):
    while len(values) > 1:
        pairs = [values[index : index + 2] for index in range(0, len(values), 2)]
        values = [combine(*pair) if len(pair) == 2 else pair[0] for pair in pairs]
    return values[0]


def create_pair(left, right):
    return left, right


def test_merging_any_adjacent_ranges_follows_the_pairwise_tree():
    def list_values(start, stop, size):
        return [
            reduce_pairwise(range(first, min(first + width, size)), create_pair)
            for first, width in list_subtrees(start, stop, size)
        ]

    for size in range(2, 27):
        assert list_values(0, size, size) == [reduce_pairwise(range(size), create_pair)]
        for stop in range(2, size + 1):
            for middle in range(1, stop):
                for start in range(middle):
                    values = list_values(start, middle, size) + list_values(middle, stop, size)
                    for index in plan_combinations(start, middle, stop, size):
                        values[index : index + 2] = [tuple(values[index : index + 2])]
                    assert values == list_values(start, stop, size), (start, middle, stop, size)


@pytest.mark.parametrize("cluster_sizes", [[3], [1] * 17, [2] * 70, [5, 1, 2] * 9, [1] * 260])
def test_all_to_all_routes_deliver_every_block(cluster_sizes):
    members = [8 * group + i for group, count in enumerate(cluster_sizes) for i in range(count)]
    np.random.default_rng(0).shuffle(members)
    size = len(members)
    results = execute_plans(members, 8, ALLTOALL, 4, lambda rank, index: (rank, index))
    assert results == [[(source, rank) for source in range(size)] for rank in range(size)]


@pytest.mark.parametrize("radix", [2, 3, 4, 16])
@pytest.mark.parametrize("size_class", [4, 15, 22])
@pytest.mark.parametrize(
    ("size", "group_size"), [(1, 1), (7, 8), (20, 20), (23, 1), (45, 6), (96, 12)]
)
def test_plans_follow_the_pairwise_tree_at_any_radix(size, group_size, size_class, radix):
    def execute(algorithm, root=0):
        return execute_plans(
            range(size), group_size, algorithm, size_class, create_pair, root, radix
        )

    def reduce_slice(count, index):
        return reduce_pairwise([(rank, index) for rank in range(count)], create_pair)

    results = execute(ALLREDUCE)
    expected = [reduce_slice(size, index) for index in range(len(results[0]))]
    assert results == [expected] * size
    for root in (0, size // 2, size - 1):
        assert execute(REDUCE, root)[root] == expected
        assert execute(GATHER, root)[root] == [(rank, 0) for rank in range(size)]
        assert execute(SCATTER, root) == [[(root, rank)] for rank in range(size)]
    assert execute(ALLGATHER) == [[(rank, 0) for rank in range(size)]] * size
    assert execute(SCAN) == [[reduce_slice(rank + 1, 0)] for rank in range(size)]
    assert execute(EXCLUSIVE_SCAN)[1:] == [[reduce_slice(rank, 0)] for rank in range(1, size)]


def plan_float_sums(rank_count, group_size, size):
    topologies = (Topology(range(rank_count), rank, group_size) for rank in range(rank_count))
    return [mpich_order.plan_float_sum(topology, size, 4) for topology in topologies]


def sort_operands(value):
    return value if isinstance(value, int) else frozenset(map(sort_operands, value))


@pytest.mark.parametrize("size", [8, 1 << 14, 1 << 21])
@pytest.mark.parametrize("group_size", [1, 2, 3, 7, 8, 48])
def test_float_sums_follow_the_tree_of_recursive_doubling(group_size, size):
    for count in (*range(1, 26), 42, 64, 91):
        builders = [mpich_order.plan_allreduce(rank, count, 8, True) for rank in range(count)]
        expected = sort_operands(execute_builders(builders, lambda rank, _: rank)[0][0])

        results = execute_builders(plan_float_sums(count, group_size, size), lambda rank, _: rank)

        assert {sort_operands(value) for outputs in results for value in outputs} == {expected}


def test_node_sends_a_large_sum_only_a_few_times():
    """With recursive doubling, a node of this layout sends the buffer up to 50 times."""
    buffer_counts = [0.0] * 64
    for rank, builder in enumerate(plan_float_sums(448, 7, 1 << 21)):
        for step in (step for step in builder.steps if step.kind == SEND_BLOCKS):
            remote_count = sum(peer // 7 != rank // 7 for peer in step.peers)
            buffer_counts[rank // 7] += remote_count * len(step.blocks) / len(builder.outputs)
    assert max(buffer_counts) <= 7


@pytest.mark.parametrize(
    ("node_count", "group_size", "kind", "max_socket_count"),
    [
        (64, 48, "world", 64 + 16),
        (64, 48, "columns", 48 * 32),
        (1000, 1, "world", 80),
        (1000, 48, "world", 160),
        (1000, 48, "columns", 48 * 80),
    ],
)
def test_sockets_and_messages_do_not_grow_as_ranks_squared(
    node_count, group_size, kind, max_socket_count
):
    for node in (0, node_count - 1):
        socket_count, message_count = count_planned_traffic(node_count, group_size, kind, node)
        assert socket_count <= max_socket_count
        assert message_count <= group_size * (3 * group_size + 32)


def test_shared_memory_per_rank_is_bounded():
    assert max(ChannelLayout(size).total_size / size for size in range(1, 513)) < 22 << 20
