import contextlib
import inspect
import os
import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from tests.comm import api_program, generated_program
from tests.comm.harness import RankError, run_ranks
from tests.harness.commands import MPIEXEC
from tideover.errors import ProgramError
from tideover.rank.mpi import api as mpi
from tideover.rank.mpi.install import create_serial_world


def run_under_mpiexec(size, *arguments):
    command = [MPIEXEC, "-n", str(size), sys.executable]
    subprocess.run(
        [*command, "-m", "mpi4py", *map(str, arguments)],
        # Yielding keeps MPICH usable when ranks outnumber cores.
        env=os.environ | {"MPIR_CVAR_POLLS_BEFORE_YIELD": "1", "UCX_TLS": "sm,self"},
        check=True,
    )


@pytest.mark.parametrize(("size", "group_sizes"), [(1, [1]), (5, [1, 2, 5])])
def test_results_equal_those_of_mpi4py_on_mpich(size, group_sizes, tmp_path):
    run_under_mpiexec(size, api_program.__file__, tmp_path)
    expected = [pickle.loads((tmp_path / str(rank)).read_bytes()) for rank in range(size)]
    for group_size in group_sizes:
        # The first run makes the plans of the collectives, so the second takes their fast paths.
        runs = run_ranks(lambda *_: [api_program.run_program() for _ in range(2)], size, group_size)
        for rank in range(size):
            for results in runs[rank]:
                assert results.keys() == expected[rank].keys()
                for key, value in expected[rank].items():
                    assert results[key] == value, (group_size, rank, key)


@pytest.mark.parametrize(("size", "group_size"), [(2, 1), (5, 2)])
def test_generated_programs_equal_those_of_mpi4py_on_mpich(size, group_size, tmp_path):
    seed_count = int(os.environ.get("GENERATED_PROGRAM_COUNT", "6"))
    run_under_mpiexec(size, generated_program.__file__, tmp_path, seed_count)
    results = run_ranks(lambda *_: generated_program.run_programs(seed_count), size, group_size)
    for rank in range(size):
        expected = pickle.loads((tmp_path / str(rank)).read_bytes())
        assert len(results[rank]) == len(expected) > 0
        for result, expected_result in zip(results[rank], expected, strict=True):
            assert result == expected_result, rank


def describe_classes(module):
    """Return the parameters of each public method, and None for each other attribute."""

    def list_parameters(function):
        parameters = inspect.signature(function).parameters.values()
        return [(p.name, p.default is not p.empty) for p in parameters if p.name != "self"]

    classes = (
        "Comm Intracomm Cartcomm Distgraphcomm Request Prequest Status Message Op Group Datatype"
    )
    return {
        f"{class_name}.{name}": list_parameters(value) if callable(value) else None
        for class_name in classes.split()
        for name, value in inspect.getmembers(getattr(module, class_name))
        if not name.startswith("_")
    }


def test_every_method_of_mpi4py_has_its_signature_or_names_an_alternative():
    script = "import pickle, sys, mpi4py.MPI, tests.comm.test_api as test\n"
    script += "pickle.dump(test.describe_classes(mpi4py.MPI), sys.stdout.buffer)"
    output = subprocess.check_output([sys.executable, "-c", script], cwd=Path(__file__).parents[2])
    described = describe_classes(mpi)
    instances = {"Op": mpi.SUM, "Status": mpi.Status(), "Datatype": mpi.INT}
    differences = {}
    for path, expected in pickle.loads(output).items():
        class_name, name = path.split(".")
        if path not in described:
            is_equal = expected is None and hasattr(instances.get(class_name, mpi.COMM_NULL), name)
        elif described[path] == [("args", False), ("kwargs", False)]:
            with pytest.raises(ProgramError, match=rf"{name} is not supported .* Use \S"):
                getattr(getattr(mpi, class_name), name)()
            continue
        else:
            is_equal = described[path] == expected
        if not is_equal:
            differences[path] = described.get(path), expected
    assert differences == {}


def test_mpi4py_imports_give_this_implementation():
    def import_mpi4py(comm, host):
        import mpi4py
        import mpi4py.MPI

        mpi4py.rc.initialize = False
        mpi4py.rc(threads=False)
        from mpi4py.MPI import COMM_WORLD

        return mpi4py.MPI is mpi, COMM_WORLD is comm, isinstance(comm, mpi.Comm), comm.Get_size()

    assert run_ranks(import_mpi4py, 2, 2) == [(True, True, True, 2)] * 2


