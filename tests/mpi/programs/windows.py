"""Writes the results of one-sided calls. None depends on the order in which ranks arrive."""

import functools

import numpy as np
from mpi4py import MPI
from results import IS_OPEN_MPI, write_outcome, write_result

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
left, right = (rank - 1) % size, (rank + 1) % size
column_type = MPI.INT64_T.Create_vector(4, 1, 3).Commit()


@functools.cache
def create_values(count):
    """A buffer must exist until its epoch ends."""
    return np.arange(count) + 100 * (rank + 1)


def access_between_fences(count):
    memory, result = np.zeros(count + 12, np.int64), np.zeros(12, np.int64)
    window = MPI.Win.Create(memory, 8, comm=world)
    window.Fence(MPI.MODE_NOPRECEDE)
    window.Put(create_values(count), right, 12)
    window.Put(create_values(4), left, (1, 1, column_type))
    window.Put(create_values(4), MPI.PROC_NULL)
    window.Fence()
    window.Get([result, 1, column_type], right, (1, 1, column_type))
    for target in range(size):
        window.Accumulate(create_values(count), target, 12, MPI.SUM)
        window.Accumulate([create_values(12), 1, column_type], target, (2, 1, column_type), MPI.MAX)
    window.Fence(MPI.MODE_NOSUCCEED)
    write_result(memory[:14], memory.sum(), result, window.attrs[1:], window.flavor, window.model)
    window.Free()


def access_between_neighbors():
    window = MPI.Win.Allocate(16, 8, comm=world)
    memory, result = np.frombuffer(window.tomemory(), np.int64), np.zeros(1, np.int64)
    memory[:] = rank
    for index in range(10):
        window.Post(world.group.Incl([left]))
        window.Start(world.group.Incl([right]))
        window.Accumulate(create_values(10)[index:][:1], right, 0)
        window.Get(result, right, 1)
        window.Complete()
        while index % 2 and not window.Test():
            pass
        if not index % 2:
            window.Wait()
        memory[1] += memory[0]
    write_result(memory, result, window.flavor, window.group_rank)
    window.Free()


def access_under_locks():
    memory, value, one = np.zeros(16, np.int64), np.zeros(1, np.int64), np.ones(1, np.int64)
    window, tickets = MPI.Win.Create(memory, 8, comm=world), []
    for _ in range(20):
        window.Lock(0, MPI.LOCK_EXCLUSIVE)
        window.Get(value, 0, 0)
        window.Flush(0)
        value += 1
        window.Put(value, 0, 0)
        window.Unlock(0)
        window.Lock(size - 1, MPI.LOCK_SHARED)
        window.Fetch_and_op(one, value, size - 1, 1)
        window.Unlock(size - 1)
        tickets.append(int(value[0]))
    world.Barrier()
    window.Lock_all()
    window.Compare_and_swap(create_values(1), zero := one * 0, value, 1, 2)
    window.Flush_local_all()
    write_result("winners", world.allreduce(int(value[0] == zero[0])))
    earlier, column = np.zeros(4, np.int64), np.zeros(12, np.int64)
    window.Rput(create_values(4), right, (4, 1, column_type)).Wait()
    window.Flush(right)
    window.Raccumulate(create_values(4), right, 12).Wait()
    window.Rget_accumulate(create_values(4), earlier, right, 12, MPI.PROD).Wait()
    window.Flush_all()
    request = window.Rget([column, 1, column_type], right, (4, 1, column_type))
    window.Flush(right)
    write_result(earlier, column)
    request.Wait()
    window.Unlock_all()
    window.Free()
    write_result(memory[:2], memory[3:], sorted(world.allreduce(tickets)) == [*range(20 * size)])


def access_attached_memory():
    window, memory = MPI.Win.Create_dynamic(comm=world), np.zeros(3, np.int64)
    window.Attach(memory)
    addresses = world.allgather(MPI.Get_address(memory))
    window.Lock(right, MPI.LOCK_SHARED, MPI.MODE_NOCHECK)
    window.Rput(create_values(2), right, addresses[right] + 8).Wait()
    window.Unlock(right)
    world.Barrier()
    window.Detach(memory)
    write_result(memory, window.attrs, window.flavor)
    window.Free()


def access_shared_memory():
    pair = world.Split_type(MPI.COMM_TYPE_SHARED).Split(rank // 2)
    window = MPI.Win.Allocate_shared(8 * (1 + pair.rank), 8, comm=pair)
    parts = [np.frombuffer(window.Shared_query(peer)[0], np.int64) for peer in range(pair.size)]
    window.Lock_all()
    parts[pair.rank - 1][:] = rank
    window.Sync()
    pair.Barrier()
    window.Accumulate(create_values(1), 0)
    window.Unlock_all()
    pair.Barrier()
    window.Lock(pair.rank)
    write_result(parts, parts[-1].ctypes.data - parts[0].ctypes.data, window.flavor)
    window.Unlock(pair.rank)
    window.Free()


def use_attributes_and_errors():
    window, calls = MPI.Win.Allocate(8, 8, comm=world), []
    keyval = MPI.Win.Create_keyval(delete_fn=lambda item, key, value: calls.append(value))
    window.Set_attr(keyval, "value")
    window.name = "field"
    write_result(window.name, window.Get_attr(keyval))
    if not IS_OPEN_MPI:
        write_outcome("no epoch", window.Put, create_values(1), right)
    window.Fence()
    write_outcome("rank", window.Put, create_values(1), size)
    write_outcome("displacement", window.Put, create_values(1), right, -1)
    window.Fence()
    window.Set_errhandler(MPI.Win.Create_errhandler(lambda item, code: calls.append(code)))
    window.Call_errhandler(MPI.ERR_WIN)
    window.Free()
    write_result(calls)


for count in (3, 300_000):
    access_between_fences(count)
access_between_neighbors()
access_under_locks()
access_attached_memory()
access_shared_memory()
use_attributes_and_errors()
