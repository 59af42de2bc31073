"""Writes everything that it receives through the calls of mpi4py that the manual lists.

Floating-point inputs are small integers, so that sums do not depend on the order of operations.
"""

import copy
import random
import zlib
from array import array

import numpy as np
from mpi4py import MPI
from results import write_result


def describe_status(status):
    return status.Get_source(), status.Get_tag(), status.Get_count()


def exercise_point_to_point(comm):
    rank, size = comm.Get_rank(), comm.Get_size()
    right, left = (rank + 1) % size, (rank - 1) % size
    status = MPI.Status()
    values = np.arange(12.0) + 100 * rank
    for specification in (
        values,
        [values, MPI.DOUBLE],
        [values, 5],
        [values, 5, "d"],
        [values, (4, 3), MPI.DOUBLE],
        [values, 4, 3, MPI.DOUBLE],
        [values, (None, 2), MPI.DOUBLE],
        [values, 16, MPI.BYTE],
        [None, 0, MPI.DOUBLE],
        values[:0],
        values.reshape(3, 4).T,
        values[:6].astype(complex),
        np.array(rank + 0.5),
        array("d", [rank, 2]),
        bytes([rank]) * 8,
    ):
        output = np.zeros(14)
        comm.Sendrecv(specification, right, 3, [output, MPI.BYTE], left, 3, status)
        yield output, describe_status(status), status.Get_count(MPI.DOUBLE)

    comm.Sendrecv_replace(values, dest=right, sendtag=1, source=left, recvtag=1)
    yield values.copy(), comm.sendrecv({"rank": rank}, dest=right, source=left)
    comm.Send(values, MPI.PROC_NULL)
    comm.Recv(values, MPI.PROC_NULL, status=status)
    yield status.source == MPI.PROC_NULL, status.count, comm.recv(source=MPI.PROC_NULL)

    sends = [comm.isend((rank, tag), right, tag) for tag in (5, 6, 7, 5)]
    yield comm.recv(source=left, tag=7), comm.recv(tag=6), comm.recv(source=left, status=status)
    yield status.tag, comm.irecv(source=left, tag=5).wait(), MPI.Request.waitall(sends)

    request = comm.Isend(values[: rank + 1], right, tag=9)
    comm.Probe(MPI.ANY_SOURCE, 9, status)
    output = np.zeros(status.Get_count(MPI.DOUBLE))
    while not comm.Iprobe(left, 9):
        pass
    comm.Recv(output, status.Get_source(), status.Get_tag())
    while not request.Test():
        pass
    yield output, comm.iprobe(tag=77), bool(request), request == MPI.REQUEST_NULL

    output = np.zeros(12)
    persistent = [comm.Recv_init(output, left, 2), comm.Send_init(values, right, 2)]
    for _ in range(3):
        values += 1
        MPI.Prequest.Startall(persistent)
        statuses = []
        MPI.Request.Waitall(persistent, statuses)
        yield output.copy(), describe_status(statuses[0]), bool(persistent[0])
    for request in persistent:
        request.Free()

    for complete in (
        lambda requests: MPI.Request.Waitany(requests) == MPI.UNDEFINED,
        lambda requests: MPI.Request.Testany(requests) == (MPI.UNDEFINED, True),
        lambda requests: MPI.Request.Waitsome(requests) is None,
        lambda requests: MPI.Request.Testsome(requests) is None,
        MPI.Request.Testall,
    ):
        output = np.zeros((size, 1))
        requests = [comm.Irecv(output[peer], peer, 4) for peer in range(size)]
        requests += [comm.Isend(values[peer : peer + 1], peer, 4) for peer in range(size)]
        while not complete(requests):
            pass
        yield output, any(requests)


