"""Writes the results of rare calls, and of calls that an earlier release got wrong."""

import itertools
import time

import numpy as np
from mpi4py import MPI
from mpi4py.util import dtlib
from numpy.lib.recfunctions import repack_fields
from results import IS_OPEN_MPI, IS_TIDEOVER, write_result

world = MPI.COMM_WORLD
rank, peer = world.rank, 1 - world.rank


def multiply_special_complex_numbers():
    for dtype in (np.complex64, np.complex128, np.clongdouble):
        parts = [0, -1, 2, np.inf, -np.inf, np.nan, np.finfo(dtype).max]
        values = np.array([*itertools.product(parts, repeat=4)], np.finfo(dtype).dtype).view(dtype)
        products = values[:, 0].copy()
        MPI.PROD.Reduce_local(values[:, 1].copy(), products)
        for row in products.reshape(-1, len(parts)):
            write_result(*row)


def cancel_sends():
    """Only MPICH cancels one, and only on a communicator of one rank."""
    for comm, count in itertools.product((MPI.COMM_SELF, world), (1, 300_000)):
        for send in (comm.Isend, comm.Issend):
            requests = [send(np.full(count, index), comm.rank) for index in range(3)]
            requests[1].Cancel()
            status, received = MPI.Status(), np.zeros(count, np.int64)
            is_cancelled = requests[1].Test(status) and status.Is_cancelled()
            for _ in range(3 - is_cancelled):
                comm.Recv(received, comm.rank)
                write_result(comm.size, is_cancelled, received[-1])
            MPI.Request.Waitall(requests)


def run_generalized_requests():
    calls, status = [], MPI.Status()

    def query(status, name):
        calls.append(("query", name))
        status.source, status.tag = 1, 5
        status.Set_elements(MPI.INT, 3)

    def start(name):
        functions = (
            query,
            lambda name: calls.append(("free", name)),
            lambda *args: calls.append(args),
        )
        return MPI.Grequest.Start(*functions, args=(name,))

    first, second = start("first"), start("second")
    first.Cancel()
    write_result(first.Test(), calls)
    second.Complete()
    write_result(MPI.Request.Waitany([first, second], status), calls)
    write_result(status.source, status.tag, status.Get_count(MPI.INT))
    first.Complete()
    write_result(first.Get_status(status), MPI.Request.Waitall([first], [status]), calls)


def pack_externally():
    """MPICH crashes on the record, so NumPy gives the expected bytes."""
    record = np.dtype([("a", "i2"), ("b", "f8", 2), ("c", "c8"), ("d", "u1")], align=True)
    for dtype in (*map(np.dtype, "qfD?"), *[record] * IS_TIDEOVER):
        datatype = dtlib.from_numpy_dtype(dtype).Create_vector(2, 1, 2).Commit()
        values, copy = (np.arange(3) * -7 - 1).astype(dtype), np.zeros(3, dtype)
        packed = bytearray(2 + datatype.Pack_external_size("external32", 1))
        assert datatype.Pack_external("external32", values, packed, 2) == len(packed)
        assert packed[2:] == repack_fields(values[::2].astype(dtype.newbyteorder(">"))).tobytes()
        assert datatype.Unpack_external("external32", packed, 2, copy) == len(packed)
        assert (copy[::2] == values[::2]).all()


def complete_broadcast_that_later_send_flushed():
    """The 1.2 MB of the Ibcast exceed the ring, and the following Isend writes the remainder."""
    field, halo = np.full(150_000, rank + 1.0), np.full(4, rank)
    requests = [world.Ibcast(field, root=0)]
    time.sleep(0.1 * peer)
    requests.append(world.Irecv(halo, peer) if rank else world.Isend(halo, peer))
    while MPI.Request.Waitany(requests) != MPI.UNDEFINED:
        pass
    write_result(field.sum(), halo)


def keep_block_of_null_neighbor():
    grid, field = world.Create_cart([2], periods=[False]), np.full((4, 6), 1.0 + rank)
    halo_type = MPI.DOUBLE.Create_vector(4, 1, 6).Create_resized(0, 5 * 8).Commit()
    edges = np.ascontiguousarray(field[:, [1, 4]].T)
    request = grid.Ineighbor_alltoall(edges, [field, 1, halo_type])
    field[:, 5 * rank] = 9
    request.Wait()
    write_result(field.tolist())


def keep_arguments_of_persistent_requests():
    duplicate, incoming, outgoing = world.Dup(), np.zeros(4), np.full(4, rank + 1.0)
    requests = [duplicate.Recv_init(incoming, peer), duplicate.Send_init(outgoing, peer)]
    duplicate.Free()
    counts, arrays = [0, 0], [np.full(4, rank), np.full(4, rank)]
    for array, sizes in zip(arrays, ([3, 1], [1, 3]), strict=True):
        counts[:] = sizes
        requests.append(world.Allgatherv_init(MPI.IN_PLACE, [array, counts]))
    MPI.Prequest.Startall(requests)
    MPI.Request.Waitall(requests)
    write_result(incoming, arrays)


def gather_equal_components():
    own, gathered = np.ones(2, "i4") if rank else np.empty(0), np.zeros(2, "i4")
    world.Allgatherv(own, [gathered, [0, 2]])
    world.Gatherv(own, [gathered, [0, 8], MPI.BYTE])
    write_result(gathered)


write_result(world.Get_attr(MPI.APPNUM), IS_OPEN_MPI or world.Get_attr(MPI.UNIVERSE_SIZE))
multiply_special_complex_numbers()
cancel_sends()
run_generalized_requests()
pack_externally()
complete_broadcast_that_later_send_flushed()
keep_block_of_null_neighbor()
keep_arguments_of_persistent_requests()
gather_equal_components()
