"""Correct MPI programs whose results must equal those under mpiexec, and erroneous ones."""

import re
import shutil
import subprocess

import pytest

from tests.harness.commands import TIMEOUT_SECONDS

# Runs a command in a private UTS namespace, with the next argument as the host name.
HOSTNAME_SCRIPT = 'hostname "$0" && exec "$@"'
HOSTNAME_PREFIX = ("unshare", "--map-root-user", "--uts", "sh", "-c", HOSTNAME_SCRIPT)


def start_hosts_and_reclaim_node(job):
    """Run 2 ranks on one of 3 agents with distinct host names. Return an agent with no notice."""
    if not shutil.which("unshare") or subprocess.run([*HOSTNAME_PREFIX, "a", "true"]).returncode:
        pytest.skip("unshare cannot create a UTS namespace")
    options = ("--nodes", 1, "--ranks-per-node", 2)
    agents = [
        job.start_model_agent(*options, prefix=(*HOSTNAME_PREFIX, f"machine{index}"))
        for index in range(3)
    ]
    status = job.wait_for_step(40)
    job.reclaim_node(status)
    reclaimed_pids = {node.pid for node in status.nodes if node.ranks}
    return next(agent for agent in agents if agent.pid not in reclaimed_pids)


def test_processor_name_is_consistent_in_replacement(job):
    """The first rank of each host writes a file. Each agent has a host name of its own."""
    job.write_program(
        setup="""
        host_name = MPI.Get_processor_name()
        local_rank = comm.allgather(host_name)[: comm.rank].count(host_name)
        """,
        step="""
        if step % 50 == 49 and local_rank == 0:
            np.save(output_directory / f"host_{comm.rank}_{step}.npy", state["u"])
        """,
    )
    expected = job.run_reference()
    job.assert_output(start_hosts_and_reclaim_node(job), expected)


def test_waitany_completes_broadcast_that_later_send_flushed(job):
    """The 1.2 MB of the Ibcast exceed the ring, and the following Isend writes the remainder."""
    job.write_program(
        setup="field, halo = np.zeros(150_000), np.zeros(4)",
        step="""
        if comm.rank == 0:
            field[:] = step
            requests = [comm.Ibcast(field, root=0)]
            time.sleep(0.3)
            requests.append(comm.Isend(state["u"], dest=1))
            while MPI.Request.Waitany(requests) != MPI.UNDEFINED:
                pass
        else:
            time.sleep(0.1)
            comm.Ibcast(field, root=0).Wait()
            comm.Recv(halo, source=0)
            state["u"] += halo + field[-1]
        """,
        step_count=3,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model("--nodes", 1, "--ranks-per-node", 2), expected)


def test_neighbor_collective_keeps_block_of_null_neighbor(job):
    """Each rank sets the column of its PROC_NULL neighbor while the exchange is in progress."""
    job.write_program(
        setup="""
        grid = comm.Create_cart([2], periods=[False])
        field = state["field"] = np.full((4, 6), 1.0 + comm.rank)
        halo_type = MPI.DOUBLE.Create_vector(4, 1, 6).Create_resized(0, 5 * 8).Commit()
        """,
        step="""
        edges = np.ascontiguousarray(field[:, [1, 4]].T)
        request = grid.Ineighbor_alltoall(edges, [field, 1, halo_type])
        field[:, 5 * comm.rank] = step
        request.Wait()
        field[:, 1:5] = 0.5 * (field[:, :4] + field[:, 2:])
        state["u"] += field[0, 1:5]
        """,
        step_count=10,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model(), expected)


def test_persistent_collective_copies_counts_at_creation(job):
    """Set-up reuses the list `counts` for a second request. mpi4py copies it in each call."""
    job.write_program(
        setup="""
        counts, exchanges = [0, 0], []
        for sizes in ([3, 1], [1, 3]):
            counts[:] = sizes
            values = np.zeros(4)
            exchanges.append((values, comm.Allgatherv_init(MPI.IN_PLACE, [values, counts])))
        """,
        step="""
        for values, request in exchanges:
            values[:] = comm.rank + step
            request.Start()
            request.Wait()
            state["u"] += values
        """,
        step_count=10,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model(), expected)