def exercise_reductions(comm):
    rank, size = comm.rank, comm.size
    arithmetic, bitwise = [MPI.SUM, MPI.PROD], [MPI.BAND, MPI.BOR, MPI.BXOR]
    ordering, logical = [MPI.MAX, MPI.MIN], [MPI.LAND, MPI.LOR, MPI.LXOR]
    for dtype, operations in (
        ("f8", arithmetic + ordering),
        ("f4", arithmetic + ordering),
        ("c16", arithmetic),
        ("i4", arithmetic + ordering + bitwise + (logical if size > 1 else [])),
        ("u1", bitwise),
        ("?", logical),
    ):
        for operation in operations:
            for count in (0, 1, 5):
                values = ((np.arange(count) + rank) % 4).astype(dtype)
                output = np.zeros_like(values)
                comm.Allreduce(values, output, operation)
                yield output
    values = np.arange(40_001.0) * (rank + 1)
    comm.Allreduce(MPI.IN_PLACE, values)
    yield values
    values = np.arange(2.0 * size) * (rank + 1)
    for call in (comm.Allreduce, comm.Scan, comm.Exscan):
        output, in_place = np.zeros_like(values), values.copy()
        call(values, output)
        call(MPI.IN_PLACE, in_place, op=MPI.MAX)
        yield (output, in_place) if rank or call != comm.Exscan else None
    for root in range(size):
        output = values.copy()
        comm.Reduce(values, output if rank == root else None, root=root)
        comm.Reduce(MPI.IN_PLACE if rank == root else output, output, MPI.MIN, root)
        yield output, comm.reduce(f"<{rank}>", root=root)
    output = np.zeros(2)
    comm.Reduce_scatter_block(values, output)
    yield output

    def multiply_matrices(left, right, datatype):
        result = np.frombuffer(right, np.int64).reshape(2, 2)
        result[:] = np.frombuffer(left, np.int64).reshape(2, 2) @ result

    operation = MPI.Op.Create(multiply_matrices, commute=False)
    for call in (comm.Allreduce, comm.Scan):
        output = np.zeros((2, 2), np.int64)
        call(np.array([[rank, 1], [1, 0]]), output, operation)
        yield output
    operation.Free()

    for value in (0.1 * rank, np.float64(0.1 * rank), np.float32(rank), np.int8(rank), rank):
        yield comm.allreduce(value), comm.allreduce(value, MPI.MAX)
        yield comm.scan(value), comm.exscan(value)
    yield comm.allreduce(np.bool_(rank), MPI.LOR), comm.allreduce(np.complex128(rank, 1))
    yield comm.allreduce(rank if rank % 2 else np.float64(rank)), comm.allreduce(values)
    yield comm.allreduce((rank % 3, rank), MPI.MAXLOC), comm.allreduce((-rank, 0), MPI.MINLOC)
    yield MPI.MAX([1], [2]), MPI.MINLOC((1, "a"), (0, "b"))
    own_list = [rank]
    yield comm.allreduce(own_list, op=list.__iadd__), comm.scan(own_list), own_list
    yield comm.allreduce(rank, op=lambda left, right: (left, right))


def exercise_data_movement(comm):
    rank, size = comm.rank, comm.size
    counts = [peer % 3 for peer in range(size)]
    displacements = [3 * (size - 1 - peer) for peer in range(size)]
    table = np.arange(3.0 * size) + 100 * rank
    for root in range(size):
        is_root = rank == root
        row = table[:3].copy()
        comm.Bcast(row, root)
        yield row, comm.bcast({"root": rank}, root), comm.gather([rank], root)
        yield comm.scatter([str(peer) for peer in range(size)] if is_root else None, root)
        outputs = [table.copy() for _ in range(4)]
        comm.Gather(table[:3], outputs[0] if is_root else None, root)
        comm.Gather(MPI.IN_PLACE if is_root else table[:2], [outputs[1], 2, "d"], root)
        own_items = table[: counts[rank]]
        comm.Gatherv(own_items, [outputs[2], counts, displacements, MPI.DOUBLE], root)
        comm.Gatherv(own_items, (outputs[3], np.array(counts)), root=root)
        yield outputs
        rows = np.zeros((3, 3))
        comm.Scatter(table if is_root else None, rows[0], root)
        comm.Scatter(table, MPI.IN_PLACE if is_root else rows[1], root)
        comm.Scatterv([table, (counts, displacements)], rows[2, : counts[rank]], root)
        yield rows
    outputs = [table.copy() for _ in range(6)]
    comm.Allgather(table[:3], outputs[0])
    comm.Allgather(MPI.IN_PLACE, outputs[1])
    comm.Allgatherv(table[: counts[rank]], [outputs[2], counts, MPI.DOUBLE])
    comm.Alltoall(table, outputs[3])
    comm.Alltoall(MPI.IN_PLACE, outputs[4])
    comm.Alltoallv([table, counts, displacements, "d"], [outputs[5], [counts[rank]] * size])
    yield outputs, comm.allgather("x" * rank), comm.alltoall([(rank, i) for i in range(size)])
    sizes = [40_000 * (peer % 2) + peer for peer in range(size)]
    yield comm.allgather(bytes([rank]) * sizes[rank])
    yield comm.alltoall([bytes([rank]) * block_size for block_size in sizes])
    comm.Barrier()


