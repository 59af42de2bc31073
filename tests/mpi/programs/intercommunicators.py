"""Writes the results of intercommunicators between the ranks 1 and 3, and all others."""

import numpy as np
from mpi4py import MPI
from results import IS_OPEN_MPI, IS_TIDEOVER, write_outcome, write_result

world = MPI.COMM_WORLD
is_small = world.rank in (1, 3)
local = world.Split(is_small, -world.rank)
interfering_receive = world.Irecv(bytearray(1), MPI.PROC_NULL if IS_OPEN_MPI else MPI.ANY_SOURCE)
inter = local.Create_intercomm(local.size - 1, world, 0 if is_small else 1, 7)
rank, size, remote_size = inter.rank, inter.size, inter.remote_size


def describe_communicator(comm):
    if not comm:
        return None
    groups = [comm.group, *([comm.remote_group] if comm.is_inter else [])]
    members = [group.Translate_ranks(None, world.group) for group in groups]
    sends = [comm.isend(world.rank, peer) for peer in range(len(members[-1]))]
    received = [comm.recv(source=peer) for peer in range(len(sends))]
    MPI.Request.waitall(sends)
    return comm.rank, members, received


def multiply_matrices(left, right, datatype):
    left, right = (np.frombuffer(item, np.int64).reshape(-1, 2, 2) for item in (left, right))
    right[:] = left @ right % 1009


def exchange_messages():
    status = MPI.Status()
    sends = [inter.issend((world.rank, peer), peer, peer) for peer in range(remote_size)]
    received = [(inter.recv(status=status), status.source, status.tag) for _ in sends]
    MPI.Request.waitall(sends)
    write_result(sorted(received))
    write_outcome("rank", inter.Send, b"", remote_size)


def run_collective(name, form, *arguments):
    """Both libraries mix up nonblocking calls after one with the root MPI_PROC_NULL."""
    if form == "blocking" or not IS_TIDEOVER:
        getattr(inter, name)(*arguments)
    elif form == "nonblocking":
        getattr(inter, f"I{name.lower()}")(*arguments).Wait()
    else:
        request = getattr(inter, f"{name}_init")(*arguments)
        for _ in range(2):
            request.Start()
            request.Wait()
        request.Free()


def run_collectives(form, count):
    values = np.arange(count * 6) + 1000 * world.rank
    own_counts, remote_counts = np.arange(size) * count, np.arange(remote_size) * count

    def check(name, sent, output_count, counts=None, *arguments):
        output = np.zeros(output_count, np.int64)
        run_collective(name, form, sent, output if counts is None else [output, counts], *arguments)
        write_result(name, form, count, output[:8], output[-8:], output.sum())

    for root_side, root_rank in ((True, 1), (False, 0)):
        root = MPI.ROOT if rank == root_rank else MPI.PROC_NULL
        root = root if is_small == root_side else root_rank
        buffer = values.copy()
        run_collective("Bcast", form, buffer, root)
        write_result("Bcast", buffer.sum())
        check("Gather", values[:count], count * remote_size, None, root)
        check("Gatherv", values[: own_counts[rank]], sum(remote_counts), remote_counts, root)
        check("Scatter", values[: count * remote_size], count, None, root)
        check("Scatterv", [values, remote_counts], own_counts[rank], None, root)
        check("Reduce", values, len(values), None, MPI.SUM, root)
    check("Allgather", values[: count * (1 + is_small)], count * remote_size * (2 - is_small))
    check("Allgatherv", values[: own_counts[rank]], sum(remote_counts), remote_counts)
    check("Alltoall", values[: count * remote_size], count * remote_size)
    check(
        "Alltoallv",
        [values, remote_counts],
        count * rank * remote_size,
        [count * rank] * remote_size,
    )
    check("Allreduce", values, len(values), None, MPI.MAX)
    check("Reduce_scatter_block", values, len(values) // size)
    parts = [len(values) - size + 1] + [1] * (size - 1)
    check("Reduce_scatter", values, parts[rank], None, parts)
    run_collective("Barrier", form)


def reduce_in_order():
    matrix_type = MPI.INT64_T.Create_contiguous(4).Commit()
    matrix, product = np.arange(4) + world.rank, np.zeros(4, np.int64)
    inter.Allreduce([matrix, matrix_type], [product, matrix_type], MPI.Op.Create(multiply_matrices))
    write_result(product)
    write_result("begin order")
    values, sums = np.random.default_rng(world.rank).normal(size=20), np.zeros(20)
    inter.Allreduce(values, sums)
    write_result(sums.tobytes().hex())
    write_result("end order")


def derive_communicators():
    duplicate = inter.Dup()
    write_result(describe_communicator(duplicate), inter.Compare(duplicate), inter.Compare(local))
    write_result(describe_communicator(inter.Split(rank // 2, -rank)))
    write_result(describe_communicator(inter.Create(inter.group.Incl([1] if is_small else [0, 2]))))
    for is_high in (is_small, not is_small, True):
        write_result(describe_communicator(inter.Merge(is_high)))
    duplicate.Free()
    if not IS_OPEN_MPI:  # It needs a session for these.
        write_result(describe_communicator(MPI.Intracomm.Create_from_group(local.group, "a")))
        groups = local.group, 1, inter.remote_group, 1
        write_result(describe_communicator(MPI.Intercomm.Create_from_groups(*groups, "b")))


write_result(describe_communicator(inter), inter.is_inter, remote_size)
exchange_messages()
for form in ("blocking", "nonblocking", "persistent"):
    for count in (1, 40_000):
        run_collectives(form, count)
reduce_in_order()
derive_communicators()
interfering_receive.Cancel()
interfering_receive.Wait()