def test_copy_of_request_waits_for_send(job):
    """`MPI.Request(request)` is mpi4py's copy constructor, which subclasses use."""
    job.write_program(
        setup="""
        class SendRequest(MPI.Request):
            pass

        field = np.zeros(1 << 21)
        """,
        step="""
        if comm.rank == 0:
            field[:] = step
            SendRequest(comm.Isend(field, dest=1)).Wait()
            field[:] = -1
        else:
            MPI.Request(comm.Irecv(field, source=0)).Wait()
            state["u"] += field[-1]
        """,
        step_count=10,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model(), expected)


def test_slow_reduction_operation_is_no_communication_failure(job):
    """The root waits 2 s for its operand, and then combines for 4 failure timeouts."""
    job.write_program(
        setup="""
        def merge_values(left, right):
            time.sleep(8)
            return left + right
        """,
        step="""
        if step == 6:
            time.sleep(2 * comm.rank)
            state["u"] += comm.reduce(comm.rank + 1, op=merge_values) or 0
        """,
        step_count=8,
    )
    expected = job.run_reference()
    launcher = job.start_model("--failure-timeout", "2s")
    launcher.wait(3 * TIMEOUT_SECONDS)
    job.assert_output(launcher, expected)


def test_pack_accepts_array_larger_than_extent(job):
    """The array has 192 bytes and the column type an extent of 152, so mpi4py packs one item."""
    job.write_program(
        setup="""
        field, packed = np.arange(24.0).reshape(4, 6), np.zeros(4)
        column_type = MPI.DOUBLE.Create_vector(4, 1, 6).Commit()
        """,
        step="""
        column_type.Pack(field, packed, 0, comm)
        state["u"] += packed
        """,
        step_count=3,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model(), expected)


def test_persistent_request_outlives_freed_communicator(job):
    job.write_program(
        setup="""
        duplicate, incoming, outgoing, peer = comm.Dup(), np.zeros(4), np.ones(4), 1 - comm.rank
        requests = [duplicate.Recv_init(incoming, peer), duplicate.Send_init(outgoing, peer)]
        duplicate.Free()
        """,
        step="""
        MPI.Prequest.Startall(requests)
        MPI.Request.Waitall(requests)
        state["u"] += incoming
        """,
        step_count=3,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model(), expected)


def test_struct_keeps_extent_of_resized_member(job):
    """A packed record has 12 bytes, so a struct of 3 records has an extent of 36 bytes, not 40."""
    job.write_program(
        setup="""
        from mpi4py.util import dtlib

        outgoing, incoming = np.zeros(9, "f8,i4"), np.zeros(9, "f8,i4")
        outgoing["f1"] = np.arange(9)
        record_type = dtlib.from_numpy_dtype(outgoing.dtype).Commit()
        row_type = MPI.Datatype.Create_struct([3], [0], [record_type]).Commit()
        """,
        step="""
        comm.Sendrecv([outgoing, 2, row_type], 1 - comm.rank, 0, [incoming, 6, record_type])
        state["u"] += incoming["f1"][2:6]
        """,
        step_count=3,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model(), expected)


def test_mismatched_element_type_in_gatherv_is_an_error(job):
    """Rank 1 sends 4 items of float32 into a block of 4 items of float64."""
    job.write_program(
        setup='values, fields = np.ones(4, "f4" if comm.rank else "f8"), np.zeros(8)',
        step="comm.Gatherv(values, [fields, [4, 4]])",
        step_count=2,
    )
    launcher = job.start_model()
    assert launcher.wait() == 1, launcher.describe_result()
    assert "Gather" in launcher.stderr, launcher.describe_result()


def test_gatherv_accepts_types_with_equal_components(job):
    """The root's call takes the general path, and the other rank's the fast one."""
    job.write_program(
        step="""
        for dtype, datatype, count in (("u1", MPI.CHAR, 4), ("c16", MPI.DOUBLE, 8)):
            values, fields = np.full(4, step + comm.rank, dtype), np.zeros(8, dtype)
            comm.Gatherv(values, [fields, [count, count], datatype])
            state["u"] += fields.real.sum()
        """,
        step_count=4,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model(), expected)


def test_unversioned_dlpack_array_is_a_receive_buffer(job):
    """The exporter's `__dlpack__` has no `max_version`, as before DLPack 1.0."""
    job.write_program(
        setup="""
        class Tensor:
            def __init__(self, array):
                self.array = array

            def __dlpack__(self, stream=None):
                return self.array.__dlpack__()

            def __dlpack_device__(self):
                return self.array.__dlpack_device__()
        """,
        step='comm.Allreduce(MPI.IN_PLACE, Tensor(state["u"]))',
        step_count=3,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model(), expected)