def exercise_communicators(comm):
    rank, size = comm.rank, comm.size
    duplicate = comm.Dup()
    requests = [comm.isend("parent", rank), duplicate.isend("duplicate", rank)]
    yield duplicate.recv(source=rank), comm.recv(source=rank), MPI.Request.waitall(requests)
    yield isinstance(duplicate, MPI.Intracomm), duplicate == comm, MPI.COMM_SELF.allgather(rank)
    duplicate.Free()
    yield duplicate == MPI.COMM_NULL, comm.Split(MPI.UNDEFINED if rank else 0) == MPI.COMM_NULL
    grid = comm.Create_cart(MPI.Compute_dims(size, 2), periods=[True, False])
    shifts = [grid.Shift(axis, distance) for axis in (0, 1) for distance in (1, -2)]
    yield [[None if peer == MPI.PROC_NULL else peer for peer in pair] for pair in shifts]
    yield grid.Get_topo(), grid.Get_coords(size - 1), grid.Get_cart_rank([-1, 0]), grid.Dup().dims
    yield grid.Sub([False, True]).allgather(rank), grid.Sub([True, False]).topo
    yield [MPI.Compute_dims(count, axes) for count in range(1, 130) for axes in (2, 3, [0, 1, 0])]


def exercise_neighbors(comm):
    rank, size = comm.rank, comm.size
    right, left = (rank + 1) % size, (rank - 1) % size
    # Rank 0 also sends to every rank that is not its neighbour in the ring.
    sources, destinations = [left, *[0] * (rank > 1)], [right, *range(2, size * (rank == 0))]
    graph = comm.Create_dist_graph_adjacent(sources, destinations)
    weighted = comm.Create_dist_graph_adjacent([left], [right], [3], [4]).Dup()
    yield graph.Get_dist_neighbors(), weighted.Get_dist_neighbors(), weighted.degrees
    yield weighted.Get_dist_neighbors_count(), graph.topology == MPI.DIST_GRAPH
    grids = [comm.Create_cart([size], [is_periodic]) for is_periodic in (True, False)]
    for topology in (graph, *grids):
        in_count, out_count = topology.degrees
        values = np.arange(3.0 * out_count) + 100 * rank
        outputs = np.full((5, 3 * in_count), -1.0)
        topology.Neighbor_allgather(values[:3], outputs[0])
        topology.Ineighbor_alltoall(values, outputs[1]).Wait()
        topology.Neighbor_allgatherv(values[:2], [outputs[2], (2, 3)])
        request = topology.Neighbor_alltoallv_init([values, (1, 3)], [outputs[3], (1, 2)])
        request.Start()
        request.Wait()
        every_second = MPI.DOUBLE.Create_vector(2, 1, 2).Commit()
        topology.Neighbor_alltoallw(
            [values, [2] * out_count, range(0, 24 * out_count, 24), [MPI.DOUBLE] * out_count],
            [outputs[4], [1] * in_count, range(0, 24 * in_count, 24), [every_second] * in_count],
        )
        yield outputs, topology.neighbor_allgather(rank)
        yield topology.neighbor_alltoall([(rank, index) for index in range(out_count)])
    packed, unpacked = np.zeros(40, np.uint8), np.zeros(4)
    yield every_second.Pack(np.arange(6.0), packed, 4, comm)
    yield MPI.DOUBLE.Unpack(packed, 4, unpacked, comm), unpacked


