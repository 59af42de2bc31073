"""Random mpi4py programs. A seed and a step determine the calls, and all data is integer.

The state holds communicators and datatypes, which steps create, use, replace and free. Each call's
inputs depend on a digest of all earlier results, so one wrong byte changes everything after it.
"""

import pickle
import random
import sys
import zlib
from pathlib import Path

import numpy as np

CALLS_PER_STEP = 8
SLOT_COUNT = 4


def create_datatype(mpi, shared, depth):
    """Return a type of int64 elements, whose items do not overlap."""
    if not depth:
        return mpi.INT64_T.Dup()
    inner = create_datatype(mpi, shared, depth - 1)
    count, length, gap = shared.randint(1, 3), shared.randint(1, 3), shared.randint(0, 2)
    lengths = [length, *(shared.randint(0, 2) for _ in range(count))]
    starts = shared.sample(range(0, 20, 4), len(lengths))
    order = shared.choice([mpi.ORDER_C, mpi.ORDER_F])
    outer = shared.choice(
        [
            lambda: inner.Create_contiguous(count),
            lambda: inner.Create_vector(count, length, length + gap),
            lambda: inner.Create_hvector(count, length, length * inner.extent + 8 * gap),
            lambda: inner.Create_indexed(lengths, starts),
            lambda: inner.Create_indexed_block(length, starts),
            lambda: inner.Create_subarray([count + gap, 4], [count, length], [gap, 1], order),
            lambda: inner.Create_resized(inner.lb, inner.extent + 8 * gap),
            lambda: mpi.Datatype.Create_struct(
                [1, 1], [inner.extent + 8 * gap, 0], [inner, inner.Dup()]
            ),
        ]
    )()
    inner.Free()
    return outer.Commit()