def test_serial_world_communicates_with_itself():
    comm = create_serial_world()
    values, output = np.arange(500_000.0), np.zeros(500_000)
    comm.Send(values, 0)
    comm.Recv(output, 0)
    assert np.array_equal(values, output)
    assert (comm.allreduce(2.5), comm.gather("a"), comm.Split().size) == (2.5, ["a"], 1)


def test_shared_memory_communicator_has_the_ranks_of_one_group():
    def split(comm, host):
        assert not comm.Split_type(mpi.UNDEFINED)
        return comm.Split_type(mpi.COMM_TYPE_SHARED, -comm.rank).allgather(comm.rank)

    assert run_ranks(split, 4, 2) == [[1, 0], [1, 0], [3, 2], [3, 2]]


def test_subclasses_are_complete_after_new():
    class Grid(mpi.Cartcomm):
        def __new__(cls, parent, dims):
            return super().__new__(cls, parent.Create_cart(dims))

    class Labelled(mpi.Intracomm):
        def __init__(self, label, parent):
            super().__init__(parent)
            self.label = label

    class Column(mpi.Datatype):
        def __new__(cls, count):
            return super().__new__(cls, mpi.DOUBLE.Create_vector(count, 1, 2))

    comm = create_serial_world()
    grid = Grid(comm, [1])
    assert (grid.dims, grid.Dup().allreduce(3), grid != comm) == ([1], 3, True)
    assert Labelled("a", comm) == comm
    assert Column(3).size == 24
    assert mpi.Datatype(mpi.DOUBLE) == mpi.DOUBLE != mpi.DOUBLE.Dup()


def call_after_free(comm):
    duplicate = comm.Dup()
    duplicate.Free()
    duplicate.Barrier()