def exercise_send_modes(comm):
    rank, size = comm.rank, comm.size
    right, left = (rank + 1) % size, (rank - 1) % size
    status = MPI.Status()
    values = np.arange(30_000.0) + rank
    for send in (comm.Ssend, comm.Bsend, comm.Issend, comm.Ibsend):
        output = np.zeros_like(values)
        request = comm.Irecv(output, left)
        send_request = send(values, right, tag=1) or MPI.REQUEST_NULL
        yield MPI.Request.Waitall([request, send_request]), output
    requests = [comm.Ssend_init(values, right, 2), comm.Bsend_init(values[:5], right, 3)]
    requests += [comm.Recv_init(output, left, 2), comm.Recv_init(np.zeros(5), left, 3)]
    values += 1
    MPI.Prequest.Startall(requests)
    yield MPI.Request.Waitall(requests), output.copy()

    # A synchronous send stays incomplete until its receive is posted.
    request = comm.issend("synchronous", right, 4)
    comm.probe(left, 4)
    comm.Barrier()
    yield request.Test()
    comm.Barrier()
    yield comm.recv(source=left, tag=4), request.wait()

    comm.bsend("first", right, 5)
    request = comm.Isend(values[:3], right, 5)
    first, second = comm.mprobe(left, 5), None
    while second is None:
        second = comm.Improbe(tag=5, status=status)
    second.Recv(output)
    yield describe_status(status), output, first.recv(), bool(first), request.Wait()

    request = comm.Isend([None, 0, "B"], right, 7)
    yield comm.recv(source=left, tag=7), request.Wait()

    request = comm.Irecv(output, left, 6)
    request.Cancel()
    request.Wait(status)
    yield status.Is_cancelled(), comm.improbe(tag=6)


def list_datatypes():
    column = MPI.DOUBLE.Create_vector(4, 1, 6)
    record = MPI.Datatype.Create_struct([1, 2, 1], [0, 8, 24], [MPI.INT, MPI.DOUBLE, MPI.SHORT])
    return [
        MPI.DOUBLE.Create_contiguous(3),
        MPI.DOUBLE.Create_contiguous(0),
        column,
        column.Create_resized(0, 8),
        column.Dup().Create_contiguous(2),
        MPI.INT.Create_resized(-4, 12).Create_vector(2, 2, 3),
        MPI.FLOAT.Create_hvector(3, 2, 20),
        MPI.DOUBLE.Create_vector(3, 2, -4),
        MPI.DOUBLE.Create_subarray([3, 4, 5], [2, 2, 3], [1, 0, 2]),
        MPI.DOUBLE.Create_subarray([3, 4], [2, 3], [1, 0], order=MPI.ORDER_F),
        MPI.DOUBLE.Create_subarray([4, 5], [1, 5], [2, 0]),
        MPI.DOUBLE.Create_indexed([2, 0, 3], [7, 30, 1]),
        MPI.SHORT.Create_hindexed([2, 4], [16, 2]),
        column.Create_indexed_block(1, [1, 0]),
        MPI.INT.Create_hindexed_block(2, [0, 24, 12]),
        record,
        record.Create_vector(2, 1, 2),
        *(MPI.DOUBLE_INT, MPI.SHORT_INT, MPI.TWOINT, MPI.LONG_DOUBLE_INT),
    ]