def test_mismatched_collective_after_run_is_an_error(job):
    """Each rank names itself as the root. The code after job.run counts as a step."""
    job.write_program(end='comm.Bcast(state["u"], root=comm.rank)', step_count=2)
    launcher = job.start_model()
    assert launcher.wait() == 1, launcher.describe_result()
    is_named = re.search("Bcast|not received", launcher.stderr)
    assert is_named, launcher.describe_result()


@pytest.mark.parametrize(
    ("call", "expected"),
    [
        (
            "time.sleep(0.5); comm.send(1, 1, tag=7)",
            "1 message.* not received|without receiving a message",
        ),
        ("request = comm.irecv(source=1)", "Recv.* was still posted"),
    ],
    ids=["message", "receive"],
)
def test_operation_left_after_run_is_an_error(job, call, expected):
    job.write_program(end=f"if comm.rank == 0: {call}", step_count=2)
    launcher = job.start_model()
    assert launcher.wait() == 1, launcher.describe_result()
    assert re.search(expected, launcher.stderr), launcher.describe_result()


def test_waitall_waits_with_over_2_to_the_24_buffered_messages(job):
    """So many messages take 4 GB, so the program only skips their entries of the engine's table."""
    job.write_program(
        end="""
        from tideover.transport.engine.state import Operations

        value, values = np.ones(1), np.zeros(8)
        if comm.rank == 0:
            comm.recv(source=1)
            for _ in range(8):
                time.sleep(0.01)
                comm.Send(value, 1, 2)
        else:
            engine, table = comm._endpoint.engine, Operations.create(1 << 25)
            count, engine.blocked_time = engine.operation_count, 10**12
            for index in range(count):
                table[index] = engine.operations[index]
            engine.operations, engine.unused_operation = table, 0
            engine.operation_count = (1 << 24) + 1
            requests = [comm.Irecv(values[index : index + 1], 0, 2) for index in range(8)]
            comm.send(None, dest=0)
            MPI.Request.Waitall(requests)
            print(int(values.sum()))
            engine.operation_count = count
        """,
        step_count=1,
    )
    launcher = job.start_model("--nodes", 1, "--ranks-per-node", 2, "--spares", 0)
    assert launcher.wait() == 0, launcher.describe_result()
    assert launcher.stdout == "8\n"


def test_derived_types_and_copied_requests_equal_those_of_mpich(job):
    job.write_program(
        end="""
        import itertools

        create_struct, results = MPI.Datatype.Create_struct, []
        record = create_struct([2, 1], [0, 16], [MPI.DOUBLE, MPI.INT])
        types = [MPI.DOUBLE, MPI.CHAR, record, record.Create_resized(0, 20), MPI.DOUBLE_INT]
        for first, second in itertools.product(types, repeat=2):
            results.append(create_struct([1, 2], [0, 25], [first, second]).Get_extent())
        for byte_count in (0, 8, 16, 20, 28, 40):
            comm.Sendrecv(
                [np.zeros(8), byte_count, MPI.BYTE], comm.rank, 0,
                [np.zeros(6), 2, record.Commit()], comm.rank, 0, status := MPI.Status(),
            )
            results.append(status.Get_elements(record))
        incoming = np.zeros(1)
        original = comm.Recv_init(incoming, 1 - comm.rank, 5)
        MPI.Prequest(original).Start()
        comm.Send(np.full(1, 7.0), 1 - comm.rank, 5)
        original.Wait()
        # An empty buffer, or one of bytes, matches every element type.
        own, gathered = np.ones(2, "i4") if comm.rank else np.empty(0), np.zeros(2, "i4")
        for _ in range(2):
            comm.Allgatherv(own, [gathered, [0, 2]])
            comm.Gatherv(own, [gathered, [0, 8], MPI.BYTE])
        (output_directory / f"{comm.rank}.txt").write_text(repr([results, incoming, gathered]))
        """,
        step_count=1,
    )
    expected = job.run_reference()
    launcher = job.start_model()
    assert launcher.wait() == 0, launcher.describe_result()
    assert job.read_output() == expected


def test_maximum_and_minimum_of_objects_keep_nan_of_any_rank(job):
    job.write_program(
        step="""
        for operation in (MPI.MAX, MPI.MIN):
            print(comm.allreduce(float("nan") if comm.rank == step else 1.0, op=operation))
        """,
        step_count=2,
    )
    launcher = job.start_model()
    assert launcher.wait() == 0, launcher.describe_result()
    assert launcher.stdout.split() == ["nan"] * 8
