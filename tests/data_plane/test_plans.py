import numpy as np
import pytest

from benchmarks.collective_growth import count_planned_traffic
from tests.comm.harness import RankError, run_ranks
from tests.comm.plan_model import execute_plans
from tideover.rank.mpi import api as mpi
from tideover.transport.engine.schedules import (
    ALLGATHER,
    ALLREDUCE,
    ALLTOALL,
    EXCLUSIVE_SCAN,
    GATHER,
    OBJECT_CLASS,
    REDUCE,
    SCAN,
    SCATTER,
)
from tideover.transport.plans.topology import list_subtrees, plan_combinations
from tideover.transport.shared_memory import ChannelLayout


def reduce_pairwise(values, combine):
    while len(values) > 1:
        pairs = [values[index : index + 2] for index in range(0, len(values), 2)]
        values = [combine(*pair) if len(pair) == 2 else pair[0] for pair in pairs]
    return values[0]


def create_pair(left, right):
    return left, right


def create_values(rank):
    generator = np.random.default_rng(rank)
    return generator.normal(size=40) * 10.0 ** generator.integers(-3, 3, size=40)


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


@pytest.mark.parametrize(("size", "group_sizes"), [(6, [1, 3, 4]), (13, [2, 5, 13]), (21, [1, 3])])
def test_reductions_do_not_depend_on_groups(size, group_sizes):
    def reduce_values(world, host):
        results = []
        for comm in (world, world.Split(0, world.rank % 3)):
            values = create_values(comm.rank)
            total, single, reduced, prefix = np.zeros((4, 40))
            comm.Allreduce(values, total)
            for index in range(40):
                comm.Allreduce(values[index : index + 1], single[index : index + 1])
            comm.Reduce(values, reduced, root=size // 2)
            comm.Bcast(reduced, size // 2)
            comm.Scan(values, prefix)
            scalars = [comm.allreduce(value) for value in values]
            floats = [comm.allreduce(value) for value in values.tolist()]
            sums = np.array([total, single, reduced, scalars, floats])
            results.append((comm.rank, sums, prefix, comm.allreduce(comm.rank, create_pair)))
        return results

    values = [create_values(rank) for rank in range(size)]
    expected = reduce_pairwise(values, np.add)
    assert not np.array_equal(expected, sum(values))
    for group_size in group_sizes:
        for results in run_ranks(reduce_values, size, group_size):
            for rank, sums, prefix, tree in results:
                assert sums.tobytes() == expected.tobytes() * 5
                assert prefix.tobytes() == reduce_pairwise(values[: rank + 1], np.add).tobytes()
                assert tree == reduce_pairwise(range(size), create_pair)


def test_collectives_connect_groups_instead_of_ranks():
    size, group_count = 24, 4

    def call_collectives(comm, host):
        rank = comm.rank
        assert comm.alltoall([(rank, i) for i in range(size)]) == [(i, rank) for i in range(size)]
        assert comm.allgather(rank) == list(range(size))
        assert comm.allreduce(rank) == sum(range(size))
        for root in range(size):
            assert comm.bcast(rank, root) == root
            assert comm.scatter(range(size), root) == rank
            assert comm.gather(rank, root) == (list(range(size)) if rank == root else None)
        comm.Barrier()
        return host.connection_count

    # Per pair of groups: leaders and gateways, which may both connect at once.
    socket_count = sum(run_ranks(call_collectives, size, size // group_count)) // 2
    assert socket_count <= 4 * group_count * (group_count - 1) // 2


@pytest.mark.parametrize("cluster_sizes", [[3], [1] * 17, [2] * 70, [5, 1, 2] * 9, [1] * 260])
def test_all_to_all_routes_deliver_every_block(cluster_sizes):
    members = [8 * group + i for group, count in enumerate(cluster_sizes) for i in range(count)]
    np.random.default_rng(0).shuffle(members)
    size = len(members)
    results = execute_plans(members, 8, ALLTOALL, OBJECT_CLASS, lambda rank, index: (rank, index))
    assert results == [[(source, rank) for source in range(size)] for rank in range(size)]


@pytest.mark.parametrize("radix", [2, 3, 4, 16])
@pytest.mark.parametrize("size_class", [4, 15, 22, OBJECT_CLASS])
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


def test_all_to_all_in_several_rounds_delivers_blocks_of_any_size():
    def create_block(source, target):
        return np.arange([0, 1, 7, 5000][(source + 3 * target) % 4]) + 100 * source + target

    def exchange_blocks(world, host):
        # One group has a single member, which lowers the radix to 16.
        comm = world.Split(world.rank == 1, world.rank % 5)
        blocks = [create_block(comm.rank, peer) for peer in range(comm.size)]
        expected = [create_block(peer, comm.rank) for peer in range(comm.size)]
        output = np.zeros_like(np.concatenate(expected))
        comm.Alltoallv(
            [np.concatenate(blocks), [*map(len, blocks)]], [output, [*map(len, expected)]]
        )
        return np.array_equal(output, np.concatenate(expected))

    assert all(run_ranks(exchange_blocks, 34, 2))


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


@pytest.mark.parametrize("group_size", [1, 2])
@pytest.mark.parametrize(
    ("calls", "names"),
    [
        (
            [lambda comm: comm.Barrier(), lambda comm: comm.allreduce(1)],
            ["Barrier()", "allreduce(op=SUM)"],
        ),
        (
            [lambda comm: comm.allreduce(1, mpi.MAX), lambda comm: comm.allreduce(1)],
            ["op=MAX", "op=SUM"],
        ),
        (
            [lambda comm, n=n: comm.Allreduce(mpi.IN_PLACE, np.zeros(n)) for n in (0, 2)],
            ["bytes=0", "bytes=16"],
        ),
        (
            [lambda comm, dtype=dtype: comm.Bcast(np.zeros(1, dtype)) for dtype in ("i8", "f8")],
            ["dtype=int64", "dtype=float64"],
        ),
        (
            [lambda comm: (comm.bcast(1, comm.rank), comm.sendrecv(1, 1 - comm.rank))] * 2,
            ["bcast(root=0)", "bcast(root=1)"],
        ),
        (
            [lambda comm: (comm.bcast(1, comm.rank), comm.recv())] * 2,
            ["bcast(root=0)", "bcast(root=1)"],
        ),
    ],
)
def test_mismatched_collectives_name_both_calls(calls, names, group_size):
    with pytest.raises(RankError, match="ProgramError: Mismatched collectives") as error:
        run_ranks(lambda comm, host: calls[comm.rank](comm), 2, group_size)
    assert all(name in str(error.value).splitlines()[-1] for name in names)