def exercise_datatypes(comm):
    from mpi4py.util import dtlib

    rank, size = comm.rank, comm.size
    right, left = (rank + 1) % size, (rank - 1) % size
    status = MPI.Status()
    data = np.random.default_rng(rank).integers(1, 256, 8192, np.uint8)
    for datatype in list_datatypes():
        datatype.Commit()
        yield datatype.size, datatype.Get_extent(), datatype.Get_true_extent(), datatype.ub
        packed, whole, partial, persistent = np.zeros((4, 8192), np.uint8)
        message = [data[128:], (2, 1) if datatype.extent else 2, datatype]
        comm.Sendrecv(message, right, 0, [packed, MPI.BYTE], left, 0)
        comm.Sendrecv(message, right, 0, [whole[128:], 2, datatype], left, 0, status)
        request = comm.Irecv([partial[128:], 3, datatype], left)
        comm.Send([data[128:], 1, datatype], right)
        request.Wait()
        requests = [comm.Recv_init([persistent[128:], 2, datatype], left)]
        requests.append(comm.Send_init(message, right))
        data += 1
        MPI.Prequest.Startall(requests)
        MPI.Request.Waitall(requests)
        comm.Bcast([data[128:], 2, datatype], size - 1)
        yield packed, whole, partial, persistent, status.Get_count(datatype), data.copy()
        datatype.free()
        yield datatype == MPI.DATATYPE_NULL, bool(datatype)

    matrix = np.arange(8.0 * size).reshape(4, 2 * size) + 100 * rank
    column = MPI.DOUBLE.Create_vector(4, 1, 2 * size).Create_resized(0, 8).Commit()
    outputs = np.zeros((5, *matrix.shape))
    # MPI takes only the address of a buffer, so the datatype may reach beyond the slice.
    comm.Sendrecv([matrix[0, 1:], 1, column], right, 0, [outputs[0, 0, :1], 1, column], left)
    comm.Gather(matrix[:, :2].copy(), [outputs[1], 2, column])
    comm.Scatterv([matrix, [1] * size, range(0, 2 * size, 2), column], outputs[2].ravel()[:4])
    comm.Alltoall([matrix, 2, column], outputs[3])
    blocks = [MPI.DOUBLE.Create_subarray(matrix.shape, [4, 2], [0, 2 * i]) for i in range(size)]
    rows = ([8] * size, [64 * peer for peer in range(size)])
    comm.Alltoallw([matrix, [t.Commit() for t in blocks]], [outputs[4], rows, [MPI.DOUBLE] * size])
    comm.Alltoallw(MPI.IN_PLACE, [matrix, [1] * size, [0] * size, blocks])
    yield outputs, matrix

    for name, typechar in (("DOUBLE", "d"), ("FLOAT", "f"), ("INT", "i"), ("SHORT", "h")):
        datatype = getattr(MPI, f"{name}_INT")
        for count, operation in ((3, MPI.MAXLOC), (3, MPI.MINLOC), (20_000, MPI.MAXLOC)):
            pairs, result = np.zeros((2, count), dtlib.to_numpy_dtype(datatype))
            pairs["f0"], pairs["f1"] = (np.arange(count) + rank) % 3, -rank
            comm.Allreduce([pairs, datatype], [result, datatype], operation)
            comm.Scan(MPI.IN_PLACE, [pairs, datatype], operation)
            yield (
                result["f0"],
                result["f1"],
                pairs["f0"],
                pairs["f1"],
                pairs["f0"].dtype == typechar,
            )

    dtype = np.dtype([("count", "i1"), ("position", "f8", (2,))], align=True)

    def add_records(left_buffer, right_buffer, datatype):
        for field in dtype.names:
            np.frombuffer(right_buffer, dtype)[field] += np.frombuffer(left_buffer, dtype)[field]

    records, datatype = np.ones(3, dtype), dtlib.from_numpy_dtype(dtype).Commit()
    comm.Allreduce(MPI.IN_PLACE, [records, datatype], MPI.Op.Create(add_records, True))
    MPI.MAX.Reduce_local(np.arange(4.0), matrix.ravel()[:4])
    yield records["count"], records["position"], matrix, MPI.Datatype.fromcode("f").typestr


