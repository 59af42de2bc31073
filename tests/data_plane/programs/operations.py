"""Prints a digest of each result of many calls, for a comparison with a real MPI library."""

import hashlib

import numpy as np
from mpi4py import MPI

world = MPI.COMM_WORLD
generator = np.random.default_rng(world.rank)
# Two doubles with a gap after each. An array has 4 doubles for each item.
STRIDED = MPI.DOUBLE.Create_vector(2, 1, 2).Create_resized(0, 32).Commit()
UNEVEN = MPI.DOUBLE.Create_indexed([1, 2], [3, 0]).Commit()
INTEGER_OPERATIONS = "SUM PROD MAX MIN LAND LOR LXOR BAND BOR BXOR"
OPERATIONS = {
    **dict.fromkeys(("i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8"), INTEGER_OPERATIONS),
    **dict.fromkeys(("f4", "f8", "g"), "SUM PROD MAX MIN"),
    **dict.fromkeys(("c8", "c16", "G"), "SUM PROD"),
    "?": "LAND LOR LXOR",
}
PAIRS = {"FLOAT_INT": "f4", "DOUBLE_INT": "f8", "LONG_INT": "i8", "SHORT_INT": "i2"}
PAIRS |= {"TWOINT": "i4", "LONG_DOUBLE_INT": "g"}


def print_result(label, array):
    has_padding = array.dtype.char in "gG" or array.dtype.names
    data = repr(array.tolist()).encode() if has_padding else array.tobytes()
    print(label, hashlib.sha256(data).hexdigest()[:16])


def create_values(count, dtype="f8"):
    dtype = np.dtype(dtype)
    if dtype.kind in "iub":
        values = generator.integers(-(2**62), 2**62, count) * generator.integers(0, 2, count)
        return values.astype(dtype)
    values = generator.normal(size=count) * 10.0 ** generator.integers(-3, 4, count)
    if dtype.kind == "c":
        values = values + 1j * generator.normal(size=count)
    return values.astype(dtype) / dtype.type(3)


def run_forms(comm, name, label, output, *arguments):
    """Run the blocking and the nonblocking routine on equal buffers."""
    original = output.copy()
    getattr(comm, name)(*arguments)
    is_defined = not (name == "Exscan" and comm.rank == 0)
    print_result(f"{name} {label}", output if is_defined else original)
    output[...] = original
    getattr(comm, f"I{name.lower()}")(*arguments).Wait()
    print_result(f"I{name} {label}", output if is_defined else original)