def restart_active_receive(comm):
    request = comm.Recv_init(np.zeros(1), 0)
    request.Start()
    request.Start()


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda comm: comm.Send(np.zeros(1), 1), "dest=1"),
        (lambda comm: comm.send(1, -5), "dest=-5"),
        (lambda comm: comm.send(1, 0, tag=-3), "tag=-3"),
        (lambda comm: comm.recv(source=4), "source=4"),
        (lambda comm: comm.bcast(1, root=2), "root=2"),
        (lambda comm: comm.send(1, "0"), "dest='0'"),
        (lambda comm: comm.recv(source=0, tag=float("nan")), "tag=nan"),
        (lambda comm: comm.Gather(np.zeros(1), np.zeros(1), root=None), "root=None"),
        (lambda comm: comm.Send(np.zeros((4, 4))[:, 1], 0), "not contiguous"),
        (lambda comm: comm.Send(1.5, 0), "float is not a buffer"),
        (lambda comm: comm.Send(np.array([None]), 0), "dtype object"),
        (lambda comm: comm.Recv(b"12345678", 0), "read-only"),
        (lambda comm: comm.Recv(np.frombuffer(b"12345678"), 0), "read-only"),
        (lambda comm: comm.Send([np.zeros(2), 3, mpi.DOUBLE], 0), "count=3"),
        (lambda comm: comm.Send([b"123", mpi.DOUBLE], 0), "3 bytes does not divide"),
        (lambda comm: comm.Allreduce(np.zeros(2), np.zeros(3)), "16 bytes.*24 bytes"),
        (lambda comm: comm.Allreduce(np.zeros(2), np.zeros(2), mpi.BOR), "BOR.*MPI_DOUBLE"),
        (lambda comm: comm.Allreduce(mpi.IN_PLACE, np.zeros(2, ">f8")), "byte order"),
        (lambda comm: comm.Send(np.zeros(2, ">i4"), 0), "dtype >i4 .* byte order"),
        (lambda comm: comm.Recv([np.zeros(2, ">f8"), 2], 0), "byte order"),
        (lambda comm: comm.Bcast(np.zeros(2, "<i4,>f8")), "byte order"),
        (lambda comm: comm.Reduce_scatter(np.zeros(2, int), np.zeros(2)), "LONG.*DOUBLE"),
        (lambda comm: comm.Reduce_scatter_block(np.zeros(2, int), np.zeros(2)), "LONG.*DOUBLE"),
        (lambda comm: mpi.SUM.Reduce_local(np.zeros(2, int), np.zeros(2)), "LONG.*DOUBLE"),
        (lambda comm: comm.Gather(np.zeros(2), np.zeros(1)), "sent 16 bytes.*expects 8"),
        (lambda comm: comm.Gatherv(np.zeros(2), [np.zeros(2), [1, 1]]), "got 2 counts"),
        (lambda comm: comm.scatter([1, 2]), "expects 1 items, but got 2"),
        (lambda comm: comm.Create_cart([2]), r"dims=\[2\]"),
        (lambda comm: mpi.Compute_dims(7, [2, 0]), "nnodes=7"),
        (lambda comm: comm.recv(source=0, tag=7), r"Deadlock.*Recv\(source=0, tag=7\)"),
        (lambda comm: comm.Split_type(4), "COMM_TYPE_SHARED.*split_type=4"),
        (lambda comm: comm.Send([np.zeros(7), 2, mpi.DOUBLE.Create_vector(2, 1, 3)], 0), "outside"),
        (lambda comm: comm.Send([np.zeros(7), mpi.DOUBLE.Create_vector(2, 1, 3)], 0), "a count"),
        (lambda comm: comm.Send([np.zeros(2), -1, mpi.DOUBLE], 0), "count=-1"),
        (lambda comm: comm.Send([np.zeros(2), 1.0, mpi.DOUBLE], 0), "count=1.0"),
        (lambda comm: comm.Send([np.zeros(2), 1, 0, float], 0), "needs an MPI.Datatype"),
        (lambda comm: mpi.INT.Create_subarray([4], [3], [2]), r"starts=\[2\]"),
        (lambda comm: mpi.INT.Create_vector(-1, 1, 1), "count=-1"),
        (lambda comm: comm.Alltoallw(np.zeros(1), np.zeros(1)), "datatypes"),
        (lambda comm: comm.Allreduce(mpi.IN_PLACE, np.zeros(2), mpi.MAXLOC), "DOUBLE_INT"),
        (lambda comm: comm.Iallreduce(np.zeros(2), np.zeros(3)), "16 bytes.*24 bytes"),
        (lambda comm: (comm.Ibarrier(), comm._endpoint.end_step()), "Ibarrier was still posted"),
        (lambda comm: comm.ssend(1, 0), r"Deadlock.*Ssend\(dest=0\)"),
        (lambda comm: comm.group.Incl([0, 0]), "twice"),
        (lambda comm: comm.group.Excl([1]), "rank=1"),
        (lambda comm: mpi.File.Open(comm, "a"), r"MPI\.File\.Open.*output_directory"),
        (lambda comm: mpi.Win.Allocate(8), r"MPI\.Win\.Allocate.*Send and Recv"),
        (lambda comm: comm.handle, "native library"),
        (lambda comm: comm.py2f(), "native library"),
        (call_after_free, "has been freed"),
        (restart_active_receive, "active request"),
    ],
)
def test_invalid_call_raises_an_error_that_names_the_cause(call, message):
    with pytest.raises(ProgramError, match=message):
        call(create_serial_world())


def test_unsupported_constants_and_modules_name_the_alternative():
    with pytest.raises(AttributeError, match=r"MPI\.MODE_WRONLY.*output_directory"):
        mpi.MODE_WRONLY  # noqa: B018
    with pytest.raises(RankError, match=r"mpi4py\.futures.*scatter and gather"):
        run_ranks(lambda comm, host: __import__("mpi4py.futures"), 1, 1)


def test_abort_passes_a_handler_for_exceptions():
    with pytest.raises(BaseException, match="errorcode=3"), contextlib.suppress(Exception):
        create_serial_world().Abort(3)


@pytest.mark.parametrize("call", [lambda comm: comm.Barrier(), lambda comm: comm.send(1, 0)])
def test_communication_from_another_thread_fails_the_step(call):
    def run(comm, host):
        with ThreadPoolExecutor(1) as executor:
            assert comm.allreduce(executor.submit(len, "ab").result()) == 4
            executor.submit(call, comm)  # Nothing reads the exception of this future.

    with pytest.raises(RankError, match="communicates in the thread 'ThreadPoolExecutor"):
        run_ranks(run, 2, 1)