def exercise_nonblocking_collectives(comm):
    rank, size = comm.rank, comm.size
    values, counts = np.arange(2.0 * size) + rank, [2] * size
    calls = [
        ("Allreduce", [values], {"op": MPI.MAX}),
        ("Reduce", [values], {"root": size - 1}),
        ("Scan", [values], {}),
        ("Gather", [values[:2]], {}),
        ("Allgather", [values[:2]], {}),
        ("Allgatherv", [values[:2]], {}),
        ("Alltoall", [values], {}),
        ("Alltoallv", [[values, counts]], {}),
    ]
    outputs = np.zeros((len(calls) + 4, 2 * size))
    calls = [
        (name, [*args, row], kwargs)
        for (name, args, kwargs), row in zip(calls, outputs, strict=False)
    ]
    calls += [
        ("Scatter", [values, outputs[-1, :2]], {}),
        ("Reduce_scatter", [values, outputs[-2, :2]], {}),
        ("Reduce_scatter_block", [[values, 2, "d"], outputs[-3, :2]], {}),
        ("Bcast", [outputs[-4] if rank else values], {}),
        ("Barrier", [], {}),
    ]
    requests = [getattr(comm, f"I{name.lower()}")(*args, **kwargs) for name, args, kwargs in calls]
    yield comm.allreduce(rank)
    while MPI.Request.Waitany(requests[::-1]) != MPI.UNDEFINED:
        pass
    yield outputs.copy()
    requests = [getattr(comm, f"{name}_init")(*args, **kwargs) for name, args, kwargs in calls]
    for _ in range(2):
        values += 1
        MPI.Prequest.Startall(requests)
        MPI.Request.Waitall(requests)
        yield outputs.copy()

    # The reduction must advance inside the last rank's Recv, and must not block the others' start.
    large = np.arange(50_000.0) * rank
    if rank == 0 and size > 1:
        comm.recv(source=size - 1, tag=1)
    request = comm.Iallreduce(MPI.IN_PLACE, large)
    if rank == size - 1 and size > 1:
        comm.send(None, 0, tag=1)
        comm.recv(source=0, tag=2)
    request.Wait()
    if rank == 0 and size > 1:
        comm.send(None, size - 1, tag=2)
    yield large

    # A sparse exchange by nonblocking consensus.
    sends = [comm.issend(rank, peer, 3) for peer in range(0, size, 2)]
    barrier, received = None, []
    while barrier is None or not barrier.Test():
        if comm.iprobe(tag=3):
            received.append(comm.recv(tag=3))
        if barrier is None and MPI.Request.Testall(sends):
            barrier = comm.Ibarrier()
    duplicate, request = comm.Idup()
    request.Wait()
    request = duplicate.Iallreduce(MPI.IN_PLACE, values)
    duplicate.Free()
    yield sorted(received), request.Wait(), values


def exercise_groups(comm):
    rank, size = comm.rank, comm.size
    group = comm.Get_group()
    even, last = group.Range_incl([(0, size - 1, 2)]), group.Incl([size - 1])
    reverse = group.Range_incl([(size - 1, 0, -1)])
    for subgroup in (
        even,
        reverse,
        group.Excl([0]),
        group.Range_excl([(0, size - 1, 3)]),
        MPI.Group.Union(last, even),
        MPI.Group.Intersection(reverse, even),
        MPI.Group.Difference(reverse, last),
        MPI.GROUP_EMPTY,
    ):
        yield subgroup.size, subgroup.rank, subgroup.Compare(group), subgroup.Translate_ranks()
        yield group.Translate_ranks([0, MPI.PROC_NULL, size - 1], subgroup)
        created = [comm.Create(subgroup)]
        if subgroup.rank != MPI.UNDEFINED:
            created += [comm.Create_group(subgroup, tag=4), comm.Create_group(subgroup, tag=4)]
        yield [item.allgather(rank) if item else item == MPI.COMM_NULL for item in created]
        yield [(item.Compare(comm), item.group.Compare(subgroup)) for item in created if item]
    yield comm.Create(even if rank % 2 == 0 else MPI.Group.Difference(group, even)).allgather(rank)
    even.Free()
    yield even == MPI.GROUP_NULL, bool(group), comm.is_topo, comm.topology == MPI.UNDEFINED


