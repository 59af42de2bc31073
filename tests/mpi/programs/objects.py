"""Writes the answers about groups, communicators, topologies, attributes, infos and errors."""

import array
import contextlib
import random

from mpi4py import MPI
from results import IS_OPEN_MPI, write_outcome, write_result

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
world_group = world.Get_group()
generator = random.Random(1)


def list_members(item):
    if not item:
        return None
    group = item.Get_group() if isinstance(item, MPI.Comm) else item
    return group.Translate_ranks(None, world_group), group.rank


def check_communicator(label, comm):
    write_result(
        label, list_members(comm), bool(comm) and (comm.allgather(rank), comm.Compare(world))
    )


def write_groups():
    for index in range(20):
        lists = [generator.sample(range(size), generator.randint(0, size)) for _ in range(2)]
        first, second = world_group.Incl(lists[0]), world_group.Excl(lists[1])
        operations = MPI.Group.Union, MPI.Group.Intersection, MPI.Group.Difference
        write_result([list_members(operation(first, second)) for operation in operations])
        write_result(
            first.Compare(second),
            first.size and world_group.Translate_ranks([MPI.PROC_NULL, 1], first),
        )
        if index >= 3:
            continue
        check_communicator("create", world.Create(first))
        if first.rank != MPI.UNDEFINED:
            check_communicator("create_group", world.Create_group(first, tag=3))
    for ranges in ([(0, size - 1, 2)], [(size - 1, 0, -3), (1, 1, 1)]):
        write_result(
            *(list_members(f(ranges)) for f in (world_group.Range_incl, world_group.Range_excl))
        )


def write_communicators():
    for _ in range(2):
        colors = generator.choices([0, 7, MPI.UNDEFINED], k=size)
        check_communicator(
            "split", world.Split(colors[rank], generator.choices([-1, 2], k=size)[rank])
        )
    comm, request = world.Idup()
    request.Wait()
    check_communicator("idup", comm)
    write_result(repr(comm.name), world.name, MPI.COMM_SELF.name, comm.Is_inter(), comm.topology)
    comm.name = "x" * 200
    write_result(len(comm.name), bool(MPI.Comm.Get_parent()))
    comm.Free()


def write_topologies():
    for rank_count in [*range(1, 700), 1152, 9216, 30030, 65536, 100000][rank::size]:
        write_result(rank_count, [MPI.Compute_dims(rank_count, count) for count in range(1, 6)])
    for dims, periods in ([2, 2], [True, False]), ([3], [True]), ([1, 2, 2], [True] * 3), ([], []):
        if grid := world.Create_cart(dims, periods):
            write_result(grid.topo, grid.topology, grid.Dup().topo, grid.inoutedges)
            write_result([grid.Shift(axis, step) for axis in range(len(dims)) for step in (1, -3)])
            write_result([grid.Get_cart_rank(grid.Get_coords(item)) for item in range(grid.size)])
            for axis in range(len(dims)):
                subgrid = grid.Sub([index == axis for index in range(len(dims))])
                write_result(subgrid.topo, subgrid.allgather(rank))
            if len(dims) == 2:
                write_result(list_members(grid.Sub([False, False])))
    if graph := world.Create_graph([2, 3, 4], [1, 2, 0, 0]):
        write_result(graph.topo, graph.dims, graph.neighbors, graph.neighbor_allgather(rank))
    left, right = (rank - 1) % size, (rank + 1) % size
    for weights in (None, None), ([left], [rank]):
        graph = world.Create_dist_graph_adjacent([left], [right], *weights)
        write_result(graph.Get_dist_neighbors(), graph.topology, graph.neighbor_allgather(rank))
    graph = world.Create_dist_graph([right], [2], [rank, left], [rank, 9])
    sources, destinations, (in_weights, out_weights) = graph.Get_dist_neighbors()
    write_result(
        sorted(zip(sources, in_weights, strict=True)),
        sorted(zip(destinations, out_weights, strict=True)),
    )
    write_result(graph.neighbor_allgather(rank) == sources)


def write_attributes():
    for owner_type, original in (
        (MPI.Comm, world.Dup()),
        (MPI.Datatype, MPI.INT.Create_vector(2, 1, 2)),
    ):
        deleted = []

        def record_deletion(owner, keyval, value, deleted=deleted):
            deleted.append((owner.Get_name(), value))

        copy_functions = None, True, lambda owner, keyval, value: value + owner.Get_name()
        keyvals = [owner_type.Create_keyval(item, record_deletion) for item in copy_functions]
        original.Set_name("original")
        for keyval, value in zip([*keyvals, keyvals[0]], "abcd", strict=True):
            original.Set_attr(keyval, value)
        duplicate = original.Dup()
        duplicate.Set_name("duplicate")
        write_result(
            [item.Get_attr(keyval) for item in (original, duplicate) for keyval in keyvals]
        )
        original.Delete_attr(keyvals[1])
        write_result(original.Get_attr(keyvals[1]), deleted, owner_type.Free_keyval(keyvals[2]))
        original.Free()
        duplicate.Free()
        write_result(sorted(deleted))
    for value in "first", "second":
        keyval = MPI.Comm.Create_keyval(
            None, lambda *items: write_result(items[2], MPI.Is_finalized())
        )
        MPI.COMM_SELF.Set_attr(keyval, value)


def write_infos():
    info = MPI.Info.Create({"b": "1", "a": "two words"})
    info["b"] = "3"
    write_result(info.items(), info.Get("c"), info.Dup().items())
    del info["b"]
    write_result(info.items())
    write_outcome("missing key", info.Delete, "b")
    write_outcome("long key", info.Set, "k" * 300, "v")
    write_outcome("long value", info.Set, "k", "v" * 2000)


