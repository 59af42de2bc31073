"""An mpi4py program that returns everything it receives. It runs on both implementations.

Floating-point inputs are small integers, so that sums do not depend on the order of operations.
"""

import pickle
import random
import sys
from array import array
from pathlib import Path

import numpy as np


def describe_status(status):
    return status.Get_source(), status.Get_tag(), status.Get_count()


def exercise_point_to_point(mpi, comm):
    rank, size = comm.Get_rank(), comm.Get_size()
    right, left = (rank + 1) % size, (rank - 1) % size
    status = mpi.Status()
    values = np.arange(12.0) + 100 * rank
    for specification in (
        values,
        [values, mpi.DOUBLE],
        [values, 5],
        [values, 5, "d"],
        [values, (4, 3), mpi.DOUBLE],
        [values, 4, 3, mpi.DOUBLE],
        [values, (None, 2), mpi.DOUBLE],
        [values, 16, mpi.BYTE],
        [None, 0, mpi.DOUBLE],
        values[:0],
        values.reshape(3, 4).T,
        values[:6].astype(complex),
        np.array(rank + 0.5),
        array("d", [rank, 2]),
        bytes([rank]) * 8,
    ):
        output = np.zeros(14)
        comm.Sendrecv(specification, right, 3, [output, mpi.BYTE], left, 3, status)
        yield output, describe_status(status), status.Get_count(mpi.DOUBLE)

    comm.Sendrecv_replace(values, dest=right, sendtag=1, source=left, recvtag=1)
    yield values.copy(), comm.sendrecv({"rank": rank}, dest=right, source=left)
    comm.Send(values, mpi.PROC_NULL)
    comm.Recv(values, mpi.PROC_NULL, status=status)
    yield status.source == mpi.PROC_NULL, status.count, comm.recv(source=mpi.PROC_NULL)

    sends = [comm.isend((rank, tag), right, tag) for tag in (5, 6, 7, 5)]
    yield comm.recv(source=left, tag=7), comm.recv(tag=6), comm.recv(source=left, status=status)
    yield status.tag, comm.irecv(source=left, tag=5).wait(), mpi.Request.waitall(sends)

    request = comm.Isend(values[: rank + 1], right, tag=9)
    comm.Probe(mpi.ANY_SOURCE, 9, status)
    output = np.zeros(status.Get_count(mpi.DOUBLE))
    while not comm.Iprobe(left, 9):
        pass
    comm.Recv(output, status.Get_source(), status.Get_tag())
    while not request.Test():
        pass
    yield output, comm.iprobe(tag=77), bool(request), request == mpi.REQUEST_NULL

    output = np.zeros(12)
    persistent = [comm.Recv_init(output, left, 2), comm.Send_init(values, right, 2)]
    for _ in range(3):
        values += 1
        mpi.Prequest.Startall(persistent)
        statuses = []
        mpi.Request.Waitall(persistent, statuses)
        yield output.copy(), describe_status(statuses[0]), bool(persistent[0])
    for request in persistent:
        request.Free()

    for complete in (
        lambda requests: mpi.Request.Waitany(requests) == mpi.UNDEFINED,
        lambda requests: mpi.Request.Testany(requests) == (mpi.UNDEFINED, True),
        lambda requests: mpi.Request.Waitsome(requests) is None,
        lambda requests: mpi.Request.Testsome(requests) is None,
        mpi.Request.Testall,
    ):
        output = np.zeros((size, 1))
        requests = [comm.Irecv(output[peer], peer, 4) for peer in range(size)]
        requests += [comm.Isend(values[peer : peer + 1], peer, 4) for peer in range(size)]
        while not complete(requests):
            pass
        yield output, any(requests)


def exercise_reductions(mpi, comm):
    rank, size = comm.rank, comm.size
    arithmetic, bitwise = [mpi.SUM, mpi.PROD], [mpi.BAND, mpi.BOR, mpi.BXOR]
    ordering, logical = [mpi.MAX, mpi.MIN], [mpi.LAND, mpi.LOR, mpi.LXOR]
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
    comm.Allreduce(mpi.IN_PLACE, values)
    yield values
    values = np.arange(2.0 * size) * (rank + 1)
    for call in (comm.Allreduce, comm.Scan, comm.Exscan):
        output, in_place = np.zeros_like(values), values.copy()
        call(values, output)
        call(mpi.IN_PLACE, in_place, op=mpi.MAX)
        yield (output, in_place) if rank or call != comm.Exscan else None
    for root in range(size):
        output = values.copy()
        comm.Reduce(values, output if rank == root else None, root=root)
        comm.Reduce(mpi.IN_PLACE if rank == root else output, output, mpi.MIN, root)
        yield output, comm.reduce(f"<{rank}>", root=root)
    output = np.zeros(2)
    comm.Reduce_scatter_block(values, output)
    yield output

    def multiply_matrices(left, right, datatype):
        result = np.frombuffer(right, np.int64).reshape(2, 2)
        result[:] = np.frombuffer(left, np.int64).reshape(2, 2) @ result

    operation = mpi.Op.Create(multiply_matrices, commute=False)
    for call in (comm.Allreduce, comm.Scan):
        output = np.zeros((2, 2), np.int64)
        call(np.array([[rank, 1], [1, 0]]), output, operation)
        yield output
    operation.Free()

    for value in (0.1 * rank, np.float64(0.1 * rank), np.float32(rank), np.int8(rank), rank):
        yield comm.allreduce(value), comm.allreduce(value, mpi.MAX)
        yield comm.scan(value), comm.exscan(value)
    yield comm.allreduce(np.bool_(rank), mpi.LOR), comm.allreduce(np.complex128(rank, 1))
    yield comm.allreduce(rank if rank % 2 else np.float64(rank)), comm.allreduce(values)
    yield comm.allreduce((rank % 3, rank), mpi.MAXLOC), comm.allreduce((-rank, 0), mpi.MINLOC)
    own_list = [rank]
    yield comm.allreduce(own_list, op=list.__iadd__), comm.scan(own_list), own_list
    yield comm.allreduce(rank, op=lambda left, right: (left, right))