def exercise_argument_forms(comm):
    rank, size = comm.rank, comm.size
    for color, key in [(np.bool_(rank == 0), 0), (rank / 2, -rank / 1)]:
        yield comm.Split(color, key).allgather(rank)
    values, table = np.arange(3.0) + rank, np.arange(size) + 10 * rank
    comm.Allreduce([MPI.IN_PLACE, MPI.DOUBLE], values)
    comm.Allgather([MPI.IN_PLACE, 0, MPI.DATATYPE_NULL], table)
    flags = np.array([rank == 0, False], np.int32)
    comm.Allreduce(MPI.IN_PLACE, [flags, MPI.LOGICAL], MPI.LOR)
    yield values, table, flags
    for constant in (MPI.SUM, MPI.MAXLOC, MPI.IN_PLACE):
        yield copy.deepcopy(constant) is constant, comm.bcast(constant) is constant


def exercise_float_ranks(comm):
    """mpi4py truncates them, and programs that compute a rank with `/` rely on it."""
    right, left = (comm.rank + 1) % comm.size + 0.5, np.float64((comm.rank - 1) % comm.size)
    values, output = np.full(1, comm.rank), np.zeros(1, int)
    request = comm.Irecv(output, left, 2.5)
    comm.Ssend(values, right, 2.0)
    request.Wait()
    request = comm.isend(comm.rank, right, 3.0)
    yield output, comm.probe(left, 3.5), comm.recv(source=left, tag=3.0), request.wait()
    root, gathered = (comm.size - 1) / 2, np.zeros(comm.size, int)
    comm.Gather(values, gathered, root)
    comm.Bcast(gathered, root)
    yield gathered, comm.scatter(range(comm.size), root), comm.reduce(comm.rank, root=root)
    grid = comm.Create_cart([comm.size], [True])
    yield grid.Shift(0.0, 1.5), grid.Get_coords(root)


def exercise_random_traffic(comm):
    """Post the sends and receives of a seeded list of messages in a different order per rank."""
    shared, own = random.Random(1), random.Random(comm.rank)
    lengths = [0, 1, 100, 2048, 4090, 16_384, 16_385, 200_000]
    messages = [
        (tag, shared.randrange(comm.size), shared.randrange(comm.size), shared.choice(lengths))
        for tag in range(60)
    ]
    own.shuffle(messages)
    outputs, requests = {}, []
    for tag, source, destination, length in messages:
        if source == comm.rank:
            requests.append(comm.Isend(np.arange(length) * tag, destination, tag))
        comm.Iprobe(tag=1000)
        if destination == comm.rank:
            outputs[tag] = np.zeros(length + 1, np.int64)
            requests.append(comm.Irecv(outputs[tag], own.choice([source, MPI.ANY_SOURCE]), tag))
    MPI.Request.Waitall(requests)
    yield [outputs[tag] for tag in sorted(outputs)]


def normalize(value):
    """Return a value that compares equal only for equal types and bits."""
    if isinstance(value, (np.ndarray, np.generic)):
        return type(value).__name__, value.dtype.str, value.shape, value.tobytes()
    if isinstance(value, (list, tuple)):
        return type(value).__name__, [normalize(item) for item in value]
    return type(value).__name__, value


world = MPI.COMM_WORLD
MPI.Attach_buffer(bytearray(1 << 22))
exercises = [function for name, function in globals().items() if name.startswith("exercise_")]
for comm in (world, world.Split(world.rank == 1, (-world.rank) % 3)):
    for exercise in exercises:
        for value in exercise(comm):
            text = repr(normalize(value))
            write_result(exercise.__name__, zlib.crc32(text.encode()), text[:300])
        comm.barrier()
MPI.Detach_buffer()