def write_datatypes():
    names = [name for name in dir(MPI) if isinstance(getattr(MPI, name), MPI.Datatype)]
    for name in names:
        if (
            (datatype := getattr(MPI, name))
            and "16" not in name
            and name[-1] not in "124"
            and name != "LOGICAL8"
        ):
            write_result(
                name,
                datatype.name,
                datatype.size,
                datatype.Get_extent(),
                datatype.Get_true_extent(),
                datatype.combiner,
            )
    for type_class in MPI.TYPECLASS_INTEGER, MPI.TYPECLASS_REAL, MPI.TYPECLASS_COMPLEX:
        write_result(MPI.Datatype.Match_size(type_class, 8).name)
    for datatype in MPI.Datatype.Create_f90_real(10, 40), MPI.Datatype.Create_f90_integer(5):
        write_result(datatype.size, datatype.combiner, datatype.contents[0])
    record = MPI.Datatype.Create_struct([2, 1], [0, 8], [MPI.INT, MPI.DOUBLE]).Commit()
    for datatype in record, MPI.INT.Create_vector(2, 3, 4).Commit(), MPI.INT:
        status = MPI.Status()
        # MPICH counts the elements of a struct one by one.
        for byte_count in 0, 4, 8, 16, 20, 24, 32, 48, 96 if datatype is record else 3 << 32:
            status.Set_elements(MPI.BYTE, byte_count)
            write_result(byte_count, status.Get_elements(datatype))
        status.Set_elements(datatype, 6)
        status.Set_cancelled(True)
        write_result(status.Get_count(MPI.BYTE), status.Is_cancelled())
    write_result(
        [operation.is_commutative for operation in (MPI.SUM, MPI.MAXLOC, MPI.REPLACE, MPI.NO_OP)]
    )


def write_request_statuses():
    """Open MPI 5 lacks these routines."""
    comm, buffer = MPI.COMM_SELF, bytearray(3)
    requests = [
        MPI.Request(),
        comm.Recv_init(buffer, 0),
        comm.Irecv(buffer, 0, 1),
        comm.Irecv(buffer, 0, 2),
    ]
    for tag in 2, 1, None:
        statuses = []
        write_result(MPI.Request.Get_status_all(requests), MPI.Request.Get_status_any(requests))
        write_result(
            MPI.Request.Get_status_some(requests, statuses), [item.tag for item in statuses]
        )
        if tag:
            comm.Send(b"abc", 0, tag)
    MPI.Request.Waitall(requests)
    requests[1].Free()
    write_result(MPI.Request.Get_status_any(requests), MPI.Request.Get_status_some(requests))


def write_errors():
    grid, buffer = world.Create_cart([size], [False]), array.array("i", [0])
    for index, (function, *arguments) in enumerate([
        (MPI.COMM_NULL.Get_size,),
        (MPI.GROUP_NULL.Get_size,),
        (MPI.DATATYPE_NULL.Get_size,),
        (MPI.INFO_NULL.Get_nkeys,),
        (MPI.Comm(world).Free,),
        (MPI.Datatype(MPI.INT).Free,),
        (MPI.Op(MPI.SUM).Free,),
        (world.Get_attr, MPI.KEYVAL_INVALID),
        (world.Set_errhandler, MPI.ERRHANDLER_NULL),
        (world_group.Incl, [size]),
        (world_group.Excl, [-5]),
        (world.Create_cart, [size + 1]),
        (grid.Get_cart_rank, [size]),
        (MPI.Compute_dims, 7, [2, 0]),
        (MPI.Compute_dims, 7, [-1, 0]),
        (MPI.INT.Create_contiguous, -1),
        (MPI.INT.Create_vector, 1, -1, 1),
        (MPI.INT.Create_subarray, [2], [1], [0], 99),
        (MPI.Datatype.Match_size, MPI.TYPECLASS_REAL, 3),
        (world.Send, buffer, size),
        (world.Send, buffer, 0, -7),
        (world.Bcast, buffer, size),
        (world.Send, [buffer, 1, MPI.INT.Create_contiguous(1)], 0),
        (world.Allreduce, MPI.IN_PLACE, buffer, MPI.OP_NULL),
    ]):  # fmt: skip
        write_outcome(f"invalid call {index}", function, *arguments)
    codes = []
    comm = world.Dup()
    handler = MPI.Comm.Create_errhandler(
        lambda item, code: codes.append((item == comm, MPI.Get_error_class(code)))
    )
    comm.Set_errhandler(handler)
    handler.Free()
    with contextlib.suppress(MPI.Exception):  # MPICH 5 returns MPI_SUCCESS after the handler.
        comm.Send(buffer, size)
    write_outcome("called", comm.Call_errhandler, MPI.ERR_OTHER)
    error_class = MPI.Add_error_class()
    code = MPI.Add_error_code(error_class)
    MPI.Add_error_string(code, "the model's own")
    write_result(codes, MPI.Get_error_class(code) == error_class, MPI.Get_error_string(code))
    write_result(IS_OPEN_MPI or world.Get_attr(MPI.LASTUSEDCODE) >= error_class)


write_groups()
write_communicators()
write_topologies()
write_attributes()
write_infos()
write_datatypes()
if not IS_OPEN_MPI:
    write_request_statuses()
write_errors()
write_result(MPI.Query_thread(), MPI.Is_thread_main())
MPI.Finalize()