def create_communicator(mpi, parent, shared):
    """Every rank of the world draws the same numbers, whatever the size of its `parent`."""
    kind, seed = shared.randrange(7), shared.random()
    if parent == mpi.COMM_NULL:
        return mpi.COMM_NULL
    members = random.Random(seed)
    ranks = members.sample(range(parent.size), members.randint(1, parent.size))
    colors = [members.choice([0, 0, 1, 1, 7, mpi.UNDEFINED]) for _ in range(parent.size)]
    if kind <= 1:
        return parent.Split(colors[parent.rank], -parent.rank // 2)
    if kind == 2:
        return parent.Dup()
    if kind == 3:
        return parent.Create(parent.Get_group().Incl(ranks))
    if kind == 4 and parent.rank in ranks:
        return parent.Create_group(parent.Get_group().Incl(ranks))
    if kind == 4:
        return mpi.COMM_NULL
    grid = parent.Create_cart(mpi.Compute_dims(parent.size, 2), periods=[True, False])
    return grid if kind == 5 else grid.Sub([True, False])


class Call:
    """One random call. `shared` gives the same numbers on all ranks of `comm`."""

    def __init__(self, mpi, comm, datatype, shared, digest):
        self.mpi, self.comm, self.datatype, self.shared = mpi, comm, datatype, shared
        self.generator = np.random.default_rng(digest)
        self.root = shared.randrange(comm.size)
        self.count = shared.choice([0, 1, 2, 5, 1 + 40_000 // datatype.extent])
        self.arrays = []

    def create_array(self, length):
        self.arrays.append(self.generator.integers(-9, 9, length))
        return self.arrays[-1]

    def create_buffer(self, block_count=1):
        """Return either the datatype or as many plain elements."""
        datatype = self.datatype
        if self.generator.random() < 0.5:
            count = self.count * datatype.size // 8
            return [self.create_array(block_count * count), count, self.mpi.INT64_T]
        length = (block_count * self.count * datatype.extent + datatype.true_ub) // 8
        return [self.create_array(length), self.count, datatype]

    def create_vector_buffer(self, counts):
        datatype, stride = self.datatype, max(counts) + 1
        starts = (self.generator.permutation(len(counts)) * stride).tolist()
        length = (len(counts) * stride * datatype.extent + datatype.true_ub) // 8
        return [self.create_array(length), counts, starts, datatype]

    def call_collective(self, name, *args, **kwargs):
        if self.shared.random() < 0.5:
            return [getattr(self.comm, f"I{name.lower()}")(*args, **kwargs)]
        getattr(self.comm, name)(*args, **kwargs)
        return []

    def start_reduction(self):
        mpi, shared, size = self.mpi, self.shared, self.comm.size
        name = shared.choice(["Allreduce", "Reduce", "Scan", "Reduce_scatter_block"])
        keywords = {"op": shared.choice([mpi.SUM, mpi.PROD, mpi.MAX, mpi.MIN, mpi.BXOR])}
        if name == "Reduce":
            keywords["root"] = self.root
        send_count = self.count * (size if name == "Reduce_scatter_block" else 1)
        values, output = self.create_array(send_count), self.create_array(self.count)
        if name in ("Allreduce", "Scan") and shared.random() < 0.5:
            values = mpi.IN_PLACE
        return self.call_collective(name, values, output, **keywords)

    def start_movement(self):
        size = self.comm.size
        name, block_counts = self.shared.choice(
            [
                ("Bcast", [1]),
                ("Gather", [1, size]),
                ("Scatter", [size, 1]),
                ("Allgather", [1, size]),
                ("Alltoall", [size, size]),
            ]
        )
        keywords = {} if name.startswith("All") else {"root": self.root}
        return self.call_collective(name, *map(self.create_buffer, block_counts), **keywords)

    def start_vector_movement(self):
        rank, size = self.comm.rank, self.comm.size
        counts = np.reshape(self.shared.choices([0, 1, self.count], k=size * size), (size, size))
        name = self.shared.choice(["Gatherv", "Scatterv", "Allgatherv", "Alltoallv", "Alltoallw"])
        if name.startswith("Alltoall"):
            buffers = [
                self.create_vector_buffer(c.tolist()) for c in (counts[rank], counts[:, rank])
            ]
            if name == "Alltoallw":
                buffers = [
                    [
                        array,
                        lengths,
                        [start * datatype.extent for start in starts],
                        [datatype] * size,
                    ]
                    for array, lengths, starts, datatype in buffers
                ]
            return self.call_collective(name, *buffers)
        self.count = int(counts[0, rank])
        buffers = [self.create_buffer(), self.create_vector_buffer(counts[0].tolist())]
        keywords = {} if name == "Allgatherv" else {"root": self.root}
        return self.call_collective(name, *buffers[:: -1 if name == "Scatterv" else 1], **keywords)

    def start_shift(self):
        comm, shared, mpi = self.comm, self.shared, self.mpi
        dest, source = (comm.rank + self.root) % comm.size, (comm.rank - self.root) % comm.size
        tag, mode = shared.randrange(30_000), shared.randrange(5)
        source = shared.choice([source, mpi.ANY_SOURCE])
        message, output = self.create_buffer(), self.create_buffer()
        if mode == 0:
            comm.Sendrecv(message, dest, tag, output, source, tag)
        elif mode == 1:
            comm.Sendrecv_replace(output, dest, tag, source, tag)
        elif mode == 2:
            requests = [comm.Send_init(message, dest, tag), comm.Recv_init(output, source, tag)]
            mpi.Prequest.Startall(requests)
            return requests
        else:
            send = comm.Isend if mode == 3 else comm.Issend
            return [send(message, dest, tag), comm.Irecv(output, source, tag)]
        return []

    def start_object_call(self):
        comm, value = self.comm, int(self.generator.integers(100))
        result = self.shared.choice(
            [
                lambda: comm.allgather(value),
                lambda: comm.alltoall([value + peer for peer in range(comm.size)]),
                lambda: comm.allreduce((value % 3, comm.rank), self.mpi.MAXLOC),
                lambda: comm.scan([value]),
                lambda: [comm.scatter(comm.gather(value, self.root), self.root)],
            ]
        )()
        self.arrays.append(np.array(result))
        return []


def create_state(mpi):
    return {
        "digest": mpi.COMM_WORLD.rank,
        "comms": [mpi.COMM_WORLD, *(mpi.COMM_WORLD.Dup() for _ in range(SLOT_COUNT - 1))],
        "datatypes": [mpi.INT64_T, *(mpi.INT64_T.Dup() for _ in range(SLOT_COUNT - 1))],
    }


def advance(mpi, state, seed, step):
    """Return the name and the digest of each call. All of a step's requests are open at once."""
    shared = random.Random(f"{seed} {step}")
    comms, datatypes = state["comms"], state["datatypes"]
    index, parent_index = shared.randrange(1, SLOT_COUNT), shared.choice([0, 0, 0, 1, 2])
    replaced = [comms[index], datatypes[index]]
    comms[index] = create_communicator(mpi, comms[parent_index], shared)
    datatypes[index] = create_datatype(mpi, shared, shared.randint(1, 2))
    for handle in replaced:
        handle.free()

    methods = [method for name, method in vars(Call).items() if name.startswith("start_")]
    calls, requests = [], []
    for call_index in range(CALLS_PER_STEP):
        comm, datatype, method = map(shared.choice, (comms, datatypes, methods))
        call_random = random.Random(shared.random())
        if comm != mpi.COMM_NULL:
            call = Call(mpi, comm, datatype, call_random, [state["digest"], call_index])
            requests += method(call)
            calls.append((method.__name__, call))
    complete = shared.choice([mpi.Request.Waitall, mpi.Request.Testall, mpi.Request.Waitsome])
    while complete(requests) not in (True, None):
        pass
    results = []
    for name, call in calls:
        state["digest"] = zlib.crc32(b"".join(call.arrays), state["digest"])
        results.append((seed, step, name, state["digest"]))
    return results


def run_programs(seed_count, step_count=10):
    from mpi4py import MPI

    results = []
    for seed in range(seed_count):
        state = create_state(MPI)
        for step in range(step_count):
            results += advance(MPI, state, seed, step)
    return results


if __name__ == "__main__":
    from mpi4py import MPI

    results = run_programs(int(sys.argv[2]))
    Path(sys.argv[1], str(MPI.COMM_WORLD.rank)).write_bytes(pickle.dumps(results))