def exercise_data_movement(mpi, comm):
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
        comm.Gather(mpi.IN_PLACE if is_root else table[:2], [outputs[1], 2, "d"], root)
        own_items = table[: counts[rank]]
        comm.Gatherv(own_items, [outputs[2], counts, displacements, mpi.DOUBLE], root)
        comm.Gatherv(own_items, (outputs[3], np.array(counts)), root=root)
        yield outputs
        rows = np.zeros((3, 3))
        comm.Scatter(table if is_root else None, rows[0], root)
        comm.Scatter(table, mpi.IN_PLACE if is_root else rows[1], root)
        comm.Scatterv([table, (counts, displacements)], rows[2, : counts[rank]], root)
        yield rows
    outputs = [table.copy() for _ in range(6)]
    comm.Allgather(table[:3], outputs[0])
    comm.Allgather(mpi.IN_PLACE, outputs[1])
    comm.Allgatherv(table[: counts[rank]], [outputs[2], counts, mpi.DOUBLE])
    comm.Alltoall(table, outputs[3])
    comm.Alltoall(mpi.IN_PLACE, outputs[4])
    comm.Alltoallv([table, counts, displacements, "d"], [outputs[5], [counts[rank]] * size])
    yield outputs, comm.allgather("x" * rank), comm.alltoall([(rank, i) for i in range(size)])
    sizes = [40_000 * (peer % 2) + peer for peer in range(size)]
    yield comm.allgather(bytes([rank]) * sizes[rank])
    yield comm.alltoall([bytes([rank]) * block_size for block_size in sizes])
    comm.Barrier()


def exercise_communicators(mpi, comm):
    rank, size = comm.rank, comm.size
    duplicate = comm.Dup()
    requests = [comm.isend("parent", rank), duplicate.isend("duplicate", rank)]
    yield duplicate.recv(source=rank), comm.recv(source=rank), mpi.Request.waitall(requests)
    yield isinstance(duplicate, mpi.Intracomm), duplicate == comm, mpi.COMM_SELF.allgather(rank)
    duplicate.Free()
    yield duplicate == mpi.COMM_NULL, comm.Split(mpi.UNDEFINED if rank else 0) == mpi.COMM_NULL
    grid = comm.Create_cart(mpi.Compute_dims(size, 2), periods=[True, False])
    shifts = [grid.Shift(axis, distance) for axis in (0, 1) for distance in (1, -2)]
    yield [[None if peer == mpi.PROC_NULL else peer for peer in pair] for pair in shifts]
    yield grid.Get_topo(), grid.Get_coords(size - 1), grid.Get_cart_rank([-1, 0]), grid.Dup().dims
    yield grid.Sub([False, True]).allgather(rank), grid.Sub([True, False]).topo
    yield [mpi.Compute_dims(count, axes) for count in range(1, 130) for axes in (2, 3, [0, 1, 0])]


def exercise_random_traffic(mpi, comm):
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
            requests.append(comm.Irecv(outputs[tag], own.choice([source, mpi.ANY_SOURCE]), tag))
    mpi.Request.Waitall(requests)
    yield [outputs[tag] for tag in sorted(outputs)]


def normalize(value):
    """Return a value that compares equal only for equal types and bits."""
    if isinstance(value, (np.ndarray, np.generic)):
        return type(value).__name__, value.dtype.str, value.shape, value.tobytes()
    if isinstance(value, (list, tuple)):
        return type(value).__name__, [normalize(item) for item in value]
    return type(value).__name__, value


def run_program():
    from mpi4py import MPI

    world = MPI.COMM_WORLD
    comms = {"world": world, "split": world.Split(world.rank == 1, (-world.rank) % 3)}
    results = {}
    for name, comm in comms.items():
        for exercise in (
            exercise_point_to_point,
            exercise_reductions,
            exercise_data_movement,
            exercise_communicators,
            exercise_random_traffic,
        ):
            for index, value in enumerate(exercise(MPI, comm)):
                results[name, exercise.__name__, index] = normalize(value)
            comm.barrier()
    return results


if __name__ == "__main__":
    from mpi4py import MPI

    Path(sys.argv[1], str(MPI.COMM_WORLD.rank)).write_bytes(pickle.dumps(run_program()))
