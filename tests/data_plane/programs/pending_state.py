"""Holds every kind of unfinished communication across each of its `Barrier` calls."""

# Each function is called only in the iteration that defines it.
# ruff: noqa: B023

import threading

import numpy as np
from mpi4py import MPI

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
left, right = (rank - 1) % size, (rank + 1) % size
side, threaded = world.Dup(), world.Dup()


def add_values(source, target, datatype):
    np.frombuffer(target)[:] += np.frombuffer(source)


addition = MPI.Op.Create(add_values, commute=False)
MPI.Attach_buffer(bytearray(1 << 20))
counter, counter_sum = np.zeros(1), np.zeros(1)
persistent = side.Allreduce_init(counter, counter_sum)

for iteration in range(3):
    strided = MPI.DOUBLE.Create_vector(50_000, 1, 2).Commit()
    values = np.arange(100_000.0) + rank + iteration
    early, late, first, second = np.zeros((4, 100_000))
    sums, user_sums, gathered = np.zeros(100_000), np.zeros(3), np.zeros((size, 100_000))
    parts, thread_results = np.zeros(sum(range(size))), []
    thread = threading.Thread(
        target=lambda out=thread_results: out.append(threaded.recv(None, left))
    )
    thread.start()
    requests = [
        world.Irecv([late, 1, strided], left, 1),
        world.Irecv(first, MPI.ANY_SOURCE, 2),
        world.Irecv(second, left, 2),
        world.Issend([values, 1, strided], right, 3),
    ]
    world.Bsend(values[:1000], right, 4)
    world.Isend(values[:5], right, 5).Free()
    world.send(("matched", rank), right, 6)
    message = world.mprobe(left, 6)
    temporary = world.Dup()
    counter[0] = iteration

    def start_collectives():
        counts = list(range(size))
        persistent.Start()
        return [
            temporary.Iallreduce(values, sums),
            temporary.Iallreduce(values[:3], user_sums, addition),
            temporary.Iallgather([values, 1, strided], [gathered, 1, resized]),
            temporary.Iallgatherv(values[:rank], [parts, counts]),
        ]

    resized = strided.Create_resized(0, 800_000).Commit()
    is_last_to_start = rank == iteration % size
    if not is_last_to_start:
        requests += start_collectives()
        temporary.Free()
        resized.Free()
    world.Barrier()
    if is_last_to_start:
        requests += start_collectives()
        temporary.Free()
        resized.Free()
    world.Send([values, 1, strided], right, 1)
    world.Send(values, right, 2)
    world.Send(-values, right, 2)
    world.Recv([early, 1, strided], left, 3)
    strided.Free()
    threaded.send(iteration, right)
    buffered, freed = np.zeros(1000), np.zeros(5)
    world.Recv(buffered, left, 4)
    world.Recv(freed, left, 5)
    assert message.recv() == ("matched", left)
    MPI.Request.Waitall([*requests, persistent])
    thread.join()

    def create_expected(source):
        return np.arange(100_000.0) + source + iteration

    expected, total = create_expected(left), sum(map(create_expected, range(size)))
    mask = np.arange(100_000) % 2 == 0
    assert thread_results == [iteration]
    assert (early == expected * mask).all() and (late == expected * mask).all()
    assert (first == expected).all() and (second == -expected).all()
    assert (buffered == expected[:1000]).all() and (freed == expected[:5]).all()
    assert (sums == total).all() and (user_sums == total[:3]).all()
    assert counter_sum[0] == iteration * size
    assert all((gathered[peer] == create_expected(peer) * mask).all() for peer in range(size))
    assert (parts == np.concatenate([create_expected(peer)[:peer] for peer in range(size)])).all()
    world.Barrier()
    print("verified", iteration)