def reduce_values(comm, label, values, operation, datatype=None):
    def describe(array):
        return array if datatype is None else [array, datatype]

    for name in ("Allreduce", "Scan", "Exscan"):
        output = np.zeros_like(values)
        run_forms(comm, name, label, output, describe(values), describe(output), operation)
        output = values.copy()
        run_forms(comm, name, label, output, MPI.IN_PLACE, describe(output), operation)
    for root in {0, comm.size // 2, comm.size - 1}:
        output = values.copy()
        source = MPI.IN_PLACE if comm.rank == root == 0 else describe(values)
        run_forms(comm, "Reduce", label, output, source, describe(output), operation, root)


def add_with_bias(source, target, datatype):
    left, right = np.frombuffer(source), np.frombuffer(target)
    step = 2 if datatype == STRIDED else 1
    right[::step] = 0.3 * left[::step] + right[::step]


def run_reductions(comm):
    for dtype, names in OPERATIONS.items():
        for name in names.split():
            values = create_values(9, dtype)
            output = np.zeros_like(values)
            comm.Allreduce(values, output, getattr(MPI, name))
            print_result(f"{dtype} {name}", output)
    for name, dtype in PAIRS.items():
        values = np.zeros(9, np.dtype([("value", dtype), ("index", "i4")], align=True))
        values["value"], values["index"] = generator.integers(0, 3, (2, 9))
        for operation in (MPI.MAXLOC, MPI.MINLOC):
            output = np.zeros_like(values)
            comm.Allreduce([values, getattr(MPI, name)], [output, getattr(MPI, name)], operation)
            print_result(name, output)
    for count in (0, 3, 100_003):
        reduce_values(comm, f"sum {count}", create_values(count), MPI.SUM)
        reduce_values(comm, f"integers {count}", create_values(count, "i4"), MPI.SUM)
    reduce_values(comm, "nan", generator.choice([np.nan, 0.0, -0.0, 1.0], 50), MPI.MAX)
    for count, dtype in ((5, "f8"), (5, "c8"), (20_000, "f4"), (100_003, "f8")):
        values = create_values(count, dtype)
        values[-2] = np.copysign(np.nan, comm.rank % 2 - 0.5)  # Each rank keeps its own sign.
        for source in (values, MPI.IN_PLACE):
            output = values.copy()
            run_forms(comm, "Allreduce", f"sum of NaNs {count}", output, source, output)
    for is_commutative in (True, False):
        operation = MPI.Op.Create(add_with_bias, is_commutative)
        reduce_values(comm, "user", create_values(12), operation)
        reduce_values(comm, "user strided", create_values(12), operation, STRIDED)
        operation.Free()
    for count in (5, 70_000):
        counts = [count * (rank % 3) for rank in range(comm.size)]
        output = np.zeros(counts[comm.rank])
        arguments = create_values(sum(counts)), output, counts
        run_forms(comm, "Reduce_scatter", count, output, *arguments)
        output = np.zeros(count)
        arguments = create_values(count * comm.size), output
        run_forms(comm, "Reduce_scatter_block", count, output, *arguments)


def run_movements(comm, count, datatype, width):
    """An item of `datatype` spans `width` doubles."""
    size, rank, root, label = comm.size, comm.rank, comm.size // 2, f"{count} {width}"
    block, blocks = create_values(count * width), create_values(size * count * width)
    one, many = [block, count, datatype], [blocks, count, datatype]
    counts = [count * (index % 2) for index in range(size)]
    vector = [blocks, counts, [count * index for index in reversed(range(size))], datatype]
    part = [block, counts[rank], datatype]
    run_forms(comm, "Bcast", label, block, one, root)
    for suffix, single, whole in (("", one, many), ("v", part, vector)):
        block[:] = create_values(len(block))
        run_forms(comm, f"Gather{suffix}", label, blocks, single, whole, root)
        run_forms(comm, f"Scatter{suffix}", label, block, whole, single, 0)
        run_forms(comm, f"Allgather{suffix}", label, blocks, single, whole)
        blocks[:] = create_values(len(blocks))
        in_place = MPI.IN_PLACE if rank == root else single
        run_forms(comm, f"Gather{suffix}", label, blocks, in_place, whole, root)
        run_forms(comm, f"Scatter{suffix}", label, block, whole, in_place, root)
        run_forms(comm, f"Allgather{suffix}", label, blocks, MPI.IN_PLACE, whole)
    source = create_values(len(blocks))
    run_forms(comm, "Alltoall", label, blocks, [source, count, datatype], many)
    run_forms(comm, "Alltoall", label, blocks, MPI.IN_PLACE, many)
    counts = [count * ((rank + index) % 2) for index in range(size)]
    layout = counts, vector[2], datatype
    run_forms(comm, "Alltoallv", label, blocks, [source, *layout], [blocks, *layout])
    layout = counts, [8 * width * item for item in vector[2]], [datatype] * size
    run_forms(comm, "Alltoallw", label, blocks, [source, *layout], [blocks, *layout])


def run_neighbor_calls():
    line = world.Create_cart([world.size], [False])
    for datatype in (MPI.DOUBLE, STRIDED):
        source, output = create_values(16), create_values(16)
        arguments = [source, 2, datatype], [output, 2, datatype]
        run_forms(line, "Neighbor_allgather", "", output, *arguments)
        run_forms(line, "Neighbor_alltoall", "", output, *arguments)
        layout = [1, 1], [64, 0], [datatype] * 2
        run_forms(line, "Neighbor_alltoallw", "", output, [source, *layout], [output, *layout])


def run_transfers(comm, count, datatype, width):
    left, right = (comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size
    source, output, status = create_values(count * width), np.zeros(count * width + 8), MPI.Status()
    sent, received = [source, count, datatype], [output, count + 1, datatype]

    def print_receive(label):
        print_result(f"{label} {status.source} {status.tag} {status.Get_count(datatype)}", output)
        output[:] = 0

    for tag, send in enumerate((comm.Isend, comm.Issend, comm.Ibsend)):
        request = send(sent, right, tag)
        comm.Recv(received, MPI.ANY_SOURCE, MPI.ANY_TAG, status)
        request.Wait()
        print_receive(send.__name__)
    comm.Sendrecv(sent, right, 4, received, left, 4, status)
    print_receive("Sendrecv")
    request = comm.Isend(sent, right, 5)
    comm.Probe(MPI.ANY_SOURCE, 5, status)
    print_receive("Probe")
    comm.Mprobe(left, MPI.ANY_TAG).Recv(received, status)
    request.Wait()
    print_receive("Mrecv")
    requests = [comm.Recv_init(received, left, 6), comm.Ssend_init(sent, right, 6)]
    for _ in range(2):
        source += 1
        MPI.Prequest.Startall(requests)
        while not MPI.Request.Testall(requests, [status, MPI.Status()]):
            pass
        print_receive("persistent")
    for request in requests:
        request.Free()
    comm.Sendrecv(sent, MPI.PROC_NULL, 0, received, MPI.PROC_NULL, 0, status)
    print_receive("null")
    comm.Sendrecv_replace(sent, right, 7, left, 7)
    print_result("Sendrecv_replace", source)
    request = comm.Irecv(received, left, 99)
    request.Cancel()
    request.Wait(status)
    print("cancelled", status.Is_cancelled(), comm.Iprobe(left, 99))


def run_persistent_collectives():
    source, sums, gathered = np.zeros(4), np.zeros(4, "i8"), np.zeros(4 * world.size)
    integers = np.zeros(4, "i8")
    requests = [
        world.Allreduce_init(integers, sums),
        world.Allgather_init([source, 1, STRIDED], [gathered, 1, STRIDED]),
    ]
    for _ in range(3):
        source[:], integers[:] = create_values(4), create_values(4, "i4")
        MPI.Prequest.Startall(requests)
        MPI.Request.Waitall(requests)
        print_result("persistent sums", sums)
        print_result("persistent gather", gathered)
    for request in requests:
        request.Free()


MPI.Attach_buffer(bytearray(16 << 20))
shuffled = world.Split(0, (3 * world.rank + 1) % 5)
for comm in (world, shuffled):
    run_reductions(comm)
    for count in (0, 2, 20_000):
        for datatype, width in ((MPI.DOUBLE, 1), (STRIDED, 4), (UNEVEN, 4)):
            run_movements(comm, count, datatype, width)
            run_transfers(comm, count, datatype, width)
run_neighbor_calls()
run_persistent_collectives()
MPI.Detach_buffer()
